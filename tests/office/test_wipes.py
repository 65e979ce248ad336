"""The office's map of a district whose stakes have all lost their disks."""

from types import SimpleNamespace

import numpy as np
import shapely

from icestake.engines.device.outlets import Outlets
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.stake.uplink.parcels import READINGS, RECORD
from icestake.world.scenario import load_scenario
from tests.office.desk import ESTIMATE
from tests.office.surveys import SPACING_M, X, Y, gap, grid, icestake, losing, route

HOUR_S = 3600
GAP = shapely.LineString([(X + 3.5 * SPACING_M, Y - 99), (X + 3.5 * SPACING_M, Y + 999)])


def wipe(start_s, columns):
    district = {"box": [X - 99, Y - 999, X + (columns - 0.5) * SPACING_M, Y + 999]}
    return {"kind": "crash", "start_s": start_s, "duration_s": 60, "disk": "empty", "select": district}


def small(folder, hours, *faults, make_stake=Stake):
    path = grid(folder, 7, 3, (0, 3, 6, 14, 17, 20), [13], duration_s=hours * HOUR_S, round_s=120, fault=list(faults))
    run_sim(load_scenario(path), folder / "run", 1, make_stake=make_stake)
    return folder / "run" / "office"


def is_ever_clear(office, times_s):
    return any(moment.ground().clear.intersects(GAP) for moment in Survey([office]).moments(times_s))


def test_the_office_bars_a_gap_whose_district_was_wiped_before_it_sent_a_reading(tmp_path):
    faults = [gap(1980, 3) | {"by_m": [3, 0]}, wipe(2700, 9)]
    path = grid(tmp_path, 12, 4, (0, 5, 11, 36, 42, 47), [23], duration_s=15_120, fault=faults)
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    assert route(run, 1, 6) == 1
    assert route(run / "office", 1, 6) == 1
    assert not is_ever_clear(run / "office", np.arange(4200, 15_120, 1200))


def test_only_the_district_is_closed_and_one_inspection_reopens_it_for_good(tmp_path):
    office = small(tmp_path, 5, wipe(1800, 4))
    assert (route(office.parent, 0.5, 2.5), route(office, 0.5, 2.5), route(office, 4.5, 5.5)) == (0, 1, 0)
    assert "have all lost their disks" in icestake("map", office, "--out", tmp_path / "map.html").output
    area = shapely.box(X - 200, Y - 200, X + 500, Y + 300)
    record_inspection([office], 1500.0, 9 * HOUR_S, "before the wipe", area)
    assert route(office, 0.5, 2.5) == 1
    record_inspection([office], 3 * HOUR_S, 4 * HOUR_S, "after it", area)
    assert route(office, 0.5, 5.5) == 0


def test_a_district_that_the_office_had_read_reopens_by_itself(tmp_path):
    assert route(small(tmp_path, 7, wipe(4 * HOUR_S, 5)), 0.5, 5.5) == 0


def test_earlier_readings_vouch_for_nothing_until_later_ones_have_come(tmp_path):
    """The gap opens while its banks are off, so no stake has news of it."""
    held_up = losing(lambda t_s, parcel: t_s > 4 * HOUR_S and parcel[0] in (READINGS, RECORD))
    office = small(tmp_path, 7, wipe(4 * HOUR_S, 6), gap(4 * HOUR_S + 30, 2), make_stake=held_up)
    assert Survey([office]).at().usable.mean() > 0.7 and route(office, 0.5, 4.5) == 1


def test_a_stakes_own_history_names_its_wipe(desk):
    devices = SimpleNamespace(data=desk.root / "data", uplink=None)
    outlets = Outlets(SimpleNamespace(told=desk.told[0], devices=devices, office_key=None))
    outlets.take(2 * HOUR_S, SimpleNamespace(estimate=ESTIMATE, fill=None, alarms=[]), [], wipes_s=(5000.0,))
    assert desk.take("data").exit_code == 0 and [row["complete"] for row in desk.rows()["estimates"]] == [False, True]
    assert [each.tolist() for each in Survey([desk.root / "office"]).news.wipes(3 * HOUR_S)] == [[0], [5000.0]]
    assert not desk.rows()["alarms"]
