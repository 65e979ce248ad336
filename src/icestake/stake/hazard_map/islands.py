"""Clear ground that no clear ground joins to a handheld. Nothing on the map shows that its news can still come."""

import numpy as np
from scipy.ndimage import label, maximum_filter

from icestake.stake.hazard_map.grid import RANGE_CELLS

_AROUND = np.ones((3, 3), bool)  # so cells join over a gap of two, which is half a radio range


def cut_off(heard: np.ndarray, apart: np.ndarray, broken: np.ndarray) -> np.ndarray:
    """The islands among the `heard` cells that lie behind a `broken` one, where their only link may have been.

    `apart` is each cell's distance from the handheld.
    """
    if not broken.any():
        return np.zeros_like(heard)
    pieces = label(maximum_filter(heard, 3), _AROUND)[0]
    home = heard & np.isin(pieces, pieces[heard & (apart <= RANGE_CELLS)])
    waters, count = label(~home, _AROUND)
    nearest, broken = np.full(count + 1, np.inf), broken & ~home
    np.minimum.at(nearest, waters[broken], apart[broken])
    return heard & np.isin(pieces, pieces[heard & (apart >= nearest[waters] - RANGE_CELLS)])
