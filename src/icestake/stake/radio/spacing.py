"""How closely a stake is surrounded. It says so in every frame, so that others can choose peers that span directions.

Peers taken by address alone are a fair sample of the stakes in earshot. Beside a tight crowd that is nearly all crowd,
which is little more than one point, and no link then holds the crowd's heading or the stakes around it.
"""

import math
from collections.abc import Sequence

# A stake's spacing only ever moves down this list, so no two stakes can keep changing each other's.
UNTOLD, CLEAR, HEMMED, PACKED = range(4)

NEAR = 0.3  # of the radio's range
PACKED_LINKS = 4  # so many near peers make a crowd
ENOUGH_LINKS = 6  # with fewer, near stakes may have yet to be ranged


def spacing_of(links: Sequence[tuple[float, int]], peers: int, crowded: bool) -> int:
    """`links` are the ranged peers: how far each is, in radio ranges, and its own spacing.

    A `crowded` stake knows only a sample of its neighbours, so the fewer its links, the wider the gap that it needs.
    """
    near = [spacing for apart, spacing in links if apart < NEAR]
    if len(near) >= PACKED_LINKS:
        return PACKED
    if PACKED in near:
        return HEMMED
    if len(links) < max(min(ENOUGH_LINKS, peers - 1), 1):
        return UNTOLD
    gap = NEAR * math.sqrt(peers / len(links))
    return UNTOLD if crowded and any(apart < gap and spacing != CLEAR for apart, spacing in links) else CLEAR
