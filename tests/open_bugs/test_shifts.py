"""Open bugs that shift many stakes out of their regions together."""

from benchmarks.cases import CASES
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_failure
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_stakes_beyond_a_cliff_stay_in_their_regions(tmp_path, request):
    report = judged(load_scenario(CASES / "cliff" / "scenario.toml", 1739), tmp_path)
    assert not report.scores.misleading.any()
    expect_failure(request, "the upper block keeps the turn of its first image")
    assert report.scores.covered.mean() > 0.99
