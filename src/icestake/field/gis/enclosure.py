"""The ground that a shape drawn by hand bars. GEOS's own repairs drop lobes and spurs, so shapes are taken apart."""

from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.gis.pockets import pockets

THIN_M = 1.0  # a line or a point bars this much ground around it
_RIM_M = 0.05  # and the outline of an area this much, so that a spur of no width stays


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


def barred_together(outlines: list[Outline]) -> shapely.Geometry:
    """What tracks go round between them."""
    return barred_by([Outline([corners for each in outlines for corners in each.rings], False)])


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
    corners = np.vstack(segments)
    lap = [_ring(corners)] if np.hypot(*(corners[-1] - corners[0])) <= _RIM_M else []
    inside = shapely.union_all([*map(_enclosed, (*lap, shapely.GeometryCollection(lines))), pockets(lines)])
    area = inside.buffer(_RIM_M if inside.area > THIN_M**2 else THIN_M, quad_segs=2)
    return [area, *shapely.buffer([line for line in lines if not area.covers(line)], THIN_M, quad_segs=2)]


def _line(corners: np.ndarray) -> shapely.Geometry:
    return shapely.LineString(corners) if np.ptp(corners, axis=0).any() else shapely.Point(corners[0])


def _ring(corners: np.ndarray) -> shapely.Geometry:
    """A projection's rounding may have parted even a closed ring's two ends."""
    return _line(np.vstack([corners, corners[:1]]))


def _enclosed(lines: shapely.Geometry) -> shapely.Geometry:
    return shapely.union_all(shapely.get_parts(shapely.polygonize([shapely.union_all([lines, lines])])))
