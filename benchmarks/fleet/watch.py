"""What each machine notes as it runs. The notes must lie where a power cut spares them.

- `pulses`: the time, very often, so that the last one dates a power cut or a pause.
- `asks`: each `ask` of a steady load, with when it was due.
- `views`: each change in what this machine's `status` says of the hosts, and of its own host's peers.
"""

import json
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np

from benchmarks.fleet.site import Fleet
from icestake.engines.host import client
from icestake.errors import UserError
from icestake.world.scenario import load_scenario

PULSE_S, _LOOK_S, _ASK_PATIENCE_S = 0.02, 0.5, 5.0
_MOST_ASKERS = 200


def pulse(notes: Path, machine: int) -> None:
    """Each launch has its own file, named by its time."""
    notes.mkdir(parents=True, exist_ok=True)
    file = (notes / f"{machine}-{time.time():.3f}.pulses").open("w", buffering=1)

    def beat() -> None:
        while True:
            file.write(f"{time.time():.3f}\n")
            time.sleep(PULSE_S)

    threading.Thread(target=beat, daemon=True).start()


def watch(fleet: Fleet, machine: int, notes: Path) -> None:
    """Until it is killed. A process of its own keeps other clients' work out of the times."""
    ids = load_scenario(Path(fleet.plan.scenario)).stakes.ids
    while fleet.survey_s() < 0 or not client.may_answer(fleet.run(machine)):
        time.sleep(_LOOK_S)
    threading.Thread(target=_note_views, args=(fleet, machine, notes), daemon=True).start()
    draw, due_s = np.random.default_rng(), time.time()
    with (notes / f"{machine}.asks").open("a", buffering=1) as file, ThreadPoolExecutor(_MOST_ASKERS) as pool:

        def ask(row: int, due_s: float) -> None:
            began_s, t_s = time.time(), math.nan
            with suppress(UserError):
                t_s = client.ask(fleet.run(machine), ids[row], _ASK_PATIENCE_S)["t_s"]
            file.write(f"{row} {due_s:.4f} {began_s:.4f} {time.time():.4f} {t_s!r}\n")

        while True:
            pool.submit(ask, int(len(ids) * draw.random() ** 3), due_s)
            due_s = max(due_s, time.time() - _ASK_PATIENCE_S) + draw.exponential(fleet.plan.hosts / fleet.plan.asks)
            time.sleep(max(due_s - time.time(), 0))


def _note_views(fleet: Fleet, machine: int, notes: Path) -> None:
    noted = None
    with (notes / f"{machine}.views").open("a", buffering=1) as file:
        while True:
            with suppress(UserError, IndexError):
                hosts = client.hosts(fleet.run(machine), 2.0)["hosts"]
                troubled = {each["host"]: each["troubles"] or [each["state"]] for each in hosts}
                view = {"troubles": {host: each for host, each in troubled.items() if each != ["running"]}}
                if (view := view | {"peers": fleet.reports(machine)[-1]["peers"]}) != noted:
                    file.write(json.dumps({"at": time.time(), **(noted := view)}) + "\n")
            time.sleep(_LOOK_S)
