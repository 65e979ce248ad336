"""A matched filter for short, straight cracks, which a line across a whole window mostly misses.

Lengths are in radii of the window, and the cracks' middles cover its own cell of the search.
"""

from itertools import product
from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.line_fit import Window, noise_scale, orthonormal, smooth_columns
from icestake.field.crevasses.opening_rate import straight_motions, stretching

_MIDDLES, _ANGLES, _HALVES = np.linspace(-0.25, 0.25, 6), np.arange(12) * np.pi / 12, (0.32, 0.6)
_CRACKS = np.array(list(product(_MIDDLES, _MIDDLES, _ANGLES, _HALVES)))
_SHORTLIST = 24


class Match(NamedTuple):
    rate: float  # of opening
    over_noise: float  # in errors from the ranging alone
    over_misfit: float  # in errors from all that it leaves unexplained
    tips: np.ndarray


class ShortCracks:
    def __init__(self, xy: np.ndarray, a: np.ndarray, b: np.ndarray) -> None:
        """For the links between these rows of `xy`."""
        unit = ((xy[b] - xy[a]) / np.hypot(*(xy[b] - xy[a]).T)[:, None]).astype(np.float32)
        self._effects = stretching(a, b, unit, len(xy)) @ straight_motions(_CRACKS, xy)  # by link and crack
        self._squares = self._effects**2
        self._smooth = smooth_columns(Window(xy[a], xy[b], np.zeros(len(a)), np.ones(len(a))))

    def best(self, rate: np.ndarray, weight: np.ndarray) -> Match:
        """A link without a rate has no `weight`."""
        basis, _ = orthonormal(self._smooth * weight[:, None], count := int(np.count_nonzero(weight)))
        left = rate * weight - basis @ ((rate * weight) @ basis)
        pulls = (left * weight).astype(np.float32) @ self._effects
        sizes = (weight**2).astype(np.float32) @ self._squares
        floor = 1e-3 * sizes.max() + 1e-9
        tried = np.argpartition(-pulls / np.sqrt(sizes + floor), _SHORTLIST)[:_SHORTLIST]
        smooth = (((basis.T * weight) @ self._effects[:, tried]) ** 2).sum(axis=0)
        sigmas = pulls[tried] / np.sqrt(np.abs(sizes[tried] - smooth) + floor)
        clearest, (x, y, angle, half) = float(sigmas.max()), _CRACKS[tried[sigmas.argmax()]]
        spread = (left @ left - clearest**2) / max(count - basis.shape[1] - 1, 1)
        tips = np.array([x, y]) + np.outer([-half, half], [np.cos(angle), np.sin(angle)])
        opening = clearest**2 / max(float(pulls[tried[sigmas.argmax()]]), 1e-9)
        return Match(opening, clearest, clearest / np.sqrt(noise_scale(spread, count)), tips)
