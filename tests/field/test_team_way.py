"""A team is followed along a way that comes back on itself."""

import cmath

import numpy as np
import pytest
import shapely

from icestake.field.ground import Ground, Hazard
from icestake.field.routing.cuts import cuts_of
from icestake.field.team_way import TeamWay

BASE, LEG_M = complex(426_000.3, 5_150_000.7), 300.0


class Drive:
    """Out to a stop and back on the same track, with a fix that wanders."""

    def __init__(self, seed):
        self.rng = np.random.default_rng(seed)
        self.out = cmath.rect(1, self.rng.uniform(0, 7))
        self.line = shapely.LineString([self.xy(0), self.xy(LEG_M), self.xy(0)])
        self.way = TeamWay(self.line)

    def xy(self, along_m, off=0j):
        return (at := BASE + self.out * along_m + off).real, at.imag

    def left_m(self, from_m, to_m):
        """At each place on the way there."""
        for along_m in np.linspace(from_m, to_m, int(abs(to_m - from_m) / 2) + 1):
            self.way.follow(*self.xy(along_m, complex(*self.rng.normal(0, 0.7, 2))))
            yield along_m, self.way.ahead.length


@pytest.mark.parametrize("seed", range(12))
def test_the_way_is_watched_all_the_way_out_and_back(seed):
    drive = Drive(seed)
    assert all(left_m == pytest.approx(2 * LEG_M - at_m, abs=5) for at_m, left_m in drive.left_m(0, LEG_M))
    back = list(drive.left_m(LEG_M, 0))
    assert all(left_m == pytest.approx(at_m, abs=5) for at_m, left_m in back if at_m < LEG_M - 15)


@pytest.mark.parametrize("seed", range(6))
def test_a_turn_that_was_cut_short_is_watched_again_if_the_team_goes_back_to_it(seed):
    drive = Drive(seed)
    list(drive.left_m(0, LEG_M - 30))
    assert list(drive.left_m(LEG_M - 30, LEG_M - 70))[-1][1] == pytest.approx(LEG_M - 70, abs=5)
    list(drive.left_m(LEG_M - 70, LEG_M - 40))
    assert drive.way.ahead.distance(shapely.Point(drive.xy(LEG_M))) < 0.01


@pytest.mark.parametrize("seed", range(12))
def test_a_hazard_is_met_on_the_first_pass(seed):
    drive = Drive(seed)
    moulin = Hazard("hazard", "moulin", shapely.Point(drive.xy(110)).buffer(10, quad_segs=64))
    ground = Ground(0.0, None, (all_ice := drive.line.buffer(100)).bounds, all_ice, [moulin], all_ice)
    assert drive.way.look(ground).clear_m == pytest.approx(100, abs=0.1)
    assert cuts_of(drive.line, ground)[0].along_m == pytest.approx(100, abs=0.1)
