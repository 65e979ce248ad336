import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.crevasses import find_crevasses
from icestake.field.rates import link_rates, tame
from icestake.stake.ports import DAY_S, DataSheet


def search(track, days, rng):
    links = staged.readings(track, np.arange(1, 4 * days + 1) * DAY_S / 4, rng)
    rates = link_rates(tame(links, DataSheet()), days * DAY_S)
    return find_crevasses(rates, staged.estimates(track(days * DAY_S), rng), staged.RANGE_M)


def moving(xy, velocity):
    return lambda t_s: xy + velocity * t_s / DAY_S


@pytest.mark.parametrize("onset_day", [0, 50])
@pytest.mark.parametrize("seed", range(3))
def test_two_centimetres_a_day_is_found_within_ten_days(seed, onset_day):
    rng = np.random.default_rng(seed)
    flow = staged.Flow(staged.grid(25, 25, rng), 0.4, 0.02, onset_day, angle=rng.uniform(-1, 1))
    found = search(flow, onset_day + 10, rng)
    assert staged.on_line(found, flow.line_at((onset_day + 10) * DAY_S)).any()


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
    assert [crevasse.m_per_day for crevasse in found] == pytest.approx([0.1, 0.05], rel=0.15)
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
    assert crevasse.low <= 0.1 <= crevasse.high
