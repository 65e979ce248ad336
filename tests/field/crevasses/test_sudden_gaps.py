"""Crevasses that a slope through a link's readings does not show, or shows wrongly."""

from functools import partial

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.crevasses.searches import search_times
from icestake.field.crevasses.sudden import find_gaps
from icestake.field.links.rates import tame
from icestake.field.links.reading_age import readings_age_s
from icestake.field.zones.bars import beside
from icestake.field.zones.broken_links import torn_links
from icestake.stake.ports import DataSheet

HOUR_S = 3600.0
GAP = shapely.LineString([(247, 10), (247, 350)])


class Split:
    """The ice east of `GAP` is `moved(hours)` metres from where it began. Unless `follows`, the map does not know."""

    def __init__(self, moved, hours, seed, follows=True, heard=0.95, part=lambda xy: xy[:, 0] > 247):
        self.rng = rng = np.random.default_rng(seed)
        xy = staged.grid(12, 9, rng, 0.2)

        def track(t_s):
            return xy + np.outer(part(xy), np.array(moved(t_s / HOUR_S)) * (1.0, 1.0))

        self.mapped = track if follows else lambda _: xy
        links = staged.readings(track, np.array(hours) * HOUR_S, rng, heard)
        self.ranging = tame(links, DataSheet())
        self.places = {t_s: staged.places(self.mapped, t_s, rng) for t_s in search_times(hours[-1] * HOUR_S)}
        self.inventory = staged.inventory(links, lambda t_s: self.places.get(t_s, self.mapped(t_s)))

    def crevasses(self, hour):
        self.places.setdefault(hour * HOUR_S, staged.places(self.mapped, hour * HOUR_S, self.rng))
        return self.inventory.at(hour * HOUR_S)

    def torn(self, hour):
        t_s = hour * HOUR_S
        xy, links = staged.places(self.mapped, t_s, self.rng), self.ranging.links
        ends = xy[np.column_stack([links.a, links.b])[torn_links(self.ranging, t_s, xy, staged.RANGE_M).link]]
        return shapely.union_all(beside(ends, staged.RANGE_M))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("width_m", [0.7, 1.0])
def test_a_crevasse_from_the_first_hours_keeps_its_width(width_m, seed):
    def moved(hour):
        return width_m * (hour > 1) - 0.2 * (hour > 96), 0

    split = Split(moved, np.arange(0.5, 230, 2), seed)
    for hour in (24, 72, 228):
        (crevasse,) = split.crevasses(hour)
        assert crevasse.state != "closed" and crevasse.opening_m.low <= moved(hour)[0] <= crevasse.opening_m.high


@pytest.mark.parametrize("follows", [False, True])
@pytest.mark.parametrize("by_m", [(10, 0), (30, 0), (40, 0), (25, 10)])
@pytest.mark.parametrize("first", [0, 2], ids=["three readings before", "one"])
def test_a_gap_that_tears_most_links_is_listed_with_its_width(by_m, follows, first):
    hours = [0, 0.3, 0.6, *range(3, 30, 2)][first:]
    split = Split(lambda hour: np.multiply(by_m, hour > 2), hours, sum(by_m), follows)
    for hour in (5, 29):
        (crevasse,) = split.crevasses(hour)
        assert crevasse.state != "closed" and by_m[0] / 3 < crevasse.opening_m.low <= np.hypot(*by_m)
        assert by_m[0] <= crevasse.opening_m.high < 2 * by_m[0] + 6
        assert crevasse.hazard.union(split.torn(hour)).buffer(5).covers(GAP)


def test_a_wide_gap_that_shuts_again_is_closed():
    split = Split(lambda hour: (10 * (2 < hour < 30), 0), np.arange(0.5, 400, 3), 1)
    assert [[each.state == "closed" for each in split.crevasses(hour)] for hour in (25, 390)] == [[False], [True]]


@pytest.mark.parametrize("width_m", [55, 100])
def test_ground_is_not_clear_where_every_link_has_torn(width_m):
    split = Split(lambda hour: (width_m * (hour > 2), 0), np.arange(0.5, 12, 1), 2, follows=False)
    assert split.torn(2).is_empty
    assert split.torn(6).union(shapely.union_all([each.hazard for each in split.crevasses(6)])).covers(GAP)
    assert split.torn(6).difference(GAP.buffer(80)).is_empty


@pytest.mark.parametrize("seed", range(3))
def test_two_wide_gaps_with_one_row_of_stakes_between_them_are_listed(seed):
    def part(xy):
        return np.searchsorted([247, 292], xy[:, 0])

    (crevasse,) = Split(lambda hour: (8 * (hour > 2), 0), np.arange(0.5, 5), seed, part=part).crevasses(5)
    assert crevasse.hazard.covers(GAP) and crevasse.hazard.covers(shapely.affinity.translate(GAP, 53))


@pytest.mark.parametrize("slab_m", [45, 90, 135])
def test_the_gap_behind_a_slab_that_slides_is_listed(slab_m):
    def part(xy):
        return (xy[:, 0] > 247) & (xy[:, 0] < 247 + slab_m)

    for seed in range(4):
        found = Split(lambda hour: (20 * (hour > 2), 0), np.arange(0.5, 5), seed, part=part).crevasses(5)
        assert any(each.hazard.covers(GAP) for each in found)


def test_one_stake_that_was_moved_is_no_gap():
    split = Split(lambda hour: (20 * (hour > 2), 0), np.arange(0.5, 12), 3, part=lambda xy: np.arange(len(xy)) == 4)
    assert split.crevasses(11) == [] and split.torn(11).is_empty


@pytest.mark.parametrize("days_off", [25, 45, 200])
def test_a_crevasse_that_opened_while_the_stakes_were_off_is_listed(days_off):
    hours = [*range(3, 8 * 24, 6), *range((8 + days_off) * 24, (11 + days_off) * 24, 6)]
    (crevasse,) = Split(lambda hour: (3 * (hour > 240), 0), hours, 4).crevasses(hours[-1])
    assert crevasse.state != "closed" and 2 < crevasse.opening_m.low <= 3 <= crevasse.opening_m.high


def test_a_radio_that_often_glitches_shows_no_gap():
    rng = np.random.default_rng(5)
    xy = staged.grid(40, 40, rng)
    ranging = tame(staged.readings(lambda _: xy, np.arange(6) * HOUR_S, rng, wild=0.05), DataSheet())
    assert find_gaps(ranging, 0, 6 * HOUR_S, xy, staged.RANGE_M) == []


@pytest.mark.parametrize("width_m", [2.5, 3.5, 4.5])
@pytest.mark.parametrize("opens", [1, 3], ids=["one reading before", "two"])
def test_the_few_readings_before_a_step_are_not_taken_for_wild_ones(width_m, opens):
    split = Split(lambda hour: (width_m * (hour > opens), 0), np.arange(0.5, 30, 2), 6)
    for hour in (7, 28):
        (crevasse,) = split.crevasses(hour)
        assert crevasse.hazard.covers(GAP) and crevasse.opening_m.low <= width_m <= crevasse.opening_m.high


def test_a_step_late_in_a_season_is_listed_from_the_first_readings_after_it():
    (crevasse,) = Split(lambda hour: (1.4 * (hour > 260), 0), np.arange(0.5, 261, 2), 7).crevasses(261)
    assert crevasse.hazard.covers(GAP) and crevasse.opening_m.low <= 1.4 <= crevasse.opening_m.high


def test_neighbouring_radios_that_begin_to_read_long_are_no_gap():
    """One link of each is first read afterwards, so it has no step."""
    rng = np.random.default_rng(8)
    xy = staged.grid(12, 9, rng, 0.2)
    links = staged.readings(lambda _: xy, np.arange(8) * HOUR_S, rng, heard=1, wild=0)
    owner, late = links.link_of(np.arange(len(links.t_s))), links.t_s > 3.5 * HOUR_S
    faulty = np.isin([links.a, links.b], (40, 58, 60))
    links.range_m[:] += 8 * late * faulty.sum(axis=0)[owner]
    links = links.without(~late & np.isin(owner, [(links.a == stake).argmax() for stake in (40, 58, 60)]))
    assert find_gaps(tame(links, DataSheet()), 0, 8 * HOUR_S, xy, staged.RANGE_M) == []


def test_three_radios_in_a_row_that_begin_to_read_3_m_long_are_no_gap():
    for seed in range(4):
        rng = np.random.default_rng(seed)
        xy = staged.grid(12, 9, rng, 0.2)
        links = staged.readings(lambda _, xy=xy: xy, np.arange(8) * HOUR_S, rng, heard=1, wild=0)
        is_faulty = (abs(xy - (225, 180)) < (22, 67)).all(axis=1)
        ends = is_faulty[np.array([links.a, links.b])].sum(axis=0)[links.link_of(np.arange(len(links.t_s)))]
        links.range_m[:] += 3 * (links.t_s > 3.5 * HOUR_S) * ends
        assert staged.inventory(links, lambda _, xy=xy: xy).at(8 * HOUR_S) == []


@pytest.mark.parametrize("width_m", [30, 42, 50])
@pytest.mark.parametrize("days_off", [10, 30])
def test_a_gap_that_tore_most_links_while_the_stakes_were_off_is_barred_with_its_width(width_m, days_off):
    hours = [*range(3, 96, 3), *range(96 + 24 * days_off, 156 + 24 * days_off, 3)]
    split = Split(lambda hour: (width_m * (hour > 100), 0), hours, width_m)
    crevasses = split.crevasses(hours[-1])
    assert shapely.union_all([split.torn(hours[-1]), *(each.hazard for each in crevasses)]).covers(GAP)
    assert all(each.opening_m.low <= width_m <= each.opening_m.high for each in crevasses)


@pytest.mark.parametrize("follows", [False, True])
@pytest.mark.parametrize("by_m", [(12, 35), (10, 20), (15, -25), (0, 30)])
def test_banks_that_also_slide_are_listed_by_how_far_they_part(by_m, follows):
    split = Split(lambda hour: np.multiply(by_m, hour > 2), [0, 0.3, 0.6, 2.2, 2.4, 3, 5], 9, follows)
    crevasses = split.crevasses(5)
    assert len(crevasses) == bool(by_m[0])
    assert all(each.opening_m.low <= by_m[0] <= each.opening_m.high and each.hazard.covers(GAP) for each in crevasses)


@pytest.mark.parametrize(("first_m", "second_m"), [(3, 8), (10, 10), (8, 20)])
def test_a_second_step_adds_to_the_first(first_m, second_m):
    split = Split(lambda hour: (first_m * (hour > 5) + second_m * (hour > 30), 0), np.arange(0.5, 70, 2), 10)
    (crevasse,) = split.crevasses(68)
    assert first_m < crevasse.opening_m.low <= first_m + second_m <= crevasse.opening_m.high


def test_two_steps_that_some_links_saw_as_one_are_counted_once():
    split = Split(lambda hour: (15 * (hour > 5) + 15 * (hour > 7), 0), np.arange(0.5, 30, 2), 11, heard=0.7)
    (crevasse,) = split.crevasses(28)
    assert 15 < crevasse.opening_m.low <= 30 <= crevasse.opening_m.high


def barred(split, hour):
    hazards = [each.hazard for each in split.crevasses(hour) if each.state != "closed"]
    return shapely.union_all([split.torn(hour), *hazards]).buffer(5)


@pytest.mark.parametrize("width_m", [2.5, 6, 56, 80])
def test_a_gap_is_barred_from_the_second_rows_of_a_log_that_is_written_twice_a_day(width_m):
    split = Split(lambda hour: (width_m * (hour > 6), 0), [0.1, 12.1], 14, follows=False)
    assert barred(split, 12.3).covers(GAP)


@pytest.mark.parametrize(("wide_m", "narrow_m"), [(50, 5), (61, 6)])
def test_a_gap_that_tore_most_links_and_narrows_has_its_new_width(wide_m, narrow_m):
    def moved(hour):
        return 0 if hour < 15 else wide_m if hour < 25 else narrow_m, 0

    split = Split(moved, np.arange(0.1, 44, 2), 21, follows=False)
    (crevasse,) = split.crevasses(43)
    assert barred(split, 43).covers(GAP) and crevasse.opening_m.low <= narrow_m <= crevasse.opening_m.high


def test_a_gap_whose_torn_links_return_as_it_narrows_is_no_glitch():
    def moved(hour):
        return np.interp(hour, (66, 102), (55.5, 5.5)) * (hour > 6), 0

    assert barred(Split(moved, np.arange(0.1, 170, 12), 14, follows=False), 84.3).covers(GAP)


def test_a_gap_whose_banks_slide_by_less_than_a_step_is_not_called_wider_than_it_is():
    split = Split(lambda hour: np.multiply((13.1, -11.2), hour > 5), np.arange(0.1, 14, 2), 10, follows=False)
    (crevasse,) = split.crevasses(13)
    assert crevasse.opening_m.low <= 13.1 <= crevasse.opening_m.high


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("by_m", [(4.4, 3.2), (3.8, -4)])
def test_slip_is_not_counted_as_width_where_only_a_few_links_step(by_m, seed):
    (crevasse,) = Split(lambda hour: np.multiply(by_m, hour > 5), np.arange(0.1, 14, 2), seed, False).crevasses(13)
    assert 0 < crevasse.opening_m.low <= by_m[0]


def test_a_gap_between_two_rows_of_a_log_looks_like_calm_ice_until_the_next_rows_bar_it():
    """A log has no `cut` alarms. So all that can be said meanwhile is how old the readings are."""
    split, calm = (
        Split(lambda hour, by_m=by_m: (by_m * (hour > 2.6), 0), np.arange(0.5, 12, 2), 2, follows=False)
        for by_m in (100, 0)
    )
    links, alike = (each.ranging.links.until(3.6 * HOUR_S) for each in (split, calm))
    assert np.array_equal(links.range_m, alike.range_m) and np.array_equal(links.t_s, alike.t_s)
    way = shapely.LineString([(100, 180), (400, 180)])
    assert readings_age_s(way, links, split.mapped(0), 3.6 * HOUR_S, staged.RANGE_M) == pytest.approx(1.1 * HOUR_S)
    assert barred(split, 4.6).covers(GAP)


@pytest.mark.parametrize(("wide_m", "narrow_m"), [(30, 15), (60, 6), (31, 3)])
def test_a_gap_that_narrows_at_once_stays_barred_with_its_new_width(wide_m, narrow_m):
    split = Split(lambda hour: (0 if hour < 7 else wide_m if hour < 9 else narrow_m, 0), np.arange(0.1, 30, 2), 21)
    (crevasse,) = split.crevasses(29)
    assert barred(split, 29).covers(GAP) and crevasse.opening_m.low <= narrow_m <= crevasse.opening_m.high


def test_two_stakes_that_were_replanted_together_are_no_gap():
    for seed in range(4):
        split = Split(
            lambda hour: (12 * (hour > 2), 0), np.arange(0.5, 5), seed, part=lambda _: np.arange(108) // 2 == 25
        )
        assert split.crevasses(5) == []


def test_a_narrow_gap_along_a_traverse_of_two_rows_is_listed():
    for seed in range(4):
        rng = np.random.default_rng(seed)
        xy = staged.grid(9, 2, rng, 0.1)

        def track(t_s, xy=xy):
            return xy + np.outer(xy[:, 1] > 22, (0, 3 * (t_s > 2 * HOUR_S)))

        links = staged.readings(track, np.arange(0.5, 5) * HOUR_S, rng, 0.95)
        assert staged.inventory(links, partial(staged.places, track, rng=rng)).at(5 * HOUR_S)


def test_the_interval_of_a_short_gap_that_slips_allows_for_the_angle_of_its_line():
    """Across a traverse of two to four rows, the few links do not show which way it runs."""
    held = []
    for seed in range(150):
        rng = np.random.default_rng(seed)
        xy = staged.grid(12, rng.integers(2, 5), rng, 0.2, rng.choice([45, 60.0]))
        by_m = np.outer(xy[:, 0] > np.median(xy[:, 0]), (rng.uniform(2, 9), rng.uniform(-12, 12)))
        links = staged.readings(
            lambda t_s, xy=xy, by_m=by_m: xy + by_m * (t_s > 5 * HOUR_S), np.arange(0.1, 14, 2) * HOUR_S, rng, 0.95
        )
        found = staged.inventory(links, partial(staged.places, lambda _, xy=xy: xy, rng=rng)).at(13 * HOUR_S)
        held += [each.opening_m.low <= by_m[:, 0].max() <= each.opening_m.high for each in found[:1]]
    assert len(held) > 100 and np.mean(held) >= 0.95
