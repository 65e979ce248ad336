"""A run's disk that is full for a while."""

import errno
import os
import signal
import subprocess
import sys
from contextlib import closing
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from icestake.engines import processes
from icestake.engines.host import console, disk_full, health
from icestake.engines.host.channel import Loop
from icestake.engines.host.control import server
from icestake.engines.host.recorder import Recorder
from icestake.engines.host.share import Share
from icestake.record import journal, writer
from icestake.record.reader import Record
from tests.engines.host.support import line
from tests.world.support import make


def full_at_first(monkeypatch, module, name, times):
    real, left = getattr(module, name), iter(range(times))

    def write(*arguments, **options):
        if next(left, None) is not None:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return real(*arguments, **options)

    monkeypatch.setattr(module, name, write)


def test_the_record_waits_for_room_and_has_each_row_once(tmp_path, monkeypatch):
    with Recorder(tmp_path, "host0", 1) as record:
        for size in range(3):
            full_at_first(monkeypatch, journal, "write_at", 2)
            record.traffic(size, "a", size)
            record.commit()
        assert len(Record(tmp_path).table("traffic")) == 3
        full_at_first(monkeypatch, writer, "write_part", 2)
    assert Record(tmp_path).table("traffic")["bytes"].to_pylist() == [0, 1, 2]


def test_a_disk_that_stays_full_is_waited_for_once(monkeypatch):
    def write():
        tries.append(1)
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(disk_full, "MOST_WAIT_S", 0.3)
    with_room = disk_full._Patience()
    with_room.is_limited = True
    for _ in range(2):
        tries = []
        with pytest.raises(OSError, match="full"):
            with_room(write)
    assert len(tries) == 1


def test_a_host_outwaits_a_disk_that_is_full_for_five_minutes_until_it_is_told_to_stop(monkeypatch):
    waits_s, with_room = [], disk_full._Patience()
    monkeypatch.setattr(disk_full, "time", SimpleNamespace(monotonic=lambda: sum(waits_s), sleep=waits_s.append))
    monkeypatch.setattr(console, "with_room", with_room)

    def write():
        assert sum(waits_s) < 400
        if sum(waits_s) > 300:
            signal.raise_signal(signal.SIGTERM)
        raise OSError(errno.ENOSPC, "full")

    with console.signal_check(), pytest.raises(OSError, match="full"):
        with_room(write)
    assert sum(waits_s) > 300


def test_rows_whose_sync_found_no_room_are_written_again(tmp_path, monkeypatch):
    def drop_pages(fd):
        monkeypatch.undo()
        os.ftruncate(fd, synced)
        raise OSError(errno.ENOSPC, "full")

    with Recorder(tmp_path, "host0", 1) as record:
        record.traffic(0, "a", 0)
        record.commit()
        synced = record._journal.size
        monkeypatch.setattr(journal.os, "fdatasync", drop_pages)
        record.traffic(1, "a", 1)
        record.commit()
        assert Record(tmp_path).table("traffic")["bytes"].to_pylist() == [0, 1]


def test_the_index_of_keys_needs_no_room_in_the_temporary_folder():
    program = """
import resource
from icestake.engines.host.idempotency.index import KeyIndex
resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
index = KeyIndex()
for number in range(40_000):
    assert index.record(number, f"{number * 7919 % 40_000:0100}", ("a", "b", 40.0))
assert len(list(index)) == 40_000 and index.get("0" * 100) == ("a", "b", 40.0)
"""
    subprocess.run([sys.executable, "-c", program], check=True, capture_output=True)


def test_a_start_waits_for_room(tmp_path, monkeypatch):
    share = Share(make(tmp_path, line(2)), tmp_path)
    for module in (health, server):
        full_at_first(monkeypatch, module, "write_whole", 2)
    health.Health(share)
    acks = SimpleNamespace()
    with closing(Loop()) as loop, closing(server.ControlServer(share, loop, None, acks, tmp_path, print)):
        assert (tmp_path / "control.json").exists() and (tmp_path / "hosts" / "0.stakes.json").exists()


def test_a_new_journal_waits_for_room_to_sync_its_folders(tmp_path, monkeypatch):
    tries = []

    def sync_folder(folder):
        tries.append(Path(folder))
        if len(tries) % 2:
            raise OSError(errno.ENOSPC, "full")

    with Recorder(tmp_path, "host0", 1) as recorder:
        monkeypatch.setattr("icestake.files.sync_folder", sync_folder)
        recorder.ack(60.0, "a", "tape", "a", "b", 40.0)
        recorder.commit()
        monkeypatch.undo()
    assert tries == [tmp_path] * 2 + [tmp_path / "journal"] * 2


@pytest.mark.parametrize("sync", ["fsync", "fdatasync"])
def test_a_host_outlasts_syncs_that_give_io_errors(tmp_path, monkeypatch, sync):
    share, real, tries = Share(make(tmp_path, line(2)), tmp_path), getattr(os, sync), count()

    def fail_at_times(fd):
        if next(tries) % 4 == 0:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        real(fd)

    monkeypatch.setattr(os, sync, fail_at_times)
    health.Health(share)
    with Recorder(tmp_path, "host0", 1) as record:
        for size in range(5):
            record.traffic(size, "a", size)
            record.commit()
    assert Record(tmp_path).table("traffic")["bytes"].to_pylist() == list(range(5))


def test_a_run_that_cannot_resume_outwaits_a_disk_that_is_full_for_five_minutes(tmp_path, monkeypatch):
    waits_s = []
    monkeypatch.setattr(disk_full, "time", SimpleNamespace(monotonic=lambda: sum(waits_s), sleep=waits_s.append))
    monkeypatch.setattr(processes, "Supervisor", Mock())
    full_at_first(monkeypatch, processes, "recover", 3000)
    processes.run_processes(make(tmp_path, line(2)), tmp_path / "run")
    assert sum(waits_s) > 299 and (tmp_path / "run" / processes.FINISHED_FILE).exists()
