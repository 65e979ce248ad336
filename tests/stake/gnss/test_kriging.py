"""The GPS stakes' residuals, interpolated over the mesh."""

import numpy as np
import pytest

from icestake.stake.core.particles import new_clouds
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TIE_POINT, TIED, TIME, VARIANCE, X, Y
from icestake.stake.gnss.kriging import correct
from tests.stake.net import MODEL


def anchors_at(mesh_of, gps: list[complex], place: complex, doubted: complex | None = None):
    table, clouds, own, shift = np.zeros((MAX_BEACONS, 10)), new_clouds(MAX_BEACONS, 3), new_clouds(), new_clouds()
    table[:, PATH] = np.inf
    for slot, fix in enumerate(gps):
        table[slot, [X, Y, VARIANCE, PATH, TIED]] = fix.real, fix.imag, 0.02, abs(fix - place), 0.02
        table[slot, TIED] += 50.0 * (fix == doubted)
        clouds[slot, TIE_POINT, 0] = mesh_of(fix)
    own[0] = mesh_of(place)
    return table, clouds, own, shift


def corrected(mesh_of, gps: list[complex], place: complex, doubted: complex | None = None, spun=0.0, fix_m2=0.0):
    """The place in the world, and the variance that the particles do not show."""
    table, clouds, own, shift = anchors_at(mesh_of, gps, place, doubted)
    table[0, VARIANCE] += fix_m2
    unseen = correct(table, clouds, own, 0.0, MODEL.bound_m_per_s, 0.0, spun, shift)[0]
    return own[0] + shift[0], unseen


def test_old_fixes_that_turned_together_are_not_taken_to_cancel():
    gps, place, age_s = [0j, 100 + 0j, -100 + 0j, 100j, -100j], 60 + 0j, 2 * 86400.0
    turn = 1j * MODEL.bound_m_per_s * age_s / 100
    table, clouds, own, shift = anchors_at(lambda z: z, gps, place)
    table[1:, TIME] = -age_s
    unseen_m2 = correct(table, clouds, own, 0.0, MODEL.bound_m_per_s, 0.0, abs(turn), shift)[0]
    assert 3.0 * unseen_m2**0.5 > abs(turn * place)  # the fewest deviations that a region spans


def test_a_mesh_that_has_drifted_is_put_back_exactly():
    assert corrected(lambda z: z + 7 - 3j, [0j, 900 + 0j, 400 + 700j], 1500 + 200j)[0] == pytest.approx(1500 + 200j)


@pytest.mark.parametrize("distortion", [0.001, 0.001j], ids=["scale", "turn"])
def test_gps_stakes_in_a_line_undo_a_distortion_beside_it(distortion):
    """Real weights can only say what the residual is on the line, and would leave the whole 0.8 m."""
    assert abs(corrected(lambda z: z * (1 + distortion), [-1000 + 0j, 0j, 1000 + 0j], 800j)[0] - 800j) < 0.4


FIVE = [0j, 900 + 0j, 400 + 700j, -500 + 600j, 300 - 400j]


@pytest.mark.parametrize("turn", [0.005, -0.02, 0.1])
def test_a_mesh_that_the_flow_has_turned_is_put_back_and_not_widened(turn):
    place, unseen = corrected(lambda z: z * np.exp(1j * turn), FIVE, 1500 + 200j)
    assert abs(place - (1500 + 200j)) < 0.2
    assert unseen < 0.05


def test_a_mesh_that_is_out_of_shape_is_still_widened():
    assert corrected(lambda z: z + 0.01 * z.conjugate(), FIVE, 1500 + 200j)[1] > 10.0


def test_a_doubted_tie_point_does_not_move_the_stakes_near_it_but_widens_them():
    def dented(z):
        return z + 10j * (z == 900)

    place, unseen = corrected(dented, FIVE, 800 + 0j, doubted=900 + 0j)
    assert abs(place - 800) < 0.1
    assert unseen > 0.03
    assert corrected(dented, FIVE, -100 + 200j, doubted=900 + 0j)[1] < 0.1 * unseen
    assert corrected(lambda z: z, FIVE, 800 + 0j, doubted=900 + 0j)[1] < 1e-6


def test_an_unseen_turn_widens_a_stake_with_its_distance_from_a_lone_anchor_and_not_among_several():
    assert corrected(lambda z: z, [0j], 400 + 0j, spun=0.01)[1] == pytest.approx(0.5 * 4.0**2)
    assert corrected(lambda z: z, FIVE, 400 + 0j, spun=0.01)[1] < 0.01


def test_a_mesh_that_was_seated_on_a_fix_now_doubted_is_widened_although_its_residuals_are_zero():
    near, far = (corrected(lambda z: z, FIVE[:4], place, fix_m2=8.0**2)[1] for place in (30 + 0j, 880 + 0j))
    assert 3.0 * near**0.5 > 8.0 and far < 0.05 * near


def test_tie_points_that_no_link_holds_yet_do_not_shrink_the_variance():
    def factor(tied_m2: float) -> float:
        table, clouds = np.zeros((len(FIVE), 10)), new_clouds(len(FIVE), 3)
        table[:, X], table[:, Y], table[:, VARIANCE], table[:, TIED] = np.real(FIVE), np.imag(FIVE), 0.3, tied_m2
        clouds[:, TIE_POINT, 0] = FIVE
        return correct(table, clouds, new_clouds(), 0.0, MODEL.bound_m_per_s, 0.0, 0.0, new_clouds())[1]

    assert factor(0.1) < 0.2 and factor(100.0) == pytest.approx(1.0)
