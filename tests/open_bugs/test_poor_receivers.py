"""Receivers that are as poor as the worst of five glacier stations, among stakes that are told the default."""

from icestake.world.settings import REALISTIC
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

POOR = {"sigma_m": 2.8, "wander_sigma_m": 2.8, "shared_sigma_m": 0.3}
TOLD = {"gps": {"sigma_m": 0.5} | REALISTIC["gps"]}


def test_regions_hold_though_all_receivers_scatter_by_4_m(tmp_path, request):
    def holds(seed):
        scenario = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6, seed=seed).scenario(
            tmp_path, 180, gps=POOR, datasheet=TOLD
        )
        return judged(scenario, tmp_path / str(seed)).promises["honest"].holds

    expect_failure(request, "stakes take the receivers' errors from the data sheet, and do not measure them")
    assert all(map(holds, range(1, 9)))
