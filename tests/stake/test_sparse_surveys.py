"""Layouts of six neighbours a stake on which a tenth of the stakes were once wrong together."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize(
    ("seed", "rounds"),
    [
        pytest.param(68, 16, id="one of the first two vectors comes through a fold"),
        pytest.param(51, 75, id="a blocked path to a GPS stake bends the first mesh"),
    ],
)
def test_a_bad_start_leaves_the_regions_honest(tmp_path, seed, rounds):
    run_sim(load_scenario(survey(Layout(600, 6, seed, neighbours=6), rounds).write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds, report.text()
