"""Whether a recorded hazard's ice stays inside the ground that it closes, and how much ground that is."""

import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import shapely

import icestake
from benchmarks.survey_work.seasons import WITNESSES, ice_at
from icestake.stake.ports import DAY_S
from icestake.world.scenario import Scenario

AGES_DAYS = 1, 10, 30
_FIX_SIGMA_M = 1.5  # on each axis, of the crew's receiver


def judge(scenario: Scenario, run: Path) -> list[dict[str, float]]:
    """A hole is marked at each witness, on a random day or at the planting. A row for each hole and age."""
    rng, rows = np.random.default_rng(scenario.seed), []
    witnesses = np.flatnonzero(scenario.stakes.in_group(WITNESSES))
    times_s = 0.0, round(rng.uniform(1, scenario.duration_s / DAY_S - AGES_DAYS[-1]) * DAY_S)
    for seen_s, own in zip(times_s, np.split(rng.permutation(witnesses), [len(witnesses) // 4]), strict=True):
        with TemporaryDirectory() as folder:
            opened = icestake.open_run(shutil.copytree(run, Path(folder) / "run"))
            marks = ice_at(scenario, seen_s)[own] + rng.normal(0, _FIX_SIGMA_M, (len(own), 2))
            names = [opened.record_hazard(tuple(xy), "a hole", seen_s) for xy in marks]
            for days in AGES_DAYS:
                now = opened.at(seen_s + days * DAY_S)
                closed, holes = {each.name: each.area for each in now.hazards}, ice_at(scenario, now.t_s)[own]
                for name, mark, hole in zip(names, shapely.points(marks), shapely.points(holes), strict=True):
                    spare_m = closed[name].boundary.distance(hole) * (1 if closed[name].contains(hole) else -1)
                    radius_m = np.sqrt(closed[name].area / np.pi)
                    rows.append({"days": days, "spare_m": spare_m, "radius_m": radius_m, "gone_m": mark.distance(hole)})
    return rows


def table(rows: list[dict[str, float]]) -> str:
    lines = ["days  holes  inside  least spare m  drift m: median  radius m: median  nine in ten"]
    for days in AGES_DAYS:
        spare_m, radius_m, gone_m = (
            np.array([row[name] for row in rows if row["days"] == days]) for name in ("spare_m", "radius_m", "gone_m")
        )
        lines.append(
            f"{days:4} {len(spare_m):6} {(spare_m > 0).sum():7} {spare_m.min():14.1f} {np.median(gone_m):16.1f} "
            f"{np.median(radius_m):17.1f} {np.quantile(radius_m, 0.9):12.1f}"
        )
    return "\n".join(lines)
