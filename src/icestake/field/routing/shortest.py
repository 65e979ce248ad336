"""The shortest way through a polygon: A* over the corners of what is in the way, between those that see each other."""

from itertools import pairwise

import numpy as np
import shapely

from icestake.field.shapes import polygons_of

GRAZE_M = 0.01  # a leg may touch the polygon's edge
_SMALL_HOLE_M2 = 10_000.0
_CORRIDOR_M = 40.0
_EXACT_CORNERS = 4000  # of small holes, summed over the searches
_MENDS = ((600.0, 0.0, 60.0), (600.0, 0.5, 60.0), (1500.0, 0.25, 15.0))  # each pass: stretch, its shift, and room


def shortest_way(ground: shapely.Polygon, start: np.ndarray, end: np.ndarray) -> np.ndarray | None:
    """Small holes are ignored until a way runs into one: a shortest way that misses them all is shortest with them.

    Among thousands of holes that never ends, and the way is mended a stretch at a time instead.
    """
    rings = shapely.get_rings(ground)
    holes = shapely.polygons(rings[1:])
    tree = shapely.STRtree(holes)
    small = shapely.area(holes) <= _SMALL_HOLE_M2
    heeded, ways, spent = ~small, [], 0
    while spent <= _EXACT_CORNERS:
        corners = _search(shapely.Polygon(rings[0], rings[1:][heeded].tolist()), start, end)
        if corners is None:
            return None
        way = shapely.LineString(corners)
        if heeded[tree.query(way, "intersects")].all():
            return corners
        ways.append(corners)
        heeded[tree.query(way, "dwithin", _CORRIDOR_M)] = True
        spent += shapely.get_num_coordinates(holes[heeded & small]).sum()

    corners = shapely.get_coordinates(shapely.segmentize(shapely.LineString(ways[0]), 10))
    blocked = np.unique(tree.query(shapely.points(corners[1:-1]), "intersects")[0])
    corners = np.delete(corners, blocked + 1, axis=0)
    shell = shapely.Polygon(rings[0])
    for stretch_m, shift, room_m in _MENDS:
        walked_m = np.concatenate([[0], np.cumsum(np.hypot(*np.diff(corners, axis=0).T))])
        cuts = np.searchsorted(walked_m, np.arange(shift * stretch_m, walked_m[-1], stretch_m))
        pieces = [corners[:1]]
        for first, last in pairwise(np.unique([0, *cuts, len(corners) - 1])):
            if (piece := _mend(shell, tree, corners[first : last + 1], room_m)) is None:
                return None
            pieces.append(piece[1:])
        corners = np.vstack(pieces)
    return corners


def _mend(shell: shapely.Polygon, holes: shapely.STRtree, stretch: np.ndarray, room_m: float) -> np.ndarray | None:
    """The shortest way between the ends of a stretch that stays near it, or as near as it can."""
    while True:
        room = shapely.LineString(stretch).simplify(room_m / 4).buffer(room_m, quad_segs=1)
        inside = shapely.disjoint_subset_union_all(holes.geometries[holes.query(room, "intersects")])
        parts = polygons_of(shell.intersection(room).difference(inside))
        for part in parts[shapely.dwithin(parts[:, None], shapely.points(stretch[[0, -1]]), GRAZE_M / 2).all(axis=1)]:
            if (way := _search(part, stretch[0], stretch[-1])) is not None:
                return way
        if room.covers(shell):
            return None
        room_m *= 2


def _search(ground: shapely.Polygon, start: np.ndarray, end: np.ndarray) -> np.ndarray | None:
    fence = ground.buffer(GRAZE_M, join_style="mitre").boundary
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
            return None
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
