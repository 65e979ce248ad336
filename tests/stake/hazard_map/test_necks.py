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
BRIDGING = [(175, -5), (175, 145)]


def shown_ground(folder, bridging, faults=()):
    """Each half has its own receivers. But for the `bridging` stakes, three links join them, and none is ever dead."""
    jitter = np.random.default_rng(1).uniform(-4, 4, (9, 2))
    block = np.array([(45 * column + 10, 45 * row + 5) for column in range(3) for row in range(3)]) + jitter
    west = np.vstack([block, [(140, 10), (140, 90)]])
    places = np.vstack([west, (351, 140) - west, *bridging]).tolist()
    stakes = [{"x": x, "y": y, "gps": int(row % 11 in (0, 2, 6, 8) and row < 22)} for row, (x, y) in enumerate(places)]
    keys = {"power": {}, "radio": {"outage_share": 0}, "handheld": [{"id": "team", "x": 100, "y": 45, "at_s": 6600}]}
    run_sim(load_scenario(write(folder, stakes, {}, duration_s=8400, fault=list(faults), **keys)), folder / "run", 1)
    shown = shapely.union_all([shapely.from_wkb(row["clear"]) for row in handheld_rows([folder / "run"])])
    if not all(shown.contains(shapely.Point(x, 70)) for x in (70, 280)):
        pytest.fail("the halves themselves must be shown")
    return shown


def test_a_handheld_shows_no_way_through_a_neck_but_one_through_a_wider_joint(tmp_path_factory):
    assert not shown_ground(tmp_path_factory.mktemp("neck"), []).intersects(WAIST)
    assert shown_ground(tmp_path_factory.mktemp("joint"), BRIDGING).intersects(WAIST)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each end counts a dead stake that was not its peer")
def test_a_handheld_shows_no_way_through_a_neck_that_deaths_have_just_left(tmp_path):
    death = {"kind": "crash", "start_s": 3600, "select": {"ids": ["s22", "s23"]}}
    assert not shown_ground(tmp_path, BRIDGING, [death]).intersects(WAIST)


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
