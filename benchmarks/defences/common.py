"""What the three benchmarks share: a run that also records what goes on inside each stake, and criteria with limits."""

import gc
import math
import pickle
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from types import FunctionType, ModuleType
from typing import NamedTuple

import numpy as np

from icestake.engines.firmware import Stake, warm_up
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.estimates import Estimates
from icestake.record.promises.budget import read_traffic
from icestake.record.report import Report
from icestake.stake.ports import Fix, Frame, Output, StakeConfig
from icestake.storage.memory import MemoryDisk
from icestake.world.scenario import Scenario


class Criterion(NamedTuple):
    """A figure without limits is only reported. One that is not a number misses any limit."""

    name: str
    value: float
    form: str = ".2f"
    least: float | None = None
    most: float | None = None
    timed: bool = False  # depends on the machine's load
    detail: str = ""

    @property
    def met(self) -> bool:
        return (self.least is None or self.value >= self.least) and (self.most is None or self.value <= self.most)

    @property
    def limit(self) -> str:
        if self.least is not None:
            return f"at least {self.least:{self.form}}"
        return "" if self.most is None else f"at most {self.most:{self.form}}"

    def __str__(self) -> str:
        return " ".join(filter(None, (f"{self.value:{self.form}}", self.detail, "" if self.met else "MISSED")))


Columns = dict[str, list[Criterion]]  # by variant: "no <defence>" first, then those with every defence on


class Inside(NamedTuple):
    """One stake's costs, and its backlog after each round."""

    cpu_s: float
    memory_bytes: int
    waiting_bytes: list[int]  # due in the outbox, and not sent
    unconfirmed: list[int]  # readings


class Probed(Stake):
    """A real stake that appends its `Inside` to a file after any wake that may be its last of the run."""

    def __init__(self, config: StakeConfig, disk: MemoryDisk, now_s: float, rounds: int, file: Path) -> None:
        super().__init__(config, disk, now_s)
        self._probe = _Probe(config.id, disk, rounds - round(now_s / config.round_s), file)
        self._round_s = config.round_s

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        began_s = time.process_time()
        asked = super().listen(now_s, frames, fixes, timer_s)
        self._probe.cpu_s += time.process_time() - began_s
        self._probe.timer_s = now_s if timer_s is None else timer_s
        return asked

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        life, probe, began_s = self.life, self._probe, time.process_time()
        output = super().speak(ranges_m)
        probe.cpu_s += time.process_time() - began_s
        waiting_bytes = sum(len(item.body) for item in life._outbox.waiting()[0] if item.sends < item.eager)
        unconfirmed = sum(map(life.ledger.unconfirmed_with, life.ledger.awaited))
        now = min(int(probe.timer_s / self._round_s), probe.rounds - 1)
        probe.waiting_bytes[now:] = [waiting_bytes] * (probe.rounds - now)  # a backlog stands while the stake sleeps
        probe.unconfirmed[now:] = [unconfirmed] * (probe.rounds - now)
        next_s = output.sleep.wake_s if output.sleep else probe.timer_s + self._round_s
        if next_s > (probe.rounds - 2) * self._round_s:
            memory_bytes = _size_bytes(self, apart_from=(probe, probe.disk, life._model))
            with probe.file.open("ab", buffering=0) as file:  # one write, so workers cannot interleave
                inside = Inside(probe.cpu_s, memory_bytes, probe.waiting_bytes, probe.unconfirmed)
                file.write(pickle.dumps((probe.stake_id, inside)))
        return output


class _Probe:
    def __init__(self, stake_id: str, disk: MemoryDisk, rounds: int, file: Path) -> None:
        self.stake_id, self.disk, self.rounds, self.file = stake_id, disk, rounds, file
        self.cpu_s = self.timer_s = 0.0
        self.waiting_bytes, self.unconfirmed = [0] * rounds, [0] * rounds


def _size_bytes(root: object, apart_from: tuple[object, ...]) -> int:
    seen, left, total = set(map(id, apart_from)), [root], 0
    while left:
        item = left.pop()
        if id(item) not in seen and not isinstance(item, type | ModuleType | FunctionType):
            seen.add(id(item))
            total += sys.getsizeof(item)
            left += gc.get_referents(item)
    return total


@dataclass(frozen=True)
class Outcome:
    scenario: Scenario
    report: Report
    inside: list[Inside]  # in the scenario's order

    def group(self, name: str) -> np.ndarray:
        return np.flatnonzero(self.scenario.stakes.in_group(name))

    def places(self, t_s: float) -> np.ndarray:
        """True positions, as complex numbers."""
        return self.scenario.ice.positions(t_s) @ (1, 1j)

    def published(self, rows: np.ndarray, first_round: int = 0) -> Iterator[tuple[float, Estimates]]:
        """These stakes' estimates at the end of each round. `rows` must rise, and all must have published."""
        ends_s = self.report.run.ends_s[first_round:]
        for t_s, newest in zip(ends_s.tolist(), self.report.run.record.snapshots(ends_s), strict=True):
            yield t_s, newest.take(np.isin(newest.stake, rows))

    def share(self, flags: np.ndarray, rows: np.ndarray) -> np.ndarray:
        """For each round, from a table of the scores."""
        return flags[:, rows].mean(axis=1)

    @cached_property
    def bytes_per_hour(self) -> np.ndarray:
        """The rate in each round, for each stake."""
        traffic, round_s = read_traffic(self.report.run), self.scenario.round_s
        sent = np.zeros(self.report.scores.counted.shape)
        np.add.at(sent, ((traffic.t_s // round_s).astype(int), traffic.stake), traffic.size_bytes)
        return sent * 3600 / round_s

    def promises(self) -> Criterion:
        broken = [name for name, verdict in self.report.promises.items() if not verdict.holds]
        return Criterion("promises broken", len(broken), ".0f", most=0, detail=f"({', '.join(broken)})" * bool(broken))


def run(
    scenario: Scenario,
    out: Path,
    workers: int | None,
    without: Sequence[str] = (),
    prepare: Callable[[StakeConfig, Probed], None] | None = None,
) -> Outcome:
    """`prepare` may alter each stake as it boots."""
    file = out.with_suffix(".inside")
    file.unlink(missing_ok=True)

    def make_stake(config: StakeConfig, disk: MemoryDisk, now_s: float) -> Probed:
        stake = Probed(config, disk, now_s, scenario.rounds, file)
        if prepare:
            prepare(config, stake)
        return stake

    warm_up()
    run_sim(scenario, out, workers, frozenset(without), make_stake)
    inside: dict[str, Inside] = {}
    with file.open("rb") as stream:
        while stream.peek(1):
            inside.update([pickle.load(stream)])
    return Outcome(scenario, check_runs(out, central=False), [inside[name] for name in scenario.stakes.ids])


def ratio(value: float, base: float) -> float:
    return value / base if base else math.inf if value else 1.0
