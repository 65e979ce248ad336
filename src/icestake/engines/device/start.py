"""Whether a stake whose clock is before the survey's start was switched on early, or has a wrong clock."""

import math
from collections.abc import Sequence
from datetime import UTC, datetime

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.stake.model import model_of
from icestake.stake.ports import Frame, address
from icestake.stake.radio import wire

EARLIEST = datetime(2026, 1, 1, tzinfo=UTC)  # this program is younger, so an earlier clock is wrong
WITNESSES = 2  # one stake with a wrong clock must not start all the others
_QUIET_ROUNDS = 5  # in which neighbours that were running already would have been heard
_MOST_SLOW_S = 3600.0  # a clock that is further behind may have been reset, at any time in the survey


class Start:
    """A stake that began early would guess a time, and the whole survey would take it. So it waits, however long."""

    def __init__(self, config: Config, clock: Clock, has_run: bool) -> None:
        self._clock, self._has_run = clock, has_run
        self._earliest_s = (EARLIEST - config.start).total_seconds() * clock.speedup
        told = config.told
        seed = wire.survey_seed(model_of(told.sheet, told.box, told.round_s), told.survey)
        self._deframer = wire.Deframer(address(told.id), seed, told.round_s)
        self._running: set[int] = set()
        self._round_s, self._listened_s, self._quiet_s = told.round_s, math.inf, 0.0
        self._due_s = math.inf  # by the timer, as of the last look at a clock that was before the start
        self.early_s()

    def early_s(self) -> float:
        """How long it is until the start, by the clock."""
        if (early_s := -self._clock.now_s()) >= 0:
            self._due_s = self._clock.timer_s() + early_s
        return early_s

    @property
    def was_seen(self) -> bool:
        """Whether the start came while this program ran. A clock that was set forward past it shows nothing.

        By a clock that is a little slow, it came when the neighbours began, if the air had been quiet until then.
        """
        if (now_s := self._clock.now_s()) < 0:
            has_begun = len(self._running) >= WITNESSES and self._quiet_s >= _QUIET_ROUNDS * self._round_s
            return has_begun and now_s >= -_MOST_SLOW_S
        return abs(self._clock.timer_s() - self._due_s - now_s) < self._round_s

    def hear(self, frames: Sequence[Frame]) -> None:
        if not self._running:
            self._listened_s = min(self._listened_s, timer_s := self._clock.timer_s())
            self._quiet_s = timer_s - self._listened_s
        self._running.update(each.sender for each in self._deframer.messages(frames) if each.tick)

    @property
    def why_clock_is_wrong(self) -> str | None:
        if self._has_run:
            return "this stake has run in the survey"
        if len(self._running) >= WITNESSES:
            return "its neighbours are running"
        return f"it is before {EARLIEST.year}" if self._clock.now_s() < self._earliest_s else None
