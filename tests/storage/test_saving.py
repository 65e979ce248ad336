"""A host's disks go to its run and back, and no file is lost to one that holds less."""

import errno
import shutil
from contextlib import closing

import pytest

from icestake.stake.ledger.disk import Changes
from icestake.storage import saving
from icestake.storage.holdings import disk_folder, read_holdings
from icestake.storage.saving import save_disks, take_back_disks
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk
from tests.storage.test_copies import KEYS, TAPES, keys
from tests.storage.test_holdings import sqlite_disk


@pytest.fixture
def folders(tmp_path):
    (tmp_path / "data").mkdir()
    return disk_folder(tmp_path / "run"), tmp_path / "data"


@pytest.mark.parametrize(("live", "left"), [(TAPES[:2], 2), (TAPES[2:], 2), ([], 2), (TAPES, 1)])
def test_a_saved_disk_is_kept_unless_the_next_holds_all_of_it(folders, live, left):
    run, data = folders
    sqlite_disk(run, "a", TAPES[:4]).close()
    disk = sqlite_disk(data, "a", live)  # left open, so that its commits are in its log
    for _ in range(2):
        save_disks(data, run)
    disk.close()
    assert keys(read_holdings([run.parent], ["a"])) == sorted({*KEYS[:4], *(each.key for each in live)})
    assert len(list(run.glob("*.sqlite*"))) == left


@pytest.mark.parametrize(("live", "wanted"), [(None, TAPES[:4]), (TAPES[:2], TAPES[:4]), (TAPES, TAPES)])
def test_a_stake_starts_on_the_newer_of_its_disks(folders, live, wanted):
    run, data = folders
    sqlite_disk(run, "a", TAPES[:4]).close()
    sqlite_disk(data, "b", []).close()
    if live:
        sqlite_disk(data, "a", live).close()
    take_back_disks(run, data)
    assert read_disk(disk_path(data, "a")) == wanted


@pytest.mark.parametrize("is_restored", [False, True])
def test_the_newer_disk_is_known_though_both_have_the_same_readings(folders, is_restored):
    def note(state):
        with closing(SqliteDisk(disk_path(data, "a"))) as disk:
            disk.commit(Changes(slots=[("lost", state)]))

    run, data = folders
    note(b"first job")
    save_disks(data, run)
    backup = shutil.copytree(data, data.with_name("backup"))
    note(b"second job")
    save_disks(data, run)
    note(b"killed job")
    if is_restored:
        shutil.rmtree(data)
        backup.rename(data)
    take_back_disks(run, data)
    with closing(SqliteDisk(disk_path(data, "a"))) as disk:
        assert disk.slot("lost") == (b"second job" if is_restored else b"killed job")


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_a_damaged_disk_replaces_nothing_and_outlives_a_cleaning(folders, is_set_aside):
    run, data = folders
    sqlite_disk(run, "a", TAPES[:2]).close()
    sqlite_disk(data, "a", TAPES).close()
    path = disk_path(data, "a")
    path.write_bytes(path.read_bytes().replace(b"tape 0", b"tape 9"))
    if is_set_aside:
        SqliteDisk(path).set_aside()
    for _ in range(2):
        save_disks(data, run)
    shutil.rmtree(data)
    assert keys(read_holdings([run.parent], ["a"])) == KEYS
    assert len(list(run.glob("*.sqlite*.damaged"))) == 1


def test_disks_are_saved_from_a_data_folder_that_is_full(folders, monkeypatch):
    run, data = folders

    def write_whole(path, content, write=saving.write_whole):
        if path.parent == data:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, content)

    sqlite_disk(data, "a", TAPES).close()
    with monkeypatch.context() as patch:
        patch.setattr(saving, "write_whole", write_whole)
        save_disks(data, run)
    take_back_disks(run, data)
    assert [read_disk(disk_path(folder, "a")) for folder in folders] == [TAPES, TAPES]
