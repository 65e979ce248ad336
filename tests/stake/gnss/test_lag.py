"""Tracks believe the speed bound, so on far faster ice they trail it until one receiver alone can disprove that."""

import numpy as np
import pytest

from icestake.stake.gnss.receiver import Receiver
from icestake.stake.gnss.speedometer import shown_lag
from icestake.stake.ports import DAY_S, Fix
from icestake.world.settings import REALISTIC
from tests.stake.net import Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

TOLD = {"terrain": {"max_speed_m_per_day": 3.0}}


def test_regions_hold_on_ice_of_13_times_the_bound_whose_fixes_understate_it(tmp_path):
    plot = Plot(6, 4, lambda z: 40 + 0 * z, round_s=300, bound=81, receivers=6, seed=7)
    scores = judged(plot.scenario(tmp_path, 40, gps=REALISTIC["gps"], datasheet=TOLD), tmp_path / "run").scores
    assert not scores.misleading.any()
    assert scores.covered.mean(axis=1).min() >= 0.9


def test_regions_hold_on_such_ice_though_the_slow_error_of_all_fixes_points_upstream(tmp_path):
    """The fixes' own noise is faint, so that this error of a metre and the tracks' lag decide."""
    plot = Plot(6, 4, lambda z: 40 + 0 * z, round_s=300, bound=81, receivers=6)
    error = plot.fault("gps_error", 0, None, plot.select(plot.gps), offset_m=[-1.0, 0])
    faint, told = {"sigma_m": 0.1, "bias_sigma_m": 0.05}, {"sigma_m": 0.5, "bias_sigma_m": 0.3, **REALISTIC["gps"]}
    scenario = plot.scenario(tmp_path, 40, gps=faint, datasheet=TOLD | {"gps": told}, fault=[error])
    scores = judged(scenario, tmp_path / "run").scores
    assert not scores.misleading.any() and scores.usable[10:30].mean() > 0.8
    assert scores.covered.mean(axis=1).min() >= 0.9
    assert np.median(scores.error_m[24:36]) < 2.0


@pytest.mark.parametrize(("m_per_day", "share"), [(0, 0), (3, 0), (40, 1)])
def test_only_ice_beyond_its_bound_shows_a_lag(m_per_day, share):
    model = Net(grid()).stakes["0,0"].anchors.beacons._model
    receiver, velocity = Receiver(model), 1j * m_per_day / DAY_S
    for t_s in range(0, 3601, 600):
        receiver.take(Fix(t_s, 0.0, velocity.imag * t_s))
    track = receiver.track(3600)
    assert shown_lag(model, [track] * 6, 0.0) == pytest.approx(share * (velocity * 3600 - track.position), rel=0.1)
