"""GPS stakes that have left their tracks, as if they were replanted.

The baselines to such a stake's old place have lost their source, and the stakes near it may have been moved too.
"""

import math

import numpy as np

from icestake.stake.bootstrap.path_lengths import ROAD
from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import length
from icestake.stake.core.jit import kernel
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TAG, TIME, X, Y
from icestake.stake.gnss.kriging import BOUND_DEVIATIONS, fix_at
from icestake.stake.model import Model

LEAP_M = 8.0  # beyond what the ice can do: four deviations of fixes with 2 m of noise


@kernel
def _leapt(beacons: Floats, tracks: Floats, bound_m_per_s: float) -> int:
    """A bit for each slot whose beacon has left its row of `tracks`, which this brings up to date."""
    leapt = 0
    for slot in range(len(beacons)):
        row, old = beacons[slot], tracks[slot]
        if row[TAG] == old[TAG] and max(row[PATH], old[PATH]) < math.inf:
            due, carried_m = fix_at(old, row[TIME], bound_m_per_s)
            leapt |= (length(complex(row[X], row[Y]) - due) > LEAP_M + 2.0 * BOUND_DEVIATIONS * carried_m) << slot
        for column in range(len(row)):
            old[column] = row[column]
    return leapt


class Leaps:
    def __init__(self, beacons: Floats, model: Model) -> None:
        self._beacons, self._model, self._tracks = beacons, model, np.full_like(beacons, math.inf)

    def nearest_m(self, baselines: Floats) -> float:
        """The shortest road to a GPS stake that has leapt since the last call."""
        leapt = _leapt(self._beacons, self._tracks, self._model.bound_m_per_s)
        return min((baselines[slot, ROAD] for slot in range(MAX_BEACONS) if leapt >> slot & 1), default=math.inf)
