"""What each machine notes as it runs, a line of JSON at a time. The notes must lie where a power cut spares them."""

import json
import math
import os
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from subprocess import Popen
from typing import Any

import numpy as np

from benchmarks.thousand.site import ROUND_S, Site
from icestake.engines.host import client
from icestake.errors import UserError
from icestake.record.reader import Record
from icestake.world.scenario import load_scenario

ASKS, SUBMISSIONS = 1000.0, 20.0  # a second for each 1,000 hosts
_PATIENCE_S, _SAMPLE_S, _MOST_CLIENTS = 5.0, 2.0, 400
_STATES = "user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"


class Notes:
    def __init__(self, folder: Path, rack: int) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._fd = os.open(folder / f"{rack}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self, kind: str, **facts: object) -> None:
        os.write(self._fd, json.dumps({"kind": kind, "at": time.time(), **facts}).encode() + b"\n")


def sample(site: Site, hosts: dict[int, Popen[bytes]], notes: Notes, tunnel: str) -> None:
    """Until the hosts have ended: the ticks of the machine and of each kind of process, and each host's stakes."""
    lines, before, machine_before = {host.pid: line for line, host in hosts.items()}, dict[int, int](), _machine()
    while hosts:
        time.sleep(_SAMPLE_S)
        ticks, stakes = Counter[str](), Counter[int]()
        for pid, name, group, used in _processes():
            role = name if name in ("stake", "emulator") else "supervisor" if pid == group else "zygote"
            ticks[role if group in lines else "tunnel" if name == tunnel else "others"] += used - before.get(pid, used)
            stakes[lines.get(group, -1)] += name == "stake"
            before[pid] = used
        machine = _machine()
        lags_s = {line: _lag_s(site, line) for line in hosts if stakes[line]}
        notes.add("sample", ticks=ticks + (machine - machine_before), stakes=+stakes, lags_s=lags_s)
        machine_before = machine
        for line in [line for line, host in hosts.items() if host.poll() is not None]:
            notes.add("exit", line=line, code=hosts.pop(line).returncode)


def _machine() -> Counter[str]:
    return Counter(dict(zip(_STATES, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False)))


def _processes() -> Iterator[tuple[int, str, int, int]]:
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError), open(f"/proc/{pid}/stat") as file:
            head, _, rest = file.read().rpartition(")")
            fields = rest.split()
            yield int(pid), head.partition("(")[2].split()[0], int(fields[2]), int(fields[11]) + int(fields[12])


def _lag_s(site: Site, line: int) -> float | None:
    """At its newest report."""
    with suppress(OSError, ValueError):
        path = max((site.run(line) / "hosts").glob("*-*.json"))
        last_s = json.loads(path.read_bytes())["last_s"] - ROUND_S / 8
        return round(path.stat().st_mtime - site.unix_s(last_s), 2)
    return None


class Clients:
    """They call this rack's hosts, about any stake. A tenth of the `ask` calls name the first thousandth of them."""

    def __init__(self, site: Site, rack: int, notes: Notes) -> None:
        self._site, self._rack, self._notes = site, rack, notes
        self._scenario, self._draw = load_scenario(Path(site.plan.scenario)), np.random.default_rng()
        self._runs: list[Path] = []

    def run(self) -> None:
        share, end_s = self._site.plan.hosts / 1000 / self._site.plan.racks, self._scenario.duration_s - 2 * ROUND_S
        time.sleep(max(self._site.plan.start_at - time.time(), 0))
        with ThreadPoolExecutor(_MOST_CLIENTS) as pool:

            def repeat(call: Callable[[float], None], rate: float) -> None:
                due_s = time.time()
                while (due_s := due_s + self._draw.exponential(1 / rate)) < self._site.unix_s(end_s):
                    time.sleep(max(due_s - time.time(), 0))
                    if self._runs:
                        pool.submit(call, due_s)

            pool.submit(repeat, self._ask, ASKS * share)
            pool.submit(repeat, self._submit, SUBMISSIONS * share)
            while (began_s := time.time()) < self._site.unix_s(end_s):
                self._look()
                time.sleep(max(began_s + 1 - time.time(), 0))

    def _look(self) -> None:
        """`status`, always of the same host."""
        lines = self._site.lines_of(self._rack)
        self._runs = list(filter(client.may_answer, map(self._site.run, lines)))
        with suppress(UserError, IndexError):
            hosts = client.hosts(self._runs[0], _PATIENCE_S)["hosts"]
            own = (each for each in hosts if int(each["address"].partition(":")[0].removeprefix("host")) in lines)
            self._notes.add("view", states={each["host"]: each["troubles"] or [each["state"]] for each in own})

    def _run(self) -> Path:
        return (runs := self._runs)[self._draw.integers(len(runs))]

    def _ask(self, due_s: float) -> None:
        row, began_s, t_s = int(len(self._scenario.stakes) * self._draw.random() ** 3), time.time(), math.nan
        with suppress(UserError):
            t_s = client.ask(self._run(), self._scenario.stakes.ids[row], _PATIENCE_S)["t_s"]
        self._notes.add("ask", row=row, due=due_s, began=began_s, t_s=t_s)

    def _submit(self, due_s: float) -> None:
        """The true range from a stake to its nearest neighbour."""
        scenario, t_s, row = self._scenario, self._site.survey_s(due_s), self._draw.integers(len(self._scenario.stakes))
        near = np.argpartition(np.hypot(*(scenario.stakes.xy - scenario.stakes.xy[row]).T), (0, 1))[:2]
        places = np.column_stack(
            [scenario.ice.positions(t_s, near) / scenario.map_scale, scenario.ice.altitudes(t_s, near)]
        )
        call = {"range_m": round(math.dist(*places), 3), "key": uuid.uuid4().hex}
        try:
            client.submit(self._run(), *(scenario.stakes.ids[each] for each in near), **call)
            outcome = ""
        except UserError as error:
            outcome = str(error)
        self._notes.add("submit", row=int(row), due=due_s, outcome=outcome, **call)


def usable_shares(site: Site, line: int) -> dict[str, Any]:
    """Of a folder's stakes, at the end of each round."""
    host, stakes = (life := site.lives(line)[-1])["host"], life["stakes"]
    snapshots = Record(site.run(line)).snapshots(ROUND_S * np.arange(1, site.plan.rounds + 1))
    return {"host": host, "line": line, "shares": [round(each.usable.sum() / stakes, 2) for each in snapshots]}
