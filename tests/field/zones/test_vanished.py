from dataclasses import replace

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.zones.vanished import GRACE_ROUNDS, find_vanished, reported_lost, vanished_hazards
from icestake.record.alarms import Standing
from icestake.stake.ports import DAY_S, DataSheet
from icestake.world.scenario import FieldReadings

NOW_S = 43_200.0
RNG = np.random.default_rng(1)
XY = staged.grid(24, 24, RNG)
LINKS = staged.readings(lambda _: XY, np.zeros(1), RNG, heard=1)
STORM = np.hypot(*(XY - 300).T) < 260
ROWS, EAST = np.arange(len(XY)), np.array([1, 0])
INSIDE, OUTSIDE = 7 * 24 + 7, 19 * 24 + 19


def survey(t_s, spells, stopped_s=np.inf):
    """Each spell is a mask of stakes that hear nothing, with its start and its end."""
    heard_s = np.full(len(XY), t_s - 30)
    for quiet, start_s, end_s in spells:
        heard_s = np.where(quiet & (start_s <= t_s < end_s), np.minimum(start_s, heard_s), heard_s)
    stakes = staged.estimates(XY, RNG, t_s)
    return replace(stakes, age_s=t_s - np.minimum(heard_s, stopped_s), t_s=np.minimum(stakes.t_s, stopped_s))


def vanished(*spells, stopped_s=np.inf):
    now, before = (survey(t_s, spells, stopped_s) for t_s in (NOW_S, NOW_S - GRACE_ROUNDS * 60))
    return np.flatnonzero(find_vanished(now, before, LINKS, NOW_S, 60)).tolist()


@pytest.mark.parametrize("gone", [[OUTSIDE], [0], [100, 101, 124, 125], list(range(240, 264))], ids=str)
def test_a_few_stakes_or_a_row_that_fall_quiet_have_vanished(gone):
    assert vanished((np.isin(ROWS, gone), 600, np.inf)) == gone


@pytest.mark.parametrize(("read_until_s", "gone"), [(NOW_S, []), (600, [OUTSIDE])])
def test_a_stake_that_takes_the_rows_of_its_log_has_not_vanished_though_they_give_it_no_place(read_until_s, gone):
    times_s = np.arange(0, NOW_S, 7200)
    links = staged.readings(lambda _: XY, times_s, np.random.default_rng(2), heard=1)
    rows = links.link_of(np.arange(len(links.t_s)))
    log = FieldReadings(links.t_s, links.a[rows], links.b[rows], links.range_m)
    links = links.without(((log.a == OUTSIDE) | (log.b == OUTSIDE)) & (log.t_s > read_until_s))
    now, before = (survey(t_s, [(ROWS == OUTSIDE, 600, np.inf)]) for t_s in (NOW_S, NOW_S - GRACE_ROUNDS * 60))
    assert np.flatnonzero(find_vanished(now, before, links, NOW_S, 60, log)).tolist() == gone


@pytest.mark.parametrize(
    ("wider_m", "stopped_s", "gone"),
    [(9, np.inf, [INSIDE]), (0, np.inf, [INSIDE, OUTSIDE]), (9, 600, [INSIDE, OUTSIDE])],
)
def test_a_full_log_excuses_a_stake_that_runs_on_and_is_not_usable(wider_m, stopped_s, gone):
    quiet, is_full = [(np.isin(ROWS, [INSIDE, OUTSIDE]), 600, np.inf)], ROWS == OUTSIDE
    times_s = NOW_S, NOW_S - GRACE_ROUNDS * 60
    now, before = (survey(t_s, quiet, np.where(is_full, stopped_s, np.inf)) for t_s in times_s)
    now = replace(now, ellipses=now.ellipses + np.array([0, 0, wider_m, wider_m, 0]))
    assert np.flatnonzero(find_vanished(now, before, LINKS, NOW_S, 60, None, is_full)).tolist() == gone


def test_a_short_silence_and_one_that_has_ended_are_no_hazard():
    assert vanished((ROWS == 5, NOW_S - 400, np.inf), (ROWS == 200, 600, NOW_S - 10)) == []


def test_a_storm_is_no_hazard_even_while_it_is_lifting():
    assert vanished((STORM, 600, np.inf)) == []
    assert vanished((STORM & (ROWS % 2 == 0), 600, NOW_S - 60), (STORM & (ROWS % 2 == 1), 600, np.inf)) == []


@pytest.mark.parametrize("since_s", [300, 900, 6000])
def test_sleep_is_no_hazard_nor_is_a_storm_that_falls_between_two_neighbours_wakes(since_s):
    def dozing(t_s):
        """Each stake wakes once in ten rounds, in a wave from the west, but one in three relays in every round."""
        sleep_s = np.where((ROWS + ROWS // 24) % 3, 600, 60)
        woke_s, last_s = (each_s - (each_s - XY[:, 0] * 1.7) % sleep_s for each_s in (t_s, NOW_S - since_s))
        heard_s = np.where(ROWS == OUTSIDE, 600, np.where(STORM, np.minimum(woke_s, last_s), woke_s))
        return replace(staged.estimates(XY, RNG, t_s), t_s=woke_s, next_s=woke_s + sleep_s, age_s=t_s - heard_s)

    found = find_vanished(dozing(NOW_S), dozing(NOW_S - GRACE_ROUNDS * 60), LINKS, NOW_S, 60, sleep_s=600)
    assert np.flatnonzero(found).tolist() == [OUTSIDE]


def test_a_storm_does_not_hide_a_stake_that_vanished_before_it_or_that_fails_to_return():
    assert vanished((STORM, 6000, np.inf), (ROWS == INSIDE, 600, np.inf)) == [INSIDE]
    assert vanished((STORM, 600, 9000), (ROWS == INSIDE, 600, np.inf)) == [INSIDE]


def test_a_whole_patch_that_stops_running_has_vanished():
    assert vanished(stopped_s=np.where(STORM, 600, np.inf)) == np.flatnonzero(STORM).tolist()


@pytest.mark.parametrize("radius_m", [2, 9000])
def test_the_hazard_lies_around_the_stake_however_wide_its_region_has_grown(radius_m):
    stakes = staged.estimates(XY, RNG, radius_m=np.where(ROWS == OUTSIDE, radius_m, 2))
    (hazard,) = vanished_hazards(stakes, ROWS == OUTSIDE, LINKS, NOW_S, DataSheet())
    point = shapely.Point(XY[OUTSIDE])
    assert (
        hazard.name == f"S{OUTSIDE}" and hazard.area.covers(point.buffer(30)) and point.buffer(80).covers(hazard.area)
    )


def test_a_lost_alarm_counts_unless_its_raiser_is_silent_and_the_stake_is_not():
    stakes = survey(NOW_S, [(np.isin(ROWS, [2, 4, 5]), 600, np.inf)])
    said = [("S0", "S1", "lost"), ("S2", "S3", "lost"), ("S4", "S5", "lost"), ("S6", "S7", "gps")]
    assert stakes.take(reported_lost(stakes, [Standing(0, *alarm) for alarm in said], 60, 90)).ids == ["S1", "S5"]


def test_a_lost_alarm_from_far_off_counts_only_while_the_stake_is_silent():
    stakes = survey(NOW_S, [(ROWS == 21, 600, np.inf)])
    said = [Standing(0, "S0", about, "lost") for about in ("S1", "S20", "S21")]
    assert stakes.take(reported_lost(stakes, said, 60, 90)).ids == ["S1", "S21"]


@pytest.mark.parametrize(("by_m", "reach_m"), [(140, 0), (60, 0), (-120, 9000)])
def test_the_hazard_rides_with_the_ice_when_the_neighbours_are_replanted(by_m, reach_m):
    """Its nearest is, or all within `reach_m`, on day 23. The stake's own velocity is 0.4 m a day too high."""
    apart_m = np.where(ROWS == OUTSIDE, np.inf, np.hypot(*(XY - XY[OUTSIDE]).T))
    moved = np.outer(apart_m <= max(reach_m, apart_m.min()), (by_m, 0))
    past = {day * DAY_S: XY + 0.5 * day * EAST + moved * (day > 23) for day in range(0, 101, 10)}
    for xy in past.values():
        xy[OUTSIDE] = np.nan
    xy = np.where(ROWS[:, None] == OUTSIDE, XY + 90 * EAST, past[t_s := 100 * DAY_S])
    stakes = staged.estimates(xy, RNG, t_s)
    stakes.ellipses[OUTSIDE, 2:4] = 302
    each = {"age_s": t_s, "growth_m_per_s": 3 / DAY_S, "vx": 0.9 / DAY_S, "vy": 0}
    stakes = replace(stakes, **{name: value * (ROWS == OUTSIDE) for name, value in each.items()})
    (hazard,) = vanished_hazards(stakes, ROWS == OUTSIDE, LINKS, t_s, DataSheet(), past)
    assert hazard.area.covers(shapely.Point(XY[OUTSIDE] + 50 * EAST).buffer(30))


def test_one_neighbour_that_was_replanted_does_not_carry_off_a_stake_with_no_place():
    nearest = np.argsort(np.hypot(*(XY - XY[INSIDE]).T))[1]
    xy = XY + np.outer(nearest == ROWS, (240, 0))
    stakes = staged.estimates(xy, RNG, radius_m=np.where(ROWS == INSIDE, 9000, 2))
    (hazard,) = vanished_hazards(stakes, ROWS == INSIDE, LINKS, NOW_S, DataSheet())
    assert hazard.area.covers(shapely.Point(XY[INSIDE]).buffer(30))


def test_an_array_that_has_been_dead_for_a_year_bars_no_ground():
    stakes = staged.estimates(XY, RNG, 365 * DAY_S)
    stakes.ellipses[:, 2:4], stakes.age_s[:] = 1097, 365 * DAY_S
    stakes = replace(stakes, vx=np.zeros(len(XY)), vy=np.zeros(len(XY)))
    assert vanished_hazards(stakes, ROWS >= 0, LINKS, 365 * DAY_S, DataSheet()) == []
