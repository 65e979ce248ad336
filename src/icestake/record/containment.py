"""Whether one union of ellipses contains another, or a box."""

import numpy as np

from icestake.record.estimates import Estimates, ellipse_radius

TOLERANCE_M = 1e-6
_POINTS_PER_PASS = 1_000_000


def _ring(radius: float, points: int) -> np.ndarray:
    return radius * np.exp(2j * np.pi * np.arange(points) / points)


# A unit disc's edge, and its inside, where a union may have a hole.
_DISC = np.concatenate([_ring(1, 256), _ring(0.75, 24), _ring(0.5, 16), _ring(0.25, 8), [0]])


def contains(outer: Estimates, inner: Estimates) -> np.ndarray:
    """Row by row. What a bound cannot settle is decided on 305 points of each inner ellipse."""
    lobes = outer.lobes[inner.owner]
    small = np.repeat(np.arange(len(lobes)), lobes)
    large = np.repeat(outer.offsets[inner.owner] - (np.cumsum(lobes) - lobes), lobes) + np.arange(len(small))
    held = np.zeros(len(lobes), bool)
    held[small[_surely_inside(inner.ellipses[small], _padded(outer)[large])]] = True
    doubtful = np.flatnonzero(~held)
    step = _POINTS_PER_PASS // len(_DISC)
    for start in range(0, len(doubtful), step):
        some = doubtful[start : start + step]
        x, y, a, b, theta = inner.ellipses[some].T[:, :, None]
        points = x + 1j * y + np.exp(1j * theta) * (a * _DISC.real + 1j * b * _DISC.imag)
        held[some] = _holds_all(outer.take(inner.owner[some]), points)
    return np.bincount(inner.owner[~held], minlength=len(inner)) == 0


def covers_box(regions: Estimates, box: tuple[float, float, float, float]) -> np.ndarray:
    """Row by row, decided on a grid that includes the corners."""
    x0, y0, x1, y1 = box
    grid = (np.linspace(x0, x1, 9)[:, None] + 1j * np.linspace(y0, y1, 9)).ravel()
    wide = np.flatnonzero(regions.reach_m >= np.hypot(x1 - x0, y1 - y0) / 2 - TOLERANCE_M)
    covers = np.zeros(len(regions), bool)
    covers[wide] = _holds_all(regions.take(wide), np.broadcast_to(grid, (len(wide), len(grid))))
    return covers


def _padded(regions: Estimates) -> np.ndarray:
    return regions.ellipses + np.array([0, 0, TOLERANCE_M, TOLERANCE_M, 0])


def _holds_all(regions: Estimates, points: np.ndarray) -> np.ndarray:
    """Whether each region holds every one of its row of points, given as x + iy."""
    ellipses = _padded(regions)
    inside = np.zeros(points.shape, bool)
    for lobe in range(regions.lobes.max(initial=0)):
        rows = np.flatnonzero(regions.lobes > lobe)
        some = points[rows]
        inside[rows] |= ellipse_radius(ellipses[regions.offsets[rows] + lobe, None], some.real, some.imag) <= 1
    return np.asarray(inside.all(axis=1))


def _surely_inside(small: np.ndarray, large: np.ndarray) -> np.ndarray:
    """Where `large` is the unit disc, `small` reaches no further than its centre's offset plus its longer semi-axis."""
    turn = small[:, 4] - large[:, 4]
    cos, sin = np.cos(turn), np.sin(turn)
    with np.errstate(all="ignore"):
        p, q = small[:, 2] * cos / large[:, 2], -small[:, 3] * sin / large[:, 2]
        r, s = small[:, 2] * sin / large[:, 3], small[:, 3] * cos / large[:, 3]
        longer = (np.hypot(p + s, r - q) + np.hypot(p - s, r + q)) / 2
        return ellipse_radius(large, small[:, 0], small[:, 1]) + longer <= 1
