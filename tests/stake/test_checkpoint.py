"""A checkpoint is of use only under the settings that wrote it."""

from dataclasses import replace

import pytest

from icestake.stake.checkpoint import load_checkpoint
from icestake.stake.model import model_of
from tests.stake import net as bench
from tests.stake.net import BOX, MODEL, ROUND_S, SHEET, Net, grid

SOUTH = (BOX[0], BOX[1] - 1000, BOX[2], BOX[3] - 1000)
OTHERS = {
    "moved box": model_of(SHEET, SOUTH, ROUND_S),
    "wider box": model_of(SHEET, (*BOX[:3], BOX[3] + 1000), ROUND_S),
    "round": model_of(SHEET, BOX, 2 * ROUND_S),
    "speed bound": model_of(replace(SHEET, terrain=replace(SHEET.terrain, max_speed_m_per_day=6.0)), BOX, ROUND_S),
    "range": model_of(replace(SHEET, radio=replace(SHEET.radio, range_m=120.0)), BOX, ROUND_S),
}


@pytest.fixture(scope="module")
def disk():
    return Net(grid()).run(30).disks["0,0"]


@pytest.mark.parametrize("change", OTHERS)
def test_other_settings_find_no_checkpoint(disk, change):
    assert all(load_checkpoint(disk, 30 * ROUND_S, MODEL))
    assert not any(load_checkpoint(disk, 30 * ROUND_S, OTHERS[change]))


def test_stakes_that_restart_with_a_new_box_stay_covered_and_map_again(monkeypatch):
    net = Net(grid()).run(40)
    monkeypatch.setattr(bench, "BOX", SOUTH)
    late = set(net.places) - net.gps
    for name in net.places:
        net.boot(name)
    net.silenced = set(late)
    net.run(10).silenced.clear()
    for _ in range(50):
        assert all(map(net.run(1).covered, net.places))
    assert all(map(net.is_open, net.places))
