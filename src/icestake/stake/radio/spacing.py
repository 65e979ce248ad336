"""How closely a stake is surrounded. It says so in every frame, so that others can choose peers that span directions.

Peers taken by address alone are a fair sample of the stakes in earshot. Beside a crowd that is nearly all crowd, so the
stakes around it drop each other, and it drops them. A stake stands clear if no lower address is near it, as in Matérn's
second hard-core process. Such stakes are about evenly spread, however dense the others are.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

# A stake's spacing only ever moves down this list, so no two stakes can keep changing each other's.
UNTOLD, CLEAR, HEMMED, PACKED = range(4)
LISTENER = 7  # on air, in place of any: see `backbone`

NEAR = 0.3  # of the radio's range
APART = 0.42  # of the same: inside a wide crowd, 1 stake in 22 has none of its 16 peers so near
PACKED_LINKS = 4  # so many near peers make a crowd
TIGHT_SHARE = 0.3  # with more of its peers packed, a stake is beside a tight crowd, which has no such holes
ENOUGH_LINKS = 6  # with fewer, near stakes may have yet to be ranged


class Near(NamedTuple):
    """A ranged peer."""

    apart: float  # in radio ranges
    spacing: int
    is_lower: bool = True  # its address


def spacing_of(links: Sequence[Near], peers: int, crowded: bool) -> int:
    """Of a stake with so many peers, and these links to them.

    A `crowded` stake knows only a sample of its neighbours, so the fewer its links, the wider the gap that it needs.
    """
    near = [each for each in links if each.apart < NEAR]
    if len(near) >= PACKED_LINKS:
        return PACKED
    if any(each.spacing == PACKED or (crowded and each.is_lower) for each in near):
        return HEMMED
    if len(links) < max(min(ENOUGH_LINKS, peers - 1), 1):
        return UNTOLD
    others, unranged = [each for each in links if each.spacing != CLEAR], peers - len(links)
    if crowded and unranged > 2 * len(others):
        return UNTOLD
    thinning = math.sqrt(1 + unranged / max(len(others), 1))
    is_tight = sum(each.spacing == PACKED for each in others) > TIGHT_SHARE * len(others)
    is_hidden = any(each.apart < thinning * (APART if each.is_lower and not is_tight else NEAR) for each in others)
    return UNTOLD if crowded and is_hidden else CLEAR
