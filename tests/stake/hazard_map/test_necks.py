"""Necks between districts on batteries, which a handheld must close with no file from the office."""

import numpy as np
import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.record.handhelds import handheld_rows
from icestake.stake.hazard_map.necks import narrow_links
from icestake.world.scenario import load_scenario
from tests.world.support import write

WAIST = shapely.LineString([(175.5, -99), (175.5, 199)])


@pytest.mark.parametrize("dies", [False, True])
def test_a_handheld_shows_no_way_through_a_neck_that_deaths_have_left(tmp_path, dies):
    """Each half has its own receivers. Without the last two stakes, three links join them."""
    jitter = np.random.default_rng(1).uniform(-4, 4, (9, 2))
    block = np.array([(45 * column + 10, 45 * row + 5) for column in range(3) for row in range(3)]) + jitter
    west = np.vstack([block, [(140, 10), (140, 90)]])
    places = np.vstack([west, (351, 140) - west, [(175, -5), (175, 145)]]).tolist()
    stakes = [{"x": x, "y": y, "gps": int(row % 11 in (0, 2, 6, 8) and row < 22)} for row, (x, y) in enumerate(places)]
    death = {"kind": "crash", "start_s": 3600, "select": {"ids": ["s22", "s23"]}}
    keys = {"power": {}, "fault": [death] * dies, "handheld": [{"id": "team", "x": 100, "y": 45, "at_s": 6600}]}
    run_sim(load_scenario(write(tmp_path, stakes, {}, duration_s=8400, **keys)), tmp_path / "run", 1)
    shown = [shapely.from_wkb(row["clear"]) for row in handheld_rows([tmp_path / "run"])]
    assert all(any(each.contains(shapely.Point(x, 70)) for each in shown) for x in (70, 280))
    assert any(each.intersects(WAIST) for each in shown) != dies


def districts(joint):
    """Stakes 0 to 5 all share links, and so do 10 to 15. Stake 0 has the lists of its peers."""
    pairs = {(a + n, b + n) for a in range(6) for b in range(a) for n in (0, 10)} | set(joint)
    links = {tag: {a + b - tag for a, b in pairs if tag in (a, b)} for pair in pairs for tag in pair}
    return {tag: links[tag] for tag in {0} | links[0]}


@pytest.mark.parametrize(
    ("joint", "absent", "narrow"),
    [
        ([(0, 10), (0, 11), (1, 11)], set(), {10, 11}),
        ([(0, 10), (0, 11), (1, 11), (2, 12)], set(), set()),
        ([(0, 10), (0, 11), (1, 11), (2, 12)], {2}, {10, 11}),
        ([(0, 20), (1, 20)], set(), set()),  # a lone stake ranges its two links often
    ],
)
def test_a_link_is_narrow_if_under_four_chains_of_living_stakes_join_its_ends(joint, absent, narrow):
    assert narrow_links(0, districts(joint), absent) == narrow


def test_a_list_that_was_never_heard_makes_no_neck():
    lists = districts([(0, 10), (0, 11), (1, 11), (2, 12)])
    del lists[10]
    assert not narrow_links(0, lists, set())
