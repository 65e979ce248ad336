"""What one machine is asked to run."""

import math
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np

from icestake.engines.host.addresses import Address
from icestake.storage.lives import LAUNCH_GRACE_S
from icestake.world.links import ever_linked
from icestake.world.placement import place
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS

STAKE_MODULE = "icestake.engines.host.forkserver.stake_code"
MOST_STAKES_PER_EMULATOR = 500
_LEAST_STAKES_PER_EMULATOR = 100
_CORES_PER_EMULATOR = 4  # one emulator keeps about this many busy with stakes


@dataclass(frozen=True, eq=False)
class Share:
    scenario: Scenario
    out: Path
    speedup: float | None = None
    start_at: float | None = None  # Unix time. If set, the wall clock rules, and a host that falls behind skips ahead
    hosts: Sequence[Address] = ()  # none for a run on one machine
    index: int = 0
    data: Path | None = None
    without: frozenset[str] = frozenset()
    stake_module: str = STAKE_MODULE  # has `Stake` and `warm_up`
    launched_at: float = field(default_factory=time.time)
    secret: bytes = field(default=b"", repr=False)
    address: Address | None = None  # of a machine that takes the place of the listed one
    spares: Sequence[Address] = ()  # if there are any, a host runs its stakes only while it holds a lease
    is_planted: bool = False  # its operator's word that no earlier launch has run these stakes
    is_resumed: bool = False  # a run on one machine that goes on where it stopped

    @property
    def host_count(self) -> int:
        return len(self.hosts) or 1

    @property
    def weights(self) -> list[float] | None:
        """Of the hosts. None if they are all equal."""
        weights = [host.weight for host in self.hosts]
        return weights if len(set(weights)) > 1 else None

    @property
    def steps(self) -> int:
        return self.scenario.rounds * SLOTS

    @property
    def round_wall_s(self) -> float:
        """0 if the run goes as fast as it can."""
        return self.scenario.round_s / self.speedup if self.speedup else 0.0

    @property
    def is_rejoining(self) -> bool:
        is_late = self.start_at is not None and self.launched_at > self.start_at
        return bool(self.address) or is_late or self.is_resumed

    @property
    def is_first_launch(self) -> bool:
        """Whether it was launched too early for any earlier life of this host to have voted on a key."""
        return not self.is_rejoining or (not self.address and self.launched_at < self._opens_at)

    def has_opened(self) -> bool:
        """Whether the hosts may grant keys and acknowledge readings yet."""
        return time.time() >= self._opens_at

    @property
    def _opens_at(self) -> float:
        return (self.start_at or 0.0) + LAUNCH_GRACE_S * (self.host_count > 1)

    def age_s(self, t_s: float) -> float:
        """How long ago this time of the survey was due by the wall clock. 0 if that does not rule."""
        return time.time() - self.start_at - t_s / self.speedup if self.start_at and self.speedup else 0.0

    def now_s(self) -> float:
        """The survey's time by the wall clock. 0 if that does not rule."""
        return self.age_s(0.0) * (self.speedup or 0.0)

    @property
    def launch_s(self) -> float:
        """The same, at the launch."""
        return (self.launched_at - self.start_at) * self.speedup if self.start_at and self.speedup else 0.0

    @cached_property
    def host_of(self) -> np.ndarray:
        """The host of each row of the table of stakes."""
        return place(self.scenario, self.weights or self.host_count)

    @cached_property
    def rows(self) -> np.ndarray:
        return np.flatnonzero(self.host_of == self.index)

    @cached_property
    def emulators(self) -> int:
        for_speed = min(
            len(os.sched_getaffinity(0)) // _CORES_PER_EMULATOR, len(self.rows) // _LEAST_STAKES_PER_EMULATOR
        )
        return max(math.ceil(len(self.rows) / MOST_STAKES_PER_EMULATOR), for_speed)

    @cached_property
    def owners(self) -> np.ndarray:
        """For each row, the number of its emulator here, or `emulators` plus the index of its host."""
        owners = self.host_of + self.emulators
        owners[self.rows] = place(self.scenario, self.emulators, self.rows)
        return owners

    @cached_property
    def neighbours(self) -> list[int]:
        return self.neighbours_of(self.index)

    def neighbours_of(self, host: int) -> list[int]:
        """The hosts whose stakes are ever linked to that one's."""
        return np.unique(self.host_of[ever_linked(self.scenario, np.flatnonzero(self.host_of == host))[1]]).tolist()

    @cached_property
    def row_of(self) -> dict[int, int]:
        """Rows by radio address."""
        return {address: row for row, address in enumerate(self.scenario.addresses.tolist())}

    @cached_property
    def ids(self) -> dict[int, str]:
        """Ids by radio address."""
        return dict(zip(self.scenario.addresses.tolist(), self.scenario.stakes.ids, strict=True))
