"""python -m benchmarks.thousand: the steps of a run, each on the machine that it concerns."""

import json
import os
import signal
import socket
import subprocess
import sys
from dataclasses import asdict, replace
from pathlib import Path

import click

from benchmarks.thousand import watch
from benchmarks.thousand.site import ROUND_S, Deal, Site
from icestake.engines.host.client import CONTROL_FILE
from icestake.engines.host.idempotency.store import MEMORY
from icestake.world.builtin import scenarios

root_argument = click.argument("root", type=click.Path(path_type=Path, resolve_path=True))
notes_argument = click.argument("notes", type=click.Path(path_type=Path, resolve_path=True))


@click.group()
def main() -> None:
    """Run 1,000 hosts and spares on some machines, and say where the time went."""


@main.command()
@root_argument
@click.argument("machines", nargs=-1, required=True)
@click.option("--hosts", default=1000)
@click.option("--spares", default=48)
@click.option("--seed", default=111_453)
@click.option("--rounds", default=370)
@click.option("--storm", nargs=2, default=(120, 300), help="Its first round, and the first after it.")
@click.option("--start-at", required=True, type=float)
@click.option("--speedup", default=15.0)
def plan(
    root: Path,
    machines: list[str],
    hosts: int,
    spares: int,
    seed: int,
    rounds: int,
    storm: tuple[int, int],
    start_at: float,
    speedup: float,
) -> None:
    """On every machine: make the folder, and print lines for /etc/hosts. Fewer hosts get a smaller survey."""
    survey, stakes = scenarios.frostmark(seed), 20 * hosts
    if hosts != 1000:
        layout = replace(scenarios.FROSTMARK, seed=seed, stakes=stakes, gps=12, clusters=(), ridge=0, storm=stakes // 5)
        survey = replace(survey, stakes=scenarios.lay(layout))
    changes = {
        "duration_s": rounds * ROUND_S,
        "fault": [scenarios.storm_fault("silence", storm[0], storm[1] - storm[0])],
    }
    path = replace(survey, settings=survey.settings | changes).write(root / "survey")
    deal = Deal(str(path), hosts, len(machines), start_at, speedup, spares=spares, rounds=rounds, storm=storm)
    (root / "plan.json").write_text(json.dumps(asdict(deal)))
    (root / "hosts.txt").write_text((site := Site(root)).listing())
    ips = list(map(socket.gethostbyname, machines))
    click.echo("\n".join(f"{ips[line % len(ips)]} host{line}" for line in site.lines))
    os.sync()


@main.command()
@root_argument
@click.argument("rack", type=int)
@notes_argument
@click.option("--tunnel", default="", help="The name of a process that carries this machine's traffic.")
@click.option("--rebooted", "is_rebooted", is_flag=True, help="Clear what hosts left in this machine's memory.")
def start(root: Path, rack: int, notes: Path, tunnel: str, is_rebooted: bool) -> None:
    """Run a rack's hosts and clients, to the end of the survey. Run it again after a power cut."""
    site, book = Site(root), watch.Notes(notes, rack)
    book.add("launch")
    for path in MEMORY.glob("icestake-*") if is_rebooted else ():
        path.unlink()
    hosts = {line: site.launch(line, notes) for line in site.lines_of(rack)}
    with subprocess.Popen([sys.executable, "-m", "benchmarks.thousand", "clients", root, str(rack), notes]) as clients:
        watch.sample(site, hosts, book, tunnel)
        clients.kill()
    sum_up.callback(root, rack, notes)


@main.command(hidden=True)
@root_argument
@click.argument("rack", type=int)
@notes_argument
def clients(root: Path, rack: int, notes: Path) -> None:
    watch.Clients(Site(root), rack, watch.Notes(notes, rack)).run()


@main.command()
@root_argument
@click.argument("host", type=int)
@notes_argument
def kill(root: Path, host: int, notes: Path) -> None:
    """End one host for good, on its machine."""
    os.killpg(json.loads(((site := Site(root)).run(host) / CONTROL_FILE).read_bytes())["pid"], signal.SIGKILL)
    watch.Notes(notes, host % site.plan.racks).add("kill", line=host)


@main.command()
@root_argument
@click.argument("rack", type=int)
@notes_argument
def sum_up(root: Path, rack: int, notes: Path) -> None:
    """Note when this rack's stakes were usable. `start` ends with this, so only a lost rack needs it."""
    site, book = Site(root), watch.Notes(notes, rack)
    for line in filter(site.lives, site.lines_of(rack)):
        book.add("usable", **watch.usable_shares(site, line))


@main.command()
@root_argument
@notes_argument
@click.option("--cut", "racks", multiple=True, type=int, help="A rack that was cut off.")
@click.option("--cut-at", nargs=2, default=(0.0, 0.0), help="From when and until when, in Unix time.")
def figures(root: Path, notes: Path, racks: list[int], cut_at: tuple[float, float]) -> None:
    """Once all folders are copied into one, and all notes too: print the tables, and write ROOT/faults.toml."""
    from benchmarks.thousand.figures import Figures

    found = Figures(Site(root), notes, racks, cut_at)
    found.declare()
    click.echo("\n".join(found.lines()))


if __name__ == "__main__":
    main()
