import numpy as np
import pytest

from icestake.stake import wire
from icestake.stake.bearings import mute_misplaced
from icestake.stake.neighbours import MODES, Neighbours
from icestake.stake.patch import Patch
from tests.stake.net import MODEL

PLACES = [0j, 40 + 50j, -35 + 20j, 10 - 45j, 60 - 10j, -50 - 30j, -5 + 70j]  # the stake itself is on the axis


def heard(claims: dict[int, complex], peers: int = 6) -> list[int]:
    """The peers that are still believed. The patch has a frame of its own, turned and mirrored."""
    neighbours, places = Neighbours(1, 0, MODEL), np.array(PLACES[: peers + 1])
    for number in range(1, peers + 1):
        peer, _ = neighbours.admit(wire.Message(number + 1, 0, 0.0, 0, b""), 0.0)
        neighbours.table[peer.slot, MODES] = 1
        neighbours.clouds[peer.slot, 0, 0] = 500 + claims.get(number, places[number])
    mute_misplaced(neighbours, Patch(np.arange(1, peers + 2), 1j * places.conj(), np.ones(peers + 1)), MODEL.range_m)
    return (1 + np.flatnonzero(neighbours.table[:, MODES])).tolist()


def test_a_mirror_image_that_fits_its_range_exactly_is_not_heard():
    assert heard({1: PLACES[1].conjugate()}) == [2, 3, 4, 5, 6]


@pytest.mark.parametrize(
    "claims, peers",
    [({}, 6), ({1: PLACES[1] + 8}, 6), ({1: 40 - 50j, 2: -35 - 20j}, 6), ({1: 40 - 50j}, 3)],
    ids=["honest", "a few metres out", "two, so the patch may be folded", "too few witnesses"],
)
def test_every_peer_is_heard_unless_the_rest_agree_against_one(claims, peers):
    assert len(heard(claims, peers)) == peers
