"""A crowd whose frames collide, restarted with nearly every disk kept."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.reader import Record
from tests.draws import progress
from tests.stake.plots import SPACING_M, Plot

BACK = 48  # the round


@pytest.mark.parametrize("wiped", [0, 1])
@pytest.mark.parametrize("seed", range(2))
def test_a_restart_that_loses_one_disk_at_most_reopens_a_crowd_within_50_rounds(tmp_path, seed, wiped):
    plot = Plot(8, 7, lambda z: 0.5 + 0 * z, receivers=6, seed=seed)
    plot.places *= 20 / SPACING_M
    faults = [plot.fault("crash", BACK - 3, 3, plot.select(slice(wiped, None)))]
    faults += [plot.fault("crash", BACK - 3, 3, plot.select([0]), disk="empty")] * wiped
    run_sim(plot.scenario(tmp_path, BACK + 50, radio={"collisions": True}, fault=faults), tmp_path / "run", 1)
    usable = Record(tmp_path / "run").snapshot(60.0 * (BACK + 50)).usable.mean()
    progress("reopens", usable > 0.9, usable)
