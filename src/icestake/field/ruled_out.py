"""Where the office's readings rule a gap out. A handheld needs that for ground that is clear but for its history.

See journal/handhelds/the-office-reopens-rough-ice.md.
"""

import numpy as np
import shapely
from scipy.spatial import KDTree

from icestake.field.ground import Ground
from icestake.field.links.reading_age import link_ages_s
from icestake.field.survey import Moment
from icestake.field.zones.forgotten import BEFORE_S
from icestake.stake.hazard_map.grid import RANGE_CELLS, Chart
from icestake.stake.integrity.gaps.amnesia import CROSSED_SHARE
from icestake.stake.ports import DAY_S

LASTS_S = 4 * DAY_S  # from a reading. A crack that is too slow for a stake's alarm gains about 0.6 m at most
NEAR_CELLS = 0.75 * RANGE_CELLS  # the stakes so near a cell have the links that cross it


def read_stakes(moment: Moment, ground: Ground) -> list[tuple[float, float, float, float]]:
    """Each usable stake's x and y, since when over half of its links have been read, and by when most first were.

    A crew that has found its ground sound since then stands in for any earlier readings.
    """
    links, xy, usable = moment.survey.links, np.full_like(moment.places, np.nan), moment.stakes.stake[moment.usable]
    xy[usable] = moment.places[usable]
    ages_s = link_ages_s(links, xy, moment.t_s, moment.survey.range_m)
    live = np.flatnonzero(np.isfinite(ages_s))
    ends = np.append(links.a[live], links.b[live])
    stakes, starts, counts = np.unique(np.sort(ends), return_index=True, return_counts=True)

    def quantile(by_link: np.ndarray, share: float) -> np.ndarray:
        values = np.tile(by_link, 2)
        return values[np.lexsort((values, ends))][starts + (share * counts).astype(int)]

    read_s = np.floor(moment.t_s - quantile(ages_s[live], 0.5))
    first_s = np.ceil(quantile(links.t_s[links.offsets[live]], 1 - CROSSED_SHARE))
    for each in ground.found_sound:
        first_s[shapely.contains_xy(each.area, *xy[stakes].T) & (first_s <= each.t_s)] = -DAY_S
    return list(zip(*xy[stakes].round().T.tolist(), read_s.tolist(), first_s.tolist(), strict=True))


def is_lately_read(chart: Chart, t_s: float, stakes: np.ndarray, drift_m: float) -> np.ndarray:
    """The hedged cells among `stakes` whose readings are recent enough. The ice may have moved by `drift_m` since."""
    is_read, (rows, columns) = np.zeros(chart.until_s.shape, bool), np.nonzero(chart.hedged_until_s > t_s)
    if not (len(rows) and len(stakes)):
        return is_read
    middles = (np.column_stack([columns, rows]) + 0.5) * chart.cell_m + (chart.corner.real, chart.corner.imag)
    is_recent, near_m = stakes[:, 2] >= max(t_s - LASTS_S, chart.forgotten_s), NEAR_CELLS * chart.cell_m + drift_m
    if chart.forgotten_s > -np.inf:  # without readings from before the wipe, the office is as blind as the stakes
        is_recent &= stakes[:, 3] < chart.forgotten_s - BEFORE_S
    recent_m, stale_m = (KDTree(stakes[each, :2]).query(middles)[0] for each in (is_recent, ~is_recent))
    is_read[rows, columns] = (recent_m <= near_m) & (stale_m > near_m)
    return is_read
