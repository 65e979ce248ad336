import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.check import check_runs
from tests.record.planted import Planted, breaches, fault, only


def wipe(first_round, stakes, disk="empty"):
    return fault("crash", first_round, 2, stakes, disk=disk)


def durable(run, **options):
    return run.check(**options).promises["durable"]


@pytest.mark.parametrize(
    ("holders", "held_m", "found"),
    [
        ([1, 2], 40.0, []),
        ([1], 40.0, [("durable", "lost", 3, "s2")]),
        ([2], 40.0, [("durable", "lost", 3, "s1")]),
        ([1, 3], 40.0, [("durable", "lost", 3, "s2")]),
        ([1, 2], 40.001, [("durable", "value", 3, "s1")]),
        ([1, 2, 2], 40.0, [("durable", "twice", 2, "s2")]),
    ],
)
def test_both_ends_hold_the_reading_once(tmp_path, holders, held_m, found):
    assert breaches(Planted(tmp_path, stakes=4).reading(1, 2, 90, holders, held_m=held_m).check()) == found


@pytest.mark.parametrize(
    ("loss", "holders", "holds"),
    [
        (wipe(20, [2]), [1], True),
        (wipe(20, [2]), [2], False),
        (wipe(20, [2]), [], False),
        (wipe(20, [2], "keep"), [1], False),
        (wipe(2, [2]), [1], False),  # before the reading was taken
        (wipe(15, [2], "old"), [1], True),
        (wipe(30, [2], "old"), [1], False),  # the old disk already had it
    ],
)
def test_one_end_is_enough_only_if_the_other_lost_its_disk(tmp_path, loss, holders, holds):
    assert durable(Planted(tmp_path, stakes=4, rounds=40, faults=[loss]).reading(1, 2, 600, holders)).holds == holds


@pytest.mark.parametrize(
    ("faults", "exempt"),
    [
        ([wipe(5, [1, 2])], True),
        ([wipe(5, [1]), wipe(56, [2])], True),
        ([wipe(5, [1]), wipe(57, [2])], False),
        ([wipe(5, [2]), wipe(57, [1])], False),
        ([wipe(5, [1]), wipe(70, [2]), fault("silence", 10, 20, [2])], True),
        ([wipe(5, [1]), wipe(70, [2]), fault("partition", 10, 20, [2])], True),
        ([wipe(5, [1]), wipe(70, [2]), fault("partition", 10, 20, [1, 2])], False),
    ],
)
def test_two_losses_within_fifty_connected_rounds_are_exempt_and_counted(tmp_path, faults, exempt):
    verdict = durable(Planted(tmp_path, stakes=4, rounds=80, faults=faults).reading(1, 2, 90, []))
    assert (verdict.holds, verdict.figures["exempt"], verdict.figures["exempt_and_gone"]) == (exempt, exempt, exempt)


@pytest.mark.parametrize(("lost", "a", "b", "holds"), [([0, 1], 0, 1, False), ([0, 1, 2, 3], 1, 2, True)])
def test_the_loss_of_one_machine_exempts_nothing(tmp_path, lost, a, b, holds):
    run = Planted(tmp_path, stakes=4, machines=2, declared=[wipe(5, lost)]).reading(a, b, 90, [])
    assert durable(run).holds == holds


@pytest.mark.parametrize(
    ("racks", "declared", "exempt"),
    [
        ([""] * 6, [wipe(15, [0, 1])], False),
        ([""] * 6, [wipe(15, [0]), wipe(18, [1])], False),
        ([""] * 6, [wipe(15, [0, 1, 2])], True),
        ("aaabbb", [wipe(15, [0, 1, 2])], False),
        ("aaabbb", [wipe(4, [0, 1, 2])], False),  # half a round after the acknowledgement
        ("abcabc", [wipe(15, [0, 1])], False),
        ("aaabbb", [wipe(15, [0, 1, 2]), wipe(18, [3])], True),
        ("aaaaaa", [wipe(15, [0, 1])], True),
        ("aaabbb", [fault("partition", 2, 4, [0, 1, 2]), wipe(15, [0, 1])], True),
        ("aaabbb", [fault("partition", 2, 4, [0, 1, 3]), wipe(15, [0, 1])], False),
        ("aaabbb", [fault("pause", 2, 4, [2, 3, 4, 5]), wipe(15, [0, 1])], True),
        ("aaabbb", [fault("pause", 8, 4, [2, 3, 4, 5]), wipe(15, [0, 1])], False),
        (None, [wipe(15, [0, 1])], True),  # a record that does not say where its hosts were
    ],
)
def test_one_rack_or_two_machines_exempt_nothing_if_three_machines_in_two_racks_were_in_reach(
    tmp_path, racks, declared, exempt
):
    run = Planted(tmp_path, stakes=6, rounds=24, machines=6, racks=racks, declared=declared).reading(0, 1, 90, [])
    verdict = durable(run)
    assert (verdict.counts["lost"], verdict.figures["exempt"]) == (not exempt, exempt)


@pytest.mark.parametrize(("holders", "holds"), [([1], True), ([], False)])
def test_an_end_on_a_missing_machine_is_unchecked(tmp_path, holders, holds):
    verdict = durable(Planted(tmp_path, stakes=4, machines=2).reading(2, 1, 90, holders), given=[0])
    assert (verdict.holds, verdict.figures["partly_unchecked"]) == (holds, 1)


@pytest.mark.parametrize(("rounds", "disk", "holds"), [(4, "keep", True), (3, "keep", False), (4, "empty", False)])
def test_the_disks_of_a_machine_that_stayed_down_are_unchecked_unless_they_are_lost(tmp_path, rounds, disk, holds):
    planted = Planted(tmp_path, machines=2, declared=[fault("crash", 5, rounds, range(20, 40), disk=disk)])
    runs = planted.reading(21, 22, 60, [21, 22]).write()
    (runs[1] / "disks" / "planted.parquet").unlink()
    verdict = check_runs(runs, tmp_path / "declared.toml", central=False).promises["durable"]
    assert verdict.holds == holds
    assert verdict.figures["partly_unchecked"] == holds


def test_a_reading_acknowledged_again_counts_once(tmp_path):
    verdict = durable(Planted(tmp_path, stakes=4).reading(1, 2, 90, [1, 2]).reading(1, 2, 90, []))
    assert (verdict.holds, verdict.figures["acknowledged"]) == (True, 1)


def test_one_id_with_two_values_is_counted(tmp_path):
    run = Planted(tmp_path).reading(0, 1, 60.0, [0, 1]).reading(0, 1, 60.0, [], range_m=41.0)
    assert "1 acknowledged readings share an id" in run.check().text()


@pytest.mark.parametrize(
    ("faults", "holders", "collected_m", "holds", "exempt"),
    [
        ([wipe(5, [1]), wipe(70, [2])], [], 40.0, True, 0),
        ([wipe(5, [1]), wipe(70, [2])], [], 41.0, False, 0),
        ([wipe(5, [1, 2])], [], 40.0, True, 0),
        ([wipe(5, [1])], [], 40.0, False, 0),  # the other end has lost no disk
        ([wipe(5, [1]), wipe(70, [2])], [3], None, True, 0),  # so does any stake's copy, if both ends lost their disks
        ([wipe(5, [1])], [3], None, False, 0),
    ],
)
def test_a_collected_reading_stands_in_for_lost_disks_only(tmp_path, faults, holders, collected_m, holds, exempt):
    run = Planted(tmp_path, stakes=4, rounds=80, faults=faults).reading(1, 2, 90, holders, collected_m=collected_m)
    verdict = durable(run)
    assert (verdict.holds, verdict.figures["exempt"]) == (holds, exempt)


@pytest.mark.parametrize(
    ("wiped", "alone", "copies", "held_m", "holds", "exempt"),
    [
        ((1500, 1551), [], [], 40.0, False, 0),
        ((1500, 1551), [], [3], 40.0, True, 0),
        ((1500, 1551), [], [3], 40.5, False, 0),
        ((1500, 1549), [], [], 40.0, True, 1),
        ((20, 1499), [], [], 40.0, True, 1),  # the day is up in round 1450
        ((20, 1500), [], [], 40.0, False, 0),
        ((20, 1590), [2], [], 40.0, True, 1),  # the end that lasted had nobody to give a copy to
        ((20, 1590), [1], [], 40.0, False, 0),
    ],
)
def test_after_a_day_out_of_reach_a_neighbour_must_have_a_copy(tmp_path, wiped, alone, copies, held_m, holds, exempt):
    faults = [fault("partition", 10, 2000, [0, 1]), wipe(wiped[0], [1]), wipe(wiped[1], [2])]
    faults += [fault("silence", 100, 2000, [stake]) for stake in alone]
    run = Planted(tmp_path, stakes=4, rounds=1600, faults=faults).reading(1, 2, 90, copies, held_m=held_m)
    verdict = durable(run)
    assert (verdict.holds, verdict.figures["exempt"]) == (holds, exempt)


@pytest.mark.parametrize(
    ("wait_rounds", "faults", "holds"),
    [
        (30, [], True),
        (31, [], False),
        (None, [], False),
        (45, [fault("silence", 10, 20, [2])], True),
        (55, [fault("silence", 10, 20, [2])], False),
        (None, [wipe(20, [1])], True),
        (None, [wipe(20, [2])], False),
    ],
)
def test_a_reading_in_use_is_acknowledged_within_thirty_connected_rounds(tmp_path, wait_rounds, faults, holds):
    run = Planted(tmp_path, stakes=4, rounds=80, faults=faults)
    verdict = durable(run.reading(1, 2, 90, [1, 2], wait_s=wait_rounds and 60 * wait_rounds))
    assert dict(verdict.counts) == ({} if holds else {"late": 1})


@pytest.mark.parametrize(
    ("asker", "second", "clause"),
    [
        (1, {"lead_s": 40.0}, None),
        (1, {"lead_s": 60.0}, "interval"),
        (2, {"lead_s": 60.0}, None),  # the other end has its own intervals
        (2, {"lead_s": 86_401.0}, "interval"),
        (2, {"lead_s": -5.0}, "interval"),
        (2, {"key": "tape"}, "one_for_one"),
        (1, {"count": 4}, "counted_twice"),
    ],
)
def test_normal_points_keep_their_rules(tmp_path, asker, second, clause):
    run = Planted(tmp_path, stakes=4, traffic=[(10.0 * n, stake, 16) for n in range(6) for stake in (1, 2)])
    run.reading(1, 2, 100, [1, 2], count=3, lead_s=50.0, lag_s=50.0)
    run.reading(asker, 3 - asker, 200, [1, 2], **{"count": 3} | second)
    verdict = durable(run)
    assert (list(verdict.counts), verdict.figures["normal_points"]) == ([clause] if clause else [], 2)


@pytest.mark.parametrize(("wait_rounds", "holds"), [(50, True), (51, False)])
def test_rounds_that_a_host_skipped_are_not_connected(tmp_path, wait_rounds, holds):
    run = Planted(tmp_path, stakes=4, rounds=80, health={"skipped_rounds": 20})
    run.reading(1, 2, 90, [1, 2], wait_s=60 * wait_rounds)
    assert durable(run, edit=only(range(10, 30), [2], lambda *_: None)).holds == holds


def test_rounds_without_estimates_that_no_host_reports_are_connected(tmp_path):
    run = Planted(tmp_path, stakes=4, rounds=80).reading(1, 2, 90, [1, 2], wait_s=None)
    assert dict(durable(run, edit=only(set(range(80)) - set(range(0, 80, 3)), [2], lambda *_: None)).counts) == {
        "late": 1
    }


@pytest.mark.parametrize(("first_round", "holds"), [(20, True), (60, False)])
def test_a_wipe_that_is_yet_to_come_excuses_nothing(tmp_path, first_round, holds):
    run = Planted(tmp_path, stakes=4, rounds=80, faults=[wipe(first_round, [1, 2])]).reading(1, 2, 90, [])
    verdict = durable(run, edit=only(range(40, 81), range(4), lambda *_: None))
    assert (verdict.holds, verdict.figures["exempt"]) == (holds, holds)


def test_a_wipe_that_fell_while_its_machine_was_off_excuses_nothing(tmp_path):
    run = Planted(tmp_path, stakes=4, rounds=80, faults=[wipe(20, [1, 2])], health={"first_s": 1800, "last_s": 4800})
    assert not durable(run.reading(1, 2, 90, []), edit=only(range(10, 31), range(4), lambda *_: None)).holds


@pytest.mark.parametrize(
    ("wiped", "holders", "wait_rounds", "holds"),
    [
        ([1, 2], [], 1, True),
        ([1, 2], [], 20, False),
        ([2], [1], 20, False),
        ([1], [2], 20, False),
        ([1], [2], 7, True),  # its last frame was still on its way
        ([2], [1], 7, False),
    ],
)
def test_a_wipe_before_the_acknowledgement_excuses_nothing(tmp_path, wiped, holders, wait_rounds, holds):
    run = Planted(tmp_path, stakes=4, rounds=80, faults=[wipe(5, wiped)])
    assert durable(run.reading(1, 2, 90, holders, wait_s=60 * wait_rounds)).holds == holds


def test_an_exempt_reading_that_is_held_must_have_its_value(tmp_path):
    run = Planted(tmp_path, stakes=4, rounds=20, faults=[wipe(5, [1, 2])]).reading(1, 2, 90, [1, 2], held_m=99.0)
    assert dict(durable(run).counts) == {"value": 1}


@pytest.mark.parametrize(("a", "b", "found"), [(2, 3, {"reused_id": 1}), (1, 0, {})])
def test_one_key_names_one_pair(tmp_path, a, b, found):
    run = Planted(tmp_path, stakes=4).reading(0, 1, 60, [0, 1], key="tape")
    assert dict(durable(run.reading(a, b, 90, {a, b} - {0, 1}, key="tape")).counts) == found


@pytest.mark.parametrize(
    ("t_s", "faults", "holds"),
    [(120, [], False), (160, [], True), (120, [fault("clock", 7, 1, [1], step_s=900)], False)],
)
def test_no_single_reading_lies_inside_a_normal_point(tmp_path, t_s, faults, holds):
    run = Planted(tmp_path, stakes=4, faults=faults, traffic=[(10.0, 1, 16)] * 3)
    run.reading(1, 2, 100, [1, 2], count=3, lead_s=50.0, lag_s=50.0).reading(1, 2, t_s, [1, 2])
    assert dict(durable(run).counts) == ({} if holds else {"interval": 1})


def test_single_readings_cannot_outnumber_the_exchanges(tmp_path):
    run = Planted(tmp_path, stakes=4).reading(1, 2, 90, [1, 2]).reading(1, 2, 150, [1, 2])
    run.traffic.pop()
    assert dict(durable(run).counts) == {"counted_twice": 1}


def test_traffic_that_a_restored_backup_lacks_is_said_and_is_no_breach(tmp_path):
    run = Planted(tmp_path, stakes=4, declared=[wipe(5, [1], "old")]).reading(1, 2, 90, [1, 2])
    run.traffic.pop()
    verdict = durable(run)
    assert verdict.holds and not verdict.is_whole


def restored_with_a_point(tmp_path, count):
    run = Planted(tmp_path, stakes=4, declared=[wipe(5, [1], "old")], traffic=[(10.0, 1, 16)] * 2)
    return run.reading(1, 2, 100, [1, 2], count=count, lead_s=50.0, lag_s=50.0)


def test_a_restored_backup_excuses_no_normal_point(tmp_path):
    report = restored_with_a_point(tmp_path, 9).check()
    assert not report.holds and not report.promises["durable"].is_whole
    assert report.text().splitlines()[-1].startswith("Cannot judge: 1 stakes have results from a time whose traffic")
    assert (
        CliRunner()
        .invoke(main, ["check", *map(str, report.run.record.runs), "--faults", str(tmp_path / "declared.toml")])
        .exit_code
        == 2
    )


def test_a_sound_normal_point_whose_traffic_was_lost_is_no_breach(tmp_path):
    run = restored_with_a_point(tmp_path, 3)
    run.traffic.pop()
    assert durable(run).holds


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize(("t_s", "is_judged"), [(390, False), (90, True), (800, True)])
def test_a_restore_that_nobody_declared_is_known_by_readings_from_rounds_that_the_folder_lacks(
    tmp_path, t_s, is_judged, count
):
    run = Planted(tmp_path, stakes=4, rounds=15, health={"skipped_rounds": 5})
    run.reading(1, 2, t_s, [1, 2], count=count, lead_s=5.0, lag_s=5.0).traffic.clear()
    verdict = durable(run, edit=lambda number, _, estimate: None if 5 <= number < 10 else estimate)
    assert ("counted_twice" in verdict.counts, bool(verdict.unjudged)) == (is_judged, not is_judged)


@pytest.mark.parametrize(("t_s", "is_judged"), [(690, False), (1000, True)])
def test_a_replacement_that_is_restored_in_turn_is_never_passed_in_silence(tmp_path, t_s, is_judged):
    health = {"first_s": 300.0, "skipped_rounds": 5}
    run = Planted(tmp_path, stakes=4, rounds=20, declared=[wipe(2, [1], "empty")], health=health)
    run.reading(1, 2, t_s, [1, 2]).traffic.clear()
    verdict = durable(run, edit=lambda number, _, estimate: None if 10 <= number < 15 else estimate)
    is_unjudged = any("counted twice" in each for each in verdict.unjudged)
    assert ("counted_twice" in verdict.counts, is_unjudged) == (is_judged, not is_judged)


@pytest.mark.parametrize("t_s", [90, 600])
def test_a_restored_stake_is_judged_before_its_backup_and_after_its_return(tmp_path, t_s):
    run = Planted(tmp_path, stakes=4, rounds=15, declared=[wipe(5, [1], "old")], traffic=[(230.0, 1, 40)])
    run.reading(1, 2, t_s, [1, 2]).reading(1, 2, t_s + 60, [1, 2]).traffic.pop()
    assert dict(durable(run).counts) == {"counted_twice": 1}


@pytest.mark.parametrize(("t_s", "counts"), [(90, {}), (310, {"counted_twice": 1}), (600, {"counted_twice": 1})])
def test_an_undeclared_replacement_is_judged_from_where_its_record_begins(tmp_path, t_s, counts):
    run = Planted(tmp_path, stakes=4, rounds=15, health={"first_s": 300.0}).reading(1, 2, t_s, [1, 2])
    run.traffic.pop()
    assert dict(durable(run).counts) == counts


@pytest.mark.parametrize(("disk", "t_s"), [("old", 600), ("empty", 235)])
def test_neither_a_false_clock_nor_a_lost_folder_that_turned_up_excuses_a_count(tmp_path, disk, t_s):
    clock = fault("clock", 2, None, [1], step_s=900)
    run = Planted(tmp_path, stakes=4, rounds=15, faults=[clock], declared=[wipe(5, [1], disk)])
    run.reading(1, 2, t_s, [1, 2]).traffic.pop()
    assert dict(durable(run).counts) == {"counted_twice": 1}


@pytest.mark.parametrize(
    ("beside", "exempt"),
    [
        (fault("loss", 1, 4, range(12), loss=0.01), 0),
        (fault("silence", 1, 4, [3]), 0),
        (fault("loss", 1, 4, range(12), loss=0.9), 1),
    ],
)
def test_only_a_fault_that_cuts_off_a_whole_host_excuses_the_loss_of_a_rack(tmp_path, beside, exempt):
    declared = [beside, fault("crash", 10, 2, range(4), disk="empty")]
    run = Planted(tmp_path, stakes=12, rounds=24, machines=6, racks=list("aabbcc"), declared=declared)
    verdict = durable(run.reading(0, 2, 90, []))
    assert (verdict.counts["lost"], verdict.figures["exempt"]) == (not exempt, exempt)


@pytest.mark.parametrize(
    ("later", "copies", "holds", "exempt"),
    [
        ([wipe(180, [2])], [], False, 0),
        ([wipe(180, [2])], [3], True, 0),
        ([wipe(179, [2])], [], True, 1),
        ([wipe(180, [2, 3])], [], True, 1),  # the keeper's disk went too
        ([wipe(180, [2]), fault("silence", 50, 100, [2])], [], True, 1),
    ],
)
def test_170_rounds_after_one_end_has_died_a_neighbour_must_have_a_copy(tmp_path, later, copies, holds, exempt):
    faults = [fault("crash", 10, 2000, [1]) | {"disk": "empty"}, *later]
    verdict = durable(Planted(tmp_path, stakes=4, rounds=200, faults=faults).reading(1, 2, 90, copies))
    assert (verdict.holds, verdict.figures["exempt"]) == (holds, exempt)
