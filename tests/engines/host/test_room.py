"""A run's disk that is full for a while."""

import errno
import os

import pytest

from icestake.engines.host import room
from icestake.engines.host.recorder import Recorder
from icestake.record import journal, writer
from icestake.record.reader import Record


def full_at_first(monkeypatch, module, name, times):
    real, left = getattr(module, name), iter(range(times))

    def write(*arguments):
        if next(left, None) is not None:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return real(*arguments)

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

    monkeypatch.setattr(room, "MOST_WAIT_S", 0.3)
    with_room = room._Patience()
    for _ in range(2):
        tries = []
        with pytest.raises(OSError, match="full"):
            with_room(write)
    assert len(tries) == 1
