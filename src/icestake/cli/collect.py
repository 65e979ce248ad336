from pathlib import Path

import click

from icestake.engines.host import client
from icestake.errors import LaterError


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait.  [default: 300]",
)
def command(run: Path, timeout: float | None) -> None:
    """Collect the readings of every running stake, so that they can take more.

    Each host syncs what its stakes have gained since their last collection in its own RUN/collected/, and only then
    tells them. It is safe to interrupt and to repeat. Exits 75 if some running stake or some host was not reached.
    """
    done = client.collect(run, timeout)
    absent = f"; {done['absent']:,} stakes are not running" if done["absent"] else ""
    click.echo(f"Collected {done['readings']:,} readings from {done['stakes']:,} stakes{absent}.")
    misses = [f"{done['failed']:,} stakes were not collected from (see host.log)"] if done["failed"] else []
    if done["unreached"]:
        misses.append(f"{done['unreached']:,} hosts do not answer ({', '.join(map(str, done['first_unreached']))})")
    if misses:
        advice = ", or `icestake retire` hosts that are gone for good" if done["unreached"] else ""
        raise LaterError(f"{' and '.join(misses)}; try again later{advice}")
