"""A crowd whose one-way links twist it must not spin ahead of its anchors."""

import numpy as np
import pytest

from benchmarks.refills import crowd
from benchmarks.trial import run_trial
from icestake.engines.sim import run_sim
from icestake.stake.mode import NOW
from icestake.stake.stake import Stake
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario


def twisted(rounds: int) -> Survey:
    drawn = crowd("fast", "none", 13, 30)
    return Survey(drawn.stakes, drawn.settings | {"duration_s": 60 * rounds})


@pytest.mark.parametrize("rounds", [80, 170])
def test_a_twisted_crowd_stays_honest_and_within_a_metre(rounds):
    trial = run_trial("crowd", twisted(rounds))
    assert not trial.broken and trial.check["measures"]["final"]["median_error_m"] < 1.0


@pytest.fixture(scope="module")
def turn_rad(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("crowd")
    scenario, stakes = load_scenario(twisted(60).write(tmp_path)), {}

    def make(config, *rest):
        stakes[config.id] = Stake(config, *rest)
        return stakes[config.id]

    run_sim(scenario, tmp_path / "run", 1, make_stake=make)
    mesh = np.array([stakes[name].belief.modes[0].rows[NOW][0] for name in scenario.stakes.ids])
    truth = scenario.stakes.xy @ (1, 1j)
    return abs(np.angle(np.vdot(truth - truth.mean(), mesh - mesh.mean())))


def test_a_crowds_mesh_hardly_turns(turn_rad):
    assert turn_rad < 0.05
