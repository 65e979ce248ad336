"""One stake with six links, and what it makes of an empty disk, or of one that may be old."""

import cmath
import math
from types import SimpleNamespace

import pytest

from icestake.stake.clock.logbook import note_hole
from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.records import WORD
from icestake.stake.ports import DAY_S, Reading
from icestake.storage.memory import MemoryDisk

OWN, PEERS = 99, range(1, 7)


def booted(disk, blank_s, first_s, is_new=False):
    """All its links have readings from `first_s` on."""
    amnesia = Amnesia(SimpleNamespace(address=OWN), disk, blank_s or first_s, blank_s is not None, is_new)
    amnesia.take([Reading(OWN, peer, first_s, 50.0) for peer in PEERS])
    return amnesia


def back(disk, firsts_s, *holes):
    """After these holes, with links to peers 1, 2 and so on that were first read at these times."""
    for from_s, to_s in holes:
        note_hole(disk, from_s, to_s)
    amnesia = Amnesia(SimpleNamespace(address=OWN, peers=range(1, len(firsts_s) + 1)[:16]), disk, max(firsts_s), False)
    amnesia.take([Reading(OWN, peer, first_s, 50.0) for peer, first_s in enumerate(firsts_s, 1)])
    return amnesia


def word(amnesia, tag=0):
    return WORD.pack(tag << 8, 0, 0) + amnesia.tell(3)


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
    refilled.hear(9500.0, word(neighbour))
    assert refilled.forgotten_s(9500.0) == booted(disk, None, 5060.0).forgotten_s(100 * DAY_S) == 9000.0
    assert word(refilled) == word(neighbour)


def test_one_whose_links_are_older_than_its_neighbours_wipe_is_not():
    refilled = booted(MemoryDisk("s"), 9000.0, 60.0)
    refilled.hear(9500.0, word(booted(MemoryDisk("s"), 5000.0, 5060.0)))
    assert refilled.forgotten_s(9500.0) == -math.inf and not refilled.tell(3)


HOLE, OLD_S, NEW_S = (3000.0, 6000.0), 60.0, 6100.0
BANK_S = [OLD_S] * 4 + [NEW_S] * 2


def test_a_copy_of_a_disk_from_before_its_first_reading_is_blind_when_it_boots_later():
    booted(disk := MemoryDisk("s"), 5000.0, 5100.0, is_new=True)
    note_hole(disk, 5000.0, 9000.0)
    assert booted(disk, 9000.0, 9060.0).forgotten_s(9600.0) == 9000.0


def test_a_disk_that_was_tried_before_its_stake_was_planted_is_new_if_it_is_told_so():
    note_hole(disk := MemoryDisk("s"), 100.0, 9000.0)
    assert booted(disk, 9000.0, 9060.0, is_new=True).wipes_s(9600.0) == ()


@pytest.mark.parametrize(
    ("new", "wipes_s", "forgotten_s"), [(0, (), -math.inf), (1, (6000,), -math.inf), (2, (6000,), 6000)]
)
def test_a_hole_counts_only_by_the_links_that_begin_after_it(new, wipes_s, forgotten_s):
    amnesia = back(MemoryDisk("s"), [OLD_S] * (6 - new) + [NEW_S] * new, HOLE)
    assert (amnesia.wipes_s(7000.0), amnesia.forgotten_s(7000.0)) == (wipes_s, forgotten_s)
    assert amnesia.wipes_s(8 * DAY_S) == wipes_s
    amnesia.look(9 * DAY_S, lambda among: dict.fromkeys(among, 1j))
    assert amnesia.wipes_s(9 * DAY_S) == wipes_s * (new > 1)


def test_a_reboot_of_a_few_minutes_leaves_no_hole():
    assert back(MemoryDisk("s"), BANK_S, (5500.0, 6000.0)).wipes_s(7000.0) == ()


def test_a_later_power_cut_does_not_cure_a_blind_stake():
    back(disk := MemoryDisk("s"), BANK_S, HOLE)
    later = back(disk, BANK_S, (9 * DAY_S, 10 * DAY_S))
    assert (later.forgotten_s(20 * DAY_S), later.wipes_s(20 * DAY_S)) == (6000.0, (6000.0,))


@pytest.mark.parametrize(("holes", "is_cured"), [([], True), ([(500.0, 2000.0)], True), ([(5000.0, 6000.0)], False)])
def test_a_link_is_not_forgotten_if_its_far_end_had_no_hole_then(holes, is_cured):
    asker, peer = back(disk := MemoryDisk("s"), BANK_S, HOLE), back(MemoryDisk("p"), [OLD_S], *holes)
    assert asker.is_asking(7000.0) and not asker.is_asking(7100.0) and asker.is_asking(9000.0)
    assert peer.hear(9000.0, word(asker)) == is_cured
    asker.hear(9100.0, word(peer, tag=6))
    assert asker.is_blind == back(disk, BANK_S).is_blind == (not is_cured)


@pytest.mark.parametrize(("compass_deg", "is_blind"), [(360, False), (180, True)])
def test_in_a_crowd_only_those_new_links_count_that_lead_where_no_older_one_does(compass_deg, is_blind):
    bearings_deg = [compass_deg * n / 20 for n in range(20)] + [250, 260, 270, 280, 290, 300]
    offsets = {peer: cmath.rect(3, math.radians(each)) for peer, each in enumerate(bearings_deg, 1)}
    amnesia = back(disk := MemoryDisk("s"), firsts_s := [OLD_S] * 20 + [NEW_S] * 6, HOLE)
    amnesia.look(7000.0, lambda among: {each: offsets[each] for each in among})
    assert amnesia.is_blind == bool(amnesia.wipes_s(7000.0)) == back(disk, firsts_s).is_blind == is_blind


@pytest.mark.parametrize(("bearing_deg", "is_blind"), [(270, True), (70, False)])
def test_one_new_link_is_enough_if_it_leads_where_no_older_one_does(bearing_deg, is_blind):
    offsets = {n: cmath.rect(3, math.radians(each)) for n, each in enumerate([0, 45, 90, 135, 180, bearing_deg], 1)}
    amnesia = back(MemoryDisk("s"), [OLD_S] * 5 + [NEW_S], HOLE)
    amnesia.look(7000.0, lambda among: {each: offsets[each] for each in among})
    assert amnesia.is_blind == is_blind


class Spoilt(MemoryDisk):
    def spoil(self, name):
        self.spoilt, self._slots[name] = name, b""

    def is_spoilt(self, name):
        return name == getattr(self, "spoilt", None)


@pytest.mark.parametrize("slot", ["holes", "whole since"])
@pytest.mark.parametrize("is_far_end_whole", [False, True])
def test_a_stake_that_cannot_read_its_doubts_is_blind_until_its_far_ends_vouch(slot, is_far_end_whole):
    booted(disk := Spoilt("s"), 5000.0, 5060.0)
    if slot != "holes":
        booted(disk := Spoilt("s"), 5000.0, 5060.0, is_new=True)
    disk.spoil(slot)
    asker = booted(disk, None, 5060.0)
    assert asker.is_blind and asker.is_asking(7000.0)
    for tag in PEERS:
        peer = booted(MemoryDisk("p"), 5000.0, 5060.0, is_new=is_far_end_whole)
        peer.hear(7000.0, word(asker))
        asker.hear(7100.0, word(peer, tag))
    assert asker.is_blind == (not is_far_end_whole)
