"""A gap that regions can hold is left to the mesh, so neither bank loses its places."""

import pytest

from icestake.stake.stake import Stake
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.office.surveys import gap, grid
from tests.stake.surveys.test_stake_in_the_sim import judged


@pytest.mark.parametrize(
    "seed", [3, 11, 2], ids=["a third of a stake's links break", "two break beside two silent ones", "a quarter close"]
)
def test_a_gap_of_2_m_that_carries_receivers_along_leaves_stakes_their_places(tmp_path, monkeypatch, seed):
    restarted = set()
    monkeypatch.setattr(Stake, "_begin_again", lambda stake, *_: restarted.add(stake.address))
    path = grid(tmp_path, 8, 4, (0, 4, 7, 24, 28, 31), [8], duration_s=13200, seed=seed, fault=[gap(10800, 5)])
    report = judged(load_scenario(path), tmp_path / "run")
    assert not restarted and report.scores.covered[200:].all()
    progress("stays usable", (least := report.scores.usable[180:].mean(axis=1).min()) > 0.75, least)
