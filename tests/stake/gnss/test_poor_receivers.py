"""Receivers that are as poor as the worst of five glacier stations, among stakes that are told the default."""

import numpy as np
import pytest

from icestake.stake.gnss import raim
from icestake.world.settings import REALISTIC
from tests.stake.gnss.test_fix_gate import Feed
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

PLACES = np.array([0, 300, 80 + 250j, 420 + 310j, -200 + 90j, 150 - 280j])
FIGURE = raim.Figure(PLACES, np.full(6, 0.5), np.zeros(6, complex))
POOR = {"sigma_m": 2.8, "wander_sigma_m": 2.8, "shared_sigma_m": 0.3}
TOLD = {"gps": {"sigma_m": 0.5} | REALISTIC["gps"]}


@pytest.mark.parametrize("seed", range(1, 9))
def test_regions_hold_though_all_receivers_scatter_by_4_m(tmp_path, seed):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6, seed=seed)
    assert judged(plot.scenario(tmp_path, 180, gps=POOR, datasheet=TOLD), tmp_path / "run").promises["honest"].holds


@pytest.mark.parametrize("sigma_m", [1.5, 3.0, 5.0])
def test_a_track_never_claims_less_than_the_unstated_scatter_of_its_fixes(sigma_m):
    feed = Feed(sigma_m=sigma_m)
    assert feed.give(0j, 100).current.track(feed.t_s).noise_m > 0.9 * sigma_m


@pytest.mark.parametrize(("sigma_m", "wrong_m", "least", "most"), [(0.7, 0, 0, 0), (0.7, 12, 0, 2), (4, 0, 85, 100)])
def test_first_fixes_show_that_all_scatter_and_one_wrong_receiver_does_not_feign_it(sigma_m, wrong_m, least, most):
    errors = np.random.default_rng(1).normal(0, sigma_m, (100, 6, 2)) @ [1, 1j] + wrong_m * (np.arange(6) == 2)
    assert least <= sum(raim.scatter_m2(FIGURE, PLACES + each, 1e-3) > 0 for each in errors) <= most


def test_regions_hold_from_the_first_fixes_of_receivers_that_all_scatter(tmp_path):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6, seed=108)
    scores = judged(plot.scenario(tmp_path, 20, gps=POOR, datasheet=TOLD), tmp_path / "run").scores
    assert not scores.misleading.any()
    assert scores.covered.mean(axis=1).min() >= 0.9
