"""A route over clear ground, with a margin, or the reason why there is none."""

from collections.abc import Sequence

import numpy as np
import shapely

from icestake.field.shapes import polygons_of
from icestake.field.shortest import GRAZE_M, shortest_way

MARGIN_M = 5.0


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
    walkable = polygons_of(ground.buffer(-margin_m - 2 * GRAZE_M, join_style="mitre", mitre_limit=1.2))
    first, first_steps = _step_in("start", shapely.Point(start), ground, hazard, walkable, margin_m)
    last, last_steps = _step_in("destination", shapely.Point(end), ground, hazard, walkable, margin_m)
    if first != last:
        pair = shapely.MultiPoint([start, end])
        if not shapely.covers(polygons_of(clear), pair).any():
            raise NoRouteError("uncertain ground separates the start from the destination")
        if not shapely.covers(polygons_of(ground), pair).any():
            raise NoRouteError("an opening crevasse separates the start from the destination")
        raise NoRouteError(f"the clear ground between the two is somewhere too narrow for a {margin_m:g} m margin")
    corners = shortest_way(walkable[first], first_steps[-1], last_steps[-1])
    if corners is None:
        raise NoRouteError("the clear ground between the two narrows to nothing")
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
