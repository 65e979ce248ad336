from pathlib import Path

import click

from icestake.cli import _membership
from icestake.engines.host import client


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("hosts", metavar="INDEX...", nargs=-1, required=True, type=click.IntRange(0))
@_membership.switched_off
@_membership.timeout
def command(run: Path, hosts: tuple[int, ...], are_off: bool, timeout: float | None) -> None:
    """Tell a running cluster that these hosts are gone for good.

    RUN is the folder of a host that runs on this machine. Exits 0 once the others have the retired hosts' keys and
    copies. It is safe to interrupt and to repeat. Those hosts' stakes stay off, unless `icestake replace` gives
    their place to another machine.

    \b
    75  try again later: some other host does not answer, or has not finished;
        or these hosts had most of the votes on some keys: see `icestake unblock`
     2  refused, as a host is that still answers
    """
    done = client.retire(run, hosts, timeout, are_off)
    click.echo(f"Retired host {', '.join(map(str, sorted(set(hosts))))}. {done['living']:,} hosts go on.")
