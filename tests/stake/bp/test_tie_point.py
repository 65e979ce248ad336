"""The tie point of a GPS stake that few links hold."""

import cmath

import numpy as np
import pytest

from icestake.stake.bp.tie_point import Links, dent_m2, weigh_links
from icestake.stake.core import particles
from tests.stake.net import MODEL


def weighed(bearings: list[float], excess_m: list[float], guess: complex, guess_m: float):
    """A stake at the origin, with exact peers 60 m away."""
    peers, ranges = particles.new_clouds(2, len(bearings))
    peers[:, 0] = [cmath.rect(60.0, bearing) for bearing in bearings]
    ranges[:] = [0.45 * particles.draws(particles.LINK, i) for i in range(len(bearings))]
    ranges[:, 0] = 60.0 + np.array(excess_m)
    cloud = guess_m * particles.draws(particles.OWN, 1)
    cloud[0] = guess
    return weigh_links(cloud, guess_m**2, Links(peers, ranges, np.full(len(bearings), 0.3)), MODEL)


@pytest.mark.parametrize("nlos", range(3))
def test_the_guess_shows_which_of_three_links_is_nlos(nlos):
    cloud, doubt_m2 = weighed([0.0, 0.8, 1.6], 9.0 * np.eye(3)[nlos], guess=1.0 - 1.5j, guess_m=2.0)
    assert abs(cloud[0]) < 0.7 and doubt_m2 < 0.5


@pytest.mark.parametrize("bearings", [[0.0], [0.0, 0.8, 1.6]])
def test_a_wild_short_range_is_left_out(bearings):
    cloud, _ = weighed(bearings, [-45.0, 0.0, 0.0][: len(bearings)], guess=1.0 + 0.0j, guess_m=2.0)
    assert abs(cloud[0]) < 1.1


def test_two_nlos_links_of_four_leave_a_doubt():
    cloud, doubt_m2 = weighed([0.0, 1.5, 3.1, 4.7], [9.0, 9.0, 0.0, 0.0], guess=0.0j, guess_m=2.0)
    assert 2.0 < abs(cloud[0]) < 3.0 * doubt_m2**0.5


def test_a_tie_point_far_from_the_guess_is_doubted_and_a_near_one_is_not():
    guess, cloud = 2.0 * particles.draws(particles.OWN, 1), particles.new_clouds()
    cloud[0] = 4.0
    assert dent_m2(cloud, guess, 0.0) == 0.0
    assert dent_m2(3.0 * cloud, guess, 0.0) > 3.0**2 > dent_m2(3.0 * cloud, guess, 16.0)


def test_a_guess_too_vague_to_show_it_leaves_the_doubt():
    cloud, doubt_m2 = weighed([0.0, 0.8, 1.6], [9.0, 0.0, 0.0], guess=-6.0 + 4.0j, guess_m=20.0)
    assert 2.0 < abs(cloud[0]) < 3.0 * doubt_m2**0.5


def test_one_link_corrects_along_itself_and_keeps_the_guesss_error_across():
    cloud, _ = weighed([0.0], [0.0], guess=2.0 + 2.0j, guess_m=2.0)
    assert abs(cloud[0].real) < 0.4 and cloud[0].imag == pytest.approx(2.0, abs=0.1)
    assert np.sqrt(np.mean(cloud[1:].real ** 2)) < 0.6 < 1.9 < np.sqrt(np.mean(cloud[1:].imag ** 2))
