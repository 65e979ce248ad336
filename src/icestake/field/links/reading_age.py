"""How old the readings along a way are. A gap that has opened since cannot show in them."""

import numpy as np
import shapely

from icestake.field.links.histories import Histories

NEAR = 0.25  # in radio ranges: links that pass this near a point speak for it
FARTHEST = 2 * NEAR  # ... or else the nearest, within this


def link_ages_s(links: Histories, xy: np.ndarray, t_s: float, range_m: float) -> np.ndarray:
    """Of each link's newest reading; infinite unless both its ends are placed and in earshot."""
    return np.where(np.hypot(*(xy[links.a] - xy[links.b]).T) <= range_m, t_s - links.newest_s(t_s), np.inf)


def readings_age_s(way: shapely.LineString, links: Histories, xy: np.ndarray, t_s: float, range_m: float) -> float:
    """The median age of the newest readings of the links round a point, where that is greatest.

    It is infinite if some point has none.
    """
    ends, age_s = np.stack([xy[links.a], xy[links.b]], axis=1), link_ages_s(links, xy, t_s, range_m)
    is_live = np.isfinite(age_s)
    if not is_live.any():
        return np.inf
    points = shapely.line_interpolate_point(way, np.arange(0, way.length + NEAR * range_m, NEAR * range_m))
    tree, age_s = shapely.STRtree(shapely.linestrings(ends[is_live])), age_s[is_live]
    nearest, gaps_m = tree.query_nearest(points, return_distance=True)
    if gaps_m.max() > FARTHEST * range_m:
        return np.inf
    point, link = np.hstack([tree.query(points, "dwithin", NEAR * range_m), nearest])
    return max(float(np.median(age_s[np.unique(link[point == each])])) for each in range(len(points)))
