"""Regions as polygons."""

import numpy as np
import shapely

from icestake.record.estimates import Estimates


def outlines(ellipses: np.ndarray, corners: int) -> np.ndarray:
    """Corners of polygons that contain the ellipses, as (ellipses, corners, 2)."""
    x, y, a, b, theta = (column[:, None] for column in ellipses.T)
    turn = 2 * np.pi * np.arange(corners) / corners
    outward = 1 / np.cos(np.pi / corners)
    along, across = outward * a * np.cos(turn), outward * b * np.sin(turn)
    cos, sin = np.cos(theta), np.sin(theta)
    return np.stack([x + along * cos - across * sin, y + along * sin + across * cos], axis=-1)


def region_polygons(stakes: Estimates, corners: int = 32) -> np.ndarray:
    """One multipolygon a stake: the union of its ellipses."""
    lobes = shapely.polygons(outlines(stakes.ellipses, corners))
    regions = np.full(len(stakes), shapely.MultiPolygon(), object)
    if len(lobes):
        shapely.multipolygons(lobes, indices=stakes.owner, out=regions)
    for row in np.flatnonzero(stakes.lobes > 1):
        regions[row] = shapely.multipolygons(polygons_of(shapely.union_all(shapely.get_parts(regions[row]))))
    return regions


def polygons_of(geometry: shapely.Geometry) -> np.ndarray:
    """The polygons in any geometry."""
    parts = shapely.get_parts(shapely.get_parts(geometry))
    return parts[(shapely.get_type_id(parts) == shapely.GeometryType.POLYGON) & ~shapely.is_empty(parts)]


def densified(shapes: np.ndarray, side: np.ndarray | float) -> np.ndarray:
    """With no side longer than this. GEOS fails on a line of no length, so such a line stays as it is."""
    return shapely.segmentize(shapes, side, out=shapes.copy(), where=shapely.length(shapes) > 0)
