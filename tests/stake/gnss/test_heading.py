"""The mesh keeps the world's heading, though no range holds it."""

import cmath

import numpy as np

from icestake.stake.bp.mode import NOW
from tests.stake.net import Net, grid

STEPS, TURN = 60, 0.03  # of ten rounds each; radians in all


def test_the_mesh_follows_ice_that_turns_without_changing_any_range():
    net = Net(grid()).run(20)
    centre = np.mean(list(net.places.values()))
    for _ in range(STEPS):
        net.places = {name: centre + (z - centre) * cmath.exp(1j * TURN / STEPS) for name, z in net.places.items()}
        net.run(10)
    mesh = np.array([net.stakes[name].belief.modes[0].rows[NOW][0] for name in net.places])
    world = np.array(list(net.places.values()))
    assert abs(cmath.phase(np.vdot(world - centre, mesh - mesh.mean()))) < 0.5 * TURN
    assert all(net.is_open(name) for name in net.places)
