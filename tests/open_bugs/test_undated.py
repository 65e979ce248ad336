"""Open bugs of surveys whose time nothing proves."""

from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_survey_whose_receivers_have_no_fix_takes_readings(tmp_path, request):
    plot = Plot(4, 3, lambda z: 0.5 + 0 * z)
    faults = [plot.fault("gps_outage", 0, None, {"all": True})]
    record = judged(plot.scenario(tmp_path, 60, fault=faults), tmp_path / "run").run.record
    assert record.count("estimates")
    expect_failure(request, "a reading waits for a proven time")
    assert record.count("acks")
