"""`icestake writeoff`"""

from pathlib import Path

import click

from icestake.cli._field import progress, runs_argument


@click.command()
@runs_argument
@click.option("--stake", "stakes", required=True, multiple=True, metavar="ID", help="May be given several times.")
@click.option("--note", required=True, help="Who saw it, and what they found.")
@click.option("--at", required=True, metavar="TIME", help="When the crew was there, as 10d, -3h, a date, or now.")
def command(runs: tuple[Path, ...], stakes: tuple[str, ...], note: str, at: str) -> None:
    """Write off a dead stake that a crew found on sound ice, or that was never planted.

    Its own bar ends for good, and no briefing sends a crew to it. If it fell in, use `hazard` instead.
    """
    from icestake.api import open_run

    run = open_run(runs)
    with progress(run.survey, 1) as step:
        step("finding dead stakes")
        name = run.write_off(stakes, note, at)
    click.echo(
        f"Wrote off {len({*stakes}):,}. Any other bar there stays, and a stake that is heard again counts again."
    )
    click.echo(f"To take it back, give `icestake inspect` the same folders and only --withdraw {name}.")
