"""Ice that spreads so fast that crevasses may lie between every two stakes. Their ranges cannot tell it from sound ice.

Shear shortens as many links as it lengthens, and one crevasse lengthens few of a stake's links, so neither counts.
"""

import numpy as np
import shapely

from icestake.field.links.rates import SUDDEN_DAYS, Rates
from icestake.stake.hazard_map.cracks import LEAST_M_PER_S, ROUGH_SHARE
from icestake.stake.ports import DAY_S

_FEWEST_LINKS = 4
_SIGMAS = 3.0
_LOW, _SHRUNK = 0.15, 0.5  # all but this share of a stake's links shrink by less than this share of the median's growth
_RADIUS = 0.6  # in radio ranges


def stretched_ground(rates: Rates, xy: np.ndarray, m_per_day: float, range_m: float) -> shapely.Geometry:
    """Around stakes that, like most of their neighbours, part by what would be a crevasse in each link.

    `m_per_day` is the ice's usual speed.
    """
    length_m, slopes = np.hypot(*(xy[rates.a] - xy[rates.b]).T), rates.net
    known = (length_m > 1) & np.isfinite(slopes.m_per_day) & (slopes.days >= SUDDEN_DAYS)
    if not known.any():
        return shapely.Polygon()
    own, peer = np.append(rates.a[known], rates.b[known]), np.append(rates.b[known], rates.a[known])
    sizes = np.bincount(own, minlength=len(xy))

    def quantile(of_links: np.ndarray, share: float) -> np.ndarray:
        values = np.tile(of_links[known], 2)
        rows = np.cumsum(sizes) - sizes + (share * np.maximum(sizes - 1, 0)).round().astype(int)
        return np.append(values[np.lexsort((values, own))], 0.0)[rows]

    usual, sigma = quantile(slopes.m_per_day, 0.5), quantile(slopes.sigma, 0.5)
    least = max(LEAST_M_PER_S * DAY_S, ROUGH_SHARE * m_per_day)
    parts = (sizes >= _FEWEST_LINKS) & (usual > np.maximum(least, _SIGMAS * sigma))
    parts &= quantile(slopes.m_per_day, _LOW) > -_SHRUNK * usual
    parts = 2 * np.bincount(own, parts[peer], len(xy)) > sizes
    return shapely.union_all(shapely.buffer(shapely.points(xy[parts]), _RADIUS * range_m, quad_segs=2))
