"""Surveys that are known to miss `recovery`. Each rests on its draw, so none of the marks is strict."""

import pytest

from benchmarks.campaign import run_seed
from benchmarks.refills import trial
from icestake.world.scenario import load_scenario
from tests.stake.plots import Plot
from tests.stake.surveys.test_known_misses import CASES, LONG
from tests.stake.surveys.test_stake_in_the_sim import judged

pytestmark = pytest.mark.xfail(reason="error or reach does not return in time", raises=AssertionError, strict=False)


@pytest.mark.parametrize("case", ["plain-partition", pytest.param("week-old-wipe", marks=LONG)])
def test_a_survey_recovers(tmp_path, case):
    report = judged(load_scenario(CASES / case / "scenario.toml"), tmp_path)
    assert report.promises["recovery"].holds, report.text()


@LONG
def test_frostmark_recovers_from_its_storm(tmp_path):
    report = judged(load_scenario("frostmark", 5342), tmp_path)
    assert report.promises["recovery"].holds, report.text()


def test_a_wiped_crowd_whose_frames_collide_recovers():
    assert "recovery" not in trial(("collisions", "half", 411), wipe_round=30).broken


def test_a_survey_recovers_from_random_faults():
    assert "recovery" not in run_seed(12200).broken


def test_a_calm_survey_whose_reach_swings_between_rare_fixes_recovers(tmp_path):
    plot = Plot(4, 4, lambda z: 2.0 + 0 * z, round_s=2000, bound=25)
    nothing = plot.fault("surge", 20, 2, {"all": True}, factor=1)
    report = judged(plot.scenario(tmp_path, 85, gps={"interval_s": 20_000}, fault=[nothing]), tmp_path)
    assert report.promises["recovery"].holds, report.text()
