"""Runs one survey on whichever `icestake` is first on the path, and prints its figures as JSON.

python trial.py SURVEY SEED SIZE ROUNDS
"""

import json
import sys
import tempfile
from pathlib import Path

import numpy as np

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario

# name: stakes, GPS stakes, the rest of the layout, and the scenario's keys
SURVEYS = {
    "even": (800, 5, {}, {}),
    "sparse": (500, 5, {"neighbours": 8, "gps_pattern": "random"}, {}),
    "fast": (
        600,
        6,
        {"speed_m_per_day": 14.0, "gps_pattern": "random", "clusters": (60,), "cluster_neighbours": 40},
        {"terrain": {"max_speed_m_per_day": 25.0}},
    ),
    "rough": (
        500,
        6,
        {"speed_m_per_day": 2.5, "gps_pattern": "tracks"},
        {"ranging": {"nlos_share": 0.15}, "radio": {"loss": 0.2, "edge_loss": 0.45}},
    ),
}
LAST_ROUNDS = 30


def measure(name: str, seed: int, size: float, rounds: int) -> dict[str, object]:
    stakes, gps, shape, settings = SURVEYS[name]
    made = survey(Layout(round(size * stakes), round(size**0.5 * gps), seed, **shape), rounds, **settings)
    with tempfile.TemporaryDirectory(prefix="icestake-tradeoff-") as folder:
        usage = run_sim(load_scenario(made.write(folder)), Path(folder) / "run", workers=1)
        report = check_runs(Path(folder) / "run", central=False)
        series, measures = report.series, report.measures
    per_hour = series["bytes"] / series["stakes"] * 60
    return {
        "open share": measures["open_share"],
        "rounds to map": measures["rounds_to_map"],
        "error in round 20 (m)": series["median_error_m"][19],
        "error (m)": series["median_error_m"][-LAST_ROUNDS:].mean(),
        "reach (m)": series["median_reach_m"][-LAST_ROUNDS:].mean(),
        "worst coverage (%)": 100 * measures["worst_coverage"],
        "most misleading": measures["most_misleading"],
        "bytes in the first 20 rounds": per_hour[:20].sum() / 60,
        "bytes an hour": per_hour[-2 * LAST_ROUNDS :].mean(),
        "CPU (us a stake-round)": 1e6 * usage.stake_cpu_s / usage.stake_rounds,
    }


if __name__ == "__main__":
    figures = measure(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4]))
    print(json.dumps(figures, default=np.generic.item))
