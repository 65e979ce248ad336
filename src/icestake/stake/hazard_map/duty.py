"""One stake's part in one booking: when it speaks, and the word that it makes of its own cells and of others'."""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from icestake.stake.hazard_map import drawing, word
from icestake.stake.hazard_map.booking import Booking, sweep_of
from icestake.stake.hazard_map.grid import RANGE_CELLS, Disc, Grid, nearest
from icestake.stake.hazard_map.vicinity import PAD_M
from icestake.stake.hazard_map.word import (
    BARS,
    CLEAR,
    DOUBT,
    DUE_PARTS,
    LOST,
    LOST_SWEEPS,
    ROUGH,
    SETS,
    SLACK_CELLS,
    Word,
)
from icestake.stake.model import Model

DITHER_ROUNDS = 0.1
CENTRE_ROUNDS = 0.25  # after a sweep's end, until which the stakes round a disc's centre spread their long words
APART_ROUNDS = 1 / 6  # by which two stakes' times may differ. A word that is any older belongs to an earlier sweep
CORNER_SWEEPS = 4.5  # a neighbour's word serves for so long to span the cells beside it, and so must its marks
SHOWN_SWEEPS = 8  # a bar is news, and is passed on, where clear cells have passed so lately
FIRST_WORDS = 2  # name its vanished neighbours, whatever the sweep
APRON_M = 4.0  # stakes vouch for this much ground beside their links; the central map allows 6
_NEAR_CELLS = 3 * RANGE_CELLS  # no mark of a stake's own reaches further


class Duty:
    """Times are the mesh's."""

    def __init__(self, booking: Booking, place: complex, model: Model) -> None:
        self.area = area = booking.area
        self._round_s, self._cell_m, self._sweep = model.round_s, Grid(model).cell_m, sweep_of(model)
        self._phase_s = area.name / 2**32 * self._sweep.period_s  # so that two bookings' words seldom meet
        self._heard: dict[int, list[int]] = {}  # the sets, by sweep
        self._doubts: dict[int, tuple[bool, float]] = {}  # likewise, a word's `is_unproven` and `forgotten_s`
        self._words = 0  # so far
        self._number = 0  # of the sweep in which it speaks next ...
        self.at_s = -math.inf  # ... and when
        self.passes_on = False  # the cells of others
        self.move_to(place)

    def move_to(self, place: complex) -> None:
        area, self.place = self.area, place
        self._distance, self._carried = area.locate_one(place)[0], word.bits_of(area.carried_by(place))
        self._near = np.flatnonzero(np.abs(area.cells - place) <= _NEAR_CELLS)
        self._index = dict(zip(area.cells[self._near].tolist(), self._near.tolist(), strict=True))
        self._worth = (RANGE_CELLS + np.abs(area.distances - self._distance)) ** -1.5  # near cells live least long

    def plan(self, after_s: float, lot: float) -> None:
        """Its next turn, in a sweep that it has not yet spoken in."""
        number = self._sweep.turn(self._distance, after_s - self._phase_s)[0]
        self._number = number + (number == self._number)
        turn_s = self._sweep.turn_s(self._distance, self._number) + self._phase_s
        dither_s = DITHER_ROUNDS * self._round_s
        if self.area.is_disc and self._distance < RANGE_CELLS:
            dither_s = self._sweep.lead_s(self._distance) + CENTRE_ROUNDS * self._round_s
        self.at_s = turn_s + lot * dither_s

    def hear(self, sent_s: float, heard: Word) -> None:
        end_s = sent_s + (heard.due / DUE_PARTS + APART_ROUNDS) * self._round_s
        number = math.floor((end_s - self._phase_s) / self._sweep.period_s)
        if self._number - SHOWN_SWEEPS <= number <= self._number + SHOWN_SWEEPS:
            held = self._heard.get(number, [0 for _ in SETS])
            self._heard[number] = [old | new for old, new in zip(held, heard.sets, strict=True)]
            self._doubts[number] = self.doubts(heard.is_unproven, heard.forgotten_s, number)

    def drawn(self, now_s: float, around: np.ndarray, place: complex) -> int:
        """The cells that it calls clear itself."""
        first = complex(math.floor(place.real), math.floor(place.imag)) + (0.5 - drawing.SIDE // 2) * (1 + 1j)
        sides = range(drawing.SIDE)
        indices = np.array([[self._index.get(first + complex(i, j), -1) for j in sides] for i in sides])
        oldest_s = now_s - self._end_s + (self.area.distances[indices] + SLACK_CELLS) * self._sweep.step_s
        are_clear = drawing.draw(around, place.real, place.imag, APRON_M / self._cell_m, PAD_M / self._cell_m, oldest_s)
        return _bits(indices[are_clear & (indices >= 0)])

    def touched(self, discs: Iterable[Disc]) -> int:
        cells, bits = self.area.cells[self._near], 0
        for centre, radius in discs:
            bits |= _bits(self._near[nearest(cells - centre) <= radius])
        return bits

    def due(self, now_s: float) -> int:
        return min(max(math.floor((self._end_s - now_s) / self._round_s * DUE_PARTS), -(2**13)), 2**13 - 1)

    def doubts(self, is_unproven: bool, forgotten_s: float, number: int | None = None) -> tuple[bool, float]:
        """With those that were heard in that sweep, or in this one."""
        heard = self._doubts.get(self._number if number is None else number, (False, -math.inf))
        return is_unproven or heard[0], max(forgotten_s, heard[1])

    def merged(self, own: Sequence[int], room: int) -> list[int] | None:
        """Its own sets with this sweep's. Its own doubts always go, so whoever counts on it has heard them."""
        number = self._number
        self._heard = held = {each: sets for each, sets in self._heard.items() if each >= number - SHOWN_SWEEPS}
        self._doubts = {each: self._doubts[each] for each in held}
        heard = [bits & self._carried * self.passes_on for bits in held.get(number, [0 for _ in SETS])]
        shown = barred = rough = 0
        for each, sets in held.items():
            shown, barred = shown | sets[CLEAR], barred | sets[LOST]
            if each >= number - CORNER_SWEEPS:
                barred, rough = barred | _union(sets, BARS), rough | sets[ROUGH]
        heard[DOUBT] &= shown
        barred |= _union(own, BARS)
        if number % LOST_SWEEPS:
            own, heard[LOST] = [bits * (kind != LOST or self._words < FIRST_WORDS) for kind, bits in enumerate(own)], 0
        self._words += 1
        said = [mine | theirs for mine, theirs in zip(own, heard, strict=True)]
        said[CLEAR] &= ~(barred | rough & ~said[ROUGH])
        return word.fitted(own, said, room, self._worth)

    @property
    def _end_s(self) -> float:
        return self._number * self._sweep.period_s + self._phase_s


def _bits(indices: np.ndarray) -> int:
    return sum(1 << index for index in indices.tolist())


def _union(sets: Sequence[int], kinds: Iterable[int]) -> int:
    bits = 0
    for kind in kinds:
        bits |= sets[kind]
    return bits
