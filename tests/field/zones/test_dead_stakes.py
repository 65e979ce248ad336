"""A stake that vanishes bars a wide disc, and then only its place if the links round it have held."""

import numpy as np
import pyarrow as pa
import pytest
import shapely

from benchmarks import staged
from icestake.field.survey import Survey
from icestake.record.tables import SCHEMAS, part_path, write_part
from tests.field.support import HOUR_S, write

XY = staged.grid(7, 7, np.random.default_rng(3), 0.2)
DEAD, EAST = 24, np.array([1.0, 0.0])
DIES_H = 96


def bars(folder, track, hours, runs=lambda hour: True, dead=DEAD):
    """The dead stake's at each of these hours, and where its ice is then."""
    lives = np.arange(len(XY)) != dead
    run = write(folder, track, hours[-1], runs=lambda hour: runs(hour) & (lives | (hour < DIES_H)))
    for moment in Survey([run]).moments([hour * HOUR_S for hour in hours]):
        ground, place = moment.ground([]), shapely.Point(flowed(moment.t_s / HOUR_S)[dead])
        yield next(each.area for each in ground.of_kind("vanished") if each.name == f"S{dead}"), place, ground


def flowed(hour):
    return XY + EAST * hour / 24


def test_a_tenth_of_the_stakes_dead_leave_four_fifths_of_the_ground_clear_at_the_seasons_end(tmp_path):
    rng = np.random.default_rng(1)
    xy = staged.grid(14, 14, rng)
    lives = rng.permutation(len(xy)) >= len(xy) // 10
    run = write(tmp_path, lambda hour: xy + np.array([hour / 60, 0]), 120 * 24, 12, lambda hour: lives | (hour < 240))
    before, after = (moment.ground().clear.area for moment in Survey([run]).moments([9 * 86400, 119.8 * 86400]))
    assert before > 100_000
    assert after > before * 0.8


def test_dead_stakes_stay_well_inside_their_bars_on_ice_that_shears_for_a_season(tmp_path):
    rng = np.random.default_rng(2)
    flow, lives = staged.Flow(staged.grid(14, 14, rng), 0.5), rng.permutation(196) >= 19
    run = write(tmp_path, lambda hour: flow(hour * HOUR_S), 120 * 24, 12, lambda hour: lives | (hour < 240))
    clear = Survey([run]).at().ground([]).clear
    assert clear.area > 50_000 and shapely.distance(clear, shapely.points(flow(2880 * HOUR_S)[~lives])).min() > 10


def test_only_a_small_disc_stays_closed_once_the_links_round_it_have_held(tmp_path):
    for area, place, ground in bars(tmp_path, flowed, [120, 960]):
        assert area.contains(place.buffer(6)) and area.area < 800
        assert ground.clear.contains(place.buffer(30).exterior)


@pytest.mark.parametrize("width_m", [0.7, 1, 3])
def test_the_wide_bar_stays_if_a_gap_opened_as_the_stake_went(tmp_path, width_m):
    """Its readings are daily means, as a real stake's are."""

    def track(hour):
        return flowed(hour) + np.outer(width_m * (XY[:, 0] > XY[DEAD, 0]) * (hour >= DIES_H), EAST)

    lives = np.arange(len(XY)) != DEAD
    run = write(tmp_path, track, 240, runs=lambda hour: lives | (hour < DIES_H), means=staged.daily_means)
    ground = Survey([run]).at().ground([])
    assert ground.of_kind("vanished")[0].area.contains(shapely.Point(track(240)[DEAD]).buffer(30))
    assert ground.clear.area > 20_000


def test_the_wide_bar_stays_where_no_link_has_been_read_since(tmp_path):
    is_near = np.hypot(*(XY - XY[DEAD]).T) < 70
    ((area, place, _),) = bars(tmp_path, flowed, [240], lambda hour: ~is_near | (hour < DIES_H))
    assert area.contains(place.buffer(30))


def test_at_the_surveys_edge_the_side_that_no_links_go_round_stays_barred(tmp_path):
    ((area, place, ground),) = bars(tmp_path, flowed, [240], dead=3)
    assert area.contains(shapely.Point(place.x - 30, place.y))
    assert ground.clear.contains(shapely.Point(place.x + 35, place.y))


@pytest.mark.parametrize("back_m", [6, 14])
def test_a_dead_stake_stays_in_its_bar_though_a_crew_sets_all_others_back_twice(tmp_path, back_m):
    ((area, place, _),) = bars(
        tmp_path, lambda hour: flowed(hour) - EAST * back_m * np.digitize(hour, (300, 600)), [960]
    )
    assert area.contains(place.buffer(10))


@pytest.mark.parametrize("dead", [DEAD, 3], ids=["inland", "at the edge"])
def test_the_cut_alarms_about_a_dead_stake_bar_no_ground_that_its_neighbours_links_go_round(tmp_path, dead):
    run = write(tmp_path, flowed, 240, runs=lambda hour: (np.arange(len(XY)) != dead) | (hour < DIES_H))
    peers = [f"S{row}" for row in np.flatnonzero(np.hypot(*(XY - XY[dead]).T) < 90) if row != dead]
    cut = {"t_s": (DIES_H + 1) * HOUR_S, "about": f"S{dead}", "kind": "cut", "raised": True}
    alarms = pa.Table.from_pylist([cut | {"stake": peer} for peer in peers], SCHEMAS["alarms"])
    write_part(part_path(run, "alarms", "cuts"), alarms)
    for moment in Survey([run]).moments([(DIES_H + 2) * HOUR_S, 240 * HOUR_S]):
        inland = shapely.Point(flowed(moment.t_s / HOUR_S)[dead] + 45 * EAST)
        assert (clear := moment.ground().clear).area > 20_000
        assert clear.contains(inland) == (moment.t_s == 240 * HOUR_S)


def clear_beside_cuts(folder, dead, hour, torn=()):
    """Of the ground 55 to 70 m from a dead stake, the share that its peers' alarms leave. No link is read again."""
    lives, apart_m = np.arange(len(XY)) != dead, np.hypot(*(XY - XY[dead]).T)
    run = write(
        folder,
        flowed,
        hour,
        runs=lambda then: lives | (then < DIES_H),
        means=lambda links: links.without(links.t_s > DIES_H * HOUR_S),
    )
    place = shapely.Point(flowed(hour)[dead])
    ring = place.buffer(70).difference(place.buffer(55))
    without_m2 = Survey([run]).at(hour * HOUR_S).ground([]).clear.intersection(ring).area
    pairs = [*((row, dead) for row in np.flatnonzero(lives & (apart_m < 90))), *torn]
    cut = {"t_s": (DIES_H + 1) * HOUR_S, "kind": "cut", "raised": True}
    alarms = pa.Table.from_pylist([cut | {"stake": f"S{a}", "about": f"S{b}"} for a, b in pairs], SCHEMAS["alarms"])
    write_part(part_path(run, "alarms", "cuts"), alarms)
    return Survey([run]).at(hour * HOUR_S).ground([]).clear.intersection(ring).area / without_m2


def test_those_alarms_bar_no_more_than_a_lone_death_once_the_watched_links_round_it_have_had_time_to_tell(tmp_path):
    assert clear_beside_cuts(tmp_path, DEAD, DIES_H + 64) > 0.9


@pytest.mark.parametrize(
    ("dead", "hours", "torn"),
    [(DEAD, 50, ()), (3, 64, ()), (DEAD, 64, [(a, b) for a in range(24) for b in range(25, 49)])],
    ids=["too soon", "at the edge", "its peers are cut off from each other"],
)
def test_they_bar_all_their_links_where_a_gap_could_run_on_unseen(tmp_path, dead, hours, torn):
    assert clear_beside_cuts(tmp_path, dead, DIES_H + hours, torn) < 0.5
