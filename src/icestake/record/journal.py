"""The write-ahead journal: rows that are safe on disk before their Parquet part is written.

RUN/journal/PART.wal holds the rows that will become RUN/TABLE/PART.parquet. Of the two, only the one with more
rows counts, so a kill at any moment neither loses nor repeats a row. A damaged journal is never deleted.
"""

import fcntl
import json
import math
import operator
import os
import re
import struct
import zlib
from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

from icestake.errors import UserError, noted_in
from icestake.files import listed, make_folder, read_around, refuse_unreadable, sync_new_name, write_at
from icestake.record.parts import PartList
from icestake.record.tables import DEFAULTS, SCHEMAS, Rows, part_path, write_part
from icestake.record.tallies import shelve_tally
from icestake.storage import parquet

FOLDER = "journal"
MAGIC = b"icewal"
# 1 had no count, first_s and last_s in acks; the entries of 1 and 2 do not say how much was synced, nor the start of 3
VERSION = 6  # 4 had no slack_m and next_s in estimates, and 5 no cause
DAMAGED = ".damaged"
_ENTRY = struct.Struct("<II")  # length and CRC-32 of what follows: a line of JSON, then the raw numbers
_HEAD = re.compile(rb'\["(?:%b)", \[[^\n]*\n' % "|".join(SCHEMAS).encode())
_SECTOR_BYTES = 512
_SYNCED = struct.Struct(
    "<QQ"
)  # how much is synced, twice. It follows the version, and entries begin in the next sector
_CUT_BYTES = 8  # a write that stopped short leaves at least so many of the zeros that were there


class _Entry(NamedTuple):
    start: int
    end: int
    table: str
    texts: list[str]
    numbers: list[bytes]
    synced: int  # how much of the journal was known to be on disk when this was written


class Journal:
    """One part's journal, locked for as long as its writer lives."""

    def __init__(self, run: Path, part: str, attempt: Callable[..., Any] = operator.call) -> None:
        """Each write that is safe to repeat goes through `attempt`."""
        self.path, self._attempt = run / FOLDER / f"{part}.wal", attempt
        self._file = attempt(self._create)
        self._synced, self._unsynced, self._has_failed = 0, bytearray(), False
        self.size = 0  # without the zeros that follow
        self._write((MAGIC + bytes([VERSION])).ljust(_SECTOR_BYTES, b"\0"))
        self._written = {table: [0] * 5 for table in SCHEMAS}  # lengths of the texts and of each array of numbers
        self._dirty = False

    def _create(self) -> BinaryIO:
        make_folder(self.path.parent)
        file = self.path.open("xb", buffering=0)
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            sync_new_name(self.path)
        except OSError:
            file.close()
            raise
        return file

    def append(self, tables: Mapping[str, Rows], sync: bool) -> None:
        """Writes the rows added since the last call."""
        for table, rows in tables.items():
            texts_done, *numbers_done = self._written[table]
            if texts_done == len(rows.texts):
                continue
            chunks = [flat[done:].tobytes() for flat, done in zip(rows.numbers(), numbers_done, strict=True)]
            head = json.dumps([table, rows.texts[texts_done:], [len(chunk) for chunk in chunks], self._synced])
            body = b"".join([head.encode(), b"\n", *chunks])
            self._write(_ENTRY.pack(len(body), zlib.crc32(body)) + body)
            self._written[table] = [len(rows.texts), *map(len, rows.numbers())]
            self._dirty = True
        if sync and self._dirty:
            self._attempt(self._sync)
            self._dirty, self._synced = False, self.size
            with suppress(OSError):  # it needs no sync of its own, and only serves to name damage
                os.pwrite(self._file.fileno(), _SYNCED.pack(self.size, self.size), len(MAGIC) + 1)

    def discard(self) -> None:
        shelve_tally(self.path)
        self.path.unlink(missing_ok=True)
        self._file.close()

    def _write(self, data: bytes) -> None:
        self._attempt(lambda: write_at(self._file.fileno(), data, self.size))
        self.size += len(data)
        self._unsynced += data

    def _sync(self) -> None:
        """No later sync carries the pages of one that failed, unless they are written again."""
        if self._has_failed:
            write_at(self._file.fileno(), bytes(self._unsynced), self.size - len(self._unsynced))
        self._has_failed = True
        os.fdatasync(self._file.fileno())
        self._unsynced, self._has_failed = bytearray(), False


def journals(run: Path) -> list[Path]:
    return listed(run / FOLDER, "*.wal")


def replay(path: Path) -> dict[str, Rows]:
    """A journal's rows, up to the first entry that a crash cut short. A damaged one gives all that are sound."""
    tables: dict[str, Rows] = {}
    for entry in _read(path)[0]:
        rows = tables.setdefault(entry.table, Rows())
        rows.texts += entry.texts
        for flat, numbers in zip(rows.numbers(), entry.numbers, strict=True):
            flat.frombytes(numbers)
    if (acks := tables.get("acks")) and not acks.ints:  # version 1
        pairs = zip(acks.floats[::2], acks.floats[1::2], strict=True)
        acks.floats = array("d", [number for pair in pairs for number in (*pair, math.nan, math.nan)])
        acks.ints = array("q", [1] * acks.count("acks"))
    if (estimates := tables.get("estimates")) and len(old := estimates.floats) == 7 * len(estimates.ints):  # up to 4
        filled = ((*old[at : at + 7], 0.0, math.nan) for at in range(0, len(old), 7))
        estimates.floats = array("d", [number for row in filled for number in row])
    if estimates and len(estimates.texts) == len(estimates.ints):  # up to 5
        estimates.texts = [text for stake in estimates.texts for text in (stake, "")]
    return tables


def is_damaged(path: Path) -> bool:
    return _read(path)[1] and _read(path)[1]  # the first time, its writer may have been in the middle of an entry


def refuse_damaged_journals(runs: Iterable[Path]) -> None:
    for run in runs:
        for path in listed(run / FOLDER, "*.wal*"):
            with suppress(FileNotFoundError):
                if path.suffix == DAMAGED or is_damaged(path):
                    raise UserError(
                        f"{path} is damaged, so rows of the record are lost. Its sound rows are kept; "
                        f"to judge those alone, move {path.name.removesuffix(DAMAGED)}{DAMAGED} out of the run"
                    )


def _read(path: Path) -> tuple[list[_Entry], bool]:
    """The entries that count, and whether any is damaged."""
    with path.open("rb", buffering=0) as file:
        refuse_unreadable(file.fileno(), path)
        data, has_bad_sector = read_around(file.fileno(), os.fstat(file.fileno()).st_size, 0)
    at = len(MAGIC) + 1
    if data.startswith(MAGIC) and data[at - 1 : at] > bytes([VERSION]):
        raise UserError(f"{path} was written by a newer icestake (journal version {data[at - 1]}); upgrade to read it")
    entries, unbroken, synced = list(_sound_entries(data)), 0, 0
    if has_bad_sector:  # its zeros could pass for a write that never finished
        return entries, True
    if bytes([4]) <= data[at - 1 : at] <= bytes([VERSION]) or not any(data[:_SECTOR_BYTES]):
        counts = _SYNCED.unpack_from(data.ljust(_SECTOR_BYTES, b"\0"), at)
        at, synced = _SECTOR_BYTES, counts[0] * (counts[0] == counts[1])
    while unbroken < len(entries) and entries[unbroken].start == at:
        at, unbroken = entries[unbroken].end, unbroken + 1
    if synced <= at and _is_torn(data, at) and all(entry.synced <= at for entry in entries[unbroken:]):
        return entries[:unbroken], False
    return entries, True


def _sound_entries(data: bytes) -> Iterator[_Entry]:
    """Each is found by its line of JSON, which also gives its length, so damage to one hides no other."""
    at = len(MAGIC) + 1 + _ENTRY.size
    while head := _HEAD.search(data, at):
        start, at = head.start() - _ENTRY.size, head.start() + 1
        with suppress(ValueError, TypeError):
            table, texts, sizes, *synced = json.loads(head[0])
            ends = list(accumulate(sizes, initial=head.end()))
            if zlib.crc32(data[head.start() : ends[-1]]) == _ENTRY.unpack_from(data, start)[1]:
                numbers = [data[first:last] for first, last in pairwise(ends)]
                yield _Entry(start, ends[-1], table, texts, numbers, synced[0] if synced else start)
                at = ends[-1]


def _is_torn(data: bytes, at: int) -> bool:
    """Whether a write that never finished explains the entry here: the file ends, or has kept some of its zeros."""
    if at + _ENTRY.size > len(data):
        return True
    end = at + _ENTRY.size + _ENTRY.unpack_from(data, at)[0]
    cuts = [at, *range(at - at % _SECTOR_BYTES + _SECTOR_BYTES, min(end, len(data)), _SECTOR_BYTES), end]
    pieces = [data[end - _CUT_BYTES : end], *(data[first:last] for first, last in pairwise(cuts))]
    return end > len(data) or not all(map(any, pieces))


def recover(run: Path) -> None:
    """Turns the journals of dead writers into Parquet parts, so that any Parquet reader sees their rows."""
    for path in journals(run):
        try:
            with path.open("r+b") as file:  # NFS gives an exclusive lock only to a writer
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if not os.fstat(file.fileno()).st_size:
                    continue  # nothing to save, and its writer may be about to lock it
                bad_parts: list[str] = []
                part_list = PartList(run, path.stem.rpartition("-")[0])
                for table, rows in replay(path).items():
                    part = part_path(run, table, path.stem)
                    with noted_in(bad_parts):
                        if not part.exists() or _rows_in(part, table) < rows.count(table):
                            make_folder(part.parent)
                            write_part(part, rows.to_table(table))
                            _date_as(path, part)
                        part_list.add_rows(table, path.stem, rows.to_table(table))
                _date_as(path, part_list.path)
                shelve_tally(path)
                if is_damaged(path):
                    path.replace(f"{path}{DAMAGED}")
                elif not bad_parts:
                    path.unlink()
        except (BlockingIOError, FileNotFoundError):
            continue  # its writer is alive, or has just finished the part


def _date_as(journal: Path, made: Path) -> None:
    """The folder may be a backup of a running one. A later `cp -u` must then replace what was made from the journal."""
    with suppress(OSError):
        found = journal.stat()
        os.utime(made, ns=(found.st_atime_ns, found.st_mtime_ns))


def _rows_in(part: Path, table: str) -> int:
    """Every page is read, since the journal is about to be deleted on this part's word."""
    with parquet.reading(part) as file:
        return len(parquet.read_all(file, SCHEMAS[table], DEFAULTS))


def recover_where_possible(runs: Iterable[Path]) -> None:
    """For commands that only need to read. A folder that is read-only, full or damaged keeps its journals."""
    for run in runs:
        with suppress(OSError, UserError):
            recover(run)
