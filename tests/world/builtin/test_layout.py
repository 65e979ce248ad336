import numpy as np
import pytest
from scipy.spatial import cKDTree

from icestake.world.builtin import Layout, lay
from icestake.world.builtin.sites import fill, neighbour_counts
from icestake.world.builtin.valley import Valley


def links(xy):
    pairs = cKDTree(xy).query_pairs(90, output_type="ndarray")
    pairs = pairs[np.lexsort(pairs.T)]
    return pairs, np.hypot(*(xy[pairs[:, 0]] - xy[pairs[:, 1]]).T)


def velocity(stakes):
    return np.column_stack([stakes.vx_m_per_day, stakes.vy_m_per_day])


def test_a_seed_gives_one_layout_and_another_seed_another():
    first, again, other = (lay(Layout(300, seed=seed, clusters=(50,), ridge=30)) for seed in (5, 5, 6))
    assert np.array_equal(first.xy, again.xy) and first.groups == again.groups
    assert not np.allclose(first.xy, other.xy, rtol=0, atol=10)


@pytest.mark.parametrize("pattern", ["spread", "random", "bunched", "tracks"])
def test_counts_are_totals(pattern):
    layout = Layout(900, 13, gps_pattern=pattern, clusters=(80, 60), ridge=50, spur=40, late_gps_s=600, storm=100)
    stakes = lay(layout)
    assert (len(set(stakes.ids)), stakes.gps.sum()) == (900, 13)
    sizes = {name: stakes.in_group(name).sum() for name in ("cluster", "ridge", "spur", "late_gps", "storm")}
    assert sizes == {"cluster": 140, "ridge": 50, "spur": 40, "late_gps": 2, "storm": 100}


@pytest.mark.parametrize("neighbours", [6, 8, 20])
def test_mean_neighbours_is_as_asked(neighbours):
    xy = lay(Layout(1000, neighbours=neighbours)).xy
    assert neighbour_counts(xy, xy, 90).mean() == pytest.approx(neighbours, abs=0.02)


def test_bunched_gps_leaves_most_of_the_glacier_far_from_it():
    def farthest_m(pattern):
        stakes = lay(Layout(2000, 8, gps_pattern=pattern))
        return cKDTree(stakes.xy[stakes.gps]).query(stakes.xy)[0].max()

    assert farthest_m("bunched") > 3 * farthest_m("spread")


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("group", "size"), [("ridge", 300), ("spur", 300), ("ridge", 62), ("spur", 60)])
def test_the_mirror_image_has_the_same_links_and_ranges(group, size, seed):
    stakes = lay(Layout(1500, 8, seed, ridge=size, spur=size))
    xy = stakes.xy + velocity(stakes) * 0.2
    part = stakes.in_group(group)
    on_axis = xy[part & stakes.gps] if group == "ridge" else xy[stakes.in_group("neck")]
    along = (on_axis[-1] - on_axis[0]) / np.hypot(*(on_axis[-1] - on_axis[0]))
    normal = np.array([-along[1], along[0]])
    off_axis_m = (xy - on_axis[0]) @ normal * part
    mirror = xy - 2 * off_axis_m[:, None] * normal

    (pairs, ranges_m), (mirror_pairs, mirror_ranges_m) = links(xy), links(mirror)
    assert np.array_equal(pairs, mirror_pairs)
    assert np.abs(ranges_m - mirror_ranges_m).max() < 0.003  # positions are rounded to millimetres
    assert np.median(np.abs(off_axis_m[part])) > 50
    assert 2 * np.abs(off_axis_m).max() < 1000  # so the image is inside the survey box
    assert part[pairs].sum(axis=1).tolist().count(1) >= (8 if group == "spur" else 0)


def test_ice_shears_smoothly():
    stakes = lay(Layout(20_000, speed_m_per_day=14))
    speed = np.hypot(*velocity(stakes).T)
    assert 13.99 < speed.max() <= 14 and speed.min() < 1
    (a, b), lengths_m = (found.T for found in links(stakes.xy))
    strain_per_day = np.hypot(*(velocity(stakes)[a] - velocity(stakes)[b]).T) / lengths_m
    assert 0.02 < strain_per_day.max() < 0.1


def test_ice_flows_downhill_everywhere():
    valley = Valley.draw(6.5, np.random.default_rng(1))
    points_m = 2400 * fill(valley.outline(), 5000, np.random.default_rng(2), jitter=0.5)
    later_m = points_m + valley.flow(points_m, 2400)
    assert (valley.surface_m(later_m, 2400) < valley.surface_m(points_m, 2400)).all()


def test_a_crevasse_opens_at_its_rate():
    stakes = lay(Layout(800, speed_m_per_day=0, crevasse_m_per_day=0.1))
    (a, b), lengths_m = (found.T for found in links(stakes.xy))
    rate = ((stakes.xy[b] - stakes.xy[a]) * (velocity(stakes)[b] - velocity(stakes)[a])).sum(axis=1) / lengths_m
    assert 0.095 < rate.max() <= 0.1
    flanks = stakes.in_group("crevasse")
    assert (flanks[a] & flanks[b])[rate > 0.05].all()


def test_traverses_are_narrow_and_planted_in_walking_order():
    stakes = lay(Layout(600, traverses=True, planting_s=7200))
    assert neighbour_counts(stakes.xy, stakes.xy, 90).mean() < 9
    assert (stakes.planted_s.min(), stakes.planted_s.max()) == (0, 7200)
    a, b = links(stakes.xy)[0].T
    assert np.median(np.abs(stakes.planted_s[a] - stakes.planted_s[b])) < 60


def test_an_impossible_layout_is_refused():
    with pytest.raises(ValueError, match="leaves -100 stakes"):
        lay(Layout(200, ridge=300))
