"""One machine's folder. Each machine is a rack, and each host has a name of its own, so that it counts as a machine."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.racks.site import FIRST_PORT, ICESTAKE, Plan
from icestake.record.machines import reports_in

ROUND_S = 60


@dataclass(frozen=True)
class Deal(Plan):
    spares: int = 0
    rounds: int = 0
    storm: tuple[int, int] = (0, 0)  # its first round, and the first after it


class Site:
    def __init__(self, root: Path) -> None:
        self.root, self.plan = root, Deal(**json.loads((root / "plan.json").read_text()))
        self.lines = range(self.plan.hosts + self.plan.spares)

    def lines_of(self, rack: int) -> range:
        return self.lines[rack :: self.plan.racks]

    def listing(self) -> str:
        racks, hosts = self.plan.racks, self.plan.hosts
        return "".join(f"host{n}:{FIRST_PORT + n} rack=r{n % racks}{' spare' * (n >= hosts)}\n" for n in self.lines)

    def run(self, line: int) -> Path:
        return self.root / "runs" / str(line)

    def lives(self, line: int) -> list[dict[str, Any]]:
        return sorted(reports_in(self.run(line)), key=lambda report: report["life"])

    def unix_s(self, t_s: float) -> float:
        return self.plan.start_at + t_s / self.plan.speedup

    def survey_s(self, unix_s: float) -> float:
        return (unix_s - self.plan.start_at) * self.plan.speedup

    def launch(self, line: int, notes: Path) -> subprocess.Popen[bytes]:
        """In a process group of its own."""
        plan = self.plan
        words = ["host", plan.scenario, "--out", self.run(line), "--hosts", self.root / "hosts.txt", "--index", line]
        words += ["--start-at", plan.start_at, "--speedup", plan.speedup, "--secret", self.root / "secret"]
        with (notes / f"{line}.log").open("a") as log:
            return subprocess.Popen([*ICESTAKE, *map(str, words)], stdout=log, stderr=log, process_group=0)
