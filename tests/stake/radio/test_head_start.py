"""The budget's head start rests on the word of planting, and on no clock."""

import numpy as np
import pytest

from icestake.stake.ports import DAY_S, StakeConfig
from icestake.stake.radio.bucket import RUSH_S, WINDOW_S, given_s
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX, ROUND_S, SHEET, Net, grid
from tests.stake.schedule.watched import Watched, during

NAMES = [f"s{n}" for n in range(16)]


@pytest.mark.parametrize("clock_s", [0.0, 40 * DAY_S])
def test_only_a_stake_that_is_told_of_its_planting_takes_it_and_only_once(clock_s):
    def budget_s(disk, **told):
        return Stake(StakeConfig("a", 0.0, BOX, ROUND_S, SHEET, **told), disk, clock_s).clock.budget_s

    assert budget_s(disk := MemoryDisk("a"), was_silent=True) == 0
    assert budget_s(disk, was_silent=True) == budget_s(MemoryDisk("a")) == given_s(SHEET.radio, ROUND_S) == 200
    assert budget_s(MemoryDisk("a"), was_silent=True, head_start=False) == WINDOW_S


@pytest.mark.parametrize("disk", ["empty", "keep"])
def test_a_stake_that_is_planted_late_takes_it_and_its_next_life_repays_it(tmp_path, disk):
    rows = [
        {"id": name, "x": 42.0 * (n % 4) + n, "y": 42.0 * (n // 4), "gps": int(n in (0, 3, 12, 15)), "planted_s": 7200}
        for n, name in enumerate(NAMES)
    ]
    faults = [during("crash", 136, 0.2, NAMES, disk=disk)]
    run = Watched(
        tmp_path, 200, rows, fault=faults, radio={"budget_bytes_per_hour": 4000}, terrain={"max_slope_deg": 30}
    )
    traffic = run.report.run.record.table("traffic")
    early_bytes = np.array(traffic["bytes"])[np.array(traffic["t_s"]) < 7200 + RUSH_S].sum() / len(NAMES)
    assert early_bytes > 1.5 * 4000 * RUSH_S / WINDOW_S
    assert run.report.promises["budget"].holds


@pytest.mark.parametrize(("rounds", "is_repaid"), [(20, False), (70, True)])
def test_a_lost_disk_repays_it_until_a_reading_shows_that_the_first_hour_is_over(rounds, is_repaid):
    net = Net(grid(3), gps=("0,0", "0,2", "2,0")).run(rounds)
    net.boot("1,1", wiped=True)
    budget_s = net.run(8).stakes["1,1"].clock.budget_s
    assert (budget_s >= WINDOW_S) == is_repaid and budget_s <= net.rounds * ROUND_S
