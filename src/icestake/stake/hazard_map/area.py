"""The cells that a booking names, in the order in which words list them. All radios work out the same from it."""

import zlib
from functools import lru_cache
from itertools import pairwise

import numpy as np

from icestake.stake.hazard_map.grid import RANGE_CELLS

AHEAD_CELLS = 33.0  # of a corridor, that a word tells of: 500 m must still be known when the next one comes
FAN_CELLS = RANGE_CELLS  # a stake carries the words that pass so near it on their straight way to a disc's centre


class Area:
    """The ground within `radius` of a line of whole `points`: a corridor, or with one point a disc.

    A place's *distance* is how far a word must go from there: along the corridor to its start, or to the disc's centre.
    """

    def __init__(self, points: tuple[complex, ...], radius: int) -> None:
        self.points, self.radius, self.is_disc = points, radius, len(points) == 1
        self._legs = list(pairwise(points)) or [(points[0], points[0])]
        self.length = sum(abs(end - start) for start, end in self._legs)
        self.name = zlib.crc32(np.array([*points, radius]).astype("<c16").tobytes())
        cells = np.unique(np.concatenate([_beside(*leg, radius) for leg in self._legs]))
        self.cells = cells[np.argsort(_hilbert(cells - cells.real.min() - 1j * cells.imag.min()))]  # their middles
        self.distances = self.locate(self.cells)[0]

    def locate(self, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The distance of each place, and how far it lies from the line."""
        distances, offs, passed = np.zeros(len(places)), np.full(len(places), np.inf), 0.0
        for start, end in self._legs:
            along, off = _project(places, start, end)
            distances, offs = np.where(off < offs, passed + along, distances), np.minimum(off, offs)
            passed += abs(end - start)
        return offs if self.is_disc else distances, offs

    def locate_one(self, place: complex) -> tuple[float, float]:
        distances, offs = self.locate(np.array([place]))
        return distances.item(), offs.item()

    def carried_by(self, place: complex) -> np.ndarray:
        """The cells whose words a stake there passes on."""
        distance = self.locate_one(place)[0]
        is_carried = self.distances >= distance - RANGE_CELLS
        if self.is_disc:
            turn = (self.cells - self.points[0]) * (place - self.points[0]).conjugate()
            is_carried &= np.abs(np.angle(turn)) <= np.arctan2(FAN_CELLS, distance)
        else:
            is_carried &= self.distances <= distance + AHEAD_CELLS
        return is_carried | (np.abs(self.cells - place) <= RANGE_CELLS)


area_of = lru_cache(maxsize=32)(Area)


def _project(places: np.ndarray, start: complex, end: complex) -> tuple[np.ndarray, np.ndarray]:
    length = abs(end - start)
    ahead = (end - start) / length if length else 1.0
    along = np.clip(((places - start) / ahead).real, 0.0, length)
    return along, np.abs(places - start - along * ahead)


def _beside(start: complex, end: complex, radius: int) -> np.ndarray:
    """In whole numbers of half cells, so that no two processors can round a cell differently."""
    (x, u), (y, v) = (map(int, each) for each in ((start.real, end.real), (start.imag, end.imag)))
    columns, rows = np.mgrid[min(x, u) - radius : max(x, u) + radius, min(y, v) - radius : max(y, v) + radius]
    across, up, run, rise = 2 * (columns - x) + 1, 2 * (rows - y) + 1, 2 * (u - x), 2 * (v - y)
    along, span, most = across * run + up * rise, run**2 + rise**2, 4 * radius**2
    is_in = (along > 0) & (along < span) & ((across * rise - up * run) ** 2 <= most * span)
    is_in |= (across**2 + up**2 <= most) | ((across - run) ** 2 + (up - rise) ** 2 <= most)
    return (columns + 0.5 + 1j * (rows + 0.5))[is_in]


def _hilbert(cells: np.ndarray) -> np.ndarray:
    """Ranks along Hilbert's curve, on which a patch of ground makes few runs."""
    x, y = cells.real.astype(np.int64), cells.imag.astype(np.int64)
    ranks = np.zeros(len(cells), np.int64)
    for bit in reversed(range(int(max(x.max(), y.max())).bit_length())):
        right, upper = x >> bit & 1, y >> bit & 1
        ranks = 4 * ranks + (3 * right ^ upper)
        x, y = np.where(upper, x, y ^ -right), np.where(upper, y, x ^ -right)
    return ranks
