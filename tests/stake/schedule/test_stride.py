"""Stakes on a computer that skips most of their wakes."""

import itertools

import pytest

from icestake.stake.ports import address
from icestake.stake.schedule.stride import Stride
from tests.stake.net import ROUND_S, Net, grid


@pytest.mark.parametrize("skips", [[1], [1, 2, 3]])
def test_a_mesh_whose_stakes_miss_most_wakes_settles_and_blames_no_radio(skips):
    net = Net(grid(7, 50.0), gps=("0,0", "0,6", "6,0", "6,6"))
    net.tamper = lambda _, frames: [each for each in frames if each.t_s > (net.rounds - 3) * ROUND_S]
    for skipped in itertools.islice(itertools.cycle(skips), 120):
        net.run(1).rounds += skipped
    raised = {alarm.kind for outputs in net.outputs.values() for each in outputs for alarm in each.alarms}
    assert "ranging" not in raised
    assert sum(map(net.is_open, net.places)) >= 0.9 * len(net.places)


def test_a_stake_that_misses_most_frames_names_a_lost_neighbour_only_once_it_hears_again():
    def named():
        return {(each.about, each.kind) for outputs in net.outputs.values() for one in outputs for each in one.alarms}

    net = Net(grid(4)).run(40)
    net.silenced = {"1,1"}
    for _ in range(60):
        net.run(1).rounds += 3
    assert not named()
    net.run(10)
    assert named() == {(address("1,1"), "lost")}


def test_neither_one_pause_nor_sleep_nor_uneven_wakes_lengthen_the_stride():
    stride = Stride(60.0)
    for wake, now_s in ((1, 0), (2, 67), (3, 120), (8, 427), (9, 9000), (10, 9067)):
        stride.note(wake, now_s)
        assert stride.rounds == 1
