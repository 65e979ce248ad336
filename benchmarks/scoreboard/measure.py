"""Runs one scenario on whichever `icestake` is first on the path, and prints its figures as JSON.

    python measure.py SCENARIO WORKERS

It imports nothing else of the checkout, so that it can measure any commit.
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np
import shapely

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.check import check_runs
from icestake.record.estimates import ellipse_radius
from icestake.record.report import Report
from icestake.world.scenario import load_scenario

CLEAR_SAMPLES = 6  # the field tools' map is drawn at this many times, evenly spread
PLACED_REACH_M = 1000.0  # a wider region is the survey's box, which no error model sized
LAST_ROUNDS = 30


def need(report: Report) -> float:
    """The factor on all regions at which the worst round would be just 90% covered. Over 1 breaks `honest`."""
    run, worst = report.run, 0.0
    for t_s, now in zip(run.ends_s, run.record.snapshots(run.ends_s), strict=True):
        x, y = run.scenario.ice.positions(float(t_s), now.stake).T
        factors = np.where(now.reach_m < PLACED_REACH_M, np.inf, 0.0)
        np.fmin.at(factors, now.owner, ellipse_radius(now.ellipses, x[now.owner], y[now.owner]))
        if len(factors):
            worst = max(worst, float(np.quantile(factors, 0.9, method="inverted_cdf")))
    return worst


def clear_share(report: Report, out: Path) -> float:
    """The share of stakes that truly stand on the field tools' clear ground."""
    run = report.run
    rounds = np.unique(((np.arange(CLEAR_SAMPLES) + 0.5) * run.rounds / CLEAR_SAMPLES).astype(int))
    shares = []
    for moment in Survey([out]).moments(run.ends_s[rounds].tolist()):
        xy = run.scenario.ice.positions(moment.t_s)[run.scenario.stakes.planted_s <= moment.t_s]
        shares.append(shapely.contains_xy(moment.ground().clear, *xy.T).mean())
    return float(np.mean(shares))


def figures(report: Report, out: Path) -> dict[str, float]:
    """Those that the scenario does not allow, as without the truth or a handheld, are left out."""
    series, measures, usage = report.series, report.measures, json.loads((out / "usage.json").read_text())
    found = {
        "usable": series["usable_share"][-1],
        "to map": measures["rounds_to_map"] or np.inf,
        "reach m": series["median_reach_m"][-LAST_ROUNDS:].mean(),
        "bytes/h": measures["bytes_per_stake_hour"],
        "CPU us": 1e6 * usage["cpu_s"] / usage["stake_rounds"],
    }
    if reopen := measures["rounds_to_reopen"]:
        found["reopen"] = max(np.inf if rounds is None else rounds for rounds in reopen)
    if report.handhelds:
        found["handheld"] = report.handhelds["usable_nearby_shown"] / max(report.handhelds["usable_nearby"], 1)
    if report.run.has_truth:
        found |= {
            "open": measures["open_share"],
            "clear": clear_share(report, out),
            "need": need(report),
            "misled": series["misleading"].sum(),
            "error m": series["median_error_m"][-LAST_ROUNDS:].mean(),
        }
    return {name: float(value) for name, value in found.items()}


def measure(scenario: Path, workers: int = 1) -> dict[str, object]:
    with tempfile.TemporaryDirectory(prefix="icestake-scoreboard-") as scratch:
        out = Path(scratch) / "run"
        run_sim(load_scenario(scenario), out, workers)
        report = check_runs(out, central=False)
        broken = [name for name, verdict in report.promises.items() if not verdict.holds]
        if report.handhelds and not (report.handhelds["safe"] and report.handhelds["within_budget"]):
            broken.append("handhelds")
        return {"figures": figures(report, out), "broken": broken}


if __name__ == "__main__":
    print(json.dumps(measure(Path(sys.argv[1]), int(sys.argv[2]))))
