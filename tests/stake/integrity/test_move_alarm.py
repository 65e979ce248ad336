"""What a moved stake concludes from its former place, and what it must not take from it."""

import pytest

from icestake.stake.bp.meshes import Saved
from icestake.stake.bp.mode import NOW
from icestake.stake.checkpoint import load_checkpoint
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.integrity.move_alarm import MoveAlarm
from icestake.stake.ports import Ellipse, Estimate
from tests.stake.net import MODEL, ROUND_S, Net, grid

NOWHERE = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 2000.0, 2000.0, 0.0),))
HOME = Gaussian(0j, 0.5, 0j)


def test_a_place_that_is_too_wide_to_show_a_move_does_not_replace_the_former_one():
    alarm = MoveAlarm(MODEL, HOME, 0.0)
    for number, sigma_m in enumerate([20.0] * 40 + [1.0]):
        estimate = NOWHERE._replace(region=(Ellipse(40.0, 0.0, 3 * sigma_m, 3 * sigma_m, 0.0),))
        alarm.update(number * ROUND_S, estimate, Gaussian(40 + 0j, sigma_m**2, 0j), None)
    assert alarm.stands(41 * ROUND_S)


@pytest.mark.parametrize("has_voted", [False, True])
def test_a_fix_elsewhere_names_a_move_only_if_links_broke_too(has_voted):
    alarm = MoveAlarm(MODEL, HOME, 0.0)
    if has_voted:
        alarm.take_vote(30.0, is_sure=False, least_m=0.0)
    alarm.update(60.0, NOWHERE, None, Gaussian(30 + 0j, 0.5, 0j))
    assert alarm.stands(60.0) == has_voted


@pytest.mark.parametrize(("off_m", "is_wary", "is_taken"), [(5, False, True), (5, True, False), (50, False, False)])
def test_a_wide_image_admits_the_saved_cloud_only_near_by_and_without_news_of_a_move(off_m, is_wary, is_taken):
    net = Net(grid()).run(25)
    anchors, choice = net.stakes["1,1"].anchors, net.stakes["1,1"].belief.choice
    cloud = choice.modes[0].rows[NOW].copy()
    cloud[0] += off_m
    choice._saved = Saved(cloud, choice.era)
    choice.clear()
    anchors.frame.doubt_silence(of_a_group=is_wary)
    anchors.images = [anchors.images[0]._replace(v=15.0**2)]
    anchors.clouds[:, 1:] *= 15.0 / abs(anchors.clouds[0, 1:]).std()
    choice.update(net.rounds * ROUND_S, new_images=True)
    assert (choice.modes[0].rows[NOW][0] == cloud[0]) == is_taken


def test_a_move_takes_the_old_cloud_off_the_disk_and_leaves_the_place_for_the_alarm():
    net = Net(grid()).run(45)
    stake, life = net.stakes["1,1"], net.stakes["1,1"].life
    net.places["1,1"] += 12 + 9j
    assert any(net.run(1).stakes["1,1"].life is not life for _ in range(30))
    memo = load_checkpoint(net.disks["1,1"], net.rounds * ROUND_S, stake.life._model)
    assert memo.saved is None and memo.place is not None
