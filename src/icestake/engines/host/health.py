"""RUN/hosts/: what really went wrong on this machine, as against what was simulated, and what the run cost it."""

import json
import math
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

from icestake.engines.host import system
from icestake.engines.host.background import Background
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.share import Share
from icestake.files import write_whole
from icestake.record.machines import COUNTS, FOLDER

VERSION = 1
_MEMORY_SAMPLE = 8  # stakes, for each of the engine's processes
_MEMORY_PAUSE = 0.25  # of the time run so far, between measurements: each walks the page tables of a dozen processes


class Usage(NamedTuple):
    """Of one emulator's stakes."""

    cpu_s: float
    pids: list[int]


class Health:
    """One file for each life of the host, rewritten as it runs."""

    def __init__(self, share: Share) -> None:
        self.counts: Counter[str] = Counter()
        self.reports: dict[int, tuple[dict[str, int], Usage]] = {}
        self._share, self._background = share, Background()
        self._path = share.out / FOLDER / f"{share.index}-{time.time_ns() // 1000}.json"
        self._path.parent.mkdir(exist_ok=True)
        ids = [share.scenario.stakes.ids[row] for row in share.rows]
        with_room.from_memory(
            partial(write_whole, self._path.with_name(f"{share.index}.stakes.json"), json.dumps(ids).encode())
        )
        self._peak_bytes = self._peak_stake_bytes = 0
        self._started_s = time.monotonic()
        self._cpu_before_s, self._measured_s = 0.0, -math.inf
        self.pids: Sequence[int] = ()  # of the supervisor and the emulators
        self.zygote = self.peers = 0
        self.is_short_of_keepers = False
        self.lacks_readings = False  # it began on a disk that may be empty or old, and has not got them back
        self.address = share.hosts[share.index] if share.hosts else None
        self.generation = 0  # of the roster's change that gave this machine its place
        self.life = 0  # as its log is named, if it has one
        self.heard: Sequence[tuple[int, int, float]] = ()  # hosts' lives, and how far their signs went
        self.saved_s = -math.inf  # how far the report on the disk goes

    def start(self, wait_s: float) -> None:
        """Times count from the first step, which is due after `wait_s`."""
        self._started_s = time.monotonic() + wait_s
        self._cpu_before_s = sum(map(system.cpu_s, self.pids))

    def measure_next(self) -> None:
        """The next `write` measures the memory, whether or not that is due."""
        self._measured_s = -math.inf

    def write(self, first_s: float, last_s: float, worst_lag_s: float, skips_s: Sequence[list[float]] = ()) -> None:
        """The file is written in the background, since measuring memory takes tens of milliseconds."""
        counts = self.counts.copy()
        for emulator_counts, _ in self.reports.values():
            counts.update(emulator_counts)
        usages = [usage for _, usage in self.reports.values()]
        engine_cpu_s = sum(map(system.cpu_s, self.pids)) - self._cpu_before_s
        report: dict[str, object] = {
            "version": VERSION,
            "host": self._share.index,
            "hosts": self._share.host_count,
            "life": self.life,
            "has_ranges_in_ids": True,
            "stakes": len(self._share.rows),
            "speedup": self._share.speedup,
            "first_s": first_s,
            "last_s": last_s,
            "skips_s": skips_s,
            "wall_s": round(max(time.monotonic() - self._started_s, 0), 3),
            "worst_lag_wall_s": round(worst_lag_s, 3),
            "cpu_s": round(sum(usage.cpu_s for usage in usages) + engine_cpu_s, 3),
            "engine_cpu_s": round(engine_cpu_s, 3),
            "failing_disks": counts["failing_disks"],
            **{name: counts[name] for name in COUNTS},
        }
        if self.address:
            report |= {
                "machine": self.address.name,
                "port": self.address.port,
                "rack": self.address.rack,
                "generation": self.generation,
                "short_of_copies": self.is_short_of_keepers,
                "lacks_readings": self.lacks_readings,
                "heard": self.heard,
                "peers": self.peers,
            }
        self._background.begin(partial(self._write, report, [pid for usage in usages for pid in usage.pids]))

    def finish(self) -> None:
        """Waits for the last `write`."""
        self._background.finish()

    def _write(self, report: dict[str, Any], stakes: list[int]) -> None:
        if (now_s := time.monotonic()) - self._measured_s >= _MEMORY_PAUSE * (now_s - self._started_s):
            self._measured_s = now_s
            self._measure(stakes)
        report |= {"peak_memory_bytes": self._peak_bytes, "peak_bytes_per_stake_process": self._peak_stake_bytes}
        with_room.from_memory(partial(write_whole, self._path, json.dumps(report, indent=2).encode() + b"\n"))
        self.saved_s = report["last_s"]

    def _measure(self, stakes: list[int]) -> None:
        sample = stakes[:: len(stakes) // (_MEMORY_SAMPLE * len(self.pids)) + 1]
        sizes = list(filter(None, map(system.memory_bytes, sample)))
        stake_bytes = sum(sizes) // max(len(sizes), 1)
        engine_bytes = sum(map(system.memory_bytes, [*self.pids, self.zygote]))
        self._peak_bytes = max(self._peak_bytes, stake_bytes * len(stakes) + engine_bytes)
        self._peak_stake_bytes = max(self._peak_stake_bytes, stake_bytes)
