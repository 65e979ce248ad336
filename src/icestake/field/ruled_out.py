"""Where the office's readings rule a gap out. A handheld needs that for ground that is clear but for its history.

See journal/handhelds/the-office-reopens-rough-ice.md.
"""

import numpy as np
from scipy.spatial import KDTree

from icestake.field.links.reading_age import link_ages_s
from icestake.field.survey import Moment
from icestake.stake.hazard_map.grid import RANGE_CELLS, Chart
from icestake.stake.ports import DAY_S

LASTS_S = 4 * DAY_S  # from a reading. A crack that is too slow for a stake's alarm gains about 0.6 m at most
NEAR_CELLS = 0.75 * RANGE_CELLS  # the stakes so near a cell have the links that cross it


def read_stakes(moment: Moment) -> list[tuple[float, float, float]]:
    """Each usable stake's x and y, and the time since which over half of its links have been read."""
    links, xy, usable = moment.survey.links, np.full_like(moment.places, np.nan), moment.stakes.stake[moment.usable]
    xy[usable] = moment.places[usable]
    ages_s = np.tile(link_ages_s(links, xy, moment.t_s, moment.survey.range_m), 2)
    ends, ages_s = np.append(links.a, links.b)[np.isfinite(ages_s)], ages_s[np.isfinite(ages_s)]
    order = np.lexsort((ages_s, ends))
    stakes, firsts, counts = np.unique(ends[order], return_index=True, return_counts=True)
    read_s = np.floor(moment.t_s - ages_s[order][firsts + counts // 2])
    return list(zip(*xy[stakes].round().T.tolist(), read_s.tolist(), strict=True))


def is_lately_read(chart: Chart, t_s: float, stakes: np.ndarray, drift_m: float) -> np.ndarray:
    """The hedged cells among `stakes` whose readings are recent enough. The ice may have moved by `drift_m` since."""
    is_read, (rows, columns) = np.zeros(chart.until_s.shape, bool), np.nonzero(chart.hedged_until_s > t_s)
    if not (len(rows) and len(stakes)):
        return is_read
    middles = (np.column_stack([columns, rows]) + 0.5) * chart.cell_m + (chart.corner.real, chart.corner.imag)
    is_recent, near_m = stakes[:, 2] >= max(t_s - LASTS_S, chart.forgotten_s), NEAR_CELLS * chart.cell_m + drift_m
    recent_m, stale_m = (KDTree(stakes[each, :2]).query(middles)[0] for each in (is_recent, ~is_recent))
    is_read[rows, columns] = (recent_m <= near_m) & (stale_m > near_m)
    return is_read
