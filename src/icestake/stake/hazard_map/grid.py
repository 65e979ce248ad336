"""The map's grid. A cell is a quarter of a link's range wide, and places are complex numbers of cells."""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.model import Model

RANGE_CELLS = 4.0
Disc = tuple[complex, float]


class Grid:
    def __init__(self, model: Model) -> None:
        self.origin, self.cell_m = model.origin, model.range_m / RANGE_CELLS
        self.hop_cells = model.sheet.radio.range_m * model.sheet.terrain.map_scale / self.cell_m  # a frame's reach

    def place(self, x: float, y: float) -> complex:
        return (complex(x, y) - self.origin) / self.cell_m


class Chart(NamedTuple):
    """What a handheld knows, as rasters of cells whose rows run up from `corner`."""

    corner: complex
    cell_m: float
    until_s: np.ndarray  # when the word for each cell runs out; 0 if there is none
    lost: np.ndarray
    opening: np.ndarray
    hedged_until_s: np.ndarray  # the same for cells that are clear but for their history, which may hide a gap
    is_unproven: bool = False  # stakes there rest on receivers that no mark has proven
    forgotten_s: float = -math.inf  # the latest time at which stakes of the hedged cells lost their history


def nearest(offsets: np.ndarray) -> np.ndarray:
    """How near to a point each cell comes, whose middle lies so far from it."""
    return np.hypot(np.maximum(np.abs(offsets.real) - 0.5, 0.0), np.maximum(np.abs(offsets.imag) - 0.5, 0.0))
