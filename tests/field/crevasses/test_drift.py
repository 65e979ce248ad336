"""A crevasse at x = 247 rides with ice that flows east at 0.4 m a day, whatever becomes of its stakes."""

from itertools import product

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.stake.ports import DAY_S


def crevasses(day, fate, read_days=None, reset_day=np.inf, silent_days=lambda day: 0):
    """It opens by 2 m from day 11 to day 13. `fate(day)` is added to every stake's x. A reset restores the grid."""
    rng = np.random.default_rng(3)
    xy = staged.grid(12, 9, rng)

    def track(t_s):
        gap_m = np.clip(t_s / DAY_S - 11, 0, 2) * (t_s <= reset_day * DAY_S)
        return xy + np.outer(0.4 * t_s / DAY_S + (xy[:, 0] > 247) * gap_m, (1, 0))

    def places(t_s):
        return staged.places(track, t_s, rng) + np.outer(fate(t_s / DAY_S), (1, 0))

    links = staged.readings(track, np.arange(1, 4 * (read_days or day)) * DAY_S / 4, rng)
    return staged.inventory(links, places, lambda t_s: silent_days(t_s / DAY_S) * DAY_S).at(day * DAY_S)


def is_barred(found, day):
    line = shapely.LineString([(248 + 0.4 * day, 60), (248 + 0.4 * day, 300)])
    return any(each.state != "closed" and each.hazard.covers(line) for each in found)


@pytest.mark.parametrize(("replanted", "day"), [(23, 26), (23, 44), (16, 18), (16, 33)])
def test_a_crevasse_stays_in_the_ice_when_the_stakes_are_replanted(replanted, day):
    """On day 16, no fixed search has seen it yet."""
    assert is_barred(crevasses(day, lambda now: -120 * (now > replanted)), day)


@pytest.mark.parametrize(("replanted", "day", "by_m"), [(23, 36, -120), (16, 28, -120), (23, 36, -25)])
def test_a_crevasse_does_not_close_when_the_stakes_are_reset_to_their_grid(replanted, day, by_m):
    found = crevasses(day, lambda now: by_m * (now > replanted), reset_day=replanted)
    assert is_barred(found, day) and found[0].opening_m.low < 2 < found[0].opening_m.high


def test_a_crevasse_that_has_closed_stays_closed_under_stakes_that_ride_on():
    assert [each.state for each in crevasses(46, lambda now: 0, reset_day=23)] == ["closed"]


def watched(day, first_days, last_days, gap_m, per_day=8, more=()):
    """Each stake runs between its two days, which are given by its x and y. `gap_m(day, x)` is how far it has gone."""
    rng = np.random.default_rng(5)
    xy = np.vstack([staged.grid(12, 9, rng), *more])
    first_s, last_s = (DAY_S * np.broadcast_to(days(*xy.T), len(xy)) for days in (first_days, last_days))

    def track(t_s):
        return xy + np.outer(gap_m(t_s / DAY_S, xy[:, 0]), (1, 0))

    def places(t_s):
        return np.where(((first_s <= t_s) & (t_s <= last_s))[:, None], staged.places(track, t_s, rng), np.nan)

    links = staged.readings(track, np.arange(1, per_day * min(day, last_s.max() / DAY_S)) * DAY_S / per_day, rng)
    link = links.link_of(np.arange(len(links.t_s)))
    ends = np.array([links.a[link], links.b[link]])
    links = links.without(((links.t_s < first_s[ends]) | (links.t_s > last_s[ends])).any(axis=0))
    links = links.take(np.flatnonzero(np.diff(links.offsets)))
    return staged.inventory(links, places).at(day * DAY_S)


def test_more_stakes_beside_a_crevasse_do_not_move_the_start_of_its_opening():
    def gap_m(day, x):
        return (x > 247) * np.clip(day - 1, 0, 4) / 2

    more = list(product((228, 266), range(0, 361, 12)))
    (found,) = watched(26, lambda x, y: 6 * (np.arange(len(x)) >= 108), lambda x, y: 99, gap_m, more=more)
    assert found.state != "closed" and found.opening_m.low < 2 < found.opening_m.high


def test_new_stakes_do_not_close_what_the_old_ones_saw_open():
    """It opens by 1 m under the old, and by 3 m more under the new, and those 3 m shut again."""

    def gap_m(day, x):
        return (x > 247) * np.interp(day, [1, 5, 21, 29, 31, 33], [0, 1, 1, 4, 4, 1])

    def is_new(x, y):
        return np.arange(len(x)) >= 108

    more = [staged.grid(12, 9, np.random.default_rng(6))]
    found = watched(56, lambda x, y: 14 * is_new(x, y), lambda x, y: np.where(is_new(x, y), 99, 11), gap_m, more=more)
    assert any(each.state != "closed" for each in found)


def test_a_gaps_own_jump_is_not_taken_for_flow():
    (found,) = watched(110, lambda x, y: 99 * (x < 190), lambda x, y: 11, lambda day, x: 8 * (x > 247) * (day > 6))
    assert abs(found.line.centroid.x - 251) < 30


def test_a_crevasse_rides_on_when_its_stakes_are_dead():
    assert is_barred(crevasses(250, lambda now: np.nan if now > 31 else 0, read_days=31), 250)


@pytest.mark.parametrize("summer", [-0.15, 0.8])
def test_a_crevasse_is_barred_though_the_ice_changed_its_speed_when_the_stakes_had_died(summer):
    """It went so much faster until then."""
    found = crevasses(250, lambda now: np.nan if now > 31 else summer * (now - 31), read_days=31)
    assert is_barred(found, 250)


@pytest.mark.parametrize("by_m", [-160, -60, 0, 120])
def test_a_crevasse_stays_barred_when_the_stakes_are_replanted_after_a_winter(by_m):
    """The ice carries them 60 m meanwhile."""
    reset_day = 100 if by_m else np.inf
    found = crevasses(184, lambda now: np.nan if 24 < now < 175 else by_m * (now > 24), reset_day=reset_day)
    assert is_barred(found, 184)
    if not by_m:  # their return adds nothing to the doubt of the winter
        assert found[0].hazard.area < 1.2 * crevasses(175, lambda now: np.nan if now > 24 else 0)[0].hazard.area
        assert found[0].hazard.area < 330_000


def test_a_bar_keeps_its_size_under_stakes_that_never_went_out():
    assert crevasses(184, lambda now: 0)[0].hazard.area < 1.2 * crevasses(24, lambda now: 0)[0].hazard.area


def test_a_crevasse_stays_barred_if_the_ice_sped_up_and_its_stakes_were_set_back():
    """For 300 unseen days the ice goes 1.85 times as fast. The stakes are set back to where they died."""
    found = crevasses(334, lambda now: np.nan if 24 < now < 325 else -120 * (now > 24), reset_day=100)
    assert is_barred(found, 334 + 0.85 * 300)


@pytest.mark.parametrize("day", [104, 124])
def test_a_crevasse_stays_barred_if_its_stakes_fade_one_by_one_and_come_back_elsewhere(day):
    """The searches in between are filled in with next season's places."""

    def fate(now):
        return np.where(now > 100, -160, np.where(now < 27 + 6 * (np.arange(108) % 3 > 0), 0, np.nan))

    assert is_barred(crevasses(day, fate, read_days=24), day)


def test_places_that_were_filled_in_from_a_later_season_do_not_hold_a_crevasse_back():
    """Every other stake dies on day 31, and the rest are planted on day 245."""

    def fate(day):
        return np.where([day < 31, day > 245] * 54, 0, np.nan)

    assert is_barred(crevasses(250, fate, read_days=31), 250)


def test_a_crevasse_is_where_its_stakes_are_after_a_storm_has_hidden_them():
    assert is_barred(crevasses(64, lambda now: np.nan if 24 < now < 55 else 0), 64)


@pytest.mark.parametrize(("replanted", "day", "by_m"), [(23, 33, -40), (23, 26, 27), (16, 18, -40), (16, 23, 20)])
def test_a_crevasse_stays_in_the_ice_when_the_stakes_are_replanted_nearby(replanted, day, by_m):
    """The ice could have gone as far between two searches, but not in a day."""
    assert is_barred(crevasses(day, lambda now: by_m * (now > replanted)), day)


@pytest.mark.parametrize("days", [8, 17])
def test_a_crevasse_rides_with_a_surge_that_its_stakes_were_silent_through(days):
    """They publish their old course for nine days, and then have no place."""

    def fate(now):
        return 2.5 * days if now >= 22 + days else np.nan if now > 31 else 0

    (found, *_), (calm,) = (
        crevasses(44, each, silent_days=lambda now: (now - 22) * (22 < now < 22 + days)) for each in (fate, lambda _: 0)
    )
    assert found.line.centroid.x - calm.line.centroid.x == pytest.approx(2.5 * days, abs=5)
    assert found.m_per_day.high < 0.1


def test_a_crevasse_stays_in_the_ice_if_other_stakes_were_replanted_before_it_opened():
    """All between the same two searches."""
    replanted = np.where(np.arange(108) < 36, 10.5, 16)
    assert is_barred(crevasses(18, lambda now: np.where(replanted < 16, -300, -120) * (now > replanted)), 18)


def test_a_crevasse_rides_with_a_surge():
    """Two fits of its line can lie 7 m apart, so the drift is measured on one, with no readings after it."""

    def surge(now):
        return 2.8 * np.clip(now - 20, 0, 10)

    (found,), (calm,) = (crevasses(33, each, read_days=20) for each in (surge, lambda now: 0))
    assert found.line.centroid.x - calm.line.centroid.x == pytest.approx(28, abs=5)
    (read_on,) = crevasses(33, surge)
    assert is_barred([read_on], 33 + 28 / 0.4)


def test_a_crevasse_is_barred_if_the_ice_went_four_times_as_fast_once_the_stakes_had_died():
    assert is_barred(crevasses(250, lambda now: np.nan if now > 31 else -0.3 * (now - 31), read_days=31), 250)


def test_a_crevasse_stays_in_the_ice_when_the_stakes_are_replanted_by_12_m_three_times():
    assert is_barred(crevasses(48, lambda now: 12 * np.searchsorted([23, 33, 43], now)), 48)


@pytest.mark.parametrize("by_m", [-12, -4, 5])
def test_short_replantings_do_not_add_up(by_m):
    """So regular that they look like a steady flow from one search to the next."""
    assert is_barred(crevasses(148, lambda now: by_m * np.searchsorted(range(23, 148, 10), now), read_days=24), 148)


def test_a_crevasse_is_listed_once_after_a_replanting():
    assert len(crevasses(26, lambda now: -120 * (now > 23))) == 1


def test_a_crevasse_that_shuts_after_a_short_replanting_is_closed():
    assert {each.state for each in crevasses(56, lambda now: -25 * (now > 23), reset_day=33)} == {"closed"}


def test_a_crevasse_rides_on_if_its_stakes_died_before_their_speed_was_measured():
    (found,) = watched(110, lambda x, y: 0, lambda x, y: 7, lambda day, x: day + 8 * (x > 247) * (day > 2))
    assert found.hazard.intersects(shapely.Point(251 + 110, 180))


def test_a_crevasse_stays_in_the_ice_when_the_stakes_are_replanted_in_the_first_hours():
    def gap_m(day, x):
        return 8 * (x > 247) * (day > 0.08) - 120 * (day > 0.2)

    found = watched(1, lambda x, y: 0, lambda x, y: 9, gap_m, per_day=48)
    assert any(each.hazard.intersects(shapely.Point(251, 180)) for each in found)


@pytest.mark.parametrize(("by_m", "days"), [(6, (16.5, 19, 37, 45, 70)), (13, (16, 22, 46, 51, 58, 63, 71, 77))])
def test_a_short_replanting_before_the_first_sighting_is_not_taken_for_flow(by_m, days):
    assert is_barred(crevasses(88, lambda now: by_m * np.searchsorted(days, now), read_days=24), 88)


def test_a_crevasse_stays_barred_if_its_stakes_had_no_place_at_the_sighting_and_were_set_back():
    """They die on day 17, and the ice goes five times as fast for 100 days."""
    found = crevasses(125, lambda now: np.nan if 17 < now < 117 else -40 * (now > 17), read_days=17)
    assert is_barred(found, 125 + 4 * 100)


@pytest.mark.parametrize("by_m", [-12, 7])
def test_equal_short_replantings_that_began_before_a_crevasse_opened_are_not_taken_for_flow(by_m):
    assert is_barred(crevasses(128, lambda now: by_m * np.searchsorted(range(7, 128, 10), now), read_days=24), 128)


@pytest.mark.parametrize("by_m", [25, 150, 400])
def test_a_crevasse_stays_barred_if_its_stakes_had_no_place_at_the_sighting_and_were_set_downstream(by_m):
    assert is_barred(crevasses(125, lambda now: np.nan if 17 < now < 117 else by_m * (now > 17), read_days=17), 125)


@pytest.mark.parametrize(("by_m", "days"), [(-2, 5), (-1.3, 3), (2.2, 4)])
def test_a_crevasse_stays_barred_if_all_stakes_are_often_moved_by_a_metre_or_two(by_m, days):
    assert is_barred(crevasses(148, lambda now: by_m * np.searchsorted(range(23, 148, days), now), read_days=24), 148)


@pytest.mark.parametrize("reset_day", [100, np.inf])
def test_a_crevasse_stays_barred_if_its_stakes_are_reset_to_where_the_old_speed_would_have_had_them(reset_day):
    """For 300 unseen days the ice goes 1.85 times as fast."""
    found = crevasses(334, lambda now: np.nan if 24 < now < 325 else 0, reset_day=reset_day)
    assert is_barred(found, 334 + 0.85 * 300)


def test_a_long_storm_leaves_its_doubt_once():
    """Silent stakes go on publishing places, and do not thereby come back each day."""
    (silent,) = crevasses(54, lambda now: 0, 22, silent_days=lambda now: (now - 22) * (22 < now < 43))
    (off,) = crevasses(54, lambda now: np.nan if 22 < now < 43 else 0, 22)
    assert is_barred([silent], 54) and silent.hazard.area < 1.2 * off.hazard.area
