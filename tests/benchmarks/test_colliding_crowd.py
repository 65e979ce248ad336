"""While a crowd whose frames collide refills its disks, many stakes rest on three to six links."""

from benchmarks.refills import crowd
from icestake.world.scenario import load_scenario
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_no_stake_misleads(tmp_path):
    report = judged(load_scenario(crowd("collisions", "half", 411, 30).write(tmp_path)), tmp_path / "run")
    assert report.promises["honest"].holds and not report.scores.misleading.any(), report.text()
