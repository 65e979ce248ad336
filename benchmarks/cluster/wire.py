"""A clock, and a network that loses, repeats, delays and cuts datagrams."""

import random
from collections import deque
from dataclasses import dataclass

from icestake.engines.host.addresses import Address
from icestake.engines.host.transport.platform import Platform

TICK_S = 0.2
_QUEUE = 256  # datagrams that wait for a host that does not read
_REPEATED, _DELAYED = 0.01, 0.02  # shares of datagrams
_MOST_DELAY_S = 1.0

Endpoint = tuple[str, int]


@dataclass
class Cut:
    senders: set[Endpoint]
    until_s: float
    is_one_way: bool = False

    def stops(self, source: Endpoint, target: Endpoint) -> bool:
        is_leaving = source in self.senders
        return is_leaving != (target in self.senders) and (is_leaving or not self.is_one_way)


class Wire:
    def __init__(self, draw: random.Random, loss: float) -> None:
        self.now_s, self.loss, self.sent = 1.0, loss, 0
        self.cuts: list[Cut] = []
        self.sockets: dict[Endpoint, Socket] = {}
        self._draw = draw
        self._delayed: list[tuple[float, Endpoint, Endpoint, bytes]] = []
        self.platform = Platform(
            lambda: self.now_s, lambda: round(self.now_s * 1e9), lambda name: (name,), lambda at: Socket(self, at)
        )

    def tick(self) -> None:
        self.now_s += TICK_S
        self.cuts = [cut for cut in self.cuts if cut.until_s > self.now_s]
        for due_s, *datagram in self._delayed:
            if due_s <= self.now_s:
                self._deliver(*datagram)
        self._delayed = [each for each in self._delayed if each[0] > self.now_s]

    def send(self, source: Endpoint, target: Endpoint, datagram: bytes) -> None:
        self.sent += 1
        chance = self._draw.random()
        if chance < _REPEATED + _DELAYED:
            self._delayed.append((self.now_s + self._draw.uniform(0, _MOST_DELAY_S), source, target, datagram))
        if _DELAYED <= chance < 1 - self.loss:
            self._deliver(source, target, datagram)

    def _deliver(self, source: Endpoint, target: Endpoint, datagram: bytes) -> None:
        socket = self.sockets.get(target)
        if socket and len(socket.queue) < _QUEUE and not any(cut.stops(source, target) for cut in self.cuts):
            socket.queue.append((datagram, source))


class Socket:
    def __init__(self, wire: Wire, address: Address) -> None:
        self.queue: deque[tuple[bytes, Endpoint]] = deque()
        self._wire, self._endpoint = wire, address[:2]
        wire.sockets[self._endpoint] = self

    def sendto(self, datagram: bytes, target: Endpoint) -> None:
        self._wire.send(self._endpoint, target, datagram)

    def recvfrom(self, _: int) -> tuple[bytes, Endpoint]:
        if not self.queue:
            raise BlockingIOError
        return self.queue.popleft()

    def fileno(self) -> int:
        return -1

    def close(self) -> None:
        del self._wire.sockets[self._endpoint]
