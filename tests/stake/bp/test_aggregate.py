import numpy as np
import pytest

from icestake.stake.bp.aggregate import FOLLOWED, follow
from icestake.stake.core.particles import CLOUD_BYTES, OWN, draws, new_clouds, pack_cloud
from icestake.stake.radio.neighbours import AGE, MAX_MODES, MAX_PEERS, UNREAD
from tests.stake.bp.test_product import ring

ORIGIN, UNIT_M = -100 - 100j, 1e-4
LEAD = 0.05 * draws(OWN, 1) + (0.1 - 0.04j)


def gained(leads, age=0.5, pace=0j):
    """The momentum that a stake gains from the first of its eight peers, which are this far ahead."""
    (table, clouds), momentum = ring(), new_clouds()
    raw = np.zeros((MAX_PEERS, MAX_MODES, CLOUD_BYTES), np.uint8)
    for slot, lead in enumerate(leads):
        pack_cloud(clouds[slot, 0] + lead, ORIGIN, UNIT_M, slot, raw[slot, 0])
        table[slot, [UNREAD, AGE]] = 1, age
    momentum += pace
    follow(table, raw, clouds, ORIGIN, UNIT_M, 1.0, momentum)
    return momentum - pace


def test_position_and_particles_alike_take_on_a_share_of_their_aggregates_motion():
    assert gained([LEAD] * 8) == pytest.approx(FOLLOWED * LEAD, abs=1e-3)
    assert gained([LEAD] * 4) == pytest.approx(FOLLOWED * LEAD / 2, abs=1e-3)


def test_peers_that_move_against_each_other_or_jump_move_nobody():
    assert np.abs(gained([LEAD, -LEAD] * 4)).max() < 1e-3
    assert not gained([30 * LEAD]).any()


@pytest.mark.parametrize("age", [0.1, 4.0])
def test_peers_that_keep_pace_do_not_seem_to_lag_however_old_their_beliefs(age):
    assert np.abs(gained([(0.5 - age) * 0.05j] * 8, age, pace=0.05j)).max() < 1e-3
