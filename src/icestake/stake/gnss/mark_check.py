"""Checks the start of a receiver's track against its mark, the crew's own fix of the stake.

Receivers can only compare themselves with each other, so an offset that most of them share passes their tests. A mark
is independent of them all. A track that starts on a fresh mark is *proven*, and `fix_gate` sees any later jump from it.
The ice carries the stake away, so an old mark proves nothing, though it still refutes a fix that is far enough off.
"""

import math

from icestake.stake.gnss.fix_gate import CONFIRMED, GATE
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import Model
from icestake.stake.ports import Mark

OUTRUN_M = 1.5  # once the ice may have moved so far, an error of 4 m could pass, which regions do not hold
SURE = 5.0  # standard deviations: a sound receiver misses its mark by so many four times in a million


class MarkCheck:
    def __init__(self, model: Model, mark: Mark | None) -> None:
        self._model, self._mark = model, mark
        self.miss = 0j  # the least error of the current track, while the mark refutes it
        self.is_sure = False  # that was no noise, so the track stays refuted when the ice has outrun the mark
        self._track: Receiver | None = None
        self.misdated_s = 0.0  # by which the receiver's own time and the stake's differ. Either may be right

    def take(self, mark: Mark) -> None:
        """The crew has marked the stake again."""
        self._mark, self._track = mark, None

    def _drift_m(self, mark: Mark, t_s: float) -> float:
        return self._model.bound_m_per_s * (abs(t_s - mark.t_s) + self.misdated_s)

    def is_fresh(self, t_s: float) -> bool:
        """Whether it can prove a fix of that time. One that is vaguer than the stake's own fixes is outrun sooner."""
        gps = self._model.sheet.gps
        vague_m = GATE * max(gps.mark_sigma_m - math.hypot(gps.sigma_m, gps.bias_sigma_m), 0.0)
        return self._mark is not None and self._drift_m(self._mark, t_s) + vague_m <= OUTRUN_M

    def void(self) -> None:
        """The mark has served, or the stake has left it in some way that the speed bound does not allow for."""
        self._mark, self.miss, self.is_sure = None, 0j, False

    def review(self, receiver: Receiver) -> bool:
        """Takes each wake's track. True if that fits the mark, and had not done so before."""
        if self._track and self._track.is_proven and self._track.fixes >= CONFIRMED:
            self.void()
        if self._mark is None or (receiver is self._track and not self.miss):
            return False
        if receiver is not self._track:
            self._track, self.is_sure = receiver, False
        gps, (t_s, place, _, noise_m, _) = self._model.sheet.gps, receiver.track(receiver.fixed_s)
        error, is_fresh = place - complex(self._mark.x, self._mark.y), self.is_fresh(t_s)
        sigma_m = math.hypot(noise_m, gps.bias_sigma_m, gps.mark_sigma_m)
        least_m = abs(error) - self._drift_m(self._mark, t_s)
        if least_m > GATE * sigma_m:
            self.miss, receiver.is_proven = error * least_m / abs(error), False
            self.is_sure |= least_m > SURE * sigma_m
        elif not self.is_sure or (is_fresh and abs(error) <= GATE * sigma_m):
            self.miss, self.is_sure, receiver.is_proven = 0j, False, is_fresh or receiver.is_proven
        return not self.miss
