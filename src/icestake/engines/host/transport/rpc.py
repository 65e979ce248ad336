"""The one way to ask other hosts something until they have answered. Every question must be safe to repeat.

A question and its answers share a kind of packet, and a number that no other call of any life has.
"""

import math
import struct
from collections.abc import Callable, Iterable
from itertools import count
from weakref import WeakValueDictionary

from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind

_HEAD = struct.Struct("<?QQ")  # whether it is an answer, the asker's life, and the number of its call
_BACKOFF, _MOST_PAUSE_S = 0.25, 2.0  # a host is left alone for this share of its silence

Reply = Callable[[bytes], None]


class Call:
    """It takes answers for as long as its owner keeps it."""

    def __init__(self, hosts: Iterable[int], send: Callable[[int], None], network: Network) -> None:
        self.awaited = set(hosts)
        self.on_answer: Callable[[int, bytes], None] | None = None  # by default, the host is awaited no longer
        self._send, self._network, self._begun_s = send, network, network.clock()
        self._asked_s: dict[int, float] = {}

    def ask(self, every_s: float = 0.0) -> set[int]:
        """Asks the awaited hosts again, unless it has within that time, and returns them. No retired one is awaited.

        That time grows while a host is silent, since it may only be overloaded. With none, a client sets the pace.
        """
        self.awaited.difference_update(self._network.retired)
        now_s = self._network.clock()
        for host in self.awaited:
            silent_s = every_s and min(self._network.silent_s(host), now_s - self._begun_s)
            if now_s - self._asked_s.get(host, -math.inf) >= max(every_s, min(_BACKOFF * silent_s, _MOST_PAUSE_S)):
                self._asked_s[host] = now_s
                self._send(host)
        return self.awaited


class Rpc:
    def __init__(self, network: Network, kind: Kind, serve: Callable[[int, bytes, Reply], None]) -> None:
        """`serve` gets each question with its asker. It may reply at once, later, several times or never."""
        self._network, self._kind, self._serve = network, kind, serve
        self._calls, self._numbers = WeakValueDictionary[int, Call](), count()
        network.handlers[kind] = self._heard

    def call(self, hosts: Iterable[int], question: bytes = b"") -> Call:
        """Nothing is sent until it is told to `ask`."""
        network, kind, number = self._network, self._kind, next(self._numbers)
        body = _HEAD.pack(False, network.life, number) + question
        call = self._calls[number] = Call(hosts, lambda host: network.send(host, kind, body), network)
        return call

    def _heard(self, host: int, packet: bytes) -> None:
        (is_answer, life, number), body = _HEAD.unpack_from(packet), packet[_HEAD.size :]
        if not is_answer:
            head = _HEAD.pack(True, life, number)
            self._serve(host, body, lambda answer: self._network.send(host, self._kind, head + answer))
        elif life == self._network.life and (call := self._calls.get(number)) and host in call.awaited:
            if call.on_answer:
                call.on_answer(host, body)
            else:
                call.awaited.remove(host)
