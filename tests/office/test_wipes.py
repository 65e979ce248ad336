"""The office's map of a district whose stakes have all lost their disks."""

import json

import numpy as np
import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.world.scenario import load_scenario
from tests.office.surveys import SPACING_M, X, Y, gap, grid, route

DISTRICT = {"box": [X - 99, Y - 999, X + 8.5 * SPACING_M, Y + 999]}
GAP = shapely.LineString([(X + 3.5 * SPACING_M, Y - 99), (X + 3.5 * SPACING_M, Y + 999)])


def wipe(start_s, select=DISTRICT):
    return {"kind": "crash", "start_s": start_s, "duration_s": 60, "disk": "empty", "select": select}


def simulate(folder, duration_s, *faults):
    path = grid(folder, 12, 4, (0, 5, 11, 36, 42, 47), [23], duration_s=duration_s, fault=list(faults))
    run_sim(load_scenario(path), folder / "run", 1)
    return folder / "run"


def clear_m(office, times_s):
    """How much of the gap is clear at each."""
    return [moment.ground().clear.intersection(GAP).length for moment in Survey([office]).moments(times_s)]


def test_the_office_bars_a_gap_whose_district_was_wiped_before_it_sent_a_reading(tmp_path):
    run = simulate(tmp_path, 15_120, gap(1980, 3) | {"by_m": [3, 0]}, wipe(2700))
    assert route(run, 1, 6) == 1
    assert route(run / "office", 1, 6) == 1
    assert not any(clear_m(run / "office", np.arange(4200, 15_120, 300)))
    assert route(run / "office", 9.5, 10.5) == 0
