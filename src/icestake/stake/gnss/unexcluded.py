"""Errors that all of a stake's anchors may have, though each has passed its own test.

They widen the published region and nothing else. As doubts in the beacons they would blunt the very tests that can end
them, and keep each other alive.
"""

import math

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.raim import FEW, SLIGHT_M
from icestake.stake.gnss.receiver import slow_m2
from icestake.stake.model import Model

DOUBTERS = 3  # so many receivers that doubt themselves speak for the rest ...
POOREST_M = 20.0  # ... unless by more than this, which is a fault and no scatter
POOR_REACH = 1.5  # of their least doubt. A region holds this much more


def by_scatter_m(beacons: Beacons, model: Model) -> float:
    """Where several receivers seem some metres off, the others may only agree by chance.

    Among few receivers, all doubt themselves for want of witnesses, and regions hold that already.
    """
    if len(beacons.held) <= FEW:
        return 0.0
    stated_m2 = model.sheet.gps.sigma_m**2 + slow_m2(model)
    beyond_m2 = (each.verdict.doubt_m**2 + each.last.noise_m**2 - stated_m2 for each in beacons.live() if each.last)
    doubts_m = [math.sqrt(m2) for m2 in beyond_m2 if SLIGHT_M**2 < m2 < POOREST_M**2]
    return POOR_REACH * sorted(doubts_m)[-DOUBTERS] if len(doubts_m) >= DOUBTERS else 0.0
