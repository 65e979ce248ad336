"""A GPS stake that no patch holds is still an anchor."""

import math

import numpy as np
import pytest

from icestake.stake.bootstrap.outpost import place_outpost
from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bootstrap.path_lengths import ROAD, V
from icestake.stake.core.gaussian import mahalanobis2, unit
from icestake.stake.gnss.beacons import beacon_tag
from icestake.stake.ports import address
from icestake.stake.radio.neighbours import tag_of
from tests.stake.bootstrap.test_neck import spur_net
from tests.stake.net import MODEL, Net, holds

ROWS = 8
STRIP = {
    f"{row},{file}": complex(40 * row + 5 * (file % 2), 150 + 33 * file + 4 * (row % 3))
    for row in range(ROWS)
    for file in range(3)
}
HEAD, HOST, LAST = -30 + 150j, f"{ROWS - 1},0", 40 * ROWS + 150j
# The stakes beyond the last row, and for some of them the only stakes that they have a link to.
ENDS = {
    "two sides": ({"last": LAST, "end": LAST + 42 - 18j}, {"end": {"last", HOST}}),
    "one ring": ({"last": LAST, "end": LAST + 50 - 25j}, {"end": {"last"}}),
    "a link is out": ({"last": LAST, "end": LAST + 25 + 20j}, {"end": {"last", HOST}}),
}


def strip(end: str, rounds: int) -> Net:
    places, only = ENDS[end]
    net = Net(STRIP | places | {"head": HEAD}, gps=("head", "end"))
    net.only = only
    return net.run(rounds)


def outposts(net: Net) -> dict:
    found = {name: stake.anchors.frame.outpost(tag_of(address("end"))) for name, stake in net.stakes.items()}
    return {name: place for name, place in found.items() if place}


def in_frame(net: Net, name: str, place: complex) -> complex:
    """A true place in a stake's frame, by its distances from the stakes of its patch."""
    tags, points, _ = net.stakes[name].anchors.frame.patch
    by_tag = {tag_of(address(each)): there for each, there in net.places.items()}
    true = np.array([by_tag[tag] for tag in tags.tolist()])
    fits = []
    for arms, arm in (
        (true - true.mean(), place - true.mean()),
        ((true - true.mean()).conj(), (place - true.mean()).conjugate()),
    ):
        turn = unit(complex((points - points.mean()) @ arms.conj()))
        fits.append((np.abs(points.mean() + turn * arms - points).sum(), points.mean() + turn * arm))
    return min(fits)[1]


@pytest.mark.parametrize("end", ENDS)
def test_a_strip_that_ends_in_an_outpost_has_two_lobes(end):
    net = strip(end, 45)
    head, tail = net.places["head"], net.places["end"]
    for name in (f"{row},2" for row in range(1, 5)):
        region = net.estimate(name).region
        image = head + ((net.places[name] - head) / (tail - head)).conjugate() * (tail - head)
        assert len(region) == 2 and net.covered(name) and any(holds(each, image) for each in region), name
    patches = [stake.anchors.frame.patch for name, stake in net.stakes.items() if name != "end"]
    assert not any(tag_of(address("end")) in patch.tags for patch in patches if patch)


@pytest.mark.parametrize("end", ENDS)
def test_every_host_allows_for_the_outposts_true_place(end):
    """The end of an arc can be 2.5 standard deviations out along both axes."""
    net = strip(end, 20)
    assert "last" in outposts(net)
    for name, place in outposts(net).items():
        assert mahalanobis2(place.v, place.b, place.mean - in_frame(net, name, net.places["end"])) < 3.5**2, name


def test_a_link_to_a_peer_that_the_patch_lacks_still_counts():
    net = strip("two sides", 20)
    frame, held = net.stakes[HOST].anchors.frame, outposts(net)[HOST]
    patch = Patch(*(column[frame.patch.tags != tag_of(address("last"))] for column in frame.patch))
    place = place_outpost(tag_of(address("end")), patch, frame.joined_lists(), True, MODEL)
    assert abs(place.mean - held.mean) < 5.0 and place.major_m < 1.3 * held.major_m


def test_a_firm_baseline_replaces_a_hosted_one_when_another_link_comes_up():
    net = Net(STRIP | {"head": HEAD, "last": LAST, "end": LAST + 25 + 20j}, gps=("head", "end"))
    anchors = net.stakes["4,1"].anchors
    variances = []
    for only in ({"end": {"last"}}, {}):
        net.only = only
        net.run(30)
        baseline = anchors.baselines.own[anchors.beacons.held[beacon_tag(address("end"))].slot]
        assert baseline[ROAD] < math.inf
        variances.append(baseline[V])
    assert variances[0] > 100.0 and variances[1] < 10.0


def test_a_gps_stake_on_many_links_is_no_outpost_to_the_stakes_across_a_neck():
    net, far = spur_net()
    net.run(30)
    assert not any(net.stakes[name].anchors.count for name in far)
