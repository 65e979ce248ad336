"""Offsets that several receivers share, before any test has had the power to show them."""

import numpy as np
import pytest

from benchmarks.grounds import six_neighbours
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.scenario import load_scenario
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def with_four_wrong(folder, made, rounds, offset_m=(15, 5)):
    ids = [made.stakes.ids[row] for row in np.flatnonzero(made.stakes.gps)[:4]]
    fault = {"kind": "gps_error", "start_s": 0, "offset_m": list(offset_m), "select": {"ids": ids}}
    path = Survey(made.stakes, made.settings | {"duration_s": 60 * rounds, "fault": [fault]}).write(folder)
    return judged(load_scenario(path), folder / "run").scores


def thin(seed):
    return survey(Layout(200, 6, seed, neighbours=6), 100)


def test_four_of_six_receivers_that_share_an_offset_mislead_nobody_while_a_thin_mesh_settles(tmp_path):
    assert not with_four_wrong(tmp_path, six_neighbours(1), 40).misleading.any()


def test_thin_ground_stays_closed_once_its_mesh_has_shown_the_offset(tmp_path):
    scores = with_four_wrong(tmp_path, thin(2), 100)
    assert not scores.misleading.any() and scores.covered.mean(axis=1).min() >= 0.9


def test_thin_ground_opens_once_its_mesh_has_shown_none(tmp_path):
    assert judged(load_scenario(thin(2).write(tmp_path)), tmp_path / "run").scores.usable[-1].mean() > 0.6


@pytest.mark.parametrize("offset_m", [12, 60])
def test_regions_hold_when_all_receivers_but_one_jump_alike(tmp_path, offset_m):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    fault = plot.fault("gps_error", 45, None, plot.select(np.flatnonzero(plot.gps)[1:]), offset_m=[offset_m, 0])
    scores = judged(plot.scenario(tmp_path, 110, fault=[fault]), tmp_path / "run").scores
    assert not scores.misleading.any() and scores.covered.mean(axis=1).min() >= 0.9
