"""The `moved` alarm about stakes that stand where they were planted."""

from dataclasses import replace

import pytest

from icestake.record.reader import Record
from icestake.world.scenario import load_scenario
from tests.stake.integrity.test_failure_detector import fault, run
from tests.stake.surveys.test_awkward_ground import CASES
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_stake_that_loses_most_peers_while_a_neighbour_is_moved_does_not_call_itself_moved(tmp_path):
    def faults(ids):
        return [fault("pause", 40, 40, ids[2:20]), fault("move", 50, None, ids[1:2], duration_s=0, by_m=[9, 9])]

    record, ids = run(tmp_path, faults, 100)
    assert {row["about"] for row in record.table("alarms").to_pylist() if row["kind"] == "moved"} <= {ids[1]}


def judged_with_false_alarms(case: str, folder):
    scenario = load_scenario(CASES / case / "scenario.toml")
    report, moved = judged(scenario, folder), {scenario.stakes.ids[row] for row in scenario.faults[0].stakes}
    alarms = Record(folder).table("alarms").to_pylist()
    return report, {row["about"] for row in alarms if row["kind"] == "moved"} - moved


def test_a_moved_group_gives_up_its_place_though_its_neighbours_take_the_move_for_their_own(tmp_path):
    """Their other peers are paused."""
    report, named = judged_with_false_alarms("moved-beside-a-pause", tmp_path)
    assert report.promises["honest"].holds and not named, report.text()


def test_a_stake_whose_peers_were_moved_together_does_not_call_itself_moved(tmp_path):
    assert not judged_with_false_alarms("resumed-beside-a-move", tmp_path)[1]


@pytest.mark.parametrize("rounds", [80, 110])
def test_every_stake_of_a_moved_group_raises_the_alarm(tmp_path, rounds):
    scenario = load_scenario(CASES / "moved-beside-a-pause" / "scenario.toml")
    scenario = replace(scenario, duration_s=rounds * scenario.round_s)
    judged(scenario, tmp_path)
    named = {row["about"] for row in Record(tmp_path).table("alarms").to_pylist() if row["kind"] == "moved"}
    assert named >= {scenario.stakes.ids[row] for row in scenario.faults[0].stakes}


def last_moved_round(case: str, folder):
    scenario = load_scenario(CASES / case / "scenario.toml")
    judged(scenario, folder)
    wanted = scenario.stakes.ids[scenario.faults[0].stakes[0]], "moved", True
    alarms = Record(folder).table("alarms").to_pylist()
    return max(row["t_s"] for row in alarms if (row["about"], row["kind"], row["raised"]) == wanted) / scenario.round_s


def test_a_stake_that_is_put_back_after_a_restart_raises_the_alarm_again(tmp_path):
    assert last_moved_round("put-back", tmp_path) >= 95


def test_a_stake_that_is_put_back_at_the_rim_raises_the_alarm_again(tmp_path):
    assert last_moved_round("put-back-at-the-rim", tmp_path) >= 95


def test_a_stake_that_is_put_back_from_where_it_had_two_links_raises_the_alarm_again(tmp_path):
    assert last_moved_round("put-back-from-two-links", tmp_path) >= 88


def test_receivers_that_were_moved_without_fixes_do_not_give_their_group_its_old_place(tmp_path):
    scores = judged(load_scenario(CASES / "moved-with-silent-receivers" / "scenario.toml"), tmp_path).scores
    assert not scores.misleading[70:].any() and scores.covered[70:].mean(axis=1).min() >= 0.9
