"""The gateways' calls, which give each stake its hops from the nearest, and its parents.

All gateways call at the same times, so a stake goes with the one whose call reaches it first, and a dead gateway's
stakes pass to another at the next call. One whose uplink has failed calls late, and so keeps only those that no other
reaches.
"""

import struct
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink.periods import CALL_SWEEPS, period_s

SECTION, NUMBER_BYTES = 0x40, 3
MOST_HOPS, MOST_NEIGHBOURS = 254, 12
FEW_NEIGHBOURS = 6  # with fewer, one lost frame could stop a call, so it is said twice
FIRST_SWEEPS = 3  # of the survey, each of which has a call, since stakes are still starting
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
        self._called_s = 0.0  # the wake in which that first came
        self._neighbours: dict[int, int] = {}  # their distances since then, by their numbers
        self.has_returned = False  # a call has come after two that did not, until the caller resets this
        self.is_gateway = False  # with an uplink that works, so it heeds no other

    @property
    def distance(self) -> int | None:
        """None without a way to a gateway, and 0 at one that takes what arrives."""
        return self._own.distance if self._own else None

    @property
    def parents(self) -> list[int]:
        """The numbers of the neighbours that are nearer, the nearest first."""
        nearer = [number for number, distance in self._neighbours.items() if distance < (self.distance or 0)]
        return sorted(nearer, key=self._neighbours.__getitem__)

    @property
    def companions(self) -> list[int]:
        """Those that are as far, which may know another way."""
        return [number for number, distance in self._neighbours.items() if distance == self.distance]

    def meet(self, number: int, distance: int) -> None:
        """Takes the distance that a neighbour was heard to have."""
        self._neighbours[number] = distance
        if len(self._neighbours) > MOST_NEIGHBOURS:
            del self._neighbours[max(self._neighbours, key=self._neighbours.__getitem__)]

    def review(self, now_s: float) -> None:
        if self._own and not -1 <= now_s // self._period_s - self._own.version <= KEPT_SWEEPS:
            self._own, self._neighbours = None, {}
            self.flood.forget(None)

    def call(self, mesh_s: float, has_uplink: bool) -> None:
        """At a gateway, in each wake."""
        self.is_gateway, sweep = has_uplink, round(mesh_s) // int(self._period_s)
        version = sweep if sweep < FIRST_SWEEPS else sweep - sweep % CALL_SWEEPS
        if not has_uplink and sweep - version < CALL_SWEEPS - 1:
            return
        if version >= 0 and (not self._own or version > self._own.version):
            self._own, self._neighbours = Call(version, 0, self._number), {}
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
            self.has_returned |= not own or call.version > own.version + 2 * CALL_SWEEPS
            self.flood.topic = self.flood.topic._replace(repeats=int(len(self._neighbours) < FEW_NEIGHBOURS))
            self._called_s, self._neighbours, own = now_s, {}, call
        elif call.distance < own.distance and now_s == self._called_s:  # later, its children have its word
            own = call
        self._own = own
        self.meet(int.from_bytes(sender, "little"), distance)
        self.flood.take(own)
