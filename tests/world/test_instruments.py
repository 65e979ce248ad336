import numpy as np
import pytest

from icestake.world.clocks import Clocks
from icestake.world.instruments import Receivers, stake_configs
from tests.world.support import drive, make, origin, pairs, partner


def errors_m(folder, links=2000, **keys):
    """Range errors, by link, end and round."""
    wakes = drive(make(folder, pairs(links, 50), duration_s=120, **keys), lambda *_: [], partner)
    return np.array([wake.ranges_m for wake in sorted(wakes, key=lambda wake: wake.row)]).reshape(links, 2, 2) - 50


def test_ranges_are_slant(tmp_path):
    wakes = drive(make(tmp_path, [{}, {"x": 30, "z": 40}, {"x": -60, "z": 80}], duration_s=60), ask=lambda _: [1, 2])
    assert [wake.ranges_m for wake in wakes if wake.row == 0] == [[50, None]]


def test_noise_is_fresh_in_every_reading(tmp_path):
    errors = errors_m(tmp_path, ranging={"sigma_m": 0.2})
    assert np.cov(errors.reshape(-1, 4).T) == pytest.approx(0.04 * np.eye(4), abs=0.004)


def test_bias_is_fixed_and_the_same_from_both_ends(tmp_path):
    errors = errors_m(tmp_path, ranging={"link_bias_sigma_m": 0.4})
    assert np.ptp(errors, axis=(1, 2)).max() == 0
    assert (errors.mean(), errors.std()) == pytest.approx((0, 0.4), abs=0.03)


@pytest.mark.parametrize(("key", "sigma_m"), [("offset_sigma_m", 0.01), ("scale_sigma", 0.5)])
def test_offset_and_scale_are_drawn_once_for_each_seed(tmp_path, key, sigma_m):
    runs = [errors_m(tmp_path, 3, seed=seed, ranging={key: 0.01}) for seed in range(40)]
    assert max(map(np.ptp, runs)) == 0
    assert np.std(runs) == pytest.approx(sigma_m, rel=0.35)


def test_blocked_links_have_a_fixed_exponential_detour(tmp_path):
    errors = errors_m(tmp_path, ranging={"nlos_share": 0.4, "nlos_mean_m": 3})
    assert np.ptp(errors, axis=(1, 2)).max() == errors.min() == 0
    assert np.mean(errors > 0) == pytest.approx(0.4, abs=0.04)
    assert (errors[errors > 0].mean(), errors[errors > 0].std()) == pytest.approx((3, 3), abs=0.4)


def test_glitches_land_anywhere_within_ten_radio_ranges(tmp_path):
    errors = errors_m(tmp_path, ranging={"glitch_share": 0.2})
    assert np.mean(errors != 0) == pytest.approx(0.2, abs=0.02)
    assert np.quantile(errors[errors != 0] + 50, [0, 0.5, 1]) == pytest.approx([-900, 0, 900], abs=80)


def test_measured_errors_replace_the_link_bias(tmp_path):
    (tmp_path / "measured.csv").write_text("error_m\n0.25\n0.25\n0.25\n-2\n")
    errors = errors_m(tmp_path, ranging={"errors": "measured.csv", "link_bias_sigma_m": 0.4})
    assert set(errors.flat) == {0.25, -2}
    assert np.ptp(errors, axis=(1, 2)).max() == 0
    assert np.mean(errors < 0) == pytest.approx(0.25, abs=0.04)


def test_gps_has_fixed_bias_and_fresh_noise(tmp_path):
    stakes = [{"x": 1000.0 * n, "gps": 1} for n in range(1000)]
    scenario = make(tmp_path, stakes, duration_s=120, gps={"sigma_m": 0.5, "bias_sigma_m": 0.3, "interval_s": 6})
    wakes = sorted(drive(scenario), key=lambda wake: wake.row)
    fixes = np.array([(a.fixes + b.fixes)[:10] for a, b in zip(wakes[::2], wakes[1::2], strict=True)])
    errors = fixes[..., 1:3] - scenario.ice.xy[:, None]
    assert errors.var(axis=1, ddof=1).mean(axis=0) == pytest.approx([0.25, 0.25], rel=0.06)
    assert np.cov(errors.mean(axis=1).T) == pytest.approx((0.09 + 0.025) * np.eye(2), abs=0.017)


def gps_errors_m(scenario, t_s):
    """By receiver, time and axis."""
    rows = np.arange(len(scenario.stakes))
    xy = Receivers(scenario, rows).positions(np.repeat(rows, len(t_s)), np.tile(t_s, len(rows)))
    return xy.reshape(len(rows), len(t_s), 2) - scenario.ice.xy[:, None]


def test_each_receiver_wanders_alone_with_the_stated_correlation(tmp_path):
    stakes = [{"x": 100.0 * n, "gps": 1} for n in range(4000)]
    t_s = np.array([0, 600, 3600, 10800, 54000, 57000, 60000, 3e7])  # the process has a knot at 57,600 s
    errors = gps_errors_m(make(tmp_path, stakes, gps={"wander_sigma_m": 2, "correlation_s": 3600}), t_s)
    expected = np.kron(np.exp(-np.abs(t_s - t_s[:, None]) / 3600), np.eye(2))
    assert np.cov(errors.reshape(len(stakes), -1).T) / 4 == pytest.approx(expected, abs=0.07)


def test_all_receivers_share_one_slow_error(tmp_path):
    scenario = make(tmp_path, [{"gps": 1}, {"x": 5000, "gps": 1}], gps={"shared_sigma_m": 2})
    here, there = gps_errors_m(scenario, 10800.0 * np.arange(5000))
    assert here == pytest.approx(there)
    expected = np.kron([[1, np.exp(-1)], [np.exp(-1), 1]], np.eye(2))
    assert np.cov(np.hstack([here[1:], here[:-1]]).T) / 4 == pytest.approx(expected, abs=0.07)


def test_every_fix_since_planting_is_handed_over_once_with_its_own_time_and_place(tmp_path):
    stakes = [{"gps": 1, "vx_m_per_day": 86400, "planted_s": 70}, {}]
    scenario = make(tmp_path, stakes, duration_s=600, gps={"interval_s": 25}, radio={"clock_error_s": 2})
    wakes, error_s = drive(scenario), Clocks(scenario, np.arange(2)).each()[0].error_s
    last_s = max(wake.t_s for wake in wakes if wake.row == 0)
    expected = [(t_s + error_s, t_s, 0) for t_s in np.arange(70, last_s, 25)]
    assert np.array([fix[:3] for wake in wakes for fix in wake.fixes]) == pytest.approx(np.array(expected))
    assert not any(wake.fixes for wake in wakes if wake.row == 1)


def test_a_stake_sees_only_its_own_clock(tmp_path):
    scenario = make(tmp_path, pairs(500, 50), duration_s=120, radio={"clock_error_s": 2})
    errors_s = Clocks(scenario, np.arange(1000)).read(np.arange(1000), np.zeros(1000))
    assert np.quantile(errors_s, [0, 0.5, 1]) == pytest.approx([-2, 0, 2], abs=0.2)
    for wake in drive(scenario):
        assert wake.now_s == wake.t_s + errors_s[wake.row]
        assert all(f.t_s == pytest.approx(origin(f)[1] + 0.4 + errors_s[wake.row]) for f in wake.frames)


def test_a_stake_is_told_the_data_sheet_and_a_noisy_altitude(tmp_path):
    keys = {"terrain": {"altimeter_sigma_m": 2}, "datasheet": {"terrain": {"altimeter_sigma_m": 1}}}
    scenario = make(tmp_path, [{"x": n, "z": 2500} for n in range(2000)], **keys)
    configs = stake_configs(scenario, np.arange(2000))
    altitudes_m = np.array([config.altitude_m for config in configs])
    assert (altitudes_m.mean(), altitudes_m.std()) == pytest.approx((2500, 2), abs=0.15)
    assert (configs[7].id, configs[7].box) == ("s7", (-1000, -1000, 3000, 1000))
    assert configs[7].sheet.terrain.altimeter_sigma_m == 1
    assert stake_configs(scenario, np.array([7])) == [configs[7]]
