"""What a stake takes for a slip of the ice while it was cut off."""

from types import SimpleNamespace

import numpy as np
import pytest

from icestake.stake.bp.process_noise import Slip
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.ports import DAY_S
from icestake.stake.radio.neighbours import CHECKED, COLUMNS, MAX_PEERS, RANGE
from tests.stake.net import MODEL, ROUND_S

BACK_S = 2 * DAY_S  # the ice could have moved 6 m by then


def back_with(range_m: float, admitted_s: float = 0.0) -> tuple[Slip, SimpleNamespace]:
    """A stake whose one link was 40 m long when it was cut off."""
    peer, table = SimpleNamespace(slot=0, admitted_s=0.0, readings=[]), np.zeros((MAX_PEERS, COLUMNS))
    table[0, RANGE] = 40.0
    slip = Slip(neighbours := SimpleNamespace(table=table, peers={1: peer}, round=1), MODEL)
    slip.update(ROUND_S, 0.0, MODEL.bound_m_per_s)
    slip.update(BACK_S - ROUND_S, 0.0, MODEL.bound_m_per_s)
    table[0, RANGE], table[0, CHECKED], peer.admitted_s = range_m, BACK_S, admitted_s
    slip.update(BACK_S, BACK_S, MODEL.bound_m_per_s)
    return slip, neighbours


def test_a_range_jumps_only_against_the_same_peers_former_one():
    assert back_with(42.0)[0].jolt_m == 2.0
    assert back_with(42.0, admitted_s=BACK_S)[0].jolt_m == 0.0


def test_a_jolt_counts_up_to_all_that_the_ice_could_have_done():
    assert back_with(60.0)[0].jolt_m == pytest.approx(MODEL.bound_m_per_s * BACK_S)


@pytest.mark.parametrize("has_followed", [False, True])
def test_the_doubt_after_a_slip_lasts_for_as_long_as_the_image_shows_it(has_followed):
    (slip, neighbours), image = back_with(45.0), Gaussian(5 + 0j, 1.0, 0j)
    for rounds in range(1, 200):
        neighbours.round += 1
        slip.update(now_s := BACK_S + rounds * ROUND_S, now_s, MODEL.bound_m_per_s)
        slip.unmended_m2(5.0 * has_followed, image)
    doubt_m = slip.unmended_m2(0j, image) ** 0.5  # if the mesh had followed, it is now the image that errs
    assert doubt_m < 0.1 if has_followed else doubt_m > 1.9
