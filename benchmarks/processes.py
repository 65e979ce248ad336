"""What real processes cost on this machine: python benchmarks/processes.py STAKES ROUNDS"""

import json
import sys
import tempfile
import time
from pathlib import Path

from icestake.engines.processes import run_processes
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario


def main(stakes: int, rounds: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        scenario = load_scenario(survey(Layout(stakes, gps=max(6, stakes // 300), seed=7), rounds=rounds).write(folder))
        started_s = time.monotonic()
        run_processes(scenario, folder / "run")
        whole_s = time.monotonic() - started_s
        used = json.loads(next((folder / "run" / "hosts").glob("0-*.json")).read_text())
    per_stake_round_ms = 1000 / (stakes * rounds)
    print(f"MiB a stake process      {used['peak_bytes_per_stake_process'] / 2**20:.2f}")
    print(f"MiB a stake, all told    {used['peak_memory_bytes'] / stakes / 2**20:.2f}")
    print(f"CPU ms a stake-round     {used['cpu_s'] * per_stake_round_ms:.2f}")
    print(f"  of which the engine    {used['engine_cpu_s'] * per_stake_round_ms:.2f}")
    print(f"speed-up                 {scenario.duration_s / used['wall_s']:.0f}")
    print(f"seconds starting, ending {whole_s - used['wall_s']:.0f}")


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]))
