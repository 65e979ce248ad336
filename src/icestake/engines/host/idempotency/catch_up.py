"""Gives a host that starts the winners of the keys whose home it is, since it may have lost them with its disk.

It asks every other host that is not retired for its winners, a page at a time, and goes on asking those that do not
answer. Meanwhile it asks those that may have lacked some whether they have caught up.
"""

import struct
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Protocol

from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import BODY_BYTES, Kind

_ASKING = struct.Struct("<16sq?")  # the key that a page is to follow, and the asker's `Life`
_PLACE = struct.Struct("<16s16s??q?")  # that key, `last`, `is_blank`, whether the asker is known, the giver's `Life`
_WINNER = struct.Struct("<16s16s")  # digests of a key and its reading
PAGE = (BODY_BYTES - _PLACE.size) // _WINNER.size
START, END = bytes(16), b"\xff" * 16
_AT_ONCE, _EVERY_S = 16, 0.5

Winners = list[tuple[bytes, bytes]]


class Page(NamedTuple):
    winners: Winners
    last: bytes
    is_blank: bool  # its giver may lack winners, and has not caught up


class Life(NamedTuple):
    """As `Votes.meet` takes it."""

    chain: int
    is_fresh: bool


class Home(Protocol):
    @property
    def life(self) -> Life: ...

    def meet(self, host: int, life: Life) -> bool: ...

    def winners_for(self, host: int, after: bytes) -> Page | None: ...

    def learn(self, winners: Winners) -> bool:
        """Whether they are synced."""


class Recall:
    def __init__(self, network: Network, home: Home, clock: Callable[[], float]) -> None:
        self._network, self._home, self._clock = network, home, clock
        self._after = dict.fromkeys(set(range(len(network.hosts))) - network.retired - {network.index}, START)
        self._turns = deque(sorted(self._after, key=lambda host: (host - network.index) % len(network.hosts)))
        self._unheard, self._blank = set(self._after), set[int]()
        self._knowing, self._strangers = set[int](), set[int]()
        self._due_s = clock()
        network.handlers |= {Kind.RECALL: self._asked, Kind.WINNERS: self._answered}

    @property
    def is_done(self) -> bool:
        return not self._unheard

    def has_all_of(self, host: int) -> bool:
        """Whether it has every winner that this host ever recorded."""
        return host not in self._after

    def is_known_to(self, host: int) -> bool:
        """Whether that host vouches for this one's chain of lives."""
        return host in self._knowing and host not in self._unheard

    def work(self) -> None:
        if (self._unheard or self._strangers) and self._clock() >= self._due_s:
            self._due_s = self._clock() + _EVERY_S
            self._turns = deque(host for host in self._turns if host in self._after and self._unheard)
            for _ in range(min(_AT_ONCE, len(self._turns))):
                self._ask(self._turns[0])
                self._turns.rotate(-1)
            for host in self._strangers.difference(self._turns):
                self._ask(host)

    def _ask(self, host: int) -> None:
        self._network.send(host, Kind.RECALL, _ASKING.pack(self._after.get(host, END), *self._home.life))

    def _meet(self, host: int, life: Life) -> bool:
        """A host whose chain it cannot vouch for is asked again, until that one has caught up."""
        if is_known := self._home.meet(host, life):
            self._strangers.discard(host)
        else:
            self._strangers.add(host)
        return is_known

    def _asked(self, host: int, body: bytes) -> None:
        after, *life = _ASKING.unpack(body)
        is_known = self._meet(host, Life(*life))
        if page := self._home.winners_for(host, after):
            place = _PLACE.pack(after, page.last, page.is_blank, is_known, *self._home.life)
            self._network.send(host, Kind.WINNERS, place + b"".join(_WINNER.pack(*winner) for winner in page.winners))

    def _answered(self, host: int, body: bytes) -> None:
        after, last, is_blank, is_known, *life = _PLACE.unpack_from(body)
        self._meet(host, Life(*life))
        if self._after.get(host) != after or not self._home.learn(list(_WINNER.iter_unpack(body[_PLACE.size :]))):
            return
        if is_known:
            self._knowing.add(host)
        if is_blank:
            self._blank.add(host)
        elif after == END:
            self._blank.discard(host)
            last = START
        if last == END:
            self._unheard.discard(host)
        self._after[host] = last
        if last != END:
            self._ask(host)
        elif host not in self._blank:
            del self._after[host]
