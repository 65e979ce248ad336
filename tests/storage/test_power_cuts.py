"""What a power cut can leave of a stake's disk on a card that spoils the whole block that it was writing."""

import os
import shutil
import sqlite3
import struct
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from icestake.stake.ledger.disk import Changes, DiskDamagedError, DiskError
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.storage.medium import Medium
from tests.storage.test_sqlite import PEERS, some

BLOCK_BYTES, FRAME_BYTES = 4096, 24 + 1024


def log_end(path):
    return 32 + FRAME_BYTES * struct.unpack_from("=I", Path(f"{path}-shm").read_bytes(), 16)[0]


def copy_of(path, folder):
    shutil.rmtree(folder, ignore_errors=True)
    return shutil.copytree(path.parent, folder) / path.name


def spoil_block(path, at, filler):
    with open(path, "r+b") as file:
        file.seek(at // BLOCK_BYTES * BLOCK_BYTES)
        file.write(filler * BLOCK_BYTES)


@pytest.fixture
def disk(tmp_path):
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        disk.commit(Changes())
        yield disk


@pytest.mark.parametrize("filler", [b"\0", b"\xff"])
@pytest.mark.parametrize("is_index_old", [False, True])
def test_a_torn_block_at_the_logs_end_takes_no_synced_commit_and_is_no_damage(disk, tmp_path, filler, is_index_old):
    for count in range(1, 61):  # several laps of the log
        index = Path(f"{disk.path}-shm").read_bytes()
        disk.commit(Changes(add=some(count % 2, count), slots=[("count", b"%d" % count)]))
        copy = copy_of(disk.path, tmp_path / "cut")
        spoil_block(f"{copy}-wal", log_end(copy), filler)
        if is_index_old:
            Path(f"{copy}-shm").write_bytes(index)
        with closing(SqliteDisk(copy)) as rebooted:
            assert rebooted.slot("count") == b"%d" % count


def test_a_torn_block_of_the_file_during_a_checkpoint_is_mended_by_the_log(disk, tmp_path):
    disk.commit(Changes(add=some(400)))
    disk.close()
    before = disk.path.read_bytes()
    disk.commit(Changes(add=some(1, 400)))
    killed = copy_of(disk.path, tmp_path / "killed")
    disk.close()
    after = disk.path.read_bytes()
    blocks = [at for at in range(0, len(before), BLOCK_BYTES) if before[at:][:BLOCK_BYTES] != after[at:][:BLOCK_BYTES]]
    assert blocks
    for at in blocks:
        spoil_block(copy := copy_of(killed, tmp_path / "cut"), at, b"\xff")
        with closing(SqliteDisk(copy)) as rebooted:
            try:
                rebooted.peers()
            except DiskDamagedError:
                rebooted.set_aside()
            assert sum(len(rebooted.log(peer)) for peer in PEERS) == 401


def test_a_commit_whose_blocks_reached_the_card_out_of_order_is_no_damage(disk, tmp_path):
    disk.commit(Changes(add=some(3)))
    start, index = log_end(disk.path), Path(f"{disk.path}-shm").read_bytes()
    disk.commit(Changes(memo=bytes(range(256)) * 40))
    for at in range(start, log_end(disk.path), BLOCK_BYTES):
        copy = copy_of(disk.path, tmp_path / "cut")
        spoil_block(f"{copy}-wal", at, b"\0")
        Path(f"{copy}-shm").write_bytes(index)
        readings, problem = salvage(copy)
        assert (len(readings), problem) == (3, None)


def test_a_commit_that_an_earlier_life_left_last_is_followed_by_another_before_it_is_shown(disk, tmp_path):
    with closing(sqlite3.connect(disk.path, isolation_level=None)) as earlier:
        earlier.execute("UPDATE stake SET evidence_s = 60.0")
        end, killed = log_end(disk.path), copy_of(disk.path, tmp_path / "killed")
    with closing(SqliteDisk(killed)) as rebooted:
        assert rebooted.evidence_s() == 60.0
        copy = copy_of(killed, tmp_path / "rotted")
    spoil_block(f"{copy}-wal", end - 2 * FRAME_BYTES, b"\0")
    Path(f"{copy}-shm").unlink()
    assert salvage(copy)[1]


def test_a_disks_folder_may_have_any_name(tmp_path):
    (folder := tmp_path / "a b?mode=ro#%41é").mkdir()
    with closing(SqliteDisk(path := disk_path(folder, "own"))) as disk:
        disk.commit(Changes(add=some(3)))
    assert len(salvage(path)[0]) == 3


@pytest.mark.parametrize("filler", [b"\0", b"\xff", b"\x5a"])
@pytest.mark.parametrize("has_index", [False, True])
def test_a_spoilt_first_block_of_the_log_is_named_and_the_commits_behind_it_are_kept(disk, tmp_path, filler, has_index):
    for count in range(5):
        disk.commit(Changes(add=some(1, count)))
    copy = copy_of(disk.path, tmp_path / "cut")
    spoil_block(f"{copy}-wal", 0, filler)
    if not has_index:
        Path(f"{copy}-shm").unlink()
    readings, problem = salvage(copy)
    assert problem and set(readings) == set(some(5))


@pytest.mark.parametrize("occasion", ["a boot", "a failed sync"])
def test_a_torn_block_while_the_log_is_written_again_takes_no_synced_reading(tmp_path, occasion):
    def pwrite(descriptor, data, at):
        cut = copy_of(path, tmp_path / "before")
        for start in range(at, min(at + len(data), log_end(cut)), BLOCK_BYTES):
            spoil_block(f"{(copy := copy_of(cut, tmp_path / 'cut'))}-wal", start, b"\xff")
            Path(f"{copy}-shm").unlink()
            readings, problem = salvage(copy)
            outcomes.append((set(some(6)) <= set(readings), problem))
        return real(descriptor, data, at)

    (live := tmp_path / "live").mkdir()
    path, outcomes = disk_path(live, "own"), []
    with Medium().under_sqlite() as medium, closing(SqliteDisk(path)) as disk:
        for count in range(6):
            disk.commit(Changes(add=some(1, count)))
        if occasion == "a boot":
            medium.kill(disk, is_power_cut=False)
        else:
            medium.failing.add(str(path))
            with pytest.raises(DiskError):
                disk.commit(Changes(add=some(1, 6)))
            medium.failing.clear()
        real = os.pwrite
        with patch("os.pwrite", pwrite):
            disk.commit(Changes(add=some(1, 6)))
    assert set(outcomes) == {(True, None)}


def test_a_damaged_disk_that_cannot_be_copied_is_not_said_to_have_been_read(disk, tmp_path):
    disk.commit(Changes(add=some(3)))
    spoil_block(f"{(copy := copy_of(disk.path, tmp_path / 'cut'))}-wal", 0, b"\xff")
    with patch.object(Path, "write_bytes", side_effect=OSError(28, "No space left on device")):
        assert "No space left" in salvage(copy)[1]
