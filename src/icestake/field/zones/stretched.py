"""Ice that spreads so fast that crevasses may lie between every two stakes. Their ranges cannot tell it from sound ice.

Shear shortens as many links as it lengthens, and one crevasse lengthens few of a stake's links, so neither counts.
"""

import numpy as np
import shapely
from scipy.sparse import coo_array

from icestake.field.links.histories import Histories
from icestake.field.links.rates import SUDDEN_DAYS, Rates
from icestake.field.links.stepped import level_m
from icestake.stake.integrity.gaps.cracks import CLOSED_M, ROUGH_SHARE
from icestake.stake.integrity.gaps.replay import LEAST_M_PER_S
from icestake.stake.ports import DAY_S

_FEWEST_LINKS = 4
_SIGMAS, _POOLED_SIGMAS = 3.0, 3.5
_LOW, _SHRUNK = 0.15, 0.5  # all but this share of a stake's links shrink by less than this share of the median's growth
_RADIUS = 0.6  # in radio ranges


def stretched_ground(rates: Rates, xy: np.ndarray, m_per_day: np.ndarray | float, range_m: float) -> shapely.Geometry:
    return shapely.union_all(around(xy[stretched_stakes(rates, xy, m_per_day)], range_m))


def around(xy: np.ndarray, range_m: float) -> np.ndarray:
    return shapely.buffer(shapely.points(xy), _RADIUS * range_m, quad_segs=2)


def stretched_stakes(rates: Rates, xy: np.ndarray, m_per_day: np.ndarray | float) -> np.ndarray:
    """A mask of those that, like most of their neighbours, part by what would be a crevasse in each link.

    `m_per_day` is the speed at each stake. Growth that no single link shows yet counts if all those nearby agree on it.
    """
    length_m, slopes = np.hypot(*(xy[rates.a] - xy[rates.b]).T), rates.net
    known = (length_m > 1) & np.isfinite(slopes.m_per_day) & (slopes.days >= SUDDEN_DAYS)
    own, peer = np.append(rates.a[known], rates.b[known]), np.append(rates.b[known], rates.a[known])
    growth, sigma, sizes = slopes.m_per_day[known], slopes.sigma[known], np.bincount(own, minlength=len(xy))
    usual, least = (
        _quantile(growth, own, sizes, 0.5),
        np.maximum(np.full(len(xy), LEAST_M_PER_S * DAY_S), ROUGH_SHARE * m_per_day),
    )
    parts = (sizes >= _FEWEST_LINKS) & (usual > np.maximum(least, _SIGMAS * _quantile(sigma, own, sizes, 0.5)))
    parts &= _quantile(growth, own, sizes, _LOW) > -_SHRUNK * usual

    link = np.tile(np.arange(len(growth)), 2)
    ends = coo_array((np.ones(len(own), bool), (own, link)), (len(xy), len(growth))).tocsr()
    hop, least = ends @ ends.T, least[own].reshape(2, -1).max(axis=0)
    votes = np.column_stack([np.ones(len(growth)), growth > least, np.sign(growth), growth < -_SHRUNK * least - sigma])
    count, fast, lead, shrunk = ((hop @ hop @ ends) @ votes).T  # of the links with an end within two hops
    parts |= (2 * fast > count) & (lead > _POOLED_SIGMAS * np.sqrt(count)) & (shrunk < _LOW * count)
    return 2 * np.bincount(own, parts[peer], len(xy)) > sizes


def still_stretched(links: Histories, t_s: float, stakes: int) -> np.ndarray:
    """A mask of the stakes most of whose links are longer than at first, by more than a crevasse that has closed."""
    counts = links.counts_until(t_s)
    rows = np.flatnonzero(counts)
    first, stop = links.offsets[rows], (links.offsets[:-1] + counts)[rows]
    growth_m = level_m(links, stop, first)[0] - links.range_m[first]
    own = np.append(links.a[rows], links.b[rows])
    return _quantile(growth_m, own, np.bincount(own, minlength=stakes), 0.5) > CLOSED_M


def _quantile(of_links: np.ndarray, own: np.ndarray, sizes: np.ndarray, share: float) -> np.ndarray:
    """For each stake. `own` has one end of every link, and then the other."""
    values = np.tile(of_links, 2)
    rows = np.cumsum(sizes) - sizes + (share * np.maximum(sizes - 1, 0)).round().astype(int)
    return np.append(values[np.lexsort((values, own))], 0.0)[np.where(sizes, rows, -1)]
