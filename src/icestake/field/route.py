"""The shortest way over clear ground: A* over the corners of what is in the way, between those that see each other."""

from collections.abc import Sequence

import numpy as np
import shapely

from icestake.field.shapes import polygons_of

MARGIN_M = 5.0
_GRAZE_M = 0.01  # a leg may touch the edge of the walkable ground
_SMALL_HOLE_M2 = 10_000.0
_CORRIDOR_M = 40.0


class NoRouteError(Exception):
    """The message says why there is none."""


def find_route(
    clear: shapely.Geometry,
    hazards: Sequence[shapely.Geometry],
    start: tuple[float, float],
    end: tuple[float, float],
    margin_m: float = MARGIN_M,
) -> shapely.LineString:
    """Keeps `margin_m` from uncertain ground and hazards, but for stepping from an end that is itself nearer."""
    hazard = shapely.union_all(hazards)
    ground = clear.difference(hazard) if hazards else clear
    walkable = polygons_of(ground.buffer(-margin_m - 2 * _GRAZE_M, join_style="mitre", mitre_limit=1.2))
    first, first_steps = _step_in("start", shapely.Point(start), ground, hazard, walkable, margin_m)
    last, last_steps = _step_in("destination", shapely.Point(end), ground, hazard, walkable, margin_m)
    if first != last:
        pair = shapely.MultiPoint([start, end])
        if not shapely.covers(polygons_of(clear), pair).any():
            raise NoRouteError("uncertain ground separates the start from the destination")
        if not shapely.covers(polygons_of(ground), pair).any():
            raise NoRouteError("an opening crevasse separates the start from the destination")
        raise NoRouteError(f"the clear ground between the two is somewhere too narrow for a {margin_m:g} m margin")
    corners = _shortest(walkable[first], first_steps[-1], last_steps[-1])
    return shapely.LineString([*first_steps[:-1], *corners, *last_steps[:-1]])


def _step_in(
    name: str,
    point: shapely.Point,
    ground: shapely.Geometry,
    hazard: shapely.Geometry,
    walkable: np.ndarray,
    margin_m: float,
) -> tuple[int, np.ndarray]:
    """The walkable polygon that an end is in or beside, and the way from that end into it."""
    if hazard.intersects(point):
        raise NoRouteError(f"the {name} is on or beside an opening crevasse")
    if ground.is_empty:
        raise NoRouteError("no ground is clear at this time")
    if not ground.intersects(point):
        raise NoRouteError(f"the {name} is on uncertain ground, {ground.distance(point):,.0f} m from any that is clear")
    gaps_m = shapely.distance(walkable, point)
    for nearest in np.argsort(gaps_m)[:3]:
        if gaps_m[nearest] == 0:
            return int(nearest), shapely.get_coordinates(point)
        step = shapely.shortest_line(point, walkable[nearest])
        if step.length <= 2 * margin_m + 1 and ground.covers(step):
            return int(nearest), shapely.get_coordinates(step)
    raise NoRouteError(f"the clear ground at the {name} is too narrow for a {margin_m:g} m margin")


def _shortest(ground: shapely.Polygon, start: np.ndarray, end: np.ndarray) -> np.ndarray:
    """Small holes are ignored until a way runs into one. A shortest way that misses them all is shortest with them."""
    rings = shapely.get_rings(ground)
    holes = shapely.polygons(rings[1:])
    cores = shapely.buffer(holes, -_GRAZE_M, join_style="mitre")
    heeded = shapely.area(holes) > _SMALL_HOLE_M2
    while True:
        corners = _search(shapely.Polygon(rings[0], rings[1:][heeded].tolist()), start, end)
        way = shapely.LineString(corners)
        shapely.prepare(way)
        if not shapely.intersects(way, cores[~heeded]).any():
            return corners
        heeded |= shapely.dwithin(way, holes, _CORRIDOR_M)


def _search(ground: shapely.Polygon, start: np.ndarray, end: np.ndarray) -> np.ndarray:
    fence = ground.buffer(_GRAZE_M, join_style="mitre").boundary
    shapely.prepare(fence)
    corners, before, after = _inward_corners(ground)
    xy = np.vstack([start, end, corners])
    before, after = (np.vstack([np.zeros((2, 2)), sides]) for sides in (before, after))
    to_go_m = np.hypot(*(xy - end).T)
    walked_m = np.full(len(xy), np.inf)
    walked_m[0] = 0
    came_from = np.zeros(len(xy), int)
    waiting = np.ones(len(xy), bool)
    while (here := int(np.where(waiting, walked_m + to_go_m, np.inf).argmin())) != 1:
        if not waiting[here] or np.isinf(walked_m[here]):
            raise NoRouteError("the clear ground between the two narrows to nothing")
        waiting[here] = False
        legs = xy - xy[here]
        reached_m = walked_m[here] + np.hypot(*legs.T)
        # A taut way only grazes corners: both sides of each lie to one side of the leg.
        taut = (_cross(legs, before) * _cross(legs, after) >= -1e-6) & (reached_m < walked_m) & waiting
        there = np.flatnonzero(taut & (_cross(legs, before[here]) * _cross(legs, after[here]) >= -1e-6))
        lines = shapely.linestrings(np.stack([np.broadcast_to(xy[here], (len(there), 2)), xy[there]], axis=1))
        there = there[~shapely.intersects(fence, lines)]
        walked_m[there], came_from[there] = reached_m[there], here
    way = [1]
    while way[-1]:
        way.append(came_from[way[-1]])
    return xy[way[::-1]]


def _inward_corners(ground: shapely.Polygon) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The corners that jut into the ground, with the unit vectors along their two sides."""
    found = []
    for ring in shapely.get_rings(shapely.orient_polygons(shapely.remove_repeated_points(ground))):
        xy = shapely.get_coordinates(ring)[:-1]
        before, after = (np.roll(xy, shift, axis=0) - xy for shift in (1, -1))
        sides = [side / np.hypot(*side.T)[:, None] for side in (before, after)]
        found.append(np.stack([xy, *sides])[:, _cross(before, after) > 0])
    corners, before, after = np.concatenate(found, axis=1)
    return corners, before, after


def _cross(u: np.ndarray, v: np.ndarray) -> np.ndarray:
    return u[..., 0] * v[..., 1] - u[..., 1] * v[..., 0]
