"""A fault of all radios ends. The ranges jump alike once more, and that is neither a new fault nor a move."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.open_bugs.marks import broken, expect_every_promise
from tests.stake.plots import Plot
from tests.stake.surveys.test_awkward_ground import CASES

EVERYONE = {"all": True}


@pytest.mark.parametrize(
    ("first", "rounds", "restart"),
    [(30, 35, None), (30, 24, None), (0, 35, None), (30, 35, 40)],
    ids=["after its vote", "within its vote", "from the start", "across a restart"],
)
def test_the_ground_opens_again(tmp_path, first, rounds, restart):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    faults = [plot.fault("range_error", first, rounds, EVERYONE, extra_m=1.5)]
    faults += [plot.fault("crash", restart, 3, EVERYONE)] if restart else []
    run_sim(plot.scenario(tmp_path, first + rounds + 60, fault=faults), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.promises["honest"].holds, report.text()
    assert "moved" not in report.run.record.table("alarms")["kind"].to_pylist()
    progress("reopens", report.scores.usable[-1].mean() >= 0.8, report.scores.usable[-1].mean())


def test_the_survey_recovers_in_time(tmp_path):
    plot = Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6, seed=72)
    fault = plot.fault("range_error", 40, 30, EVERYONE, extra_m=-2)
    run_sim(plot.scenario(tmp_path, 135, fault=[fault]), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    expect_every_promise(broken(report), report.text())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the end of an unseen fault is stored as a fault")
def test_a_restart_clears_radios_that_were_wrong_from_the_start_and_came_right(tmp_path):
    run_sim(load_scenario(CASES / "right-before-a-restart" / "scenario.toml"), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).scores.usable[-1].mean() >= 0.9
