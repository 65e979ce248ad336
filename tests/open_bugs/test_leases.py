"""Open bugs of the office's map."""

import shapely

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.world.scenario import load_scenario
from tests.office.surveys import SPACING_M, X, Y, gap, grid, losing
from tests.open_bugs.marks import expect_failure


def test_the_office_shows_no_gap_as_clear_a_quarter_of_an_hour_after_its_news_stopped(tmp_path, request):
    gap_s, way = 9000, shapely.LineString([(X + column * SPACING_M, Y + SPACING_M) for column in (1, 2)])
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [7], duration_s=gap_s + 960, fault=[gap(gap_s, 1)])
    run_sim(load_scenario(path), tmp_path / "run", 1, make_stake=losing(lambda t_s, _: t_s > gap_s))
    office = Survey([tmp_path / "run" / "office"])
    assert office.at(gap_s - 60).ground().clear.covers(way)
    is_shown = office.at(gap_s + 900).ground().clear.covers(way)
    expect_failure(request, "the lease of the banks' last bits has not ended")
    assert not is_shown
