"""What the ice may have done since the links and the fixes were last read."""

import math

import numpy as np

from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.core.jit import kernel
from icestake.stake.gnss.beacons import PATH, TIED, TIME, X, Y
from icestake.stake.gnss.kriging import BOUND_DEVIATIONS
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import CHECKED, JOLT, MODES, RANGE, Neighbours

TURN_ARM, LONGEST_ARM_M = 0.6, 500.0  # ice turns by the speed bound over this share of its known span, or this length
FLOOD_ROUNDS, FLOOD_M = 25, 0.5  # a fix is merely on its way for so long, unless the fastest ice could move further
LEAST_FLOOD_ROUNDS = 4  # but news of the anchors may always pause for this long
DUE_M, DUE_ROUNDS = 0.8, 2.2  # links are overdue once the fastest ice could have moved this far, and after these rounds
MEND_ROUNDS = 45  # once ranges are back, the mesh has usually regained its shape after this long ...
UNSHOWN = 0.82  # ... and until then a slip that no range has shown keeps this share of its variance in a round
SLOWEST_MEND_ROUNDS = 60  # time constant of the slowest mending; a block of 40 stakes on one edge took 35
IMAGE_LAG = 0.5  # of the faded jolt: a tenth of the images were over 4 m off, 50 rounds after a slip of 17 m
STALE_SHARE = 0.2  # of its links, a field log may leave out so many before a stake counts as unranged
BRACES, BRACED = 4, 0.2  # ... unless so many are fresh, to peers this many radio ranges across their longest axis
JOLT_SHARE = 0.45  # of the largest jump in a range, as a standard deviation of the slip


@kernel
def unseen_turn(anchors: Floats, now_s: float, seated_s: float, round_s: float, bound_m_per_s: float) -> float:
    """The standard deviation, in radians, of a turn of the ice that the mesh has not followed.

    No range shows a turn, so it grows from the time when every anchor last had a fix. One anchor never showed it.
    The speed bound limits it only as far as the ice is known to reach: a small survey can turn much faster.
    """
    oldest_s, tied, span_m = now_s, 0, 1.0
    for slot in range(len(anchors)):
        row = anchors[slot]
        if row[PATH] < math.inf:
            span_m = max(span_m, 0.5 * row[PATH])  # a road winds
            for other in anchors[:slot]:
                if other[PATH] < math.inf:
                    span_m = max(span_m, math.hypot(row[X] - other[X], row[Y] - other[Y]))
            if row[TIED]:
                oldest_s, tied = min(oldest_s, row[TIME]), tied + 1
    blind_s = now_s - (oldest_s if tied > 1 else min(oldest_s, seated_s))
    blind_m = blind_s * bound_m_per_s - min(FLOOD_ROUNDS * round_s * bound_m_per_s, FLOOD_M)
    return min(max(blind_m, 0.0) / min(TURN_ARM * span_m, LONGEST_ARM_M), 1.0)


@kernel
def _newest_checks(peers: Floats) -> tuple[float, float]:
    """When a link was last checked, and when another was. A lone link counts as both."""
    newest_s = second_s = -math.inf
    for slot in range(len(peers)):
        if peers[slot, RANGE] > 0:
            newest_s, second_s = max(newest_s, peers[slot, CHECKED]), max(second_s, min(newest_s, peers[slot, CHECKED]))
    return newest_s, second_s if second_s > -math.inf else newest_s


def _is_braced(neighbours: Neighbours, since_s: float, radio_m: float) -> bool:
    """Whether the links that were checked since then fix a stake by themselves: enough of them, and not in a line."""
    peers = neighbours.table
    places = neighbours.clouds[(peers[:, RANGE] > 0) & (peers[:, MODES] == 1) & (peers[:, CHECKED] >= since_s), 0, 0]
    if len(places) < BRACES:
        return False
    arms = places - places.mean()
    return bool(np.mean(np.abs(arms) ** 2) - abs(np.mean(arms**2)) > 2.0 * (BRACED * radio_m) ** 2)


def _logged_s(peers: Floats) -> float:
    """When a log last had most links. Those that it keeps up may all lie along the flow, and show none of its shear."""
    checked_s = np.sort(peers[peers[:, RANGE] > 0, CHECKED])
    return checked_s.item(int(STALE_SHARE * len(checked_s))) if len(checked_s) else -math.inf


@kernel
def _jolt_m(peers: Floats, former_m: Floats) -> float:
    """The largest change of a range from `former_m`, or any larger that a peer tells of."""
    most_m = 0.0
    for slot in range(len(peers)):
        if former_m[slot] > 0 and peers[slot, RANGE] > 0:
            most_m = max(most_m, abs(peers[slot, RANGE] - former_m[slot]), peers[slot, JOLT] * (peers[slot, MODES] > 0))
    return most_m


class Slip:
    """How far a stake may have moved unseen since two of its links were last checked, or it heard from an anchor.

    New ranges do not end that. A block that moved as one shows it only at its edge, and the mesh takes tens of rounds
    to follow. So the stakes that were cut off pass on the largest jump that any of them has seen.
    """

    def __init__(self, neighbours: Neighbours, model: Model) -> None:
        self._table = neighbours.table
        self._due_s = max(DUE_M / model.bound_m_per_s, DUE_ROUNDS * model.round_s)
        flood_s = min(FLOOD_ROUNDS * model.round_s, FLOOD_M / model.bound_m_per_s)
        self._cut_off_s = max(self._due_s, flood_s, LEAST_FLOOD_ROUNDS * model.round_s)
        self._neighbours, self._round, self._replayed = neighbours, 0, model.replayed
        self._radio_m = model.range_m
        self._off_s = -math.inf  # when an earlier life last had evidence
        self._updated_s = -math.inf
        self.m2 = self.jolt_m = 0.0
        self._seen_m = 0.0  # the largest jolt, faded as the slowest mesh would follow it, but not below ...
        self._behind_m = 0.0  # ... how far the anchors' image last showed the mesh to be behind
        self.ranged_s: float | None = None  # when a link was last checked, if they are all overdue
        self._most_m, self._rounds = 0.0, MEND_ROUNDS  # as a standard deviation, and the rounds since it last grew
        self._expiry_s = math.inf  # as of the last wake, so that a pause counts though ranges follow it at once
        self._ranges_m = neighbours.table[:, RANGE]
        self._former_m = self._ranges_m.copy()  # from before the slip

    def resume(self, evidence_s: float) -> None:
        """The ice did not stop while the stake was off, and the links on its disk are from before."""
        self._off_s, self._expiry_s = evidence_s, evidence_s + self._due_s

    def _recall_ranges(self, since_s: float) -> None:
        """A stored link comes back only once its peer is heard. A new peer's slot may have held another's range."""
        for peer in self._neighbours.peers.values():
            if peer.admitted_s > since_s:
                self._former_m[peer.slot] = 0.0
            if not self._former_m[peer.slot] and (old := [each for each in peer.readings if each.t_s <= self._off_s]):
                self._former_m[peer.slot] = peer.flat_m + old[-1].range_m - peer.slant_m

    def update(self, now_s: float, news_s: float, bound_m_per_s: float) -> None:
        """`news_s` is when it last heard from any anchor. The bound is `Beacons.bound_m_per_s`."""
        newest_s, second_s = _newest_checks(self._table)
        if self._replayed and not _is_braced(self._neighbours, now_s - self._due_s, self._radio_m):
            second_s = min(second_s, _logged_s(self._table))
        is_overdue = self._due_s < now_s - (second_s if self._replayed else newest_s) < math.inf
        self.ranged_s = newest_s if is_overdue else None
        overdue_s, expiry_s = now_s - self._expiry_s, min(second_s + self._due_s, news_s + self._cut_off_s)
        self._expiry_s = expiry_s if expiry_s > -math.inf else math.inf
        waited, self._round = self._neighbours.round - self._round, self._neighbours.round  # it may have slept
        updated_s, self._updated_s = self._updated_s, now_s
        faded_m = self._seen_m * math.exp(-waited / SLOWEST_MEND_ROUNDS)
        self._seen_m = max(faded_m, min(self._seen_m, self._behind_m))
        if overdue_s <= 0 and self._rounds == MEND_ROUNDS:
            self._former_m[:] = self._ranges_m
            return
        self._recall_ranges(updated_s)
        self._rounds = min(self._rounds + waited, MEND_ROUNDS)
        left = 1.0 - (self._rounds / MEND_ROUNDS) ** 2
        if (most_m := overdue_s * bound_m_per_s / BOUND_DEVIATIONS) > left * self._most_m:
            self._most_m, self._rounds, left = most_m, 0, 1.0
        possible_m = BOUND_DEVIATIONS * self._most_m + min(self._most_m, DUE_M)  # it also moved before links fell due
        self.jolt_m = min(_jolt_m(self._table, self._former_m), possible_m) if left else 0.0
        unshown = UNSHOWN ** (0.5 * self._rounds)
        slip_m = min(self.jolt_m * (1.0 + unshown), possible_m)  # the first links to be read may lie across the slip
        self.m2 = (left * max(self._most_m * unshown, JOLT_SHARE * slip_m)) ** 2
        self._seen_m = max(self._seen_m, self.jolt_m * math.exp(-self._rounds / SLOWEST_MEND_ROUNDS))

    def unmended_m2(self, position: complex, image: Gaussian) -> float:
        """`m2`, or more while the anchors' image shows that the mesh has yet to follow the slip.

        The image comes from fresh ranges alone, so it has most of the slip long before the mesh.
        """
        self._behind_m = math.sqrt(max(abs(image.mean - position) ** 2 - image.major_m**2, 0.0))
        left_m = min(self._behind_m + IMAGE_LAG * self._seen_m, self._seen_m)
        return max(self.m2, (left_m / BOUND_DEVIATIONS) ** 2)
