"""Words for what a map rests on that no stake can check. See journal/project/regions-that-nothing-can-check.md."""

import numpy as np
import shapely

from icestake.field.links.histories import Histories
from icestake.field.links.reading_age import link_ages_s
from icestake.stake.ports import DAY_S

LIVE_S = 2 * DAY_S  # a link that works has a reading in every day


def unproven_text(count: int) -> str:
    return (
        f"There are receivers that no mark has proven ({count:,}). Where the map rests on them, an error that they "
        "share may not show, and would move it by as much. Mark them."
    )


def weak_joint_text(
    way: shapely.LineString, links: Histories, xy: np.ndarray, has_gps: np.ndarray, t_s: float, range_m: float
) -> str:
    """If the way enters a district that few links hold. `provision` refuses those, but goes by the planned links."""
    from icestake.field.plan.joints import weak_parts  # slow to load

    is_live = link_ages_s(links, xy, t_s, range_m) <= LIVE_S
    has_gps = np.pad(has_gps, (0, len(xy) - len(has_gps)))
    for part in weak_parts(np.column_stack([links.a, links.b])[is_live], has_gps):
        if shapely.dwithin(way, shapely.points(xy[part.rows]), range_m / 2).any():
            return (
                f"The way enters a district of {len(part.rows):,} stakes that has no receiver, and hangs on "
                f"{len(part.joint)} links. One obstacle across those would move it unseen."
            )
    return ""
