"""Readers unite every copy of a disk, and name what they cannot read."""

import errno
import itertools
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pytest

from icestake.errors import UserError
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading
from icestake.storage import ack_log, parquet
from icestake.storage.holdings import MIRRORED, disk_folder, dump_disks, read_holdings
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import disk_path
from tests.storage.test_holdings import A, B, sqlite_disk

TAPES = [Reading(A, B, float(n), 40.0 + n, f"tape {n}") for n in range(6)]
KEYS = [each.key for each in TAPES]


def memory_disk(readings):
    disk = MemoryDisk("a")
    disk.commit(Changes(add=readings))
    return disk


def keep_log(run, host, readings):
    (run / "disks" / "mirror").mkdir(parents=True, exist_ok=True)
    path = run / "disks" / "mirror" / f"{host}-1{ack_log.SUFFIX}"
    path.write_bytes(b"".join(ack_log.encode(ack_log.Ack(1.0, B, each)) for each in readings) + bytes(500))
    return path


def keys(found):
    return sorted(set(found.table["reading"].to_pylist()))


def test_old_new_and_backed_up_copies_are_united_in_any_order(tmp_path):
    sqlite_disk(disk_folder(tmp_path / "old"), "a", TAPES[:2])
    dump_disks(tmp_path / "new", "host0", [memory_disk(TAPES[1:3])])
    dump_disks(tmp_path / "buddy" / MIRRORED, "host1", [memory_disk(TAPES[2:5])])
    dump_disks(tmp_path / "other" / MIRRORED, "host2", [memory_disk(TAPES[5:])])
    for order in itertools.permutations(tmp_path.iterdir()):
        assert read_holdings(order, ["a"]).table["reading"].to_pylist() == KEYS


def test_a_lost_machines_readings_are_read_from_the_logs_of_a_running_host(tmp_path):
    keep_log(tmp_path / "one", 0, TAPES[:4])
    keep_log(tmp_path / "two", 0, TAPES)
    found = read_holdings([tmp_path / "one", tmp_path / "two"], ["a", "b"])
    assert (len(found.table), keys(found), found.from_backup) == (12, KEYS, ["a", "b"])


def test_a_log_stands_in_for_what_its_host_never_got_back_and_for_no_other_loss(tmp_path):
    runs = [tmp_path / "own", tmp_path / "buddy"]
    for host, run in enumerate(runs):
        (run / "hosts").mkdir(parents=True)
        (run / "run.json").write_text(f'{{"host": {host}}}')
    (runs[0] / "hosts" / "0.stakes.json").write_text('["a", "b"]')
    for stake in "ab":
        sqlite_disk(disk_folder(runs[0]), stake, TAPES[:1])
    keep_log(runs[0], 0, TAPES[:3])
    keep_log(runs[1], 0, TAPES)
    found = read_holdings(runs, ["a", "b"])
    assert (keys(found), found.only_logged["reading"].to_pylist()) == (KEYS[:1] + KEYS[3:], KEYS[1:3])


def test_a_second_dump_takes_nothing_from_the_first(tmp_path):
    dump_disks(tmp_path, "host0-0", [memory_disk(TAPES)])
    dump_disks(tmp_path, "host0-0", [disk_path(tmp_path, "a")])
    assert keys(read_holdings([tmp_path], ["a"])) == KEYS


def test_a_disk_that_could_not_be_read_for_its_dump_is_read_again(tmp_path):
    path = disk_path(disk_folder(tmp_path), "a")
    path.write_bytes(b"junk" * 500)
    dump_disks(tmp_path, "host0-0", [path])
    path.unlink()
    assert read_holdings([tmp_path], ["a"]).problems
    sqlite_disk(path.parent, "a", TAPES)
    found = read_holdings([tmp_path], ["a"])
    assert (keys(found), found.problems) == (KEYS, [])


@pytest.mark.parametrize("asked", ["data/renamed", "elsewhere/renamed", None])
def test_a_run_goes_on_with_the_disks_that_it_has(tmp_path, asked):
    first = disk_folder(tmp_path / "run", "host0", tmp_path / "data" / "first")
    assert disk_folder(tmp_path / "run", "host0", asked and tmp_path / asked) == first
    (tmp_path / "data").rename(tmp_path / "mounted")
    assert disk_folder(tmp_path / "run", "host0", tmp_path / "mounted" / "renamed") == tmp_path / "mounted" / "first"


def test_disks_that_were_moved_are_preferred_to_the_folder_that_they_left(tmp_path):
    disk_folder(tmp_path / "run", "host0", tmp_path / "old" / "first")
    (moved := tmp_path / "new" / "first").mkdir(parents=True)
    sqlite_disk(moved, "a", TAPES)
    assert disk_folder(tmp_path / "run", "host0", moved.with_name("renamed")) == moved
    assert disk_folder(tmp_path / "another", "host0", moved.with_name("renamed")).samefile(moved)  # if RUN is lost


@pytest.mark.parametrize("asked", ["mistyped/first", None])
def test_disks_that_were_out_of_reach_at_a_restart_are_still_read(tmp_path, asked):
    run, data = tmp_path / "run", tmp_path / "data"
    sqlite_disk(disk_folder(run, "host0", data / "first"), "a", TAPES[:2]).close()
    away = data.rename(tmp_path / "unmounted")
    sqlite_disk(disk_folder(run, "host0", asked and tmp_path / asked), "a", TAPES[2:]).close()
    assert not read_holdings([run], ["a"]).problems
    away.rename(data)
    assert keys(read_holdings([run], ["a"])) == KEYS
    disk_folder(run, "host0", data / "first")
    assert keys(read_holdings([run], ["a"])) == KEYS


def test_a_copied_log_keeps_what_damage_took_from_the_original(tmp_path):
    path, copy = keep_log(tmp_path, 0, TAPES[:4]), tmp_path / "copy"
    ack_log.copy_logs(path.parent, copy)
    whole = keep_log(tmp_path, 0, TAPES).read_bytes()
    path.write_bytes(b"\1" + whole[1:])
    ack_log.copy_logs(path.parent, copy)
    assert (copy / path.name).read_bytes() == whole[:-500]


def test_disks_inside_the_run_stay_in_use_when_data_is_added(tmp_path):
    sqlite_disk(inside := disk_folder(tmp_path), "a", TAPES)
    assert disk_folder(tmp_path, "host0", tmp_path / "data") == inside


def test_a_missing_folder_and_a_damaged_log_are_named(tmp_path):
    disk_folder(tmp_path, "host0", tmp_path / "data").rmdir()
    path = keep_log(tmp_path, 1, TAPES)
    path.write_bytes(b"\1" + path.read_bytes()[1:])
    said = "".join(read_holdings([tmp_path], ["a"]).problems)
    assert str(tmp_path / "data") in said and path.name in said


def test_damage_inside_a_disks_log_is_named_and_a_torn_end_is_not(tmp_path):
    disk = sqlite_disk(disk_folder(tmp_path / "live"), "a", TAPES[:1])
    for tape in TAPES[1:]:
        disk.commit(Changes(add=[tape]))
    whole = Path(f"{disk.path}-wal").read_bytes()
    used = len(whole.rstrip(b"\0"))
    flipped = [whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :] for at in (5, 17, 42, 3000, used // 2)]
    for number, log in enumerate([whole, whole[: used - 700], *flipped]):
        folder = disk_folder(tmp_path / str(number))
        shutil.copy(disk.path, folder)
        (folder / f"{disk.path.name}-wal").write_bytes(log)
        assert bool(read_holdings([folder.parent], ["a"]).problems) == (number >= 2)


@pytest.mark.parametrize("has_index", [True, False])
@pytest.mark.parametrize("size", [512, 4096])
def test_a_blank_sector_in_a_disks_last_commit_loses_nothing_in_silence(tmp_path, has_index, size):
    disk = sqlite_disk(disk_folder(tmp_path / "live"), "a", TAPES[:-1])
    first = len(Path(f"{disk.path}-wal").read_bytes().rstrip(b"\0"))
    disk.commit(Changes(add=TAPES[-1:]))
    log = Path(f"{disk.path}-wal").read_bytes()
    starts = range(first // size * size, len(log.rstrip(b"\0")), size)
    assert len(starts) > 1
    for start in starts:
        folder = disk_folder(tmp_path / str(start))
        (folder / f"{disk.path.name}-wal").write_bytes(log[:start] + bytes(size) + log[start + size :])
        for ending in ("", "-shm")[: 1 + has_index]:
            shutil.copy(f"{disk.path}{ending}", folder)
        found = read_holdings([folder.parent], ["a"])
        assert found.problems or keys(found) == KEYS, start


def test_a_disk_whose_pages_disagree_is_named_and_gives_its_sound_rows(tmp_path):
    disk = sqlite_disk(disk_folder(tmp_path), "a", TAPES)
    disk.close()
    with closing(sqlite3.connect(disk.path, isolation_level=None)) as db:
        db.executescript("PRAGMA writable_schema = ON; DELETE FROM sqlite_master WHERE name = 'keys'")
    found = read_holdings([tmp_path], ["a"])
    assert keys(found) == KEYS and "integrity" in found.problems[0]


def test_a_disk_whose_stake_stops_while_it_is_opened_is_not_called_unreadable(tmp_path, monkeypatch):
    disk, connect = sqlite_disk(disk_folder(tmp_path), "a", TAPES), sqlite3.connect

    def as_the_log_goes(*_, **__):
        disk.close()
        monkeypatch.setattr(sqlite3, "connect", connect)
        return connect(tmp_path / "gone" / "log")

    monkeypatch.setattr(sqlite3, "connect", as_the_log_goes)
    assert read_holdings([tmp_path], ["a"]).problems == []


def test_the_hidden_files_of_a_mac_are_passed_over(tmp_path):
    sqlite_disk(disk_folder(tmp_path), "a", TAPES).close()
    dump_disks(tmp_path, "host0", [])
    keep_log(tmp_path, 0, [])
    for path in list(tmp_path.rglob("*.*")):
        path.with_name(f"._{path.name}").write_bytes(b"\0\5\x16\7" + bytes(200))
    found = read_holdings([tmp_path], ["a"])
    assert (keys(found), found.problems) == (KEYS, [])


def test_a_folder_named_by_a_time_is_no_uri_and_every_bit_of_a_footer_counts(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (folder := Path("run-2027-07-03T09:30:00")).mkdir()
    table, path = pa.table({"t_s": [1.0, 2.0]}), folder / "part.parquet"
    with parquet.writing(path, table.schema) as writer:
        writer.write_table(table)
    with parquet.reading(path) as file:
        assert file.read() == table
    whole = path.read_bytes()
    for at in range(len(whole) - 8 - int.from_bytes(whole[-8:-4], "little"), len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        with pytest.raises(UserError, match="cannot be read"), parquet.reading(path):
            pass


def test_a_host_whose_note_of_its_data_folder_cannot_be_read_starts_only_if_its_disks_are_there(tmp_path, monkeypatch):
    def read_bytes(path):
        raise OSError(errno.EIO, "Input/output error", str(path))

    run, data = tmp_path / "run", tmp_path / "data"
    disk_path(disk_folder(run, "host0", data), "own").touch()
    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    assert disk_folder(run, "host0", data) == data
    with pytest.raises(UserError, match=r"host0\.folder cannot be read"):
        disk_folder(run, "host0", tmp_path / "mistyped")
