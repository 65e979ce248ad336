"""Widths among other gaps, after small moves and on brinks, where the links across say more or less than the gap."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import replanting, staged, widths
from icestake.stake.ports import DAY_S, DataSheet, TerrainSheet
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize(("kind", "seed"), [("every lane", 1), ("every lane", 2), ("stretching", 1)])
def test_a_width_reads_neither_low_among_other_gaps_nor_high_on_ice_that_stretches(kind, seed):
    true_m, listed = widths.listed(kind, seed)
    assert listed
    for value, low, high in listed:
        assert low <= true_m <= high and 0.8 < value / true_m < 1.2


def test_a_short_gap_on_a_long_faint_line_reads_over_two_thirds_of_its_width():
    true_m, ((value, low, high),) = widths.listed("short and shearing", 108)
    assert low <= true_m <= high and 2 / 3 < value / true_m < 1.2


@pytest.mark.parametrize("seed", [2, 8, 14], ids=["set back", "moved in twice", "moved in"])
def test_a_row_that_is_moved_by_about_a_metre_changes_neither_the_width_nor_the_state(tmp_path, seed):
    scenario = load_scenario(replanting.draw(seed, "a row, a little").write(tmp_path))
    listed_at = replanting.staged_lists(scenario)
    for t_s in 18 * DAY_S, 25 * DAY_S:
        assert not [*replanting.faults_of(scenario, t_s, listed_at(t_s))]


def over_a_brink(seed, degrees, gap_m_per_day=0.0, m_per_day=2.9, day=12):
    """What is listed on ice that rides from a slope of 5 degrees onto this one."""
    rng = np.random.default_rng(seed)
    xy = staged.grid(8, 6, rng, 0.2, 42)

    def track(t_s):
        return xy + np.outer((m_per_day + gap_m_per_day * (xy[:, 0] > 147)) * t_s / DAY_S, (1, 0))

    def altitude_m(stakes, t_s):
        x = xy[stakes, 0] + m_per_day * t_s / DAY_S
        return -0.09 * x - (np.tan(np.radians(degrees)) - 0.09) * 15 * np.logaddexp(0, (x - 160) / 15)

    links = staged.readings(track, np.arange(1, 12 * day) * DAY_S / 12, rng, wild=0)
    link = links.link_of(np.arange(len(links.t_s)))
    rise_m = altitude_m(links.a[link], links.t_s) - altitude_m(links.b[link], links.t_s)
    slant = staged.daily_means(replace(links, range_m=np.hypot(links.range_m, rise_m)))
    return staged.inventory(slant, lambda t_s: staged.places(track, t_s, rng)).at(day * DAY_S, with_history=False)


@pytest.mark.parametrize(("seed", "degrees"), [(1, 25), (2, 25), (3, 25), (11, 15), (13, 10)])
def test_a_line_on_a_brink_is_only_suspected(seed, degrees):
    assert (found := over_a_brink(seed, degrees))
    assert all(each.state == "suspected" and each.opening_m.low == 0 for each in found)


def test_a_crevasse_on_an_even_slope_is_measured_once_its_stakes_places_have_parted():
    (early,), (late,) = (over_a_brink(1, 5.1, 0.05, day=day) for day in (12, 30))
    assert early.opening_m.low <= 0.6 <= early.opening_m.high and early.opening_m.value == pytest.approx(0.6, abs=0.1)
    assert late.state == "opening" and 1 < late.opening_m.low <= 1.5 <= late.opening_m.high


def with_fixed_altitudes(seed, m_per_day, parting_m_per_day, max_slope_deg=30.0):
    """Such stakes' places follow their slant ranges. So they part at a brink, just as they do at a gap."""
    rng = np.random.default_rng(seed)
    xy = staged.grid(8, 6, rng, 0.2, 42)

    def track(t_s):
        return xy + np.outer((m_per_day + parting_m_per_day * (xy[:, 0] > 147)) * t_s / DAY_S, (1, 0))

    links = staged.daily_means(staged.readings(track, np.arange(1, 12 * 12) * DAY_S / 12, rng, wild=0))
    sheet = DataSheet(terrain=TerrainSheet(altimeter="fixed", max_slope_deg=max_slope_deg))
    inventory = staged.inventory(links, lambda t_s: staged.places(track, t_s, rng), sheet=sheet)
    return inventory.at(12 * DAY_S, with_history=False)


@pytest.mark.parametrize(
    ("m_per_day", "max_slope_deg", "state"),
    [(2.5, 30.0, "suspected"), (0.3, 30.0, "opening"), (2.5, 10.0, "opening"), (2.5, 0.0, "opening")],
)
def test_with_fixed_altitudes_a_line_is_measured_only_if_no_brink_could_give_it(m_per_day, max_slope_deg, state):
    """Ice of 2.5 m a day that rides from 5 degrees onto 25 lengthens the links across by 0.25 m a day."""
    (found,) = with_fixed_altitudes(1, m_per_day, 0.25, max_slope_deg)
    assert found.state == state and (found.opening_m.low == 0) == (state == "suspected")
    assert found.opening_m.value == pytest.approx(3.0, abs=0.3)


def test_a_small_move_that_few_links_show_changes_no_width(tmp_path):
    scenario = load_scenario(replanting.draw(110, "a row, a little").write(tmp_path))
    assert not [*replanting.faults_of(scenario, 18 * DAY_S, replanting.staged_lists(scenario)(18 * DAY_S))]
