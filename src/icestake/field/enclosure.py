"""The ground that a shape drawn by hand bars. GEOS's own repairs drop lobes and spurs, so shapes are taken apart."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import shapely

THIN_M = 1.0  # a line or a point bars this much ground around it
_RIM_M = 0.05  # and the outline of an area this much, so that a spur of no width stays
_RETURNED = 0.2  # of its furthest distance from its start: a track that comes back this near has gone round something


class Outline(NamedTuple):
    rings: list[np.ndarray]  # corners: of a shell and then its holes, or of a track's segments
    is_polygon: bool


def outlines_of(shape: shapely.Geometry) -> list[Outline]:
    if shape.is_empty:
        return []
    is_polygon = isinstance(shape, shapely.Polygon)
    if is_polygon or isinstance(shape, shapely.Point | shapely.LineString | shapely.MultiLineString):
        parts = shapely.get_rings(shape) if is_polygon else shapely.get_parts(shape)
        return [Outline([shapely.get_coordinates(part) for part in parts if not part.is_empty], is_polygon)]
    return [outline for part in shapely.get_parts(shape) for outline in outlines_of(part)]


def barred_by(outlines: list[Outline]) -> shapely.Geometry:
    """The outlines are in metres."""
    return shapely.union_all(
        [area for rings, is_polygon in outlines for area in (_polygon if is_polygon else _track)(rings)]
    )


def _polygon(rings: list[np.ndarray]) -> list[shapely.Geometry]:
    """All that a ring goes round, either way and however often. A hole must lie alone inside its shell."""
    lines = [_ring(corners) for corners in rings]
    shell, *others = map(_enclosed, lines)
    areas = shapely.buffer(lines, _RIM_M if shell.area > THIN_M**2 else THIN_M, quad_segs=2).tolist()
    tree, roomy = shapely.STRtree(others), shell.buffer(_RIM_M)
    for ring in others:
        is_alone = (shapely.area(shapely.intersection(tree.geometries[tree.query(ring)], ring)) > 0).sum() == 1
        if is_alone and roomy.covers(ring):
            shell = shell.difference(ring)
        else:
            areas.append(ring)
    return [*areas, shell]


def _track(segments: list[np.ndarray]) -> list[shapely.Geometry]:
    """A loop is how GPX, which has no polygons, draws an area. One that was driven never ends just where it began."""
    lines = [_line(corners) for corners in segments]
    runs = [[corners] for corners in segments] + [segments] * (len(segments) > 1)
    loops = [_ring(corners) for run in runs if len(corners := _loop(run))]
    inside = shapely.union_all([_enclosed(each) for each in (*loops, shapely.GeometryCollection(lines))])
    area = inside.buffer(_RIM_M if inside.area > THIN_M**2 else THIN_M, quad_segs=2)
    return [area, *shapely.buffer([line for line in lines if not area.covers(line)], THIN_M, quad_segs=2)]


def _loop(segments: list[np.ndarray]) -> np.ndarray:
    """The corners up to the last that is back at the start. Segments that lie apart are no loop unless they close."""
    corners = np.vstack(segments)
    away_m = np.hypot(*(corners - corners[0]).T)
    near_m = _RETURNED * np.maximum.accumulate(away_m)
    jumps_m = [np.hypot(*(after[0] - before[-1])) for before, after in pairwise(segments)]
    if away_m[-1] > _RIM_M and max(jumps_m, default=0.0) > near_m[-1]:
        return corners[:0]
    return corners[: np.flatnonzero(away_m <= near_m)[-1] + 1]


def _line(corners: np.ndarray) -> shapely.Geometry:
    return shapely.LineString(corners) if np.ptp(corners, axis=0).any() else shapely.Point(corners[0])


def _ring(corners: np.ndarray) -> shapely.Geometry:
    """A projection's rounding may have parted even a closed ring's two ends."""
    return _line(np.vstack([corners, corners[:1]]))


def _enclosed(lines: shapely.Geometry) -> shapely.Geometry:
    return shapely.union_all(shapely.get_parts(shapely.polygonize([shapely.union_all([lines, lines])])))
