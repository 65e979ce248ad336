"""Surveys that can miss `recovery`, and what holds where they would miss it without their faults too."""

import shutil

import numpy as np
import pytest

from benchmarks.campaign import run_seed
from benchmarks.refills import trial
from icestake.record.scars import scars_m
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import broken, expect_every_promise, may_miss_recovery
from tests.stake.plots import Plot
from tests.stake.surveys.test_known_misses import CASES, LONG
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_plain_partition_leaves_no_more_error_than_its_twin_has(tmp_path):
    """To within the 0.1 m that `recovery` allows. The twin's own error can wander further than that."""
    folder = shutil.copytree(CASES / "plain-partition", tmp_path / "case")
    text = (folder / "scenario.toml").read_text()
    (folder / "twin.toml").write_text(text.replace('kind = "partition"', 'kind = "surge"\nfactor = 1'))
    cut, twin = (judged(load_scenario(folder / f"{each}.toml"), tmp_path / each) for each in ("scenario", "twin"))
    assert all(each.holds for name, each in cut.promises.items() if name != "recovery"), cut.text()
    (scar_m,) = scars_m(cut.to_json(), twin.to_json())
    assert 0 != scar_m < 0.1


@LONG
def test_a_week_old_survey_recovers_from_a_wipe(tmp_path, request):
    may_miss_recovery(request, broken(judged(load_scenario(CASES / "week-old-wipe" / "scenario.toml"), tmp_path)))


@LONG
def test_frostmark_recovers_from_its_storm(tmp_path, request):
    may_miss_recovery(request, broken(judged(load_scenario("frostmark", 5342), tmp_path)))


@pytest.mark.parametrize("seed", [411, 414])
def test_a_wiped_crowd_whose_frames_collide_recovers(seed):
    wiped = trial(("collisions", "half", seed), wipe_round=30)
    expect_every_promise(wiped.broken, wiped.breaches())


def test_a_survey_recovers_from_random_faults(request):
    may_miss_recovery(request, run_seed(12200).broken)


def test_reach_that_swings_between_rare_fixes_comes_back_with_each_fix(tmp_path):
    plot = Plot(4, 4, lambda z: 2.0 + 0 * z, round_s=2000, bound=25)
    nothing = plot.fault("surge", 20, 2, {"all": True}, factor=1)
    report = judged(plot.scenario(tmp_path, 85, gps={"interval_s": 20_000}, fault=[nothing]), tmp_path)
    assert all(each.holds for name, each in report.promises.items() if name != "recovery"), report.text()
    before_m, *later_m = np.median(report.scores.reach_m[10:80], axis=1).reshape(-1, 10).mean(axis=1)  # fix by fix
    assert max(later_m) <= 1.25 * before_m
