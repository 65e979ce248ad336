"""Runs one fresh layout under byte budgets from 900 to 9,000 an hour, and plots error, reach and coverage."""

import secrets
from functools import partial
from pathlib import Path

import click
import numpy as np
from matplotlib.figure import Figure

from benchmarks.peers.compare import show, show_header
from benchmarks.trial import Trial, in_parallel, run_trial
from icestake.record.central import central_bound
from icestake.record.report import Report
from icestake.world.builtin import Layout, survey

BUDGETS = (900, 1350, 2000, 3000, 4500, 6500, 9000)
COLUMNS = {
    "error_m": ("median error (m)", ".2f"),
    "reach_m": ("median reach (m)", ".2f"),
    "worst_coverage": ("worst coverage", ".1%"),
    "open_share": ("open share", ".1%"),
    "rounds_to_map": ("rounds to map", ".0f"),
    "bytes_per_stake_hour": ("bytes sent an hour", ",.0f"),
}


def figures_of(report: Report, _: Path) -> dict[str, float]:
    """NaN for what was never reached."""
    scenario, measures = report.run.scenario, report.measures
    bound_m = central_bound(scenario, scenario.duration_s).medians_m()
    measures |= {"error_m": measures["final"]["median_error_m"], "reach_m": measures["final"]["median_reach_m"]}
    figures = {name: np.nan if measures[name] is None else measures[name] for name in COLUMNS}
    return figures | {"central_error_m": bound_m[0], "central_reach_m": bound_m[1]}


def try_budget(layout: Layout, rounds: int, budget: int) -> Trial:
    return run_trial(str(budget), survey(layout, rounds, radio={"budget_bytes_per_hour": budget}), measure=figures_of)


def plot(trials: list[Trial], title: str, path: Path) -> None:
    figure = Figure(figsize=(10, 4), layout="constrained")
    metres, shares = figure.subplots(1, 2, sharex=True)
    budgets = [int(trial.name) for trial in trials]
    for axes, names in ((metres, ("error_m", "reach_m")), (shares, ("worst_coverage", "open_share"))):
        for name in names:
            (line,) = axes.plot(budgets, [trial.figures[name] for trial in trials], "o-", label=COLUMNS[name][0])
            if bound_m := trials[0].figures.get(f"central_{name}"):
                axes.axhline(bound_m, color=line.get_color(), linestyle=":", label="its central bound")
        axes.set(xscale="log", xlabel="budget (bytes an hour)")
        axes.set_xticks(budgets, [f"{budget:,}" for budget in budgets])
        axes.set_xticks([], minor=True)
        axes.grid(alpha=0.3)
    shares.axhline(0.9, color="grey", linestyle=":", label="least coverage promised")
    metres.set(yscale="log", ylabel="at the last round (m)")
    shares.set(ylim=(-0.02, 1.02), ylabel="share")
    metres.legend()
    shares.legend()
    figure.suptitle(title)
    figure.savefig(path, dpi=110)


@click.command(help=__doc__)
@click.option("--stakes", type=click.IntRange(50), default=2000, show_default=True)
@click.option("--rounds", type=click.IntRange(1), default=240, show_default=True)
@click.option("--seed", type=int, default=lambda: secrets.randbelow(10**6), help="[default: a fresh one]")
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True)
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), default="budget-sweep.png", show_default=True)
def main(stakes: int, rounds: int, seed: int, jobs: int, out: Path) -> None:
    title = f"{stakes:,} stakes, {rounds} rounds, ice at 1 m/day, seed {seed}"
    click.echo(title)
    show_header("budget", *(label for label, _ in COLUMNS.values()), "promises")
    trials = []
    for trial in in_parallel(partial(try_budget, Layout(stakes, seed=seed), rounds), BUDGETS, jobs):
        if trial.check is None:
            raise click.ClickException(f"the run with a budget of {trial.name} failed:\n{trial.failure}")
        cells = (f"{trial.figures[name]:{form}}".replace("nan", "none") for name, (_, form) in COLUMNS.items())
        show(trial.name, *cells, f"broken: {', '.join(trial.broken)}" if trial.broken else "hold")
        trials.append(trial)
    plot(trials, title, out)


if __name__ == "__main__":
    main()
