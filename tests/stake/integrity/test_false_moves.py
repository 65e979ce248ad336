"""The `moved` alarm about stakes that stand where they were planted."""

import shutil

from icestake.record.reader import Record
from icestake.world.scenario import load_scenario
from tests.draws import progress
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


def moved_for_70_rounds(folder):
    """For each moved stake, the round in which it was first named, and whether it was usable in each round."""
    path = shutil.copytree(CASES / "moved-beside-a-pause", folder / "case") / "scenario.toml"
    path.write_text(path.read_text().replace("duration_s = 4800", "duration_s = 6600"))
    scenario = load_scenario(path)
    usable, named = judged(scenario, folder / "run").scores.usable, {}
    for row in Record(folder / "run").table("alarms").sort_by("t_s").to_pylist():
        if row["kind"] == "moved" and row["raised"]:
            named.setdefault(row["about"], int(row["t_s"] // scenario.round_s))
    assert len(usable) == 110
    return [(named.get(scenario.stakes.ids[row]), usable[:, row]) for row in scenario.faults[0].stakes]


def test_every_stake_of_a_moved_group_is_named_within_70_rounds(tmp_path):
    moved = moved_for_70_rounds(tmp_path)
    assert not any(usable[70:named].any() for named, usable in moved), "none is usable again before it is named"
    progress("three are usable again", sum(usable[-1] for _, usable in moved) >= 3)
    progress("all are named", all(named for named, _ in moved), [named for named, _ in moved])
