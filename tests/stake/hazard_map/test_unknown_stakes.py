"""Whole stakes, among which stands one that the map's words say nothing of."""

import random

import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.handhelds import read_handhelds
from icestake.world.scenario import load_scenario
from tests.world.support import write

PLACE = 66, 64


def clear_rounds(folder, rounds, faults, planted=0):
    """Those in which a handheld shows the ground of the last stake, s16, as clear."""
    stakes = [
        {"x": n % 4 * 45 + n % 3, "y": n // 4 * 45 - n % 5, "gps": int(n in (0, 3, 6, 12, 15)), "planted_s": 0}
        for n in range(16)
    ]
    stakes.append({"x": PLACE[0], "y": PLACE[1], "gps": 0, "planted_s": 60 * planted})
    keys = {"handheld": [{"id": "team", "x": 25, "y": 25}], "gps": {"sigma_m": 0.1, "bias_sigma_m": 0.05}}
    run_sim(load_scenario(write(folder, stakes, {}, duration_s=60 * rounds, fault=faults, **keys)), folder / "run", 1)
    rows = read_handhelds([folder / "run"])["team"]
    return {row["t_s"] // 60 for row in rows if shapely.intersects_xy(shapely.from_wkb(row["clear"]), *PLACE)}


@pytest.mark.parametrize(("can_range", "closed"), [(True, range(103, 106)), (False, range(107, 140))])
def test_the_ground_of_a_stake_that_is_planted_on_the_map_closes(tmp_path, can_range, closed):
    outage = {
        "kind": "ranging_outage",
        "start_s": 0,
        "duration_s": 1 if can_range else 9000,
        "select": {"ids": ["s16"]},
    }
    clear = clear_rounds(tmp_path, 140, [outage], planted=100)
    assert 99 in clear and clear.isdisjoint(closed)


def test_the_ground_of_a_new_stake_closes_as_soon_as_check_asks(tmp_path):
    assert 99 in clear_rounds(tmp_path, 110, [], planted=100)
    judged = check_runs(tmp_path / "run", central=False).handhelds
    assert judged["safe"] and judged["awaiting_news"]


def test_stakes_that_restart_draw_no_ground_over_a_neighbour_that_has_fallen_silent(tmp_path):
    silence = {"kind": "silence", "start_s": 149 * 60, "select": {"ids": ["s16"]}}
    restart = {"kind": "crash", "start_s": 150 * 60, "duration_s": 60, "select": {"all": True}}
    clear = clear_rounds(tmp_path, 220, [silence, restart])
    assert 148 in clear and max(clear) < 155


def test_an_unusable_stake_that_could_pay_for_no_word_is_not_on_clear_ground(tmp_path):
    """It is s6, and its link to s11 is dead."""
    dice, receivers = random.Random(14), {(0, 0), (0, 4), (2, 0), (1, 2), (4, 0), (4, 4)}
    stakes = [
        {"x": 45 * i + dice.uniform(-5, 5), "y": 45 * j + dice.uniform(-5, 5), "gps": int((i, j) in receivers)}
        for i in range(5)
        for j in range(5)
    ]
    keys = {"handheld": [{"id": "team", "x": 25, "y": 65, "at_s": 4800}], "gps": {"sigma_m": 0.1, "bias_sigma_m": 0.05}}
    run_sim(load_scenario(write(tmp_path, stakes, {}, duration_s=6000, seed=14, **keys)), tmp_path / "run", 1)
    judged = check_runs(tmp_path / "run", central=False).handhelds
    assert judged["stake_rounds"] and judged["safe"]
