"""When a stake takes its baselines' word."""

import math

import pytest

from icestake.stake.bootstrap.anchors import CHECK_ROUNDS, RESECT_ROUNDS
from icestake.stake.bootstrap.baselines import HOST_ROUNDS
from icestake.stake.core import particles
from icestake.stake.gnss.beacons import VARIANCE
from icestake.stake.ports import DataSheet, Fix, RadioSheet
from tests.stake.net import CORNERS, ROUND_S, Net, grid

INNER = "1,1"


def test_two_first_baselines_give_no_side_and_no_lobes_until_a_third_has_had_time_to_come():
    """Either may have come through a folded patch, or point at a wrong fix."""
    net = Net(grid()).run(3 * CHECK_ROUNDS)
    net.boot(INNER, wiped=True)
    anchors = net.stakes[INNER].anchors

    def resect(baselines, point, error, now_s, out):
        if net.rounds < 6 * CHECK_ROUNDS:
            return math.nan, 1
        for cloud in out:
            cloud[:] = particles.draws(particles.OWN, 1)
            cloud[0] = net.places[INNER] + 30
        return 0.0, 2

    anchors._resect = resect
    counts = []
    for _ in range(5 * CHECK_ROUNDS + 2 * RESECT_ROUNDS):
        counts.append(len(net.run(1).stakes[INNER].anchors.images))
        assert counts[-1] != 2 or net.covered(INNER)
    assert counts[-1] == 1
    assert CHECK_ROUNDS <= counts.count(2) <= CHECK_ROUNDS + RESECT_ROUNDS


def test_two_first_baselines_give_no_lobes_for_as_long_as_a_third_takes_on_a_scarce_radio():
    net = Net(grid(), sheet=DataSheet(radio=RadioSheet(budget_bytes_per_hour=2250)))
    anchors, truth = net.run(8 * CHECK_ROUNDS).stakes[INNER].anchors, net.places[INNER]

    def resect(baselines, point, error, now_s, out):
        for cloud, side in zip(out, (1, -1, 1, -1), strict=True):
            cloud[:] = particles.draws(particles.OWN, 1)
            cloud[0] = truth + 25 * side
        return 0.0, 2

    anchors._resect, anchors._first_resected, anchors._firm_until = resect, math.inf, 0
    assert all(net.run(1).covered(INNER) for _ in range(3 * CHECK_ROUNDS))
    assert len(anchors.images) == 2


def test_two_first_baselines_that_are_longer_than_the_road_leave_images_that_hold_the_gps_stake():
    net = Net(grid() | {"beside": grid()["0,0"] + 1}).run(3 * CHECK_ROUNDS)
    anchors = net.stakes["beside"].anchors
    anchors.count, anchors._first_resected, anchors.clouds[:, 0] = 2, math.inf, net.places["beside"] + 12
    anchors._take_images(net.rounds * ROUND_S)
    assert anchors.unchecked and all(
        abs(each.mean - net.places["beside"]) < 2 * each.major_m for each in anchors.images
    )


@pytest.mark.parametrize("tie_m", [15.0, 40.0])
def test_doubt_about_a_gps_stakes_links_does_not_widen_its_own_region(tie_m):
    """With the larger doubt it has no mode at all."""
    net = Net(grid())
    anchors = net.stakes["0,0"].anchors
    anchors.station._tie_m = lambda patch_m2: tie_m
    assert any(net.run(1).stakes["0,0"].anchors.station.verdict.checked for _ in range(CHECK_ROUNDS))
    assert anchors.images[0].major_m > 10.0 and net.is_open("0,0")


def test_a_third_gps_stake_gives_no_baseline_while_its_first_patches_may_be_folded():
    """Its first links are few, and a wrong place would move every stake that has only two other baselines."""
    late = "3,3"
    net = Net(grid(), gps=(*CORNERS[:2], late))
    net.silenced = {late}
    net.run(3 * HOST_ROUNDS).silenced = set()
    net.boot(late, wiped=True)
    counts = [net.run(1).stakes[INNER].anchors.count for _ in range(3 * HOST_ROUNDS)]
    assert counts[:HOST_ROUNDS] == [2] * HOST_ROUNDS and counts[-1] == 3
    assert counts[2 * HOST_ROUNDS - 1] == 3


def test_a_gps_stake_adds_no_more_doubt_to_its_fix_than_a_patch_could_hold():
    """A looser one is an outpost. Its baselines carry that doubt, and would count it twice."""
    net = Net(grid())
    anchors = net.stakes[CORNERS[0]].anchors
    assert any(net.run(1) and anchors.station.verdict.checked for _ in range(CHECK_ROUNDS))
    beacons, place = anchors.beacons, net.places[CORNERS[0]]
    for loose_m2, least_m2, most_m2 in (9.0, 8.0, 11.0), (900.0, 20.0, 30.0):
        anchors.station.tie_m2, now_s = loose_m2, (net.rounds + loose_m2) * ROUND_S
        beacons.begin_round(now_s)
        anchors.take_fixes([Fix(now_s, place.real + 1e-4 * loose_m2, place.imag)], now_s)
        assert least_m2 < beacons.table[beacons.held[beacons.own_tag].slot, VARIANCE] < most_m2
