"""An altimeter's error is in all the steep links of its stake."""

import numpy as np
import pytest

from icestake.stake.ports import Reading
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import VARIANCE, Neighbours
from tests.stake.net import MODEL


def linked(own: int, altitude_m: float, others: range, their_altitude_m: float) -> Neighbours:
    """To stakes that are all 35 m away on the map."""
    neighbours = Neighbours(own, wire.altitude_code(altitude_m), MODEL)
    for other in others:
        neighbours.admit(wire.Message(other, 0, 0.0, wire.altitude_code(their_altitude_m), b""), 0.0)
        neighbours.take_readings([Reading(own, other, 0.0, float(np.hypot(35, altitude_m - their_altitude_m)))])
    return neighbours


def test_the_error_of_an_altimeter_does_not_average_out_over_the_links_across_a_cliff():
    means_m2 = []
    for own in range(100, 3000, 100):
        neighbours = linked(own, 70.0, range(own + 1, own + 17), 0.0)
        errors_m = np.sqrt(neighbours.table[:, [VARIANCE]]) * neighbours.noise[:, 1:].real
        means_m2.append(np.mean(errors_m.mean(axis=0) ** 2))
    assert np.sqrt(np.mean(means_m2)) == pytest.approx(70 / 35 * MODEL.sheet.terrain.altimeter_sigma_m, rel=0.15)


def test_both_ends_of_a_steep_link_give_it_the_same_error():
    assert linked(1, 70.0, range(2, 3), 0.0).noise[0] == pytest.approx(linked(2, 0.0, range(1, 2), 70.0).noise[0])


def test_a_patch_trusts_its_links_less_across_a_cliff_and_as_much_as_ever_on_a_gentle_slope():
    assert linked(1, 70.0, range(2, 5), 0.0).patch_sigma_m() > 3 * MODEL.link_sigma_m
    assert linked(1, 8.0, range(2, 5), 0.0).patch_sigma_m() == pytest.approx(MODEL.link_sigma_m)
