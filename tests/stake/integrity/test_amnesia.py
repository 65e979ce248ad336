"""One stake with six links, and what it makes of an empty disk."""

import math
from types import SimpleNamespace

import pytest

from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.records import WORD
from icestake.stake.ports import DAY_S, Reading
from icestake.storage.memory import MemoryDisk

OWN, PEERS = 99, range(1, 7)


def booted(disk, blank_s, first_s, is_new=False):
    """All its links have readings from `first_s` on."""
    amnesia = Amnesia(SimpleNamespace(address=OWN), disk, blank_s, is_new)
    amnesia.take([Reading(OWN, peer, first_s, 50.0) for peer in PEERS])
    return amnesia


@pytest.mark.parametrize("wiped_s", [200.0, 9 * DAY_S])
def test_an_empty_disk_is_blind_at_any_time_and_for_good_unless_it_is_told_that_it_is_new(wiped_s):
    assert booted(disk := MemoryDisk("s"), wiped_s, wiped_s + 60).forgotten_s(wiped_s + 600) == wiped_s
    assert booted(disk, None, wiped_s + 60).forgotten_s(100 * DAY_S) == wiped_s
    assert booted(MemoryDisk("s"), wiped_s, wiped_s + 60, is_new=True).forgotten_s(wiped_s + 600) == -math.inf


def test_a_new_stake_that_restarts_before_its_first_reading_is_still_new():
    booted(disk := MemoryDisk("s"), 5000.0, 5100.0, is_new=True)
    assert booted(disk, 5060.0, 5100.0).forgotten_s(6000.0) == -math.inf


def test_a_stake_that_is_refilled_by_blind_neighbours_is_blind_too():
    neighbour = booted(MemoryDisk("s"), 5000.0, 5060.0)
    refilled = booted(disk := MemoryDisk("s"), 9000.0, 5060.0)
    assert refilled.forgotten_s(9500.0) == -math.inf
    refilled.hear(bytes(WORD.size) + neighbour.record())
    assert refilled.forgotten_s(9500.0) == booted(disk, None, 5060.0).forgotten_s(100 * DAY_S) == 9000.0
    assert refilled.record() == neighbour.record()


def test_one_whose_links_are_older_than_its_neighbours_wipe_is_not():
    refilled = booted(MemoryDisk("s"), 9000.0, 60.0)
    refilled.hear(bytes(WORD.size) + booted(MemoryDisk("s"), 5000.0, 5060.0).record())
    assert refilled.forgotten_s(9500.0) == -math.inf and not refilled.record()
