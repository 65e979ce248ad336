"""A last row holds on ice that is faster than its bound from the first day."""

import math

import pytest

from icestake.stake.ports import DAY_S, Ellipse, Estimate
from icestake.stake.publish.headroom import Headroom
from tests.stake.net import MODEL, Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

TOLD = {"terrain": {"max_speed_m_per_day": 3.0}}


@pytest.mark.parametrize(("kind", "rounds"), [("crash", None), ("pause", 40)])
def test_regions_hold_of_stakes_that_are_switched_off_before_the_fixes_have_shown_fast_ice(tmp_path, kind, rounds):
    plot = Plot(6, 4, lambda z: 14 + 0 * z, round_s=300, bound=28, receivers=6)
    off = plot.fault(kind, 18, rounds, plot.select(plot.places.real > 0))
    report = judged(plot.scenario(tmp_path, 110, fault=[off], datasheet=TOLD), tmp_path / "run")
    assert not report.scores.misleading.any() and report.promises["widening"].holds
    assert report.scores.covered.mean(axis=1).min() >= 0.9


def test_rows_grow_by_the_stated_bound_once_the_fixes_have_confirmed_it():
    net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2"))
    early, late = (net.run(rounds).estimate("1,1") for rounds in (20, 460))
    assert early.growth_m_per_s > 10 * MODEL.bound_m_per_s
    # Noise can pass for a velocity, and the ice may then move against it.
    assert late.growth_m_per_s - math.hypot(late.vx, late.vy) < 1.01 * MODEL.bound_m_per_s
    assert early.grown_m(600.0, MODEL.bound_m_per_s) < 0.01


def test_the_circle_after_a_long_stop_holds_a_row_of_the_first_hour():
    net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2")).run(20)
    (last,) = net.estimate("1,1").carried(100 * DAY_S, MODEL.bound_m_per_s).region
    net.rounds += 100 * 1440
    for name in net.places:
        net.boot(name)
    (circle,) = net.run(1).estimate("1,1").region
    assert math.dist(last[:2], circle[:2]) + last.a < circle.a


def test_a_slow_timer_does_not_keep_slack_that_a_silence_has_used_up():
    bound, true_s, timed_s = MODEL.bound_m_per_s, 600.0, 600.0 * (1 - 100e-6)
    headroom, first = Headroom(MODEL, 1080.0), Estimate(0, 0.0, 0, 0, 0, 0, bound, (Ellipse(0, 0, 3, 3, 0),), 1.0)
    due = headroom.widen(first, 0.0, 15 * bound).carried(true_s, bound)
    assert 0 < headroom.widen(first.carried(timed_s, bound), timed_s, 15 * bound).slack_m <= due.slack_m
