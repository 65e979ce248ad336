"""The ground that a recorded hazard closes: wherever the ice that the crew saw may be now.

A hazard may be a metre wide, so the median drift of the stakes round it, which serves for wide bars, will not do in a
shear margin. Each corner of its outline follows a plane through the drift of its nearest stakes instead.
See journal/survey/a-hazard-rides-with-the-ice.md.
"""

from functools import cache
from itertools import pairwise

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.crevasses.drift import Drift
from icestake.field.crevasses.drift_steps import SLACK_M
from icestake.field.ground import Seen
from icestake.field.past import Past
from icestake.field.shapes import outlines, polygons_of
from icestake.field.zones.trail import Trail
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S

FIX_ERROR_M = 5.0  # of a crew's own receiver
_CARRIERS, _POOL = 8, 16  # stakes that a corner follows, and from which those are chosen
_SHEAR = 0.1  # of the speed bound: how fast an unseen stake may part from the others
_SLAB = 3  # stakes that jump as one may stand on ice that slid
_CORNERS = 12  # of the polygon round a disc


class Rides:
    def __init__(self, past: Past) -> None:
        self._usable = cache(lambda t_s: (stakes := past.snapshot(t_s)).take(stakes.usable & (stakes.age_s < DAY_S)))
        self._drifts: dict[tuple, Drift] = {}

    def closed_by(self, seen: Seen, trail: Trail, now: Estimates) -> shapely.Geometry:
        """`trail` runs from the sighting to `now`. One that was seen later may have come from any side."""
        if (days := (trail.times_s[-1] - seen.t_s) / DAY_S) <= 0:
            return seen.area.buffer(FIX_ERROR_M - trail.m_per_day * days)
        parts = shapely.segmentize(polygons_of(seen.area.buffer(1, quad_segs=2).simplify(0.5)), trail.range_m / 4)
        xy, ring = shapely.get_coordinates(shapely.get_rings(parts), return_index=True)
        reach_m = np.full(len(now.names), np.nan)
        reach_m[now.stake] = now.reach_m
        shifts_m, spots = np.zeros(xy.shape), np.empty(len(xy), object)
        cell = np.unique(xy // trail.range_m, axis=0, return_inverse=True)[1].ravel()
        for rows in (np.flatnonzero(cell == each) for each in range(cell.max() + 1)):
            shifts_m[rows], spots[rows] = self._spots(xy[rows], trail, reach_m)
        sides = shapely.convex_hull(shapely.union(spots[:-1], spots[1:])[np.diff(ring) == 0])
        inside = shapely.make_valid(shapely.set_coordinates(parts, xy + shifts_m), method="structure")
        return shapely.union_all([*inside, *sides]).buffer(FIX_ERROR_M, quad_segs=3).simplify(0.2)

    def _spots(self, xy: np.ndarray, trail: Trail, reach_m: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The likeliest shift of each of these corners, which lie close together, and a hull round all its places."""
        most_m = trail.m_per_day * (trail.times_s - trail.times_s[0]) / DAY_S
        if (stop := self._first_stop(xy, trail, most_m)) is None:
            return 0 * xy, shapely.polygons(_discs(xy, most_m[-1]))
        then = self._usable(trail.times_s[stop])
        tree = cKDTree(np.column_stack([then.x, then.y]))
        then = then.take(np.unique(tree.query(xy, range(1, min(_POOL, len(then)) + 1))[1]))
        start = np.column_stack([then.x, then.y])
        drift = self._drift(then.stake, start, trail, stop)
        errors_m = np.hypot(then.reach_m, np.nan_to_num(reach_m[then.stake]) * (drift.unseen_days == 0))
        errors_m = np.maximum(errors_m, trail.m_per_day * np.minimum(drift.unseen_days, 1))
        errors_m += _SHEAR * trail.m_per_day * drift.unseen_days
        choices = [rows for rows in (np.flatnonzero(drift.unseen_days == 0), np.arange(len(then))) if len(rows)]
        further_m, shifts_m, spots = np.vstack([drift.doubt_m, _slides_m(drift.replanted_m)]), [], []
        for point in xy:
            fits = [_followed(point, start[own], drift.ice_m[own], errors_m[own], trail.range_m) for own in choices]
            shift_m, error_m, unknown = min(fits, key=lambda fit: fit[1] + fit[2] * most_m[-1])
            error_m = min(error_m, most_m[-1] + np.hypot(*shift_m)) + most_m[stop]
            radii_m = np.array([error_m, unknown * most_m[-1] + (1 - unknown) * error_m])
            rims = _discs(point + np.outer([1, 1 - unknown], shift_m), radii_m).reshape(-1, 1, 2)
            shifts_m.append(shift_m)
            spots.append(shapely.multipoints((rims + further_m).reshape(-1, 2)).convex_hull)
        return np.array(shifts_m), np.array(spots, object)

    def _first_stop(self, xy: np.ndarray, trail: Trail, most_m: np.ndarray) -> int | None:
        """From which to follow the stakes. A storm or the cold start may have hidden those near it at the sighting."""
        best, least_m = None, most_m[-1]
        for stop, t_s in enumerate(trail.times_s[:-1]):
            if most_m[stop] >= least_m:
                break
            stakes, (x, y) = self._usable(t_s), xy.mean(axis=0)
            away_m = np.sort(np.hypot(stakes.x - x, stakes.y - y))[:_SLAB].mean() if len(stakes) else np.inf
            unknown = np.clip(away_m / trail.range_m - 1 / 2, 0, 1)
            if (doubt_m := most_m[stop] + unknown * (most_m[-1] - most_m[stop])) < least_m:
                best, least_m = stop, doubt_m
        return best

    def _drift(self, stakes: np.ndarray, start: np.ndarray, trail: Trail, stop: int) -> Drift:
        """A map's frames share their earlier stops."""
        drift, key = Drift.none(start), (stakes.tobytes(), trail.times_s[stop])
        for (from_s, to_s), xy in zip(pairwise(trail.times_s[stop:]), trail.places[stop + 1 :], strict=True):
            known = self._drifts if to_s < trail.times_s[-1] else {}
            if (step := (*key, from_s, to_s)) not in known:
                known[step] = drift.after((to_s - from_s) / DAY_S, xy[stakes] - start, trail.m_per_day, np.zeros(2))
            drift = known[step]
        return drift


def _followed(
    point: np.ndarray, xy: np.ndarray, shifts_m: np.ndarray, errors_m: np.ndarray, range_m: float
) -> tuple[np.ndarray, float, float]:
    """The point's shift by its nearest stakes, the error of that, and how far it is from ice that they show, 0 to 1.

    The plane is not extended beyond the stakes. Whatever it leaves unexplained counts as error.
    """
    away_m = np.hypot(*(xy - point).T)
    near = np.argsort(away_m)[:_CARRIERS]
    way = shapely.shortest_line(shapely.multipoints(xy[near]).convex_hull, shapely.Point(point))
    terms = np.column_stack([np.ones(len(near)), (xy[near] - way.coords[0]) / range_m])
    plane = (weights := np.linalg.pinv(terms, 1e-3)) @ shifts_m[near]
    misfit_m = np.hypot(*(terms @ plane - shifts_m[near]).T).max()
    unknown = min(max(way.length, away_m.min() - range_m / 2) / range_m, 1.0)
    return plane[0], float(np.abs(weights[0]) @ (errors_m[near] + misfit_m)), unknown


def _slides_m(replanted_m: np.ndarray) -> np.ndarray:
    """Stakes that outran the ice together were replanted, or else their ice slid and took the hazard along."""
    jumps_m = replanted_m[np.hypot(*replanted_m.T) > SLACK_M]
    return jumps_m[(np.linalg.norm(jumps_m - jumps_m[:, None], axis=2) <= SLACK_M).sum(axis=1) >= _SLAB]


def _discs(xy: np.ndarray, radii_m: np.ndarray | float) -> np.ndarray:
    radii_m = np.broadcast_to(radii_m, len(xy))
    return outlines(np.column_stack([xy, radii_m, radii_m, 0 * radii_m]), _CORNERS)
