"""The central map believes the stakes' own `opening` alarms, where its searches find nothing."""

import random

import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from tests.world.support import make


@pytest.fixture(scope="module")
def survey(tmp_path_factory):
    """Two gaps of 3 m, with one row of stakes between them."""
    tmp_path = tmp_path_factory.mktemp("gaps")
    rng, receivers = random.Random(1), {(column, row) for column in (0, 3, 6) for row in (0, 6)}
    stakes = [
        {"id": f"S{j}_{i}", "x": 50 * i + 25 * (j % 2) + rng.uniform(-5, 5), "y": 43.3 * j + rng.uniform(-5, 5)}
        | {"gps": int((i, j) in receivers)}
        for j in range(7)
        for i in range(7)
    ]
    gaps = [
        {"kind": "move", "start_s": 2400, "duration_s": 0, "by_m": [0, 3], "select": {"box": [-99, y, 999, 999]}}
        for y in (108, 151)
    ]
    run_sim(make(tmp_path, stakes, {}, duration_s=9000, fault=gaps), tmp_path / "run", 1)
    return Survey([tmp_path / "run"])


def test_two_gaps_with_one_row_of_stakes_between_them_are_not_clear(survey):
    before, after = (moment.ground().clear for moment in survey.moments([2400, 9000]))
    lines = shapely.multilinestrings([[(30, y), (300, y)] for y in (110, 156)])
    assert before.intersection(lines).length > 400
    assert not after.intersection(lines).length and after.area > 10_000


def test_two_gaps_with_one_row_of_stakes_between_them_are_listed(survey):
    assert survey.at().crevasses


def test_such_gaps_stay_closed_when_no_alarm_stands_any_more(survey, monkeypatch):
    """As after both banks have lost their disks."""
    monkeypatch.setattr("icestake.field.survey.standing_alarms", lambda *_: [])
    lines = shapely.multilinestrings([[(30, y), (300, y)] for y in (110, 156)])
    assert not survey.at().ground().clear.intersection(lines).length
