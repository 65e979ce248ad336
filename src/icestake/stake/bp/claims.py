"""Which peers' claims to be in one place are heard near a mirror, so that no one peer can choose a side."""

import itertools

import numpy as np

from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bp.messages import Messages
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import length
from icestake.stake.core.jit import kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.gnss.beacons import Beacons, beacon_tag
from icestake.stake.radio.neighbours import MODES, Neighbours, Peer, tag_of

IN_LINE = 0.065  # of the radio's range: places this near a line do not tell its sides apart
MISS = 0.13  # of the radio's range: no NLOS path or bent patch puts two peers this far from their distance
WITNESSES = 3  # peers that must agree with each other and the patch


class Claims:
    def __init__(self, neighbours: Neighbours, messages: Messages, beacons: Beacons, radio_m: float) -> None:
        self._neighbours, self._messages, self._beacons, self._radio_m = neighbours, messages, beacons, radio_m

    def mute_lone(self, mirror: tuple[complex, complex] | None) -> None:
        """Forgets the belief of the only peer that claims a place, or the only one that does so off a known axis."""
        places, claims, basin_m = self._neighbours.clouds[:, 0, 0], self._without_gps(), self._messages.basin_m
        one, other = mirror or self._messages.widest_pair()
        if np.count_nonzero(claims) > 1 and abs(one - other) >= basin_m:
            off_axis_m = np.abs(((places - (one + other) / 2) / (one - other)).real) * abs(one - other)
            far = claims & (off_axis_m > 2 * basin_m)
            claims = far if far.any() else claims & (off_axis_m > basin_m)
        if np.count_nonzero(claims) == 1:
            self._neighbours.table[claims, MODES] = 0.0

    def mute_misplaced(self, patch: Patch) -> None:
        """Forgets the belief of the one peer, if there is just one, that is not where the patch has it among the rest.

        A claim on the wrong side of a mirror fits its range to a stake near the axis to within metres, like an NLOS
        path, and would bend the mesh for as long as it is repeated. Its bearing gives it away.
        """
        neighbours = self._neighbours
        tags = np.array([(peer.slot, tag_of(address)) for address, peer in neighbours.peers.items()], np.int64)
        slot = _misplaced(neighbours.table, neighbours.clouds, tags.reshape(-1, 2), *patch[:2], MISS * self._radio_m)
        if slot >= 0:
            neighbours.table[slot, MODES] = 0.0

    def rest_on_one(self) -> bool:
        """Whether one claim would decide a side while some peer has yet to take one."""
        if self._messages.count(1) == self._neighbours.in_reach:
            return False
        places, claims = self._neighbours.clouds[:, 0, 0], self._without_gps()
        fixes = self._messages.placed(1) & ~claims
        return one_off_the_line(places[claims].tolist(), places[fixes].tolist(), self._radio_m)

    def _without_gps(self) -> np.ndarray:
        """The ranged peers that have one mode and no GPS to show for it."""
        claims = self._messages.placed(1)
        claims[[peer.slot for peer in self._neighbours.peers.values() if self._has_fix(peer)]] = False
        return claims

    def _has_fix(self, peer: Peer) -> bool:
        """A receiver that has no beacon, or is left out, adds nothing to its stake's word."""
        beacon = self._beacons.held.get(beacon_tag(peer.address)) if peer.has_gps else None
        return beacon is not None and not beacon.verdict.excluded


def one_off_the_line(claims: list[complex], fixes: list[complex], radio_m: float) -> bool:
    """Whether some claim is all that stands off a line through the other claims and the GPS stakes."""
    within_m = IN_LINE * radio_m
    if len(claims) + len(fixes) > 2 and _in_line(claims + fixes, within_m):
        return False
    return any(_in_line(claims[:i] + claims[i + 1 :] + fixes, within_m) for i in range(len(claims)))


def _in_line(places: list[complex], within_m: float) -> bool:
    if len(places) < 3:
        return True
    a, b = max(itertools.combinations(places, 2), key=lambda pair: abs(pair[0] - pair[1]))
    return all(abs(((place - a) * (b - a).conjugate()).imag) <= within_m * abs(b - a) for place in places)


@kernel
def _misplaced(peers: Floats, clouds: Cloud, tags: Ints, patch_tags: Ints, points: Points, miss_m: float) -> int:
    """The slot of the peer that is in every pair whose claimed distance misses the patch's, or -1."""
    claims, laid = np.zeros(len(tags), np.complex128), np.zeros(len(tags), np.complex128)
    slots, misses, count, pairs = np.zeros(len(tags), np.int64), np.zeros(len(tags), np.int64), 0, 0
    for slot, tag in tags:
        for i in range(1, len(patch_tags)):
            if patch_tags[i] == tag and peers[slot, MODES] == 1:
                slots[count], claims[count], laid[count], count = slot, clouds[slot, 0, 0], points[i], count + 1
                break
    for a in range(count):
        for b in range(a):
            if abs(length(claims[a] - claims[b]) - length(laid[a] - laid[b])) > miss_m:
                misses[a], misses[b], pairs = misses[a] + 1, misses[b] + 1, pairs + 1
    for a in range(count):
        if count > WITNESSES and misses[a] == pairs > 1:
            return int(slots[a])
    return -1
