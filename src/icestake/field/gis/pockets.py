"""The ground that lines go round without closing: a driven loop stops short, and breaks wherever its receiver did.

A pocket is ground whose edge is mostly line. The gaps between the lines are cut into faces, each face earns the length
of line along it, and every metre of open edge costs `_LINE_FOR_OPEN`. The best set of faces is a minimum cut.
"""

import numpy as np
import shapely
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import breadth_first_order, maximum_flow

_LINE_FOR_OPEN = 5.0  # so a circle may lack a sixth
_SMOOTH_M = 0.5  # under the ground that a line bars anyway
_PIECES = 16  # of a line at least, so that a gap can end in the middle of a straight side
_ON_LINE_M = 1e-6
_MOST_FLOW = 2**30  # capacities are 32-bit integers


def pockets(lines: list[shapely.Geometry]) -> shapely.Geometry:
    """The lines are in metres, in any order and direction."""
    smooth = shapely.simplify(np.array(lines, object), _SMOOTH_M, preserve_topology=False)
    smooth = smooth[shapely.length(smooth) > 0]
    if shapely.get_num_coordinates(smooth).sum() < 3:
        return shapely.Polygon()
    walls = shapely.MultiLineString(list(shapely.segmentize(smooth, shapely.length(smooth) / _PIECES)))
    spans = shapely.delaunay_triangles(walls, only_edges=True)
    faces = shapely.get_parts(shapely.polygonize([shapely.union_all([walls, spans])]))
    return shapely.union_all(faces[_walled_in(faces, walls)]) if len(faces) else shapely.Polygon()


def _walled_in(faces: np.ndarray, walls: shapely.Geometry) -> np.ndarray:
    sides, face = _sides(faces)
    length_m = np.hypot(*(sides[:, 1] - sides[:, 0]).T)
    is_wall = np.zeros(len(sides), bool)
    pieces = shapely.STRtree(shapely.linestrings(_steps(shapely.get_parts(walls))[0]))
    is_wall[pieces.query(shapely.points(sides.mean(axis=1)), "dwithin", _ON_LINE_M)[0]] = True
    source, outside = len(faces), len(faces) + 1
    starts, ends = np.where(is_wall, source, face), np.where(is_wall, face, _across(sides, face, outside))
    weights = np.where(is_wall, 1, _LINE_FOR_OPEN) * length_m
    whole = np.rint(weights * _MOST_FLOW / weights.sum()).astype(np.int32)
    capacity = csr_array(coo_array((whole, (starts.astype(np.int32), ends.astype(np.int32))), (outside + 1,) * 2))
    spare = capacity - maximum_flow(capacity, source, outside).flow
    return breadth_first_order(spare > 0, source, return_predecessors=False)[1:]


def _steps(lines: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each straight piece as (2, 2), and the line that it is part of."""
    corners, line = shapely.get_coordinates(lines, return_index=True)
    follows = line[1:] == line[:-1]
    return np.stack([corners[:-1], corners[1:]], axis=1)[follows], line[1:][follows]


def _sides(faces: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    rings, face = shapely.get_rings(faces, return_index=True)
    sides, ring = _steps(rings)
    return sides, face[ring]


def _across(sides: np.ndarray, face: np.ndarray, outside: int) -> np.ndarray:
    """The face on the other side of each side."""
    ends = np.sort(sides[..., 0] + 1j * sides[..., 1], axis=1)
    _, same, count = np.unique(ends.view(float), axis=0, return_inverse=True, return_counts=True)
    same = same.ravel()
    return np.where(count[same] == 2, np.bincount(same, face)[same] - face, outside).astype(int)
