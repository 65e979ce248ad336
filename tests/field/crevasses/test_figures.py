"""A listed width or rate is a measurement, whatever a crew has done to the stakes."""

from functools import partial

import numpy as np
import pytest
from scipy.interpolate import RegularGridInterpolator

from benchmarks import replanting, staged
from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import play
from icestake.field.survey import Survey
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario

XY = staged.grid(12, 7, np.random.default_rng(1), 0.2)


def opened_m(day: float) -> float:
    return 0.1 * float(np.clip(day - 5, 0, 20))


def cracked(t_s: float) -> np.ndarray:
    return XY + np.outer(0.3 * t_s / DAY_S + opened_m(t_s / DAY_S) * (XY[:, 0] > 247), (1, 0))


def listing(track, days, seed, is_placed=lambda day: True):
    """What is listed on each of these days."""

    def places(t_s):
        return np.where(is_placed(t_s / DAY_S), staged.places(track, t_s, np.random.default_rng(round(t_s))), np.nan)

    links = staged.readings(track, np.arange(1, 4 * max(days)) * DAY_S / 4, np.random.default_rng(seed))
    inventory = staged.inventory(links, places)
    return [inventory.at(day * DAY_S, with_history=False) for day in days]


def test_a_width_outlasts_a_replanting_that_leaves_the_stakes_without_places_at_a_search():
    def track(t_s):
        return cracked(t_s) + np.multiply(t_s > 19.1 * DAY_S, (-8, 18))

    for (found,) in listing(track, (25.5, 28), 1, lambda day: not 19.1 < day < 21.5):
        value, low, high = found.opening_m
        assert abs(value + 0.1 * found.unmeasured_s / DAY_S - 2) < 0.3 and low <= 2 <= high < 10
        assert 2.4 <= found.unmeasured_s / DAY_S < 4


@pytest.mark.parametrize("seed", [1, 2])
def test_a_crevasse_that_stopped_as_its_stakes_got_new_holes_is_not_opening_five_days_later(seed):
    ((found,),) = listing(lambda t_s: cracked(t_s) + np.multiply(t_s > 25.1 * DAY_S, (-8, 18)), (30,), seed)
    assert found.m_per_day.low <= 0 <= found.m_per_day.high


def test_a_block_whose_front_is_far_from_its_back_is_only_suspected():
    by_m = np.outer((XY[:, 0] > 112) & (XY[:, 0] < 337), (-11, 0))
    ((found,),) = listing(lambda t_s: XY + by_m * (t_s > 3.1 * DAY_S), (5,), 1)
    assert found.state == "suspected" and found.opening_m.low == 0 and abs(found.line.centroid.x - 332) < 20


@pytest.mark.parametrize("seed", range(8))
def test_an_edge_that_only_slides_is_no_crevasse_where_it_meets_a_rock(seed):
    rng = np.random.default_rng(seed)
    xy = staged.grid(12, 10, rng)
    xy = xy[np.hypot(*(xy - (250, 290)).T) > 100]

    def track(t_s):
        return xy + np.outer(0.1 * t_s / DAY_S * (xy[:, 1] < 215), (1, 0))

    links = staged.readings(track, np.arange(1, 49) * DAY_S / 4, rng)
    assert not any(staged.search(track, links, day * DAY_S, rng) for day in (6, 9, 12))


@pytest.mark.parametrize("seed", range(3))
def test_a_sudden_gap_of_3_m_keeps_its_width_though_its_links_were_read_in_a_burst_after_it(seed):
    def track(t_s):
        return XY + np.outer(3 * (t_s > 9000) * (XY[:, 0] > 247), (1, 0))

    rng, minutes = np.random.default_rng(seed), np.array([5, 15, 60, 155, 160, 170, 280, 340])
    links = staged.readings(track, 60 * minutes, rng, heard=0.5)
    inventory = staged.inventory(links, lambda t_s: staged.places(track, t_s, np.random.default_rng(round(t_s))))
    for minute in (200, 300, 350):
        (found,) = inventory.at(60 * minute, with_history=False)
        assert found.opening_m.low < 3 < found.opening_m.high and abs(found.opening_m.value - 3) < 0.5


def test_an_interval_holds_the_width_of_a_gap_that_has_others_beside_it(tmp_path):
    """Five gaps, 90 m apart."""
    play(story := Story(405, TEMPOS["season"]), tmp_path)
    widths = [each.opening_m for each in Survey([tmp_path / "run"]).at().listed]
    assert widths and all(low <= story.gaps[0].full_m <= high < 3 for _, low, high in widths)


def test_a_crevasse_that_stopped_three_days_ago_is_not_opening():
    found = [each for seed in range(1, 5) for each in listing(cracked, (28,), seed)[0]]
    assert [each.state for each in found] == ["open"] * 4


@pytest.mark.parametrize(
    ("move", "seed"), [("both banks", 2), ("both banks", 3), ("a few", 3), ("a row", 1), ("each its own way", 1)]
)
def test_a_move_beside_a_crevasse_adds_nothing_to_its_width_and_gives_it_no_rate(tmp_path, move, seed):
    scenario = load_scenario(replanting.draw(seed, move).write(tmp_path))
    listed_at = replanting.staged_lists(scenario)
    for t_s in 18 * DAY_S, 25 * DAY_S:
        assert not [*replanting.faults_of(scenario, t_s, listed_at(t_s))]


@pytest.mark.parametrize(("move", "seed", "day"), [("both banks", 109, 16.5), ("a few", 103, 21), ("a row", 106, 21)])
def test_a_move_that_only_the_newest_readings_or_a_few_links_show_adds_nothing_either(tmp_path, move, seed, day):
    scenario = load_scenario(replanting.draw(seed, move).write(tmp_path))
    assert not [*replanting.faults_of(scenario, day * DAY_S, replanting.staged_lists(scenario)(day * DAY_S))]


def test_a_width_says_how_long_it_went_unmeasured_and_has_no_rate_until_the_new_holes_give_one():
    by_m = np.outer(np.digitize(XY[:, 0], (202, 247, 292)) % 3, (1, 0))
    by_m = np.where(by_m == 1, -8, 4 * by_m)  # the row on each bank is set back
    lists = listing(lambda t_s: cracked(t_s) + by_m * (t_s > 15.1 * DAY_S), (15, 15.6, 22), 1)
    before, just_after, later = (next(each for each in found if each.state != "suspected") for found in lists)
    assert before.has_rate and not before.unmeasured_s
    assert not just_after.has_rate and just_after.state == "open"
    assert later.state == "opening" and 0 < later.unmeasured_s < DAY_S and abs(later.opening_m.value - 1.7) < 0.4


def test_an_interval_holds_the_width_in_a_field_with_a_gap_in_every_lane():
    def track(t_s):
        return XY + np.outer(0.03 * t_s / DAY_S * np.clip((XY[:, 0] - 112) // 45, 0, 4), (1, 0))

    assert (widths := [each.opening_m for each in listing(track, (40,), 1)[0]])
    assert all(low <= 1.2 <= high for _, low, high in widths)


@pytest.mark.parametrize("seed", [4, 16, 20])
def test_a_crevasse_is_no_longer_than_the_survey_is_wide(seed):
    rng = np.random.default_rng(seed)
    xy = staged.grid(4, 3, rng, 0.15)

    def track(t_s):
        return xy + np.outer((xy[:, 0] > 67) * (t_s > 7200), (2, 0))

    links = staged.readings(track, np.arange(1, 9000, 600.0), rng)
    (found,) = staged.inventory(links, partial(staged.places, track, rng=rng)).at(9000, with_history=False)
    assert 80 < found.line.length < 120


def test_a_faint_line_on_rough_ice_is_only_suspected():
    """There is no crevasse. Velocities are drawn on a 50 m grid."""
    xy = staged.grid(12, 12, rng := np.random.default_rng(2))
    cells = RegularGridInterpolator([np.arange(-100, 700, 50)] * 2, rng.normal(0, 0.012, (16, 16, 2)))
    flow = staged.Flow(xy, velocity=cells(xy))
    links = staged.readings(flow, np.arange(1, 121) * DAY_S / 12, rng)
    places = staged.places(flow, 10 * DAY_S, rng)
    found = staged.inventory(links, lambda _: places).at(10 * DAY_S, with_history=False)
    assert found and all(each.state == "suspected" and each.opening_m.low == 0 for each in found)
