"""python -m benchmarks.fleet: the steps of a run, each on the machine that it concerns."""

import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import click

from benchmarks.fleet.site import Fleet, FleetPlan

root_argument = click.argument("root", type=click.Path(path_type=Path, resolve_path=True))
notes_argument = click.argument("notes", type=click.Path(path_type=Path, resolve_path=True))
PARTS = "figures", "commands", "audit"


@click.group()
def main() -> None:
    """Run a host on each of many machines, with spares, and judge the run."""


@main.command()
@root_argument
@click.argument("machines", nargs=-1, required=True)
@click.option("--spares", required=True, type=int, help="How many of the last machines are.")
@click.option("--racks", default=8)
@click.option("--scenario", default="frostmark", help="A built-in one.")
@click.option("--seed", default=1)
@click.option("--start-at", required=True, type=float)
@click.option("--speedup", default=24.0)
def plan(
    root: Path, machines: list[str], spares: int, racks: int, scenario: str, seed: int, start_at: float, speedup: float
) -> None:
    """On every machine: make the folder. Then put one `secret` file in each."""
    from icestake.world import builtin

    path = builtin.write(scenario, root / "survey", seed)
    Fleet(root, FleetPlan(str(path), len(machines) - spares, racks, start_at, speedup, machines=machines))
    os.sync()


@main.command()
@root_argument
@click.argument("machine", type=int)
@notes_argument
@click.option("--submitters", default=3)
def start(root: Path, machine: int, notes: Path, submitters: int) -> None:
    """Run a machine's host or spare, and its clients, to the end of the survey. Run it again after a power cut."""
    from benchmarks.fleet.watch import pulse

    pulse(notes, machine)
    host = (fleet := Fleet(root, machine=machine)).launch()
    watcher = subprocess.Popen([sys.executable, "-m", "benchmarks.fleet", "watch", root, str(machine), notes])
    from benchmarks.racks.load import Load
    from icestake.engines.host import client

    while host.poll() is None and (fleet.survey_s() < 0 or not client.may_answer(fleet.run(machine))):
        time.sleep(1)
    if host.returncode is None:
        with Load(fleet, machine == 0, submitters) as load, suppress(subprocess.TimeoutExpired):
            host.wait(load.left_s())
    watcher.kill()
    watcher.wait()
    raise SystemExit(host.wait())


@main.command(hidden=True)
@root_argument
@click.argument("machine", type=int)
@notes_argument
def watch(root: Path, machine: int, notes: Path) -> None:
    from benchmarks.fleet import watch

    watch.watch(Fleet(root), machine, notes)


@main.command()
@root_argument
@click.argument("hosts", nargs=-1, required=True, type=int)
@click.option("--from", "began", required=True, type=float, help="Unix time.")
@click.option("--until", "ended", required=True, type=float)
def parted(root: Path, hosts: list[int], began: float, ended: float) -> None:
    """Once all the machines' folders are copied into one: declare that these hosts were cut off."""
    (fleet := Fleet(root)).note("partition", hosts, fleet.survey_s(began), fleet.survey_s(ended))


@main.command()
@root_argument
@notes_argument
def declare(root: Path, notes: Path) -> None:
    """Once all the machines' folders are copied into one, and their notes too: declare the power cuts and pauses."""
    from benchmarks.fleet.outages import outages

    for each in outages(fleet := Fleet(root), notes):
        disk = {"disk": "empty"} if each.is_takeover else {}
        fleet.note(each.kind, [each.host], fleet.survey_s(each.began), fleet.survey_s(each.ended), **disk)


@main.command()
@root_argument
@notes_argument
@click.option("--part", "parts", multiple=True, default=PARTS, type=click.Choice(PARTS), help="All, by default.")
def judge(root: Path, notes: Path, parts: list[str]) -> None:
    """Exit with 0 only if `icestake check` and the audit find nothing broken, in the record or the clients' calls."""
    from benchmarks.audit.findings import Findings
    from benchmarks.fleet.figures import measure
    from benchmarks.racks import verdict

    fleet, found = Fleet(root), Findings()
    if "figures" in parts:
        measure(fleet, notes, found)
    if "commands" in parts:
        verdict.try_commands(fleet, found)
    if "audit" in parts:
        verdict.audit(fleet, found)
    click.echo("\n".join(found.lines()))
    raise SystemExit(bool(found.counts))


@main.command()
@root_argument
@click.option("--seed", default=1)
@click.option("--lead", default=40.0, help="Seconds for the hosts to load.")
@click.pass_context
def rehearse(context: click.Context, root: Path, seed: int, lead: float) -> None:
    """Do all of that on this machine, with six hosts, a spare and 120 stakes."""
    from benchmarks.fleet import rehearsal
    from icestake.world.builtin import Layout, survey

    path = survey(Layout(120, gps=6, seed=seed), rehearsal.ROUNDS, fault=[]).write(root / "survey")
    names = [f"127.1.0.{1 + machine}" for machine in range(rehearsal.HOSTS + rehearsal.SPARES)]
    plan = FleetPlan(str(path), rehearsal.HOSTS, rehearsal.RACKS, time.time() + lead, 24.0, True, names, 60.0)
    rehearsal.rehearse(Fleet(root, plan), notes := root / "notes")
    context.invoke(declare, root=root, notes=notes)
    context.invoke(judge, root=root, notes=notes)


if __name__ == "__main__":
    main()
