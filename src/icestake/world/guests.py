"""Radios that are not stakes: no table of stakes has their places, and no fault selects them.

A guest's transmissions carry its place, so any share can deliver them to its own stakes. They also tell that share to
pass on what those stakes send. So a guest may join a run at any time, in any share.
One that drives carries the start of its trip, and every share finds the rest in the scenario.
"""

import struct
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from scipy.spatial import KDTree

from icestake.stake.ports import Frame, address
from icestake.world.channel import Channel
from icestake.world.conditions import Conditions
from icestake.world.draws import stake_keys
from icestake.world.inbox import Inbox, Signals
from icestake.world.ragged import find
from icestake.world.scenario import Scenario
from icestake.world.transmissions import Transmissions, blank_headers, objects
from icestake.world.trips import Trip, trip_of

if TYPE_CHECKING:
    from icestake.world.emulator import Emulator

GUEST = 0xFFFFFFFF  # the sender of every guest's transmissions
_CARD = struct.Struct("<ddqI")  # x, y, radio address, and a stake of the share that serves it; then the frame
_MOST_SPOTS = 4096
_NOWHERE_M = 1e12  # for a stake whose place a field log does not give
_STEP_M = 10.0  # between the points of a route at which its stakes and its altitude are looked up


def nearest_stake(scenario: Scenario, x: float, y: float) -> int:
    return int(np.nanargmin(np.hypot(*(scenario.ice.xy - (x, y)).T)))


def radio_address(handheld_id: str) -> int:
    return address(f"handheld {handheld_id}")


class _Spot:
    """The links between one guest and the stakes that ever come within its range. It is the last of the radios here."""

    def __init__(self, scenario: Scenario, x: float, y: float, address: int) -> None:
        ice, self._scenario = scenario.ice, scenario
        tables = (each for each in scenario.handhelds if (each.x, each.y, radio_address(each.id)) == (x, y, address))
        self.trip = next((trip_of(each, scenario.map_scale) for each in tables), Trip([(x, y)]))
        self._marks_m = self.trip.every(_STEP_M)
        way = self.trip.along(self._marks_m)
        self._z = ice.z[[nearest_stake(scenario, *each) for each in way]]
        within_m = scenario.map_range_m + ice.top_speed_m_per_s() * scenario.duration_s + _STEP_M * (len(way) > 1)
        layouts = np.nan_to_num(list(ice.layouts(0.0, scenario.duration_s)), nan=_NOWHERE_M)
        self.rows = np.flatnonzero((KDTree(way).query(layouts)[0] <= within_m).any(axis=0))
        conditions = Conditions(scenario, np.append(self.rows, -1))
        conditions.planted_s[-1] = 0.0
        keys = stake_keys(scenario.seed, np.append(scenario.addresses[self.rows], address))
        self._channel = Channel(scenario.hardware.radio, keys, conditions)

    def carry(self, stakes: np.ndarray, sent: Transmissions, to_guest: bool) -> Signals:
        """Each transmission over the link with one stake, a place in `rows`. Those that do not matter are left out."""
        scenario, radio, rows = self._scenario, self._scenario.hardware.radio, self.rows[stakes]
        start_s, guest = sent.headers["start_s"].copy(), np.full(len(stakes), len(self.rows))
        end_s = start_s + sent.headers["air_bytes"] * 8 / radio.bandwidth_bps
        driven_m = self.trip.driven_m(start_s)
        level_m = np.hypot(*(scenario.ice.positions(start_s, rows) - self.trip.along(driven_m)).T) / scenario.map_scale
        rise_m = scenario.ice.altitudes(start_s, rows) - np.interp(driven_m, self._marks_m, self._z)
        distance_m = np.hypot(level_m, rise_m)
        a, b = (stakes, guest) if to_guest else (guest, stakes)
        signals, reaches = self._channel.carry(a, b, start_s, end_s, distance_m, sent.payloads, sent.headers["length"])
        matters = (reaches if radio.collisions else np.isfinite(signals.arrival_s)) & (distance_m <= radio.range_m)
        return signals._replace(listener=np.zeros_like(rows) if to_guest else rows).take(matters)


class Guest:
    """The radio of a guest that this share serves. `host_row` is one of the share's stakes."""

    def __init__(self, scenario: Scenario, x: float, y: float, address: int, host_row: int) -> None:
        self._radio, self._spot = scenario.hardware.radio, _Spot(scenario, x, y, address)
        self._card = _CARD.pack(x, y, address, host_row)
        self._inbox = Inbox(1, self._radio.collisions)
        self.rows, self.trip = self._spot.rows, self._spot.trip

    def overhear(self, sent: Transmissions) -> None:
        stakes, near = find(self.rows, sent.headers["sender"].astype(np.int64))
        near &= sent.take_air
        if near.any():
            self._inbox.add(self._spot.carry(stakes[near], sent.take(near), to_guest=True))

    def read(self, known_s: float, t_s: float) -> list[Frame]:
        signals, _ = self._inbox.collect(known_s, np.zeros(1, int), np.array([t_s]), np.zeros(1, bool))
        return list(map(Frame, signals.arrival_s.tolist(), signals.payload))

    def send(self, t_s: float, payloads: Sequence[bytes]) -> Transmissions:
        """With no frames, it is still made known to the shares around it."""
        sizes = np.array([len(each) + self._radio.frame_overhead_bytes for each in payloads] or [0])
        contents = [self._card + each for each in payloads or [b""]]
        headers = blank_headers(len(sizes))
        headers["sender"], headers["air_bytes"] = GUEST, sizes
        headers["start_s"] = t_s + (np.cumsum(sizes) - sizes) * 8 / self._radio.bandwidth_bps
        headers["length"] = list(map(len, contents))
        return Transmissions(headers, objects(contents))


class Guests:
    """One share's dealings with all guests, whichever share serves them."""

    def __init__(self, scenario: Scenario, owners: np.ndarray, share: int, world: "Emulator") -> None:
        self._scenario, self._owners, self._share, self._world = scenario, owners, share, world
        self._spots: dict[bytes, tuple[_Spot, np.ndarray]] = {}  # by card, with this share's stakes there

    def admit(self, x: float, y: float, address: int) -> Guest:
        guest = Guest(self._scenario, x, y, address, int(self._world.rows[0]))
        for owner in set(self._owners[guest.rows].tolist()) - {self._share}:
            self._world.route_also(owner, np.array([GUEST]))
        return guest

    def shares_around(self, x: float, y: float, address: int) -> list[int]:
        return self._owners[_Spot(self._scenario, x, y, address).rows].tolist()

    def hear(self, sent: Transmissions) -> None:
        """Carries guests' frames to this share's stakes."""
        for place in np.flatnonzero(sent.headers["sender"] == GUEST).tolist():
            card, frame = sent.payloads[place][: _CARD.size], sent.payloads[place][_CARD.size :]
            spot, own = self._spots.get(card) or self._meet(card)
            if frame and len(own):
                copies = Transmissions(sent.headers[np.full(len(own), place)], objects([frame] * len(own)))
                self._world.deliver(spot.carry(own, copies, to_guest=False))

    def _meet(self, card: bytes) -> tuple[_Spot, np.ndarray]:
        x, y, address, host_row = _CARD.unpack(card)
        spot = _Spot(self._scenario, x, y, address)
        own = np.flatnonzero(self._owners[spot.rows] == self._share)
        if len(own) and (owner := int(self._owners[host_row])) != self._share:
            self._world.route_also(owner, spot.rows[own])
        if len(self._spots) >= _MOST_SPOTS:
            self._spots.clear()
        self._spots[card] = spot, own
        return spot, own
