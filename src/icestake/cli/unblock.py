from pathlib import Path

import click

from icestake.cli import _membership
from icestake.engines.host import client


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@_membership.timeout
def command(run: Path, timeout: float | None) -> None:
    """Let a cluster grant new keys again after several of its hosts lost their disks together.

    Those disks may have had the only record of some keys. So may hosts that were retired together, and hosts that were
    first launched well after --start-at look the same. This accepts that such a key is free again, so tell the crews
    not to reuse any. RUN is the folder of a host that runs on this machine. It is safe to repeat.

    \b
    75  try again later: some host does not answer; start, replace or retire it
    """
    client.unblock(run, timeout)
    click.echo("Every host votes on new keys.")
