"""A gap opens in a neck of three links between two districts on batteries, where it is ranged late."""

from datetime import UTC, datetime

import numpy as np
import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.field.ground import without
from icestake.field.handheld_map import read_handheld_map
from icestake.field.survey import Survey
from icestake.fleet.provision import provision
from icestake.record.handhelds import handheld_rows
from icestake.world.scenario import load_scenario
from tests.office.surveys import X, Y
from tests.world import support

OPENS_S, END_S = 7200, 9000
GAP = shapely.LineString([(X + 175.5, Y - 99), (X + 175.5, Y + 199)])


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    """Each half has its own receivers. The neck's links make two triangles, which would span its ground."""
    folder, jitter = tmp_path_factory.mktemp("neck"), np.random.default_rng(1).uniform(-4, 4, (9, 2))
    block = np.array([(45 * column, 45 * row) for column in range(3) for row in range(3)]) + jitter
    west = np.vstack([block + np.array([10, 5]), [(140, 10), (140, 90)]])
    stakes = [
        {"x": X + x, "y": Y + y, "z": 2900, "gps": int(row % 11 in (0, 2, 6, 8)), "gateway": int(row == 7)}
        for row, (x, y) in enumerate(np.vstack([west, (351, 140) - west]).tolist())
    ]
    east = {"box": [X + 175, Y - 99, X + 999, Y + 199]}
    opens = {"kind": "move", "start_s": OPENS_S, "duration_s": 0, "by_m": [2, 0], "select": east}
    keys = {"power": {}, "fault": [opens], "handheld": [{"id": "team", "x": X + 100, "y": Y + 45, "at_s": 5400}]}
    scenario = load_scenario(support.write(folder, stakes, {}, crs="EPSG:32632", duration_s=END_S, **keys))
    run_sim(scenario, folder / "run", 1)
    return scenario, folder / "run"


def test_the_office_closes_a_neck_from_its_first_hour(survey):
    times_s = np.arange(1800, END_S, 600)
    clear = [moment.ground().clear for moment in Survey([survey[1] / "office"]).moments(times_s)]
    assert all(clear[times_s.searchsorted(OPENS_S)].contains(shapely.Point(X + x, Y + 70)) for x in (60, 290))
    assert not any(each.intersects(GAP) for each in clear)


def test_a_handheld_that_has_only_its_provisioned_file_closes_it_too(survey, tmp_path):
    scenario, run = survey
    provision(scenario, tmp_path / "fleet", datetime(2027, 7, 3, tzinfo=UTC), needs_marks=False)
    ground = read_handheld_map(tmp_path / "fleet" / "ground.json")
    by_radio = {row["t_s"]: shapely.from_wkb(row["clear"]) for row in handheld_rows([run])}
    assert not any(each.intersects(GAP) for each in by_radio.values())
    ice = shapely.box(X, Y, X + 351, Y + 140)  # as if the stakes had called all of it clear
    shown = [without(ice, ground.carried(t_s, scenario.sheet).ground().hazards) for t_s in by_radio]
    assert any(each.contains(shapely.Point(X + 70, Y + 45)) for each in shown)
    assert not any(each.intersects(GAP) for each in shown)
