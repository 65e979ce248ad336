"""When a stake takes its vectors' word."""

import pytest

from icestake.stake import particles
from icestake.stake.landmarks import CHECK_ROUNDS, RESIGHT_ROUNDS
from tests.stake.net import CORNERS, Net, grid

INNER = "1,1"


@pytest.mark.parametrize(("gps", "waits"), [(CORNERS, True), (CORNERS[:2], False)])
def test_roads_rule_out_one_of_two_vectors_images_only_once_a_third_has_had_time_to_come(gps, waits):
    """Either vector may have come through a folded patch, and the image that is left would pass for confirmed."""
    net = Net(grid(), gps=gps).run(3 * CHECK_ROUNDS)
    net.boot(INNER, wiped=True)
    landmarks = net.stakes[INNER].landmarks

    def sight(vectors, point, error, now_s, out):
        if len(landmarks.beacons.held) < len(gps) or net.rounds < 6 * CHECK_ROUNDS:
            return 0, 1
        for cloud, offset in zip(out, (0, 900), strict=True):
            cloud[:] = particles.draws(particles.OWN, 1)
            cloud[0] = net.places[INNER] + offset
        return 2, 2

    landmarks._sight = sight
    counts = [len(net.run(1).stakes[INNER].landmarks.images) for _ in range(5 * CHECK_ROUNDS + 2 * RESIGHT_ROUNDS)]
    assert counts[-1] == 1
    assert CHECK_ROUNDS <= counts.count(2) <= CHECK_ROUNDS + RESIGHT_ROUNDS if waits else 2 not in counts


@pytest.mark.parametrize("tie_m", [15.0, 40.0])
def test_doubt_about_a_gps_stakes_links_does_not_widen_its_own_region(tie_m):
    """With the larger doubt it has no mode at all."""
    net = Net(grid())
    landmarks = net.stakes["0,0"].landmarks
    landmarks._tie_m = lambda: tie_m
    net.run(4)
    assert landmarks.images[0].major_m > 10.0 and net.is_open("0,0")
