"""The sprint: a stake that has just been planted wakes eight times a round, until it has its place.

Nothing in a cold start waits for the ice or for a fix, only for the neighbours' next frames. So each quick wake counts
as a round for all that is counted in wakes. Wakes are then cheap and bytes are not: see `Outbox.is_sprinting`.
A placed stake that meets a newcomer sprints beside it for a round, so that the crew need not wait for its answers.
Where frames collide, the air has room for a few sprinters only. More of them take turns, like any other stakes.
journal/localization/a-sprint-to-the-first-map.md and journal/radio/a-newcomer-on-shared-air.md have the measurements.
"""

from icestake.stake.core.dice import Dice
from icestake.stake.ports import NOTICE_ROUNDS, Sleep, StakeConfig
from icestake.stake.radio.bucket import can_sprint
from icestake.stake.radio.neighbours import Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

COMMON_START_ROUNDS = 1.25  # the stakes that are planted by then begin together, with their radios on
MOST_ROUNDS = 8  # a stake that has no place by then waits for more than frames
DONE_WAKES = 4  # in which a stake with all its baselines passes the last ones on
WELCOME_WAKES = 6  # for a newcomer to range a stake, and to offer that reading twice
MOST_COMPANY = 2  # of other newcomers, where frames collide
JITTER = 0.2  # of a quick sleep, or two stakes whose frames once collide would go on colliding


def is_common_start(now_s: float, round_s: float) -> bool:
    return now_s < COMMON_START_ROUNDS * round_s


class Sprint:
    def __init__(self, config: StakeConfig, now_s: float, has_windows: bool, may_sleep: bool) -> None:
        """Radios that have windows listen throughout only in a survey's common start."""
        is_able = may_sleep and can_sprint(config.sheet.radio, config.round_s)
        self._collides, is_common = config.sheet.radio.collisions, is_common_start(now_s, config.round_s)
        is_heard = not self._collides if is_common else not has_windows
        self._is_own = is_able and is_heard and config.was_silent and config.head_start
        self._may_welcome, self._round_s = is_able and not has_windows, config.round_s
        self._done_wakes = self._welcome_wakes = 0
        self._slept_s = 0.0  # by the timer
        self._company: set[int] = set()  # the newcomers that it has met in its own sprint
        self._guest: Peer | None = None  # the one that it welcomes, until they have a link
        self._dice = Dice(config.id.encode())

    @property
    def is_on(self) -> bool:
        return self._is_own or self._welcome_wakes > 0

    def attend(self, timer_s: float, newcomers: list[Peer], may_welcome: bool, around: Neighbours, box: Outbox) -> bool:
        """Takes the stakes that were just planted beside this one, and tells the outbox what kind of wake this is.

        One that a slow computer has put off for half a round is an ordinary one. Returns whether a newcomer on shared
        air has just got its link to this stake, and is now to be told everything.
        """
        if self._collides and self._is_own:
            self._company.update(peer.address for peer in newcomers)
            self._is_own = len(self._company) <= MOST_COMPANY and not around.backbone.is_crowd
        has_air = not (self._collides and (around.backbone.is_crowd or len(newcomers) > MOST_COMPANY))
        if newcomers and may_welcome and has_air and self._may_welcome and not self.is_on:
            self._welcome_wakes, self._guest = 1 + WELCOME_WAKES, newcomers[0] if self._collides else None
        if is_linked := self._guest is not None and self._guest.link is not None:
            self._welcome_wakes, self._guest = WELCOME_WAKES, None
            box.repeat_since(0)
        box.is_welcoming = self._welcome_wakes > 0
        box.is_sprinting = box.is_welcoming or (self._is_own and timer_s < self._slept_s + 0.5 * self._round_s)
        box.is_bystander = box.is_welcoming and self._guest is not None and self._welcome_wakes <= WELCOME_WAKES
        return is_linked

    def review(self, has_all: bool) -> None:
        """Takes whether the stake has its place, and a baseline to each of its anchors."""
        self._done_wakes = self._done_wakes + 1 if has_all else 0

    def sleep(self, timer_s: float) -> Sleep | None:
        """Until the next quick wake, if there is one."""
        self._is_own &= self._done_wakes < DONE_WAKES and timer_s < MOST_ROUNDS * self._round_s
        self._welcome_wakes, self._slept_s = max(self._welcome_wakes - 1, 0), timer_s
        if not self.is_on:
            return None
        return Sleep(timer_s + NOTICE_ROUNDS * self._round_s * (1 + JITTER * self._collides * self._dice.roll()))
