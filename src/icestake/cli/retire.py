from pathlib import Path

import click

from icestake.engines.host import client


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("hosts", metavar="INDEX...", nargs=-1, required=True, type=click.IntRange(0))
@click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait.  [default: 300]",
)
def command(run: Path, hosts: tuple[int, ...], timeout: float | None) -> None:
    """Tell a running cluster that these hosts are gone for good.

    RUN is the folder of a host that runs on this machine. Exits 0 once the others have the retired hosts' keys and
    copies. It is safe to interrupt and to repeat, but cannot be undone: those hosts' stakes never run again. To keep
    them, run the lost host's command on another machine instead.

    \b
    75  try again later: some other host does not answer, or has not finished
     2  refused, as a host is that still answers
    """
    done = client.retire(run, hosts, timeout)
    click.echo(f"Retired host {', '.join(map(str, sorted(set(hosts))))}. {done['living']:,} hosts go on.")
