"""Widths among other gaps, after small moves and on brinks, where the links across say more or less than the gap."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import replanting, staged, widths
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize(("kind", "seed"), [("every lane", 1), ("every lane", 2), ("stretching", 1)])
def test_a_width_reads_neither_low_among_other_gaps_nor_high_on_ice_that_stretches(kind, seed):
    true_m, listed = widths.listed(kind, seed)
    assert listed
    for value, low, high in listed:
        assert low <= true_m <= high and 0.8 < value / true_m < 1.2


@pytest.mark.parametrize("seed", [2, 8, 14], ids=["set back", "moved in twice", "moved in"])
def test_a_row_that_is_moved_by_about_a_metre_changes_neither_the_width_nor_the_state(tmp_path, seed):
    scenario = load_scenario(replanting.draw(seed, "a row, a little").write(tmp_path))
    listed_at = replanting.staged_lists(scenario)
    for t_s in 18 * DAY_S, 25 * DAY_S:
        assert not [*replanting.faults_of(scenario, t_s, listed_at(t_s))]


def over_a_brink(seed, degrees, gap_m_per_day=0.0):
    """What is listed on day 12 on ice that rides at 2.9 m a day from a slope of 5 degrees onto this one."""
    rng = np.random.default_rng(seed)
    xy = staged.grid(8, 6, rng, 0.2, 42)

    def track(t_s):
        return xy + np.outer((2.9 + gap_m_per_day * (xy[:, 0] > 147)) * t_s / DAY_S, (1, 0))

    def altitude_m(stakes, t_s):
        x = xy[stakes, 0] + 2.9 * t_s / DAY_S
        return -0.09 * x - (np.tan(np.radians(degrees)) - 0.09) * 15 * np.logaddexp(0, (x - 160) / 15)

    links = staged.readings(track, np.arange(1, 12 * 12) * DAY_S / 12, rng, wild=0)
    link = links.link_of(np.arange(len(links.t_s)))
    rise_m = altitude_m(links.a[link], links.t_s) - altitude_m(links.b[link], links.t_s)
    slant = staged.daily_means(replace(links, range_m=np.hypot(links.range_m, rise_m)))
    return staged.inventory(slant, lambda t_s: staged.places(track, t_s, rng)).at(12 * DAY_S, with_history=False)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_line_on_a_brink_is_only_suspected(seed):
    assert (found := over_a_brink(seed, 25))
    assert all(each.state == "suspected" and each.opening_m.low == 0 for each in found)


def test_a_crevasse_on_an_even_slope_is_measured():
    (found,) = over_a_brink(1, 5.1, 0.05)
    assert found.state == "opening" and found.opening_m.low <= 0.6 <= found.opening_m.high


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A small move spoils a crevasse's width")
def test_a_small_move_that_few_links_show_changes_no_width(tmp_path):
    scenario = load_scenario(replanting.draw(110, "a row, a little").write(tmp_path))
    assert not [*replanting.faults_of(scenario, 18 * DAY_S, replanting.staged_lists(scenario)(18 * DAY_S))]
