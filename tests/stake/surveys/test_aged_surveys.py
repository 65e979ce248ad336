"""Old surveys lose disks, in the sim engine. `benchmarks.piles` has them at full length."""

from pathlib import Path

from benchmarks.piles import pile
from benchmarks.refills import run_wipes
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_failure

CASES = Path(__file__).parents[2] / "cases"


def test_a_pile_on_fast_ice_outlives_two_wipes_and_the_map_reopens(request):
    trial = run_wipes("pile", pile(1.5, 0.02, 1, 25.0))
    assert not trial.broken, trial.breaches()
    assert trial.figures["readings"] > 300 and trial.figures["fullest %"] < 40
    assert trial.figures["all"] < 35
    expect_failure(request, "beside two blocked links, rival accounts close half of the stakes again for ten rounds")
    assert trial.figures["rounds to reopen"] <= 20


def test_stakes_that_have_drifted_apart_keep_their_readings_through_wipes_days_apart(tmp_path):
    run_sim(load_scenario(CASES / "drifted-apart" / "scenario.toml"), tmp_path, 1)
    durable = check_runs(tmp_path, central=False).to_json()["promises"]["durable"]
    assert durable["holds"] and durable["exempt"] == 0
