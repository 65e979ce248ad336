"""Checks the start of a receiver's track against its mark, the crew's own fix of the stake.

Receivers can only compare themselves with each other, so an offset that most of them share passes their tests. A mark
is independent of them all. A track that starts on a fresh mark is *proven*, and `fix_gate` sees any later jump from it.
The ice carries the stake away, so an old mark proves nothing, though it still refutes a fix that is far enough off.

Between passing and failing lies a *faint* miss, which sound receivers often have and a small offset nearly always does.
Such a track is used, with a fixed doubt. See journal/receivers/a-faint-miss-of-the-mark.md.
"""

import math

from icestake.stake.gnss.fix_gate import CONFIRMED, GATE
from icestake.stake.gnss.receiver import Receiver, slow_m2
from icestake.stake.model import Model
from icestake.stake.ports import GpsSheet, Mark, StakeConfig

OUTRUN_M = 1.5  # once the ice may have moved so far, an error of 4 m could pass, which regions do not hold
SURE = 5.0  # standard deviations: a sound receiver misses its mark by so many four times in a million
FAINT = 2.3  # deviations of a first fix: one in 14 misses by so many, and one in 100 still does after ...
TRIED_FIXES = 6  # ... this many fixes


class MarkCheck:
    def __init__(self, model: Model, mark: Mark | None) -> None:
        self._model, self._mark, gps = model, mark, model.sheet.gps
        self.miss = 0j  # the least error of the current track, while the mark refutes it
        self.is_sure = False  # that was no noise, so the track stays refuted when the ice has outrun the mark
        self.is_awaited = False  # no mark has ever proven the receiver, in a fleet that uses no such receiver
        self._is_faint = False
        self._faint_m = FAINT * math.hypot(gps.sigma_m, math.sqrt(slow_m2(model)), gps.bias_sigma_m, gps.mark_sigma_m)
        self.faint_doubt_m = self._faint_m / math.sqrt(2.0)  # on each axis
        self._track: Receiver | None = None
        self._first_s, self._last_tried = 0.0, 0  # the time of that track's first fix, and the count of its last to try
        self.misdated_s = 0.0  # by which the receiver's own time and the stake's differ. Either may be right
        self._is_demanded = False

    def demand(self, config: StakeConfig, is_new: bool) -> None:
        """A blank disk that has a mark, and no word of its planting, may have lost a proof with its predecessor."""
        self._is_demanded = config.needs_mark
        self.is_awaited = config.needs_mark and (is_new or not config.mark)

    @property
    def standing(self) -> tuple[bool, bool]:
        """What a later life must `inherit`."""
        return self.is_awaited, self._is_faint

    def inherit(self, is_awaited: bool, is_faint: bool) -> None:
        self.is_awaited, self._is_faint = is_awaited and self._is_demanded, is_faint

    @property
    def doubt_m(self) -> float:
        """The same for every faint miss, so no region is computed from a mark."""
        return self.faint_doubt_m * self._is_faint

    @property
    def has_mark(self) -> bool:
        return self._mark is not None

    def take(self, mark: Mark) -> None:
        """The crew has marked the stake again."""
        self._mark, self._track = mark, None

    def _drift_m(self, mark: Mark, t_s: float) -> float:
        return self._model.bound_m_per_s * (abs(t_s - mark.t_s) + self.misdated_s)

    def is_fresh(self, t_s: float) -> bool:
        """Whether it can prove a fix of that time. One that is vaguer than the stake's own fixes is outrun sooner."""
        return self._mark is not None and self._drift_m(self._mark, t_s) + _vague_m(self._model.sheet.gps) <= OUTRUN_M

    def retire(self) -> None:
        """The mark has served, and what it has shown stands."""
        self._mark, self.miss, self.is_sure = None, 0j, False

    def void(self) -> None:
        """The stake has left the mark in some way that the speed bound does not allow for."""
        self.retire()
        self._is_faint = False

    def review(self, receiver: Receiver) -> bool:
        """Takes each wake's track. True if that fits the mark, and had not done so before."""
        is_tried = self._is_faint and self._track is not None and self._track.fixes <= self._last_tried
        if self._track and self._track.is_proven and self._track.fixes >= CONFIRMED and not is_tried:
            self.retire()
        is_open, mark = receiver is not self._track or bool(self.miss), self._mark
        if mark and receiver is not self._track:
            self._track, self.is_sure = receiver, False
            self._first_s, self._last_tried = receiver.fixed_s, receiver.fixes + TRIED_FIXES - 1
        if mark and is_open:
            self._test(receiver, mark)
        if mark and (is_open or is_tried) and receiver.fixes <= self._last_tried and self.is_fresh(self._first_s):
            self._is_faint = abs(receiver.track(self._first_s).position - complex(mark.x, mark.y)) > self._faint_m
        self.is_awaited &= not receiver.is_proven
        return bool(mark) and is_open and not self.miss

    def _test(self, receiver: Receiver, mark: Mark) -> None:
        gps, (t_s, place, _, noise_m, _) = self._model.sheet.gps, receiver.track(receiver.fixed_s)
        error, is_fresh = place - complex(mark.x, mark.y), self.is_fresh(t_s)
        sigma_m = math.hypot(noise_m, gps.bias_sigma_m, gps.mark_sigma_m)
        least_m = abs(error) - self._drift_m(mark, t_s)
        if least_m > GATE * sigma_m:
            self.miss, receiver.is_proven = error * least_m / abs(error), False
            self.is_sure |= least_m > SURE * sigma_m
        elif not self.is_sure or (is_fresh and abs(error) <= GATE * sigma_m):
            self.miss, self.is_sure, receiver.is_proven = 0j, False, is_fresh or receiver.is_proven


def can_prove(gps: GpsSheet) -> bool:
    """Whether the crew's receiver is good enough for its marks to prove any other."""
    return _vague_m(gps) < OUTRUN_M


def _vague_m(gps: GpsSheet) -> float:
    return GATE * max(gps.mark_sigma_m - math.hypot(gps.sigma_m, gps.bias_sigma_m), 0.0)
