"""One machine's folder. In the end, all machines' folders are copied into one."""

import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from benchmarks.racks.site import FIRST_PORT, ICESTAKE, Plan, Site


@dataclass(frozen=True)
class FleetPlan(Plan):
    machines: Sequence[str] = ()  # the hosts', and then the spares'
    asks: float = 1000.0  # a second, from all machines together


class Fleet(Site):
    plan: FleetPlan

    def __init__(self, root: Path, plan: FleetPlan | None = None, machine: int | None = None) -> None:
        """With a plan, the folder is new. Clients call only the host of their own `machine`."""
        self.root, self.plan = root, plan or FleetPlan(**json.loads((root / "plan.json").read_text()))
        self.faults, self._machine = root / "faults.toml", machine
        if plan:
            super().__init__(root, plan)
            spares = range(plan.hosts, len(plan.machines))
            with (root / "hosts.txt").open("a") as file:
                file.writelines(f"{self.address(spare)} rack=r{self.rack_of(spare)} spare\n" for spare in spares)

    def rack_of(self, host: int) -> int:
        """The spares are dealt round the racks."""
        return super().rack_of(host) if host < self.plan.hosts else (host - self.plan.hosts) % self.plan.racks

    def address(self, host: int, is_spare: bool = False) -> str:
        return f"{self.plan.machines[host]}:{FIRST_PORT}"

    def open_runs(self) -> list[Path]:
        return [self.run(self._machine)]

    def launch(self) -> subprocess.Popen[bytes]:
        plan, machine = self.plan, self._machine
        words = ["host", plan.scenario, "--out", self.run(machine), "--hosts", self.root / "hosts.txt"]
        words += ["--index", machine, "--start-at", plan.start_at, "--speedup", plan.speedup]
        words += ["--secret", self.root / "secret"] * (not plan.on_loopback)
        with (self.root / "logs" / f"{machine}.txt").open("a") as log:
            return subprocess.Popen([*ICESTAKE, *map(str, words)], stdout=log, stderr=log)

    def reports(self, machine: int) -> list[dict[str, Any]]:
        """Of its lives as a host, oldest first."""
        return [json.loads(path.read_bytes()) for path in sorted((self.run(machine) / "hosts").glob("*-*.json"))]

    def holders(self) -> dict[int, list[int]]:
        """The machines that have run each host, in turn."""
        held = [(each[-1], machine) for machine in range(len(self.plan.machines)) if (each := self.reports(machine))]
        holders: dict[int, list[int]] = {}
        for report, machine in sorted(held, key=lambda each: each[0]["generation"]):
            holders.setdefault(report["host"], []).append(machine)
        return holders

    def folders(self) -> tuple[list[Path], list[Path]]:
        holders = self.holders().values()
        return [self.run(each[-1]) for each in holders], [self.run(old) for each in holders for old in each[:-1]]

    def stakes_of(self, host: int) -> list[str]:
        return json.loads((self.run(self.holders()[host][-1]) / "hosts" / f"{host}.stakes.json").read_bytes())

    def note(self, kind: str, hosts: Sequence[int], start_s: float, end_s: float, **more: str) -> None:
        """Declares a fault, in the survey's time."""
        ids = [stake for host in hosts for stake in self.stakes_of(host)]
        fault = {"kind": kind, "start_s": start_s, "duration_s": end_s - start_s, "select": {"ids": ids}, **more}
        with self.faults.open("a", encoding="utf-8") as file:
            file.write(tomli_w.dumps({"fault": [fault]}))
