"""Vectors to the nearest GPS stakes, in the stake's own frame. They are messages on a graph without loops."""

import cmath
import math

import numpy as np

from icestake.stake import wire
from icestake.stake.beacons import MAX_BEACONS, PATH, TAG, TAG_BYTES, Beacon, Beacons
from icestake.stake.frames import LocalFrame
from icestake.stake.gaussian import length, mahalanobis2, norm2, unit
from icestake.stake.kernel import inner, kernel
from icestake.stake.linalg import Floats
from icestake.stake.model import Model
from icestake.stake.neighbours import MAX_PEERS, RANGE, Neighbours, Peer
from icestake.stake.outbox import Outbox
from icestake.stake.patch import FLIP, NOISE, PIVOT, ROTATION, SHIFT
from icestake.stake.patch_graph import Ints, Points

# A vector: the GPS stake's place in the frame, its covariance (v, b), the road there, and when that was surveyed.
# ROAD is infinite where there is none. An offer from a peer also names the peer's frame.
PX, PY, V, BX, BY, ROAD, SURVEYED, FRAME = range(8)
ROAD_UNITS = 16  # to the radio's range
HOP_NOISE, TURN_NOISE = 2.0, 4.8  # measured: the variance that a hop adds, over what its alignment suggests ...
FULL_RING = 10.5  # ... with this many peers. With fewer there are fewer roads side by side to average over
STRIP_THIN = 1.5  # ... as there are in a strip, however dense it is
INNER_TURN, EDGE_TURN, EDGE_SHIFT = 0.35, 5.0, 2.5  # measured: further factors, inside a survey and at its edge
INNER_GAP, EDGE_GAP = math.radians(90), math.radians(150)  # the widest empty angle around a stake at each
STRIP_EDGE = 0.5  # the bend of a strip is allowed for apart, in the sighting
THIN_EDGE = 0.2  # at least, in a thin sheet: its inside is no firmer for being wide
WEAK_TIE_M2 = 1.2  # a GPS stake placed this loosely has links that could hide a long blocked path, and counts double
NEARER = 0.1  # of the radio's range: how much shorter a parent's road is
PARENT_GATE = 16.0
BASELINE = 0.6  # of the radio's range: one parent this far to the side says as much of a heading as all their frames
RECEDING = 4.0  # of rank: a long road that grows may have lost its source, and must count up to its limit quickly
RESEND = 0.25  # chi-square of a change that is worth sending

_RECORD = wire.Fields(24, 6, 22, 22, 10, 10, 10, 14, 10)  # tag, frame, x, y, major, minor, angle, road, round
PLACE_UNITS = 2048  # to the radio's range
_NO_ROAD = 2**14 - 1  # the field's largest value, which an infinite road is clipped to: it withdraws the vector
_LOG_UNITS = 48
_SMALLEST_M = 0.02


@kernel
def thinness(peers: Floats) -> float:
    linked = 0
    for slot in range(len(peers)):
        linked += peers[slot, RANGE] > 0
    return min(max((FULL_RING / max(linked, 1)) ** 3, 0.85), 2.5)


@kernel
def edgeness(points: Points) -> float:
    """0 for a patch that surrounds its first point, and 1 for one that leaves a side empty.

    A narrow survey bends more easily than a wide one. No stake knows the width, but a road through a narrow survey
    passes more stakes at an edge.
    """
    angles, widest = np.zeros(len(points)), 0.0
    for i in range(1, len(points)):
        angles[i] = math.atan2(points[i].imag - points[0].imag, points[i].real - points[0].real)
    for i in range(1, len(points)):
        gap = math.tau
        for j in range(1, len(points)):
            ahead = angles[j] - angles[i]
            gap = min(gap, ahead if ahead > 0 else ahead + math.tau)
        widest = max(widest, gap)
    return min(max((widest - INNER_GAP) / (EDGE_GAP - INNER_GAP), 0.0), 1.0)


@kernel
def hop_noise(link: Points, thin: float) -> tuple[float, float]:
    """The variances of the shift and the turn that a map from a peer's frame adds."""
    return min(thin, 1.7) * HOP_NOISE * link[NOISE].real, thin * TURN_NOISE * link[NOISE].imag


@inner
def _carry(offer: Floats, link: Points, thin: float, edge: float) -> tuple[complex, complex, float, complex]:
    """A peer's vector in my frame: its place, its covariance's b, and the covariance that this hop adds."""
    place, b = complex(offer[PX], offer[PY]), complex(offer[BX], offer[BY])
    if link[FLIP].real:
        place, b = place.conjugate(), b.conjugate()
    place = link[ROTATION] * place + link[SHIFT]
    lever = 1j * (place - link[PIVOT])
    shift, turn = hop_noise(link, thin)
    shift, turn = shift * (1.0 + edge * (EDGE_SHIFT - 1.0)), turn * (INNER_TURN + edge * (EDGE_TURN - INNER_TURN))
    return place, b * link[ROTATION] * link[ROTATION], shift + 0.5 * turn * norm2(lever), 0.5 * turn * lever * lever


@inner
def _mean_vector(radius: Floats, heading: Points, parents: Points, weights: Floats, baseline_m: float) -> complex:
    """The parents' mean, turned so that its length is the same from each. The weights add up to 1.

    A heading gathers error at every hop, and a length far more slowly. If the heading is off, the parents on one side
    seem further from the GPS stake than those on the other, so their lengths correct it.
    """
    direction, count = 0.0j, 0
    for a in range(len(weights)):
        direction, count = direction + weights[a] * heading[a], count + (weights[a] > 0)
    direction = unit(direction)
    mean_aside = mean_radius = spread = slope = 0.0
    for a in range(len(weights)):
        aside = (parents[a] * direction.conjugate()).imag
        turned = radius[a] - aside * (heading[a] * direction.conjugate()).imag  # as if it had the mean heading
        mean_aside, mean_radius = mean_aside + weights[a] * aside, mean_radius + weights[a] * turned
        spread, slope = spread + weights[a] * aside * aside, slope + weights[a] * aside * turned
    turn = (slope - mean_aside * mean_radius) / (spread - mean_aside**2 + baseline_m**2 / count)
    return direction * complex(math.cos(turn), -math.sin(turn)) * (mean_radius - turn * mean_aside)


@inner
def _fuse(
    offers: Floats, usable: Floats, links: Points, me: complex, thin: float, edge: float, radio_m: float, out: Floats
) -> None:
    """Averages the parents that agree with the most central one. What they inherited is shared, so it never shrinks."""
    n = len(offers)
    radius, heading, time, count = np.zeros(n), np.zeros(n, np.complex128), np.zeros(n), 0
    old_v, new_v, old_b, new_b = np.zeros(n), np.zeros(n), np.zeros(n, np.complex128), np.zeros(n, np.complex128)
    parents = np.zeros(n, np.complex128)
    for slot in range(n):
        if usable[slot]:  # covariances are turned so that the vector lies along x
            place, b, new_v[count], hop_b = _carry(offers[slot], links[slot], thin, edge)
            radius[count], heading[count], parents[count] = (
                length(place - me),
                unit(place - me),
                links[slot, SHIFT] - me,
            )
            back = (heading[count] * heading[count]).conjugate()
            old_v[count], old_b[count], new_b[count] = offers[slot, V], b * back, hop_b * back
            time[count], count = offers[slot, SURVEYED], count + 1
    apart = np.zeros((count, count))
    centre, least = 0, math.inf
    for a in range(count):
        cost = math.log(old_v[a] + new_v[a])
        for b in range(count):
            turn = heading[b] * heading[a].conjugate()
            miss = complex(radius[b] - radius[a], radius[a] * math.atan2(turn.imag, turn.real))
            v = 0.5 * (old_v[a] + old_v[b]) + new_v[a] + new_v[b]
            apart[a, b] = mahalanobis2(v, 0.5 * (old_b[a] + old_b[b]) + new_b[a] + new_b[b], miss)
            cost += min(apart[a, b], PARENT_GATE)
        if cost < least:
            centre, least = a, cost
    weights, total, squares = np.zeros(count), 0.0, 0.0
    for a in range(count):
        if apart[centre, a] < PARENT_GATE:
            weights[a] = 1.0 / new_v[a]
            total, squares = total + weights[a], squares + weights[a] ** 2
    independent = math.sqrt(squares) / total  # parents share my patch, so their hops are only partly independent
    mean_v, mean_b, mean_time = 0.0, 0.0j, 0.0
    for a in range(count):
        weights[a] /= total
        mean_v += weights[a] * (old_v[a] + independent * new_v[a])
        mean_b += weights[a] * (old_b[a] + independent * new_b[a])
        mean_time += weights[a] * time[a]
    vector = _mean_vector(radius, heading, parents, weights, BASELINE * radio_m)
    place, mean_b = me + vector, mean_b * unit(vector) * unit(vector)
    out[PX], out[PY], out[BX], out[BY] = place.real, place.imag, mean_b.real, mean_b.imag
    out[V], out[SURVEYED] = mean_v, mean_time


@kernel
def derive(
    beacon: Floats,
    offers: Floats,
    frames: Ints,
    links: Points,
    peers: Floats,
    tags: Ints,
    points: Points,
    variances: Floats,
    radio_m: float,
    built_s: float,
    edge: float,
    out: Floats,
) -> None:
    """One vector, from the stake's own patch if the GPS stake is firmly in it, else from peers nearer to it."""
    road, usable = math.inf, np.zeros(len(offers))
    for slot in range(len(offers)):
        if links[slot, NOISE].real > 0 and offers[slot, FRAME] == frames[slot] and offers[slot, ROAD] < math.inf:
            usable[slot], road = 1.0, min(road, offers[slot, ROAD] + peers[slot, RANGE] + radio_m / ROAD_UNITS)
    for i in range(len(tags)):
        near = beacon[PATH] < 1.1 * radio_m or (road == math.inf and beacon[PATH] < 2.5 * radio_m)
        if tags[i] == int(beacon[TAG]) & 0xFFFF and near and (i > 0 or beacon[PATH] == 0):
            variance = variances[i] + min(variances[i] ** 2 / WEAK_TIE_M2, 10.0)
            out[PX], out[PY], out[V], out[BX], out[BY] = points[i].real, points[i].imag, variance, 0.0, 0.0
            out[ROAD], out[SURVEYED] = length(points[i] - points[0]), built_s
            return
    if road > 3.0 * beacon[PATH] + 4.0 * radio_m:  # none, or one that has only been going round in circles
        out[ROAD] = math.inf
        return
    for slot in range(len(offers)):
        if offers[slot, ROAD] >= road - min(peers[slot, RANGE], NEARER * radio_m):
            usable[slot] = 0.0
    _fuse(offers, usable, links, points[0], thinness(peers), edge, radio_m, out)
    out[ROAD], out[SURVEYED] = road, min(out[SURVEYED], 0.5 * (out[SURVEYED] + built_s))


@kernel
def _worth_sending(new: Floats, sent: Floats, peers: Floats, refresh_s: float) -> bool:
    if sent[ROAD] == math.inf or new[SURVEYED] - sent[SURVEYED] > 0.7 * refresh_s:
        return True
    for slot in range(len(peers)):  # a road that is a whole hop longer than told could be resting on itself
        if 0 < peers[slot, RANGE] < new[ROAD] - sent[ROAD]:
            return True
    moved = mahalanobis2(new[V], complex(new[BX], new[BY]), complex(new[PX] - sent[PX], new[PY] - sent[PY]))
    return moved > RESEND or not 0.75 < new[V] / sent[V] < 1.33 or not 0.9 < (new[ROAD] + 9) / (sent[ROAD] + 9) < 1.1


class Vectors:
    """Rebuilt from the peers' last offers whenever anything changes, so nothing accumulates."""

    def __init__(self, neighbours: Neighbours, frame: LocalFrame, beacons: Beacons, outbox: Outbox, model: Model):
        self._neighbours, self._frame, self._beacons = neighbours, frame, beacons
        self._outbox, self._model = outbox, model
        self._offers = np.full((MAX_BEACONS, MAX_PEERS, 8), math.inf)
        self._records: list[list[bytes]] = [[b""] * MAX_PEERS for _ in range(MAX_BEACONS)]
        self.own = np.full((MAX_BEACONS, 8), math.inf)
        self._sent = np.full((MAX_BEACONS, 8), math.inf)
        self._frame_id = -1
        self._dirty: set[int] = set()

    def hear(self, peer: Peer, data: bytes) -> None:
        self._drop_replaced()
        model, held = self._model, self._beacons.held
        for record in _RECORD.records(data):
            beacon = held.get(record[:TAG_BYTES])
            if beacon is None or self._records[beacon.slot][peer.slot] == record:
                continue
            self._records[beacon.slot][peer.slot] = record
            _, frame, x, y, major, minor, angle, road, stamp = _RECORD.unpack(record)
            wide, thin = (_SMALLEST_M**2 * math.exp(2 * code / _LOG_UNITS) for code in (major, min(minor, major)))
            b, unit_m = cmath.rect(0.5 * (wide - thin), angle * math.tau / 1024), model.range_m / PLACE_UNITS
            road_m = math.inf if road == _NO_ROAD else road * model.range_m / ROAD_UNITS
            nearer_m = min(road_m, self._offers[beacon.slot, peer.slot, ROAD])
            self._offers[beacon.slot, peer.slot] = (
                *((x - 2**21) * unit_m, (y - 2**21) * unit_m, 0.5 * (wide + thin), b.real, b.imag),
                *(road_m, self._beacons.unwrap(stamp, 10) * model.round_s, frame),
            )
            if nearer_m < self.own[beacon.slot, ROAD] + 0.5 * model.range_m:
                self._dirty.add(beacon.slot)

    def offered_by(self, peer: Peer) -> Floats:
        """A peer's vectors, in the frame of its newest patch."""
        offers = self._offers[:, peer.slot].copy()
        offers[offers[:, FRAME] != peer.patch[0], ROAD] = math.inf
        return offers

    def forget(self, peer: Peer) -> None:
        self._offers[:, peer.slot] = math.inf
        for records in self._records:
            records[peer.slot] = b""

    def renounce(self) -> None:
        """Forgets every offer. A vector whose source is gone can live on in one that a cut link keeps from its end."""
        for peer in self._neighbours.peers.values():
            self.forget(peer)
        self._dirty.update(range(MAX_BEACONS))

    def _drop_replaced(self) -> None:
        while self._beacons.replaced:
            slot = self._beacons.replaced.pop()
            self._offers[slot] = self.own[slot] = self._sent[slot] = math.inf
            self._records[slot] = [b""] * MAX_PEERS
            self._dirty.add(slot)

    def update(self, frame_changed: bool, refresh_s: float) -> bool:
        """Returns whether any vector may have changed."""
        self._drop_replaced()
        if not (self._dirty or frame_changed):
            return False
        frame, neighbours = self._frame, self._neighbours
        if frame.id != self._frame_id:
            self._frame_id, self._sent[:] = frame.id, math.inf
            for tag in self._beacons.held:  # peers refuse those of the old frame by its id
                self._outbox.withdraw(wire.VECTORS, tag)
        frames = np.full(MAX_PEERS, -1)
        edge = STRIP_EDGE if frame.narrow or frame.patch is None else edgeness(frame.patch.points)
        edge = max(edge, THIN_EDGE * frame.thin)
        for peer in neighbours.peers.values():
            frames[peer.slot] = peer.patch[0] if peer.patch else -1
        for beacon in self._beacons.held.values():
            slot = beacon.slot
            if not (frame_changed or slot in self._dirty):
                continue
            own = self.own[slot]
            if frame.patch is None:
                own[ROAD] = math.inf
            else:
                around = self._offers[slot], frames, frame.links, neighbours.table
                derive(self._beacons.table[slot], *around, *frame.patch, self._model.range_m, frame.built_s, edge, own)
            if own[ROAD] == math.inf:
                self._withdraw(beacon)
            elif _worth_sending(own, self._sent[slot], neighbours.table, refresh_s):
                first = self._sent[slot, ROAD] == math.inf
                receding = (
                    own[ROAD] > 1.1 * self._sent[slot, ROAD] and own[ROAD] > 2.0 * self._beacons.table[slot, PATH]
                )
                self._sent[slot] = own
                rank = self._beacons.rank(beacon) + (0.0 if first else -RECEDING if receding else 1.0)
                self._outbox.post(wire.VECTORS, beacon.tag, self._pack(beacon.tag, own), 2 if first else 1, rank)
            else:  # a first vector rests on the first parent to be heard, and its repeats can say more
                self._outbox.reword(wire.VECTORS, beacon.tag, self._pack(beacon.tag, own))
        self._dirty.clear()
        return True

    def _withdraw(self, beacon: Beacon) -> None:
        """Peers keep an offer until they hear another, so a vector that is lost must be taken back on air."""
        sent = self._sent[beacon.slot]
        if sent[ROAD] < math.inf:
            sent[ROAD] = math.inf
            self._outbox.post(wire.VECTORS, beacon.tag, self._pack(beacon.tag, sent), 1, self._beacons.rank(beacon))

    def _pack(self, tag: bytes, vector: Floats) -> bytes:
        model = self._model
        x, y, v, bx, by, road_m, surveyed_s, _ = vector.tolist()
        b, scale = complex(bx, by), PLACE_UNITS / model.range_m
        major, minor = (0.5 * _LOG_UNITS * math.log(max(w / _SMALLEST_M**2, 1.0)) for w in (v + abs(b), v - abs(b)))
        return _RECORD.pack(
            *(int.from_bytes(tag, "little"), self._frame_id, x * scale + 2**21, y * scale + 2**21, major, minor),
            round(cmath.phase(b) * 1024 / math.tau) % 1024,
            road_m * ROAD_UNITS / model.range_m,
            round(surveyed_s / model.round_s) % 1024,
        )
