"""The peaks of a product of rings."""

import cmath

import numpy as np

from icestake.stake.bp.sampling import multiply
from icestake.stake.core import particles
from icestake.stake.radio.neighbours import COLUMNS, MAX_MODES, MODES, RANGE, VARIANCE


def peaks(bearings: list[float], sigma_m: float) -> list[complex]:
    """For a stake at the origin, whose peers each have an error of their own."""
    peers, clouds = np.zeros((len(bearings), COLUMNS)), particles.new_clouds(len(bearings), MAX_MODES)
    for slot, bearing in enumerate(bearings):
        peers[slot, [MODES, RANGE, VARIANCE]] = 1, 55.0 + 8 * slot, 0.2
        clouds[slot, 0] = sigma_m * particles.draws(particles.OWN, slot)
        clouds[slot, 0, 0] = cmath.rect(peers[slot, RANGE], bearing)
    return [complex(*row[:2]) for row in multiply(peers, clouds, 0.05, 3.0, 2.7, 11.7)]


def test_the_slope_of_a_broad_peak_is_no_second_peak():
    (peak,) = peaks([0.0, 1.6, 3.6], sigma_m=4.0)
    assert abs(peak) < 1.0


def test_peers_in_a_line_still_leave_both_sides():
    assert sorted(round(abs(peak) / 10) for peak in peaks([1.0, 2.075], sigma_m=0.5)[:2]) == [0, 10]
