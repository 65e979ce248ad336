"""The `moved` alarm about stakes that stand where they were planted."""

from dataclasses import replace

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


def test_every_stake_of_a_moved_group_raises_the_alarm_before_it_is_usable_again(tmp_path):
    scenario = load_scenario(CASES / "moved-beside-a-pause" / "scenario.toml")
    scenario = replace(scenario, duration_s=110 * scenario.round_s)
    usable = judged(scenario, tmp_path).scores.usable
    alarms = [row for row in Record(tmp_path).table("alarms").to_pylist() if row["kind"] == "moved" and row["raised"]]
    for row in scenario.faults[0].stakes:
        named_s = [each["t_s"] for each in alarms if each["about"] == scenario.stakes.ids[row]]
        assert named_s and not usable[70 : int(min(named_s) // scenario.round_s), row].any()
