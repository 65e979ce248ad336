"""GPS errors that last for hours neither average away, nor pass for the ice's motion or a receiver's fault."""

import math

import numpy as np

from benchmarks.receivers import named
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.fix_gate import FixGate
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Fix, GpsSheet
from tests.stake.plots import Plot

SLOW = {"sigma_m": 0.1, "wander_sigma_m": 0.47, "shared_sigma_m": 1.42}  # 1.5 m in all, of which 90% is shared


def test_a_track_states_its_true_error_and_takes_no_slow_error_for_a_jump():
    gps, rng, squares = GpsSheet(**SLOW), np.random.default_rng(1), []
    kept, speed = math.exp(-gps.interval_s / gps.correlation_s), 1.0 / DAY_S
    for _ in range(150):
        screen = FixGate(model_of(DataSheet(gps=gps), (-1e3, -1e3, 1e3, 1e3), 60.0))
        slow = rng.normal(0.0, 1.5, 2)
        for t_s in gps.interval_s * np.arange(72):
            slow = kept * slow + rng.normal(0.0, 1.5 * math.sqrt(1.0 - kept**2), 2)
            x, y = slow + rng.normal(0.0, gps.sigma_m, 2)
            screen.take(Fix(t_s, x + speed * t_s, y), t_s - 60.0, t_s)
            assert not screen.faulty
        track = screen.current.track(t_s)
        squares.append(0.5 * abs(track.position - speed * t_s) ** 2 / track.noise_m**2)
    assert 0.6 < np.mean(squares) < 1.3


def judged(folder, gps):
    plot = Plot(5, 5, lambda z: 0.5 + 0 * z, round_s=600, receivers=6)
    run_sim(plot.scenario(folder, 288, gps=gps), folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    assert report.promises["honest"].holds and not named(folder / "run")[0], report.text()
    return report


def test_regions_hold_an_error_that_all_receivers_share(tmp_path):
    assert judged(tmp_path, SLOW).scores.covered.mean(axis=1).min() >= 0.9


def test_the_slow_errors_of_a_common_receiver_leave_the_ground_open(tmp_path):
    gps = {"sigma_m": 0.7, "wander_sigma_m": 0.7, "shared_sigma_m": 0.3}
    assert judged(tmp_path, gps).measures["open_share"] > 0.9


def test_ground_opens_as_noisy_fixes_are_averaged(tmp_path):
    plot = Plot(5, 5, lambda z: 0.5 + 0 * z, receivers=6)
    run_sim(plot.scenario(tmp_path, 120, gps={"sigma_m": 2.0}), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds and not report.scores.usable[:10].any() and report.scores.usable[-1].mean() >= 0.9
