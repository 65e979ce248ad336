"""Floods the first alarm of a place towards the gateway, which closes that stake's ground sooner than a sweep would."""

import math
import struct
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink.calls import NUMBER_BYTES, Calls
from icestake.stake.uplink.periods import period_s

SECTION = 0x41
_FLARE = struct.Struct(f"<{NUMBER_BYTES}sIB")


class Flare(NamedTuple):
    key: int  # the number of the stake that raised the alarm
    version: int  # the `since_s` of its label
    distance: int  # in hops, of the sender
    hops: int = 0

    def pack(self) -> bytes:
        return _FLARE.pack(self.key.to_bytes(NUMBER_BYTES, "little"), self.version, self.distance)


class Flares:
    def __init__(self, number: int, round_s: float, calls: Calls) -> None:
        self._number, self._calls, self._period_s = number, calls, period_s(round_s)
        topic = Topic(SECTION, max(self._period_s / round_s, 4), 0, most_held=16, repeats=2, priority=Priority.ALARM)
        self.flood = Flood[Flare](topic, None, _is_under_way)
        self._near_s = -math.inf  # when one was last sent or heard here
        self.arrived: list[Flare] = []  # at this gateway, until the caller takes them

    def send(self, now_s: float, since_s: int) -> None:
        """Unless one has just gone from here. The sweep then brings the rest."""
        if (distance := self._calls.distance) is not None and abs(now_s - self._near_s) >= self._period_s:
            self._near_s = now_s
            self._take(Flare(self._number, since_s, distance), is_own=True)

    def hear(self, body: bytes, now_s: float) -> None:
        if (own := self._calls.distance) is None or len(body) % _FLARE.size:
            return
        for name, since_s, distance in _FLARE.iter_unpack(body):
            flare, self._near_s = Flare(int.from_bytes(name, "little"), since_s, own), now_s
            if own < distance or self.flood.get(flare.key):
                self._take(flare)

    def _take(self, flare: Flare, is_own: bool = False) -> None:
        if self.flood.take(flare, is_own=is_own) and not flare.distance:
            self.arrived.append(flare)


def _is_under_way(flare: Flare) -> bool:
    return flare.distance > 0
