from dataclasses import replace

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.links.rates import link_rates, tame
from icestake.field.survey import Survey
from icestake.field.zones.stretched import stretched_ground
from icestake.stake.ports import DAY_S, DataSheet
from icestake.world import builtin
from icestake.world.tables import Stakes
from tests.field.support import HOUR_S, write

DAYS = 15


def closed_share(track, xy, rng, days=DAYS, each_day=4):
    """Of the ground inside the outermost stakes."""
    links = staged.readings(track, np.arange(1, each_day * days + 1) * DAY_S / each_day, rng)
    rates, places = link_rates(tame(links, DataSheet()), days * DAY_S), staged.places(track, days * DAY_S, rng)
    ground = stretched_ground(rates, places, np.median(np.hypot(*(track(DAY_S) - xy).T)), staged.RANGE_M)
    hull = shapely.MultiPoint(places).convex_hull
    return hull.intersection(ground).area / hull.area


@pytest.mark.parametrize("seed", [8, 9])
def test_ground_with_a_crevasse_between_every_two_columns_is_not_clear(seed):
    rng = np.random.default_rng(seed)
    xy = staged.grid(16, 12, rng)
    velocity = np.outer(0.1 * ((xy[:, 0] + 22.5) // 45), (1, 0))
    assert closed_share(lambda t_s: xy + velocity * t_s / DAY_S, xy, rng) > 0.98


@pytest.mark.parametrize(("speed", "opening"), [(0, 0), (0.5, 0), (3, 0), (0.5, 0.2)])
def test_a_valley_stays_clear_though_it_shears_or_has_one_crevasse(speed, opening):
    rng = np.random.default_rng(3)
    xy = staged.grid(16, 16, rng)
    assert closed_share(staged.Flow(xy, speed, opening), xy, rng) == 0


def test_the_map_leaves_such_ground_out(tmp_path):
    rng = np.random.default_rng(8)
    xy, zeros, round_s = staged.grid(16, 8, rng), np.zeros(128), DAY_S / 4
    velocity = np.outer(0.1 * ((np.minimum(xy[:, 0], 300) + 22.5) // 45), (1, 0))
    stakes = Stakes([f"S{row}" for row in range(128)], *xy.T, zeros, zeros == 0, *velocity.T, zeros, [()] * 128)
    times_s = np.arange(4 * DAYS) * round_s

    def track(t_s):
        return xy + velocity * t_s / DAY_S

    published = [staged.estimates(track(t_s), rng, t_s) for t_s in times_s + round_s / 2]
    plan = builtin.Survey(stakes, {"duration_s": DAYS * DAY_S, "round_s": round_s})
    run = staged.write_run(tmp_path, plan, published, staged.readings(track, times_s, rng))
    clear = Survey([run]).at().ground([]).clear
    assert not clear.intersects(shapely.box(50, 50, 200, 250)) and clear.covers(shapely.box(500, 50, 650, 250))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("days", [3, 4, 5])
def test_a_young_field_of_crevasses_shows_in_its_links_together_and_calm_ice_does_not(seed, days):
    rng = np.random.default_rng(seed)
    xy = staged.grid(16, 12, rng, 0.1)
    velocity = np.outer(0.05 * ((xy[:, 0] + 22.5) // 45), (1, 0))
    assert closed_share(lambda t_s: xy + velocity * t_s / DAY_S, xy, rng, days, 12) > 0.95
    assert closed_share(lambda _: xy, xy, rng, days, 12) == 0


@pytest.mark.parametrize("closes", [False, True])
def test_a_field_that_has_stopped_opening_is_barred_until_it_closes(tmp_path, closes):
    xy = staged.grid(8, 8, np.random.default_rng(8), 0.1)

    def track(hour):
        width_m = np.interp(hour / 24, (0, 20, 30, 50), (0, 1.2, 1.2, 0 if closes else 1.2))
        return xy + np.outer(width_m * ((xy[:, 0] + 22.5) // 45), (1, 0))

    clear, inside = Survey([write(tmp_path, track, 24 * 55, 6)]).at().ground([]).clear, shapely.box(50, 50, 250, 250)
    assert clear.covers(inside) if closes else not clear.intersects(inside)


def test_a_slow_margin_that_spreads_is_barred_beside_a_fast_stream(tmp_path):
    """By 5 cm a day in each link, which is under 5% of the stream's speed."""
    xy = staged.grid(8, 20, rng := np.random.default_rng(8), 0.1)
    xy[:, 1] += 200 * (is_fast := xy[:, 1] > 340)
    m_per_day = np.where(is_fast, 2.5, 0.05 * ((xy[:, 0] + 22.5) // 45))
    run = write(tmp_path, track := lambda hour: xy + np.outer(m_per_day * hour / 24, (1, 0)), 24 * 8, 4)
    last = staged.estimates(track(191), rng, 191 * HOUR_S)
    staged.write_estimates(run, "moving", replace(last, vx=m_per_day / DAY_S))
    assert shapely.contains_xy(Survey([run]).at().ground([]).clear, 170, (150, 800)).tolist() == [False, True]
