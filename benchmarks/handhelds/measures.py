"""What the handhelds of a finished run knew: how much of the central map, and how soon of each hazard."""

from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from icestake.field.survey import Survey
from icestake.record.handhelds import read_handhelds
from icestake.record.run import Run
from icestake.world.conditions import NO_RADIO

FIRST_ROUNDS = 8
RINGS_M = (0, 250, 500)
HAZARD_M = 350.0
_STEP_M, _EVERY_ROUNDS = 17.0, 13  # neither divides the map's own cells or its bookings
Rows = list[dict[str, Any]]


def _row_by(rows: Rows, t_s: float) -> dict[str, Any] | None:
    return next((row for row in reversed(rows) if row["t_s"] <= t_s), None)


def _live_groups(run: Run, xy: np.ndarray, t_s: float) -> np.ndarray:
    """A label for each set of stakes that links join, or -1 for a stake that a handheld could not hear."""
    live = ~run.struck([*NO_RADIO, "partition"], t_s) & (run.scenario.stakes.planted_s <= t_s)
    pairs = KDTree(xy).query_pairs(run.scenario.map_range_m, output_type="ndarray")
    a, b = pairs[live[pairs].all(axis=1)].T
    groups = connected_components(coo_array((np.ones(len(a)), (a, b)), shape=(len(xy),) * 2), directed=False)[1]
    return np.where(live, groups, -1)


def coverage(run: Run, out: Path) -> dict[str, dict[str, np.ndarray]]:
    """For each handheld, `first` and `later`: the points of each ring that it shows as clear, and that it should."""
    scenario, rows, wanted = run.scenario, read_handhelds([out]), defaultdict(list)
    for table in scenario.handhelds:
        first_s = table.at_s + FIRST_ROUNDS * run.round_s
        wanted[first_s].append((table, "first"))
        for t_s in run.ends_s[::_EVERY_ROUNDS][run.ends_s[::_EVERY_ROUNDS] > first_s].tolist():
            wanted[t_s].append((table, "later"))
    axis = np.arange(-RINGS_M[-1], RINGS_M[-1], _STEP_M)
    disc = np.stack(np.meshgrid(axis, axis), -1).reshape(-1, 2)
    disc = disc[np.hypot(*disc.T) < RINGS_M[-1]]
    rings = np.digitize(np.hypot(*disc.T), RINGS_M[1:])
    found = {
        table.id: {when: np.zeros((2, len(RINGS_M) - 1)) for when in ("first", "later")} for table in scenario.handhelds
    }
    for moment in Survey([out]).moments(sorted(wanted)):
        central, xy = moment.ground([]).clear, scenario.ice.positions(moment.t_s)
        shapely.prepare(central)
        tree, groups = KDTree(xy), _live_groups(run, xy, moment.t_s)
        for table, when in wanted[moment.t_s]:
            points = disc + np.array([table.x, table.y])
            due = shapely.contains_xy(central, *points.T)
            beside = groups[tree.query_ball_point((table.x, table.y), scenario.map_range_m)]
            due[due] = np.isin(groups[tree.query(points[due])[1]], beside[beside >= 0])
            shown = np.zeros_like(due)
            if row := _row_by(rows.get(table.id, []), moment.t_s):
                clear = shapely.from_wkb(row["clear"])
                shapely.prepare(clear)
                shown[due] = shapely.contains_xy(clear, *points[due].T)
            found[table.id][when] += [np.bincount(rings[mask], minlength=len(RINGS_M) - 1) for mask in (shown, due)]
    return found


def hazard_rounds(run: Run, out: Path) -> list[float]:
    """From each first alarm of a hazard until a handheld about `HAZARD_M` off, and joined to it, shows it."""
    scenario, rows, first_s, found = run.scenario, read_handhelds([out]), {}, []
    for alarm in run.record.table("alarms").sort_by("t_s").to_pylist():
        if alarm["raised"] and alarm["kind"] in ("lost", "opening"):
            first_s.setdefault(alarm["about"], (alarm["t_s"], alarm["stake"]))
    for about, (t_s, raiser) in first_s.items():
        xy = scenario.ice.positions(t_s)
        place, groups = xy[scenario.stakes.index[about]], _live_groups(run, xy, t_s)
        for table in scenario.handhelds:
            beside = groups[np.hypot(*(xy - (table.x, table.y)).T) <= scenario.map_range_m]
            is_joined = groups[scenario.stakes.index[raiser]] in beside[beside >= 0]
            is_far = 0.7 * HAZARD_M <= np.hypot(table.x - place[0], table.y - place[1]) <= 1.3 * HAZARD_M
            if is_joined and is_far and table.at_s < t_s < run.ends_s[-1] - 20 * run.round_s:
                later = (row for row in rows[table.id] if row["t_s"] >= t_s)
                known = (row["t_s"] for row in later if shapely.intersects_xy(shapely.from_wkb(row["hazards"]), *place))
                found.append((next(known, np.inf) - t_s) / run.round_s)
    return found
