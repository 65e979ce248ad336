"""Open bugs in what the central map takes readings and inspections to show."""

import numpy as np

from benchmarks import staged
from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import play
from icestake.field.survey import Survey
from icestake.stake.ports import DAY_S
from tests.field.crevasses.test_figures import XY, cracked, listing
from tests.field.support import clear_m, write
from tests.open_bugs.marks import expect_failure


def test_a_crevasse_that_stopped_three_days_ago_is_not_opening(request):
    found = [each for seed in range(1, 5) for each in listing(cracked, (28,), seed)[0]]
    assert len(found) == 4
    expect_failure(request, "a rate is a mean over ten days until a change of pace is sure")
    assert all(each.state == "open" for each in found)


def test_a_field_of_gaps_is_barred_though_the_ice_between_them_shrinks_as_much(tmp_path, request):
    xy = staged.grid(10, 9, np.random.default_rng(8), 0.2)
    by_m = np.outer(1.05 * ((xy[:, 0] + 22) // 45 - xy[:, 0] / 45), (1, 0))
    ground = Survey([write(tmp_path, lambda hour: xy + by_m * hour / 1920, 1920, 12)]).at().ground()
    expect_failure(request, "no ground is gained, and no line stands out")
    assert not clear_m(ground, [(203, 45), (203, 315)])


def test_an_interval_holds_the_width_in_a_field_with_a_gap_in_every_lane(request):
    def track(t_s):
        return XY + np.outer(0.03 * t_s / DAY_S * np.clip((XY[:, 0] - 112) // 45, 0, 4), (1, 0))

    assert (widths := [each.opening_m for each in listing(track, (40,), 1)[0]])
    expect_failure(request, "the other gaps pass for smooth stretching, which is taken off the width")
    assert all(low <= 1.2 <= high for _, low, high in widths)


def test_all_of_five_gaps_side_by_side_are_barred_at_a_metre(tmp_path, request):
    play(story := Story(2010, TEMPOS["season"]), tmp_path)
    ground = Survey([tmp_path / "run"]).at(52.5 * DAY_S).ground()
    open_m = sum(ground.clear.intersection(gap.line(ground.t_s, 50.5 * DAY_S)).length for gap in story.gaps)
    assert open_m < 150
    expect_failure(request, "part of the field stays clear")
    assert not open_m
