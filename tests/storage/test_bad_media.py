"""Disks and logs on a medium that fails a sync, or cannot read a sector."""

import errno
import math
import os
import shutil
from contextlib import closing
from itertools import permutations
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from icestake.errors import UserError
from icestake.record.journal import recover, refuse_damaged_journals
from icestake.record.parts import PartList, missing_parts
from icestake.stake.ledger.disk import Changes, DiskDamagedError, DiskError, Entry
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.copies import disk_folder
from icestake.storage.salvage import salvage
from icestake.storage.saving import save_disks, take_back_disks
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk
from tests.engines.host.replication.test_replica import some_acks
from tests.record.test_journal_damage import killed
from tests.storage.test_sqlite import OWN, PEERS, some

ACKS = some_acks(0, 0, 300)
ENTRIES = b"".join(map(ack_log.encode, ACKS))


@pytest.fixture
def spoil(monkeypatch):
    """Makes a part of a file unreadable to `pread`, by default its second page."""

    def spoil(path, first=4096, end=8192, real=os.pread):
        def pread(fd, count, start):
            if os.path.samestat(os.fstat(fd), found) and start < end and start + count > first:
                raise OSError(errno.EIO, "Input/output error")
            return real(fd, count, start)

        held.append(os.open(path, os.O_RDONLY))
        found = os.fstat(held[-1])
        monkeypatch.setattr(os, "pread", pread)

    held = []  # so that no later file takes its number
    yield spoil
    for fd in held:
        os.close(fd)


def test_a_log_takes_back_what_it_failed_to_sync(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    with closing(ack_log.AckLog(tmp_path, 0, 1)) as log:
        log.append(first := ack_log.encode(ACKS[0]))
        log.sync()
        log.append(ENTRIES[len(first) :])
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(os, "fdatasync", fail)
            log.sync()
        log.sync()
        assert log.size == len(first)


def test_a_log_writes_the_end_that_an_earlier_life_left_again_before_it_calls_it_synced(tmp_path, monkeypatch):
    (tmp_path / f"0-1{ack_log.SUFFIX}").write_bytes(ENTRIES)
    written = []
    monkeypatch.setattr(ack_log, "write_at", lambda _, data, at: written.append((at, data)))
    with closing(ack_log.AckLog(tmp_path, 0, 1)) as log:
        log.sync()
    assert written == [(0, ENTRIES)]


def test_an_unreadable_sector_of_a_log_is_a_gap_that_can_be_filled(tmp_path, spoil):
    (path := tmp_path / f"0-1{ack_log.SUFFIX}").write_bytes(ENTRIES)
    spoil(path)
    with closing(ack_log.AckLog(tmp_path, 0, 1)) as log:
        start, entries = log.lacking(0, ENTRIES)
        assert 4096 <= len(entries) < 4600
        log.fill(start, entries)
        assert [ack for _, acks in log.pieces() for ack in acks] == ACKS


@pytest.mark.parametrize("ending", ["", "-wal"])
def test_a_disk_with_an_unreadable_sector_is_set_aside(tmp_path, spoil, ending):
    path = disk_path(tmp_path, "own")
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(add=some(200)))
    path.with_name(f"{path.name}-wal").write_bytes(bytes(70_000))
    spoil(f"{path}{ending}")
    with closing(SqliteDisk(path)) as disk:
        with pytest.raises(DiskDamagedError):
            disk.peers()
        disk.set_aside()
        disk.commit(Changes(add=some(1, start=200)))
    assert set(some(1, start=200)) < set(read_disk(path))


@pytest.mark.parametrize("commits", [3, 40])  # in the log's first lap, and in a later one
@pytest.mark.parametrize("size", [512, 4096])
def test_a_sector_of_zeros_hides_no_commit_in_silence(tmp_path, commits, size):
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        for start in range(commits):
            disk.commit(Changes(add=some(3, 3 * start)))
        files = {path.name: path.read_bytes() for path in live.iterdir()}
    log = files[name := f"{disk.path.name}-wal"]
    for at in range(0, len(log.rstrip(b"\0")) - 2 * 4096, size):
        (folder := tmp_path / str(at)).mkdir()
        for each, data in (files | {name: log[:at] + bytes(size) + log[at + size :]}).items():
            (folder / each).write_bytes(data)
        readings, problem = salvage(disk_path(folder, "own"))
        assert problem or len(readings) == 3 * commits, at


def test_zeros_over_the_last_commit_of_a_logs_first_lap_are_named(tmp_path):
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        disk.commit(Changes(add=some(3)))
        at = len((live / (name := f"{disk.path.name}-wal")).read_bytes().rstrip(b"\0"))
        disk.commit(Changes(add=some(3, 3)))
        copy = shutil.copytree(live, tmp_path / "killed")
    data = (copy / name).read_bytes()
    (copy / name).write_bytes(data[:at].ljust(len(data), b"\0"))
    readings, problem = salvage(disk_path(copy, "own"))
    assert problem or len(readings) == 6


def test_a_file_that_was_set_aside_for_a_bad_sector_is_saved_once(tmp_path, spoil):
    run, data = disk_folder(tmp_path / "run"), disk_folder(tmp_path / "data")
    (aside := data / f"{disk_path(data, 'own').name}.damaged").write_bytes(ENTRIES)
    spoil(aside)
    for _ in range(2):
        save_disks(data, run)
    assert [path.name for path in run.glob("*.damaged")] == [aside.name]


def test_a_disk_of_which_nothing_can_be_read_is_left_until_its_storage_is_back(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    with closing(SqliteDisk(path := disk_path(tmp_path, "own"))) as disk:
        disk.commit(Changes(add=some(200)))
        disk.close()
        with monkeypatch.context() as patch, pytest.raises(DiskError) as failure:
            patch.setattr(os, "pread", fail)
            disk.commit(Changes())
        assert failure.type is DiskError
    assert len(read_disk(path)) == 200


@pytest.mark.parametrize(("ending", "least"), [("-wal", 200), ("", 0)])
def test_a_disk_with_a_file_of_which_nothing_can_be_read_is_set_aside_if_its_folder_is_sound(
    tmp_path, spoil, ending, least
):
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        disk.commit(Changes(add=some(200)))
        disk.close()
        disk.commit(Changes(add=some(1, start=200)))
        path = disk_path(shutil.copytree(live, tmp_path / "killed"), "own")
    spoil(f"{path}{ending}", 0, math.inf)
    with closing(SqliteDisk(path)) as disk:
        with pytest.raises(DiskDamagedError):
            disk.peers()
        disk.set_aside()
        disk.commit(Changes(add=some(1, start=201)))
    assert set(some(least) + some(1, start=201)) <= set(read_disk(path))


def test_a_log_of_which_nothing_can_be_read_is_a_gap_if_its_folder_is_sound(tmp_path, spoil):
    for host in (0, 1):
        (tmp_path / f"{host}-1{ack_log.SUFFIX}").write_bytes(ENTRIES)
    spoil(tmp_path / f"0-1{ack_log.SUFFIX}", 0, math.inf)
    with closing(ack_log.AckLog(tmp_path, 0, 1)) as log:
        assert [ack for _, acks in log.pieces() for ack in acks] == []


def test_a_damaged_log_does_not_bring_back_a_submission_that_the_other_ends_replaced(tmp_path):
    (live := tmp_path / "live").mkdir()
    mine, theirs = (Entry(PEERS[0], Reading(*ends, 60.0, 40.0, "tape")) for ends in permutations((OWN, PEERS[0])))
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        disk.commit(Changes(enter=[mine]))
        at = len((live / (name := f"{disk.path.name}-wal")).read_bytes().rstrip(b"\0")) + 500
        for changes in (Changes(add=some(3)), Changes(drop=[mine], enter=[theirs]), Changes(add=some(3, 3))):
            disk.commit(changes)
        copy = shutil.copytree(live, tmp_path / "killed")
    data = bytearray((copy / name).read_bytes())
    data[at] ^= 1
    (copy / name).write_bytes(data)
    with closing(SqliteDisk(disk_path(copy, "own"))) as disk:
        disk.set_aside()
    assert [each for each in read_disk(disk.path) if each.key] == [theirs.reading]


def test_a_host_starts_though_the_stamp_of_its_last_save_cannot_be_read(tmp_path, monkeypatch):
    def read_bytes(path, real=Path.read_bytes):
        if path == data / "saved":
            raise OSError(errno.EIO, "Input/output error")
        return real(path)

    run, data = disk_folder(tmp_path / "run"), disk_folder(tmp_path / "data")
    with closing(SqliteDisk(disk_path(data, "own"))) as disk:
        disk.commit(Changes(add=some(3)))
    save_disks(data, run)
    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    take_back_disks(run, data)
    assert len(read_disk(disk.path)) == 3


def test_a_host_finds_its_data_folder_though_the_note_of_it_is_damaged(tmp_path):
    run, data = tmp_path / "run", tmp_path / "data"
    disk_path(disk_folder(run, "host0", data), "own").touch()
    disk_path(run / "disks", "own").touch()  # from an earlier stop
    (run / "disks" / "host0.folder").write_bytes(bytes(40))
    assert disk_folder(run, "host0", data) == disk_folder(run, "host0") == data


@pytest.mark.parametrize(("rows", "first", "least"), [(3, 0, 0), (200, 0, 100), (200, 4096, 100)])
def test_a_journal_with_an_unreadable_sector_gives_its_other_rows_and_is_kept(tmp_path, spoil, rows, first, least):
    name, data, _ = killed(tmp_path, rows, rows)
    (path := tmp_path / "journal" / name).parent.mkdir()
    path.write_bytes(data)
    spoil(path, first, first + 4096)
    recover(tmp_path)
    assert least <= sum(len(pq.read_table(part)) for part in tmp_path.glob("acks/*.parquet")) < rows
    with pytest.raises(UserError, match=name):
        refuse_damaged_journals([tmp_path])


def test_a_list_of_parts_with_an_unreadable_sector_still_names_the_others(tmp_path, spoil):
    parts, names = PartList(tmp_path, "w"), [f"w-{number:06}" for number in range(800)]
    parts.begin()
    for name in names:
        parts.add("acks", name, 1.0)
    spoil(tmp_path / "parts" / "w.txt", 4096, 4097)
    missing = {part for _, part in missing_parts([tmp_path], ["acks"])}
    assert {names[0], names[-1]} < missing < set(names)
