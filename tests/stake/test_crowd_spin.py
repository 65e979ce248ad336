"""A crowd whose one-way links twist it must not spin ahead of its anchors."""

import numpy as np

from benchmarks.refills import crowd
from icestake.engines.sim import run_sim
from icestake.stake.mode import NOW
from icestake.stake.stake import Stake
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario


def test_a_crowds_mesh_hardly_turns(tmp_path):
    drawn, stakes = crowd("fast", "none", 13, 30), {}
    scenario = load_scenario(Survey(drawn.stakes, drawn.settings | {"duration_s": 3600}).write(tmp_path))

    def make(config, *rest):
        stakes[config.id] = Stake(config, *rest)
        return stakes[config.id]

    run_sim(scenario, tmp_path / "run", 1, make_stake=make)
    mesh = np.array([stakes[name].belief.modes[0].rows[NOW][0] for name in scenario.stakes.ids])
    truth = scenario.stakes.xy @ (1, 1j)
    assert abs(np.angle(np.vdot(truth - truth.mean(), mesh - mesh.mean()))) < 0.05
