from pathlib import Path

import click

from icestake.engines.host import client


# Unknown options are taken as arguments, so that a slightly negative range, which radios give, needs no `--`.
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

    Exits 0 only once the reading is on the disks of both stakes, and copied to two other machines, or to one if
    no more have answered for 10 s. If the hosts have two racks, a copy must be in another.

    \b
    75  try again later, with the same KEY: time ran out, and the reading may still get there
     3  collect first: one of the stakes holds all the uncollected readings that it can protect;
        this call stored nothing, but an earlier one that exited with 75 still may
     2  refused, as an impossible range is, or a KEY that names another reading
    """
    client.submit(run, a, b, range_m, reading, timeout)
    click.echo(f"acknowledged {reading}")
