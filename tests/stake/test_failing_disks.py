"""Stakes whose disks take no writes, or cannot be read."""

import pytest

import icestake
from icestake.engines.sim import run_sim
from icestake.field.status import describe, read_status
from icestake.stake.ledger.disk import DiskDamagedError, DiskError
from icestake.stake.ports import StakeConfig, address
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from icestake.world.scenario import load_scenario
from tests.office.surveys import gap, grid, route
from tests.stake.net import BOX, ROUND_S, SHEET, Net
from tests.stake.net import grid as square

FULL_S, GAP_S, END_S = 3600, 5400, 7800
CONFIG = StakeConfig("a", 0.0, BOX, ROUND_S, SHEET)
EAST = {f"s{5 * row + column}" for row in range(4) for column in (3, 4)}


class Card:
    def __init__(self, disk, is_full=bool, unreadable=()):
        self._disk, self.is_full, self._unreadable = disk, is_full, unreadable

    def commit(self, changes):
        if self.is_full():
            raise DiskError("database or disk is full")
        self._disk.commit(changes)

    def slot(self, name):
        if name in self._unreadable:
            raise DiskError("disk I/O error")
        return self._disk.slot(name)

    def __getattr__(self, name):
        return getattr(self._disk, name)


def with_a_full_bank(config, disk, now_s):
    stake = Stake(config, card := Card(disk), now_s)
    card.is_full = lambda: config.id in EAST and stake.now_s > FULL_S
    return stake


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("full")
    path = grid(folder, 5, 4, (0, 4, 7, 15, 19), [5], duration_s=END_S, fault=[gap(GAP_S, 2)])
    run_sim(load_scenario(path), folder / "run", 1, frozenset(), with_a_full_bank)
    return folder / "run"


def test_full_cards_on_one_bank_hide_no_gap_and_are_named(run):
    for folder in run, run / "office":
        assert (route(folder, 0.5, 3.5, "--at", GAP_S - 60), route(folder, 0.5, 3.5)) == (0, 1)
        alarms = icestake.open_run(folder).at().alarms.to_pylist()
        assert {each["about"] for each in alarms if each["kind"] == "disk"} == EAST
        assert {each["kind"] for each in alarms if each["stake"] in EAST} >= {"cut", "opening"}
        assert "8 stakes take NO READINGS" in describe(read_status([folder]))


def wake(stake, now_s):
    stake.listen(now_s, [], [])
    return [each for each in stake.speak([]).alarms if each.kind == "disk"]


def test_a_hole_that_cannot_be_stored_at_boot_is_stored_once_the_disk_works():
    Stake(StakeConfig("a", 0.0, BOX, ROUND_S, SHEET, is_new=True), disk := MemoryDisk("a"), 0.0)
    stake = Stake(CONFIG, card := Card(disk, lambda: True), 9000.0)
    assert wake(stake, 9030.0) == [(address("a"), "disk", True)] and not disk.slot("holes")
    card.is_full = bool
    assert wake(stake, 9090.0) == [(address("a"), "disk", False)]
    Stake(CONFIG, sound := disk.copy(), 9100.0)
    assert len(sound.slot("holes")) == 24


@pytest.mark.parametrize("slot", ["holes", "whole since", "opening", "undated ranges"])
def test_a_doubt_that_cannot_be_read_at_boot_counts_as_a_hole(slot):
    Stake(StakeConfig("a", 0.0, BOX, ROUND_S, SHEET, is_new=True), disk := MemoryDisk("a"), 0.0)
    assert not Stake(CONFIG, disk, 100.0).life.notes
    assert any("doubts" in each for each in Stake(CONFIG, Card(disk, unreadable=[slot]), 200.0).life.notes)
    assert any("doubts" in each for each in Stake(CONFIG, disk, 300.0).life.notes)


def test_a_disk_that_is_set_aside_while_its_stake_runs_counts_as_wiped():
    def fail_once(*_):
        del card.log
        raise DiskDamagedError("a reading fails its checksum")

    net = Net(square(3), gps=("0,0", "0,2", "2,0"))
    net.disks["1,1"] = card = Card(MemoryDisk("1,1"))
    del net.stakes["1,1"]
    net.boot("1,1")
    assert not net.run(20).stakes["1,1"].wipes_s
    card.log = fail_once
    net.boot("0,1")  # so that its log is read
    (wiped_s,) = net.run(5).stakes["1,1"].wipes_s
    net.boot("1,1")
    assert net.stakes["1,1"].wipes_s == (wiped_s,)
