"""Each doubt is named, and counted once."""

import math

import numpy as np
import pytest

from icestake.stake.bootstrap.resection import SEED
from icestake.stake.bp.error_budget import ErrorBudget
from icestake.stake.core.particles import as_gaussian
from tests.stake.net import Net, grid, reach_m


def test_the_terms_that_a_stake_names_add_up_to_its_variance_and_its_growth():
    net = Net(grid())
    assert net.run(1).stakes["1,1"].explain() == ("no place", {})
    stake = net.run(29).stakes["1,1"]
    basis, terms = stake.explain()
    assert basis == "mesh" and terms["bias"] > 1.0
    named_m = math.hypot(*(terms.get(name, 0.0) for name in ErrorBudget._fields))
    assert named_m == pytest.approx(math.sqrt(stake.belief.modes[0].world.v), abs=0.005)
    net.silenced.add("1,1")
    before_m = reach_m(net.run(2).estimate("1,1"))
    grown_m = reach_m(net.run(600).estimate("1,1")) - before_m
    assert stake.explain().error_budget_m["silence"] == pytest.approx(grown_m, abs=0.02) and grown_m > 0.1


def test_a_thin_sheet_decides_by_variances_with_faults_and_seeds_its_particles_without():
    net = Net(grid(8, 62.0), gps=("1,1", "1,6", "6,1", "6,6", "3,4")).run(25)
    clouds = [each.anchors.clouds for each in net.stakes.values() if each.anchors.count > 3]
    shares = [as_gaussian(each[SEED]).v / as_gaussian(each[0]).v for each in clouds]
    assert len(shares) > 30 and np.median(shares) < 0.7


def test_beyond_the_anchors_the_lever_grows_with_the_particles():
    net = Net(grid(7), gps=("0,0", "0,2", "2,0", "2,2", "1,1")).run(30)
    among, beyond = (net.stakes[name].belief.modes[0].budget for name in ("1,2", "6,6"))
    assert among.lever == 0.0 and beyond.lever > 3.0 * beyond.particles
