"""Where news of the anchors ends, a carried group closes however few its links were, until the news is back."""

import pytest

from icestake.stake.ports import address
from icestake.stake.radio.neighbours import CHECKED
from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_displacement import GPS, settled
from tests.stake.net import ROUND_S, Net, grid, opened, reach_m
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

GROUP = {f"{column},{row}" for column in (0, 1, 2) for row in range(1, 6)}
RECEIVERS = ("6,0", "6,6", "4,3", "0,0")  # none is in the group


def carry(net: Net, group: set[str]) -> Net:
    for name in group:
        net.places[name] -= 300
    return net.run(30)


@pytest.mark.parametrize("holds", [{"0,1"}, {"0,1", "0,2"}], ids=len)
def test_a_spur_that_hung_on_one_stakes_few_links_stops_claiming_its_old_place(holds):
    spur = {f"spur {name}": place - 190 + 20j for name, place in grid(4).items() if name[2] in "012"}
    net = Net(grid(4) | spur)
    net.only = {name: set(spur) for name in spur} | {"spur 3,1": set(spur) | holds}
    net.run(45)
    assert sum(net.linked(a, b) for a in spur for b in grid(4)) == len(holds)
    assert all(reach_m(net.estimate(name)) < 1000 for name in spur)
    for name in spur:
        net.places[name] -= 500
    assert all(map(net.run(30).covered, spur))
    assert all(map(net.is_open, grid(4)))


def test_an_outage_of_gps_closes_nothing_while_all_links_hold():
    net = settled()
    net.gps = set()
    assert all(map(net.run(60).is_open, net.places))


@pytest.mark.parametrize("dead", [{"0,3", "6,3"}, {"0,2", "0,3", "0,4", "1,2", "1,3", "1,4"}], ids=len)
def test_ground_that_closed_as_stakes_died_in_an_outage_of_gps_opens_with_the_first_fixes(dead):
    net = settled()
    net.gps, net.silenced = set(), dead
    assert all(map(net.run(45).covered, net.places))
    net.gps = set(GPS)
    assert all(map(net.run(15).is_open, net.places.keys() - dead))


def test_ground_that_closed_as_a_link_failed_in_an_outage_of_gps_opens_with_the_first_fixes():
    net = settled()
    net.gps = set()
    net.run(25).only["3,3"] = net.places.keys() - {"3,4"}
    assert all(map(net.run(35).covered, net.places))
    net.gps = set(GPS)
    assert all(map(net.run(15).is_open, net.places))


def test_a_group_that_is_carried_away_during_an_outage_of_gps_stops_claiming_its_old_place():
    net = settled()
    net.gps = set()
    assert all(map(carry(net.run(30), GROUP).covered, GROUP))
    net.gps = set(GPS)
    assert all(map(net.run(15).is_open, GPS))


def test_a_receiver_that_stops_as_it_is_carried_along_does_not_keep_its_group_open():
    net = Net(grid(7), gps=(*RECEIVERS, "1,3")).run(45)
    net.gps = set(RECEIVERS)
    assert all(map(carry(net, GROUP).covered, GROUP))


def test_two_receivers_that_stop_as_they_are_carried_along_do_not_keep_their_group_open():
    net = Net(grid(7), gps=(*RECEIVERS, "0,2", "0,4")).run(45)
    net.gps = set(RECEIVERS)
    assert all(map(carry(net, GROUP).covered, GROUP))


def test_receivers_that_are_carried_off_during_an_outage_do_not_keep_their_group_open():
    net = Net(grid(7), gps=(*RECEIVERS, "0,2", "0,4")).run(45)
    net.gps = set()
    assert all(map(carry(net.run(40), GROUP).covered, GROUP))
    assert all(map(net.covered, net.places))
    net.gps = set(RECEIVERS)
    assert all(map(net.run(15).is_open, RECEIVERS))


def test_in_an_outage_the_side_that_stays_hears_just_what_it_would_if_it_were_carried_off():
    """So no design can keep it open in the first history, and be right in the second."""
    stays, leaves = (Net(grid(7), gps=(*RECEIVERS, "0,2", "0,4")).run(45) for _ in range(2))
    for net, group, by_m in (stays, GROUP, -300), (leaves, leaves.places.keys() - GROUP, 300):
        net.gps = set()
        net.run(40)
        for name in group:
            net.places[name] += by_m
        net.run(30)
    for name in RECEIVERS:
        assert [each.payloads for each in stays.outputs[name]] == [each.payloads for each in leaves.outputs[name]]
        assert stays.estimate(name).region == leaves.estimate(name).region
    assert all(map(leaves.covered, leaves.places))


def test_a_group_that_takes_all_its_anchors_along_in_an_outage_stops_misleading(tmp_path):
    plot = Plot(8, 4, lambda z: 0 * z, receivers=10)
    faults = [plot.fault("gps_outage", 40, None, {"all": True})]
    faults += [plot.fault("move", 85, 0, plot.select(plot.places.real > -90), by_m=[150, 0])]
    scores = judged(plot.scenario(tmp_path, 130, fault=faults), tmp_path / "run").scores
    assert not scores.misleading[:84].any()
    assert not scores.misleading[85 + 30 :].any()


@pytest.mark.parametrize("rounds", [30, 43])
def test_a_group_that_is_carried_off_in_an_outage_with_most_of_its_receivers_closes(rounds):
    net = Net(grid(7), gps=("0,0", "0,6", "2,3", "3,0", "6,6")).run(45)
    group = {name for name in net.places if name < "4"}
    assert all(map(net.covered, group))
    net.gps = set()
    net.run(rounds)
    for name in group:
        net.places[name] -= 400
    assert all(map(net.run(30).covered, group))


def test_a_group_that_is_carried_off_with_most_of_its_receivers_closes():
    net = Net(grid(7), gps=("0,0", "0,6", "2,3", "3,0", "6,6")).run(45)
    group = {name for name in net.places if name < "4"}
    assert all(map(net.covered, group))
    net.gps = {"6,6"}
    for name in group:
        net.places[name] -= 400
    assert all(map(net.run(40).covered, group))


def test_a_peer_that_sends_nothing_but_answers_ranging_is_no_lost_link():
    """As when it is short of bytes. No anchor is heard either."""
    net = settled()
    mute = {address(name) for name in net.places.keys() - GROUP}
    net.tamper = lambda _, frames: [each for each in frames if not {one.sender for one in opened([each])} & mute]
    net.run(35)
    assert all(reach_m(net.estimate(name)) < 10 for name in GROUP)


def test_a_lone_stake_that_is_carried_off_ages_as_in_a_storm_and_its_neighbours_name_it():
    carried, silenced = Net(grid(5)).run(40), Net(grid(5)).run(40)
    carried.places["2,2"] -= 500
    silenced.only["2,2"] = set()
    assert carried.run(70).outputs == silenced.run(70).outputs
    assert carried.estimate("2,2").age_s >= 69 * ROUND_S
    assert any((address("2,2"), "lost") in stake.alarms.standing for stake in carried.stakes.values())


def test_a_link_that_failed_just_before_a_storm_does_not_pass_for_a_cut():
    net = settled()
    net.only["3,3"] = net.places.keys() - {"3,4"}
    neighbours = net.run(14).stakes["3,3"].neighbours
    others = [peer.slot for peer in neighbours.peers.values() if peer.address != address("3,4")]
    neighbours.table[others, CHECKED] = net.rounds * ROUND_S  # as is usual on fast ice
    net.silenced = set(net.places)
    assert all(map(net.run(40).is_open, net.places))


def test_ground_reopens_after_a_storm_though_an_outage_of_gps_goes_on(request):
    net = Net(grid(7), gps=(*RECEIVERS, "0,2", "0,4")).run(45)
    net.gps = set()
    net.run(40).silenced = GROUP
    net.run(30).silenced = set()
    assert all(map(net.run(30).covered, net.places))
    expect_failure(request, "the storm's rim looks like a carried group's, and no region tightens without a fix")
    assert all(reach_m(net.estimate(name)) < 10 for name in net.places)
