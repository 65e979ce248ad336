"""A route over clear ground, with a margin, or the reason why there is none."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.ground import KINDS, Ground, without
from icestake.field.routing.shortest import GRAZE_M, shortest_way
from icestake.field.shapes import polygons_of

MARGIN_M = 5.0
_UNDER_STAKE_M = 7.0  # to the rim of what a silent stake closes while it is usable: 5 m, padded, in an octagon


class NoRouteError(Exception):
    """The message says why there is none."""


def check_margin(margin_m: float, name: str = "the margin") -> None:
    if not 0 <= margin_m <= 10_000:
        raise UserError(f"{name} must be from 0 to 10,000 metres, not {margin_m:g}")


def walkable_ground(ground: Ground, margin_m: float = MARGIN_M) -> np.ndarray:
    """The polygons of clear ground that lie `margin_m` inside its edges."""
    inset_m = margin_m * ground.map_scale + 2 * GRAZE_M
    return polygons_of(ground.clear.buffer(-inset_m, join_style="mitre", mitre_limit=1.2))


def longest_step_m(margin_m: float = MARGIN_M) -> float:
    """From an end that lies within the margin to the walkable ground."""
    return 2 * margin_m + 1


def find_route(
    ground: Ground, start: tuple[float, float], end: tuple[float, float], margin_m: float = MARGIN_M
) -> shapely.LineString:
    """Keeps `margin_m` from all but clear ground, except for stepping from an end that is itself nearer."""
    check_margin(margin_m)
    return _route_on(ground, walkable_ground(ground, margin_m), start, end, margin_m)


def ground_reached(ground: Ground, start: tuple[float, float], margin_m: float) -> shapely.Polygon:
    """All that a route from there can lead to."""
    check_margin(margin_m)
    walkable = walkable_ground(ground, margin_m)
    return walkable[_step_in("start", shapely.Point(start), ground, walkable, margin_m)[0]]


def _route_on(
    ground: Ground, walkable: np.ndarray, start: tuple[float, float], end: tuple[float, float], margin_m: float
) -> shapely.LineString:
    first, first_steps = _step_in("start", shapely.Point(start), ground, walkable, margin_m)
    last, last_steps = _step_in("destination", shapely.Point(end), ground, walkable, margin_m)
    if first != last:
        raise NoRouteError(_what_separates(ground, shapely.MultiPoint([start, end]), margin_m))
    corners = shortest_way(walkable[first], first_steps[-1], last_steps[-1])
    if corners is None:
        raise NoRouteError("the clear ground between the two narrows to nothing")
    way = shapely.LineString([*first_steps[:-1], *corners, *last_steps[:-1]])
    for hazard in ground.hazards:  # as they were given, whatever the overlays and buffers above made of them
        if hazard.area.intersects(way):
            raise NoRouteError(f"the only way that was found touches {KINDS[hazard.kind]} ({hazard.name!r})")
    return way


def beside_stake(ground: Ground, place: tuple[float, float], margin_m: float) -> tuple[float, float]:
    """Where a way to a stake stops. The ground under a silent one is not clear, and all are silent in a forecast."""
    point = shapely.Point(place)
    if not 0 < ground.clear.distance(point) <= _UNDER_STAKE_M:
        return place
    check_margin(margin_m)
    inside = walkable_ground(ground, margin_m + 0.1)  # a stop on the very edge would need a step in
    rest = shapely.shortest_line(point, shapely.MultiPolygon(inside.tolist()))
    if rest is None or rest.length > _UNDER_STAKE_M + longest_step_m(margin_m):
        return place
    x, y = rest.coords[-1]
    return place if any(hazard.area.intersects(rest) for hazard in ground.hazards) else (x, y)


def route_through(ground: Ground, stops: Sequence[tuple[float, float]], margin_m: float) -> shapely.LineString:
    """From the first of the stops to the last, by way of the others in their order."""
    check_margin(margin_m)
    corners, walkable = [stops[0]], walkable_ground(ground, margin_m)
    for number, (start, end) in enumerate(pairwise(stops), 1):
        try:
            corners += _route_on(ground, walkable, start, end, margin_m).coords[1:]
        except NoRouteError as reason:
            if len(stops) == 2:
                raise
            raise NoRouteError(f"on stage {number} of {len(stops) - 1}, {reason}") from None
    return shapely.LineString(corners)


def _what_separates(ground: Ground, ends: shapely.MultiPoint, margin_m: float) -> str:
    """Takes away one kind of hazard after another, until the two ends are apart."""
    left = ground.vouched
    for kind, name in {"": "uncertain ground", **KINDS}.items():
        left = without(left, ground.of_kind(kind))
        if not shapely.covers(polygons_of(left), ends).any():
            return f"{name} separates the start from the destination"
    return f"the clear ground between the two is somewhere too narrow for a {margin_m:g} m margin"


def _step_in(
    name: str, point: shapely.Point, ground: Ground, walkable: np.ndarray, margin_m: float
) -> tuple[int, np.ndarray]:
    """The walkable polygon that an end is in or beside, and the way from that end into it."""
    for hazard in ground.hazards:
        if hazard.area.intersects(point):
            raise NoRouteError(f"the {name} is on or beside {KINDS[hazard.kind]} ({hazard.name!r})")
    clear = ground.clear
    if clear.is_empty:
        raise NoRouteError("no ground is clear at this time")
    if not clear.intersects(point):
        raise NoRouteError(f"the {name} is on uncertain ground, {clear.distance(point):,.0f} m from any that is clear")
    gaps_m = shapely.distance(walkable, point)
    for nearest in np.argsort(gaps_m)[:3]:
        if gaps_m[nearest] == 0:
            return int(nearest), shapely.get_coordinates(point)
        step = shapely.shortest_line(point, walkable[nearest])
        if step.length <= longest_step_m(margin_m) and clear.covers(step):
            return int(nearest), shapely.get_coordinates(step)
    raise NoRouteError(f"the clear ground at the {name} is too narrow for a {margin_m:g} m margin")
