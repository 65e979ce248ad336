"""What a map rests on that no stake can check. See journal/planning/ground-on-few-links-is-closed.md."""

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.links.histories import Histories
from icestake.field.zones.bars import beside
from icestake.stake.ports import DAY_S, DataSheet

LIVE_S = 2 * DAY_S  # a link that works has a reading in every day


def unproven_text(count: int) -> str:
    return (
        f"There are receivers that no mark has proven ({count:,}). Where the map rests on them, an error that they "
        "share may not show, and would move it by as much. Mark them."
    )


def live_links(links: Histories, xy: np.ndarray, t_s: float, range_m: float) -> np.ndarray:
    """The pairs of stakes that have been read of late."""
    is_parted = np.hypot(*(xy[links.a] - xy[links.b]).T) > range_m  # an end without a place is not
    return np.column_stack([links.a, links.b])[(links.newest_s(t_s) >= t_s - LIVE_S) & ~is_parted]


def planned_links(xy: np.ndarray, sheet: DataSheet) -> np.ndarray:
    """The pairs of these places that are within range. A row may be NaN."""
    rows = np.flatnonzero(np.isfinite(xy[:, 0]))
    range_m = sheet.link_range_m * sheet.terrain.map_scale
    return rows[cKDTree(xy[rows]).query_pairs(range_m, output_type="ndarray")]


def unchecked_ground(
    pairs: np.ndarray, xy: np.ndarray, has_gps: np.ndarray, range_m: float, is_on_batteries: bool
) -> shapely.Geometry:
    """What hangs on too few of these links. `provision` refuses some of that, but goes by the planned ones.

    One obstacle could move such a district unseen. On batteries, a gap in a neck is also ranged too late.
    """
    from icestake.field.plan.joints import behind_weak_joints, in_necks  # slow to load

    is_closed = behind_weak_joints(pairs, np.pad(has_gps, (0, len(xy) - len(has_gps))))[pairs].any(axis=1)
    if is_on_batteries:
        is_closed |= in_necks(pairs, len(xy))
    ends = xy[pairs[is_closed]]
    return shapely.union_all(beside(ends[np.isfinite(ends).all(axis=(1, 2))], range_m))
