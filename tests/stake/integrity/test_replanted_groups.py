"""A group that is replanted while it is off keeps most of its links."""

import pytest

from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_replanted_group_does_not_take_its_old_place_back_while_its_links_vote(tmp_path, seed):
    """Rounds this long have bytes enough to bring the old baselines back before the vote is over."""
    plot = Plot(7, 5, lambda z: 0.2 + 0 * z, round_s=21600, bound=0.6, seed=seed)
    fault = plot.fault("move", 40, 2, plot.select(abs(plot.places) < 100), by_m=[-11, 0])
    scores = judged(plot.scenario(tmp_path, 55, fault=[fault]), tmp_path / "run").scores
    assert scores.covered[42:].mean(axis=1).min() >= 0.9
    assert scores.misleading[42:].sum(axis=1).max() <= 1
