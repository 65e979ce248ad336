"""GPS stakes that have left their tracks, as if they were replanted.

The baselines to such a stake's old place have lost their source. But peers offer them to each other, with a road that
grows at every turn: the count to infinity of distance-vector routing. So after a leap a longer road has to bring news,
like a route under Babel's feasibility condition (RFC 8966). A road that stands is kept: if the receiver is merely
wrong, it is the witness.
"""

import math

import numpy as np

from icestake.stake.bootstrap.path_lengths import PX, PY, ROAD, SURVEYED
from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import length
from icestake.stake.core.jit import kernel
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TAG, TIME, X, Y
from icestake.stake.gnss.kriging import BOUND_DEVIATIONS, fix_at
from icestake.stake.model import Model

LEAP_M = 8.0  # beyond what the ice can do: four deviations of fixes with 2 m of noise
LENGTHENED = 0.5  # of the radio's range. A turn round a loop adds more to a road, and a change of parents less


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
        self._model, self._tracks = model, np.full_like(beacons, math.inf)
        self._old: dict[int, tuple[float, float]] = {}  # by slot: the baseline's road and its length at the leap
        self._lost_s: dict[int, float] = {}  # when that road was lost

    def look(self, beacons: Floats, baselines: Floats, me: complex) -> float:
        """Notes any new leaps. Returns the shortest road to one of them."""
        leapt, nearest_m = _leapt(beacons, self._tracks, self._model.bound_m_per_s), math.inf
        for slot in range(MAX_BEACONS if leapt else 0):
            x, y, road_m = baselines[slot, [PX, PY, ROAD]].tolist()
            if leapt >> slot & 1 and road_m < math.inf:
                self._old[slot], nearest_m = (road_m, abs(complex(x, y) - me)), min(nearest_m, road_m)
        return nearest_m

    def forget(self, slot: int) -> None:
        self._old.pop(slot, None)
        self._lost_s.pop(slot, None)

    def is_echo(self, slot: int, baseline: Floats, me: complex, now_s: float) -> bool:
        """Whether a baseline has come a longer way since a leap, with the old length and from no newer survey."""
        if slot not in self._old:
            return False
        (road_m, length_m), place = self._old[slot], complex(baseline[PX], baseline[PY])
        if baseline[ROAD] < road_m + LENGTHENED * self._model.range_m:
            self._lost_s.pop(slot, None)
            return False
        is_old = baseline[SURVEYED] <= self._lost_s.setdefault(slot, now_s)
        return bool(is_old and abs(abs(place - me) - length_m) < LEAP_M)
