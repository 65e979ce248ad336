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

DAYS = 15


def closed_share(track, xy, rng):
    """Of the ground inside the outermost stakes."""
    links = staged.readings(track, np.arange(1, 4 * DAYS + 1) * DAY_S / 4, rng)
    rates, places = link_rates(tame(links, DataSheet()), DAYS * DAY_S), staged.places(track, DAYS * DAY_S, rng)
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
