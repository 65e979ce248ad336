"""Runs a built-in survey with teams and gateways added, and prints what they cost it.

\b
    python -m benchmarks.main_job --out runs/job --twin
    python -m benchmarks.main_job frostmark-field-small --teams 2 --gateways 1 --out runs/small

The handhelds stand far apart, and are switched on one after another from just before the first fault.
It exits with 1 if a promise other than `recovery` breaks, a handheld is unsafe, or any stake raises `moved`.
With `--twin`, it also does if the survey ends over two points less usable than it does without teams and gateways.
"""

import json
import random
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.gateways import with_gateways
from icestake.cores import cores
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin import sites
from icestake.world.builtin.scenarios import BUILT_IN, Survey
from icestake.world.scenario import load_scenario

MOST_COST = 0.02  # of the usable share, over the last rounds
LAST_ROUNDS = 10


def with_teams(plain: Survey, count: int) -> Survey:
    body = plain.stakes.xy[plain.stakes.in_group("body")]
    first_s = 0.9 * min((fault["start_s"] for fault in plain.settings.get("fault", ())), default=0)
    places = body[sites.spread(body, count, np.random.default_rng(plain.settings["seed"]))].round(1).tolist()
    times_s = np.linspace(first_s, (first_s + plain.settings["duration_s"]) / 2, count).round().tolist()
    teams = [
        {"id": f"team-{number}", "at_s": at_s, "x": x, "y": y}
        for number, (at_s, (x, y)) in enumerate(zip(times_s, places, strict=True), 1)
    ]
    return replace(plain, settings=plain.settings | {"handheld": teams})


def judged(survey: Survey, folder: Path, workers: int) -> dict[str, Any]:
    """Prints the check, and leaves it beside the record."""
    run_sim(load_scenario(survey.write(folder)), folder / "run", workers)
    report = check_runs(folder / "run", central=False, progress=True, workers=workers)
    (folder / "check.json").write_text(json.dumps(figures := report.to_json()))
    click.echo(f"{folder.name}\n{report.text()}\n")
    return figures


def usable_at_end(figures: dict[str, Any]) -> float:
    return float(np.mean(figures["series"]["usable_share"][-LAST_ROUNDS:]))


@click.command(help=__doc__)
@click.argument("name", type=click.Choice(list(BUILT_IN)), default="frostmark-field", metavar="[SCENARIO]")
@click.option("--out", type=click.Path(path_type=Path), required=True)
@click.option("--seed", type=int, help="Default: a fresh one.")
@click.option("--teams", type=click.IntRange(1), default=10)
@click.option("--gateways", type=click.IntRange(1), default=10)
@click.option("--twin", is_flag=True, help="Run the survey without teams and gateways too.")
@click.option("--workers", type=click.IntRange(1), default=cores())
def main(name: str, out: Path, seed: int | None, teams: int, gateways: int, twin: bool, workers: int) -> None:
    plain = BUILT_IN[name](random.randrange(10**6) if seed is None else seed)
    busy = judged(with_teams(with_gateways(plain, gateways), teams), out / "busy", workers)
    misses = [name for name, each in busy["promises"].items() if name != "recovery" and not each["holds"]]
    misses += ["an unsafe handheld"] * (not busy["handhelds"]["safe"])
    misses += ["a false `moved`"] * ("moved" in busy["measures"]["alarms"])
    click.echo(f"usable at the end: {usable_at_end(busy):.3f}")
    if twin:
        alone = usable_at_end(judged(plain, out / "twin", workers))
        click.echo(f"usable at the end, without teams and gateways: {alone:.3f}")
        misses += ["the usable share"] * (alone - usable_at_end(busy) > MOST_COST)
    click.echo(f"missed: {', '.join(misses) or 'nothing'}")
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
