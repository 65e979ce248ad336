"""Gives a host that starts the winners of the keys whose home it is, since it may have lost them with its disk.

It asks its partners for their winners, a page at a time, and goes on asking those that do not answer, or that may have
lacked some. If they have all answered and that is not enough, it asks every host.
All hosts do that after a power cut, and so wait for the same few. So it backs off from one that does not answer,
until all that may be asking it leave it time to, and that far at once from one that gossip calls silent.
"""

import math
import struct
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import BODY_BYTES, Kind

_ASKING = struct.Struct("<16sq?")  # the key that a page is to follow, and the asker's `Life`
# That key, `last`, `blank_seats`, if the asker's chain is known, and the giver's `Life`.
_PLACE = struct.Struct("<16s16sB?q?")
_WINNER = struct.Struct("<16s16s")  # digests of a key and its reading
PAGE = (BODY_BYTES - _PLACE.size) // _WINNER.size
START, END = bytes(16), b"\xff" * 16
_AT_ONCE, _EVERY_S = 16, 0.5
_REPEATS_A_SECOND = 50  # that one host gets in the end, from all who wait for it
_ALL_SEATS = 0xFF
LOST = 0x80  # beside the seats: the giver has lost its votes, and has yet to make them up

Winners = list[tuple[bytes, bytes]]


class Page(NamedTuple):
    winners: Winners
    last: bytes
    blank_seats: int  # a bit for each seat in which its giver may lack winners, and has not caught up


class Life(NamedTuple):
    """As `Votes.meet` takes it."""

    chain: int
    is_fresh: bool


class Home(Protocol):
    @property
    def life(self) -> Life: ...

    @property
    def is_caught_up(self) -> bool: ...

    @property
    def is_alive(self) -> Callable[[int], bool]: ...

    def meet(self, host: int, life: Life) -> bool: ...

    def winners_for(self, host: int, after: bytes) -> Page | None: ...

    def learn(self, winners: Winners) -> bool:
        """Whether they are synced."""


@dataclass
class _Giver:
    after: bytes = START  # where the pass over its winners has come to
    blank_seats: int = 0  # at any time in that pass
    lacking_seats: int = _ALL_SEATS  # those that were blank in every pass that has ended
    vouches: bool = False  # for this host's chain of lives
    life: int | None = None  # that was last asked; 0 if none was known
    asked_s: float = -math.inf
    pause_s: float = 0.0  # between questions. It doubles with each that is not answered


class Recall:
    def __init__(self, network: Network, home: Home, partners: Collection[int], clock: Callable[[], float]) -> None:
        self._network, self._home, self._partners, self._clock = network, home, partners, clock
        count = len(network.hosts)
        others = ((network.index + step) % count for step in range(1, count))
        self._givers = {host: _Giver() for host in others if host not in network.retired}
        self._turns = deque(host for host in self._givers if host in partners)
        self._unheard, self._strangers = set(self._givers), set[int]()
        self.lost: frozenset[int] = frozenset()  # those that had lost their votes whenever they were asked
        self._is_wide = False
        self._due_s = clock()
        network.handlers |= {Kind.RECALL: self._asked, Kind.WINNERS: self._answered}

    @property
    def is_done(self) -> bool:
        """Whether it has the winners of every host."""
        return not self._unheard

    def has_all_of(self, host: int, seat: int) -> bool:
        """Whether it has every winner that this host ever recorded in that seat."""
        return not self._givers[host].lacking_seats >> seat & 1

    def is_known_to(self, host: int) -> bool:
        """Whether that host vouches for this one's chain of lives."""
        return self._givers[host].vouches and host not in self._unheard

    def work(self) -> None:
        if self._clock() >= self._due_s:
            self._due_s = self._clock() + _EVERY_S
            is_behind = not self._home.is_caught_up
            if is_behind and not self._is_wide and self._unheard.isdisjoint(self._partners):
                self._is_wide, self._turns = True, deque(self._givers)
            self._turns = deque(host for host in self._turns if self._is_needed(host, is_behind))
            self._ask_next(_AT_ONCE, len(self._turns))
            for host in self._strangers.difference(self._turns):
                if self._is_due(host):
                    self._ask(host)
            for host in self._turns:
                if self._givers[host].life not in (None, self._network.life_of(host)):  # so it took no question
                    self._givers[host].pause_s = 0.0
                    self._ask(host)

    def _is_needed(self, host: int, is_behind: bool) -> bool:
        """A partner must meet this life even if its winners are not needed, to vouch for the next."""
        reasons = host in self._partners, host in self._unheard
        return any(reasons) if is_behind else all(reasons)

    def _is_due(self, host: int) -> bool:
        """`work` may come a little early for a pause that is a multiple of its own."""
        giver = self._givers[host]
        rested_s = self._clock() - giver.asked_s + _EVERY_S / 2
        return rested_s > giver.pause_s and (rested_s > self._longest_pause_s(host) or self._home.is_alive(host))

    def _longest_pause_s(self, host: int) -> float:
        askers = self._partners if host in self._partners else self._givers
        return max(len(askers) / _REPEATS_A_SECOND, _EVERY_S)

    def _ask_next(self, count: int, among: int) -> None:
        for _ in range(among):
            host = self._turns[0]
            self._turns.rotate(-1)
            if self._is_due(host) and (host in self._partners or host in self._unheard):
                self._ask(host)
                if not (count := count - 1):
                    return

    def _ask(self, host: int) -> None:
        giver = self._givers[host]
        giver.life, giver.asked_s = self._network.life_of(host), self._clock()
        giver.pause_s = min(max(2 * giver.pause_s, _EVERY_S), self._longest_pause_s(host))
        self._network.send(host, Kind.RECALL, _ASKING.pack(giver.after, *self._home.life))

    def _meet(self, host: int, life: Life) -> bool:
        """A host whose chain it cannot vouch for is asked again, until that one has caught up."""
        if is_known := host not in self._partners or self._home.meet(host, life):
            self._strangers.discard(host)
        else:
            self._strangers.add(host)
        return is_known

    def _asked(self, host: int, body: bytes) -> None:
        after, *life = _ASKING.unpack(body)
        is_known = self._meet(host, Life(*life))
        if page := self._home.winners_for(host, after):
            place = _PLACE.pack(after, page.last, page.blank_seats, is_known, *self._home.life)
            self._network.send(host, Kind.WINNERS, place + b"".join(_WINNER.pack(*winner) for winner in page.winners))

    def _answered(self, host: int, body: bytes) -> None:
        after, last, blank_seats, is_known, *life = _PLACE.unpack_from(body)
        self._meet(host, Life(*life))
        giver = self._givers[host]
        giver.pause_s = min(giver.pause_s, _EVERY_S / 2)
        if giver.after != after or not self._home.learn(list(_WINNER.iter_unpack(body[_PLACE.size :]))):
            return
        giver.vouches |= is_known
        if after != END:
            giver.after, giver.blank_seats = last, giver.blank_seats | blank_seats
        elif giver.lacking_seats & ~blank_seats:  # it has caught up since
            giver.after, giver.blank_seats = START, 0
        if giver.after != END:
            self._ask(host)
        elif after != END:
            giver.lacking_seats &= giver.blank_seats
            self._unheard.discard(host)
            self.lost = self.lost | {host} if giver.lacking_seats & LOST else self.lost - {host}
            if host not in self._partners and len(self._turns) > _AT_ONCE:  # so the answers set the pace
                self._ask_next(1, _AT_ONCE)
