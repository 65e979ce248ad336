"""A stake that is sure of its place skips work, and takes it up again at once when there is news."""

import numpy as np
import pytest

from icestake.stake.bootstrap import anchors, local_frame
from icestake.stake.bootstrap.path_lengths import PX, ROAD, V
from icestake.stake.bootstrap.resection import has_news
from icestake.stake.gnss.beacons import PATH, TAG, TIME, VARIANCE, VX, X
from icestake.stake.ports import address
from icestake.stake.publish import slack
from icestake.stake.radio.neighbours import RANGE
from tests.stake.net import MODEL, ROUND_S, Net, grid, reach_m

MIDDLE, SIDE = "2,2", 6


def young_sheet() -> Net:
    return Net(grid(SIDE), gps=("0,0", "0,5", "5,0", "5,5")).run(30)


def counted(monkeypatch, module, name: str) -> list:
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *args: calls.append(args) or function(*args))
    return calls


def test_firm_stakes_seldom_resect_or_rebuild_and_stay_open(monkeypatch):
    net = young_sheet()
    resections, builds = counted(monkeypatch, anchors, "resect"), counted(monkeypatch, local_frame, "build_patch")
    net.run(40)
    assert len(resections) < 3 * SIDE**2 and len(builds) < SIDE**2
    assert all(map(net.is_open, net.places))


def test_a_firm_stake_resects_in_the_wake_in_which_a_fix_jumps():
    own = young_sheet().stakes[MIDDLE].anchors
    before = own.images[0]
    own.beacons.table[:, X] += 3.0
    own.beacons.changed = True
    assert own.update(30 * ROUND_S) and own.images[0].mean - before.mean == pytest.approx(3.0, abs=0.5)


@pytest.mark.parametrize(
    ("of_fix", "column", "value", "is_news"),
    [
        (True, X, 0.21, False),
        (True, X, 2.01, True),
        (True, VARIANCE, 25.0, True),
        (True, TAG, 8, True),
        (True, PATH, np.inf, True),
        (False, PX, 0.2, False),
        (False, PX, 2.0, True),
        (False, V, 0.1, True),
        (False, ROAD, np.inf, True),
    ],
)
def test_a_fix_that_continues_its_track_is_no_news(of_fix, column, value, is_news):
    old_table, old_baselines = np.zeros((1, 10)), np.zeros((1, 8))
    old_table[0, [VX, VARIANCE, TAG]], old_baselines[0, V] = (1e-5, 0.5, 7), 1.0
    table, baselines = old_table.copy(), old_baselines.copy()
    table[0, [X, TIME]] = 0.01, 1000.0
    (table if of_fix else baselines)[0, column] = value
    assert has_news(table, baselines, old_table, old_baselines, 1000.0, MODEL.bound_m_per_s) == is_news


def test_an_assessment_stands_for_a_few_rounds_and_no_longer_once_links_jump():
    net = young_sheet().run(12)
    ages_s = [output.estimate.age_s for output in net.outputs[MIDDLE][-12:]]
    assert 0 < max(ages_s) < 4 * ROUND_S
    while net.estimate(MIDDLE).age_s:
        net.run(1)
    before_m, neighbours = reach_m(net.estimate(MIDDLE)), net.stakes[MIDDLE].neighbours
    for name in ("1,1", "1,2", "1,3"):
        neighbours.table[neighbours.peers[address(name)].slot, RANGE] -= 4.0
    carried_m = before_m + 2 * MODEL.bound_m_per_s * ROUND_S
    assert net.run(1).estimate(MIDDLE).age_s == 0 and reach_m(net.estimate(MIDDLE)) > carried_m
    bias_m2 = slack.bias_m(MODEL) ** 2  # a fixed allowance, in quadrature, and most of a reach so short
    assert reach_m(net.estimate(MIDDLE)) ** 2 - bias_m2 > 1.1**2 * (before_m**2 - bias_m2) and net.covered(MIDDLE)
