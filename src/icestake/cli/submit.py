from pathlib import Path

import click

from icestake.engines.host import client


# Unknown options are taken as arguments, so that a negative range, which real radios give, needs no `--`.
@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("a")
@click.argument("b")
@click.argument("range_m", type=float)
@click.option(
    "--reading", required=True, metavar="KEY", help="The reading's id. The same KEY again is the same reading."
)
@click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait.  [default: 20 s or 40 rounds, whichever is longer]",
)
def command(run: Path, a: str, b: str, range_m: float, reading: str, timeout: float | None) -> None:
    """Hand running stake A a range to B, in metres.

    Exits 0 only once the reading is on the disks of both stakes, and with several machines on two machines. After a
    timeout it may still get there: submit the same KEY again to find out. A KEY that names another reading is refused.
    """
    client.submit(run, a, b, range_m, reading, timeout)
    click.echo(f"acknowledged {reading}")
