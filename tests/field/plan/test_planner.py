from dataclasses import replace

import numpy as np
import pytest
import shapely
from pyproj import CRS

from icestake.errors import UserError
from icestake.field.plan import Outline, plan_survey
from icestake.field.plan.planner import central_of

ORIGIN = np.array([430_000, 5_150_000])
BLOCK = shapely.box(0, 0, 1000, 700)


def plan(ice, gps, count=None, **options):
    outline = Outline(shapely.transform(ice, lambda xy: xy + ORIGIN), CRS.from_epsg(32632), CRS.from_epsg(32632))
    return plan_survey(outline, count or round(ice.area / 45**2), gps, **options)


def test_a_sound_plan_has_its_counts_keeps_off_rock_and_warns_of_nothing():
    ice = BLOCK.difference(shapely.Point(500, 350).buffer(120))
    made = plan(ice, 6, count=400)
    stakes = made.survey.stakes
    assert (len(stakes), stakes.gps.sum(), made.warnings) == (400, 6, [])
    assert shapely.contains_xy(ice, *(stakes.xy - ORIGIN).T).all()
    assert np.array_equal(plan(ice, 6, count=400).survey.stakes.gps, stakes.gps)


@pytest.mark.parametrize("seed", range(5))
def test_three_receivers_are_not_put_in_a_line(seed):
    stakes = plan(shapely.box(0, 0, 2500, 400), 3, seed=seed).survey.stakes
    triangle = shapely.Polygon(stakes.xy[stakes.gps])
    assert 2 * triangle.area / (triangle.length / 2) > 100  # its least height, at least


def test_gps_goes_where_it_helps_more_than_any_of_several_random_choices():
    tongue = shapely.LineString([(900, 350), (2000, 300), (2600, 1200)]).buffer(110)
    made = plan(BLOCK.union(tongue), 7)
    stakes, rng = made.survey.stakes, np.random.default_rng(0)
    for _ in range(5):
        shuffled = replace(made.survey, stakes=replace(stakes, gps=rng.permutation(stakes.gps)))
        assert np.quantile(made.central.reach_m, 0.95) < np.quantile(central_of(shuffled).reach_m, 0.95)


def test_each_separate_piece_gets_enough_receivers_to_be_placed():
    made = plan(BLOCK.union(shapely.box(1500, 0, 2000, 500)), 8)
    assert not made.central.ambiguous.any()


def test_a_piece_without_gps_is_cut_off():
    made = plan(BLOCK.union(shapely.box(1500, 0, 1590, 90)), 3)
    stakes = made.survey.stakes
    assert np.array_equal(stakes.in_group("cut_off"), stakes.x - ORIGIN[0] > 1200)
    assert "(group cut_off) have no radio path" in made.warnings[0]
    assert made.warnings[-1].endswith("Use five.")


def test_two_receivers_leave_the_survey_mirror_ambiguous():
    made = plan(BLOCK, 2)
    assert made.survey.stakes.in_group("ambiguous").mean() > 0.98
    assert "fewer than three GPS" in made.warnings[0] and "mirror-ambiguous" in made.warnings[1]


def test_a_long_thin_tongue_is_weakly_tied():
    made = plan(BLOCK.union(shapely.box(900, 300, 5000, 420)), 4)
    stakes = made.survey.stakes
    assert stakes.in_group("weak")[stakes.x - ORIGIN[0] > 1500].mean() > 0.5
    assert any("weakly tied" in warning for warning in made.warnings)


def test_the_advice_on_spacing_cures_it():
    (warning, *_) = plan(BLOCK, 6, count=100).warnings
    assert warning.startswith("The spacing is too wide for a radio range of 90 m")
    count, range_m = (int(warning.split(lead)[1].split()[0].strip(",")) for lead in ("About ", "--range-m "))
    for cured in (plan(BLOCK, 6, count=count), plan(BLOCK, 6, count=100, range_m=range_m)):
        assert not any("spacing" in line for line in cured.warnings)


@pytest.mark.parametrize(("count", "gps"), [(1, 1), (2, 1), (5, 5), (400, 400)])
def test_extreme_counts(count, gps):
    made = plan(BLOCK, gps, count=count)
    assert (len(made.survey.stakes), made.survey.stakes.gps.sum()) == (count, gps)
    assert made.summary().startswith(f"{count} stakes")


@pytest.mark.parametrize(
    ("ice", "count", "gps", "cause"),
    [
        (BLOCK, 10, 11, "GPS on at least one and at most all"),
        (BLOCK, 10, 0, "GPS on at least one"),
        (BLOCK, 200_001, 5, "1 to 200,000 stakes"),
        (BLOCK, 50_000, 5, "2,000,000 links"),
        (shapely.MultiPolygon([BLOCK, shapely.box(9e4, 9e4, 9.1e4, 9.1e4)]), 9000, 5, "too far apart"),
    ],
)
def test_sizes_past_the_limits_are_refused(ice, count, gps, cause):
    with pytest.raises(UserError, match=cause):
        plan(ice, gps, count=count)
