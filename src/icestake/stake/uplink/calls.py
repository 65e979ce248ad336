"""The gateways' calls, which give each stake its hops from the nearest, and its parents.

All gateways call at the same times, so a stake goes with the one whose call reaches it first, and a dead gateway's
stakes pass to another at the next call. One whose uplink has failed calls late, and so keeps only those that no other
reaches.
"""

import struct
from collections import Counter
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink.periods import CALL_SWEEPS, period_s

SECTION, NUMBER_BYTES = 0x40, 3
MOST_HOPS, MOST_PARENTS = 254, 6
FIRST_SWEEPS = 6  # of the survey, each of which has a call, since stakes are still starting
KEPT_SWEEPS = 4 * CALL_SWEEPS + 1  # a stake that hears no call for so long stops sweeping
_CALL = struct.Struct(f"<BB{NUMBER_BYTES}s")


class Call(NamedTuple):
    version: int  # the number of the sweep that it follows
    distance: int  # in hops, of its sender ...
    sender: int  # ... by its number

    @property
    def key(self) -> None:
        return None

    @property
    def hops(self) -> int:
        """So that the flood keeps the shorter way."""
        return -self.distance

    def pack(self) -> bytes:
        return _CALL.pack(self.version % 256, self.distance, self.sender.to_bytes(NUMBER_BYTES, "little"))


class Calls:
    def __init__(self, number: int, round_s: float) -> None:
        self._number, self._period_s = number, period_s(round_s)
        topic = Topic(SECTION, KEPT_SWEEPS * self._period_s / round_s, 0, repeats=1, priority=Priority.ALARM)
        self.flood = Flood[Call](topic._replace(is_serial=True), None)
        self._own: Call | None = None  # as it passed the newest call on
        self._heard_s = 0.0  # the wake in which that first came
        self._nearer: dict[int, int] = {}  # the distances of such neighbours since then, by their numbers
        self._heard = Counter[int]()  # how often each was heard lately
        self.is_gateway = False  # with an uplink that works, so it heeds no other

    @property
    def distance(self) -> int | None:
        """None without a way to a gateway, and 0 at one that takes what arrives."""
        return self._own.distance if self._own else None

    @property
    def parents(self) -> list[int]:
        """The numbers of the neighbours that are nearer. Those that are heard most often come first."""
        nearer = [each for each, distance in self._nearer.items() if distance < (self.distance or 0)]
        return sorted(nearer, key=lambda each: -self._heard[each])[:MOST_PARENTS]

    def meet(self, number: int, distance: int) -> None:
        """Takes the distance that a neighbour was heard to have."""
        if self._own and distance < self._own.distance and len(self._nearer) < 4 * MOST_PARENTS:
            self._nearer[number] = distance
            self._heard[number] += 1
        else:
            self._nearer.pop(number, None)

    def review(self, now_s: float) -> None:
        if self._own and not -1 <= now_s // self._period_s - self._own.version <= KEPT_SWEEPS:
            self._own, self._nearer = None, {}
            self.flood.forget(None)

    def call(self, mesh_s: float, has_uplink: bool) -> None:
        """At a gateway, in each wake."""
        self.is_gateway, sweep = has_uplink, round(mesh_s) // int(self._period_s)
        version = sweep if sweep < FIRST_SWEEPS else sweep - sweep % CALL_SWEEPS
        if not has_uplink and sweep - version < CALL_SWEEPS - 1:
            return
        if version >= 0 and (not self._own or version > self._own.version):
            self._own, self._nearer = Call(version, 0, self._number), {}
            self.flood.take(self._own, is_own=True)

    def hear(self, body: bytes, now_s: float) -> None:
        self.review(now_s)
        if len(body) != _CALL.size or self.is_gateway:
            return
        low, distance, sender = _CALL.unpack(body)
        newest = int(now_s // self._period_s) + 1  # a gateway's time may be a little ahead
        call, own = Call(newest - (newest - low) % 256, distance + 1, self._number), self._own
        if newest - call.version > KEPT_SWEEPS or distance >= MOST_HOPS or (own and call.version < own.version):
            return
        if not own or call.version > own.version:
            self._heard = Counter({each: count // 2 for each, count in self._heard.items() if count > 1})
            self._nearer, self._heard_s, own = {}, now_s, call
        elif call.distance < own.distance and now_s == self._heard_s:  # later, its children have its word
            own = call
        self._own = own
        self.meet(int.from_bytes(sender, "little"), distance)
        self.flood.take(own)
