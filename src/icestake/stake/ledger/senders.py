"""What the ledger knows of each stake that it has heard: which life it is in, and how full it is."""

import heapq
import math
from collections.abc import Iterable
from enum import Enum

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import REFILL_ROUNDS
from icestake.stake.ledger.records import Notice
from icestake.stake.ports import DAY_S
from icestake.stake.radio.air import BACKBONE

CLOSED = 0.85  # of its limit: a fuller stake takes no submissions, and keeps the rest for following the ice
MAX_SENDERS = 4096
ROLL_CALL_ROUNDS = 15  # of the 50 for a refill
SLOW_ROLL_CALL_ROUNDS = 4  # on a slow channel the tries need nearly all of them
STAMP_ROUNDS = 2  # a restart may be so much later than its stamp and the two clocks make it
LEAST_CHECK_ROUNDS = 20
MANY = 0.1  # of a crowd


class News(Enum):
    """What a frame shows of its sender."""

    FIRST_LIFE = "first heard, and it has never restarted"
    MET = "first heard, and it has restarted at some time"
    RESTARTED = "heard in another life than before"


class Senders:
    """A life is a boot number and a stamp. Only a stake that began with the survey, and has run since, has no stamp."""

    def __init__(self, round_s: float) -> None:
        self.lives: dict[int, bytes] = {}
        self.notices: dict[int, Notice] = {}  # of those whose last frame had one
        self.heard_s: dict[int, float] = {}  # as of the last frame that the ledger looked at
        self.unheard: set[int] = set()  # of those that a roll call is waiting for
        self.refilling_s = -math.inf  # when any last said so
        self.newest_boot_s = -math.inf  # of any that has restarted
        self._round_s = round_s
        self._closed_until_s: dict[int, float] = {}

    def hear(self, sender: int, boot: int, section: bytes, now_s: float) -> News | None:
        """A late frame from an earlier life counts as a change too: what it carries may be gone from the sender."""
        known, stamp = self.lives.get(sender), wire.stamp_of(section)
        life = bytes((boot,)) + stamp
        if known != life:
            if len(self.lives) >= MAX_SENDERS:
                for memory in (self.lives, self.notices, self.heard_s, self._closed_until_s):
                    memory.clear()
            if self.fill_of(sender) >= CLOSED:
                self._closed_until_s[sender] = now_s + REFILL_ROUNDS * self._round_s
            self.lives[sender] = life
            self.newest_boot_s = max(self.newest_boot_s, self.restarted_s(sender, now_s) or -math.inf)
        self.heard_s[sender] = now_s
        self.unheard.discard(sender)
        if notice := wire.notice_of(section[len(stamp) : len(stamp) + 1]):
            self.notices[sender] = notice
            self.refilling_s = now_s if notice.refilling else self.refilling_s
        else:
            self.notices.pop(sender, None)
        return None if known == life else News.RESTARTED if known else News.MET if stamp else News.FIRST_LIFE

    def stamp_of(self, sender: int) -> bytes:
        """Empty if the stake has none, or has not been heard."""
        return self.lives.get(sender, b"")[1:]

    def restarted_s(self, sender: int, now_s: float) -> float | None:
        """When it booted, if its refill may still be under way."""
        age_s = wire.age_s(stamp, now_s, self._round_s) if (stamp := self.stamp_of(sender)) else math.inf
        return now_s - age_s if age_s < REFILL_ROUNDS * self._round_s else None

    def emptied(self, now_s: float) -> set[int]:
        """Those that came back with an empty disk so lately that their refills may be under way."""
        ever = (sender for sender, life in self.lives.items() if wire.began_empty(life[1:]))
        return {sender for sender in ever if self.restarted_s(sender, now_s) is not None}

    def unbroken(self, now_s: float) -> set[int]:
        """Those that have not restarted lately, so that their disks are whole."""
        return {sender for sender in self.lives if self.restarted_s(sender, now_s) is None}

    def is_much(self, some: set[int]) -> bool:
        """Whether these are so many that what befell them has presumably befallen the unheard too."""
        return len(some) > MANY * len(self.lives)

    def fill_of(self, sender: int) -> float:
        return notice.fill if (notice := self.notices.get(sender)) else 0.0

    def is_refilling(self, sender: int) -> bool:
        return sender in self.notices and self.notices[sender].refilling

    def refillers(self, since_s: float) -> int:
        return sum(notice.refilling and self.heard_s[sender] > since_s for sender, notice in self.notices.items())

    def was_closed(self, sender: int, now_s: float) -> bool:
        """Whether it took no submissions just before a restart, and may not have learnt that again yet."""
        return now_s < self._closed_until_s.get(sender, -math.inf)


class RollCall:
    """Where frames collide, a stake can go unheard for longer than its refill may take, though it hears well.

    So when one neighbour restarts, all are counted. If many have restarted, then so, presumably, have the unheard.
    The backbone is never quiet by choice, so any of it that went unheard is presumed to have restarted regardless.
    So is every neighbour on a cramped channel.
    News of a restart can come late, and then casts no doubt on a neighbour that has been heard since it happened.
    """

    def __init__(self, senders: Senders, round_s: float, is_slow: bool, is_cramped: bool = False) -> None:
        self.begun_s = self.due_s = math.inf
        self.presumed: set[int] = set()  # those that are in doubt only because they have not been heard since
        self._senders, self._is_cramped = senders, is_cramped
        self._restarts, self._wait_s = 0, (SLOW_ROLL_CALL_ROUNDS if is_slow else ROLL_CALL_ROUNDS) * round_s
        self._newest_s, self._stamp_s = -math.inf, STAMP_ROUNDS * round_s

    def count(self, others: Iterable[int], at_s: float, restarted_s: float | None) -> None:
        """Takes news of one stake's restart, and the peers that have not just been heard to restart."""
        self._newest_s = max(self._newest_s, at_s if restarted_s is None else restarted_s)
        if self.due_s == math.inf:
            self.begun_s, self.due_s = at_s, at_s + self._wait_s
            self._restarts, self._senders.unheard = 0, set(others)
        self._restarts += 1

    def close(self) -> list[int]:
        """The neighbours that are presumed to have restarted."""
        unheard, self._senders.unheard, self.due_s = self._senders.unheard, set(), math.inf
        if self._restarts <= MANY * len(self._senders.lives) and not self._is_cramped:
            unheard.intersection_update(heapq.nsmallest(BACKBONE, self._senders.lives))
        since_s = self._newest_s + self._stamp_s
        return sorted(peer for peer in unheard if self._senders.heard_s.get(peer, -math.inf) <= since_s)


class Rota:
    """Logs are compared about once a day though nothing has happened, by the end with the lower address.

    That mends whatever a missed event has left, and has both ends read their rows, which shows up any that have rotted.
    """

    def __init__(self, own_address: int, senders: Senders, round_s: float, now_s: float) -> None:
        self.due_s = now_s + DAY_S / 2 * (1 + own_address % 256 / 256)
        self._own, self._senders, self._round_s = own_address, senders, round_s
        self._last = own_address

    def take_turn(self, peers: Iterable[int], now_s: float) -> int | None:
        """The next of the peers with a log, if it was heard lately."""
        heard_s, lately_s = self._senders.heard_s, now_s - DAY_S / 4
        mine = [peer for peer in peers if peer > self._own and heard_s.get(peer, -math.inf) > lately_s]
        self.due_s = now_s + max(DAY_S / max(len(mine), 1), LEAST_CHECK_ROUNDS * self._round_s)
        if not mine:
            return None
        self._last = min(mine, key=lambda peer: (peer <= self._last, peer))
        return self._last
