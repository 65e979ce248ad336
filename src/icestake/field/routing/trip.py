"""A round trip that goes as near to each of some places as clear ground allows."""

from collections.abc import Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.ground import Ground
from icestake.field.routing.route import NoRouteError, ground_reached, route_through
from icestake.field.shapes import polygons_of

_INSIDE_M = 0.1  # a stop on the very edge would need a step in


class Stop(NamedTuple):
    name: str
    why: str
    goal: tuple[float, float]
    at: tuple[float, float] | None = None  # where the way ends; None if it cannot come near


class Trip(NamedTuple):
    way: shapely.LineString | None  # None if there is no stop to go to
    stops: list[Stop]  # in their order
    left_out: list[Stop]


def round_trip(
    ground: Ground, base: tuple[float, float], wanted: Sequence[Stop], margin_m: float, within_m: float, most: int
) -> Trip:
    """To the first so many of these that a way from the base comes `within_m` of. It raises `NoRouteError`."""
    reached = ground_reached(ground, base, margin_m).buffer(-_INSIDE_M, join_style="mitre")
    if not len(pieces := polygons_of(reached)):
        raise NoRouteError(f"the clear ground at the start is too narrow for a {margin_m:g} m margin")
    stops, left_out = list[Stop](), []
    shapely.prepare(inside := shapely.MultiPolygon(pieces.tolist()))
    steps = shapely.shortest_line(inside, [shapely.Point(each.goal) for each in wanted])
    for stop, step in zip(wanted, steps, strict=True):
        if step.length > within_m:
            left_out.append(stop)
        elif len(stops) < most:
            stops.append(stop._replace(at=step.coords[0]))
    if not stops:
        return Trip(None, [], left_out)
    places = [base, *(each.at or base for each in stops)]
    order = _tour(np.array(places))
    way = route_through(ground, [places[at] for at in (*order, 0)], margin_m)
    return Trip(way, [stops[at - 1] for at in order[1:]], left_out)


def _tour(xy: np.ndarray) -> list[int]:
    """A short loop from the first point, by straight lines: the nearest next, and then untangled (2-opt)."""
    apart_m, order = np.linalg.norm(xy - xy[:, None], axis=2), [0]
    while left := set(range(len(xy))) - set(order):
        order.append(min(sorted(left), key=apart_m[order[-1]].item))
    order, is_shorter = [*order, 0], True
    while is_shorter:
        is_shorter = False
        for first, last in combinations(range(1, len(xy)), 2):
            (a, b), (c, d) = order[first - 1 : first + 1], order[last : last + 2]
            if apart_m[a, c] + apart_m[b, d] < apart_m[a, b] + apart_m[c, d] - 1e-6:
                order[first : last + 1], is_shorter = order[first : last + 1][::-1], True
    return order[:-1]
