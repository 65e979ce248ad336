"""What altitudes that were told at planting do to a place, once the ice has carried the stakes onto another slope.

Ranges are levelled with the old heights, so a link that has tilted to the angle a is too long by a share of up to
sec a - 1. When the ice has travelled d, only the last d of any stretch of slope holds links that were not on it before.
So along a flow line these errors do not add up beyond d (sec a - 1), however far away the receivers are. No range
shows them: ice that tilts without stretching gives the readings of ice that does not.
"""

import contextlib
import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.gnss.beacons import SPEED_SIGMA, Beacons
from icestake.stake.gnss.receiver import SPEED_PRIOR
from icestake.stake.integrity.subsidence import WANDER_M, Subsidence
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.model import Model
from icestake.stake.ports import Ellipse
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

STEP_M = 1.0  # the travel is stored each time that the fastest ice could have gone this far
HELD_M = 0.75  # every region's slack holds this much: a quarter of a usual semi-axis
MARK_GROWTH = 0.02  # of the speed bound: a fifth of the least at which a region without news grows
_SLOT = "travel"
_TRAVEL = struct.Struct("<7d")  # how far the ice had gone since the survey began, when, and a `_Mark`
_WORD = struct.Struct("<HB")  # on the air: that travel in metres, and `Subsidence.motion_m` ...
MOTION_UNIT_M = 0.5  # ... in these units


class _Mark(NamedTuple):
    """The last place that was well known. It gives way only to one that is about as tight, so it outlasts an outage."""

    x: float = 0.0
    y: float = 0.0
    radius_m: float = math.inf
    travel_m: float = 0.0
    t_s: float = 0.0


class StaleAltitude:
    """The travel is the sum of the ice's speed, but no less than the stake's own places or its neighbours show.

    A time that the stake has no record of, as before it was planted or replaced, counts at the present speed.
    A new track understates that speed by the weight which its prior still has, so that share of the bound is added.
    """

    def __init__(self, disk: Disk, outbox: Outbox, model: Model, now_s: float) -> None:
        terrain = model.sheet.terrain
        slope = math.radians(terrain.max_slope_deg) if terrain.altimeter == "fixed" else 0.0
        self._disk, self._outbox = disk, outbox
        self._stretch, self._bound_m_per_s = 1.0 / math.cos(slope) - 1.0, model.bound_m_per_s
        self._travel_m = self._travel_s = 0.0  # as stored
        self._stored_s = self._booted_s = now_s
        self._mark, self._has_told = _Mark(), False
        self._subsidence, self._now_s = Subsidence(disk, model, now_s), now_s
        self._beacons: Beacons | None = None
        with contextlib.suppress(DiskError, struct.error):
            travel_m, travel_s, *mark = _TRAVEL.unpack(disk.slot(_SLOT))
            if travel_s <= now_s:  # or a wrong clock dated it
                self._travel_m, self._travel_s, self._mark = travel_m, travel_s, _Mark(*mark)
        self._most_heard_m = self._travel_m + self._bound_m_per_s * (now_s - self._travel_s)
        self._least_m = self._summed_m = self._travel_m
        self._unsure_m = 0.0  # what new tracks may hide

    @property
    def error_m(self) -> float:
        """Beyond what regions hold anyway."""
        return math.hypot(self._tilted_m, self._subsidence.error_m)

    @property
    def _tilted_m(self) -> float:
        return max(self._stretch * max(self._summed_m + self._unsure_m, self._least_m) - HELD_M, 0.0)

    def update(self, now_s: float, own_m_per_s: float, beacons: Beacons) -> None:
        """The speed is that of the fastest ice which the stake's place rests on."""
        if not self._stretch:
            return
        bound, self._beacons, self._now_s = self._bound_m_per_s, beacons, now_s
        speed_m_per_s = min(max(own_m_per_s, beacons.sure_m_per_s), bound)
        self._summed_m, self._unsure_m = self._travel_m + speed_m_per_s * (now_s - self._travel_s), 0.0
        if (unrecorded_s := self._booted_s - self._travel_s) > 0:
            sigma = min((beacons.table.item(each.slot, SPEED_SIGMA) for each in beacons.held.values()), default=bound)
            self._unsure_m = min(bound * (sigma / (SPEED_PRIOR * bound)) ** 2, bound - speed_m_per_s) * unrecorded_s
        if beacons.held and (now_s - self._stored_s) * bound >= STEP_M:
            self._travel_m = max(self._summed_m + self._unsure_m, self._least_m)
            self._travel_s = self._stored_s = now_s
            with contextlib.suppress(DiskError):  # the ledger reports a failing disk
                travel = _TRAVEL.pack(self._travel_m, now_s, *self._mark)
                self._disk.commit(Changes(slots=[(_SLOT, travel), self._subsidence.slot()]))
        self._tell(is_news=False)

    def error_of(self, now_s: float, region: Sequence[Ellipse]) -> float:
        """What to add to a fresh region, in quadrature. Subsidence is measured and not bounded, so it adds in full.

        The region's distance from the mark shows a surge that passed while no fixes came.
        """
        if not self._stretch:
            return 0.0
        mark = self._mark
        most_m = self._bound_m_per_s * (now_s - mark.t_s)  # any more is a replanting, or a receiver's jump
        moved_m = min(math.hypot(lobe.x - mark.x, lobe.y - mark.y) - max(lobe.a, lobe.b) for lobe in region)
        self._least_m = max(self._least_m, mark.travel_m + min(moved_m - mark.radius_m, most_m))
        x, y, a, b, _ = region[0]
        if len(region) == 1 and max(a, b) <= mark.radius_m + MARK_GROWTH * most_m:
            self._mark = _Mark(x, y, max(a, b), max(self._summed_m, self._least_m), now_s)
        if len(region) == 1 and self._beacons:
            self._subsidence.look(now_s, region[0], self._beacons)
        return math.sqrt(self.error_m**2 + 2 * a * self._subsidence.error_m)

    def hear(self, _: object, body: bytes) -> None:
        """A neighbour's travel stands in for the time of which this stake has no record."""
        if len(body) != _WORD.size:
            return
        travel_m, motion = _WORD.unpack(body)
        if self._subsidence.hear(self._now_s, motion * MOTION_UNIT_M):
            self._tell(is_news=True)
        if (heard_m := min(travel_m, self._most_heard_m)) > self._least_m:
            is_news, self._least_m = heard_m > max(self._travel_m, self._least_m) + STEP_M, heard_m
            self._tell(is_news)

    def _tell(self, is_news: bool) -> None:
        """The record stands in the outbox, which says it again to each neighbour that has restarted."""
        travel_m, sunk = max(self._travel_m, self._least_m), self._subsidence
        if self._stretch * travel_m > HELD_M or sunk.error_m > WANDER_M or self._has_told:
            word = _WORD.pack(min(int(travel_m), 0xFFFF), min(int(sunk.motion_m / MOTION_UNIT_M), 0xFF))
            if is_news or not self._has_told:
                self._outbox.post(wire.TRAVEL, None, word, eager=2 * is_news)
            self._outbox.reword(wire.TRAVEL, None, word)
            self._has_told = True
