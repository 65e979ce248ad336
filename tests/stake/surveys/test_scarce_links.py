"""On a very scarce radio, the bytes of a refill decide how many links a stake may have."""

from benchmarks.cases import CASES
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_failure
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_close_survey_on_800_bytes_an_hour_is_honest_and_a_third_open(tmp_path, request):
    report = judged(load_scenario(CASES / "scarce-and-close" / "scenario.toml"), tmp_path)
    assert report.holds, report.text()
    expect_failure(request, "on six links each, one draw in four is less open")
    assert report.to_json()["measures"]["open_share"] >= 0.35
