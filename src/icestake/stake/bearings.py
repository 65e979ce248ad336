"""Checks where the peers say they are against the stake's patch.

A claim on the wrong side of a mirror fits its range to a stake near the axis to within metres, like a blocked path,
and would bend the mesh for as long as it is repeated. Its bearing gives it away.
"""

import numpy as np

from icestake.stake.gaussian import length
from icestake.stake.kernel import kernel
from icestake.stake.linalg import Floats
from icestake.stake.neighbours import MODES, Neighbours, tag_of
from icestake.stake.particles import Cloud
from icestake.stake.patch import Patch
from icestake.stake.patch_graph import Ints, Points

MISS = 0.13  # of the radio's range: no blocked path or bent patch puts two peers this far from their distance
WITNESSES = 3  # peers that must agree with each other and the patch


def mute_misplaced(neighbours: Neighbours, patch: Patch, radio_m: float) -> None:
    """Forgets the belief of the one peer, if there is just one, that is not where the patch has it among the others."""
    tags = np.array([(peer.slot, tag_of(address)) for address, peer in neighbours.peers.items()], np.int64)
    slot = _misplaced(neighbours.table, neighbours.clouds, tags.reshape(-1, 2), *patch[:2], MISS * radio_m)
    if slot >= 0:
        neighbours.table[slot, MODES] = 0.0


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
