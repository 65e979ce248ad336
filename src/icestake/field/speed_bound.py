"""How fast bars may ride: at the stated bound, unless stakes have said that the ice outruns it."""

import math
from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow.compute as pc
from scipy.spatial import cKDTree

from icestake.field.crevasses.detect import places_of
from icestake.field.past import Past
from icestake.stake.gnss.speedometer import MARGIN
from icestake.stake.ports import DAY_S, DataSheet

_WITNESSES = 5  # the median of so many stakes counts, since a receiver that drifts raises the alarm too
_SPAN_S = DAY_S / 3  # and that of three such spans, since a crew's move is no speed
_STEP = 1.25  # the bound rises by such factors, since each change voids the work that was kept


def with_raised_bound(sheet: DataSheet, past: Past, latest_s: float, range_m: float) -> DataSheet:
    """The sheet that should have been stated. It holds for the whole record, as the alarm comes after the speed."""
    alarms = past.record.table("alarms").filter(pc.field("kind") == "speed").sort_by("t_s")
    if not len(alarms):
        return sheet
    stake, t_s, is_raised = past.record.places(alarms["stake"]), alarms["t_s"].to_numpy(), alarms["raised"].to_numpy()
    fastest = stated = sheet.terrain.max_speed_m_per_day
    for end_s in [*np.arange((t_s[0] // DAY_S + 1) * DAY_S, latest_s, DAY_S).tolist(), latest_s]:
        first, stop = t_s.searchsorted([end_s - DAY_S, end_s], side="right")
        stood = dict(zip(stake[:first].tolist(), is_raised[:first], strict=True))
        if alarmed := sorted({*filter(stood.get, stood), *stake[first:stop].tolist()}):
            measure = partial(_fastest_m_per_day, past, end_s, alarmed, range_m)
            fastest = max(fastest, past.kept.value("speeds", end_s, (past.mark(end_s), alarmed), measure))
    if fastest == stated:
        return sheet
    raised = _STEP ** math.ceil(math.log(MARGIN * fastest, _STEP))
    return replace(sheet, terrain=replace(sheet.terrain, max_speed_m_per_day=raised))


def _fastest_m_per_day(past: Past, end_s: float, alarmed: list[int], range_m: float) -> float:
    """Round these stakes, in the day up to then. It goes by their places: their velocities believe the stated bound."""
    span_s, fastest = min(_SPAN_S, end_s / 4), 0.0
    xy = np.array([places_of(past.snapshot(end_s - back * span_s), range_m, DAY_S) for back in range(5, -1, -1)])
    for first in range(3):
        gone_m = np.median(np.diff(xy[first : first + 4], axis=0), axis=0)
        seen = np.flatnonzero(np.isfinite(gone_m[:, 0]))
        if len(own := np.intersect1d(alarmed, seen)):
            near = cKDTree(xy[first, seen]).query(xy[first, own], range(1, min(_WITNESSES, len(seen)) + 1))[1]
            fastest = max(fastest, float(np.hypot(*np.median(gone_m[seen[near]], axis=1).T).max()) * DAY_S / span_s)
    return fastest
