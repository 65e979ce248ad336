"""Old surveys lose disks, in the sim engine. `benchmarks.piles` has them at full length."""

from pathlib import Path

from benchmarks.piles import pile
from benchmarks.refills import run_wipes
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.office.surveys import icestake
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

CASES = Path(__file__).parents[2] / "cases"


def test_a_pile_on_fast_ice_outlives_two_wipes_and_the_map_reopens():
    trial = run_wipes("pile", pile(1.5, 0.02, 1, 25.0))
    assert not trial.broken, trial.breaches()
    assert trial.figures["readings"] > 300 and trial.figures["fullest %"] < 40
    assert trial.figures["all"] < 35
    progress("reopens in 20 rounds", trial.figures["rounds to reopen"] <= 20, trial.figures)


def test_stakes_that_have_drifted_apart_keep_their_readings_through_wipes_days_apart(tmp_path):
    run_sim(load_scenario(CASES / "drifted-apart" / "scenario.toml"), tmp_path, 1)
    durable = check_runs(tmp_path, central=False).to_json()["promises"]["durable"]
    assert durable["holds"] and durable["exempt"] == 0


def test_a_dead_stakes_readings_outlast_a_wipe_of_its_neighbour_three_hours_later(tmp_path):
    plot = Plot(4, 3, lambda z: 0.5 + 0 * z)
    dead, wiped = plot.select([4]), plot.select([5])
    faults = [plot.fault("crash", 40, None, dead, disk="empty"), plot.fault("crash", 215, 1, wiped, disk="empty")]
    report = judged(plot.scenario(tmp_path, 220, fault=faults), tmp_path / "run")
    assert any({row["a"], row["b"]} == {"s4", "s5"} for row in report.run.record.table("acks").to_pylist())
    assert report.promises["durable"].holds and not report.promises["durable"].figures["exempt"]


def test_a_lost_stakes_readings_outlast_a_wipe_of_all_within_two_hops_three_hours_later(tmp_path):
    plot = Plot(10, 3, lambda z: 0.5 + 0 * z)
    by_x = plot.places.real.argsort().tolist()
    dead, wiped = plot.select(by_x[:1]), plot.select(by_x[1:21])
    faults = [plot.fault("crash", 40, None, dead, disk="empty"), plot.fault("crash", 220, 1, wiped, disk="empty")]
    report = judged(plot.scenario(tmp_path, 225, fault=faults), tmp_path / "run")
    acks = report.run.record.table("acks").to_pylist()
    own = {row["reading"] for row in acks if f"s{by_x[0]}" in (row["a"], row["b"])}
    icestake("readings", tmp_path / "run", "--out", listing := tmp_path / "readings.csv")
    assert own and all(each in listing.read_text() for each in own)
