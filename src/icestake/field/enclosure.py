"""The ground that a shape drawn by hand bars. GEOS's own repairs drop lobes and spurs, so shapes are taken apart."""

from typing import NamedTuple

import numpy as np
import shapely

THIN_M = 1.0  # a line or a point bars this much ground around it
_RIM_M = 0.05  # and the outline of an area this much, so that a spur of no width stays


class Outline(NamedTuple):
    rings: list[np.ndarray]  # corners: of a point, of a line, or of a shell and then its holes
    encloses: bool


def outlines_of(shape: shapely.Geometry) -> list[Outline]:
    """A track that returns to its start is how GPX, which has no polygons, draws an area, in one segment or several."""
    corners = shapely.get_coordinates(shape)
    if not len(corners):
        return []
    if isinstance(shape, shapely.Polygon):
        return [
            Outline([shapely.get_coordinates(ring) for ring in shapely.get_rings(shape) if not ring.is_empty], True)
        ]
    closed = len(corners) > 3 and bool((corners[0] == corners[-1]).all())
    if isinstance(shape, shapely.Point | shapely.LineString):
        return [Outline([corners], closed)]
    parts = [outline for part in shapely.get_parts(shape) for outline in outlines_of(part)]
    return parts + [Outline([corners], True)] * (
        closed and len(parts) > 1 and isinstance(shape, shapely.MultiLineString)
    )


def barred_by(outlines: list[Outline]) -> shapely.Geometry:
    """All that a ring goes round, either way and however often. A hole must lie alone inside its shell."""
    areas = []
    for rings, encloses in outlines:
        if encloses:  # a projection's rounding may have parted a ring's two ends
            rings = [np.vstack([ring, ring[:1]]) for ring in rings]
        lines = [shapely.LineString(ring) if np.ptp(ring, axis=0).any() else shapely.Point(ring[0]) for ring in rings]
        shell, *others = map(_enclosed, lines) if encloses else [shapely.Polygon()]
        areas += shapely.buffer(lines, _RIM_M if shell.area > THIN_M**2 else THIN_M, quad_segs=2).tolist()
        tree, roomy = shapely.STRtree(others), shell.buffer(_RIM_M)
        for ring in others:
            is_alone = (shapely.area(shapely.intersection(tree.geometries[tree.query(ring)], ring)) > 0).sum() == 1
            if is_alone and roomy.covers(ring):
                shell = shell.difference(ring)
            else:
                areas.append(ring)
        areas.append(shell)
    return shapely.union_all(areas)


def _enclosed(ring: shapely.Geometry) -> shapely.Geometry:
    return shapely.union_all(shapely.get_parts(shapely.polygonize([shapely.union_all([ring, ring])])))
