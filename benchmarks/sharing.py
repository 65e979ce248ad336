"""What the survey, a handheld and the office each get when all want the same bytes.

    python -m benchmarks.sharing [NAMES] --seeds 1-3

Each survey has a storm from round 70 to 100, a gateway, and a handheld from round 30. The crowd has none of those.
"""

import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import click
import numpy as np

from benchmarks import gateways
from benchmarks.gateways import measures
from benchmarks.trial import parse_seeds
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import ROUND_S, storm_fault
from icestake.world.scenario import load_scenario

STAKES, ROUNDS = 100, 170
PAID = {"ranging": {"answer_bytes": 8}}
REAL_RADIO = PAID | {"radio": {"collisions": True, "max_frame_bytes": 128, "frame_overhead_bytes": 21}}
HARDWARE: dict[str, dict[str, object]] = {
    "mains": {},
    "real-radio": REAL_RADIO,
    "batteries": {"power": {}},
    "scarce": {"radio": {"budget_bytes_per_hour": 3600}},
    "crowd": PAID,
    "colliding-crowd": REAL_RADIO,
}


def made(name: str, seed: int) -> Survey:
    if name.endswith("crowd"):
        plain = survey(Layout(STAKES, 6, seed), 200, **HARDWARE[name])
        x, y = (plain.stakes.xy.mean(axis=0) + 0.18 * (plain.stakes.xy - plain.stakes.xy.mean(axis=0))).T
        return replace(plain, stakes=replace(plain.stakes, x=x, y=y))
    plain = survey(Layout(STAKES, 6, seed, storm=STAKES // 6), ROUNDS, fault=[storm_fault("silence", 70, 30)])
    x, y = plain.stakes.xy[~plain.stakes.in_group("storm")][0].tolist()
    team = {"handheld": [{"id": "team", "at_s": 30 * ROUND_S, "x": x + 5, "y": y}]}
    return gateways.with_gateways(replace(plain, settings=plain.settings | HARDWARE[name] | team), 1)


def measure(name: str, seed: int) -> str:
    with tempfile.TemporaryDirectory(prefix="icestake-sharing-") as scratch:
        scenario, run = load_scenario(made(name, seed).write(Path(scratch))), Path(scratch) / "run"
        usage = run_sim(scenario, run, 1)
        report = check_runs(run, central=False)
        figures = {
            "open": report.measures["open_share"],
            "usable": report.series["usable_share"][-1],
            "age 90%": np.quantile(report.run.record.table("estimates")["age_s"].to_numpy(), 0.9) / ROUND_S,
            "bytes/h": report.measures["bytes_per_stake_hour"],
            "CPU us": 1e6 * usage.cpu_s / usage.stake_rounds,
        }
        broken = [promise for promise, verdict in report.promises.items() if not verdict.holds]
        if shown := report.handhelds:
            waits_s = np.array(measures.alarm_waits_s(scenario, run)["alarms known"] or [0])
            figures |= {"handheld": shown["usable_nearby_shown"] / max(shown["usable_nearby"], 1)}
            figures |= {"in 60 rounds": np.mean(waits_s <= 60 * ROUND_S), "median rounds": np.median(waits_s) / ROUND_S}
            figures["readings in"] = measures.readings_in(run)
            broken += ["handhelds"] * (not shown["safe"])
    return f"{name} {seed}: " + ", ".join([*(f"{key} {value:.4g}" for key, value in figures.items()), *broken])


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(HARDWARE)))
@click.option("--seeds", default="1", show_default=True)
@click.option("--jobs", default=4, show_default=True)
def main(names: tuple[str, ...], seeds: str, jobs: int) -> None:
    runs = [(name, seed) for name in names or HARDWARE for seed in parse_seeds(seeds)]
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        for line in pool.map(measure, *zip(*runs, strict=True)):
            click.echo(line)


if __name__ == "__main__":
    main()
