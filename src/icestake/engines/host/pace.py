"""When each step starts. Stakes are told, and the record shows, a step's scheduled times however late it runs."""

import math
import statistics
from collections import Counter, deque
from itertools import pairwise

from icestake.engines.host.share import Share
from icestake.world.schedule import SLOTS

STALE_ROUNDS = 3  # a frame that has waited longer is dropped
_MOST_LAG_S = 2.0  # a host further behind than this skips ahead ...
_MOST_LAG_ROUNDS = (2, 10)  # ... but may always lag the first of these, and never the second
_TRIAL_ROUNDS = 5  # one that lags more than the first, and gains nothing in this time, is held to that
_TIMED_ROUNDS = 3
_LEAST_FREEZE_S, _LEAST_BEHIND_S = 0.5, 0.1
_LEAST_GAIN = 0.25  # the time lost in loading must be made up at this many steps a step
_MOST_SKIPS = 1000  # that are timed one by one; the oldest are joined


class Pace:
    """Takes Unix times from the caller, and reads no clock."""

    def __init__(self, share: Share, counts: Counter[str]) -> None:
        self._slot_s = share.round_wall_s / SLOTS
        self._steps = share.steps
        self._start_at = share.start_at
        self._may_skip = share.start_at is not None
        self._launched_at = share.launched_at
        self._first_round_end = 0  # no step before this is skipped, so every stake publishes after a boot or a leap
        self._start_lag_steps = 0.0  # how far behind the host was when it had loaded, if it may make that up
        self._counts = counts
        self._seen_s: float | None = None
        self._was_frozen = self._was_away = False
        self._late_round = -1
        self._trial: tuple[int, float] | None = None  # since which step it has lagged that much, and by how many then
        self._is_overloaded = False
        self._steps_run = 0
        self._begun_s: deque[float] = deque(maxlen=_TIMED_ROUNDS + 1)  # when each of the last rounds that it ran began
        self.next_step = 0
        self.worst_lag_s = 0.0
        self.skips: list[tuple[int, int]] = []  # from which step to which

    def postpone(self, now_s: float) -> None:
        """The host has no place in the run yet, so another machine may run its steps until now."""
        self._launched_at = now_s

    def join(self, earliest_step: int) -> int:
        """Chooses the first step: one that no earlier life of this host can have run, by the clock or by its record.

        The clock is read at the launch, however long loading takes, since that is when a crash is declared to end.
        """
        at_launch = math.ceil(self._position(self._launched_at)) if self._may_skip else 0
        self.next_step = min(max(at_launch, earliest_step, 0), self._steps)
        self._first_round_end = self.next_step + SLOTS
        return self.next_step

    def start(self, now_s: float) -> None:
        if self._start_at is None:
            self._start_at = now_s - self.next_step * self._slot_s
        elif 0 < (lag_steps := self._position(now_s) - self.next_step) <= _MOST_LAG_ROUNDS[1] * SLOTS:
            self._start_lag_steps = lag_steps
        self._seen_s = now_s

    def observe(self, now_s: float) -> None:
        """Call this often. A long gap means that the host was frozen."""
        if self._seen_s is not None:
            self._was_frozen |= now_s - self._seen_s > max(SLOTS * self._slot_s, _LEAST_FREEZE_S)
            self._seen_s = now_s

    def stand_still(self, now_s: float) -> None:
        """The host may take no step for now. It goes on from the present, and gives up once the run is over."""
        self._was_frozen, self._first_round_end = True, 0
        if self._position(now_s) >= self._steps + _MOST_LAG_S / self._slot_s:
            self._skip(self._steps - self.next_step)

    def is_behind(self, now_s: float) -> bool:
        """Whether it is on its way to skipping rounds."""
        is_ruled = self._may_skip and self._seen_s is not None and not self.is_over
        return is_ruled and -self.wait_s(now_s) > max(SLOTS * self._slot_s / 2, _LEAST_BEHIND_S)

    def is_late(self, now_s: float) -> bool:
        """Whether it is over a round behind, or has lately skipped rounds."""
        has_skipped = bool(self.skips) and self.next_step - self.skips[-1][1] < _TRIAL_ROUNDS * SLOTS
        return has_skipped or -self.wait_s(now_s) > max(SLOTS * self._slot_s, _LEAST_FREEZE_S)

    def wait_s(self, now_s: float) -> float:
        """How long until the next step is due."""
        return (self.next_step - self._position(now_s)) * self._slot_s if self._slot_s else 0.0

    def take(self, now_s: float) -> tuple[int, bool] | None:
        """The step to run now, and whether the host was away before it. None if no step is due."""
        self.observe(now_s)
        lag_s = -self.wait_s(now_s)
        if lag_s < 0 or self.is_over:
            return None
        if lag_s > self._slot_s > 0:
            self.worst_lag_s = max(self.worst_lag_s, lag_s)
            if self._may_skip and self.next_step >= self._first_round_end and self._skip(lag_s / self._slot_s):
                return None
            self._counts["late_rounds"] += self._late_round != self.next_step // SLOTS
            self._late_round = self.next_step // SLOTS
        else:
            self._trial, self._is_overloaded = None, False
        was_away, self._was_away = self._was_away, False
        self._was_frozen &= self.next_step < self._first_round_end  # the skip that this freeze calls for is still owed
        if self._steps_run % SLOTS == 0:
            self._begun_s.append(now_s)
        self.next_step += 1
        self._steps_run += 1
        return self.next_step - 1, was_away

    @property
    def is_over(self) -> bool:
        return self.next_step >= self._steps

    @property
    def round_wall_s(self) -> float:
        """How long it now takes to wake every stake once. One freeze does not count."""
        taken_s = [later - earlier for earlier, later in pairwise(self._begun_s)]
        return max(statistics.median_low(taken_s or [0.0]), SLOTS * self._slot_s)

    def _skip(self, lag_steps: float) -> bool:
        least, most = (rounds * SLOTS for rounds in _MOST_LAG_ROUNDS)
        allowed_steps = min(max(_MOST_LAG_S / self._slot_s, least), most)
        owed_steps = self._start_lag_steps - _LEAST_GAIN * (self.next_step - self._first_round_end)
        allowed_steps = min(allowed_steps + max(owed_steps, 0), most)
        if self._was_frozen or lag_steps > allowed_steps + 2 * SLOTS:
            skipped, self._was_away, self._was_frozen = math.ceil(lag_steps), True, False
            self._start_lag_steps, self._first_round_end = 0.0, self.next_step + skipped + SLOTS
        elif lag_steps > (least if self._stays_behind(lag_steps, least) else allowed_steps):
            skipped = SLOTS  # a whole round, so that every stake loses one wake
        else:
            return False
        landing = min(self.next_step + skipped, self._steps)
        self._counts["skipped_rounds"] += max(landing // SLOTS - self.next_step // SLOTS, 1)
        self.skips.append((self.next_step, landing))
        if len(self.skips) > _MOST_SKIPS:
            self.skips[:2] = [(self.skips[0][0], self.skips[1][1])]
        self.next_step = landing
        return True

    def _stays_behind(self, lag_steps: float, least: int) -> bool:
        """A stall may be made up. A lasting lag may not pass `STALE_ROUNDS`, or the others would drop every frame."""
        if lag_steps <= least:
            self._trial = None
        elif self._trial is None:
            self._trial = self._steps_run, lag_steps
        elif self._steps_run - self._trial[0] >= _TRIAL_ROUNDS * SLOTS:
            self._is_overloaded |= lag_steps > self._trial[1] - 1
            self._trial = self._steps_run, lag_steps
        return self._is_overloaded

    def _position(self, now_s: float) -> float:
        assert self._start_at is not None
        return (now_s - self._start_at) / self._slot_s
