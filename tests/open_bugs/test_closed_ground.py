"""Open bugs that close sound ground."""

from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_ground_far_from_its_receivers_keeps_its_place_at_90_percent_loss(tmp_path, request):
    plot = Plot(12, 4, lambda z: 0 * z, receivers=6, among=lambda z: z.real < -60)
    fault = plot.fault("loss", 50, None, {"all": True}, loss=0.9)
    scores = judged(plot.scenario(tmp_path, 130, fault=[fault]), tmp_path / "run").scores
    assert scores.reach_m[49].max() < 90
    expect_failure(request, "so little news of a receiver passes for none")
    assert scores.reach_m[50:].max() < 90
