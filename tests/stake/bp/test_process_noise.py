"""What a stake takes for a slip of the ice while it was cut off."""

from types import SimpleNamespace

import numpy as np
import pytest

from icestake.stake.bp.process_noise import Slip
from icestake.stake.ports import DAY_S
from icestake.stake.radio.neighbours import COLUMNS, MAX_PEERS, RANGE
from tests.stake.net import MODEL, ROUND_S


@pytest.mark.parametrize(("is_another_peer", "jolt_m"), [(False, 2.0), (True, 0.0)])
def test_a_range_jumps_only_against_the_same_peers_former_one(is_another_peer, jolt_m):
    peer, table = SimpleNamespace(slot=0, admitted_s=0.0, readings=[]), np.zeros((MAX_PEERS, COLUMNS))
    table[0, RANGE] = 40.0
    slip = Slip(SimpleNamespace(table=table, peers={1: peer}, round=1), MODEL)
    slip.update(ROUND_S, 0.0)
    slip.update(2 * DAY_S, 0.0)
    back_s = 2 * DAY_S + ROUND_S
    table[0, RANGE], peer.admitted_s = 42.0, back_s * is_another_peer
    slip.update(back_s, 0.0)
    assert slip.jolt_m == jolt_m
