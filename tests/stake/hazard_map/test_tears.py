"""The vote of one stake's links, each of which is 50 m long until it changes in the second hour."""

import numpy as np
import pytest

from icestake.stake.integrity.gaps.history import History
from icestake.stake.integrity.gaps.tears import torn
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Reading
from icestake.stake.radio.neighbours import Neighbours

MODEL = model_of(DataSheet(), (0.0, 0.0, 1e3, 1e3), 60.0)
OWN = 99


def vote(*links, crowded=False, offsets=None, born_s=None):
    """Each link is its ranges before, and those after."""
    histories = {}
    for peer, (before_m, after_m) in enumerate(links):
        times_s = [*range(0, 600 * len(before_m), 600), *range(4000, 5000, 60)]
        first, *rest = (Reading(OWN, peer, *each) for each in zip(times_s, before_m + after_m, strict=False))
        histories[peer] = History(MODEL, first)
        assert all(map(histories[peer].take, rest))
    neighbours = Neighbours(OWN, 0, MODEL)
    neighbours.crowded = crowded
    neighbours.round = round((7200 - born_s) / 60) if born_s else 0
    return sorted(torn(histories, offsets or {}, neighbours, MODEL, 7200.0)[0])


def link(change_m, readings=3):
    return [50.0] * readings, [50.0 + change_m] * 2


HELD = [link(0)] * 5
SILENT = [70.0] * 3, []


@pytest.mark.parametrize(
    ("links", "named"),
    [
        ([link(6), link(3), *HELD], [0, 1]),
        ([link(6, readings=1), link(3, readings=1), *HELD], [0, 1]),
        ([link(35), SILENT, SILENT, *HELD], [0]),
        ([link(6), SILENT, SILENT, *HELD], []),
        ([link(6), *HELD], []),
        ([link(4)] * 7, []),
        ([link(6), ([50.0] * 3, [58.0, 50.0]), *HELD], []),
        ([link(30), link(12), link(-20, readings=1), link(-30, readings=1), link(-9, readings=1)], []),
    ],
    ids=[
        "a gap",
        "a gap under young links",
        "a gap that puts most out of range",
        "dead links",
        "one neighbour moved",
        "a faulty radio",
        "a wild result",
        "the stake itself moved while its links were young",
    ],
)
def test_only_a_gap_names_links(links, named):
    assert vote(*links) == named


def test_a_wild_first_result_beside_dead_links_is_no_gap():
    assert not vote(link(35, readings=1), SILENT, SILENT, *HELD)


@pytest.mark.parametrize(("turn", "named"), [(1.0, [0, 1]), (np.pi, [])])
def test_two_links_that_grew_in_opposite_directions_are_no_gap(turn, named):
    assert vote(link(1.5), link(1.5), *HELD, offsets={0: 3 + 0j, 1: 3 * np.exp(1j * turn)}) == named


@pytest.mark.parametrize(("born_s", "named"), [(60, [0, 1]), (3600, [])])
def test_a_stake_that_was_off_while_its_links_grew_a_little_may_stand_in_a_new_hole(born_s, named):
    assert vote(link(1.5), link(1.5), *HELD, born_s=born_s) == named


def test_links_that_a_crowd_has_displaced_did_not_snap():
    assert not vote(link(35), SILENT, SILENT, *HELD, crowded=True)


def test_links_that_stepped_later_did_not_hold_through_a_move_that_a_seldom_read_link_shows():
    """The stake is carried 20 m at 8,000 s. One link had a small step long before, and three were last read then."""
    offsets = {peer: 3 * np.exp(2j * np.pi * peer / 8) for peer in range(8)}
    histories = {}
    for peer, offset in offsets.items():
        before_s = [0, 600, 1200] if peer in (0, 3, 4) else [0, 600, 1200, 4000, 4060, 7000]
        ranges = [(t_s, 60 + 1.5 * (peer == 2 and t_s >= 4000)) for t_s in before_s]
        ranges += [(t_s, ranges[-1][1] - 20 * offset.real / 3) for t_s in (8200, 8260)]
        first, *rest = (Reading(OWN, peer, *each) for each in ranges)
        histories[peer] = History(MODEL, first)
        assert all(map(histories[peer].take, rest))
    assert not torn(histories, offsets, Neighbours(OWN, 0, MODEL), MODEL, 12000.0)[0]
