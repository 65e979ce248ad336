"""Open bugs that close sound ground."""

from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.horizon import Horizon
from tests.open_bugs.marks import expect_failure
from tests.stake.net import MODEL, ROUND_S
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_handheld_keeps_a_horizon_on_a_snowmobile_at_25_km_an_hour(request):
    """It shows no ground beyond that."""
    horizon = Horizon(MODEL)
    for number in range(30):
        horizon.advance(number * ROUND_S)
    assert horizon.cells > 0
    for number in range(30, 60):
        horizon.move(25_000 / 60 / Grid(MODEL).cell_m)
        horizon.advance(number * ROUND_S)
    expect_failure(request, "it moves faster than its lease spreads")
    assert horizon.cells > 0


def test_ground_far_from_its_receivers_keeps_its_place_at_90_percent_loss(tmp_path, request):
    plot = Plot(12, 4, lambda z: 0 * z, receivers=6, among=lambda z: z.real < -60)
    fault = plot.fault("loss", 50, None, {"all": True}, loss=0.9)
    scores = judged(plot.scenario(tmp_path, 130, fault=[fault]), tmp_path / "run").scores
    assert scores.reach_m[49].max() < 90
    expect_failure(request, "so little news of a receiver passes for none")
    assert scores.reach_m[50:].max() < 90
