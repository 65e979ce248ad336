"""A record with gaps never passes as whole."""

import json
import shutil

import pytest

from icestake.record.check import check_runs
from icestake.record.journal import recover
from icestake.record.machines import USAGE_FILE
from icestake.record.parts import close_lists
from icestake.record.writer import RecordWriter
from tests.record.planted import Planted, breaches, disc, fault, only
from tests.record.test_check import run_check


def without(numbers, stakes):
    return only(numbers, stakes, lambda *_: None)


@pytest.mark.parametrize("engine", ["sim", "processes"])
@pytest.mark.parametrize(("numbers", "stakes"), [(range(3, 21), range(1, 40)), ([7], [1]), (range(5, 15), range(40))])
def test_a_running_stake_without_a_row_is_a_breach(tmp_path, engine, numbers, stakes):
    (run,) = Planted(tmp_path, rounds=20).write(without(numbers, stakes))
    if engine == "sim":
        shutil.rmtree(run / "hosts")
    assert breaches(check_runs(run, central=False))[0] == ("honest", "silent", numbers[0], f"s{stakes[0]}")


@pytest.mark.parametrize("first", [1, 3])
@pytest.mark.parametrize("engine", ["sim", "processes"])
def test_a_finished_run_whose_stakes_all_stopped_is_not_one_in_progress(tmp_path, engine, first):
    (run,) = Planted(tmp_path, rounds=20, health={"last_s": 1200}).write(without(range(first, 21), range(40)))
    if engine == "sim":
        shutil.rmtree(run / "hosts")
        (run / USAGE_FILE).write_text("{}")
    assert check_runs(run, central=False).promises["honest"].counts["silent"] == 40


def test_a_record_with_no_round_is_refused(tmp_path):
    result = run_check(*Planted(tmp_path).write(without(range(9), range(40))))
    assert (result.exit_code, "no whole round" in result.output) == (2, True)


@pytest.mark.parametrize(
    ("health", "stakes", "holds"),
    [
        ({"skipped_rounds": 5}, range(40), True),
        ({"skipped_rounds": 3}, range(40), False),
        ({"skipped_wakes": 5}, [3], True),
        ({"skipped_wakes": 4, "unexpected_deaths": 1}, [3], True),
        ({"skipped_wakes": 5}, [3, 4], False),
        ({"last_s": 240}, range(40), True),  # it was killed then
    ],
)
def test_only_as_many_rounds_as_a_host_reports_lost_are_excused_and_they_are_counted(tmp_path, health, stakes, holds):
    report = Planted(tmp_path, rounds=20, health=health).check(without(range(5, 10), stakes))
    assert report.holds == holds
    assert report.promises["honest"].figures["stake_rounds_not_run"] == holds * 5 * len(stakes)
    assert report.text().endswith("Partly unchecked: honest." if holds else "Broken: honest.")


@pytest.mark.parametrize(
    ("is_closed", "part", "is_refused"), [(True, 1, True), (True, 2, True), (False, 1, True), (False, 2, False)]
)
def test_a_missing_part_is_refused_unless_a_running_folder_was_copied_before_it(tmp_path, is_closed, part, is_refused):
    (run,) = Planted(tmp_path).write()
    writer = RecordWriter(run, "other", flush_rows=1)
    for t_s in (10.0, 20.0, 30.0):
        writer.traffic(t_s, "s1", 20)
    if is_closed:
        writer.close()
    (path := sorted((run / "traffic").glob("other-*"))[part]).unlink()
    result = run_check(run)
    assert (result.exit_code, path.name in result.output) == (2 * is_refused, True)
    assert "All five" not in result.output


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_the_last_traffic_of_a_killed_writer_is_missed(tmp_path, has_rejoined):
    (run,) = Planted(tmp_path).write()
    writer = RecordWriter(run, "killed")
    writer.traffic(10.0, "s1", 20)
    writer.commit()
    writer._journal._file.close()
    recover(run)
    if has_rejoined:
        close_lists(run)
    assert "killed" not in run_check(run).output
    (path := next((run / "traffic").glob("killed-*"))).unlink()
    result = run_check(run)
    assert (result.exit_code, path.name in result.output) == (2 * has_rejoined, True)


def test_a_restored_backup_that_lacks_its_newest_part_is_still_judged(tmp_path):
    (run,) = Planted(tmp_path).write()
    RecordWriter(run, "copied", flush_rows=1).traffic(10.0, "s1", 20)
    next((run / "traffic").glob("copied-*")).unlink()
    close_lists(run)
    assert run_check(run).exit_code == 0


def test_a_sim_in_progress_is_judged_as_far_as_all_its_workers_have_written(tmp_path):
    (run,) = Planted(tmp_path, rounds=40).write(without(range(41), range(40)))
    shutil.rmtree(run / "hosts")
    (run / "run.json").write_text((run / "run.json").read_text().replace("{", '{"engine": "sim",', 1))
    for rounds, stakes in ((12, range(20)), (30, range(20, 40))):
        writer = RecordWriter(run, "worker")
        for number in range(rounds):
            for i in stakes:
                writer.estimate(60.0 * number + 30, f"s{i}", disc(i))
        writer.flush()
    RecordWriter(run, "idle").reach(900.0)
    report = check_runs(run, central=False)
    assert (report.run.rounds, report.holds) == (11, True)


def test_a_record_with_readings_and_no_acknowledgements_is_not_whole(tmp_path):
    planted = Planted(tmp_path).reading(1, 2, 90, [1, 2], wait_s=None)
    assert planted.check().text().endswith("Partly unchecked: durable.")


@pytest.mark.parametrize(("skips_s", "holds"), [([[240, 540]], True), ([[600, 900]], False), ([[120, 420]], False)])
def test_rounds_that_a_host_skipped_excuse_no_gap_at_another_time(tmp_path, skips_s, holds):
    run = Planted(tmp_path, rounds=20, health={"skipped_rounds": 5, "skips_s": skips_s})
    assert run.check(without(range(5, 10), range(40))).holds == holds


def test_check_does_not_pass_a_record_that_lacks_a_machines_folder(tmp_path):
    runs = Planted(tmp_path, machines=2).write()
    assert run_check(*runs).exit_code == 0
    result = run_check(runs[0])
    assert (result.exit_code, "Cannot judge: 20 stakes are in none" in result.output) == (2, True)


@pytest.mark.parametrize("told", ["nothing", "a declared crash", "a host's boot"])
def test_a_sleep_that_a_real_crash_ended_excuses_no_gap(tmp_path, told):
    declared = [fault("crash", 10, 1, [0])] * (told == "a declared crash")
    (run,) = Planted(tmp_path, rounds=30, declared=declared).write(without(range(5, 31), [0]))
    with RecordWriter(run, "asleep") as writer:
        writer.estimate(270.0, "s0", disc(0), 3000.0)
    if told == "a host's boot":
        (run / "hosts" / "0-1.json").write_text(json.dumps({"host": 0, "hosts": 1, "first_s": 600}))
    report = check_runs(run, tmp_path / "declared.toml", central=False)
    assert ("silent" in report.promises["honest"].counts) == (told != "nothing")
