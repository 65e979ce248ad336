"""Ties a stake's signatures to the time, so that no recording passes.

A claim of the time is for a stake that has another. So it is signed for that one's time, which a recording cannot know.
"""

import random

from icestake.stake.clock.timekeeper import TOLERANCE_TICKS, Timekeeper, is_statement
from icestake.stake.ports import Frame
from icestake.stake.radio import wire

PERIOD_TICKS, CLAIM_TICKS = 64 * TOLERANCE_TICKS, 2 * TOLERANCE_TICKS  # each divides `wire.ALL_TICKS`
DISSENT_TOLERANCES = 2  # for so long after its frame, a stake of another time is answered


class Dating:
    """Times are by the computer's timer."""

    def __init__(self, clock: Timekeeper, seed: int, booted_s: float) -> None:
        """`seed` is that of the survey's checksums."""
        self._clock, self._seed, self._booted_s = clock, seed, booted_s
        self._dissent: dict[int, tuple[float, int]] = {}  # by sender: when it was heard, and its lead in ticks

    def period_to_sign(self, frame: Frame) -> int:
        if not any(map(is_statement, self._opened(frame))):
            return self._period(frame.t_s, PERIOD_TICKS)
        since_s = frame.t_s - DISSENT_TOLERANCES * self._clock.tolerance_s
        self._dissent = {sender: each for sender, each in self._dissent.items() if each[0] >= since_s}
        return self._period(frame.t_s, CLAIM_TICKS, random.choice([lead for _, lead in self._dissent.values()] or [0]))

    def periods_to_take(self, frame: Frame) -> list[int]:
        """For a frame that was just heard."""
        messages = self._opened(frame)
        for each in filter(self._clock.dissents, messages):
            self._dissent[each.sender] = frame.t_s, each.tick - 1 - self._ticks(frame.t_s)
        ticks = CLAIM_TICKS if any(map(is_statement, messages)) else PERIOD_TICKS
        return [self._period(frame.t_s, ticks, lead) for lead in (0, -ticks, ticks)]

    def is_harmless(self, frame: Frame) -> bool:
        """For one of another period. It may be from a neighbour with a wrong clock, or with other settings."""
        if wire.ANY_FRAME[0].fits(frame.payload) and not wire.is_sound(frame.payload, self._seed):
            return True
        return any(self._clock.is_far_off(each) and not is_statement(each) for each in self._opened(frame))

    def _opened(self, frame: Frame) -> list[wire.Message]:
        return wire.Deframer(-1, self._seed, 0.0).messages([frame._replace(t_s=self._survey_s(frame.t_s))])

    def _period(self, timer_s: float, ticks: int, lead: int = 0) -> int:
        """Periods of two lengths never share a number."""
        return (self._ticks(timer_s) + lead) % wire.ALL_TICKS // ticks + ticks * wire.ALL_TICKS

    def _ticks(self, timer_s: float) -> int:
        return int(self._survey_s(timer_s) * TOLERANCE_TICKS // self._clock.tolerance_s)

    def _survey_s(self, timer_s: float) -> float:
        return self._clock.now_s + timer_s - self._booted_s - self._clock.timer_s
