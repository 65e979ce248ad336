"""One seed's history: storms of faults, changes of membership between them, and a calm at the end."""

import logging
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.disk import Disks
from benchmarks.cluster.faults import Faults
from benchmarks.cluster.simulation import Simulation
from icestake.engines.host.idempotency.store import MEMORY

_STORM_S = 15.0


class Outcome(NamedTuple):
    broken: str  # empty if every promise held
    faults: Counter[str]
    readings: int
    keys: int
    packets: int
    history: list[str]


@contextmanager
def simulation(seed: int, hosts: int, spares: int = 0) -> Iterator[Simulation]:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="cluster-", dir=MEMORY))  # SQLite does sync
        stack.enter_context((disks := Disks()).mounted())
        logging.disable(logging.WARNING)
        stack.callback(logging.disable, logging.NOTSET)
        world = Simulation(Path(folder), disks, seed, hosts, spares)
        stack.callback(lambda: [machine.kill(0) for machine in world.machines])
        yield world


def simulate(seed: int, hosts: int, storms: int = 4, spares: int = 0) -> Outcome:
    with simulation(seed, hosts, spares) as world:
        faults, broken = Faults(world), ""
        try:
            world.run(2.0)
            for _ in range(storms):
                faults.storm(_STORM_S)
                changes = faults.retire, faults.replace, faults.lose_what_is_promised
                world.draw.choice((*[faults.outlast] * 4, changes[2]) if spares else changes)()
            while faults.counts.total() <= hosts:
                faults.storm(_STORM_S)
            if spares:
                faults.forget()
            world.settle()
        except BrokenPromiseError as error:
            broken = f"at {world.wire.now_s:.1f} s: {error}"
        checker = world.checker
        return Outcome(
            broken, faults.counts, len(checker.released), len(checker.granted), world.wire.sent, world.history
        )
