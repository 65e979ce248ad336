"""Passes urgent news on between wakes, so that a hop takes an eighth of a round and not a whole one.

An urgent frame is an ordinary message that begins with the section of an urgent topic, where a radio can see it.
Each stake sends an item so only once. The repeats that make a flood sure are those of its ordinary wakes.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from icestake.stake.flood.flood import Flood
from icestake.stake.radio import wire


class Subscriber(NamedTuple):
    flood: Flood[Any]
    hear: Callable[[bytes, float], None]  # takes a section, and the time


class Relay:
    def __init__(self, subscribers: Sequence[Subscriber], room_bytes: int, is_heard: bool) -> None:
        """`is_heard` is false where neighbours listen only in their windows, and would miss a relayed frame."""
        self._subscribers = {each.flood.topic.section: each for each in subscribers if is_heard}
        self._room_bytes = room_bytes - wire.SECTION_BYTES
        self.patterns = tuple(map(wire.beginning_with, self._subscribers))

    def hear(self, now_s: float, message: wire.Message) -> None:
        for kind, body in wire.sections(message.body):
            if subscriber := self._subscribers.get(kind):
                subscriber.hear(body, now_s)

    def sections(self) -> list[tuple[int, bytes]]:
        """Each is for a frame of its own, to be sent now."""
        floods = [each.flood for each in self._subscribers.values() if each.flood]
        return [(each.topic.section, body) for each in floods if (body := each.to_relay(self._room_bytes))]
