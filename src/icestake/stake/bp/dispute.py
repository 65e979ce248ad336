"""The links of a stake that has blamed two or more of its few.

The wrong two may have been blamed. A long path then hides among those that are left, the stake stands metres off, and
all who hang on it go along with links that fit. So those links carry that path in every world, at both their ends, and
the particles take the doubt as far as the mesh would take the error (journal/localization/a-corner-in-dispute.md).
"""

import numpy as np

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.patch_solve import LONGEST_PATH
from icestake.stake.bp.flip import DEVIATIONS, blames_unplaced
from icestake.stake.radio.neighbours import FLAGS, HIDDEN, LINKS, MODES, RANGE, Neighbours, tag_of

BLAMED, MOST_LEFT = 2, 4  # of a stake's links


def _is_disputed(links: int, left: int) -> bool:
    return left <= min(MOST_LEFT, links - BLAMED)


def doubt_links(neighbours: Neighbours, frame: LocalFrame, flags: int, nlos_mean_m: float) -> None:
    """Call it after `read_flags`, which gave the stake's own `flags`."""
    if not neighbours.sparse:
        return
    table = neighbours.table
    is_own = _is_disputed(int(np.count_nonzero(table[:, RANGE])), flags // LINKS)
    for peer in neighbours.peers.values():
        row = table[peer.slot]
        is_theirs = row[MODES] == 1 and _is_disputed(frame.links_of(peer), int(row[FLAGS]) // LINKS)
        # Where two peers share a tag, the list under it may be the other's.
        if is_own or (is_theirs and [tag_of(each) for each in neighbours.peers].count(tag_of(peer.address)) == 1):
            row[HIDDEN] = max(row[HIDDEN], nlos_mean_m**2)


def unplaced_m2(neighbours: Neighbours, nlos_mean_m: float) -> float:
    """The doubt of a stake with few links left, where no place shows how far the one that it blames is out."""
    is_open = neighbours.sparse and len(neighbours.peers) <= MOST_LEFT + 1 and blames_unplaced(neighbours.table)
    return (LONGEST_PATH * nlos_mean_m / DEVIATIONS) ** 2 * is_open
