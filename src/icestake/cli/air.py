"""`icestake air`."""

import math
import signal
from contextlib import suppress
from pathlib import Path

import click


@click.command()
@click.argument("scenario")
@click.option(
    "--out",
    default="air",
    show_default=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="A folder for the files of the stakes and handhelds.",
)
@click.option("--speedup", type=click.FloatRange(1, 1000), help="Survey seconds per wall second.  [default: 1]")
@click.option("--seed", type=int, help="Replaces the scenario's seed.")
def command(scenario: str, out: Path, speedup: float | None, seed: int | None) -> None:
    """Serve a scenario's radios and receivers to real `stake` and `handheld` processes on this machine.

    It writes their files, and serves until the scenario ends. Run again on the same folder, it carries on.
    """
    from icestake.fleet.rehearsal import rehearse
    from icestake.world.scenario import load_scenario

    if speedup is not None and math.isnan(speedup):
        raise click.BadParameter("nan is not a speed", param_hint="--speedup")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        rehearse(load_scenario(scenario, seed), out, speedup, click.echo)
