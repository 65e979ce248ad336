"""How far faulty links may have moved a stake."""

import cmath

import numpy as np
import pytest

from icestake.stake.bp.flip import flip_m2
from icestake.stake.bp.solution_separation import link_faults
from icestake.stake.core.particles import new_clouds
from icestake.stake.radio.neighbours import COLUMNS, FLAGS, LINKS, MODES, NLOS, RANGE, VARIANCE


def links(places, ranges_m, two_sided=0):
    """The first `two_sided` peers have another mode, far off."""
    peers, clouds = np.zeros((len(places), COLUMNS)), new_clouds(len(places), 2)
    peers[:, MODES], peers[:, RANGE], peers[:, VARIANCE], clouds[:, 0, 0] = 1, ranges_m, 0.2, places
    peers[:two_sided, MODES], clouds[:, 1, 0] = 2, 200.0
    return peers, clouds


def faults(misses_m, two_sided=0, many_modes=False, step=1.0):
    """Of a stake whose peers stand `step` radians apart: a standard deviation, the bound, a faulty radio's odds."""
    places = [cmath.rect(60.0, step * slot) for slot in range(len(misses_m))]
    table = links(places, 60.0 + np.array(misses_m), two_sided)
    variance, bound_m, radio, *_ = link_faults(0j, 0.5, many_modes, 1.0, *table, 0.05, 3.0)
    return variance**0.5, bound_m, radio


@pytest.mark.parametrize("misses_m", [[0, 0.4, 0, 5.9], [0.3, 0, 0.3, -0.4, 11.3], [0, 0, 0, -7]])
def test_a_gross_miss_among_few_links_widens_the_region_over_it(misses_m):
    sigma_m, bound_m, _ = faults(misses_m)
    assert max(3.2 * sigma_m, bound_m) > max(map(abs, misses_m))


@pytest.mark.parametrize(
    "misses_m", [[0, 0.4, -0.5, 0, 0.2, 0], [0, 0, 0, 0, 0, 0, 0, 3], [0, 0, 0, 0, 0, 20], [0, 0, 0, 0, 0, 0, 0, 20]]
)
def test_a_small_miss_or_one_that_many_links_outvote_adds_next_to_nothing(misses_m):
    sigma_m, bound_m, radio = faults(misses_m)
    assert sigma_m < 0.25 and bound_m < 2.0 and radio < 1e-3


@pytest.mark.parametrize("misses_m", [[0, 0.4, -0.5], [0, 0, 0, 3]])
def test_three_or_four_links_outvote_nothing_but_a_small_miss_widens_only_in_proportion(misses_m):
    (sigma_m, bound_m, radio), most_m = faults(misses_m), max(map(abs, misses_m))
    assert 3.2 * sigma_m < 2 * most_m and radio < 1e-3
    assert bound_m < faults([0] * len(misses_m))[1] + 3 * most_m


def test_a_link_that_no_other_checks_could_hide_a_long_path():
    assert faults([0, 0], step=1.5)[1] > 15.0


def test_a_peer_with_two_modes_counts_only_where_it_is_leant_on():
    heard = {many: [faults([miss_m, 0, 0, 0], 2, many)[0] for miss_m in (0.3, 4)] for many in (True, False)}
    assert heard[True][1] > 1.0 and heard[True][1] > 2 * heard[True][0]
    assert heard[False][0] == heard[False][1]


@pytest.mark.parametrize("extra_m", [3.0, 8.0, -4.0])
@pytest.mark.parametrize("spread", [6.0, 3.0], ids=["inside", "at an edge"])
def test_a_radio_that_adds_to_every_range_is_found_and_its_true_place_is_within_the_bound(extra_m, spread):
    places = np.array([cmath.rect(45.0 + 5 * (slot % 3), spread * slot / 9) for slot in range(10)])
    ranges_m, place = np.abs(places) + extra_m, 0j
    for _ in range(20):  # where plain least squares puts the stake
        away = place - places
        place += np.mean((ranges_m - np.abs(away)) * away / np.abs(away))
    _, bound_m, radio, *_ = link_faults(place, 0.5, False, 1.0, *links(places, ranges_m), 0.05, 3.0)
    assert radio > 0.99 and bound_m > abs(place)


def test_five_links_outvote_a_gross_miss_unless_their_peers_are_in_a_line():
    def added_m(agreeing):
        """Of a stake that has settled at 12j. One more peer's range says -12j."""
        places = np.array([*agreeing, 5 + 60j])
        table = links(places, np.r_[np.abs(places[:-1] - 12j), abs(places[-1] + 12j)])
        return (link_faults(12j, 0.5, False, 1.0, *table, 0.05, 3.0)[0] + flip_m2(12j, *table, 0.05, 3.0, 90.0)) ** 0.5

    assert added_m([-50, -20 - 30j, 10 + 50j, 30 - 20j, 60]) < 0.25
    assert 3.2 * added_m([-50, -20, 10, 30, 60]) >= 20.0


def test_two_long_paths_that_fit_a_mirror_in_two_peers_leave_the_true_side_in_the_region():
    """The stake stands at 0. Where it has settled, its two long links fit and a clear one is blamed."""
    places = np.array([23 + 10j, 11 - 64j, -81 - 27j, -45 + 39j, 44 - 15j])
    table = links(places, np.abs(places) + np.array([0.0, 11.3, 12.5, 0.2, 0.3]))
    assert 3.2 * flip_m2(8.5 + 12.5j, *table, 0.05, 3.0, 90.0) ** 0.5 > 15.0


def test_two_nlos_links_that_agree_do_not_outvote_two_clear_ones_with_the_help_of_a_follower():
    """The stake has settled 9 m west of its place. Its last peer, on two links, has gone with it."""
    places = np.array([-3 - 45j, -38 - 62j, -24 - 28j, 44 - 42j, 53 - 1j, 63 + 46j])
    peers, clouds = links(places, np.r_[np.abs(places[:3]), np.abs(places[3:] + 9)])
    peers[:, FLAGS] = LINKS * np.array([8, 8, 8, 8, 8, 2])
    assert 3.2 * link_faults(-9 + 0j, 1.3, False, 1.0, peers, clouds, 0.05, 3.0)[0] ** 0.5 > 9.0


def test_accounts_that_fit_nowhere_do_not_hide_a_faulty_radio():
    """Every range is 8.5 m long. The stake has gone 10 m south, where five links fit and its patch rejects them all."""
    places = np.array([-54 - 11j, 25 + 40j, -34 - 62j, 22 - 61j, -16 + 54j, 63 + 52j, -27 - 39j, 64 - 32j, 47 - 18j])
    places = np.r_[places, -29 + 21j, 47 + 35j]
    peers, clouds = links(places, np.abs(places) + 8.5)
    peers[:, NLOS] = 1
    variance, bound_m, radio, *_ = link_faults(-1 - 10j, 1.0, False, 1.0, peers, clouds, 0.05, 3.0)
    assert radio > 0.99 and 10.0 < bound_m < 15.0 and variance < 10.0**2


def test_a_radio_is_found_while_some_of_its_links_have_yet_to_be_read_again():
    assert faults([11.5, 11.5, 0, 11.5] * 3 + [11.5, 0], step=0.45)[2] > 0.99


def test_a_radio_that_adds_half_its_range_does_not_pass_for_a_place_further_out():
    """At an edge, four of its links fit a place 42 m away, and the other two pass for NLOS paths."""
    places = np.array([-29 + 33j, 44 + 74j, 18 + 43j, 57 + 2j, 9 + 87j, 51 + 39j])
    table = links(places, np.abs(places) + 38.5 + np.array([0, 0, 0, 0, 0, 4.4]))
    table[0][[0, 4], NLOS] = 1
    assert link_faults(-36 - 22.5j, 1.0, False, 1.0, *table, 0.05, 3.0)[1] > 42.0
