"""Open bugs of the office's map."""

from icestake.engines.sim import run_sim
from icestake.world.scenario import load_scenario
from tests.office.surveys import SPACING_M, X, Y, gap, grid, route
from tests.open_bugs.marks import expect_failure


def test_the_office_bars_a_gap_whose_district_was_wiped_before_it_sent_a_reading(tmp_path, request):
    district = {"box": [X - 99, Y - 999, X + 8.5 * SPACING_M, Y + 999]}
    wipe = {"kind": "crash", "start_s": 2700, "duration_s": 60, "disk": "empty", "select": district}
    faults = [gap(1980, 3) | {"by_m": [3, 0]}, wipe]
    path = grid(tmp_path, 12, 4, (0, 5, 11, 36, 42, 47), [23], duration_s=15_120, fault=faults)
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    assert route(run, 1, 6) == 1
    expect_failure(request, "the office takes each link's first reading after the wipe for its length on sound ice")
    assert route(run / "office", 1, 6) == 1
