"""Open bugs in what the central map takes readings and inspections to show."""

import numpy as np
from scipy.interpolate import RegularGridInterpolator

from benchmarks import staged
from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import play
from icestake.field.survey import Survey
from tests.field.crevasses.test_figures import cracked, listing
from tests.field.support import HOUR_S, write
from tests.open_bugs.marks import expect_failure


def test_a_crevasse_that_stopped_three_days_ago_is_not_opening(request):
    found = [each for seed in range(1, 5) for each in listing(cracked, (28,), seed)[0]]
    assert len(found) == 4
    expect_failure(request, "a rate is a mean over ten days until a change of pace is sure")
    assert all(each.state == "open" for each in found)


def test_a_gap_of_a_metre_that_took_a_season_in_rough_flow_is_barred(tmp_path, request):
    """Velocities are drawn on a 100 m grid, and vary by 2 cm a day from cell to cell."""
    xy = staged.grid(12, 12, rng := np.random.default_rng(0))
    cells = RegularGridInterpolator([np.arange(-100, 700, 100)] * 2, rng.normal(0, 0.02, (8, 8, 2)), "cubic")
    flow = staged.Flow(xy, 0, 0.0105, length_m=150, velocity=cells(xy))
    clear = Survey([write(tmp_path, lambda hour: flow(hour * HOUR_S), 2400, 12)]).at().ground().clear
    assert clear.area
    expect_failure(request, "sound ice that is as rough shows such jumps too")
    assert not clear.intersects(flow.line_at(2400 * HOUR_S).centroid)


def test_no_part_of_a_slow_gap_between_two_listed_ones_is_clear(tmp_path, request):
    play(story := Story(431, TEMPOS["season"]), tmp_path)
    ground = Survey([tmp_path / "run"]).at().ground()
    open_m = sum(ground.clear.intersection(gap.line(ground.t_s, ground.t_s)).length for gap in story.gaps)
    assert open_m < 100
    expect_failure(request, "gaps side by side blur each other's jumps")
    assert not open_m
