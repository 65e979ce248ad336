import time
from pathlib import Path

import click

from icestake.files import STARTING_FILE, marked


@click.command()
@click.argument("scenario")
@click.option("--out", required=True, type=click.Path(path_type=Path), metavar="RUN", help="This machine's run folder.")
@click.option(
    "--hosts",
    required=True,
    type=click.Path(path_type=Path),
    metavar="FILE",
    help="One host[:port] a line. rack=NAME, weight=N and spare may follow.",
)
@click.option("--index", required=True, type=int, metavar="I", help="This machine's place in FILE, from 0.")
@click.option("--start-at", required=True, type=float, metavar="UNIXTIME", help="When simulated time is 0.")
@click.option("--speedup", required=True, type=float, metavar="X", help="Simulated seconds a wall second.")
@click.option(
    "--data", type=click.Path(path_type=Path), metavar="DIR", help="Where the stakes' disks go.  [default: in RUN]"
)
@click.option(
    "--secret",
    type=click.Path(path_type=Path),
    metavar="FILE",
    help="Signs packets. The same on all hosts, and needed beyond loopback.",
)
@click.option("--insecure", is_flag=True, help="Run without --secret, and trust whoever can reach this host.")
@click.option(
    "--address",
    metavar="HOST[:PORT]",
    help="This machine's, if it takes the listed one's place: see `icestake replace`.",
)
@click.option("--planted", is_flag=True, help="For a first launch that is late: these stakes have never run.")
@click.option("--seed", type=int, help="Replaces the scenario's seed.")
def command(
    scenario: str,
    out: Path,
    hosts: Path,
    index: int,
    start_at: float,
    speedup: float,
    data: Path | None,
    secret: Path | None,
    insecure: bool,
    address: str | None,
    planted: bool,
    seed: int | None,
) -> None:
    """Run one machine's share of the stakes.

    Start it on every machine with the same SCENARIO, FILE, --start-at and --speedup. Run it again after a crash, with
    or without its disk, and it rejoins the run in progress.

    A machine whose line says `spare` runs no stakes until it takes over those of a host that has fallen silent.
    """
    launched_at = time.time()

    with marked(out, STARTING_FILE):  # or a client would be told that this is no run, and give up its reading
        from icestake.engines.host.addresses import parse_address, read_listing
        from icestake.engines.processes import refuse_other_scale, run_host
        from icestake.field.fitness import refuse_to_run
        from icestake.world.run_folder import SCENARIO_FOLDER, load_to_rejoin

        addresses, spares = read_listing(hosts)
        own = None if address is None else parse_address([address], "--address")
        loaded = load_to_rejoin(scenario, seed, out)
        if not (out / SCENARIO_FOLDER).exists():
            refuse_to_run(loaded)
        if len(addresses) > 1:
            refuse_other_scale(scenario, seed, loaded)
        run_host(
            loaded,
            out,
            addresses,
            index,
            start_at,
            speedup,
            data,
            launched_at,
            secret=secret,
            address=own,
            insecure=insecure,
            spares=spares,
            is_planted=planted,
        )
    click.echo(f"Host {index} has finished. Give {out} to `icestake check` with the other hosts' folders.")
