import json
import shutil

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.check import check_runs
from icestake.record.writer import RecordWriter
from icestake.world.run_folder import load_run_scenario, start_run
from tests.record.planted import BOX, Planted, disc, fault, only


def run_check(*arguments):
    return CliRunner().invoke(main, ["check", *map(str, arguments)])


def test_a_clean_run_exits_0_with_its_measures(tmp_path):
    runs = Planted(tmp_path, machines=2).write(only([1, 2], range(40), lambda *_: BOX))
    result = run_check(*runs, "--json")
    report = json.loads(result.output)
    assert result.exit_code == 0
    assert report["measures"]["open_share"] == 0.75
    assert report["measures"]["rounds_to_map"] == 3
    assert report["measures"]["final"]["median_error_m"] == 0.5
    assert report["measures"]["central_bound"]["median_reach_m"] > 0
    assert report["machines"] == {"missing": [], "packets_lost": 6, "late_rounds": 2}
    assert "All five promises hold." in run_check(*runs).output


def test_the_promises_are_judged_though_a_map_of_the_readings_would_not_fit_in_memory(tmp_path, monkeypatch):
    runs = Planted(tmp_path).reading(0, 1, 90, [0, 1]).write()
    monkeypatch.setattr("icestake.api.free_memory_bytes", lambda: 50)
    result = run_check(*runs)
    assert result.exit_code == 0 and "All five promises hold." in result.output and "more than is free" in result.output


def test_a_breach_exits_1_and_names_stake_and_round(tmp_path):
    result = run_check(*Planted(tmp_path, traffic=[(70, 3, 9001)]).write())
    assert result.exit_code == 1
    assert "round 2, stake 's3': sent 9,001 bytes" in result.output
    assert "does not count" in result.output


@pytest.mark.parametrize(("faults", "rounds_to_map"), [([], 6), ([fault("gps_outage", 5, 1, [0])], 2)])
def test_the_map_must_last_until_the_first_fault(tmp_path, faults, rounds_to_map):
    report = Planted(tmp_path, faults=faults).check(only([1, 5], range(5), lambda i, _: disc(i, radius_m=6.0)))
    assert report.measures["rounds_to_map"] == rounds_to_map


@pytest.mark.parametrize(
    ("spans", "number"), [([], 130), ([(61, 5)], 60), ([(4, 5)], 130), ([(4, 40), (80, 45)], 79), ([(1, 130)], 130)]
)
def test_the_settled_round_ends_a_long_calm(tmp_path, spans, number):
    run = Planted(tmp_path, stakes=4, rounds=130, faults=[fault("gps_outage", *span, [0]) for span in spans])
    assert run.check().measures["settled"]["round"] == number


def test_a_missing_folder_is_said_and_its_stakes_left_out(tmp_path):
    report = Planted(tmp_path, machines=2).check(given=[1])
    assert report.keeps_promises and not report.holds
    assert report.series["stakes"].tolist() == [20] * 8
    assert "No folder was given for machine 0. Its 20 stakes" in report.text()
    assert "All five" not in report.text()


def test_a_folder_given_twice_counts_once(tmp_path):
    assert Planted(tmp_path, traffic=[(70, 3, 9000)]).check(given=[0, 0]).measures["bytes_sent"] == 9000


def test_without_the_truth_its_measures_are_left_out(tmp_path):
    report = check_runs(Planted(tmp_path, has_truth=False).write())
    assert report.holds
    assert not {"open_share", "coverage", "central_bound"} & set(report.measures)
    assert report.measures["usable_share"] == 1
    assert "honest    unchecked" in report.text()


@pytest.mark.parametrize(("last", "judged"), [(4, 3), (0, 0)])
def test_a_run_in_progress_is_judged_so_far(tmp_path, last, judged):
    report = check_runs(Planted(tmp_path).write(lambda number, _, estimate: estimate if number <= last else None))
    assert report.to_json()["rounds"] == judged
    assert f"stops after round {judged} of 8" in report.text()


def test_folders_of_different_runs_are_refused(tmp_path):
    result = run_check(*Planted(tmp_path / "a").write(), *Planted(tmp_path / "b", rounds=9).write())
    assert (result.exit_code, "not parts of one run" in result.output) == (2, True)


def test_a_stranger_in_the_record_is_refused(tmp_path):
    (run,) = Planted(tmp_path).write()
    with RecordWriter(run, "other") as writer:
        writer.estimate(5.0, "stranger", BOX)
    result = run_check(run)
    assert (result.exit_code, "'stranger'" in result.output) == (2, True)


def test_a_damaged_part_is_named(tmp_path):
    (run,) = Planted(tmp_path).write()
    (run / "traffic" / "bad.parquet").write_bytes(b"PAR1 cut short")
    result = run_check(run)
    assert (result.exit_code, "bad.parquet" in result.output) == (2, True)


def test_a_faults_table_that_disagrees_with_the_scenario_is_said(tmp_path):
    (run,) = Planted(tmp_path, faults=[fault("gps_outage", 2, 1, [0])]).write()
    assert check_runs(run, central=False).notes == []
    with RecordWriter(run, "other") as writer:
        writer.fault(0, "s1")
    assert "does not list the stakes that fault 0 selects" in check_runs(run, central=False).text()


def test_a_lost_machine_is_not_blamed_for_an_empty_folder_in_which_it_never_ran(tmp_path):
    """A retired host that is started on a new disk leaves one."""
    runs = Planted(tmp_path, machines=2, declared=[fault("crash", 5, 9, range(20, 40), disk="empty")]).write()
    start_run(load_run_scenario(runs[0]), empty := tmp_path / "empty", {})
    (empty / "hosts").mkdir()
    shutil.copy(runs[1] / "hosts" / "1.stakes.json", empty / "hosts")
    report = check_runs([runs[0], empty], tmp_path / "declared.toml", central=False)
    assert report.holds and report.text().endswith("Partly unchecked: every promise.")
