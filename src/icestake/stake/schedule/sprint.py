"""The sprint: a stake that has just been planted wakes eight times a round, until it has its place.

Nothing in a cold start waits for the ice or for a fix, only for the neighbours' next frames. So each quick wake counts
as a round for all that is counted in wakes. Wakes are then cheap and bytes are not: see `Outbox.is_sprinting`.
A placed stake that meets a newcomer sprints beside it for a round, so that the crew need not wait for its answers.
journal/localization/a-sprint-to-the-first-map.md has the measurements.
"""

from icestake.stake.ledger.ledger import FIRST_BOOT_ROUNDS
from icestake.stake.ports import NOTICE_ROUNDS, Sleep, StakeConfig
from icestake.stake.radio.bucket import can_sprint

MOST_ROUNDS = 8  # a stake that has no place by then waits for more than frames
DONE_WAKES = 4  # in which a stake with all its baselines passes the last ones on
WELCOME_WAKES = 6  # for a newcomer to range a stake, and to offer that reading twice


class Sprint:
    def __init__(self, config: StakeConfig, now_s: float, has_windows: bool, may_sleep: bool) -> None:
        """Radios that have windows listen throughout only in a survey's common start."""
        is_able = may_sleep and can_sprint(config.sheet.radio, config.round_s)
        is_heard = not has_windows or now_s < FIRST_BOOT_ROUNDS * config.round_s
        self._is_own = is_able and is_heard and config.just_planted and config.head_start
        self._may_welcome, self._round_s = is_able and not has_windows, config.round_s
        self._done_wakes = self._welcome_wakes = 0
        self._slept_s = 0.0  # by the timer

    @property
    def is_on(self) -> bool:
        return self._is_own or self.is_welcoming

    @property
    def is_welcoming(self) -> bool:
        return self._welcome_wakes > 0

    def is_quick(self, timer_s: float) -> bool:
        """Whether this wake is a sprint's. One that a slow computer has put off for half a round is an ordinary one."""
        return self.is_welcoming or (self._is_own and timer_s < self._slept_s + 0.5 * self._round_s)

    def welcome(self) -> None:
        """A stake has just been planted beside this one."""
        if self._may_welcome and not self.is_on:
            self._welcome_wakes = 1 + WELCOME_WAKES

    def review(self, has_all: bool) -> None:
        """Takes whether the stake has its place, and a baseline to each of its anchors."""
        self._done_wakes = self._done_wakes + 1 if has_all else 0

    def sleep(self, timer_s: float) -> Sleep | None:
        """Until the next quick wake, if there is one."""
        self._is_own &= self._done_wakes < DONE_WAKES and timer_s < MOST_ROUNDS * self._round_s
        self._welcome_wakes, self._slept_s = self._welcome_wakes - self.is_welcoming, timer_s
        return Sleep(timer_s + NOTICE_ROUNDS * self._round_s) if self.is_on else None
