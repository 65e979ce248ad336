"""Five fresh layouts of 2,000 stakes, two of them with GPS at random.

    python -m benchmarks.small --gps 6

A layout passes if every promise holds, it maps within 60 rounds, and its median error is at most 1 m.
"""

import secrets
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click

from benchmarks.trial import Trial, in_parallel, run_trial
from icestake.record.report import Report
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY

STAKES, ROUNDS = 2000, 120
MOST_ROUNDS_TO_MAP, MOST_ERROR_M = 60, 1.0
LAYOUTS: dict[str, dict[str, Any]] = {
    "spread": {},
    "spread, fast ice": {"speed_m_per_day": FAST_ICE_M_PER_DAY},
    "spread, a cluster": {"clusters": (150,)},
    "random": {"gps_pattern": "random"},
    "random again": {"gps_pattern": "random"},
}


def measure(report: Report, _: Path) -> dict[str, float]:
    return {
        "map": report.measures["rounds_to_map"] or float("inf"),
        "error_m": report.measures["final"]["median_error_m"],
        "usable": float(report.scores.usable[-1].mean()),
    }


def make_survey(name: str, seed: int, gps: int) -> Survey:
    layout = replace(Layout(STAKES, gps, seed + list(LAYOUTS).index(name)), **LAYOUTS[name])
    return survey(layout, ROUNDS, terrain=FAST_BOUND)


def run_layout(name: str, seed: int, gps: int) -> Trial:
    return run_trial(name, make_survey(name, seed, gps), measure=measure)


def passes(trial: Trial) -> bool:
    return not trial.broken and trial.figures["map"] <= MOST_ROUNDS_TO_MAP and trial.figures["error_m"] <= MOST_ERROR_M


@click.command(help=__doc__.splitlines()[0])
@click.option("--seed", type=int, default=lambda: secrets.randbelow(10**6), help="Of the first. Default: a fresh one.")
@click.option("--gps", type=click.IntRange(3), default=6, show_default=True, help="6 is frostmark's share.")
@click.option("--jobs", type=click.IntRange(1), default=5, show_default=True, help="Runs at a time.")
def main(seed: int, gps: int, jobs: int) -> None:
    click.echo(f"seed {seed}, {gps} GPS stakes")
    passed = 0
    for trial in in_parallel(partial(run_layout, seed=seed, gps=gps), list(LAYOUTS), jobs):
        click.echo(f"{trial.name:<18} {trial.summary()}")
        if figures := trial.figures:
            click.echo(f"{'':<19}rounds to map {figures['map']:.0f}, usable at the end {figures['usable']:.1%}")
        passed += passes(trial)
    click.echo(f"{passed} of {len(LAYOUTS)} pass")
    sys.exit(passed < len(LAYOUTS))


if __name__ == "__main__":
    main()
