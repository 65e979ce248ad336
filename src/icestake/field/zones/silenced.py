"""Districts that fell silent behind cut links. A gap that carries off its far bank leaves a storm's record."""

import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from icestake.field.links.histories import Histories
from icestake.field.zones.bars import Bar

_FEWEST = 3  # the bars of their links hold all the ground of fewer stakes
_RADIUS = 0.7  # in radio ranges: no point of a clear triangle is so far from all its corners


def silenced_bars(
    heard_s: np.ndarray, links: Histories, cut_s: np.ndarray, xy: np.ndarray, range_m: float
) -> list[Bar]:
    """`heard_s` is the last evidence of each stake that is silent and still vouches for ground, and NaN for others."""
    is_silent = np.isfinite(heard_s + xy[:, 0])
    inside = is_silent[links.a] & is_silent[links.b]
    graph = coo_array((inside[inside], (links.a[inside], links.b[inside])), (len(xy),) * 2)
    _, district = connected_components(graph, directed=False)
    rim = np.isfinite(cut_s) & (is_silent[links.a] != is_silent[links.b])
    bars = []
    for each in np.unique(district[np.where(is_silent[links.a], links.a, links.b)[rim]]):
        if (own := district == each).sum() >= _FEWEST:
            area = shapely.union_all(shapely.buffer(shapely.points(xy[own]), _RADIUS * range_m, quad_segs=2))
            bars.append(Bar(area, heard_s[own].max()))
    return bars
