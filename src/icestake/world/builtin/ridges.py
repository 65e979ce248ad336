"""Two ways for stakes to be exactly mirror-ambiguous, beside a glacier that runs along the x axis.

In both, the mirror image has the same links and the same ranges as the truth, and lies within 1 km of it, so neither
a missing link nor the survey box tells the two apart. The side on which the truth lies is drawn at random.
"""

from dataclasses import dataclass

import numpy as np

ROW_M = 40.0
NECK_OUT_M = np.linspace(-30, 30, 7)
ABUTMENT = np.array([(-50.0, -35.0), (-54.0, 4.0), (-50.0, 35.0)])  # (out, sideways) from the middle of the neck
ROOT_OUT_M = 47.0  # beyond radio range of the abutment, so that every link to the glacier ends on the neck


@dataclass(frozen=True)
class Strip:
    points: np.ndarray  # the first and the last lie on the axis and carry GPS
    off_axis: np.ndarray  # a place for a GPS stake that settles the side


@dataclass(frozen=True)
class Spur:
    points: np.ndarray
    neck: np.ndarray  # on the axis
    abutment: np.ndarray  # ties the neck firmly to the glacier
    off_axis: np.ndarray


def strip(glacier: np.ndarray, count: int, rng: np.random.Generator) -> Strip:
    """A bowed strip, three stakes wide, out of earshot of the glacier."""
    row, file = np.divmod(np.arange(count - 2), 3)
    along = (row + 1) * ROW_M
    length = along[-1] + ROW_M
    bow = min(400.0, 0.15 * length) * rng.choice([-1, 1])
    inner = np.column_stack([along, bow * np.sin(np.pi * along / length) + (file - 1) * 32.0])
    inner += rng.uniform(-9, 9, inner.shape)
    origin = np.array([glacier[:, 0].mean() - length / 2, glacier[:, 1].max() + abs(bow) + 250])
    return Strip(np.vstack([(0, 0), inner, (length, 0)]) + origin, origin + np.array([length / 2 + 15, bow + 16]))


def spur(glacier: np.ndarray, count: int, rng: np.random.Generator) -> Spur:
    """A spur that leaves the glacier's outermost stake through a straight neck and veers aside."""
    files = int(np.clip(np.sqrt(count / 3), 5, 10))  # a longer, thinner one would swing widely about its neck
    row, file = np.divmod(np.arange(count), files)
    length = max(row[-1], 1) * ROW_M
    share = row * ROW_M / length
    veer = min(300.0, 0.3 * length) * rng.choice([-1, 1]) * np.sin(np.pi / 2 * np.minimum(1.5 * share, 1)) ** 2
    points = np.column_stack([ROOT_OUT_M + row * ROW_M, veer + (file - (files - 1) / 2) * 38.0])
    points += rng.uniform((0, -9), (14, 9), points.shape)
    centre = glacier[glacier[:, 1].argmin()] - (0, 66.0)

    def place(out_and_sideways: np.ndarray) -> np.ndarray:
        return centre + out_and_sideways[..., ::-1] * (1, -1)

    neck = np.column_stack([NECK_OUT_M, np.zeros_like(NECK_OUT_M)])
    off_axis = points[(share > 0.55) & (share < 0.8)].mean(axis=0)
    return Spur(place(points), place(neck), place(ABUTMENT), place(off_axis))
