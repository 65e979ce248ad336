"""Stakes that ride over a brink, from a slope of 5 degrees onto one of 25, and stay on the surface."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.reader import Record
from icestake.stake.gnss.beacons import SPEED_SIGMA
from icestake.stake.integrity.stale_altitude import HELD_M, StaleAltitude
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Ellipse, TerrainSheet
from icestake.stake.radio.outbox import Outbox
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX
from tests.world import support

DAYS, M_PER_DAY = 6, 9.7
STRETCH = 1 / math.cos(math.radians(30)) - 1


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
    keys = {"gps": {"interval_s": 1800}, "terrain": {"max_speed_m_per_day": 20}, "fault": [surge, fault]}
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


def allowance(disk, now_s, outbox=None, **terrain):
    sheet = DataSheet(terrain=TerrainSheet(**{"max_slope_deg": 30.0} | terrain))
    return StaleAltitude(disk, outbox or Outbox(), model_of(sheet, BOX, 60.0), now_s)


def ride(stale, days, m_per_day, sigma_m_per_day=0.0):
    table = np.full((1, SPEED_SIGMA + 1), sigma_m_per_day / DAY_S)
    beacons = SimpleNamespace(sure_m_per_s=m_per_day / DAY_S, held={b"tag": SimpleNamespace(slot=0)}, table=table)
    for t_s in np.arange(*days, 1 / 24) * DAY_S:
        stale.update(t_s + 3600, 0.0, beacons)
    return stale.error_m


def test_the_travel_of_a_surge_outlasts_it_and_a_restart():
    disk = MemoryDisk("a")
    assert ride(allowance(disk, 0.0), (0, 10), 3.0) == pytest.approx(30 * STRETCH - HELD_M)
    assert ride(allowance(disk, 12 * DAY_S), (12, 20), 1.0) == pytest.approx(40 * STRETCH - HELD_M, abs=0.15)


def test_a_new_disk_counts_the_whole_survey_at_the_present_speed():
    assert ride(allowance(MemoryDisk("a"), 19 * DAY_S), (19, 20), 1.0) == pytest.approx(20 * STRETCH - HELD_M)


def test_it_counts_at_the_speed_bound_if_the_receivers_have_lost_their_tracks_too():
    stale = allowance(MemoryDisk("a"), 19 * DAY_S)
    assert ride(stale, (19, 19.01), 0.0, sigma_m_per_day=1.35) == pytest.approx(57 * STRETCH - HELD_M)


@pytest.mark.parametrize(("terrain", "days"), [({}, 1.5), ({"altimeter": "live"}, 100), ({"max_slope_deg": 10.0}, 15)])
def test_nothing_is_added_at_first_or_on_gentle_ice_or_with_a_live_altimeter(terrain, days):
    assert ride(allowance(MemoryDisk("a"), 0.0, **terrain), (0, days), 3.0) == 0


def test_a_new_disk_takes_a_neighbours_travel_and_passes_it_on():
    first, second = Outbox(), Outbox()
    ride(allowance(MemoryDisk("a"), 0.0, first), (0, 10), 3.0)
    (word,), _ = first.waiting()
    wiped, running = allowance(MemoryDisk("b"), 10 * DAY_S, second), allowance(MemoryDisk("c"), 0.0)
    for stale in wiped, running:
        stale.hear(None, b"junk")
        stale.hear(None, word.body)
    assert (wiped.error_m, running.error_m) == pytest.approx((30 * STRETCH - HELD_M, 0), abs=2 * STRETCH)
    (passed,), is_worth_a_frame = second.waiting()
    assert passed.body == word.body and is_worth_a_frame


def test_nothing_is_said_of_the_first_metres():
    ride(allowance(MemoryDisk("a"), 0.0, outbox := Outbox()), (0, 1.5), 3.0)
    assert outbox.waiting() == ([], False)


@pytest.mark.parametrize(("days", "travel_m"), [(20, 46), (0.01, 0)], ids=["a surge", "a replanting"])
def test_a_new_place_counts_as_travel_as_far_as_the_ice_could_have_gone(days, travel_m):
    stale = allowance(MemoryDisk("a"), 0.0)
    stale.error_of(0.0, [Ellipse(0.0, 0.0, 2.0, 2.0, 0.0)])
    stale.error_of(days * DAY_S / 2, [Ellipse(0.0, 0.0, 40.0, 40.0, 0.0)])
    error_m = stale.error_of(days * DAY_S, [Ellipse(50.0, 0.0, 2.0, 2.0, 0.0)])
    assert error_m == pytest.approx(max(travel_m * STRETCH - HELD_M, 0))
