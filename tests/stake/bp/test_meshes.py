"""Meshes that were founded apart, on ice that moved meanwhile, become one when they meet."""

from pathlib import Path

import numpy as np

from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.surveys.test_stake_in_the_sim import judged, run
from tests.world.support import fault

CASES = Path(__file__).parents[2] / "cases"
ROUND_S = 3600
FAST = {"round_s": ROUND_S, "terrain": {"max_speed_m_per_day": 14.7}}
GPS = {(0, 0), (0, 2), (2, 1), (6, 1), (8, 0), (8, 2)}


def survey(planted_rounds=(0, 0, 0)):
    """A west, a middle and an east part, of three columns each. The outer two are out of each other's range."""
    jitter = np.random.default_rng(0).uniform(-5, 5, (9, 3, 2))
    return [
        {"x": 42 * column + jitter[column, row, 0], "y": 42 * row + jitter[column, row, 1]}
        | {"gps": int((column, row) in GPS), "vx_m_per_day": 14, "planted_s": planted_rounds[column // 3] * ROUND_S}
        for column in range(9)
        for row in range(3)
    ]


def test_two_parts_that_were_planted_days_apart_map_as_one(tmp_path):
    report = run(tmp_path, survey((0, 90, 70)), 115, **FAST)
    assert report.series["open_share"][-5:].min() >= 0.9


def test_a_part_that_restarts_out_of_earshot_of_the_rest_rejoins_it(tmp_path):
    east = fault("crash", 70 * ROUND_S, 5 * ROUND_S, select={"box": [230, -50, 400, 150]})
    middle = fault("crash", 70 * ROUND_S, 25 * ROUND_S, select={"box": [105, -50, 230, 150]})
    report = run(tmp_path, survey(), 120, fault=[east, middle], **FAST)
    assert report.series["open_share"][-5:].min() >= 0.9


def test_halves_that_slid_past_each_other_in_a_partition_regain_their_accuracy(tmp_path):
    slid = judged(load_scenario(CASES / "sliding-halves" / "scenario.toml"), tmp_path)
    assert slid.promises["honest"].holds, slid.text()
    progress("reopens", slid.series["open_share"][-15:].mean() > 0.8, slid.text())
    progress("recovery", slid.promises["recovery"].holds, slid.text())
