from pathlib import Path

import click

from icestake.cli import _membership
from icestake.engines.host import client
from icestake.errors import UserError


@click.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("places", metavar="INDEX=HOST[:PORT]...", nargs=-1, required=True)
@click.option("--rack", default="", metavar="NAME", help="The new machines' rack. Needed if the hosts have racks.")
@_membership.switched_off
@_membership.timeout
def command(run: Path, places: tuple[str, ...], rack: str, are_off: bool, timeout: float | None) -> None:
    """Give dead or retired hosts' places to other machines.

    RUN is the folder of a host that runs on this machine. On each new machine, run the lost host's command, with the
    same hosts file, and add --address HOST[:PORT]. Exits 0 once they have joined. No other host is restarted. It is
    safe to interrupt and to repeat.

    \b
    75  try again later: a new machine, or some other host that is needed, does not answer
     2  refused, as a host is that still answers, or any without --switched-off
    """
    addresses: dict[int, str] = {}
    for place in places:
        index, _, address = place.partition("=")
        if not (index.isdecimal() and address):
            raise UserError(f"{place!r} is not a host's index and its new address, such as 3=spare9:7946")
        if addresses.setdefault(int(index), address) != address:
            raise UserError(f"host {index} is given two addresses")
    client.replace(run, addresses, rack, timeout, are_off)
    for host, address in sorted(addresses.items()):
        click.echo(f"Host {host} now runs at {address}.")
