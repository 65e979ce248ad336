"""Carries drawn shapes into the survey's CRS, where a side that is straight in the file's is curved."""

import numpy as np
import shapely

from icestake.field.shapes import densified
from icestake.world.datum import Move

_SIDE_DEGREES, SIDE_M = 0.01, 1000.0  # a longer side is cut into pieces
_OUTLINES = 4  # times as long, for outlines of the ice: their pieces bow by under half a metre
_MOST_PIECES = 100_000


def moved_line(corners: np.ndarray, move: Move, in_degrees: bool, coarser: float = 1.0) -> np.ndarray:
    """A side goes the short way round the Earth, unless the shape would then have no width, as a polar cap's box."""
    if in_degrees and np.mod(corners[:, 0] - corners[0, 0], 360).any():
        corners = np.column_stack([np.unwrap(corners[:, 0], period=360), corners[:, 1]])
    if len(corners) > 1:
        line = shapely.LineString(corners)
        side = max(coarser * (_SIDE_DEGREES if in_degrees else SIDE_M), line.length / _MOST_PIECES)
        corners = shapely.get_coordinates(densified(np.array([line]), side))
    if in_degrees:
        corners[:, 0] = (corners[:, 0] + 180) % 360 - 180
    return np.column_stack(move(*corners.T))


def moved_polygon(polygon: shapely.Polygon, move: Move, in_degrees: bool) -> shapely.Polygon:
    rings = (
        moved_line(each, move, in_degrees, _OUTLINES)
        for each in map(shapely.get_coordinates, shapely.get_rings(polygon))
    )
    shell, *holes = (np.vstack([ring[:-1], ring[0]]) for ring in rings)  # rounding may have parted their ends
    return shapely.Polygon(shell, holes)
