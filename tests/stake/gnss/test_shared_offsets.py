"""Offsets that several receivers share, and that baselines are too vague to show."""

import numpy as np
import pytest

from benchmarks.grounds import six_neighbours
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.scenario import load_scenario
from tests.stake.gnss.test_marks import UNMARKED
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def with_four_wrong(folder, made, rounds, offset_m=(15, 5), gps=UNMARKED):
    ids = [made.stakes.ids[row] for row in np.flatnonzero(made.stakes.gps)[:4]]
    fault = {"kind": "gps_error", "start_s": 0, "offset_m": list(offset_m), "select": {"ids": ids}}
    path = Survey(made.stakes, made.settings | {"duration_s": 60 * rounds, "fault": [fault], "gps": gps}).write(folder)
    return judged(load_scenario(path), folder / "run").scores


def thin(seed):
    return survey(Layout(200, 6, seed, neighbours=6), 100)


def test_four_of_six_receivers_that_share_an_offset_mislead_nobody_while_a_thin_mesh_settles(tmp_path):
    assert not with_four_wrong(tmp_path, six_neighbours(1), 40).misleading.any()


def test_thin_ground_stays_closed_once_its_mesh_has_shown_the_offset(tmp_path):
    scores = with_four_wrong(tmp_path, thin(2), 100)
    assert not scores.misleading.any() and scores.covered.mean(axis=1).min() >= 0.9


def test_thin_ground_opens_once_its_mesh_has_shown_none(tmp_path):
    made = thin(2)
    path = Survey(made.stakes, made.settings | {"gps": UNMARKED}).write(tmp_path)
    assert judged(load_scenario(path), tmp_path / "run").scores.usable[-1].mean() > 0.6


@pytest.mark.parametrize("offset_m", [12, 60])
def test_regions_hold_when_all_receivers_but_one_jump_alike(tmp_path, offset_m):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    fault = plot.fault("gps_error", 45, None, plot.select(np.flatnonzero(plot.gps)[1:]), offset_m=[offset_m, 0])
    scores = judged(plot.scenario(tmp_path, 110, fault=[fault]), tmp_path / "run").scores
    assert not scores.misleading.any() and scores.covered.mean(axis=1).min() >= 0.9


@pytest.mark.parametrize("seed", [1, 2, 3, 4, 6])
def test_regions_hold_when_most_receivers_share_an_offset_of_a_few_metres(tmp_path, seed):
    report = with_most_wrong(tmp_path, seed, 0, 45)
    assert not report.scores.misleading.any()
    assert report.scores.covered.mean(axis=1).min() >= 0.9
    assert "gps" in report.run.record.table("alarms")["kind"].to_pylist()


@pytest.mark.parametrize(("seed", "wrong"), [(1, 6), (8, 6), (1, 8)])
def test_receivers_that_jump_by_a_few_metres_together_do_not_acquit_each_other(tmp_path, seed, wrong):
    scores = with_most_wrong(tmp_path, seed, 25, 75, wrong).scores
    assert scores.usable[24].mean() > 0.5 and scores.covered.mean(axis=1).min() >= 0.9


def with_most_wrong(folder, seed, first_round, rounds, wrong=6):
    plot = Plot(10, 4, lambda z: 0.5 + 0 * z, receivers=8, seed=seed)
    fault = plot.fault("gps_error", first_round, None, plot.select(np.flatnonzero(plot.gps)[:wrong]), offset_m=[0, 4.5])
    return judged(plot.scenario(folder, rounds, fault=[fault]), folder / "run")


def test_four_of_six_receivers_that_share_an_offset_mislead_nobody_on_thin_ground(tmp_path):
    scores = with_four_wrong(tmp_path, thin(22), 30, gps={})
    assert not scores.misleading.any()


def test_wrong_receivers_mislead_nobody_before_the_sound_ones_are_switched_on(tmp_path):
    plot = Plot(8, 4, lambda z: 0.5 + 0 * z, receivers=11)
    west = plot.places.real < 0
    faults = [
        plot.fault("gps_error", 0, None, plot.select(west & plot.gps), offset_m=[0, 40]),
        plot.fault("crash", 0, 60, plot.select(~west)),
    ]
    scores = judged(plot.scenario(tmp_path, 100, fault=faults), tmp_path / "run").scores
    assert not scores.misleading[-1].any()
    assert not scores.misleading.any()


@pytest.mark.parametrize("seed", [1, 4])
def test_unproven_receivers_that_share_an_offset_mislead_nobody_on_fast_and_thin_ground(tmp_path, seed):
    made = survey(Layout(130, 6, seed, neighbours=6, speed_m_per_day=20), 45, terrain={"max_speed_m_per_day": 40})
    scores = with_four_wrong(tmp_path, made, 45)
    assert not scores.misleading.any()


@pytest.mark.parametrize(("seed", "offset_m"), [(47, (15.3, -4.7)), (63, (14.7, 6.3))], ids=["untied", "bent"])
def test_a_mesh_that_lacks_a_sound_receiver_or_is_still_bent_by_the_fixes_clears_no_offset(tmp_path, seed, offset_m):
    made = survey(Layout(130, 6, seed, neighbours=6, speed_m_per_day=20), 85, terrain={"max_speed_m_per_day": 40})
    scores = with_four_wrong(tmp_path, made, 85, offset_m)
    assert not scores.misleading.any() and scores.covered.mean(axis=1).min() >= 0.9
