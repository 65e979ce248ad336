"""What a replanted stake leaves behind: ranges and baselines to its old place."""

import math

import numpy as np
import pytest

from icestake.stake.bootstrap.leaps import Leaps
from icestake.stake.bootstrap.path_lengths import BASELINE_FIELDS, ROAD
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


@pytest.mark.parametrize(("leap_m", "road_m"), [(50.0, 120.0), (2.0, math.inf)])
def test_a_gps_stake_that_leaves_its_track_is_noticed_once(leap_m, road_m):
    beacons, baselines = np.zeros((6, 10)), np.full((6, BASELINE_FIELDS), math.inf)
    beacons[1:, PATH], baselines[0, ROAD] = math.inf, 120.0
    leaps = Leaps(beacons, MODEL)
    leaps.nearest_m(baselines)
    beacons[0, X] += leap_m
    assert [leaps.nearest_m(baselines) for _ in range(2)] == [road_m, math.inf]
