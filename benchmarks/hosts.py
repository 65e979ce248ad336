"""What one host of `frostmark` costs: python benchmarks/hosts.py HOSTS RUNNING ROUNDS SPEEDUP

Shares the survey out among HOSTS, and runs RUNNING neighbouring ones on this machine's loopback addresses.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from icestake.engines.firmware import warm_up
from icestake.world import builtin
from icestake.world.links import ever_linked
from icestake.world.placement import place
from icestake.world.scenario import Scenario, load_scenario

HEAD_START_S = 60


def patch(scenario: Scenario, host_of: np.ndarray, count: int) -> list[int]:
    """The hosts nearest to the most central GPS stake."""
    xy = scenario.ice.xy
    gps = xy[scenario.stakes.gps]
    centre = gps[np.linalg.norm(gps - xy.mean(axis=0), axis=1).argmin()]
    middles = np.array([xy[host_of == host].mean(axis=0) for host in range(host_of.max() + 1)])
    return np.linalg.norm(middles - centre, axis=1).argsort()[:count].tolist()


def run(path: Path, hosts: int, running: list[int], speedup: float) -> list[dict]:
    folder = path.parent
    (folder / "hosts.txt").write_text("".join(f"127.0.{1 + i // 250}.{1 + i % 250}\n" for i in range(hosts)))
    command = f"-m icestake host {path.name} --hosts hosts.txt --speedup {speedup}"
    command += f" --start-at {time.time() + HEAD_START_S}"
    started = [
        subprocess.Popen([sys.executable, *f"{command} --index {i} --out run{i}".split()], cwd=folder) for i in running
    ]
    if any([process.wait() for process in started]):
        raise SystemExit("a host failed")
    return [json.loads(report.read_text()) for report in folder.glob("run*/hosts/*-*.json")]


def main(hosts: int, count: int, rounds: int, speedup: float) -> None:
    warm_up()
    with tempfile.TemporaryDirectory() as name:
        path = builtin.write("frostmark", Path(name))
        path.write_text(re.sub(r"(?m)^duration_s = .*", f"duration_s = {60 * rounds}", path.read_text()))
        scenario = load_scenario(path)
        host_of = place(scenario, hosts)
        running = patch(scenario, host_of, count)
        reports = run(path, hosts, running, speedup)
    neighbours = {i: set(host_of[ever_linked(scenario, np.flatnonzero(host_of == i))[1]]) - {i} for i in running}
    inner = [report for report in reports if neighbours[report["host"]] <= set(running)]
    print(f"medians of {len(inner or reports)} hosts; {len(inner)} had all their neighbours running")
    figures = {
        "stakes": lambda used: used["stakes"],
        "neighbouring hosts": lambda used: len(neighbours[used["host"]]),
        "cores busy": lambda used: used["cpu_s"] / used["wall_s"],
        "  the engine's share": lambda used: used["engine_cpu_s"] / used["cpu_s"],
        "CPU ms a stake-round": lambda used: 1000 * used["cpu_s"] / used["stakes"] / rounds,
        "MiB": lambda used: used["peak_memory_bytes"] / 2**20,
        "kB sent a second": lambda used: used["bytes_sent"] / 1000 / used["wall_s"],
        "packets sent a second": lambda used: used["packets_sent"] / used["wall_s"],
        "worst lag, s": lambda used: used["worst_lag_wall_s"],
    }
    for label, figure in figures.items():
        print(f"{label:24} {np.median([figure(used) for used in inner or reports]):.3f}")
    for key in ("skipped_rounds", "packets_lost"):
        print(f"{key + ', in all':24} {sum(used[key] for used in reports)}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:4]), float(sys.argv[4]))
