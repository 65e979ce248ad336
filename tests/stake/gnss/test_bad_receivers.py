"""Whole surveys in which a receiver goes wrong, judged by the check and by their alarms."""

import tomllib
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from benchmarks.receivers import draw
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot

CASES = Path(__file__).parents[2] / "cases"
G5_TO_G6_M = [36.42, 176.72]


def run(folder, case="wild-fix", **changes):
    """The report, and each `gps` alarm as the stake that it names and whether it is raised."""
    path = CASES / case / "scenario.toml"
    keys = {key: value for key, value in tomllib.loads(path.read_text()).items() if key != "stakes"}
    run_sim(load_scenario(Survey(load_scenario(path).stakes, keys | changes).write(folder)), folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    assert report.holds, report.text()
    files = sorted((folder / "run" / "alarms").glob("*.parquet"))
    rows = pq.read_table(files).sort_by("t_s").to_pylist() if files else []
    return report, [(row["about"], row["raised"]) for row in rows if row["kind"] == "gps"]


def error(stake, start_s, **keys):
    return {"kind": "gps_error", "start_s": start_s, "select": {"ids": [stake]}} | keys


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    report, alarms = run(tmp_path_factory.mktemp("sound"), duration_s=6000, fault=[])
    assert not alarms
    return report


@pytest.mark.parametrize("case", ["wild-fix", "null-fix", "future-fix"])
def test_one_bad_fix_costs_no_ground(tmp_path, case, sound):
    report, alarms = run(tmp_path, case, duration_s=6000)
    assert report.measures["open_share"] > sound.measures["open_share"] - 0.005 and not report.scores.misleading.any()
    assert alarms == [("G5", True), ("G5", False)]


@pytest.mark.parametrize("offset_m", [[0, -20], [600, 500]])
def test_a_bad_first_fix_of_one_in_six_costs_little_ground(tmp_path, offset_m, sound):
    report, alarms = run(tmp_path, duration_s=6000, fault=[error("G5", 0, duration_s=300, offset_m=offset_m)])
    assert report.measures["open_share"] > sound.measures["open_share"] - 0.02 and not report.scores.misleading.any()
    assert alarms == [("G5", True), ("G5", False)]


def test_a_frozen_receiver_is_named_and_its_stake_goes_on_with_the_ice(tmp_path, request):
    report, alarms = run(tmp_path, "gps-frozen")
    assert alarms == [("G5", True)] and not report.scores.misleading.any()
    usable = report.scores.usable[10:].mean(axis=1)
    assert usable.mean() > 0.9 and report.scores.error_m[-1].max() < 5.0
    expect_failure(request, "the allowance for shear closes ground for some rounds")
    assert usable.min() > 0.9


@pytest.mark.parametrize(
    "faults",
    [
        pytest.param([error("G1", 0, offset_m=[7, -7])], id="offset from the start"),
        pytest.param([error("G4", 1500, offset_m=[-180, 0])], id="offset later"),
        pytest.param([error("G2", 0, offset_m=[0, 10_000])], id="outside the survey"),
        pytest.param(
            [error("G5", 0, offset_m=G5_TO_G6_M), error("G6", 0, offset_m=[-part for part in G5_TO_G6_M])], id="swapped"
        ),
        pytest.param(
            [
                error("G5", 0, offset_m=[40, 0]),
                {"kind": "crash", "start_s": 1700, "duration_s": 90, "disk": "empty", "select": {"ids": ["G5"]}},
            ],
            id="offset and wiped",
        ),
    ],
)
def test_bad_receivers_among_six_are_named_and_the_ground_stays_open(tmp_path, faults):
    report, alarms = run(tmp_path, duration_s=4200, fault=faults)
    assert dict(alarms) == {fault["select"]["ids"][0]: True for fault in faults}
    assert report.scores.usable[20:].mean(axis=1).min() > 0.9 and not report.scores.misleading.any()


@pytest.mark.parametrize("mended", [False, True], ids=["still wrong", "mended meanwhile"])
def test_an_alarm_outlives_a_restart_until_the_receiver_is_cleared(tmp_path, mended):
    fault = error("G5", 0, offset_m=[300, 0], **({"duration_s": 1750} if mended else {}))
    crash = {"kind": "crash", "start_s": 1700, "duration_s": 90, "select": {"ids": ["G5"]}}
    _, alarms = run(tmp_path, duration_s=4200, fault=[fault, crash])
    assert alarms == [("G5", True), ("G5", False)][: 1 + mended]


@pytest.mark.parametrize("start_s", [0, 1500])
def test_a_receiver_that_recovers_is_cleared_and_used_again(tmp_path, start_s, sound):
    fault = error("G3", start_s, duration_s=3000 - start_s, offset_m=[0, 60])
    report, alarms = run(tmp_path, duration_s=4800, fault=[fault])
    assert alarms[0] == ("G3", True) and dict(alarms) == {"G3": False}
    corner = list(report.run.ids).index("G3")
    excess = report.scores.reach_m[:, corner] / sound.scores.reach_m[:80, corner]
    assert excess[-1] < 1.1 < excess[48]


@pytest.mark.parametrize(("wrong", "fixes"), [(4, 1), (5, 1), (6, 1), (5, 3)])
def test_receivers_that_all_left_each_other_out_come_back_once_they_agree(tmp_path, wrong, fixes):
    """Nothing shows the first fixes to be wrong, so only the rounds after them are judged."""
    scores = shared_error(tmp_path, wrong, fixes).scores
    assert scores.covered[-30:].mean(axis=1).min() >= 0.9
    assert scores.usable[-30:].mean() > 0.9


def test_where_all_receivers_jump_alike_regions_come_to_hold_both_places(tmp_path):
    assert shared_error(tmp_path, 6, 3).scores.covered[-30:].mean(axis=1).min() >= 0.9


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_whole_survey_that_is_moved_while_running_misleads_for_no_more_than_30_rounds(tmp_path, seed):
    plot = Plot(6, 6, lambda z: 0.5 + 0 * z, receivers=6, seed=seed)
    move = plot.fault("move", 77 + seed, 0, {"all": True}, by_m=[15, 5])
    run_sim(plot.scenario(tmp_path, 130, fault=[move]), tmp_path / "run", 1)
    scores = check_runs(tmp_path / "run", central=False).scores
    assert scores.covered[107 + seed :].mean(axis=1).min() >= 0.9 and not scores.misleading[107 + seed :].any()


def shared_error(folder, wrong, fixes):
    plot = Plot(7, 6, lambda z: 0.5 + 0 * z, receivers=6)
    select = {"ids": plot.ids[plot.gps][:wrong].tolist()}
    fault = plot.fault("gps_error", 0, 10 * fixes - 1, select, offset_m=[12, 0])
    run_sim(plot.scenario(folder, 10 * fixes + 100, fault=[fault]), folder / "run", 1)
    return check_runs(folder / "run", central=False)


@pytest.mark.parametrize("duration_s", [0, 600], ids=["while running", "while off"])
def test_a_gps_stake_that_is_moved_is_followed_and_its_receiver_is_not_left_blamed(tmp_path, duration_s):
    move = {"kind": "move", "start_s": 1900, "duration_s": duration_s, "by_m": [14, -14], "select": {"ids": ["G5"]}}
    report, alarms = run(tmp_path, duration_s=5400, fault=[move])
    assert not any(dict(alarms).values())
    assert report.scores.error_m[-1, list(report.run.ids).index("G5")] < 2.0
    progress("stays open", report.series["open_share"][20:].min() > 0.9, report.series["open_share"][20:].min())


def test_a_receiver_that_dies_before_a_surge_is_named_and_its_last_fix_misleads_nobody(tmp_path, request):
    outage = {"kind": "gps_outage", "start_s": 18_000, "select": {"ids": ["G1"]}}
    surge = {"kind": "surge", "factor": 2, "start_s": 18_000, "select": {"all": True}}
    report, alarms = run(tmp_path, "gps-frozen", duration_s=72_000, fault=[outage, surge])
    assert alarms == [("G1", True)] and not report.scores.misleading.any()
    least = report.series["open_share"][15:].min()
    assert least > 0.75  # this guards the known miss
    expect_failure(request, "the allowance for a mesh that trails the surge closes about a fifth of the survey")
    assert least > 0.8  # as release 0.10.0 holds
    assert least > 0.9


def test_a_receiver_that_is_in_doubt_does_not_mislead_its_own_stake_until_the_next_stamp(tmp_path):
    assert not among_few(tmp_path, 4002).scores.misleading.any()


@pytest.mark.parametrize("seed", [1072, 3003, 3036])
def test_regions_hold_the_error_of_one_receiver_among_few(tmp_path, seed):
    assert among_few(tmp_path, seed).promises["honest"].holds


@pytest.mark.parametrize(("seed", "stake", "offset_m"), [(9, "S007", [1.27, -7.33]), (36, "S004", [2.81, -7.01])])
def test_regions_go_on_holding_an_error_in_its_least_visible_direction_as_the_mesh_settles(
    tmp_path, seed, stake, offset_m
):
    drawn = survey(Layout(110, 4, seed), 70, fault=[error(stake, 0, offset_m=offset_m)])
    run_sim(load_scenario(drawn.write(tmp_path)), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).promises["honest"].holds


def test_four_sound_receivers_on_two_or_three_links_each_come_to_open_a_small_survey(tmp_path):
    run_sim(load_scenario(CASES / "four-corners" / "scenario.toml"), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds and report.scores.usable[-10:].mean() > 0.6


def among_few(folder, seed):
    drawn = draw(seed, sound=False, subtle=(3, 4))[1]
    run_sim(load_scenario(Survey(drawn.stakes, drawn.settings | {"duration_s": 2400}).write(folder)), folder / "run", 1)
    return check_runs(folder / "run", central=False)
