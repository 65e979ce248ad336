"""What a stake on few links inherits from a peer whose own links are in dispute.

Where two of five or six links are blamed, the wrong two may be. The peer then stands metres off, and its neighbours,
with too few links to resist, go with it. All their links fit, so nothing of their own shows it.
"""

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.patch_solve import LONGEST_PATH
from icestake.stake.bp.flip import DEVIATIONS, blames_unplaced
from icestake.stake.radio.neighbours import FLAGS, LINKS, MODES, NLOS, Neighbours, tag_of

BLAMED, MOST_LEFT = 2, 4  # of a peer's links
NOTICED = 1.5  # a path that is long enough to be blamed, in mean lengths


def inherited_m2(neighbours: Neighbours, frame: LocalFrame, links: int, nlos_mean_m: float) -> float:
    """A stake follows one peer by two parts in as many as it has `links`.

    It is in dispute itself if it has as few links left, and no place shows how far the one that it blames is out.
    """
    if not neighbours.sparse:
        return 0.0
    disputed = 0
    for peer in neighbours.peers.values():
        row = neighbours.table[peer.slot]
        left = int(row[FLAGS]) // LINKS
        if row[MODES] == 1 and not row[NLOS] and left <= min(MOST_LEFT, frame.links_of(peer) - BLAMED):
            # Where two peers share a tag, the list under it may be the other's.
            disputed += [tag_of(each) for each in neighbours.peers].count(tag_of(peer.address)) == 1
    inherited = disputed * (NOTICED * nlos_mean_m * 2 / max(links, 2)) ** 2
    if len(neighbours.peers) <= MOST_LEFT + 1 and blames_unplaced(neighbours.table):
        return max(inherited, (LONGEST_PATH * nlos_mean_m / DEVIATIONS) ** 2)
    return inherited
