"""Runs a scenario step by step. No share starts a step until all have heard what was sent in the one before."""

import gc
import json
import os
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from icestake.engines.machine import MIB, free_memory_bytes
from icestake.engines.sim.share import Job, MakeStake, Spent
from icestake.engines.sim.stops import held_stops
from icestake.engines.sim.workers import Solo, Workers
from icestake.errors import UserError
from icestake.files import write_whole
from icestake.record.machines import USAGE_FILE
from icestake.world.draws import stake_keys
from icestake.world.links import neighbour_counts
from icestake.world.placement import place
from icestake.world.run_folder import start_run
from icestake.world.run_lock import sole_use
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, slots

_MIN_STAKES_PER_WORKER = 100
_OWN_WORK_NEIGHBOURS = 80  # a wake costs about as much as this many neighbours add to it
_STAKE_BYTES, _WORKER_BYTES = 60 << 10, 40 * MIB
_YOUNG_OBJECTS = 100_000


class Usage(NamedTuple):
    """What a run cost. It is saved beside the record, and is not part of it."""

    workers: int
    stakes: int
    stake_rounds: int
    wall_s: float
    cpu_s: float  # of all processes, without loading the scenario and compiling the kernels
    stake_cpu_s: float  # the part of it spent inside stakes
    peak_memory_bytes: int  # the sum of the workers' peaks, so pages that they share count once for each


def run_sim(
    scenario: Scenario,
    out: Path | str,
    workers: int | None = None,
    without: frozenset[str] = frozenset(),
    make_stake: MakeStake | None = None,
) -> Usage:
    """Writes the record of a run into `out`. A single worker runs in this process.

    `without` names defences to switch off. `make_stake(config, disk, now_s)` stands in for the real stake.
    SIGINT, SIGTERM and SIGHUP take effect once the record so far and the disks are written.
    """
    out, stakes = Path(out), len(scenario.stakes)
    workers = min(workers, stakes) if workers else min(_cores(), max(1, stakes // _MIN_STAKES_PER_WORKER))
    _check_memory(stakes, workers)
    start_run(scenario, out, {"engine": "sim", "without": sorted(without)})
    make_stake = make_stake or _real_stake()
    began_s, began_cpu_s = time.monotonic(), time.process_time()
    ids = dict(zip(scenario.addresses.tolist(), scenario.stakes.ids, strict=True))
    job = Job(scenario, out, share_out(scenario, workers), ids, frozenset(without), make_stake)
    try:
        with sole_use(out), _lazy_collector():
            spent = _run(job, workers)
    except OSError as error:
        raise UserError(f"the run in {out} cannot go on: {error}") from error
    total = Spent(*map(sum, zip(*spent, strict=True)))
    wall_s, cpu_s = time.monotonic() - began_s, time.process_time() - began_cpu_s + (total.cpu_s if workers > 1 else 0)
    usage = Usage(workers, stakes, total.stake_rounds, wall_s, cpu_s, total.stake_cpu_s, total.peak_memory_bytes)
    write_whole(out / USAGE_FILE, json.dumps(usage._asdict(), indent=2).encode() + b"\n")
    return usage


def _check_memory(stakes: int, workers: int) -> None:
    needed, free = stakes * _STAKE_BYTES + workers * _WORKER_BYTES, free_memory_bytes()
    if needed > free:
        raise UserError(
            f"the sim needs at least {needed / MIB:,.0f} MiB of memory for {stakes:,} stakes on {workers} workers, "
            f"and this machine has {free / MIB:,.0f} MiB free. Use fewer stakes or --workers, or a larger machine"
        )


def _run(job: Job, workers: int) -> list[Spent]:
    with held_stops() as stops, closing(Workers(job, workers) if workers > 1 else Solo(job)) as crew:
        for number in tqdm(range(job.scenario.rounds), unit="round", disable=None, leave=False):
            for slot in range(SLOTS):
                crew.step(number * SLOTS + slot)
                if stops:
                    return crew.finish()
        return crew.finish()


def share_out(scenario: Scenario, workers: int) -> np.ndarray:
    """Each step waits for its slowest worker, so each gets a compact and equal part of every slot's work."""
    owners = np.zeros(len(scenario.stakes), np.int64)
    slot_of = slots(stake_keys(scenario.seed, scenario.addresses))
    work = _OWN_WORK_NEIGHBOURS + neighbour_counts(scenario)
    for slot in range(SLOTS):
        rows = np.flatnonzero(slot_of == slot)
        owners[rows] = place(scenario, workers, rows, work[rows])
    return owners


def _real_stake() -> MakeStake:
    from icestake.engines.firmware import Stake, warm_up  # loads Numba, which a stand-in does not need

    warm_up()
    return Stake


def _cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


@contextmanager
def _lazy_collector() -> Iterator[None]:
    """A step makes thousands of short-lived tuples, each 700 of which would start a garbage collection."""
    thresholds = gc.get_threshold()
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECTS)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
        gc.unfreeze()
