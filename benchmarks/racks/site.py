"""One machine's folder: the plan, which is the same on all, its hosts' runs, and its clients' histories."""

import json
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

import tomli_w

ICESTAKE = sys.executable, "-m", "icestake"
FIRST_PORT, FIRST_SPARE_PORT = 8000, 12_000


@dataclass(frozen=True)
class Plan:
    scenario: str
    hosts: int
    racks: int
    start_at: float
    speedup: float
    on_loopback: bool = False


class Site:
    def __init__(self, root: Path, plan: Plan | None = None) -> None:
        """With a plan, the folder is new."""
        self.root, self.plan = root, plan or Plan(**json.loads((root / "plan.json").read_text()))
        self.faults = root / "faults.toml"
        if plan:
            (root / "logs").mkdir(parents=True)
            (root / "plan.json").write_text(json.dumps(asdict(plan)))
            lines = (f"{self.address(host)} rack=r{self.rack_of(host)}\n" for host in range(plan.hosts))
            (root / "hosts.txt").write_text("".join(lines))

    def rack_of(self, host: int) -> int:
        return host * self.plan.racks // self.plan.hosts

    def hosts_of(self, *racks: int) -> list[int]:
        return [host for host in range(self.plan.hosts) if self.rack_of(host) in racks]

    def name(self, host: int, is_spare: bool = False) -> str:
        if self.plan.on_loopback:
            return f"127.{1 + self.rack_of(host)}.{100 * is_spare + host // 250}.{1 + host % 250}"
        return f"{'spare' if is_spare else 'host'}{host}"

    def address(self, host: int, is_spare: bool = False) -> str:
        return f"{self.name(host, is_spare)}:{(FIRST_SPARE_PORT if is_spare else FIRST_PORT) + host}"

    def run(self, host: int, is_spare: bool = False) -> Path:
        return self.root / ("spares" if is_spare else "runs") / str(host)

    def open_runs(self) -> list[Path]:
        """Those whose hosts take clients, or did when they were killed. A spare hides the host that it replaces."""
        return list({path.parent.name: path.parent for path in sorted(self.root.glob("*/*/control.json"))}.values())

    def folders(self) -> tuple[list[Path], list[Path]]:
        """Of the machines that ran the hosts in the end, and of those that were lost."""
        hosts = range(self.plan.hosts)
        lost = [self.run(host) for host in hosts if self.run(host, True).exists()]
        return [self.run(host, self.run(host, True).exists()) for host in hosts], lost

    def survey_s(self, unix_s: float | None = None) -> float:
        return ((unix_s or time.time()) - self.plan.start_at) * self.plan.speedup

    def start(self, rack: int, is_spare: bool = False) -> list[subprocess.Popen[bytes]]:
        """Each host has a process group of its own."""
        plan, started = self.plan, []
        for host in self.hosts_of(rack):
            words = ["host", plan.scenario, "--out", self.run(host, is_spare), "--hosts", self.root / "hosts.txt"]
            words += ["--index", host, "--start-at", plan.start_at, "--speedup", plan.speedup]
            words += ["--address", self.address(host, True)] * is_spare
            words += ["--secret", self.root / "secret"] * (not plan.on_loopback)
            with (self.root / "logs" / f"{self.name(host, is_spare)}.txt").open("a") as log:
                command = [*ICESTAKE, *map(str, words)]
                started.append(subprocess.Popen(command, stdout=log, stderr=log, process_group=0))
        return started

    def replace(self, rack: int, through: int) -> None:
        """Gives a lost rack's places to its spares, through a host of this machine, and lets new keys go on."""
        places = [f"{host}={self.address(host, True)}" for host in self.hosts_of(rack)]
        options = "--rack", f"spare{rack}", "--switched-off"
        subprocess.run([*ICESTAKE, "replace", self.run(through), *places, *options], check=True, stdout=subprocess.PIPE)
        subprocess.run([*ICESTAKE, "unblock", self.run(through)], check=True, stdout=subprocess.PIPE)

    def declare(self, kind: str, racks: Sequence[int], from_unix_s: float, until_unix_s: float | None) -> None:
        """A crash without an end lasts until the spares were given their places. It needs those racks' folders."""
        hosts, is_loss = self.hosts_of(*racks), until_unix_s is None
        reports = [self.run(host, is_loss) / "hosts" for host in hosts]
        ids = [each for folder in reports for path in folder.glob("*.stakes.json") for each in _json(path)]
        start_s, end_s = self.survey_s(from_unix_s), self.survey_s(until_unix_s)
        if is_loss:
            end_s = min(_json(path)["first_s"] for folder in reports for path in folder.glob("*-*.json"))
        fault = {"kind": kind, "start_s": start_s, "duration_s": end_s - start_s, "select": {"ids": ids}}
        with self.faults.open("a", encoding="utf-8") as file:
            file.write(tomli_w.dumps({"fault": [fault | ({"disk": "empty"} if is_loss else {})]}))


def _json(path: Path):
    return json.loads(path.read_bytes())
