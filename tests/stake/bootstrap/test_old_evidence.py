"""What a replanted stake leaves behind: ranges and baselines to its old place."""

import math

import numpy as np
import pytest

from icestake.stake.bootstrap.leaps import Leaps
from icestake.stake.bootstrap.path_lengths import BASELINE_FIELDS, PX, ROAD, SURVEYED
from icestake.stake.gnss.beacons import PATH, X
from icestake.stake.ports import address
from icestake.stake.radio.neighbours import tag_of
from tests.stake.net import MODEL, Net, grid


def test_a_link_leaves_the_lists_while_its_other_end_disowns_it():
    stake = Net(grid()).run(20).stakes["1,1"]
    frame, peer = stake.anchors.frame, stake.neighbours.peers[address("1,2")]
    whole, size = frame._lists[tag_of(peer.address)], len(frame.joined_lists())
    frame.take_lists(peer, whole.without({tag_of(address("2,2"))}).pack())
    assert len(frame.joined_lists()) == size - 8  # a tag and a range, at both ends
    frame.take_lists(peer, whole.pack())
    assert len(frame.joined_lists()) == size


@pytest.mark.parametrize(
    ("leap_m", "length_m", "road_m", "surveyed_s", "is_echo"),
    [
        (50.0, 100.0, 300.0, 0.0, True),
        (2.0, 100.0, 300.0, 0.0, False),
        (50.0, 100.0, 120.0, 0.0, False),
        (50.0, 150.0, 300.0, 0.0, False),
        (50.0, 100.0, 300.0, 700.0, False),
    ],
)
def test_after_a_leap_a_longer_road_must_bring_news(leap_m, length_m, road_m, surveyed_s, is_echo):
    beacons, baselines = np.zeros((6, 10)), np.full((6, BASELINE_FIELDS), math.inf)
    beacons[1:, PATH], baselines[0] = math.inf, 0.0
    baselines[0, [PX, ROAD]] = 100.0, 120.0
    leaps = Leaps(beacons, MODEL)
    leaps.look(beacons, baselines, 0j)
    beacons[0, X] += leap_m
    leaps.look(beacons, baselines, 0j)
    baselines[0, [PX, ROAD, SURVEYED]] = length_m, road_m, surveyed_s
    assert leaps.is_echo(0, baselines[0], 0j, 600.0) == is_echo
