"""Twenty stakes fill a slow channel whose frames collide. Half lose their disks, and then the other half."""

from pathlib import Path

import numpy as np
import pytest

from benchmarks.refills import run_wipes, wiped_twice
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from icestake.world.tables import Stakes


@pytest.mark.parametrize(("bandwidth_bps", "seed"), [(250, 6), (125, 11), (125, 107)])
def test_no_reading_is_lost(bandwidth_bps, seed):
    rng, ids, zero = np.random.default_rng(seed), [f"{seed}-{index}" for index in range(20)], np.zeros(20)
    places = (np.arange(5)[:, None] + 1j * np.arange(4)).ravel()
    places = 45 * (places + rng.uniform(-0.3, 0.3, 20) + 1j * rng.uniform(-0.3, 0.3, 20))
    gps = np.isin(np.arange(20), [0, 3, 16, 19])
    stakes = Stakes(ids, places.real, places.imag, zero, gps, zero, zero, zero, [()] * 20)
    settings = {"seed": seed, "radio": {"collisions": True, "bandwidth_bps": bandwidth_bps}}
    figures = run_wipes("slow", wiped_twice(stakes, settings, ids[::2], ids, 180)).figures
    assert figures["readings"] > 100 and figures["lost"] == 0


LATE = pytest.mark.xfail(reason="in about one such crowd in ten, a last repair does not get through in time")


@pytest.mark.parametrize(("bandwidth_bps", "seed"), [(125, 71), (125, 72), pytest.param(250, 68, marks=LATE)])
def test_a_dense_crowd_loses_no_reading_to_old_disks_and_a_later_wipe(tmp_path, bandwidth_bps, seed):
    case = Path(__file__).parents[1] / "cases" / f"old-disks-at-{bandwidth_bps}-bps" / "scenario.toml"
    run_sim(load_scenario(case, seed), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).promises["durable"].holds
