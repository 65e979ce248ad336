"""Twenty stakes fill a slow channel whose frames collide. Half lose their disks, and then the other half."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from benchmarks.refills import run_wipes, wiped_twice
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario
from icestake.world.tables import Stakes


def wiped_in_halves(bandwidth_bps, seed):
    rng, ids, zero = np.random.default_rng(seed), [f"{seed}-{index}" for index in range(20)], np.zeros(20)
    places = (np.arange(5)[:, None] + 1j * np.arange(4)).ravel()
    places = 45 * (places + rng.uniform(-0.3, 0.3, 20) + 1j * rng.uniform(-0.3, 0.3, 20))
    gps = np.isin(np.arange(20), [0, 3, 16, 19])
    stakes = Stakes(ids, places.real, places.imag, zero, gps, zero, zero, zero, [()] * 20)
    settings = {"seed": seed, "radio": {"collisions": True, "bandwidth_bps": bandwidth_bps}}
    return run_wipes("slow", wiped_twice(stakes, settings, ids[::2], ids, 180)).figures


@pytest.mark.parametrize("seed", [6, 11, 107])
def test_no_reading_is_lost(seed):
    figures = wiped_in_halves(500, seed)
    assert figures["readings"] > 100 and figures["lost"] == 0


@pytest.mark.parametrize(("bandwidth_bps", "seed"), [(250, 6), (125, 11), (125, 107)])
def test_where_a_refill_would_not_get_through_few_readings_are_taken_and_none_is_lost(bandwidth_bps, seed):
    figures = wiped_in_halves(bandwidth_bps, seed)
    assert figures["readings"] < 50 and figures["lost"] == 0


@pytest.mark.parametrize(("bandwidth_bps", "seed"), [(125, 71), (125, 72), (250, 68)])
def test_a_dense_crowd_loses_no_reading_to_old_disks_and_a_later_wipe(tmp_path, bandwidth_bps, seed):
    case = Path(__file__).parents[1] / "cases" / f"old-disks-at-{bandwidth_bps}-bps" / "scenario.toml"
    run_sim(load_scenario(case, seed), tmp_path / "run", 1)
    durable = check_runs(tmp_path / "run", central=False).to_json()["promises"]["durable"]
    assert durable["holds"] and durable["acknowledged"] == 0  # their refills would take 36 to 56 rounds


@pytest.mark.parametrize(("case_bps", "bandwidth_bps", "seed"), [(125, 900, 71), (125, 900, 72), (250, 1200, 68)])
def test_nor_does_it_at_the_slowest_rate_at_which_all_of_it_takes_readings(tmp_path, case_bps, bandwidth_bps, seed):
    case = shutil.copytree(Path(__file__).parents[1] / "cases" / f"old-disks-at-{case_bps}-bps", tmp_path / "case")
    text = (case / "scenario.toml").read_text()
    (case / "scenario.toml").write_text(text.replace(f"bandwidth_bps = {case_bps}", f"bandwidth_bps = {bandwidth_bps}"))
    run_sim(load_scenario(case / "scenario.toml", seed), tmp_path / "run", 1)
    durable = check_runs(tmp_path / "run", central=False).to_json()["promises"]["durable"]
    assert durable["holds"] and durable["acknowledged"] > 100
