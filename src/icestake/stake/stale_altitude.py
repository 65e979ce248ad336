"""What altitudes that were told at planting do to a place, once the ice has carried the stakes onto another slope.

Ranges are levelled with the old heights, so a link that has tilted to the angle a is too long by a share of up to
sec a - 1. When the ice has travelled d, only the last d of any stretch of slope holds links that were not on it before.
So along a flow line these errors do not add up beyond d (sec a - 1), however far away the receivers are. No range
shows them: ice that tilts without stretching gives the readings of ice that does not.
"""

import contextlib
import math
import struct

from icestake.stake.gnss.beacons import SPEED_SIGMA, Beacons
from icestake.stake.gnss.receiver import SPEED_PRIOR
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.model import Model

STEP_M = 1.0  # the travel is stored each time that the fastest ice could have gone this far
HELD_M = 0.75  # every region's slack holds this much: a quarter of a usual semi-axis
_SLOT = "travel"
_TRAVEL = struct.Struct("<dd")  # how far the ice had gone since the survey began, and when


class StaleAltitude:
    """A time that the stake has no record of, as before it was planted or replaced, counts at the present speed.

    A new track understates that speed by the weight which its prior still has, so that share of the bound is added.
    """

    def __init__(self, disk: Disk, model: Model, now_s: float) -> None:
        terrain = model.sheet.terrain
        slope = math.radians(terrain.max_slope_deg) if terrain.altimeter == "fixed" else 0.0
        self._disk, self._stretch, self._bound_m_per_s = disk, 1.0 / math.cos(slope) - 1.0, model.bound_m_per_s
        self._travel_m = self._travel_s = 0.0
        self._stored_s = self._booted_s = now_s
        self.error_m = 0.0  # beyond what regions hold anyway
        with contextlib.suppress(DiskError, struct.error):
            travel_m, travel_s = _TRAVEL.unpack(disk.slot(_SLOT))
            if travel_s <= now_s:  # or a wrong clock dated it
                self._travel_m, self._travel_s = travel_m, travel_s
        self._note(self._travel_m)

    def update(self, now_s: float, own_m_per_s: float, beacons: Beacons) -> None:
        """The speed is that of the fastest ice which the stake's place rests on."""
        if not self._stretch:
            return
        bound, travel_m = self._bound_m_per_s, self._travel_m
        speed_m_per_s = min(max(own_m_per_s, beacons.sure_m_per_s), bound)
        travel_m += speed_m_per_s * (now_s - self._travel_s)
        if (unrecorded_s := self._booted_s - self._travel_s) > 0:
            sigma = min((beacons.table.item(each.slot, SPEED_SIGMA) for each in beacons.held.values()), default=bound)
            travel_m += min(bound * (sigma / (SPEED_PRIOR * bound)) ** 2, bound - speed_m_per_s) * unrecorded_s
        self._note(travel_m)
        if beacons.held and (now_s - self._stored_s) * self._bound_m_per_s >= STEP_M:
            self._travel_m, self._travel_s, self._stored_s = travel_m, now_s, now_s
            with contextlib.suppress(DiskError):  # the ledger reports a failing disk
                self._disk.commit(Changes(slots=[(_SLOT, _TRAVEL.pack(travel_m, now_s))]))

    def _note(self, travel_m: float) -> None:
        self.error_m = max(self._stretch * travel_m - HELD_M, 0.0)
