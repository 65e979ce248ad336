"""Runs the real engine, with the double for a stake, as a user would: in a process of its own."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager, suppress
from ipaddress import ip_address
from itertools import cycle
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from icestake.engines.host import client
from icestake.errors import UserError
from icestake.record.reader import Record
from icestake.storage.holdings import read_holdings

LAUNCHED_AT = "ICESTAKE_TEST_LAUNCHED_AT"
ROOT = Path(__file__).parents[3]
PATIENCE_S = 600.0  # only a guard against a hang
LOOPBACK = str(ip_address("127.1.0.0") + os.getpid())  # so that no other test takes a port before its host binds it
PORTS = cycle(range(20_000, 30_000))  # the system picks none of these for a socket that names no port


def with_stakes(stake_module, run_host):
    """For a command that loads the engine before it reads the clock, and so on a busy machine would launch late."""

    def run(scenario, out, hosts, index, start_at, speedup, data, _, **options):
        launched_at = float(os.environ[LAUNCHED_AT])
        run_host(scenario, out, hosts, index, start_at, speedup, data, launched_at, stake_module, **options)

    return run


def line(count):
    """Stakes 40 m apart: each hears two on either side."""
    return [{"x": 40.0 * n, "gps": int(n == 0)} for n in range(count)]


def ranging_ends(at_s):
    """A fault after which only clients fill the stakes, for a run so fast that a test may take days of the survey."""
    return {"kind": "ranging_outage", "start_s": at_s, "select": {"all": True}}


class Launched:
    """A command, and all the processes that come from it, which share its session."""

    def __init__(self, log, *arguments, module="tests.engines.host.launch"):
        self._log = log
        command = [sys.executable, "-m", module, *map(str, arguments)]
        environment = os.environ | {"PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1", LAUNCHED_AT: str(time.time())}
        with log.open("ab") as file:
            self.process = subprocess.Popen(command, env=environment, stdout=file, stderr=file, start_new_session=True)

    @property
    def output(self):
        return self._log.read_text()

    def family(self):
        """The name of each of its living processes, by id."""
        found = {}
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.getsid(int(folder.name)) == self.process.pid:
                    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
                    if rest.split()[0] != "Z":
                        found[int(folder.name)] = name
        return found

    def finish(self):
        assert self.process.wait(PATIENCE_S) == 0, self.output
        assert not self.family()

    def kill(self):
        self.process.kill()
        self.process.wait()
        eventually(lambda: not self.family())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()


@contextmanager
def frozen(*hosts):
    """Stops all their processes, so that a copy of their folders is of one moment."""

    def send(number):
        for host in hosts:
            with suppress(ProcessLookupError):  # it was killed
                os.killpg(host.process.pid, number)

    def are_stopped():
        with suppress(OSError):  # a thread has just ended
            tasks = (task for host in hosts for pid in host.family() for task in Path(f"/proc/{pid}/task").iterdir())
            return all((task / "stat").read_text().rpartition(")")[2].split()[0] == "T" for task in tasks)

    send(signal.SIGSTOP)
    try:
        eventually(are_stopped)
        yield
    finally:
        send(signal.SIGCONT)


def eventually(condition):
    """The condition's first true value."""
    deadline_s = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline_s, "timed out"
        time.sleep(0.02)
    return value


def answer(run, stake, after_s=-1.0):
    """The stake's first answer with an estimate from after `after_s`, however long its host takes to start."""

    def attempt():
        with suppress(UserError):
            estimate = client.ask(run, stake, 1.0)
            return estimate if estimate["t_s"] > after_s else None

    return eventually(attempt)


@contextmanager
def timeout_once_told(cause, least_s):
    """For one call of a client. Its time runs out after `least_s`, but not before a host has named such a cause."""
    began_s, told = time.monotonic(), []

    def loads(text):
        if re.search(cause, (message := json.loads(text)).get("waiting", "")):
            told.append(message)
        return message

    def now_s():
        return time.monotonic() + PATIENCE_S * (bool(told) and time.monotonic() > began_s + least_s)

    own_time = SimpleNamespace(monotonic=now_s, sleep=time.sleep)
    with patch.multiple(client, time=own_time, json=SimpleNamespace(loads=loads, dumps=json.dumps)):
        yield PATIENCE_S


def estimates(*runs):
    """Each stake's rows, in order."""
    rows = defaultdict(list)
    for row in Record(runs).table("estimates").sort_by("t_s").to_pylist():
        rows[row["stake"]].append(row)
    return rows


def acks(*runs):
    return Record(runs).table("acks").to_pylist()


def held(runs, ids):
    """The range of each reading on each stake's disk."""
    rows = read_holdings(runs, ids).table.to_pylist()
    ranges_m = {(row["stake"], row["reading"]): row["range_m"] for row in rows}
    assert len(ranges_m) == len(rows)
    return ranges_m


def total(run, counter):
    return sum(json.loads(path.read_text())[counter] for path in (run / "hosts").glob("*-*.json"))


class Fleet:
    """Several hosts on this machine, whose survey starts in `lead_s` seconds.

    On a busy machine they load for longer than that, and join late. So wait for what they have done, not for a time.
    """

    def __init__(self, stack, folder, scenario, count, speedup, lead_s=3.0, spares=0):
        self._stack, self._folder, self._scenario, self._speedup = stack, folder, scenario, speedup
        count += spares
        self.ports = [next(PORTS) for _ in range(count)]
        (folder / "hosts.txt").write_text(
            "".join(f"{LOOPBACK}:{port}{' spare' * (n >= count - spares)}\n" for n, port in enumerate(self.ports))
        )
        self.runs = [folder / f"run{index}" for index in range(count)]
        self.data = [folder / f"data{index}" for index in range(count)]
        self.start_at = time.time() + lead_s
        self.hosts = {}

    def start(self, index, *more, **options):
        arguments = ["--out", self.runs[index], "--hosts", self._folder / "hosts.txt", "--index", index]
        arguments += ["--start-at", self.start_at, "--speedup", self._speedup, "--data", self.data[index], *more]
        launched = Launched(self._folder / f"host{index}.txt", "host", self._scenario, *arguments, **options)
        self.hosts[index] = self._stack.enter_context(launched)

    def now_s(self):
        return (time.time() - self.start_at) * self._speedup

    def await_silence(self, asked, *indices):
        """Until that host calls these dead. Before then, their last packets may be read late and pass for answers."""

        def states():
            return {client.hosts(self.runs[asked], PATIENCE_S)["hosts"][index]["state"] for index in indices}

        eventually(lambda: states() == {"dead"})

    def stop(self):
        """Ends the hosts early, as a launcher would."""
        for host in self.hosts.values():
            host.process.terminate()
        for host in self.hosts.values():
            host.process.wait(PATIENCE_S)
            assert not host.family()


@contextmanager
def fleet(folder, scenario, count, speedup, **options):
    """It starts no spare, which would take the place of a host that is slow to load."""
    with ExitStack() as stack:
        hosts = Fleet(stack, folder, scenario, count, speedup, **options)
        for index in range(count):
            hosts.start(index)
        yield hosts
