import numpy as np
import pytest
import shapely
from scipy.sparse.csgraph import dijkstra

from benchmarks import staged
from icestake.field.ground import Ground, Hazard
from icestake.field.routing import route
from icestake.field.routing.route import NoRouteError

FIELD = shapely.box(0, 0, 1000, 400)
WALL = shapely.box(480, -10, 520, 300)


def find_route(clear, crevasses, *ends, **options):
    ground = Ground(0, None, FIELD.bounds, clear, [Hazard("crevasse", "crevasse 1", area) for area in crevasses])
    return route.find_route(ground, *ends, **options)


def test_open_ground_is_crossed_in_a_straight_line():
    assert list(find_route(FIELD, [], (20, 20), (900, 300)).coords) == [(20, 20), (900, 300)]


@pytest.mark.parametrize("margin_m", [0, 5, 30])
def test_a_route_keeps_its_margin_from_a_crevasse(margin_m):
    way = find_route(FIELD, [WALL], (100, 100), (900, 100), margin_m)
    assert margin_m <= way.distance(WALL) < 1.05 * margin_m + 0.1
    assert way.distance(FIELD.boundary) >= margin_m


@pytest.mark.parametrize("seed", range(5))
def test_no_way_among_all_corners_is_shorter(seed):
    rng = np.random.default_rng(seed)
    centres = shapely.points(rng.uniform((100, 0), (900, 400), (45, 2)))
    ground = FIELD.difference(shapely.union_all(shapely.buffer(centres, rng.uniform(5, 40, 45), quad_segs=1)))
    way = find_route(ground, [], (10, 200), (990, 180), margin_m=0)
    xy = np.vstack([(10, 200), (990, 180), shapely.get_coordinates(ground)])
    legs = shapely.linestrings(np.stack(np.broadcast_arrays(xy[:, None], xy[None]), axis=2))
    roomy = ground.buffer(1e-6)
    shapely.prepare(roomy)
    shortest_m = dijkstra(shapely.length(legs) * shapely.covers(roomy, legs), indices=0)[1]
    assert ground.covers(way)
    assert way.length == pytest.approx(shortest_m, abs=0.2)


def test_a_way_among_thousands_of_holes_is_nearly_straight():
    rng = np.random.default_rng(9)
    holes = shapely.buffer(shapely.points(np.add(staged.grid(110, 20, rng), (100, 0))), 4, quad_segs=2)
    ground = shapely.box(0, 0, 5200, 850).difference(shapely.union_all(holes))
    way = find_route(ground, [], (20, 300), (5180, 500))
    assert ground.covers(way) and way.distance(ground.boundary) >= 5
    assert way.length <= 1.005 * np.hypot(5160, 200)


def test_an_end_inside_the_margin_steps_out_of_it():
    way = find_route(FIELD, [], (1, 200), (999, 200))
    assert way.length == pytest.approx(998)


@pytest.mark.parametrize(
    ("clear", "hazards", "start", "cause"),
    [
        (FIELD, [], (-30, 100), "start is on uncertain ground, 30 m"),
        (FIELD, [WALL], (500, 100), "start is on or beside a crevasse"),
        (FIELD, [WALL.buffer(120)], (100, 100), "crevasse separates"),
        (FIELD.difference(WALL.buffer(120)), [], (100, 100), "uncertain ground separates"),
        (FIELD.difference(WALL.buffer(94)), [], (100, 100), "too narrow for a 5 m margin"),
        (shapely.MultiPolygon(), [], (100, 100), "no ground is clear"),
    ],
)
def test_no_route_says_why(clear, hazards, start, cause):
    with pytest.raises(NoRouteError, match=cause):
        find_route(clear, hazards, start, (900, 100))
