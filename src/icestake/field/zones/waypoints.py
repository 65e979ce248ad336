"""Where a stake that was never heard may stand. Only its planting waypoint, or a field log, says so."""

from functools import reduce

import numpy as np
import shapely
from scipy import ndimage
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from icestake.field.places import PAD_M
from icestake.field.zones.trail import Trail
from icestake.stake.ports import DAY_S
from icestake.world.scenario import FieldReadings

_WAYPOINT_ERROR_M = 5.0  # of a crew's own receiver
_ANCHORS = 6
_IN_REACH = 3.0  # in radio ranges: with no placed stake so near, there is no clear ground to close


def unheard_places(
    stakes: np.ndarray, waypoints: np.ndarray, planted_s: np.ndarray, trail: Trail
) -> dict[int, shapely.Geometry]:
    """For each of these `stakes`, its waypoint and as far from it as its neighbours were first found from theirs.

    From then on that ground rides with the ice. A late stake's waypoint has ridden with it since the start.
    """
    places = _since(planted_s, stakes, waypoints, trail)
    for stake, area in _since(0 * planted_s, stakes[planted_s[stakes] > trail.times_s[0]], waypoints, trail).items():
        places[stake] = area.union(places[stake]) if stake in places else area
    return places


def _since(from_s: np.ndarray, stakes: np.ndarray, waypoints: np.ndarray, trail: Trail) -> dict[int, shapely.Geometry]:
    found: list[int] = []
    areas, stops = [], []
    for stop, (t_s, xy) in enumerate(zip(trail.times_s, trail.places, strict=True)):
        due = np.setdiff1d(stakes[from_s[stakes] <= t_s], found)
        if not len(due):
            continue
        most_m = trail.range_m + trail.m_per_day * t_s / DAY_S  # any further is a slip in that neighbour's waypoint
        off_m = xy[: len(waypoints)] - waypoints
        planned = trail._replace(places=[waypoints + 0 * off_m])
        beside = np.hstack([trail.nearest(waypoints[due], stop), planned.nearest(waypoints[due], 0)])
        for stake, near in zip(due.tolist(), beside, strict=True):
            away_m = np.hypot(*(np.vstack([xy[near], planned.places[0][near]]) - waypoints[stake]).T)
            if (away_m <= _IN_REACH * trail.range_m).any():
                shifts_m = np.vstack([(0, 0), off_m[near][np.hypot(*off_m[near].T) <= most_m]])
                found.append(stake)
                areas.append(shapely.multipoints(waypoints[stake] + shifts_m).convex_hull)
                stops.append(stop)
    padded = shapely.buffer(np.array(areas, object), PAD_M + _WAYPOINT_ERROR_M, quad_segs=2)
    return dict(zip(found, trail.carried(padded, np.array(stops, int)), strict=True))


def logged_places(
    stakes: np.ndarray, log: FieldReadings | None, xy: np.ndarray, map_scale: float
) -> dict[int, shapely.Geometry | None]:
    """For each of these `stakes`, the ground within its logged ranges of those that have a place in `xy`.

    Ranges add up along a chain of stakes without one. None if no chain joins it to a place.
    """
    if log is None or not len(placed := np.flatnonzero(np.isfinite(xy[:, 0]))):
        return dict.fromkeys(stakes.tolist())
    pairs, pair = np.unique(np.sort([log.a, log.b], axis=0), axis=1, return_inverse=True)
    length_m = np.tile(map_scale * np.maximum(ndimage.median(log.range_m, pair.ravel(), range(pairs.shape[1])), 1), 2)
    own, peer = np.hstack([pairs, pairs[::-1]])
    is_loose = np.isnan(xy[own, 0])
    graph = csr_array((length_m[is_loose], (own[is_loose], peer[is_loose])), (len(xy),) * 2)

    def place(stake: int) -> shapely.Geometry | None:
        away_m = dijkstra(graph, indices=stake)[placed]
        near = np.argsort(away_m)[: min(_ANCHORS, np.isfinite(away_m).sum())]
        discs = shapely.buffer(shapely.points(xy[placed[near]]), away_m[near] + PAD_M + _WAYPOINT_ERROR_M)
        return reduce(lambda area, disc: area.intersection(disc) or area.union(disc), discs) if len(near) else None

    return {stake: place(stake) for stake in stakes.tolist()}
