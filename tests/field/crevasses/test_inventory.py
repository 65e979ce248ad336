import os
from functools import partial
from itertools import compress

import numpy as np
import pytest
import shapely
from scipy.interpolate import RegularGridInterpolator

from benchmarks import staged
from icestake.stake.ports import DAY_S


@pytest.fixture(scope="module")
def season():
    """It opens to 2.5 m by day 25, rests, and shuts from day 50 to day 75, while the ice carries it 40 m."""
    rng = np.random.default_rng(1)
    flow = staged.Flow(staged.grid(16, 16, rng), 0.45, 0.1, length_m=350, angle=0.3, stop_day=25, closing_day=50)
    return flow, staged.season(flow, 90, rng)


@pytest.mark.parametrize(
    ("day", "state", "m_per_day"),
    [(13, "opening", 0.1), (25, "opening", 0.1), (45, "open", 0), (66, "closing", -0.1), (90, "closed", 0)],
)
def test_a_crevasse_is_followed_until_it_has_closed(season, day, state, m_per_day):
    flow, inventory = season
    (crevasse,) = inventory(day)
    opening_m, rate = crevasse.opening_m, crevasse.m_per_day
    assert (crevasse.id, crevasse.state) == ("crevasse 1", state)
    assert opening_m.low <= flow.opened_m(day) <= opening_m.high < opening_m.low + 1
    assert rate.low <= m_per_day <= rate.high < rate.low + 0.05
    line = flow.line_at(day * DAY_S)
    assert line.intersection(crevasse.hazard).length > 0.95 * line.length
    assert crevasse.line.centroid.distance(line) < 12


def test_its_first_sighting_stays_the_same_and_its_history_holds_the_truth(season):
    flow, inventory = season
    (first_seen_s,) = {inventory(day)[0].first_seen_s for day in (7, 13, 45, 90)}
    assert DAY_S < first_seen_s < 6 * DAY_S and inventory(first_seen_s / DAY_S - 1) == []
    history = inventory(90)[0].history
    assert len(history) == 12
    assert sum(opening_m.low <= flow.opened_m(t_s / DAY_S) <= opening_m.high for t_s, opening_m in history) >= 11


def test_a_later_and_faster_crevasse_does_not_take_an_earlier_ones_id():
    rng = np.random.default_rng(2)
    xy = staged.grid(18, 12, rng)

    def track(t_s):
        days = t_s / DAY_S
        return xy + np.outer(0.05 * days * (xy[:, 0] > 517) + 0.3 * max(days - 14, 0) * (xy[:, 0] > 247), (1, 0))

    inventory = staged.season(track, 24, rng)
    assert [crevasse.id for crevasse in inventory(13)] == ["crevasse 1"]
    assert [crevasse.opening_m.value for crevasse in inventory(24)] == pytest.approx([1.2, 3.0], rel=0.15)


def test_the_inventory_is_the_same_on_one_core_and_on_several(monkeypatch):
    xy = staged.grid(18, 12, np.random.default_rng(2))

    def track(t_s):
        return xy + np.outer(0.1 * t_s / DAY_S * np.digitize(xy[:, 0], (247, 517)), (1, 0))

    found = []
    for cores in ({0}, {0, 1}):
        monkeypatch.setattr(os, "sched_getaffinity", lambda _, cores=cores: cores, raising=False)
        crevasses = staged.season(track, 24, np.random.default_rng(2))(24)
        found.append([each._replace(links=each.links.tolist()) for each in crevasses])
    assert len(found[0]) == 2 and found[0] == found[1]


def test_a_crevasse_that_opens_and_stops_between_two_searches_is_not_missed():
    rng = np.random.default_rng(3)
    flow = staged.Flow(staged.grid(16, 16, rng), 0.3, 1.0, onset_day=21, stop_day=23, length_m=350)
    (crevasse,) = staged.season(flow, 42, rng)(42)
    assert crevasse.state == "open" and crevasse.opening_m.low <= 2 <= crevasse.opening_m.high
    assert 21 < crevasse.first_seen_s / DAY_S <= 23


def test_two_cracks_that_grow_together_become_one_crevasse_with_the_older_id():
    rng = np.random.default_rng(4)
    xy = staged.grid(10, 24, rng)
    onset_day = np.select([xy[:, 1] < 300, xy[:, 1] > 740], [0, 4], 11)

    def track(t_s):
        return xy + np.outer(0.1 * (xy[:, 0] > 202) * np.maximum(t_s / DAY_S - onset_day, 0), (1, 0))

    inventory = staged.season(track, 30, rng)
    assert [crevasse.id for crevasse in inventory(10)] == ["crevasse 1", "crevasse 2"]
    (crevasse,) = inventory(30)
    assert crevasse.id == "crevasse 1" and crevasse.hazard.covers(shapely.LineString([(203, 0), (203, 1035)]))
    assert crevasse.includes == ("crevasse 2",)


@pytest.mark.parametrize(("jump_m", "m_per_day", "day"), [(3, 0, 13), (0, 1.5, 60)], ids=["yesterday", "out of range"])
def test_the_interval_holds_after_a_sudden_opening_and_once_no_link_reaches_across(jump_m, m_per_day, day):
    rng = np.random.default_rng(5)
    xy = staged.grid(12, 10, rng)

    def opened_m(days):
        return jump_m * (days > 12) + m_per_day * days

    (crevasse,) = staged.season(lambda t_s: xy + np.outer(xy[:, 0] > 247, (opened_m(t_s / DAY_S), 0)), day, rng)(day)
    assert 0 < crevasse.opening_m.low <= opened_m(day) <= crevasse.opening_m.high


def test_an_id_is_never_given_to_another_crevasse():
    rng = np.random.default_rng(6)
    xy = staged.grid(18, 12, rng)

    def track(t_s):
        day = t_s / DAY_S
        return xy + np.outer(1.5 * (14.6 < day < 15.4) * (xy[:, 0] > 247) + 2 * (day > 17) * (xy[:, 0] > 517), (1, 0))

    inventory = staged.season(track, 24, rng)
    places = {}
    for crevasse in (*inventory(15.3), *inventory(24)):
        assert places.setdefault(crevasse.id, crevasse.line).distance(crevasse.line) < 100


def test_a_crevasse_that_opened_and_stopped_under_stakes_without_a_place_is_listed_once_they_have_one():
    """As when a machine is replaced: its readings come back, and its estimates do not."""
    rng = np.random.default_rng(7)
    xy = staged.grid(12, 9, rng)

    def track(t_s):
        return xy + np.outer(0.3 * t_s / DAY_S + (xy[:, 0] > 247) * np.clip(t_s / DAY_S - 2, 0, 2), (1, 0))

    def places(t_s):
        return np.where((xy[:, 1:] > 130) & (t_s < 45 * DAY_S), np.nan, staged.places(track, t_s, rng))

    inventory = staged.inventory(staged.readings(track, np.arange(1, 92) * DAY_S / 2, rng), places)
    (before,), (after,) = inventory.at(44 * DAY_S), inventory.at(46 * DAY_S)
    line = shapely.LineString([(262, 30), (262, 330)])
    assert not before.hazard.covers(line) and after.hazard.covers(line) and after.id == before.id
    assert after.opening_m.low <= 2 <= after.opening_m.high


def test_the_inventory_at_a_time_depends_on_nothing_later_and_on_no_other_question():
    """Some stakes restart over the search of day 10, and all are replanted on day 14."""
    rng = np.random.default_rng(8)
    xy = staged.grid(12, 9, rng)

    def track(t_s):
        return xy + np.outer((0.3 + 0.1 * (xy[:, 0] > 247)) * t_s / DAY_S, (1, 0))

    def places(t_s):
        own = staged.places(track, t_s, np.random.default_rng(round(t_s))) - (50 * (t_s > 14 * DAY_S), 0)
        return np.where((abs(xy[:, 1:] - 180) < 70) & (9 < t_s / DAY_S < 12), np.nan, own)

    def facts(crevasses):
        return [each._replace(links=each.links.tolist(), history=None) for each in crevasses]

    links, times_s = staged.readings(track, np.arange(1, 88) * DAY_S / 4, rng), DAY_S * np.array([10, 11, 13, 15, 22])
    alone = [facts(staged.inventory(links.until(t_s), places).at(t_s)) for t_s in times_s]
    asked = staged.inventory(links, places)
    assert all(alone) and [facts(asked.at(t_s)) for t_s in times_s] == alone
    assert list(map(facts, staged.inventory(links, places).replay(times_s, [None] * 5))) == alone


def test_banks_that_close_by_far_more_than_they_parted_do_not_give_a_width_of_exactly_nothing():
    rng = np.random.default_rng(9)
    xy = staged.grid(12, 9, rng)

    def track(t_s):
        return xy + np.outer(xy[:, 0] > 247, (np.interp(t_s / DAY_S, (1, 5, 11, 15), (0, 1, 1, -3)), 0))

    (crevasse,) = staged.season(track, 24, rng)(24)
    assert crevasse.opening_m.value == 0 and crevasse.opening_m.high > 0.2


def test_a_short_new_crevasse_in_rough_ice_is_listed_within_four_days_at_its_new_rate():
    found, false = [], 0
    for rng in map(np.random.default_rng, range(6)):
        xy = staged.grid(12, 12, rng)
        cells = RegularGridInterpolator([np.arange(-100, 700, 100)] * 2, rng.normal(0, 0.01, (8, 8, 2)), "cubic")
        flow = staged.Flow(xy, 0, 0.05, 15, 150, rng.uniform(0, np.pi), velocity=cells(xy))
        links = staged.readings(flow, np.arange(1, 12 * 19) * DAY_S / 12, rng, heard=0.9)
        listed = staged.inventory(links, partial(staged.places, flow, rng=rng)).at(19 * DAY_S, with_history=False)
        is_true = staged.on_line(listed, flow.line_at(19 * DAY_S))
        found, false = found + list(compress(listed, is_true))[:1], false + (~is_true).sum()
    assert sum(each.m_per_day.low < 0.05 < each.m_per_day.high for each in found) >= 5 and false <= 1
