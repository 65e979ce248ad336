"""Where a stake that was never heard may stand. Nothing but its planting waypoint says so."""

import numpy as np
import shapely

from icestake.field.places import PAD_M
from icestake.field.zones.trail import Trail
from icestake.stake.ports import DAY_S

_WAYPOINT_ERROR_M = 5.0  # of a crew's own receiver
_IN_REACH = 3.0  # in radio ranges: with no placed stake so near, there is no clear ground to close


def unheard_places(
    stakes: np.ndarray, waypoints: np.ndarray, planted_s: np.ndarray, trail: Trail
) -> dict[int, shapely.Geometry]:
    """For each of these `stakes`, its waypoint and as far from it as its neighbours were first found from theirs.

    From then on that ground rides with the ice.
    """
    found: list[int] = []
    areas, stops = [], []
    for stop, (t_s, xy) in enumerate(zip(trail.times_s, trail.places, strict=True)):
        due = np.setdiff1d(stakes[planted_s[stakes] <= t_s], found)
        if not len(due):
            continue
        most_m = trail.range_m + trail.m_per_day * t_s / DAY_S  # any further is a slip in that neighbour's waypoint
        off_m = xy[: len(waypoints)] - waypoints
        for stake, near in zip(due.tolist(), trail.nearest(waypoints[due], stop), strict=True):
            if np.hypot(*(xy[near[0]] - waypoints[stake])) <= _IN_REACH * trail.range_m:
                shifts_m = np.vstack([(0, 0), off_m[near][np.hypot(*off_m[near].T) <= most_m]])
                found.append(stake)
                areas.append(shapely.multipoints(waypoints[stake] + shifts_m).convex_hull)
                stops.append(stop)
    padded = shapely.buffer(np.array(areas, object), PAD_M + _WAYPOINT_ERROR_M, quad_segs=2)
    return dict(zip(found, trail.carried(padded, np.array(stops, int)), strict=True))
