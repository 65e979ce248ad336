"""The whole run on one machine, in a network of its own. Kills stand for power cuts. It takes root, and `ip`."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from benchmarks.audit.cuts import PrivateNetwork
from benchmarks.fleet.site import Fleet
from icestake.engines.host.idempotency.store import MEMORY

HOSTS, RACKS, SPARES = 6, 6, 1
ROUNDS = 70


def rehearse(fleet: Fleet, notes: Path) -> None:
    """Three hosts are cut off, so that no spare is used. Then one is lost, and then all lose power."""
    network, names = PrivateNetwork(), fleet.plan.machines

    def start(machine: int) -> subprocess.Popen[bytes]:
        words = "start", fleet.root, machine, notes, "--submitters", 1
        return subprocess.Popen([sys.executable, "-m", "benchmarks.fleet", *map(str, words)], process_group=0)

    def at(seconds: float) -> float:
        time.sleep(max(fleet.plan.start_at + seconds - time.time(), 0))
        return fleet.survey_s()

    def kill(*machines: int) -> None:
        for machine in machines:
            with suppress(ProcessLookupError):
                os.killpg(started[machine].pid, signal.SIGKILL)
            started.pop(machine).wait()
            for path in MEMORY.glob(f"icestake-*-{fleet.address(machine)}-lease"):
                path.with_name(path.name.partition(f"-{names[machine]}:")[0]).unlink(missing_ok=True)
                path.unlink()

    started = {machine: start(machine) for machine in range(len(names))}
    try:
        sides = names[3:HOSTS], [*names[:3], *names[HOSTS:]]
        cut_s = at(25)
        network.part(*sides, True)
        healed_s = at(45)
        network.part(*sides, False)
        at(60)
        kill(2)
        at(105)
        kill(*(living := list(started)))
        at(110)
        started |= {machine: start(machine) for machine in living}
        if any([each.wait() for each in started.values()]):
            raise SystemExit(f"a host failed; see {fleet.root / 'logs'}")
        fleet.note("partition", range(3, HOSTS), cut_s, healed_s)
    finally:
        kill(*started)
