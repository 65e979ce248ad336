"""Ties a stake's signatures to its whole time. The tick in a frame comes round, and a recording would then pass."""

from typing import NamedTuple

from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.ports import Frame
from icestake.stake.radio import wire

PERIOD_TOLERANCES = 100  # ticks go round in 1,365


class Dating(NamedTuple):
    """Times are by the computer's timer."""

    clock: Timekeeper
    seed: int  # of the survey's checksums
    booted_s: float

    def period(self, timer_s: float) -> int:
        return int(self._survey_s(timer_s) // (PERIOD_TOLERANCES * self.clock.tolerance_s))

    def is_harmless(self, frame: Frame) -> bool:
        """For one of another period. It may be from a neighbour with a wrong clock, or with other settings."""
        deframer = wire.Deframer(-1, self.seed, 0.0)
        messages = deframer.messages([frame._replace(t_s=self._survey_s(frame.t_s))])
        is_foreign = bool(deframer.dropped) and wire.ANY_FRAME[0].fits(frame.payload)
        return is_foreign or any(map(self.clock.shows_if_wrong, messages))

    def _survey_s(self, timer_s: float) -> float:
        return self.clock.now_s + timer_s - self.booted_s - self.clock.timer_s
