"""python -m benchmarks.racks: the steps of a run, each on the machine that it concerns."""

import socket
import time
from pathlib import Path

import click

from benchmarks.racks.site import Plan, Site

root_argument = click.argument("root", type=click.Path(path_type=Path, resolve_path=True))


@click.group()
def main() -> None:
    """Run many hosts on few machines, and judge the run."""


@main.command()
@root_argument
@click.argument("machines", nargs=-1, required=True)
@click.option("--spare", required=True, help="The machine that takes a lost one's place.")
@click.option("--scenario", default="frostmark", help="A built-in one.")
@click.option("--seed", default=1)
@click.option("--hosts", default=1000)
@click.option("--start-at", required=True, type=float)
@click.option("--speedup", default=20.0)
def plan(
    root: Path, machines: list[str], spare: str, scenario: str, seed: int, hosts: int, start_at: float, speedup: float
) -> None:
    """On every machine: make the folder, and print the lines for /etc/hosts that give each host a name."""
    from icestake.world import builtin

    path = builtin.write(scenario, root / "survey", seed)
    site = Site(root, Plan(str(path), hosts, len(machines), start_at, speedup))
    *ips, spare_ip = map(socket.gethostbyname, (*machines, spare))
    for host in range(hosts):
        click.echo(f"{ips[site.rack_of(host)]} {site.name(host)}\n{spare_ip} {site.name(host, True)}")


@main.command()
@root_argument
@click.argument("rack", type=int)
@click.option("--spare", is_flag=True, help="This is the spare machine, and the rack was lost.")
def start(root: Path, rack: int, spare: bool) -> None:
    """Run a rack's hosts and their clients, to the end of the survey. Run it again after a power cut."""
    hosts = (site := Site(root)).start(rack, spare)
    from benchmarks.racks.load import Load

    while site.survey_s() < 0 or not site.open_runs():
        time.sleep(1)
    with Load(site, collects=rack == 0) as load:
        load.wait()
    raise SystemExit(any([host.wait() for host in hosts]))


@main.command()
@root_argument
@click.argument("rack", type=int)
def replace(root: Path, rack: int) -> None:
    """On the first machine: give a lost rack's places to the spare machine."""
    Site(root).replace(rack, through=0)


@main.command()
@root_argument
@click.argument("kind", type=click.Choice(["crash", "partition"]))
@click.argument("racks", nargs=-1, required=True, type=int)
@click.option("--from", "began", required=True, type=float, help="Unix time.")
@click.option("--until", type=float, help="Leave it out for a rack that was lost and replaced.")
def declare(root: Path, kind: str, racks: list[int], began: float, until: float | None) -> None:
    """Once all the machines' folders are copied into one: note a fault."""
    Site(root).declare(kind, racks, began, until)


@main.command()
@root_argument
def judge(root: Path) -> None:
    """Exit with 0 only if `icestake check` and the audit find nothing broken, in the record or the clients' calls."""
    from benchmarks.racks.verdict import judge_site

    found = judge_site(Site(root))
    click.echo("\n".join(found.lines()))
    raise SystemExit(bool(found.counts))


@main.command()
@root_argument
@click.option("--hosts", default=200)
@click.option("--racks", default=8, type=click.IntRange(5))
@click.option("--seed", default=1)
@click.option("--speedup", default=10.0)
@click.option("--lead", default=300.0, help="Seconds for the hosts to load.")
@click.pass_context
def rehearse(
    context: click.Context, root: Path, hosts: int, racks: int, seed: int, speedup: float, lead: float
) -> None:
    """Do all of that on this machine, with the 400 stakes of `demo`."""
    from benchmarks.racks import rehearsal

    scenario = rehearsal.write_scenario(root / "survey", seed)
    rehearsal.rehearse(Site(root, Plan(str(scenario), hosts, racks, time.time() + lead, speedup, on_loopback=True)))
    context.invoke(judge, root=root)


if __name__ == "__main__":
    main()
