"""Ice that outruns the speed bound which its stakes were told."""

import numpy as np
import pytest

from icestake.office import reports
from icestake.stake.gnss.speedometer import Speedometer
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Ellipse, Estimate, Fix, GpsSheet
from icestake.stake.publish.headroom import Headroom
from icestake.world.settings import REALISTIC
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

BOX = -500.0, -500.0, 500.0, 500.0
MODEL = model_of(DataSheet(), BOX, 60.0)
DAYS = np.arange(0, 4, 600 / DAY_S)


def findings(places, model=MODEL, seed=1):
    """After each fix, the raised bound in metres a day, and whether the alarm stands."""
    meter, found = Speedometer(model), []
    places = places + np.random.default_rng(seed).normal(0, 0.5, (len(DAYS), 2)) @ [1, 1j]
    for day, place in zip(DAYS, places, strict=True):
        meter.take(Fix(day * DAY_S, place.real, place.imag))
        found.append((meter.raised_m_per_s * DAY_S, meter.alarm))
    return np.array(found).T


def stormy_beyond_the_bound(folder, speed, seed=1, first_round=72):
    plot = Plot(6, 4, lambda z: speed + 0 * z, round_s=300, bound=2 * speed, receivers=6, seed=seed)
    storm = plot.fault("silence", first_round, 144, plot.select(plot.places.real > 0))
    told = {"terrain": {"max_speed_m_per_day": 3.0}}
    return plot, judged(plot.scenario(folder, first_round + 178, fault=[storm], datasheet=told), folder / "run")


def test_a_storm_on_ice_that_outruns_its_bound_leaves_stakes_in_their_regions(tmp_path):
    plot, report = stormy_beyond_the_bound(tmp_path, speed=14)
    assert report.holds, report.text()
    alarms = report.run.record.table("alarms").to_pylist()
    assert {row["about"] for row in alarms if row["kind"] == "speed"} == set(plot.ids[plot.gps])


def test_regions_hold_in_a_storm_before_any_one_receiver_has_disproved_the_bound(tmp_path):
    scores = stormy_beyond_the_bound(tmp_path, speed=8, seed=16)[1].scores
    assert not scores.misleading.any()
    assert scores.covered.mean(axis=1).min() >= 0.9


def test_a_receiver_that_drifts_and_is_left_out_raises_nobodys_bound(tmp_path, monkeypatch):
    monkeypatch.setattr(Headroom, "widen", lambda _, estimate, *__: estimate)  # which adds to all young rows' growth
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    corner = plot.select([0])
    faults = [plot.fault("gps_error", 30 + 10 * step, 10, corner, offset_m=[0, step + 1.0]) for step in range(9)]
    report = judged(
        plot.scenario(tmp_path, 150, fault=[*faults, plot.fault("crash", 120, None, corner)]), tmp_path / "r"
    )
    rows = report.run.record.table("estimates").to_pylist()
    assert max(row["growth_m_per_s"] for row in rows if row["t_s"] > 140 * 60) <= 2 * MODEL.bound_m_per_s


def test_the_bound_is_raised_for_a_surge_beyond_it_and_comes_back():
    raised, alarm = findings(20j * np.clip(DAYS - 1, 0, 0.5))
    surging = (DAYS > 1.25) & (DAYS < 1.5)
    assert not raised[DAYS < 1].any()
    assert (raised[surging] > 20).all() and alarm[surging].all()
    assert not raised[-1] and not alarm[-1]


@pytest.mark.parametrize("jump_m", [0, 1, 2, 5, 30, 1000])
@pytest.mark.parametrize("speed", [0, 1.5, 3])
def test_a_jump_on_ice_within_its_bound_raises_no_alarm(speed, jump_m):
    assert not findings(speed * DAYS + jump_m * (DAYS > 2))[1].any()


def test_a_stake_that_is_replanted_again_and_again_has_no_speed():
    assert not findings(30 * np.floor(3 * DAYS)).any()


def test_a_slow_error_that_the_data_sheet_states_is_no_speed():
    gps, errors = GpsSheet(wander_sigma_m=1.5), [0j]
    kept = np.exp(-600 / gps.correlation_s)
    for step in np.random.default_rng(1).normal(0, 1.5 * np.sqrt(1 - kept**2), (len(DAYS) - 1, 2)) @ [1, 1j]:
        errors.append(kept * errors[-1] + step)
    assert not findings(np.array(errors), model_of(DataSheet(gps=gps), BOX, 60.0))[1].any()


@pytest.mark.parametrize("bounds", [1, 3, 3.2, 10, 180])
def test_a_report_to_the_office_keeps_a_raised_growth(bounds):
    growth = bounds * MODEL.bound_m_per_s
    estimate = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, growth, (Ellipse(0.0, 0.0, 2.0, 2.0, 0.0),))
    (parcel,) = reports.pack_report(reports.Report(1, 0.0, estimate, None, [], False), MODEL)
    assert 0.999 * growth <= reports.unpack_report(parcel, MODEL).estimate.growth_m_per_s <= 1.05 * growth


def test_regions_hold_in_a_storm_before_the_fixes_have_shown_that_the_ice_outruns_its_bound(tmp_path):
    scores = stormy_beyond_the_bound(tmp_path, speed=14, first_round=18)[1].scores
    assert not scores.misleading.any()
    assert scores.covered.mean(axis=1).min() >= 0.9


def test_a_plain_jump_is_seldom_suspected_of_being_a_speed():
    """Receivers on one bank of a gap all jump, and would second each other."""
    suspected = 0
    for seed in range(40):
        meter, noise = Speedometer(MODEL), np.random.default_rng(seed).normal(0, 0.5, (11, 2)) @ [1, 1j]
        for number, place in enumerate(noise + 3.0 * (np.arange(11) > 4)):
            meter.take(Fix(600.0 * number, place.real, place.imag))
        suspected += meter.suspected_m_per_s > 0
    assert suspected <= 2


@pytest.mark.parametrize(("found", "speed"), [(60, 60), (60, 0), (8, 8), (8, 0)])
def test_a_finding_outlives_a_restart_only_until_new_fixes_could_have_made_it_again(found, speed):
    meter, raised = Speedometer(MODEL), []
    meter.inherit(2 * found / DAY_S)
    for day, error in zip(DAYS[:144], np.random.default_rng(1).normal(0, 0.5, (144, 2)), strict=True):
        meter.take(Fix(day * DAY_S, speed * day + error[0], error[1]))
        raised.append(meter.raised_m_per_s > 0)
    assert all(raised) if speed else not any(raised[18 if found > 10 else 72 :])


@pytest.mark.parametrize("seed", [3, 4])
def test_regions_hold_the_lag_of_tracks_that_still_believe_the_bound(tmp_path, seed):
    plot = Plot(6, 4, lambda z: 40 + 0 * z, round_s=300, bound=81, receivers=6, seed=seed)
    told = {"terrain": {"max_speed_m_per_day": 3.0}}
    report = judged(plot.scenario(tmp_path, 70, gps=REALISTIC["gps"], datasheet=told), tmp_path / "run")
    assert report.holds and report.measures["open_share"] > 0.7
