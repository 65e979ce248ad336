"""Gives a host that starts the winners of the keys whose home it is, since it may have lost them with its disk.

It asks every other host for its winners, a page at a time, and goes on asking those that do not answer.
"""

import struct
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from icestake.engines.host.network import Network
from icestake.engines.host.packets import BODY_BYTES, Kind

_PLACE = struct.Struct("<16s16s?")  # the key that a page follows, its `last` and its `is_blank`
_WINNER = struct.Struct("<16s16s")  # digests of a key and its reading
PAGE = (BODY_BYTES - _PLACE.size) // _WINNER.size
START, END = bytes(16), b"\xff" * 16
_AT_ONCE, _EVERY_S = 16, 0.5

Winners = list[tuple[bytes, bytes]]


class Page(NamedTuple):
    winners: Winners
    last: bytes
    is_blank: bool  # its giver has lost its own disk, and has not heard from every host since


class Recall:
    def __init__(
        self,
        network: Network,
        give: Callable[[int, bytes], Page | None],
        take: Callable[[Winners], bool],
        clock: Callable[[], float],
    ) -> None:
        """`give` has a host's page after a key. `take` says whether it has synced a page."""
        self._network, self._give, self._take, self._clock = network, give, take, clock
        self._after = {host: START for host in range(len(network.hosts)) if host != network.index}
        self._turns = deque(sorted(self._after, key=lambda host: (host - network.index) % len(network.hosts)))
        self._blank: set[int] = set()
        self._due_s = clock()
        network.handlers |= {Kind.RECALL: self._asked, Kind.WINNERS: self._answered}

    @property
    def is_done(self) -> bool:
        return not self._after

    def has_all_of(self, host: int) -> bool:
        """Whether it has every winner that this host ever recorded."""
        return host not in self._after and host not in self._blank

    def work(self) -> None:
        if self._after and self._clock() >= self._due_s:
            self._due_s = self._clock() + _EVERY_S
            self._turns = deque(host for host in self._turns if host in self._after)
            for _ in range(min(_AT_ONCE, len(self._turns))):
                self._network.send(self._turns[0], Kind.RECALL, self._after[self._turns[0]])
                self._turns.rotate(-1)

    def _asked(self, host: int, after: bytes) -> None:
        if page := self._give(host, after):
            winners = b"".join(_WINNER.pack(*winner) for winner in page.winners)
            self._network.send(host, Kind.WINNERS, _PLACE.pack(after, page.last, page.is_blank) + winners)

    def _answered(self, host: int, body: bytes) -> None:
        after, last, is_blank = _PLACE.unpack_from(body)
        if self._after.get(host) != after or not self._take(list(_WINNER.iter_unpack(body[_PLACE.size :]))):
            return
        if is_blank:
            self._blank.add(host)
        if last == END:
            del self._after[host]
        else:
            self._after[host] = last
            self._network.send(host, Kind.RECALL, last)
