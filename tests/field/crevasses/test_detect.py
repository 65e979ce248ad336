import numpy as np
import pytest
import shapely
from scipy.interpolate import RegularGridInterpolator

from benchmarks import staged
from benchmarks.staged_seasons import HEARD
from icestake.stake.ports import DAY_S
from icestake.stake.radio.link import RANGE_AGAIN_S


def search(track, days, rng):
    return staged.search(track, staged.readings(track, np.arange(1, 4 * days + 1) * DAY_S / 4, rng), days * DAY_S, rng)


def moving(xy, velocity):
    return lambda t_s: xy + velocity * t_s / DAY_S


@pytest.mark.parametrize("onset_day", [0, 50])
@pytest.mark.parametrize("seed", range(3))
def test_two_centimetres_a_day_is_found_within_ten_days(seed, onset_day):
    rng = np.random.default_rng(seed)
    flow = staged.Flow(staged.grid(25, 25, rng), 0.4, 0.02, onset_day, angle=rng.uniform(-1, 1))
    found = search(flow, onset_day + 10, rng)
    assert staged.on_line(found, flow.line_at((onset_day + 10) * DAY_S)).any()


@pytest.mark.parametrize("seed", range(4))
def test_flow_that_bends_strongly_but_smoothly_does_not_hide_a_slow_crevasse(seed):
    rng = np.random.default_rng(seed)
    xy = staged.grid(16, 16, rng)
    velocity = np.outer(0.6 * np.sin(xy[:, 0] / 220) * np.cos(xy[:, 1] / 260), (1, 0))
    flow = staged.Flow(xy, 0, 0.02, 0, 350, 0.3, velocity=velocity)
    assert staged.on_line(search(flow, 15, rng), flow.line_at(15 * DAY_S)).tolist() == [True]


def test_shear_alone_raises_few_alarms():
    rngs = map(np.random.default_rng, range(10))
    assert sum(len(search(staged.Flow(staged.grid(25, 25, rng)), 20, rng)) for rng in rngs) <= 2


@pytest.mark.parametrize("motion", [(-0.1, 0), (0, 0.3)], ids=["closing", "sliding"])
def test_a_line_that_does_not_open_is_no_crevasse(motion):
    rng = np.random.default_rng(1)
    xy = staged.grid(16, 16, rng)
    assert search(moving(xy, np.outer(xy[:, 0] > 340, motion)), 10, rng) == []


def test_one_creeping_stake_is_no_crevasse():
    rng = np.random.default_rng(2)
    xy = staged.grid(16, 16, rng)
    assert search(moving(xy, np.outer(np.arange(len(xy)) == 120, (0.3, 0.1))), 10, rng) == []


def test_parallel_crevasses_stay_apart_with_their_own_rates():
    rng = np.random.default_rng(3)
    xy = staged.grid(20, 14, rng)
    speed = 0.1 * (xy[:, 0] > 337) + 0.05 * (xy[:, 0] > 517)
    found = search(moving(xy, np.outer(speed, (1, 0))), 20, rng)
    assert [crevasse.m_per_day.value for crevasse in found] == pytest.approx([0.1, 0.05], rel=0.15)
    for crevasse, x in zip(found, (337, 517), strict=True):
        assert crevasse.hazard.covers(shapely.LineString([(x, 0), (x, 585)]))


def test_a_curved_crevasse_is_one_line():
    rng = np.random.default_rng(4)
    xy = staged.grid(20, 24, rng)
    outward = xy - (-300, 520)
    radius_m = np.hypot(*outward.T)[:, None]
    (crevasse,) = search(moving(xy, 0.1 * (radius_m > 800) * outward / radius_m), 15, rng)
    assert crevasse.line.length > 1000
    arc = shapely.Point(-300, 520).buffer(800).exterior.intersection(shapely.MultiPoint(xy).convex_hull)
    assert crevasse.hazard.covers(arc)


def test_a_crevasse_across_a_handful_of_stakes_is_found():
    rng = np.random.default_rng(5)
    xy = staged.grid(6, 3, rng, 0.1)
    (crevasse,) = search(moving(xy, np.outer(xy[:, 0] > 112, (0.1, 0))), 10, rng)
    assert crevasse.m_per_day.low <= 0.1 <= crevasse.m_per_day.high


@pytest.mark.parametrize("seed", range(3))
def test_bands_of_stretching_ice_are_no_crevasses_and_do_not_hide_one(seed):
    """Velocities are drawn on a 100 m grid, as a satellite's are, and vary by 2 cm/day from cell to cell."""
    rng = np.random.default_rng(seed)
    xy = staged.grid(18, 18, rng)
    cells = RegularGridInterpolator([np.arange(-100, 1000, 100)] * 2, rng.normal(0, 0.02, (11, 11, 2)), "cubic")
    assert search(staged.Flow(xy, velocity=cells(xy)), 30, rng) == []
    flow = staged.Flow(xy, opening_m_per_day=0.15, length_m=400, velocity=cells(xy))
    assert staged.on_line(search(flow, 30, rng), flow.line_at(30 * DAY_S)).tolist() == [True]


@pytest.mark.parametrize(("step_m", "found"), [(0.3, 0), (2.0, 1)])
def test_a_jerk_of_the_ice_is_a_crevasse_only_if_it_leaves_a_wide_gap(step_m, found):
    rng = np.random.default_rng(6)
    xy = staged.grid(14, 14, rng)

    def track(t_s):
        return xy + np.outer(xy[:, 0] > 292, (step_m, 0)) * np.clip((t_s - 4000) / 2400, 0, 1)

    assert len(staged.search(track, staged.readings(track, np.arange(0, 12_000, 300), rng), 12_000, rng)) == found


def test_daily_means_show_a_slow_crevasse_as_well_as_their_results_do():
    rng = np.random.default_rng(7)
    flow = staged.Flow(staged.grid(20, 20, rng), 0.3, 0.02)
    results = staged.readings(flow, np.arange(1, 8 * 12 + 1) * DAY_S / 8, rng, wild=0)
    (single,), (mean,) = (
        staged.search(flow, links, 12 * DAY_S, rng) for links in (results, staged.daily_means(results))
    )
    assert mean.m_per_day == pytest.approx(single.m_per_day, abs=0.003)


@pytest.mark.parametrize(("length_m", "m_per_day"), [(100, 0.2), (200, 0.3)])
@pytest.mark.parametrize("seed", range(3))
def test_a_short_fast_crevasse_is_not_taken_for_rough_flow(seed, length_m, m_per_day):
    rng = np.random.default_rng(seed)
    flow = staged.Flow(staged.grid(14, 14, rng), 0.2, m_per_day, length_m=length_m, angle=rng.uniform(-1.5, 1.5))
    line = flow.line_at(20 * DAY_S)
    strips = shapely.union_all([crevasse.hazard for crevasse in search(flow, 20, rng)])
    assert line.intersection(strips).length > 0.9 * line.length


def test_a_short_slow_crevasse_is_found_within_ten_days():
    """From the daily means of as many results as stakes take."""
    for rng in map(np.random.default_rng, range(10)):
        flow = staged.Flow(staged.grid(16, 16, rng), 0.4, 0.02, length_m=150)
        results = staged.readings(flow, np.arange(RANGE_AGAIN_S, 10 * DAY_S + 1, RANGE_AGAIN_S), rng, HEARD)
        found = staged.search(flow, staged.daily_means(results), 10 * DAY_S, rng)
        assert staged.on_line(found, flow.line_at(10 * DAY_S)).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is closed as stretching ice, but not listed")
def test_a_field_of_crevasses_is_found():
    rng = np.random.default_rng(8)
    xy = staged.grid(16, 12, rng)
    assert search(moving(xy, np.outer(0.1 * ((xy[:, 0] + 22.5) // 45), (1, 0))), 15, rng)
