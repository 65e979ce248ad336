"""Runs a season on one core, and notes the CPU time and memory at the end of each day."""

import resource
import time
from pathlib import Path
from unittest.mock import patch

from icestake.engines.sim import run_sim
from icestake.engines.sim.workers import Solo
from icestake.stake.ports import DAY_S
from icestake.world.scenario import Scenario
from icestake.world.schedule import SLOTS

COSTS_FILE = "costs.csv"  # beside the run: day, CPU seconds so far, resident MiB


def run_noting_costs(scenario: Scenario, run: Path) -> None:
    steps_a_day, plain_step = SLOTS * DAY_S / scenario.round_s, Solo.step

    def noted_step(solo: Solo, step: int) -> None:
        plain_step(solo, step)
        if (day := int(solo.next_step // steps_a_day)) > step // steps_a_day:
            pages = int(Path("/proc/self/statm").read_text().split()[1])
            with run.with_name(COSTS_FILE).open("a") as file:
                file.write(f"{day},{time.process_time():.1f},{pages * resource.getpagesize() / 2**20:.0f}\n")

    with patch.object(Solo, "step", noted_step):
        run_sim(scenario, run, 1, resume=True)
