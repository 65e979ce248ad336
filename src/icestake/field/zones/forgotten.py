"""Neighbours that have both lost their disks, or may be on old ones. Only the office's readings can show a gap there.

See journal/office/a-wiped-districts-gap-was-clear.md.
"""

from collections.abc import Sequence

import numpy as np
import shapely

from icestake.field.ground import Inspection
from icestake.field.links.histories import Histories
from icestake.field.links.stepped import Suspects
from icestake.field.zones.bars import Bar, link_bars
from icestake.field.zones.broken_links import are_bridged
from icestake.field.zones.trail import Trail
from icestake.field.zones.vouched import neighbours_among

BEFORE_S = 300.0  # a reading is surely from before a wipe, whose time is rounded and by another clock


def forgotten_bars(
    wipes: tuple[np.ndarray, np.ndarray],
    planted_s: np.ndarray,
    links: Histories,
    trail: Trail,
    t_s: float,
    inspected: Sequence[Inspection],
) -> list[Bar]:
    """Between such stakes, unless a short chain of links was read both before their first wipe and since their last.

    `wipes` are the stakes and their times. A crew's word since then stands in for those readings, however old it is.
    """
    xy, wipes_s = trail.last_places(), dict[int, list[float]]()
    for stake, wiped_s in zip(*(each.tolist() for each in wipes), strict=True):
        wipes_s.setdefault(stake, []).append(wiped_s)
    wiped = np.unique(wipes[0])
    pairs = wiped[neighbours_among(xy[wiped], trail.range_m)]
    first_s, last_s = np.empty((2, len(pairs)))
    for row, (a, b) in enumerate(pairs.tolist()):
        times_s, met_s = wipes_s[a] + wipes_s[b], max(planted_s[a], planted_s[b])
        first_s[row], last_s[row] = min((each for each in times_s if each > met_s), default=np.inf), max(times_s)
    is_blind = np.isfinite(first_s)
    for each in inspected:
        is_blind &= ~((last_s <= each.t_s) & shapely.covers(each.area, shapely.linestrings(xy[pairs])))
    is_blind[is_blind] = ~are_bridged(pairs[is_blind], links, t_s, first_s[is_blind] - BEFORE_S, last_s[is_blind])
    suspects = Suspects(np.arange(is_blind.sum()), first_s[is_blind], last_s[is_blind])
    bars = link_bars(suspects, Histories.unread(*pairs[is_blind].T), trail, shapely.Polygon())
    return [Bar(each.area, each.since_s, shows_a_gap=False) for each in bars]
