import os

import pyarrow.parquet as pq
import pytest

from icestake.errors import UserError
from icestake.stake.ledger.disk import Changes, reading_id
from icestake.stake.ports import Reading, address
from icestake.storage import holdings
from icestake.storage.holdings import disk_folder, dump_disks, read_holdings
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path

A, B = address("a"), address("b")
READINGS = [Reading(A, B, -2.0, 40.01), Reading(B, A, 7.0, 1 / 3, "tape 1"), Reading(B, A, 10**7 + 0.0, 40.02)]


def sqlite_disk(folder, stake_id, readings):
    disk = SqliteDisk(disk_path(folder, stake_id))
    disk.commit(Changes(add=readings))
    return disk


def test_live_files_and_dumps_of_either_disk_read_alike(tmp_path):
    simulated = MemoryDisk("a")
    simulated.commit(Changes(add=READINGS))
    dump_disks(tmp_path / "sim", "worker0", [simulated])
    real = sqlite_disk(disk_folder(tmp_path / "live", "host0", tmp_path / "data"), "a", READINGS)
    dump_disks(tmp_path / "done", "host0", [real.path, disk_path(tmp_path, "never planted")])
    for run in ("sim", "live", "done"):
        found = read_holdings([tmp_path / run], ["b", "a", "never planted"])
        assert found.stakes == ["a"]
        assert found.table.to_pydict() == {
            "stake": ["a"] * 3,
            "reading": [reading_id(reading) for reading in READINGS],
            "a": ["a", "b", "b"],
            "b": ["b", "a", "a"],
            "t_s": [reading.t_s for reading in READINGS],
            "range_m": [reading.range_m for reading in READINGS],
            "count": [1] * 3,
            "first_s": [reading.t_s for reading in READINGS],
            "last_s": [reading.t_s for reading in READINGS],
        }


def test_a_disk_counts_once_and_its_dump_hides_nothing(tmp_path):
    sqlite_disk(disk_folder(tmp_path), "a", READINGS)
    sqlite_disk(disk_folder(tmp_path), "b", READINGS)
    dump_disks(tmp_path, "host0", [MemoryDisk("a")])
    found = read_holdings([tmp_path, tmp_path], ["a", "b"])
    assert found.stakes == ["a", "b"]
    assert found.table["stake"].to_pylist() == ["a"] * 3 + ["b"] * 3


def test_backups_stand_in_for_a_disk_that_is_gone_and_add_to_one_that_is_old(tmp_path):
    for count in (1, 3, 2):
        backups = [MemoryDisk("a"), MemoryDisk("b")]
        for backup in backups:
            backup.commit(Changes(add=READINGS[:count]))
        dump_disks(tmp_path / holdings.MIRRORED, f"buddy{count}", backups)
    sqlite_disk(disk_folder(tmp_path), "b", READINGS[:1])
    found = read_holdings([tmp_path], ["a", "b", "c"])
    assert found.table["stake"].to_pylist() == ["a", "a", "a", "b", "b", "b"]
    assert found.from_backup == ["a", "b"]


def test_many_files_are_read_in_parallel_with_the_same_result(tmp_path, monkeypatch):
    ids = [f"s{index}" for index in range(8)]
    for name in ids:
        sqlite_disk(disk_folder(tmp_path), name, [Reading(address(name), B, 1.0, 2.0)])
    serial = read_holdings([tmp_path], ids)
    monkeypatch.setattr(holdings, "_DISKS_PER_BATCH", 1)
    assert read_holdings([tmp_path], ids) == serial
    assert serial.table["a"].to_pylist() == ids


def test_a_newer_or_broken_dump_is_refused(tmp_path):
    dump_disks(tmp_path, "w", [MemoryDisk("a")])
    path = tmp_path / "disks" / "w.parquet"
    pq.write_table(pq.read_table(path).replace_schema_metadata({"icestake_disks": "2"}), path)
    with pytest.raises(UserError, match="format 2"):
        read_holdings([tmp_path], ["a"])
    path.write_bytes(b"junk")
    with pytest.raises(UserError, match="cannot be read"):
        read_holdings([tmp_path], ["a"])


def test_the_pointer_to_a_data_folder_is_synced_so_that_a_power_cut_cannot_hide_the_disks(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr("os.fsync", lambda descriptor: synced.append(os.fstat(descriptor)))
    disk_folder(tmp_path / "run", "host0", tmp_path / "data")
    pointer = (tmp_path / "run/disks/host0.folder").stat()
    assert (pointer.st_ino, pointer.st_size) in [(each.st_ino, each.st_size) for each in synced]


@pytest.mark.parametrize("workers", [1, 3])
def test_real_disks_are_united_a_few_at_a_time_and_give_the_same_rows(tmp_path, monkeypatch, workers):
    monkeypatch.setattr(holdings, "_PART_BYTES", 1)
    monkeypatch.setattr(holdings, "_GROUP_READINGS", 2)
    runs, ids = [tmp_path / "host", tmp_path / "backup"], list("abcde")
    for run, stakes, count in ((runs[0], "abc", 3), (runs[1], "dcb", 1)):
        disks = [sqlite_disk(disk_folder(run), stake, READINGS[:count]) for stake in stakes]
        dump_disks(run, "host0", [disk.path for disk in disks[1:]])
    disk_path(disk_folder(runs[0]), "d").write_bytes(b"spoilt" * 999)
    (mirrored := MemoryDisk("e")).commit(Changes(add=READINGS[1:]))
    dump_disks(runs[0] / holdings.MIRRORED, "buddy", [mirrored])
    whole, parts = read_holdings(runs, ids), list(holdings.holdings_in_parts(runs, ids, workers))
    assert sorted(part.stakes for part in parts) == [[stake] for stake in ids]
    parts_rows = [row for part in sorted(parts, key=lambda part: part.stakes) for row in part.table.to_pylist()]
    assert parts_rows == whole.table.to_pylist() and len(parts_rows) == 12
    assert parts[-1].problems == whole.problems != []
    assert [stake for part in parts for stake in part.from_backup] == whole.from_backup == ["e"]
