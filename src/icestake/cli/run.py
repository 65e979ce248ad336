"""`icestake run`."""

import math
import signal
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click

if TYPE_CHECKING:
    from icestake.world.scenario import Scenario


@click.command("run")
@click.argument("scenario")
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="Folder for the record.")
@click.option(
    "--engine",
    type=click.Choice(["processes", "sim"]),
    default="processes",
    show_default=True,
    help="One OS process per stake, or a deterministic virtual clock.",
)
@click.option(
    "--speedup",
    type=click.FloatRange(0, math.inf, min_open=True, max_open=True),
    help="Simulated seconds per wall second, with processes.  [default: the fastest that the machine can hold]",
)
@click.option("--workers", type=click.IntRange(1), help="Processes of the sim engine.  [default: up to four a core]")
@click.option("--seed", type=int, help="Replaces the scenario's seed. It also draws a built-in scenario's layout.")
@click.option("--resume", is_flag=True, help="Go on with the run in --out, if it was stopped or killed.")
def command(
    scenario: str, out: Path, engine: str, speedup: float | None, workers: int | None, seed: int | None, resume: bool
) -> None:
    """Run a scenario, write its record and print the check.

    SCENARIO is a .toml file or a built-in name, such as demo or frostmark. The exit code is 0 if the run was
    completed; `icestake check` gives an exit code for the promises.
    """
    if speedup is not None and math.isnan(speedup):
        raise click.BadParameter("nan is not a speed", param_hint="--speedup")
    if engine == "sim" and speedup is not None:
        click.echo("--speedup has no effect on the sim engine, which runs as fast as it can.", err=True)
    if engine == "processes" and workers is not None:
        click.echo("--workers has no effect without --engine sim: each stake is a process.", err=True)

    from icestake import api
    from icestake.field.status import UNABLE, count_unable
    from icestake.world.scenario import load_scenario

    loaded = load_scenario(scenario, seed)
    click.echo(f"{scenario}: {len(loaded.stakes):,} stakes, {loaded.rounds:,} rounds, seed {loaded.seed}", err=True)
    if engine == "sim":
        _simulate(loaded, out, workers, resume)
    else:
        from icestake.engines.processes import run_processes
        from icestake.field.fitness import refuse_to_run

        refuse_to_run(loaded)
        run_processes(loaded, out, speedup, resume=resume)
    click.echo(api.check(out).text())
    if unable := count_unable([out]):
        click.echo(f"\n{unable:,} stakes {UNABLE}", err=True)


def _simulate(scenario: "Scenario", out: Path, workers: int | None, resume: bool) -> None:
    from icestake import api
    from icestake.engines.sim.stops import heeded_stops

    def stop(number: int, _: object) -> None:
        with suppress(OSError):  # the terminal may be gone
            click.echo(f"stopped; the record so far is in {out}. Add --resume to go on", err=True)
        raise SystemExit(128 + number)

    handlers = {each: signal.signal(each, stop) for each in heeded_stops()}
    try:
        api.simulate(scenario, out, workers=workers, resume=resume)
    finally:
        for each, handler in handlers.items():
            signal.signal(each, handler)
