"""Shapes in longitude and latitude that mean the same ground as on the map, at the poles and across 180 degrees too.

GeoJSON joins corners by lines that are straight in degrees, and has no way round a pole or over the antimeridian.
"""

import numpy as np
import pyproj
import shapely
from shapely.affinity import translate

from icestake.field.gis.coordinates import Box, to_degrees
from icestake.field.shapes import densified, polygons_of

_BOW_M = 0.05  # a side that is straight in degrees strays about this far from its line on the map, at most
_SIDE_M = (0.5, 200.0)
_GRID = 1e-8  # degrees
_WORLD = shapely.box(-180, -90, 180, 90)


def on_globe(shapes: np.ndarray, crs: str, box: Box) -> np.ndarray:
    """Polygons run anticlockwise, and are cut at 180 degrees."""
    poles = np.column_stack(pyproj.Transformer.from_crs(4326, crs, always_xy=True).transform([0, 0], [-90, 90]))
    poles = shapely.multipoints(np.nan_to_num(poles, nan=1e9, posinf=1e9, neginf=1e9))
    edges = np.where(shapely.get_dimensions(shapes) == 2, shapely.boundary(shapes), shapes)
    side_m = np.clip(np.sqrt(4 * _BOW_M * np.nan_to_num(shapely.distance(edges, poles))), *_SIDE_M)
    shapes = to_degrees(densified(shapes, side_m), crs, box)
    west, _, east, _ = shapely.bounds(shapes).T
    for at in np.flatnonzero(east - west > 180):
        shapes[at] = _cut(shapes[at])
    return shapely.orient_polygons(shapes)


def _cut(shape: shapely.Geometry) -> shapely.Geometry:
    if shapely.get_dimensions(shape) == 1:
        pieces = shapely.get_parts(_folded(shapely.LineString(_unwrapped(shapely.get_coordinates(shape)))))
        return shapely.multilinestrings(pieces[shapely.get_dimensions(pieces) == 1])
    areas = []
    for polygon in shapely.get_parts(shape):
        shell, *holes = map(_enclosed, shapely.get_rings(polygon))
        areas.append(shell.difference(shapely.union_all(holes, grid_size=_GRID), grid_size=_GRID) if holes else shell)
    return shapely.MultiPolygon(polygons_of(shapely.union_all(areas, grid_size=_GRID)).tolist())


def _enclosed(ring: shapely.LinearRing) -> shapely.Geometry:
    """A ring that goes round a pole is closed through it, from its nearest corner, where nothing is in the way."""
    corners = shapely.get_coordinates(ring)[:-1]
    corners = np.roll(corners, -np.abs(corners[:, 1]).argmax(), axis=0)
    corners = _unwrapped(np.vstack([corners, corners[:1]]))
    if abs(corners[-1, 0] - corners[0, 0]) > 180:
        pole = np.copysign(90, corners[0, 1])
        corners = np.vstack([corners, (corners[-1, 0], pole), (corners[0, 0], pole)])
    pieces = polygons_of(_folded(shapely.make_valid(shapely.Polygon(corners), method="structure")))
    return shapely.union_all(pieces, grid_size=_GRID)


def _unwrapped(corners: np.ndarray) -> np.ndarray:
    return np.column_stack([np.unwrap(corners[:, 0], period=360), corners[:, 1]])


def _folded(shape: shapely.Geometry) -> shapely.GeometryCollection:
    """Its parts, each brought back between -180 and 180 degrees."""
    west, _, east, _ = shape.bounds
    turns = range(int((west + 180) // 360), int((east + 180) // 360) + 1)
    parts = shapely.get_parts([translate(shape, -360 * turn).intersection(_WORLD) for turn in turns])
    return shapely.GeometryCollection(parts[~shapely.is_empty(parts)].tolist())
