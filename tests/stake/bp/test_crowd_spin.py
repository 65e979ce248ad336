"""A crowd whose one-way links twist it must not spin ahead of its tie points."""

from pathlib import Path

import numpy as np
import pytest

from benchmarks.refills import crowd
from benchmarks.trial import run_trial
from icestake.engines.sim import run_sim
from icestake.stake.bp.mode import NOW
from icestake.stake.radio.neighbours import CORE
from icestake.stake.stake import Stake
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario


def twisted(rounds: int, seed: int = 13) -> Survey:
    drawn = crowd("fast", "none", seed, 30)
    return Survey(drawn.stakes, drawn.settings | {"duration_s": 60 * rounds})


@pytest.mark.parametrize("rounds", [80, 170])
def test_a_twisted_crowd_stays_honest_and_within_a_metre(rounds):
    trial = run_trial("crowd", twisted(rounds))
    assert not trial.broken and trial.check["measures"]["final"]["median_error_m"] < 1.0


def run(survey: Survey, folder: Path) -> tuple[list[Stake], float]:
    """The stakes at the end, and how far their mesh has turned."""
    scenario, stakes = load_scenario(survey.write(folder)), {}

    def make(config, *rest):
        stakes[config.id] = Stake(config, *rest)
        return stakes[config.id]

    run_sim(scenario, folder / "run", 1, make_stake=make)
    mesh = np.array([stakes[name].belief.modes[0].rows[NOW][0] for name in scenario.stakes.ids])
    truth = scenario.stakes.xy @ (1, 1j)
    return list(stakes.values()), abs(np.angle(np.vdot(truth - truth.mean(), mesh - mesh.mean())))


def test_a_crowds_mesh_hardly_turns(tmp_path):
    assert run(twisted(60), tmp_path)[1] < 0.05


def test_gps_stakes_at_the_fringe_and_stakes_that_mute_a_peer_stay_out_of_the_core(tmp_path):
    """Three stakes of this backbone take themselves to be behind a neck. In the core, they turned it by 0.067 rad."""
    stakes, turn_rad = run(twisted(100, seed=11), tmp_path)
    assert turn_rad < 0.04
    assert [stake.belief.flags & CORE for stake in stakes if stake.anchors.receiver] == [0] * 6
    assert sum(stake.belief.flags & CORE == CORE for stake in stakes) >= 12


def test_stakes_that_rejoin_a_backbone_do_not_fling_it_ahead_of_its_tie_points():
    drawn = crowd("plain", "half", 61, 30)
    settings = drawn.settings | {"duration_s": 60 * 75, "fault": drawn.settings["fault"][:1]}
    assert not run_trial("crowd", Survey(drawn.stakes, settings)).broken
