"""Ice that does all that its speed bound allows, where no receiver or range shows it in time."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot

EVERYONE = {"all": True}


def judged(tmp_path, plot, **settings):
    run_sim(plot.scenario(tmp_path, **settings), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert all(report.to_json()["promises"][name]["holds"] for name in ("honest", "widening")), report.text()
    assert not report.scores.misleading.any()
    return report.scores


def between_banks(speed, round_s, bound, seed=1):
    def valley(z):
        return speed * np.maximum(1 - (z.imag / 240) ** 4, 0)

    return Plot(5, 12, valley, round_s, bound, receivers=6, among=lambda z: np.abs(z.imag) > 230, seed=seed)


def test_regions_allow_for_a_surge_between_rare_fixes_and_shrink_with_the_next(tmp_path):
    plot = Plot(5, 5, lambda z: 2.8 + 0 * z, round_s=1800, bound=14)
    surge = plot.fault("surge", 98, None, EVERYONE, factor=4.9)
    scores = judged(tmp_path, plot, rounds=150, gps={"interval_s": 86400}, fault=[surge])
    assert scores.usable[[100, 148]].mean() > 0.8 and not scores.usable[140].any()


def test_a_partition_widens_though_its_receivers_next_fix_is_not_yet_due(tmp_path):
    plot = Plot(8, 4, lambda z: 0.8 + 0.3j + 0 * z)
    east = plot.select(plot.places.real > 0)
    cuts = [plot.fault(kind, 62, 58, east) for kind in ("partition", "gps_outage")]
    assert judged(tmp_path, plot, rounds=120, gps={"interval_s": 3600}, fault=cuts).usable[20:].mean() > 0.9


def test_with_long_rounds_regions_widen_as_soon_as_the_fixes_end(tmp_path):
    plot = Plot(6, 5, lambda z: 2.8 + 0 * z, round_s=3600, bound=14)
    faults = [plot.fault("gps_outage", 30, None, EVERYONE), plot.fault("surge", 30, None, EVERYONE, factor=4.9)]
    assert judged(tmp_path, plot, rounds=60, fault=faults).usable[29].mean() > 0.8


def test_silent_stakes_do_not_trust_a_heading_that_was_measured_above_a_bend(tmp_path):
    def bend(z):
        return 2.0 * np.exp(0.5j * np.pi * np.clip((z.real + 60) / 120, 0, 1))

    plot = Plot(10, 4, bend, round_s=900, among=lambda z: z.real < -50)
    silence = plot.fault("silence", 100, None, plot.select(plot.places.real > 50))
    assert judged(tmp_path, plot, rounds=480, fault=[silence]).covered[-1].all()


@pytest.mark.parametrize("dies_in_round", [None, 100, 130])
def test_slack_holds_a_surge_to_the_bound_that_a_storm_hides_and_outlasts_its_stake(tmp_path, dies_in_round):
    plot = Plot(8, 6, lambda z: 14.0 + 0 * z, round_s=60, bound=25.0)
    faults = [plot.fault("silence", 100, None, EVERYONE), plot.fault("surge", 100, None, EVERYONE, factor=1.785)]
    faults += [plot.fault("crash", dies_in_round, None, EVERYONE)] if dies_in_round else []
    reach_m = np.median(judged(tmp_path, plot, rounds=400, fault=faults).reach_m, axis=1)
    assert reach_m[125] - reach_m[100] < 0.1  # the ice has moved by 0.43 m


@pytest.mark.parametrize("drift_ppm", [20, 10_000])
def test_a_silent_region_holds_the_last_as_its_slack_runs_out_on_a_drifting_timer(tmp_path, drift_ppm):
    plot = Plot(4, 4, lambda z: 14.0 + 0 * z, round_s=60, bound=25.0)
    silence = plot.fault("silence", 40, None, EVERYONE)
    assert judged(tmp_path, plot, rounds=160, fault=[silence], radio={"clock_drift_ppm": drift_ppm}).usable[39].any()


def test_stakes_that_restart_after_their_ice_slipped_do_not_claim_their_old_place(tmp_path, request):
    plot = Plot(9, 5, lambda z: 1.4j + 0 * z, round_s=1800, bound=14.1, among=lambda z: z.real < -30)
    east = plot.select(plot.places.real > -20)
    faults = [plot.fault("crash", 30, 46, east, disk="keep"), plot.fault("surge", 30, 46, east, factor=10)]
    usable = judged(tmp_path, plot, rounds=130, fault=faults).usable.mean(axis=1)
    assert usable[-1] > 0.9 * usable[20:30].mean() > 0.5
    expect_failure(request, "with long rounds, ground beyond the receivers closes")
    assert usable[-1] > 0.9


@pytest.mark.parametrize(("round_s", "speed"), [(86400, 0.5), (600, 24.0)], ids=["daily", "fast"])
def test_regions_hold_ice_that_flows_between_receivers_on_its_still_banks(tmp_path, round_s, speed):
    judged(tmp_path, between_banks(speed, round_s, 1.05 * speed), rounds=50)


def test_a_receiver_that_is_blamed_for_outrunning_the_mesh_holds_no_region_tight(tmp_path):
    plot = between_banks(24.0, 600, 25.2, seed=11)
    plot.gps[np.abs(plot.places + 90).argmin()] = True
    assert judged(tmp_path, plot, rounds=60).covered.mean(axis=1)[20:].min() > 0.95


@pytest.mark.parametrize("round_s", [600, 1800])
def test_regions_hold_the_start_of_a_surge_between_receivers_on_still_banks(tmp_path, round_s):
    plot = between_banks(2.4, round_s, 25.2)
    judged(tmp_path, plot, rounds=80, fault=[plot.fault("surge", 45, None, EVERYONE, factor=9.9)])


def test_regions_hold_the_start_of_a_surge_where_the_middle_is_already_well_off(tmp_path):
    plot = between_banks(2.4, 600, 25.2, seed=11)
    judged(tmp_path, plot, rounds=80, fault=[plot.fault("surge", 45, None, EVERYONE, factor=9.9)])


def test_slow_ice_stays_open_though_the_bound_lets_it_move_far_in_a_round(tmp_path):
    plot = Plot(7, 7, lambda z: 0.1 + 0 * z, round_s=4 * 3600)
    assert judged(tmp_path, plot, rounds=40).usable[15:].mean() > 0.9


def test_a_valley_with_receivers_on_its_ice_stays_open_with_hourly_rounds(tmp_path):
    plot = Plot(8, 7, lambda z: 2.5 * np.maximum(1 - (z.imag / 150) ** 2, 0), round_s=3600, receivers=6)
    usable = judged(tmp_path, plot, rounds=60).usable[-1].mean()
    assert usable > 0.8
    assert usable > 0.9
