"""A name whose folder's sync has failed is made again, and never just synced again."""

import errno
import os
import stat
from contextlib import closing

import pytest

from icestake.engines.host.idempotency.store import FILE, Places, Votes
from icestake.engines.host.recorder import Recorder
from icestake.files import make_folder
from icestake.record.tables import SCHEMAS
from icestake.stake.ledger.disk import Changes, DiskError
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack, OwnLog, encode
from icestake.storage.sqlite import SqliteDisk, disk_path


@pytest.fixture
def lost(tmp_path, monkeypatch):
    """The first sync of a folder fails. This keeps open what the folder then held, so no inode is used again."""
    real, held = os.fsync, {}

    def fsync(fd):
        if stat.S_ISDIR(os.fstat(fd).st_mode) and not held:
            held.update({name: os.open(name, os.O_RDONLY, dir_fd=fd) for name in os.listdir(fd)})
            raise OSError(errno.EIO, "failed")
        real(fd)

    monkeypatch.setattr(os, "fsync", fsync)
    yield lambda path: path.name not in held or os.path.samestat(os.fstat(held[path.name]), path.stat())
    for fd in held.values():
        os.close(fd)


def test_a_folder_is_made_again(tmp_path, lost):
    with pytest.raises(OSError):
        make_folder(tmp_path / "new")
    make_folder(tmp_path / "new")
    assert not lost(tmp_path / "new")


def test_a_journal_is_made_again(tmp_path, lost):
    for folder in (*SCHEMAS, "parts", "journal"):
        (tmp_path / folder).mkdir()
    with Recorder(tmp_path, "host0", 1) as recorder:
        recorder.ack(60.0, "a", "tape", "a", "b", 40.0)
        recorder.commit()
        assert not lost(*tmp_path.glob("journal/*.wal"))


def test_a_hosts_log_is_made_again(tmp_path, lost):
    with closing(OwnLog(tmp_path, 0, 1)) as log:
        log.append(encode(Ack(60.0, 1, Reading(1, 2, 60.0, 40.0))))
        with pytest.raises(OSError):
            log.sync()
        log.sync()
    assert not lost(*tmp_path.glob("0-1.*"))


def test_a_new_disk_commits_nothing_on_a_failed_sync_of_its_folder(tmp_path, lost):
    with closing(SqliteDisk(disk_path(tmp_path, "own"))) as disk, pytest.raises(DiskError):
        disk.commit(Changes(add=[Reading(disk.owner, 2, 60.0, 40.0)]))
    with closing(SqliteDisk(disk.path)) as disk:
        disk.commit(Changes(add=[Reading(disk.owner, 2, 60.0, 40.0)]))
    assert not lost(disk.path)


def test_a_hosts_votes_are_made_again(tmp_path, lost):
    with closing(Votes(Places(tmp_path), is_new=True, view=0, machines=[[0]])) as votes:
        assert votes.put([(b"key", b"reading", True)])
    assert not lost(tmp_path / FILE)
