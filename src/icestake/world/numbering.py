"""Numbers stakes along a Hilbert curve through their waypoints, so that a district is a few runs of numbers."""

from collections.abc import Sequence

import numpy as np

_ORDER = 16


def numbered(ids: Sequence[str], xy: np.ndarray, given: np.ndarray | None) -> np.ndarray:
    """`given` is NaN where a row was added to a numbered table. Those take the next numbers, in their order."""
    if given is None:
        return np.lexsort((np.array(ids), _along_curve(xy))).argsort()
    is_new = np.isnan(given)
    return np.where(is_new, np.nanmax(given) + is_new.cumsum(), given).astype(np.int64)


def _along_curve(xy: np.ndarray) -> np.ndarray:
    """A stake without a waypoint counts as at the curve's start."""
    placed = xy[np.isfinite(xy[:, 0])]
    if not len(placed):
        return np.zeros(len(xy), np.int64)
    cell_m = max(np.ptp(placed, axis=0).max(), 1.0) / (2**_ORDER - 1)
    x, y = np.nan_to_num((xy - placed.min(axis=0)) / cell_m).astype(np.int64).T
    along = np.zeros(len(xy), np.int64)
    for bit in reversed(range(_ORDER)):
        right, up = x >> bit & 1, y >> bit & 1
        along = 4 * along + (3 * right ^ up)
        mirror = -(right & ~up)
        x, y = np.where(up, x, y ^ mirror), np.where(up, y, x ^ mirror)
    return along
