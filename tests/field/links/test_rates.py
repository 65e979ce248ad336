from dataclasses import replace

import numpy as np
import pytest

from benchmarks import staged
from icestake.field.links.histories import gather
from icestake.field.links.rates import link_rates, tame
from icestake.stake.ports import DAY_S, DataSheet


def rates_of(days, ranges_m, by_radio=True, until_day=1e6):
    """One link for each row of `ranges_m`."""
    ranges_m = np.atleast_2d(ranges_m)
    a, t_s, by_radio = np.broadcast_arrays(np.arange(len(ranges_m))[:, None], np.multiply(days, DAY_S), by_radio)
    links = gather(a.ravel(), a.ravel() + 1, t_s.ravel(), ranges_m.ravel(), by_radio.ravel())
    return link_rates(tame(links, DataSheet()), until_day * DAY_S)


@pytest.mark.parametrize(("days", "sigma_m", "wild"), [(1, 0.2, 0.001), (10, 0.2, 0.03), (120, 0.3, 0.001)])
def test_intervals_hold_the_true_rate_under_shear_noise_and_wild_readings(days, sigma_m, wild):
    rng = np.random.default_rng(1)
    flow = staged.Flow(staged.grid(20, 20, rng), opening_m_per_day=0.1, onset_day=days / 2)
    links = staged.readings(flow, np.arange(4 * days + 1) * DAY_S / 4, rng, sigma_m=sigma_m, wild=wild)
    rates = link_rates(tame(links, DataSheet()), days * DAY_S)
    held = staged.interval_coverage(rates, flow)
    assert len(held) > 2000
    assert 0.92 <= held.mean() <= 0.98


def test_under_shear_intervals_hold_the_rate_at_the_start_and_at_the_end_too():
    rng = np.random.default_rng(3)
    flow, end_s = staged.Flow(staged.grid(20, 20, rng), speed_m_per_day=0.3), 120 * DAY_S
    vx, vy = (flow(DAY_S) - flow.xy).T / DAY_S
    stakes = replace(staged.estimates(flow(end_s), rng), vx=vx, vy=vy)
    rates = link_rates(tame(staged.readings(flow, np.linspace(0, end_s, 480), rng), DataSheet()), end_s, stakes)
    for t_s in (0, end_s):
        true = staged.lengths(flow(t_s + DAY_S / 2), rates.a, rates.b)
        true -= staged.lengths(flow(t_s - DAY_S / 2), rates.a, rates.b)
        assert ((rates.low <= true) & (true <= rates.high)).mean() >= 0.9


def test_a_change_of_pace_gives_the_new_rate():
    days = np.arange(400) / 4
    noise_m = np.random.default_rng(2).normal(0, 0.2, (200, 400))
    rates = rates_of(days, 60 + 0.1 * np.maximum(days - 70, 0) + noise_m)
    assert np.median(rates.from_s) / DAY_S == pytest.approx(70, abs=1)
    assert ((rates.low <= 0.1) & (rates.high >= 0.1)).mean() >= 0.9


def test_later_readings_are_not_used():
    days = np.arange(100.0)
    rates = rates_of(days, 60 + np.maximum(days - 50, 0), until_day=49)
    assert (rates.readings[0], rates.m_per_day[0]) == (50, pytest.approx(0, abs=1e-9))


def test_a_repeated_reading_counts_once():
    once, twice = rates_of([0, 1, 2], [60, 60.3, 60.2]), rates_of([0, 1, 2] * 2, [60, 60.3, 60.2] * 2)
    assert (twice.readings[0], twice.high[0]) == (3, once.high[0])


def test_a_taped_range_does_not_turn_a_blocked_links_bias_into_a_rate():
    rates = rates_of([0, 1, 2, 3, 4], [61, 61, 61, 61, 60], by_radio=[True] * 4 + [False])
    assert rates.m_per_day[0] == pytest.approx(0, abs=1e-9)


@pytest.mark.parametrize(("days", "ranges_m"), [([0], [60]), ([0, 1], [60, -700]), ([1, 1], [60, 60.1])])
def test_too_little_gives_no_rate(days, ranges_m):
    assert np.isnan(rates_of(days, ranges_m).m_per_day).all()


def test_a_mean_weighs_as_many_results_as_it_holds():
    rng = np.random.default_rng(4)
    flow = staged.Flow(staged.grid(20, 20, rng))
    uneven_s = DAY_S * np.concatenate(
        [day + (np.arange(count) + 0.5) / count for day, count in enumerate([30, 2, 1] * 5)]
    )
    results = staged.readings(flow, uneven_s, rng, wild=0)
    single, mean = (
        link_rates(tame(links, DataSheet()), 15 * DAY_S) for links in (results, staged.daily_means(results))
    )
    assert np.nanmedian((mean.high - mean.low) / (single.high - single.low)) == pytest.approx(1, abs=0.1)
    assert 0.92 <= staged.interval_coverage(mean, flow).mean() <= 0.98


def test_many_taped_ranges_do_not_erase_the_step_that_the_radio_saw():
    hours = np.array([0, 1, 2, 3, 4, 5, *np.linspace(4.5, 6, 10)])
    ranges_m = np.array([53.0] * 3 + [61] * 3 + [58] * 10)
    links = gather(np.zeros(16, int), np.ones(16, int), 3600 * hours, ranges_m, np.arange(16) < 6)
    assert links.range_m.tolist() == [53] * 3 + [61] * (len(links.t_s) - 3) and links.t_s[-1] == 6 * 3600


def test_taped_ranges_go_on_where_a_radio_has_stopped():
    days = np.arange(12)
    rates = rates_of(days, 60 + 0.1 * days + 3 * (days < 4), by_radio=days < 4)
    assert rates.m_per_day == pytest.approx(0.1, abs=0.02) and rates.to_s == 11 * DAY_S


def test_a_few_taped_ranges_show_a_gap_that_opened_after_the_radios_last():
    ranges_m = [53.0] * 6 + [56.0] * 2
    links = gather(np.zeros(8, int), np.ones(8, int), 3600.0 * np.arange(8), np.array(ranges_m), np.arange(8) < 6)
    assert links.range_m.tolist() == ranges_m


def test_a_link_that_was_taped_while_its_radio_ran_shows_a_gap_that_a_bias_could_hide():
    hours, by_radio = np.array([0, 0.5, 1, 2, 3, 3.2, 3.4]), np.array([1, 0, 1, 1, 1, 0, 0], bool)
    ranges_m = 50 + 3 * by_radio + 1.25 * (hours > 3)
    links = gather(np.zeros(7, int), np.ones(7, int), 3600 * hours, ranges_m, by_radio)
    assert links.range_m.tolist() == [53] * 4 + [54.25] * 2


def test_a_gap_of_just_over_a_metre_shows_on_a_link_that_was_never_taped_before():
    def grown_m(gap_m: float) -> float:
        by_radio = np.arange(8) < 6
        links = gather(np.zeros(8, int), np.ones(8, int), 3600.0 * np.arange(8), 50 + gap_m * ~by_radio, by_radio)
        return np.ptp(links.range_m)

    assert grown_m(2.0) == 2
    assert grown_m(1.25) > 1


@pytest.mark.parametrize("hour", [1.5, 4.5])
def test_a_tape_that_was_mistyped_far_too_short_is_not_taken_for_the_links_bias(hour):
    hours, ranges_m = np.array([0, 1, 2, 3, hour, 5, 6]), np.array([50, 50, 50, 50, 5, 52, 52.0])
    links = gather(np.zeros(7, int), np.ones(7, int), 3600 * hours, ranges_m, np.arange(7) < 4)
    assert links.range_m.tolist() == [50] * 4 + [52] * 2
