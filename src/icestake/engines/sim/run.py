"""Runs a scenario step by step. No share starts a step until it has heard what was sent in the one before."""

import gc
import json
import logging
import math
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
from tqdm import tqdm

from icestake.cores import cores
from icestake.engines.backhaul import prepare_office
from icestake.engines.machine import MIB, free_memory_bytes
from icestake.engines.sim import checkpoints
from icestake.engines.sim.checkpoints import Checkpoint
from icestake.engines.sim.share import Job, MakeStake, Spent
from icestake.engines.sim.stops import held_stops
from icestake.engines.sim.twin.builds import Twin, twin_for
from icestake.engines.sim.workers import Solo, Workers
from icestake.errors import UserError
from icestake.files import write_whole
from icestake.record.machines import USAGE_FILE
from icestake.world.draws import stake_keys
from icestake.world.links import neighbour_counts
from icestake.world.placement import place
from icestake.world.run_folder import RUN_FILE, start_run
from icestake.world.run_lock import is_in_use, sole_use
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS, slots

log = logging.getLogger(__name__)

CHECKPOINT_S = 300.0  # of wall time, which is the most work that a kill can cost
_ORPHANS_S = 30.0
_MIN_STAKES_PER_WORKER = 100
_MOST_WORKERS_A_CORE, _STAKES_PER_SPARE_WORKER = 4, 150  # see journal/engines/the-sims-workers-waited.md
_OWN_WORK_NEIGHBOURS = 80  # a wake costs about as much as this many neighbours add to it
_BOOKED_M = 600.0  # round a handheld that stands. A team that drives keeps its stakes awake only for minutes
_STAKE_BYTES, _WORKER_BYTES = 60 << 10, 40 * MIB
_YOUNG_OBJECTS = 100_000


class Usage(NamedTuple):
    """What a run cost. It is saved beside the record, and is not part of it."""

    workers: int
    stakes: int
    stake_rounds: int  # of running stakes, awake or asleep, up to each one's last wake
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
    resume: bool = False,
) -> Usage:
    """Writes the record of a run into `out`. A single worker runs in this process.

    `without` names defences to switch off. `make_stake(config, disk, now_s)` stands in for the real stake.
    SIGINT, SIGTERM and SIGHUP take effect once a checkpoint, the record so far and the disks are written.
    With `resume`, a run that `out` already holds goes on from its last checkpoint, on as many workers as it had.
    """
    out, stakes, details = Path(out), len(scenario.stakes), {"engine": "sim", "without": sorted(without)}
    workers = min(workers, stakes) if workers else default_workers(stakes)
    if is_begun := resume and (out / RUN_FILE).exists():
        _await_earlier_workers(out)
    else:
        _check_memory(stakes, workers)
    scenario = start_run(scenario, out, details, rejoin=is_begun)
    try:
        if is_begun and (out / USAGE_FILE).exists():
            checkpoints.discard(out)
            return Usage(**json.loads((out / USAGE_FILE).read_bytes()))
        with sole_use(out):
            start = _starting_point(scenario, out, workers, is_begun)
        is_real, make_stake = not make_stake, make_stake or _real_stake()
        twin = twin_for(stakes * (scenario.rounds - start.step // SLOTS), start.workers) if is_real else None
        ids = dict(zip(scenario.addresses.tolist(), scenario.stakes.ids, strict=True))
        job = Job(scenario, out, share_out(scenario, start.workers, start.cores), ids, frozenset(without), make_stake)
        with sole_use(out), _lazy_collector(), held_stops() as stops:
            if is_begun:
                checkpoints.roll_back(out, start)
            if not start.step:
                prepare_office(scenario, out)
            return _run_twin(job, twin, start, stops) if twin else _run(job, start, stops)
    except OSError as error:
        raise UserError(f"the run in {out} cannot go on: {error}") from error


def default_workers(stakes: int) -> int:
    """A large survey has several for each core, so that a core has other work while one waits for its neighbours.

    No sharing out could foresee where the work will be, since storms, teams and young ground move it.
    """
    a_core = min(stakes // (cores() * _STAKES_PER_SPARE_WORKER), _MOST_WORKERS_A_CORE)
    if cores() > 1 and a_core > 1:
        return a_core * cores()
    return min(cores(), max(1, stakes // _MIN_STAKES_PER_WORKER))


def _await_earlier_workers(out: Path) -> None:
    """Those whose parent was killed write their disks before they end."""
    deadline_s = time.monotonic() + _ORPHANS_S
    while is_in_use(out):
        if time.monotonic() > deadline_s:
            raise UserError(f"the run in {out} is still going, or still writing its disks; resume it once it has ended")
        time.sleep(0.1)


def _starting_point(scenario: Scenario, out: Path, workers: int, is_begun: bool) -> Checkpoint:
    if is_begun and checkpoints.has_checkpoint(out):
        start = checkpoints.read_checkpoint(out)
        _check_memory(len(scenario.stakes), start.workers)
        log.warning("resuming after round %s, on %d workers as before", f"{start.step // SLOTS:,}", start.workers)
    elif is_begun and checkpoints.has_rows(out):
        raise UserError(f"the run in {out} has no checkpoint to resume from; start a new one with another --out")
    else:
        checkpoints.commit(out, start := checkpoints.first_checkpoint(workers))
    return start


def _check_memory(stakes: int, workers: int) -> None:
    needed, free = stakes * _STAKE_BYTES + workers * _WORKER_BYTES, free_memory_bytes()
    if needed > free:
        raise UserError(
            f"the sim needs at least {needed / MIB:,.0f} MiB of memory for {stakes:,} stakes on {workers} workers, "
            f"and this machine has {free / MIB:,.0f} MiB free. Use fewer stakes or --workers, or a larger machine"
        )


def _run_twin(job: Job, twin: Twin, start: Checkpoint, stops: list[int]) -> Usage:
    """The twin checks every value against its annotation, so it may fail where the plain stake does not."""
    try:
        return _run(job._replace(make_stake=twin.stake, together=twin.together), start, stops)
    except (UserError, OSError, MemoryError):
        raise
    except Exception:
        log.warning("the compiled stake failed, so the plain one goes on from the last checkpoint", exc_info=True)
    checkpoints.roll_back(job.out, start := checkpoints.read_checkpoint(job.out))
    return _run(job, start, stops)


def _run(job: Job, start: Checkpoint, stops: list[int]) -> Usage:
    step, steps, workers = start.step, job.scenario.rounds * SLOTS, start.workers
    saved_s, began_cpu_s = time.monotonic(), time.process_time()
    began_s = saved_s - start.wall_s
    with (
        closing(Workers(job, workers, step) if workers > 1 else Solo(job, step)) as shares,
        tqdm(total=steps // SLOTS, initial=step // SLOTS, unit="round", disable=None, leave=False) as bar,
    ):
        is_stopped = False
        while step < steps and not is_stopped:
            shares.step(step)
            step, is_stopped = shares.next_step, bool(stops)
            bar.update(step // SLOTS - bar.n)
            if step < steps and (is_stopped or time.monotonic() >= saved_s + CHECKPOINT_S):
                states, saved_s = shares.save(), time.monotonic()
                _commit(job.out, start.model_copy(update={"step": step, "states": states, "wall_s": saved_s - began_s}))
        total = Spent(*map(sum, zip(*shares.finish(), strict=True)))
    cpu_s = total.cpu_s + (time.process_time() - began_cpu_s if workers > 1 else 0)
    spent = total.stake_rounds, time.monotonic() - began_s, cpu_s, total.stake_cpu_s, total.peak_memory_bytes
    usage = Usage(workers, len(job.scenario.stakes), *spent)
    if step == steps:
        write_whole(job.out / USAGE_FILE, json.dumps(usage._asdict(), indent=2).encode() + b"\n")
        checkpoints.discard(job.out)
    return usage


def _commit(out: Path, checkpoint: Checkpoint) -> None:
    """One that does not fit gives its room back, since the record and the disks matter more."""
    try:
        if all(checkpoint.states):
            return checkpoints.commit(out, checkpoint)
    except OSError as error:
        log.warning("a checkpoint could not be saved, so --resume would go further back: %s", error)
    checkpoints.tidy(out)


def share_out(scenario: Scenario, workers: int, core_count: float = math.inf) -> np.ndarray:
    """A worker soon waits for a slower one, so each gets a compact and equal part of every slot's work.

    Stakes near a handheld stay awake while the others sleep, so they are shared out by themselves.
    With several workers to a core, waiting costs nothing. Then each gets one region, which has the fewest neighbours.
    """
    work = _OWN_WORK_NEIGHBOURS + neighbour_counts(scenario)
    if 2 * core_count <= workers <= len(work) / _MIN_STAKES_PER_WORKER:
        return place(scenario, workers, None, work)
    owners = np.zeros(len(work), np.int64)
    is_near = np.zeros(len(owners), bool)
    for handheld in scenario.handhelds:
        is_near |= np.hypot(*(scenario.ice.xy - (handheld.x, handheld.y)).T) < _BOOKED_M
    kinds = slots(stake_keys(scenario.seed, scenario.addresses)) + SLOTS * is_near
    for kind in np.unique(kinds):
        rows = np.flatnonzero(kinds == kind)
        owners[rows] = place(scenario, workers, rows, work[rows])
    return owners


def _real_stake() -> MakeStake:
    from icestake.engines.firmware import Stake, warm_up  # loads Numba, which a stand-in does not need

    warm_up()
    return Stake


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
