"""A second copy of a real stake's rows, in `NAME.sqlite-twin`. In a power cut a card can spoil much round a write.

The disk and its twin are never written at the same time, and blank margins keep the twin's rows away from other files.
Each line has the number of a commit, and a row as that left it. A row's last line stands.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from icestake.files import readable_bytes, write_at, write_whole
from icestake.stake.ledger.disk import Entry
from icestake.stake.ports import Reading
from icestake.storage.lines import checked_line, parsed_line

ENDING = "-twin"
MARGIN_BYTES = 1 << 16
_SLACK_BYTES = 1 << 18  # lines may be added up to so many more than the file began with

Row = tuple[Entry, bool]  # and whether the disk holds it, or has dropped it


class Kept(NamedTuple):
    survey: bytes  # the disk's mark
    rows: list[Row]

    @property
    def held(self) -> list[Entry]:
        return [entry for entry, is_held in self.rows if is_held]

    @property
    def dropped(self) -> list[Entry]:
        return [entry for entry, is_held in self.rows if not is_held]


def read_twin(path: Path, after: int = -1) -> Kept:
    """What is sound of the commits after that number. A file that is missing or unreadable has none."""
    survey, rows, content = b"", {}, b""
    with suppress(OSError):
        content = readable_bytes(path)
    for value in filter(None, map(parsed_line, content.split(b"\n"))):
        if isinstance(value, str):
            survey = bytes.fromhex(value)
        elif value[0] > after:
            _, is_held, peer, reading, *marks = value
            entry = Entry(peer, Reading(*reading), *marks)
            rows[entry[:2]] = entry, is_held
    return Kept(survey, list(rows.values()))


class Twin:
    """Its methods return once they have synced, and may raise OSError."""

    def __init__(self, disk: Path) -> None:
        self.path = Path(f"{disk}{ENDING}")
        self._name = str(self.path)  # each page of pathlib and io that a forked stake uses costs it a copy
        self._left: object = None  # the file as the last write left it, if that worked
        self._end = self._most_bytes = 0

    @property
    def takes_more(self) -> bool:
        """If not, it must `begin` again."""
        return self._end < self._most_bytes and self._left is not None and self._left == _stamp(self._name)

    def begin(self, survey: bytes, commit: int, entries: Iterable[Entry]) -> None:
        self._left, mark = None, checked_line(survey.hex())
        content = bytes(MARGIN_BYTES) + b"\n" + mark + _lines(commit, ((each, True) for each in entries)) + mark
        write_whole(self.path, content + bytes(MARGIN_BYTES))
        self._left, self._end, self._most_bytes = _stamp(self._name), len(content), 2 * len(content) + _SLACK_BYTES

    def append(self, commit: int, rows: Iterable[Row]) -> None:
        self._left, lines = None, _lines(commit, rows)
        fd = os.open(self._name, os.O_RDWR)
        try:
            is_short = os.fstat(fd).st_size < self._end + len(lines) + MARGIN_BYTES
            write_at(fd, lines + bytes(2 * MARGIN_BYTES * is_short), self._end)
            os.fsync(fd)
        finally:
            os.close(fd)
        self._left, self._end = _stamp(self._name), self._end + len(lines)


class RehearsedTwin(Twin):
    """The same code on a file in memory, for as long as that is open."""

    def __init__(self, fd: int) -> None:
        super().__init__(Path(os.devnull))
        self._name, self._most_bytes = f"/proc/self/fd/{fd}", _SLACK_BYTES
        self._left = _stamp(self._name)

    def begin(self, survey: bytes, commit: int, entries: Iterable[Entry]) -> None:
        self.append(commit, ((each, True) for each in entries))


def _lines(commit: int, rows: Iterable[Row]) -> bytes:
    return b"".join(checked_line([commit, is_held, *entry]) for entry, is_held in rows)


def _stamp(name: str) -> object:
    try:
        found = os.stat(name)
    except FileNotFoundError:
        return None
    return found.st_dev, found.st_ino, found.st_size, found.st_mtime_ns
