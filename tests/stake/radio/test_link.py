import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.link import KEPT_READINGS, link_range
from tests.stake.net import MODEL


def timed(ranges_m, gap_s=600.0):
    return [Reading(1, 2, gap_s * i, range_m) for i, range_m in enumerate(ranges_m)]


def test_repeated_readings_average_the_noise_down():
    rng = random.Random(1)
    links = [link_range(timed([rng.gauss(50, 0.2) for _ in range(KEPT_READINGS)]), MODEL) for _ in range(500)]
    assert sum((link.slant_m - 50) ** 2 for link in links) / len(links) < 0.13**2
    assert sum(link.disputed for link in links) < 5


@given(st.floats(-900, 45) | st.floats(55, 900), st.integers(2, KEPT_READINGS - 1), st.data())
def test_a_wild_reading_is_outvoted_wherever_it_falls(wild_m, good, data):
    ranges_m, at = [50.0] * good, data.draw(st.integers(0, good))
    ranges_m.insert(at, wild_m)
    link = link_range(timed(ranges_m), MODEL)
    assert link.slant_m == pytest.approx(50.0)
    assert link.disputed == (at == good)


def test_two_readings_that_disagree_call_for_a_third():
    assert link_range(timed([50.0, 120.0]), MODEL).disputed


def test_a_real_jump_is_followed_once_it_is_seen_twice():
    assert link_range(timed([50.0] * 4 + [58.0] * 2), MODEL).slant_m == pytest.approx(58.0)


@pytest.mark.parametrize("m_per_day", [0.1, 1.0, 5.0])
def test_old_readings_do_not_drag_an_opening_link_back(m_per_day):
    ranges_m = [50 + m_per_day * i / 4 for i in range(KEPT_READINGS)]
    assert link_range(timed(ranges_m, DAY_S / 4), MODEL).slant_m == pytest.approx(ranges_m[-1], abs=0.5)


@given(st.lists(st.tuples(st.floats(0, 1e8), st.floats(-900, 900)), min_size=1, max_size=KEPT_READINGS).map(sorted))
def test_any_readings_give_a_range_among_them(readings):
    link = link_range([Reading(1, 2, *each) for each in readings], MODEL)
    ranges_m = [range_m for _, range_m in readings]
    assert min(ranges_m) - 1e-9 <= link.slant_m <= max(ranges_m) + 1e-9
    assert link.t_s == readings[-1][0]
