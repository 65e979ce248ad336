"""One quad of one tile, through a row of editions."""

import math

import pytest

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.kept_bars import NEW_DISK_S, KeptBars, new_disk_until_s
from icestake.storage.memory import MemoryDisk

CLEAR, OPEN, NEW = (0,), (0, tiles.OPENING), (0, tiles.NEW_DISKS)


def edition(planes, beside=()):
    held = tiles.blank()[0]
    held[0, list(planes)] = 1
    held[0, list(beside)] |= 2
    return held


def is_kept(*editions):
    kept = KeptBars()
    for number in range(len(editions) - 1):
        kept.turn_page(editions[number], float(number), editions[number + 1])
    return bool(kept.quads([editions[-1]])[0, 0] & 1)


@pytest.mark.parametrize(
    ("history", "kept"),
    [
        ([OPEN, CLEAR], False),
        ([OPEN, CLEAR, NEW], False),
        ([OPEN, NEW, CLEAR, CLEAR], True),
        ([OPEN, (), (), NEW], True),
        ([OPEN, NEW, OPEN, CLEAR], False),
        ([tiles.GUESS, NEW], True),
    ],
    ids=["closed", "closed before a wipe", "wiped", "off, then wiped", "found again, then closed", "a guess"],
)
def test_a_bar_is_kept_only_where_the_stakes_may_have_forgotten_it(history, kept):
    assert is_kept(*map(edition, history)) == kept


def test_a_guess_gives_way_to_the_bar_that_is_drawn_beside_it():
    assert not is_kept(edition(tiles.GUESS), edition(NEW, beside=[tiles.OPENING]))


def test_a_guess_does_not_give_way_to_an_edition_that_was_cut_short():
    kept, part = KeptBars(), edition((), beside=[tiles.OPENING])
    kept.turn_page(edition(tiles.GUESS), 0.0, part, is_whole=False)
    assert kept.quads([edition(NEW)])[0, 0] & 1


def test_a_disk_stays_new_through_a_restart():
    disk = MemoryDisk("s0")
    assert new_disk_until_s(disk, None) == -math.inf
    assert new_disk_until_s(disk, 9000.0) == new_disk_until_s(disk, None) == 9000.0 + NEW_DISK_S
