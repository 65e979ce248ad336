"""Where stakes and receivers stand: patterns that fill a piece of ground, and picks among the stakes."""

from typing import Literal

import numpy as np
import shapely
from scipy.cluster.vq import kmeans2
from scipy.optimize import linear_sum_assignment
from scipy.spatial import cKDTree
from scipy.spatial.distance import cdist

GpsPattern = Literal["spread", "random", "bunched", "tracks"]


def fill(
    ground: shapely.Geometry, count: int, rng: np.random.Generator, jitter: float, triangular: bool = False
) -> np.ndarray:
    """Exactly `count` points inside `ground`, on a lattice, each moved by up to `jitter` steps along each axis."""
    shapely.prepare(ground)
    row_height = np.sqrt(0.75) if triangular else 1.0
    step = np.sqrt(ground.area / count / row_height)
    x0, y0, x1, y1 = ground.bounds
    while True:
        column, row = np.mgrid[: (x1 - x0) / step + 1, : (y1 - y0) / step / row_height + 1].reshape(2, -1)
        lattice = np.column_stack([column + triangular * (row % 2) / 2, row * row_height]) - rng.random(2)
        points = (lattice + rng.uniform(-jitter, jitter, lattice.shape)) * step + (x0, y0)
        points = points[shapely.contains_xy(ground, *points.T)]
        if len(points) >= count:
            return points[np.sort(rng.choice(len(points), count, replace=False))]
        step *= np.sqrt(max(len(points) / count, 0.9))


def neighbour_counts(points: np.ndarray, others: np.ndarray, range_m: float) -> np.ndarray:
    """For each of `points`, which are also among `others`, the number of others in range."""
    return cKDTree(others).query_ball_point(points, range_m, return_length=True) - 1


def range_for_neighbours(points: np.ndarray, neighbours: float) -> float:
    """The range at which a point has that many neighbours on average."""
    distances, _ = cKDTree(points).query(points, k=min(len(points), int(3 * neighbours) + 2))
    return float(np.sort(distances[:, 1:], axis=None)[: round(neighbours * len(points))][-1])


def farthest(points: np.ndarray, count: int, taken: np.ndarray) -> np.ndarray:
    """Indices of `count` points, each as far as possible from the positions `taken` and from the earlier picks."""
    gap = cKDTree(taken).query(points)[0]
    picks = np.empty(count, dtype=int)
    for k in range(count):
        picks[k] = gap.argmax()
        gap = np.minimum(gap, np.hypot(*(points - points[picks[k]]).T))
    return picks


def spread(points: np.ndarray, count: int, rng: np.random.Generator) -> np.ndarray:
    """Indices of `count` points that lie far apart."""
    first = rng.integers(len(points))
    return np.r_[first, farthest(points, max(count - 1, 0), points[[first]])][:count]


def central(points: np.ndarray, count: int) -> np.ndarray:
    """Indices of `count` points, each in the middle of the ground that is nearest to it (Lloyd's algorithm)."""
    centres = points[spread(points, count, np.random.default_rng(0))]
    centres = kmeans2(points - points[0], centres - points[0], iter=50, minit="matrix")[0] + points[0]
    return linear_sum_assignment(cdist(centres, points))[1]


def place_gps(points: np.ndarray, count: int, pattern: GpsPattern, rng: np.random.Generator) -> np.ndarray:
    """Indices of the stakes that get a receiver, on a glacier that runs along the x axis."""
    if pattern == "random":
        return rng.choice(len(points), count, replace=False)
    if pattern == "bunched":  # all within the top 15% of the glacier
        allowed = np.argsort(points[:, 0])[: max(count, len(points) * 15 // 100)]
    elif pattern == "tracks":  # beside two straight lines across it, as left by a vehicle
        tracks_x = np.quantile(points[:, 0], [0.25, 0.75])
        off_track = np.abs(points[:, :1] - tracks_x).min(axis=1)
        allowed = np.argsort(off_track)[: 3 * count]
    else:
        allowed = np.arange(len(points))
    return allowed[spread(points[allowed], count, rng)]
