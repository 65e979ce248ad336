"""The map's grid. A cell is a quarter of the radio's range wide, a quad is 2 by 2 cells, and a tile is 16 by 16.

Places are complex numbers of cells. A tile's name is one byte: its column and row, modulo 16.
"""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.model import Model

RANGE_CELLS = 4.0
TILE_CELLS = 16
NAMES = 16


class Grid:
    def __init__(self, model: Model) -> None:
        self.origin, self.cell_m = model.origin, model.range_m / RANGE_CELLS

    def place(self, x: float, y: float) -> complex:
        return (complex(x, y) - self.origin) / self.cell_m


class Chart(NamedTuple):
    """What a handheld knows, as square rasters of cells whose rows run up from `corner`."""

    corner: complex
    cell_m: float
    until_s: np.ndarray  # when the word for each cell runs out; 0 if there is none
    lost: np.ndarray
    opening: np.ndarray


def tile_of(place: complex) -> tuple[int, int]:
    return math.floor(place.real / TILE_CELLS), math.floor(place.imag / TILE_CELLS)
