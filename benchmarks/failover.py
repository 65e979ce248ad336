"""python -m benchmarks.failover FOLDER: kills or pauses one of many hosts under clients' load, and times the healing.

The hosts and a spare are real, on this machine's loopback addresses. docs/hosts.md has the figures.
"""

import json
import os
import selectors
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from multiprocessing import Pool
from pathlib import Path

import click
import numpy as np

from icestake.engines.host import client
from icestake.errors import UserError
from icestake.world.builtin import Layout, survey
from icestake.world.placement import place
from icestake.world.scenario import load_scenario

_CALM_S, _AFTER_S, _PATIENCE_S = 20.0, 60.0, 300.0
_CLIENTS = 500  # each has a socket, whose queue may hold only ten replies
_REPEAT_S, _LOST_S = 0.02, 5.0


def ask_at_a_rate(runs: list[Path], stakes: list[str], rate: float, until_s: float) -> np.ndarray:
    """When each `ask` was due, and how long it took; infinite if it failed. They are repeated as a client's are."""
    controls = [json.loads((run / client.CONTROL_FILE).read_bytes()) for run in runs]
    draw, due_s, calls, waiting = np.random.default_rng(1), time.time(), [], {}
    with ExitStack() as stack:
        ready, delays = stack.enter_context(selectors.DefaultSelector()), Counter()
        ends = [stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)) for _ in range(_CLIENTS)]
        for end in ends:
            end.bind("")
            end.setblocking(False)
            ready.register(end, selectors.EVENT_READ)
        while (now_s := time.time()) < until_s or waiting:
            while due_s <= min(now_s, until_s):
                control, stake = controls[draw.integers(len(runs))], stakes[int(len(stakes) * draw.random() ** 3)]
                request = {"verb": "ask", "stake": stake, "token": control["token"], "call": len(calls)}
                waiting[len(calls)] = [due_s, _REPEAT_S, json.dumps(request).encode(), f"\0{control['socket']}"]
                calls.append([due_s, np.inf])
                due_s += draw.exponential(1 / rate)
            for number, each in [each for each in waiting.items() if each[1][0] <= now_s]:
                each[:2] = now_s + each[1], min(2 * each[1], 0.5)
                try:
                    ends[number % _CLIENTS].sendto(*each[2:])
                except OSError:
                    delays["the host's queue is full"] += 1
                if now_s - calls[number][0] > _LOST_S:
                    del waiting[number]
            for key, _ in ready.select(0.001):
                reply = json.loads(key.fileobj.recv(client.REPLY_BYTES))
                if "done" in reply and waiting.pop(reply["call"], None):
                    calls[reply["call"]][1] = time.time() - calls[reply["call"]][0]
                elif "waiting" in reply:
                    delays[reply["waiting"] or "the stake has yet to answer"] += 1
    for cause, count in delays.most_common(4):
        click.echo(f"{count:,} times, {cause}")
    return np.array(calls)


def wait_for(condition: Callable[[], object]) -> float:
    """Returns the Unix time."""
    deadline_s = time.time() + _PATIENCE_S
    while time.time() < deadline_s:
        with suppress(UserError):
            if condition():
                return time.time()
        time.sleep(0.1)
    raise click.ClickException("the hosts did not get there; see their logs")


@click.command()
@click.argument("root", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--hosts", default=5)
@click.option("--stakes", default=100)
@click.option("--speedup", default=30.0)
@click.option("--asks", default=1000.0, help="A second, for the other hosts' stakes.")
@click.option("--pause", is_flag=True, help="Freeze the host until it is replaced, in place of killing it.")
def main(root: Path, hosts: int, stakes: int, speedup: float, asks: float, pause: bool) -> None:
    path = survey(Layout(stakes, gps=6), 10_000).write(root / "survey")
    scenario, port = load_scenario(path), 20_000 + os.getpid() % 10_000
    lines = [f"127.0.{n // 250 + 1}.{n % 250 + 1}:{port} rack=r{n % 3}" for n in range(hosts + 1)]
    (root / "hosts.txt").write_text("\n".join(lines) + " spare\n")
    runs, start_at, victim = [root / f"run{n}" for n in range(hosts + 1)], time.time() + 20, 0
    is_lost = place(scenario, hosts) == victim
    lost, others = ([scenario.stakes.ids[row] for row in np.flatnonzero(each)] for each in (is_lost, ~is_lost))

    def start(index: int) -> subprocess.Popen[bytes]:
        options = {"out": runs[index], "hosts": root / "hosts.txt", "index": index, "start-at": start_at}
        command = [sys.executable, "-m", "icestake", "host", path, f"--speedup={speedup}"]
        command += [f"--{name}={value}" for name, value in options.items()]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        stack.callback(process.wait)
        stack.callback(process.terminate)
        return process

    with ExitStack() as stack:
        old = [start(index) for index in range(hosts)][victim]
        wait_for(lambda: {each["state"] for each in client.hosts(runs[1])["hosts"]} == {"running"})
        start(hosts)
        wait_for(lambda: client.hosts(runs[1])["spares"] and client.ask(runs[1], lost[0])["t_s"] > 1800)
        pool = stack.enter_context(Pool(1))
        load = pool.apply_async(ask_at_a_rate, (runs[1:hosts], others, asks, time.time() + _CALM_S + _AFTER_S))
        time.sleep(_CALM_S)
        os.killpg(old.pid, signal.SIGSTOP if pause else signal.SIGKILL)
        stack.callback(lambda: old.poll() is None and os.killpg(old.pid, signal.SIGCONT))
        struck_s = time.time()
        named_s = wait_for(lambda: client.hosts(runs[1])["hosts"][victim]["state"] == "dead")
        click.echo(f"`status` names the host after {named_s - struck_s:.1f} s")
        click.echo(f"its stakes answer after {wait_for(lambda: client.ask(runs[1], lost[0], 0.5)) - struck_s:.1f} s")
        due_s, taken_s = load.get().T
        for name, part in (("before", due_s < struck_s), ("in the minute after", due_s >= struck_s)):
            median_ms, slowest_ms = 1000 * np.quantile(taken_s[part], [0.5, 0.99], method="higher")
            failed = np.isinf(taken_s[part]).sum()
            click.echo(f"`ask` {name}: median {median_ms:.1f} ms, slowest 1% {slowest_ms:.0f} ms, {failed} failed")
        reports = [json.loads(path.read_bytes()) for run in runs[1:] for path in run.glob("hosts/*-*.json")]
        click.echo(f"at most {max(each.get('peers', 0) for each in reports)} peers; ", nl=False)
        click.echo(f"{sum(each['skipped_rounds'] for each in reports)} rounds skipped")


if __name__ == "__main__":
    main()
