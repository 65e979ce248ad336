"""Stakes cannot tell an old copy of their disks from a long power cut. Only the first may close ground."""

import numpy as np
import pytest
import shapely

from benchmarks.cases import CASES
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.handhelds import read_handhelds
from icestake.world.scenario import load_scenario
from tests.office.surveys import SPACING_M, X, Y, grid

GAP = shapely.LineString([(326, 0), (326, 150)])
MIDDLE = shapely.LineString([(X + 3.5 * SPACING_M, Y + 10), (X + 3.5 * SPACING_M, Y + 2 * SPACING_M - 10)])


def maps(path, run, back_s):
    """A handheld's clear ground once the stakes are back, and the office's once their old leases have run out."""
    run_sim(scenario := load_scenario(path), run, 1)
    office = Survey([run / "office"]).moments(np.arange(scenario.duration_s, back_s + 1799, -600)[::-1])
    (rows,) = read_handhelds([run]).values()
    return [each.ground().clear for each in office], [shapely.from_wkb(r["clear"]) for r in rows if r["t_s"] >= back_s]


@pytest.mark.parametrize(
    ("case", "back_s"),
    [("copies-from-the-planting", 2700), ("links-younger-than-the-copies", 5640), ("one-bank-old-and-one-wiped", 4440)],
)
def test_no_map_shows_a_gap_whose_banks_came_back_on_old_disks(tmp_path, case, back_s):
    """An independent tester (a model) found these."""
    office, handheld = maps(CASES / case / "scenario.toml", tmp_path / "run", back_s)
    assert not any(each.intersection(GAP).length for each in office + handheld)
    assert office[-1].area > 10_000


def test_a_long_power_cut_closes_no_ground(tmp_path):
    cut = {"kind": "crash", "start_s": 1800, "duration_s": 1800, "select": {"box": [X - 99, Y - 99, X + 999, Y + 999]}}
    team = {"id": "team", "at_s": 3600, "x": X + 150, "y": Y + 44}
    path = grid(tmp_path, 8, 3, (0, 3, 7, 16, 19, 23), [8], duration_s=9000, fault=[cut], handheld=[team])
    office, handheld = maps(path, tmp_path / "run", 3600)
    assert office[-1].covers(MIDDLE) and any(each.intersects(MIDDLE) for each in handheld)
    assert not any(shapely.from_wkb(row["hedged"]).area for row in read_handhelds([tmp_path / "run"])["team"])
