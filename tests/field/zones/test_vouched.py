from dataclasses import replace

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.ground import Ground
from icestake.field.zones.vouched import APRON_M, find_zones
from icestake.stake.ports import DataSheet, RadioSheet

LOST_M = 9000.0
SHEET = DataSheet()


def zones_of(xy, rng, radius_m=2.0, mute=None, sheet=SHEET, change=lambda stakes: stakes):
    stakes = change(staged.estimates(xy, rng, radius_m=radius_m))
    return find_zones(stakes, staged.readings(lambda _: xy, np.zeros(1), rng, 0.9, mute=mute), 0, 60, sheet)


@pytest.mark.parametrize("layout", ["uneven grid", "at random", "sparse"])
@pytest.mark.parametrize("trouble", ["scattered wide", "scattered lost", "lost patch"])
def test_unusable_stakes_lie_outside_and_the_rest_is_clear(layout, trouble):
    rng = np.random.default_rng(1)
    xy = staged.grid(45, 45, rng, step_m=62 if layout == "sparse" else 45)
    if layout == "at random":
        xy = rng.uniform(0, 2025, xy.shape)
    bad = np.hypot(*(xy - 900).T) < 450 if "patch" in trouble else rng.random(len(xy)) < 0.2
    zones = zones_of(xy, rng, np.where(bad, 8 if "wide" in trouble else LOST_M, 2))
    outside, unusable, clear_share = staged.zone_scores(zones.clear, xy, ~bad)
    assert zones.clear.is_valid
    assert unusable > 100 and outside >= 0.99 * unusable
    assert clear_share >= 0.9


@pytest.mark.parametrize(("jitter", "patch"), [(0.2, False), (0.35, True)])
def test_stakes_that_were_never_heard_leave_their_gaps_uncertain(jitter, patch):
    rng = np.random.default_rng(2)
    xy = staged.grid(45, 45, rng, jitter)
    bad = np.hypot(*(xy - 900).T) < 300 if patch else rng.random(len(xy)) < 0.08
    zones = zones_of(xy, rng, np.where(bad, LOST_M, 2), mute=bad)
    outside, unusable, clear_share = staged.zone_scores(zones.clear, xy, ~bad)
    assert zones.unplaced == unusable
    assert outside >= 0.99 * unusable and clear_share >= 0.9


def test_both_lobes_of_an_ambiguous_stake_are_uncertain():
    rng = np.random.default_rng(3)
    xy, image = staged.grid(10, 10, rng, 0.1), np.array([[292.0, 292.0]])
    zones = zones_of(xy, rng, change=lambda stakes: staged.mirrored(stakes, np.array([22]), image))
    assert not shapely.intersects_xy(zones.clear, *np.vstack([xy[22], image]).T).any()
    assert shapely.intersects_xy(zones.clear, *np.delete(xy, 22, axis=0).T).all()


def test_ground_under_a_silent_stake_is_uncertain_even_while_it_is_usable():
    rng = np.random.default_rng(4)
    xy = staged.grid(10, 10, rng)
    silent = np.arange(100) >= 50
    zones = zones_of(xy, rng, change=lambda stakes: replace(stakes, age_s=silent * 3600.0))
    assert np.array_equal(shapely.intersects_xy(zones.clear, *xy.T), ~silent)


def test_ground_without_stakes_is_uncertain_however_far_radios_carry():
    rng = np.random.default_rng(5)
    xy = staged.grid(25, 25, rng)
    xy = xy[np.hypot(*(xy - 540).T) > 110]
    zones = zones_of(xy, rng, sheet=DataSheet(radio=RadioSheet(range_m=400)))
    assert not zones.clear.intersects(shapely.Point(540, 540).buffer(60))
    assert shapely.MultiPoint(xy).convex_hull.buffer(APRON_M + 4).contains(zones.clear)
    box = (-1000.0, -1000.0, 3000.0, 3000.0)
    assert shapely.area(Ground(0, None, box, zones.clear).uncertain).sum() + zones.clear.area == pytest.approx(4000**2)


@pytest.mark.parametrize("count", [1, 2, 12])
def test_a_straight_row_vouches_for_a_lane(count):
    xy = np.column_stack([60.0 * np.arange(count), np.zeros(count)])
    zones = zones_of(xy, np.random.default_rng(6), radius_m=1e-9)
    assert len(zones.clear.geoms) == 1
    assert zones.clear.bounds == pytest.approx((-APRON_M, -APRON_M, xy[-1, 0] + APRON_M, APRON_M), abs=0.01)


def test_nothing_is_clear_without_a_usable_stake():
    rng = np.random.default_rng(7)
    assert zones_of(staged.grid(5, 5, rng), rng, radius_m=5.1).clear.is_empty
