"""One quad of one tile, through a row of editions."""

import math

import pytest

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.kept_bars import OPENING, KeptBars, StoredBars, is_barred
from icestake.stake.integrity.gaps.amnesia import NEW_DISK_S, new_disk_until_s
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, RangingSheet, TerrainSheet
from icestake.storage.memory import MemoryDisk
from tests.stake.hazard_map.bench import ROUND_S, Bench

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


@pytest.mark.parametrize(
    "changed",
    [{}, {"terrain": TerrainSheet(max_speed_m_per_day=3.04)}, {"ranging": RangingSheet(range_m=70.0)}],
    ids=["nothing", "speed bound", "range"],
)
def test_a_stored_bar_keeps_its_place_through_a_change_of_settings(changed):
    before, after = (model_of(DataSheet(**keys), (0.0, 0.0, 2e4, 2e4), 60.0) for keys in ({}, changed))
    disk, (held, marks), crack = MemoryDisk("s0"), tiles.blank(), Grid(before).place(202, 300)
    tiles.bar(held, marks, tiles.OPENING, crack.real, crack.imag, 0.0, 0)
    StoredBars(disk, before).add(held[:, OPENING], Grid(before).place(1500, 900))
    held[:, OPENING] = StoredBars(disk, after).recall(0.0)
    assert [is_barred(held, Grid(after).place(x, 300)) for x in (100, 202, 304)] == [False, True, False]
    assert (StoredBars(disk, after).recall(0.0) == held[:, OPENING]).all()


def test_a_neighbours_stored_place_outlasts_a_change_of_range():
    Bearings(disk := MemoryDisk("s0"), 20.0, False).keep({7: (3j, 0.25)}, {7})
    assert Bearings(disk, 15.0, False).disc(7)[0] == 4j


def test_a_handheld_out_of_earshot_goes_on_showing_its_crevasses(tmp_path):
    def alarms(column, row, _):
        return [((3, 1), "opening")] * ((column, row) == (2, 1))

    silence = {"kind": "silence", "start_s": 60 * ROUND_S, "select": {"all": True}}
    bench = Bench(tmp_path, 6, 4, 190, {"team": ((0, 1), 0)}, alarms=alarms, fault=[silence])
    assert (bar := bench.shown("team", 59, "hazards")).area
    assert bench.shown("team", 189, "hazards").covers(bar)
