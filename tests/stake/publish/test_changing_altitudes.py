"""Stakes that ride over a brink, from a slope of 5 degrees onto one of 25, and stay on the surface."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged
from tests.world import support

DAYS, M_PER_DAY = 6, 9.7


def surface_m(x):
    return 2000 - 0.09 * x - 0.38 * 15 * np.logaddexp(0, (x - 130) / 15)


def over_the_brink(folder, altimeter):
    stakes = []
    for n, (dx, dy) in enumerate(np.random.default_rng(1).uniform(-8, 8, (25, 2)).tolist()):
        x, climb = 40 * (n // 5) + dx, {"vx_m_per_day": M_PER_DAY}
        climb["vz_m_per_day"] = float(surface_m(x + DAYS * M_PER_DAY) - surface_m(x)) / DAYS
        stakes.append(
            {"x": x, "y": 40 * (n % 5) + dy, "z": float(surface_m(x)), "gps": int(n in (0, 4, 7, 13, 20, 24))}
        )
        stakes[-1] |= climb
    keys = {"gps": {"interval_s": 1800}, "terrain": {"max_speed_m_per_day": 10, "altimeter": altimeter}}
    run_sim(support.make(folder, stakes, {}, duration_s=DAYS * DAY_S, round_s=1800, **keys), folder / "run", workers=1)
    report, alarms = check_runs([folder / "run"], central=False), Record(folder / "run").table("alarms").to_pylist()
    assert report.to_json()["promises"]["honest"]["holds"]
    return report.scores, {alarm["about"] for alarm in alarms if alarm["kind"] == "gps"}


def test_with_fixed_altitudes_regions_hold_the_error_and_no_receiver_is_blamed_for_it(tmp_path):
    scores, named = over_the_brink(tmp_path, "fixed")
    assert scores.usable[48].mean() > 0.9 and scores.error_m[-1].max() > 3 and not named


def test_with_live_altimeters_the_ground_stays_open(tmp_path):
    scores, named = over_the_brink(tmp_path, "live")
    assert scores.usable[-48:].mean() > 0.9 and not named


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "gps_outage", "start_s": 0.9 * DAY_S, "duration_s": 3.6 * DAY_S, "select": {"all": True}},
        {"kind": "crash", "disk": "empty", "start_s": 4.5 * DAY_S, "duration_s": 3600, "select": {"group": "low"}},
    ],
    ids=["without fixes", "before a wipe"],
)
def test_regions_hold_the_tilt_of_a_surge_whose_speed_they_have_no_record_of(tmp_path, fault):
    stakes, days = [], 183  # of the usual flow, with the surge's
    for n, (dx, dy) in enumerate(np.random.default_rng(1).uniform(-8, 8, (40, 2)).tolist()):
        x, y = 40 * (n // 5 - 1) + dx, 40 * (n % 5) + dy
        climb = float(surface_m(x + 0.3 * days) - surface_m(x)) / days
        stakes.append({"x": x, "y": y, "z": float(surface_m(x)), "gps": int(n in (0, 4, 7, 10, 14))})
        stakes[-1] |= {"vx_m_per_day": 0.3, "vz_m_per_day": climb, "group": "low" if n >= 20 else ""}
    surge = {"kind": "surge", "factor": 60, "start_s": DAY_S, "duration_s": 3 * DAY_S, "select": {"all": True}}
    terrain = {"max_speed_m_per_day": 20, "altimeter": "fixed"}
    keys = {"gps": {"interval_s": 1800}, "terrain": terrain, "fault": [surge, fault]}
    run_sim(support.make(tmp_path, stakes, {}, duration_s=6 * DAY_S, round_s=1800, **keys), tmp_path / "run", workers=1)
    report = check_runs([tmp_path / "run"], central=False)
    assert report.to_json()["promises"]["honest"]["holds"] and report.scores.error_m[-1].max() > 4


@pytest.mark.parametrize("altimeter", ["live", "fixed"])
def test_regions_hold_the_tilt_of_ice_that_sinks_where_it_lies(tmp_path, altimeter):
    stakes = []
    for n, (dx, dy) in enumerate(np.random.default_rng(1).uniform(-8, 8, (40, 2)).tolist()):
        x, y = 40 * (n // 5) + dx, 40 * (n % 5) + dy
        stakes.append({"x": x, "y": y, "z": 2000 - 0.2 * x, "gps": int(n in (0, 4, 7, 10, 14))})
        stakes[-1]["vz_m_per_day"] = -max(x - 100, 0) / 90
    keys = {"gps": {"interval_s": 7200}, "terrain": {"altimeter": altimeter}}
    scenario = support.make(tmp_path, stakes, {}, duration_s=15 * DAY_S, round_s=7200, **keys)
    run_sim(scenario, tmp_path / "run", workers=1)
    assert check_runs([tmp_path / "run"], central=False).to_json()["promises"]["honest"]["holds"]


def test_regions_hold_on_a_slab_that_tilts_about_its_receivers_with_fixed_altitudes(tmp_path):
    """It has tilted by 15 degrees at the end, when every range is as it was at the start."""
    stakes, tilt = [], np.exp(-1j * np.radians(15)) - 1
    for n, (dx, dy) in enumerate(np.random.default_rng(1).uniform(-8, 8, (40, 2)).tolist()):
        x, y = 40 * (n // 5 - 1) + dx, 40 * (n % 5) + dy
        stakes.append({"x": x, "y": y, "z": 2000, "gps": int(n in (0, 4, 7, 10, 14))})
        stakes[-1] |= {"vx_m_per_day": x * tilt.real / 15, "vz_m_per_day": x * tilt.imag / 15}
    keys = {"gps": {"interval_s": 7200}, "terrain": {"altimeter": "fixed"}}
    scenario = support.make(tmp_path, stakes, {}, duration_s=15 * DAY_S, round_s=7200, **keys)
    report = judged(scenario, tmp_path / "run")
    assert report.scores.covered[:60].mean() > 0.95 and report.scores.usable[30].mean() > 0.5
    assert report.promises["honest"].holds


def test_a_survey_stays_open_by_default_on_an_even_slope_of_3_degrees(tmp_path):
    plot = Plot(5, 4, lambda z: 0 * z, receivers=6)
    stakes = [
        {"x": z.real, "y": z.imag, "z": 2900 - 0.05 * z.real, "gps": int(gps), "vx_m_per_day": 14, "vz_m_per_day": -0.7}
        for z, gps in zip(plot.places, plot.gps, strict=True)
    ]
    terrain = {"max_speed_m_per_day": 28}
    scenario = support.make(tmp_path, stakes, {}, duration_s=3 * DAY_S, round_s=300, terrain=terrain)
    usable = judged(scenario, tmp_path / "run").scores.usable
    assert usable[72].mean() > 0.8
    assert usable[-1].mean() > 0.5
