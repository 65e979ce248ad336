"""A crowd's hubs must pay for every answer, so their listeners must not ask for more than they can give."""

from benchmarks import sharing
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario


def test_a_calm_crowd_whose_answers_have_a_cost_does_not_take_its_hubs_for_cut(tmp_path):
    """Checks that fed on their own failures raised `cut` about 200 times, and took several times the exchanges."""
    run_sim(load_scenario(sharing.made("crowd", 2).write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert all(each.holds for each in report.promises.values()), report.text()
    assert report.run.record.table("alarms")["kind"].to_pylist().count("cut") <= 20
    assert report.scores.usable[20:40].mean() > 0.9
