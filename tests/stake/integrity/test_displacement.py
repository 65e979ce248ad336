"""Stakes that are replanted or topple: no claim on stored ranges, an alarm, and a new place."""

from pathlib import Path

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.integrity.move_notice import WARNING, WARNING_HOPS, Notice
from icestake.stake.ports import address
from icestake.stake.radio.neighbours import tag_of
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.net import Net, grid, reach_m

MOVED, GPS = "2,2", ("0,0", "0,6", "6,0", "6,6")


def settled() -> Net:
    net = Net(grid(7), gps=GPS).run(45)
    assert net.is_open(MOVED)
    return net


def moved_alarms(net: Net) -> set[str]:
    return {name for name, stake in net.stakes.items() if (address(name), "moved") in stake.alarms.standing}


def test_replanted_stakes_never_claim_their_old_place(tmp_path):
    scenario = load_scenario(Path(__file__).parents[2] / "cases" / "stakes-moved" / "scenario.toml")
    run_sim(scenario, tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds, report.text()
    restarted = int(scenario.faults[0].fault.end_s // scenario.round_s) + 1
    assert not report.scores.misleading[restarted:].any()
    assert (report.scores.usable & report.scores.covered)[restarted + 20].mean() > 0.95


@pytest.mark.parametrize("wiped", [False, True])
def test_a_restarted_stake_claims_nothing_while_it_cannot_range(wiped):
    net = settled()
    ranges_m = net._range_m
    net._range_m = lambda a, b: None if MOVED in (a, b) else ranges_m(a, b)
    net.boot(MOVED, wiped)
    assert all(reach_m(net.run(1).estimate(MOVED)) > 50.0 for _ in range(25))
    net._range_m = ranges_m
    assert net.run(45).is_open(MOVED) and not moved_alarms(net)


@pytest.mark.parametrize("by", [4 + 3j, -20j, 60 + 25j, 150 + 150j])
def test_a_stake_that_is_moved_while_running_says_so_and_leaves_its_neighbours_in_place(by):
    net = settled()
    net.places[MOVED] += by
    for _ in range(30):
        net.run(1)
        assert all(net.covered(name) for name in net.places if name != MOVED)
    assert moved_alarms(net) == {MOVED} and net.covered(MOVED)
    assert net.run(20).is_open(MOVED)


@pytest.mark.parametrize("storm_rounds", [14, 40])
def test_a_storm_that_falls_just_after_a_newcomer_is_no_move(storm_rounds):
    net = settled()
    stake, newcomer = net.stakes[MOVED], "2,3"
    net.boot(newcomer, wiped=True)
    while not stake.life.displacement.is_in_doubt:
        net.run(1)
    net.tamper = lambda name, frames: [] if name == MOVED else frames
    net.run(storm_rounds).tamper = lambda name, frames: frames
    assert not moved_alarms(net.run(20)) and net.is_open(MOVED)


def test_one_warning_does_not_restart_a_survey_whose_stakes_all_miss_some_peers():
    net = Net(grid(9), gps=("0,0", "0,8", "8,0", "8,8")).run(45)
    net.silenced = {name for name in net.places if sum(map(int, name.split(","))) % 2}
    lives = {name: stake.life for name, stake in net.run(15).stakes.items()}
    net.stakes["0,0"].life.displacement._news.flood.take(Notice(WARNING, WARNING_HOPS))
    assert not net.run(3).is_open("1,1")
    assert all(stake.life is lives[name] for name, stake in net.run(12).stakes.items())


def test_a_wild_result_just_before_most_peers_fall_silent_is_no_move():
    net = settled()
    ranges_m, displacement = net._range_m, net.stakes[MOVED].life.displacement
    net._range_m = lambda a, b: 200.0 if a == MOVED else None if b == MOVED else ranges_m(a, b)
    while not displacement.is_in_doubt:
        net.run(1)
    net._range_m = lambda a, b: None if MOVED in (a, b) else ranges_m(a, b)
    net.only[MOVED] = {"2,3", "3,2"}
    assert not moved_alarms(net.run(25))


def test_a_stake_that_loses_most_links_claims_no_place_until_the_others_have_been_ranged():
    net, left = settled(), {"2,3", "3,2"}
    ranges_m, life = net._range_m, net.stakes[MOVED].life
    net._range_m = lambda a, b: None if MOVED in (a, b) else ranges_m(a, b)
    net.only[MOVED] = left
    assert reach_m(net.run(22).estimate(MOVED)) > 50, "it claims no place"
    net._range_m = ranges_m
    progress("has its place back", (reach := reach_m(net.run(15).estimate(MOVED))) < 10, reach)
    assert net.stakes[MOVED].life is life


def test_ranges_that_are_equal_by_chance_hide_no_move():
    net = settled()
    ranges_m = net._range_m
    net._range_m = lambda a, b: (range_m := ranges_m(a, b)) and (5 * round(range_m / 5) if MOVED in (a, b) else range_m)
    net.places[MOVED] += 30 + 30j
    assert moved_alarms(net.run(20)) == {MOVED}


@pytest.mark.parametrize("fault_rounds", [15, 20, 40])
def test_a_radio_whose_ranges_all_grow_alike_has_not_moved(fault_rounds):
    net = settled()
    ranges_m = net._range_m
    net._range_m = lambda a, b: (range_m := ranges_m(a, b)) and range_m + 8.0 * (MOVED in (a, b))
    assert not moved_alarms(net.run(fault_rounds))
    net._range_m = ranges_m
    assert not moved_alarms(net.run(30))


def test_a_group_that_is_moved_whole_is_found_from_its_rim_inwards():
    net, group = settled(), {f"{column},{row}" for column in (2, 3, 4) for row in (2, 3, 4)}
    for name in group:
        net.places[name] += 12 - 16j
    assert all(map(net.covered, net.run(30).places))
    assert moved_alarms(net) <= group and len(moved_alarms(net)) >= 5
    assert all(map(net.is_open, net.run(30).places.keys() & group))


@pytest.mark.parametrize("group", [{"0,3", "0,4"}, {"0,2", "0,3", "0,4", "1,3"}], ids=len)
def test_a_group_that_is_carried_out_of_everyones_earshot_stops_claiming_its_old_place(group):
    net = settled()
    for name in group:
        net.places[name] -= 200
    assert all(map(net.run(30).covered, group))


def test_a_group_that_was_only_cut_off_opens_again_with_the_first_news():
    net, group = settled(), {"0,3", "0,4"}
    for name in group:
        net.places[name] -= 200
    lives = [net.stakes[name].life for name in group]
    net.run(45)
    for name in group:
        net.places[name] += 200
    assert all(map(net.run(15).is_open, group)) and lives == [net.stakes[name].life for name in group]


def test_a_group_that_is_replanted_is_named_by_the_place_that_its_disks_remember():
    net, group = settled(), {f"{column},{row}" for column in (2, 3, 4) for row in (2, 3, 4)}
    for name in group:
        net.places[name] += 12 - 16j
        net.boot(name)
    assert moved_alarms(net.run(60)) == group


def test_heavy_loss_does_not_pass_for_a_group_that_was_carried_away(tmp_path):
    loss = {"kind": "loss", "loss": 0.9, "start_s": 1800, "select": {"all": True}}
    run_sim(load_scenario(survey(Layout(100, 5, 3), 90, fault=[loss]).write(tmp_path)), tmp_path / "run", 1)
    scores = check_runs(tmp_path / "run", central=False).scores
    assert not scores.misleading.any()
    assert scores.usable[50:].mean() > 0.9


def test_a_stake_deep_in_a_group_that_is_carried_away_stops_claiming_its_old_place():
    net, group = settled(), {f"{column},{row}" for column in (0, 1, 2) for row in range(1, 6)}
    for name in group:
        net.places[name] -= 300
    assert all(map(net.run(30).covered, group))
    for name in group:
        net.places[name] += 300
    assert all(map(net.run(20).is_open, group))


def test_a_partition_with_gps_of_its_own_keeps_its_places():
    net = settled()
    west = {name for name in net.places if name < "3"}
    net.only = {name: west if name in west else net.places.keys() - west for name in net.places}
    assert all(reach_m(net.run(1).estimate("1,3")) < 50.0 for _ in range(40))


def test_a_link_that_no_range_has_checked_since_a_restart_leaves_the_list_if_its_peer_falls_silent():
    net, gone = settled(), {"2,3", "3,2"}
    ranges_m = net._range_m
    net._range_m = lambda a, b: None if MOVED in (a, b) and {a, b} & gone else ranges_m(a, b)
    net.boot(MOVED)
    frame, tags = net.run(6).stakes[MOVED].anchors.frame, {tag_of(address(name)) for name in gone}
    assert tags <= frame._listed.keys()
    net.only[MOVED] = net.places.keys() - gone
    assert net.run(20).stakes[MOVED].anchors.frame is frame and not tags & frame._listed.keys()


def test_a_second_move_shows_in_the_record_while_the_alarm_for_the_first_stands():
    """The record keeps only what a wake has changed in all."""
    net = settled()
    for _ in range(2):
        net.places[MOVED] += 12 + 9j
        net.run(35)
    wakes = [[each.raised for each in output.alarms if each.kind == "moved"] for output in net.outputs[MOVED]]
    assert [changes for changes in wakes if changes] == [[True], [False], [True]]


def test_a_stake_that_is_replanted_among_strangers_is_named_by_its_new_place():
    net = settled()
    net.places[MOVED] += 150 + 150j
    net.boot(MOVED)
    assert moved_alarms(net.run(30)) == {MOVED}
