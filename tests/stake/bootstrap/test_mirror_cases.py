"""Surveys that once settled on a wrong side, and stayed sure of it."""

import numpy as np

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin.scenarios import BUILT_IN, Survey
from icestake.world.scenario import load_scenario
from icestake.world.tables import Stakes


def test_a_kink_near_one_end_of_a_long_strip_stays_within_its_lobes(tmp_path):
    """Short NLOS paths bend this strip by 80 mrad, where that hardly changes the distance between its receivers."""
    whole = BUILT_IN["ridge"](2000)
    rows = np.flatnonzero(whole.stakes.in_group("ridge"))
    stakes, zero = whole.stakes, np.zeros(len(rows))
    columns = (
        each[rows] for each in (stakes.x, stakes.y, stakes.z, stakes.gps, stakes.vx_m_per_day, stakes.vy_m_per_day)
    )
    strip = Stakes([stakes.ids[row] for row in rows], *columns, zero, [()] * len(rows))
    run_sim(load_scenario(Survey(strip, whole.settings | {"duration_s": 3600}).write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds, report.text()
    assert (report.scores.reach_m[-1] < 1000).mean() > 0.9  # lobes, not the discs that come before them


def test_a_spur_is_not_turned_out_of_its_lobes_by_baselines_that_swing_on_a_loose_joint(tmp_path):
    plan = BUILT_IN["ridge-small"](9006)
    run_sim(
        load_scenario(Survey(plan.stakes, plan.settings | {"duration_s": 960}).write(tmp_path)), tmp_path / "run", 1
    )
    assert check_runs(tmp_path / "run", central=False).scores.covered.mean(axis=1).min() >= 0.9
