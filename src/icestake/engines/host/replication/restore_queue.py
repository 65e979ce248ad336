"""Readings on their way from the mirror back to a stake's disk. They wait in a file, since they may be a season's."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from icestake.stake.ports import Reading
from icestake.storage import ack_log

_FOLDER = "owed"
_AT_ONCE_BYTES = 100_000


def clear_owed(disks: Path) -> None:
    """The mirror's logs hold all of it, and each life of a host starts from them."""
    shutil.rmtree(disks / _FOLDER, ignore_errors=True)


def owe(disks: Path, row: int, entries: bytes) -> None:
    """Adds all of these entries of a log, or none and raises `OSError`."""
    (disks / _FOLDER).mkdir(exist_ok=True)
    with (disks / _FOLDER / str(row)).open("ab", buffering=0) as file:
        size = file.tell()
        if file.write(entries) != len(entries):
            file.truncate(size)
            raise OSError(f"{disks} is on a full disk")


class RestoreQueue:
    """The reading end of one stake's file."""

    def __init__(self, disks: Path, row: int) -> None:
        self.is_due = False  # set when the file has grown
        self._path = os.path.join(disks, _FOLDER, str(row))
        self._start = self._end = 0

    def peek(self) -> list[Reading]:
        entries = []
        with suppress(FileNotFoundError), open(self._path, "rb") as file:  # a host that is stopping removes it
            entries = list(ack_log.decode(os.pread(file.fileno(), _AT_ONCE_BYTES, self._start)))
        self.is_due = bool(entries)
        self._end = self._start + (entries[-1][0] if entries else 0)
        return [ack.reading for _, ack in entries]

    def advance(self) -> None:
        """Goes past what `peek` last gave."""
        self._start = self._end

    def clear(self) -> None:
        while self.is_due and self.peek():
            self.advance()
