"""Words that were taken back, on their way to a handheld. Each is two bytes on a pulse, which a busy stake can pay for.

A doubt names a quad by its column and row among the tiles' names, each with a bit that adds the next one.
"""

import math
import struct
from collections.abc import Iterator
from itertools import product

from icestake.stake.hazard_map.grid import NAMES, TILE_CELLS
from icestake.stake.hazard_map.tiles import HELD_CELLS

COPIES = 4  # a doubt is owed until it has been heard or sent this often, as in Trickle (RFC 6206)
MOST_OWED = 256
DOUBT = struct.Struct("<BB")
Doubt = tuple[int, int]
_WIDTH_CELLS = NAMES * TILE_CELLS


def doubts_about(place: complex, radius: float) -> Iterator[Doubt]:
    """They cover the square round that disc. Up to a radius of a cell, one does."""
    return product(_codes(place.real, radius), _codes(place.imag, radius))


def _codes(at: float, radius: float) -> list[int]:
    first, last = math.floor((at - radius) / 2), math.floor((at + radius) / 2)
    return [(2 * quad + (last > quad)) % _WIDTH_CELLS for quad in range(first, last + 1, 2)]


def _offsets(code: int, at: float) -> list[float]:
    first = math.remainder((code | 1) - at, _WIDTH_CELLS)
    return [first, first + 2] if code % 2 else [first]


def quads_in(doubt: Doubt, own: complex) -> Iterator[complex]:
    """The middles of its quads, as far as they are on the map of a radio at `own`."""
    across, up = _offsets(doubt[0], own.real), _offsets(doubt[1], own.imag)
    return (own + complex(x, y) for x in across for y in up if math.hypot(x, y) <= HELD_CELLS)


class OwedDoubts:
    """Those that one stake has yet to pass on."""

    __slots__ = ("_copies",)

    def __init__(self) -> None:
        self._copies: dict[Doubt, int] = {}

    def __bool__(self) -> bool:
        return bool(self._copies)

    def add(self, doubt: Doubt) -> None:
        if len(self._copies) < MOST_OWED:
            self._copies[doubt] = COPIES

    def count_copy(self, doubt: Doubt) -> None:
        if (copies := self._copies.pop(doubt, 0) - 1) > 0:
            self._copies[doubt] = copies

    def take(self, room: int) -> list[Doubt]:
        """As many as fit, which then count as sent."""
        sent = sorted(self._copies, key=self._copies.__getitem__, reverse=True)[: max(room, 0) // DOUBT.size]
        for doubt in sent:
            self.count_copy(doubt)
        return sent
