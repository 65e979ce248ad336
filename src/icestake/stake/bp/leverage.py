"""How much the errors of the fixes are magnified at a stake that lies beyond its anchors.

There a few fixes set one turn that a whole district shares, so its stakes would leave ordinary regions all together.
"""

import math

from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import norm2
from icestake.stake.core.jit import kernel
from icestake.stake.gnss.beacons import PATH, X, Y

AMONG = 0.5  # the leverage of a stake among its anchors is no more than this
MOST_LEVERAGE = 25.0  # further out, the mesh's own bends set the error


@kernel
def leverage_beyond(beacons: Floats, place: complex) -> float:
    """The variance at a place of a rigid fit to fixes of unit variance, less what it is among them."""
    count, centre, squares = 0, 0.0j, 0.0
    for slot in range(len(beacons)):
        if beacons[slot, PATH] < math.inf:
            arm = complex(beacons[slot, X], beacons[slot, Y]) - place
            count, centre, squares = count + 1, centre + arm, squares + norm2(arm)
    if count < 2:
        return 0.0
    away_m2 = norm2(centre) / count**2
    return min(max(1.0 / count + away_m2 / (squares - count * away_m2 + 1.0) - AMONG, 0.0), MOST_LEVERAGE)
