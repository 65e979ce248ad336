"""A listed width or rate is a measurement, whatever a crew has done to the stakes."""

import numpy as np
import pytest

from benchmarks import staged
from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import play
from icestake.field.survey import Survey
from icestake.stake.ports import DAY_S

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
        assert abs(value - 2) < 0.3 and low <= 2 <= high < 10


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
