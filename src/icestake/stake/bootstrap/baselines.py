"""Baselines to the nearest GPS stakes, in the stake's own frame. They are messages on a graph without loops."""

import cmath
import math

import numpy as np

from icestake.stake.bootstrap.leaps import Leaps
from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.path_lengths import (
    BASELINE_FIELDS,
    BX,
    BY,
    DETOUR,
    FAULTS,
    FRAME,
    PATCH_RANGES,
    PX,
    PY,
    ROAD,
    ROAD_UNITS,
    SURVEYED,
    V,
    derive,
    over_weak_joints,
)
from icestake.stake.bootstrap.returns import Returns
from icestake.stake.core.arrays import Floats, Ints
from icestake.stake.core.bits import read_fields
from icestake.stake.core.gaussian import mahalanobis2
from icestake.stake.core.jit import inner, kernel
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TAG, Beacon, Beacons
from icestake.stake.gnss.flow import SHEAR
from icestake.stake.gnss.raim import Figure
from icestake.stake.gnss.witnesses import Fellows
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MAX_PEERS, RANGE, Neighbours, Peer, tag_of
from icestake.stake.radio.outbox import Outbox

STRIP_EDGE = 0.5  # in place of `LocalFrame.edge`: a strip's bend is allowed for apart, in the resection
THIN_EDGE = 0.2  # at least, in a thin sheet: its inside is no firmer for being wide
RECEDING = 4.0  # of rank: a long road that grows may have lost its source, and must count up to its limit quickly
YOUNG_ROUNDS = 13  # a first baseline rests on the first parent to be heard, so this long its repeats carry the newest
FIRMED = 0.92
RESEND = 0.25  # chi-square of a change that is worth sending
HOST_ROUNDS, HOST_RANGES = 10, 2.0  # a GPS stake that has been known this long, and is this near, may be an outpost
HELD_ROUNDS = 14  # how long a road that has lengthened is refused after a move ...
LENGTHENED = 0.5  # ... by this share of the radio's range. A turn round a loop adds more, and a change of parents less
LOOSE_ROAD, EXTRA_ROADS = 6.0, (1.0, 3.5)  # its road is longer by this many deviations, within these radio ranges

_BITS = np.array([24, 6, 22, 22, 10, 10, 10, 14, 10, 8])  # tag, frame, x, y, major, minor, angle, road, round, nominal
_RECORD = wire.Fields(*_BITS.tolist())
_RECORD_BYTES = _RECORD.size
PLACE_UNITS = 2048  # to the radio's range
_NO_ROAD = 2**14 - 1  # the field's largest value, which an infinite road is clipped to: it withdraws the baseline
_LOG_UNITS = 48
_NOMINAL_UNITS = 255  # the nominal deviation goes on air as a share of the whole
_SMALLEST_M = 0.02


@inner
def _decode(fields: Ints, radio_m: float, latest_round: int, round_s: float, out: Floats) -> None:
    frame, x, y, major, minor = fields[1], fields[2], fields[3], fields[4], fields[5]
    angle, road, stamp = fields[6] * math.tau / 1024, fields[7], fields[8]
    wide = _SMALLEST_M**2 * math.exp(2 * major / _LOG_UNITS)
    thin = _SMALLEST_M**2 * math.exp(2 * min(minor, major) / _LOG_UNITS)
    out[PX], out[PY] = (x - 2**21) * radio_m / PLACE_UNITS, (y - 2**21) * radio_m / PLACE_UNITS
    out[V], out[BX], out[BY] = (
        0.5 * (wide + thin),
        0.5 * (wide - thin) * math.cos(angle),
        0.5 * (wide - thin) * math.sin(angle),
    )
    out[ROAD], out[FRAME] = math.inf if road == _NO_ROAD else road * radio_m / ROAD_UNITS, frame
    out[FAULTS] = out[V] * (1.0 - (fields[9] / _NOMINAL_UNITS) ** 2)
    out[SURVEYED] = (latest_round - (latest_round - stamp) % 1024) * round_s


@kernel
def _take_offers(
    data: bytes, peer: int, beacons: Floats, heard: Ints, offers: Floats, own: Floats, radio_m: float,
    latest_round: int, round_s: float,
) -> int:  # fmt: skip
    """Reads a section into one peer's `offers`. Returns a bit for each anchor whose baseline could change by it."""
    fields, changed = np.zeros(len(_BITS), np.int64), 0
    for at in range(0, len(data) - _RECORD_BYTES + 1, _RECORD_BYTES):
        read_fields(data, at, _BITS, fields)
        for slot in range(len(beacons)):
            if beacons[slot, PATH] == math.inf or beacons[slot, TAG] != fields[0]:
                continue
            is_new, offer = False, offers[slot, peer]
            for i in range(len(fields)):
                is_new, heard[slot, peer, i] = is_new or heard[slot, peer, i] != fields[i], fields[i]
            if is_new:
                former_m = offer[ROAD]
                _decode(fields, radio_m, latest_round, round_s, offer)
                changed |= (min(former_m, offer[ROAD]) < own[slot, ROAD] + 0.5 * radio_m) << slot
    return changed


@kernel
def _worth_sending(new: Floats, sent: Floats, peers: Floats, refresh_s: float) -> bool:
    if sent[ROAD] == math.inf or new[SURVEYED] - sent[SURVEYED] > 0.7 * refresh_s:
        return True
    for slot in range(len(peers)):  # a road that is a whole hop longer than told could be resting on itself
        if 0 < peers[slot, RANGE] < new[ROAD] - sent[ROAD]:
            return True
    moved = mahalanobis2(new[V], complex(new[BX], new[BY]), complex(new[PX] - sent[PX], new[PY] - sent[PY]))
    return moved > RESEND or not 0.75 < new[V] / sent[V] < 1.33 or not 0.9 < (new[ROAD] + 9) / (sent[ROAD] + 9) < 1.1


class Baselines:
    """Rebuilt from the peers' last offers whenever anything changes, so nothing accumulates."""

    def __init__(self, neighbours: Neighbours, frame: LocalFrame, beacons: Beacons, outbox: Outbox, model: Model):
        self._neighbours, self._frame, self._beacons = neighbours, frame, beacons
        self._outbox, self._model = outbox, model
        self._offers = np.full((MAX_BEACONS, MAX_PEERS, BASELINE_FIELDS), math.inf)
        self._heard = np.full((MAX_BEACONS, MAX_PEERS, len(_BITS)), -1)  # the offers' fields
        self.own = np.full((MAX_BEACONS, BASELINE_FIELDS), math.inf)
        self._sent = np.full((MAX_BEACONS, BASELINE_FIELDS), math.inf)
        self._young_until = [0] * MAX_BEACONS
        self._new_until: dict[int, int] = {}  # by slot, while the patches may still take its GPS stake in
        self._first_beacon = math.inf  # the round that began the cold start, however long the stake had waited
        self._least_m = [math.inf] * MAX_BEACONS  # the shortest road since the stake became wary
        self._held_until: dict[int, int] = {}
        self.returns = Returns(beacons, model)
        self._leaps = Leaps(beacons.table, model)
        self._frame_id = -1
        self._dirty = 0  # a bit for each slot

    def hear(self, peer: Peer, data: bytes) -> None:
        model, beacons = self._model, self._beacons
        if beacons.replaced:
            self._drop_replaced()
        known = beacons.table, self._heard, self._offers, self.own
        self._dirty |= _take_offers(data, peer.slot, *known, model.range_m, beacons.latest_round, model.round_s)

    def to_fellows(self, now_s: float) -> Fellows:
        """What a GPS stake checks its receiver against. One without a patch goes by the peer that places it best."""
        beacons, patch = self._beacons, self._frame.patch
        self._drop_replaced()
        if patch is not None:
            rows, place, v, b = self.own, complex(patch.points[0]), float(patch.variances[0]), 0j
        else:
            own = beacons.held.get(beacons.own_tag)
            offers = [self.offered_by(peer) for peer in self._neighbours.peers.values() if peer.patch]
            if not (own and (offers := [each for each in offers if each[own.slot, ROAD] < math.inf])):
                return Fellows([], Figure(np.zeros(1, complex), np.ones(1), np.zeros(1, complex)), None)
            rows = min(offers, key=lambda each: each[own.slot, V])
            x, y, v, bx, by = rows[own.slot, :ROAD].tolist()
            place, b = complex(x, y), complex(bx, by)
        slots = [each.slot for each in beacons.witnesses() if rows[each.slot, ROAD] < math.inf]
        rows = over_weak_joints(self.returns.allowed_for(rows)[slots], place, self._model.range_m)
        places = rows[:, PX] + 1j * rows[:, PY] - place
        sheared_m = SHEAR * beacons.bound_m_per_s * (now_s - rows[:, SURVEYED]) * np.minimum(abs(places) / 500, 1)
        unsure_m2 = sheared_m**2 + (self._frame.stretch.share * abs(places)) ** 2
        covariances = np.r_[v, rows[:, V] + unsure_m2], np.r_[b, rows[:, BX] + 1j * rows[:, BY]]
        figure = Figure(np.r_[0j, places], *covariances)
        return Fellows(slots, figure, v if patch else None)

    def offered_by(self, peer: Peer) -> Floats:
        """A peer's baselines, in the frame of its newest patch."""
        offers = self._offers[:, peer.slot].copy()
        offers[offers[:, FRAME] != peer.patch[0], ROAD] = math.inf
        return offers

    def forget(self, peer: Peer) -> None:
        self._offers[:, peer.slot], self._heard[:, peer.slot] = math.inf, -1

    def renounce(self) -> None:
        """Forgets every offer. One whose source is gone can live on in one that a cut link keeps from its end."""
        for peer in self._neighbours.peers.values():
            self.forget(peer)
        self._dirty = -1

    def _drop_replaced(self) -> None:
        while self._beacons.replaced:
            slot = self._beacons.replaced.pop()
            self._offers[slot] = self.own[slot] = self._sent[slot] = math.inf
            self._heard[slot], self._least_m[slot] = -1, math.inf
            self._held_until.pop(slot, None)
            self._new_until[slot] = self._neighbours.round + HOST_ROUNDS
            self._first_beacon = min(self._first_beacon, self._neighbours.round)
            self._dirty |= 1 << slot

    def _review_new(self) -> None:
        self._drop_replaced()
        for slot in [slot for slot, until in self._new_until.items() if until <= self._neighbours.round]:
            del self._new_until[slot]
            self._dirty |= (self._may_host(slot) or self._unstarted(slot)) << slot

    def update(self, frame_changed: bool, refresh_s: float, third: bool) -> bool:
        """Returns whether any baseline may have changed. `third` says that a new one would be the stake's third."""
        if self._beacons.replaced or self._new_until:
            self._review_new()
        frame, neighbours, model = self._frame, self._neighbours, self._model
        leap_road_m = self._leaps.nearest_m(self.own) if self._beacons.changed else math.inf
        if leap_road_m < PATCH_RANGES * model.range_m and not self._beacons.is_down_to_two:
            frame.doubt_silence(of_a_group=True)
        for slot, until in self._held_until.items():
            self._dirty |= (until <= self._neighbours.round) << slot
        if not (self._dirty or frame_changed):
            return False
        if frame.id != self._frame_id:
            self._frame_id, self._sent[:] = frame.id, math.inf
            for tag in self._beacons.held:  # peers refuse those of the old frame by its id
                self._outbox.withdraw(wire.BASELINES, tag)
        edge = max(STRIP_EDGE if frame.narrow else frame.edge, THIN_EDGE * frame.thin)
        for beacon in self._beacons.held.values():
            slot = beacon.slot
            if not (frame_changed or self._dirty >> slot & 1):
                continue
            own = self.own[slot]
            waits = not frame.footed or (third and self._just_planted(slot) and self._unstarted(slot))
            if frame.patch is None or waits:
                own[ROAD] = math.inf
            else:
                around = self._offers[slot], frame.peer_ids, frame.links, neighbours.table
                is_listed = frame.lists_anchor(int.from_bytes(beacon.tag, "little"))
                patch = frame.patch if is_listed or beacon.tag == self._beacons.own_tag else frame.patch.unnamed()
                derive(
                    self._beacons.table[slot],
                    *around,
                    *patch,
                    frame.nominal,
                    self._model.range_m,
                    frame.built_s,
                    edge,
                    own,
                )
                own[V] += frame.stretch.excess_m**2 * (0 < own[ROAD] < math.inf)  # for the stakes beyond such radios
                if is_listed and self._may_host(slot):
                    self._host(beacon, complex(frame.patch.points[0]))
            if self._is_held_down(slot):
                own[ROAD] = math.inf
            if own[ROAD] == math.inf:
                self._withdraw(beacon)
            elif _worth_sending(own, self._sent[slot], neighbours.table, refresh_s) or self._has_firmed(slot):
                first = self._sent[slot, ROAD] == math.inf
                receding = own[ROAD] > self._sent[slot, ROAD] and own[ROAD] > 2.0 * self._beacons.table[slot, PATH]
                self._sent[slot] = own
                rank = self._beacons.rank(beacon) + (0.0 if first else -RECEDING if receding else 1.0)
                eager = 2 if first or receding else 1
                self._outbox.post(wire.BASELINES, beacon.tag, self._pack(beacon.tag, own), eager, rank)
                if first:
                    self._young_until[slot] = neighbours.round + YOUNG_ROUNDS
            elif neighbours.round <= self._young_until[slot]:
                self._outbox.reword(wire.BASELINES, beacon.tag, self._pack(beacon.tag, own))
        self._dirty = 0
        return True

    def _has_firmed(self, slot: int) -> bool:
        """A strip's first baselines allowed for its kinks too, and what each hop keeps back of that adds up."""
        return self._frame.allows_kinks and bool(self.own[slot, V] < FIRMED * self._sent[slot, V])

    def _is_held_down(self, slot: int) -> bool:
        """Near a moved group, a road that lengthens may have lost its source and be circling among the group's stakes.

        It is then taken back, until the others have had time to do the same. This is a routing protocol's hold-down.
        """
        road_m, now = self.own.item(slot, ROAD), self._neighbours.round
        if not self._frame.is_wary or now >= self._held_until.get(slot, math.inf):
            self._least_m[slot] = self._sent.item(slot, ROAD)
            self._held_until.pop(slot, None)
        self._least_m[slot] = min(self._least_m[slot], road_m)
        if is_longer := self._frame.is_wary and road_m > self._least_m[slot] + LENGTHENED * self._model.range_m:
            self._held_until.setdefault(slot, now + HELD_ROUNDS)
        else:
            self._held_until.pop(slot, None)
        return is_longer

    def _just_planted(self, slot: int) -> bool:
        """The first patches to hold a new stake have only some of its links, and can fold it to the wrong place.

        Two other baselines cannot outvote that one, so it waits. In a cold start `Anchors` does the waiting.
        """
        return self._new_until.get(slot, 0) > self._first_beacon + 2 * HOST_ROUNDS

    def _unstarted(self, slot: int) -> bool:
        """Whether there is no baseline yet to a GPS stake that the patch could hold."""
        near = self._beacons.table[slot, PATH] < PATCH_RANGES * self._model.range_m
        return bool(near and self.own[slot, ROAD] == math.inf)

    def _may_host(self, slot: int) -> bool:
        path_m, radio_m = self._beacons.table.item(slot, PATH), self._model.range_m
        near = 0 < path_m < HOST_RANGES * radio_m and slot not in self._new_until
        return bool(near and self.own[slot, ROAD] > path_m + EXTRA_ROADS[0] * radio_m)

    def _host(self, beacon: Beacon, me: complex) -> None:
        """Takes an outpost's baseline from the range lists. Its road counts as longer, so a peer's firmer one wins."""
        path_m, own, radio_m = self._beacons.table[beacon.slot, PATH], self.own[beacon.slot], self._model.range_m
        place = self._frame.outpost(tag_of(int.from_bytes(beacon.tag, "little")))
        if place is None or path_m > max(DETOUR * abs(place.mean - me), radio_m):
            return
        least_m, most_m = (ranges * radio_m for ranges in EXTRA_ROADS)
        if (road_m := path_m + min(least_m + LOOSE_ROAD * place.major_m, most_m)) < own[ROAD]:
            own[[PX, PY, V, BX, BY]] = place.mean.real, place.mean.imag, place.v, place.b.real, place.b.imag
            own[ROAD], own[SURVEYED] = road_m, self._frame.built_s
            own[FAULTS] = 0.0

    def _withdraw(self, beacon: Beacon) -> None:
        """Peers keep an offer until they hear another, so a baseline that is lost must be taken back on air."""
        sent = self._sent[beacon.slot]
        if sent[ROAD] < math.inf:
            sent[ROAD] = math.inf
            eager, rank = (3, -2.0 * RECEDING) if self._frame.is_wary else (2, self._beacons.rank(beacon))
            self._outbox.post(wire.BASELINES, beacon.tag, self._pack(beacon.tag, sent), eager, rank)

    def _pack(self, tag: bytes, baseline: Floats) -> bytes:
        model = self._model
        x, y, v, bx, by, road_m, surveyed_s, _, faults_m2 = baseline.tolist()
        b, scale = complex(bx, by), PLACE_UNITS / model.range_m
        major, minor = (0.5 * _LOG_UNITS * math.log(max(w / _SMALLEST_M**2, 1.0)) for w in (v + abs(b), v - abs(b)))
        return _RECORD.pack(
            *(int.from_bytes(tag, "little"), self._frame_id, x * scale + 2**21, y * scale + 2**21, major, minor),
            round(cmath.phase(b) * 1024 / math.tau) % 1024,
            road_m * ROAD_UNITS / model.range_m,
            round(surveyed_s / model.round_s) % 1024,
            _NOMINAL_UNITS * math.sqrt(max(1.0 - faults_m2 / v, 0.0)),
        )
