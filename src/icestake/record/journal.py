"""The write-ahead journal: rows that are safe on disk before their Parquet part is written.

RUN/journal/PART.wal holds the rows that will become RUN/TABLE/PART.parquet. Of the two, only the one with more
rows counts, so a kill at any moment neither loses nor repeats a row.
"""

import fcntl
import json
import math
import os
import struct
import zlib
from array import array
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import sync_folder, write_at
from icestake.record.tables import SCHEMAS, Rows, part_path, write_part
from icestake.storage import parquet

FOLDER = "journal"
MAGIC = b"icewal"
VERSION = 2  # 1 had no count, first_s and last_s in acks
DAMAGED = ".damaged"
_SECTOR_BYTES = 512
_ENTRY = struct.Struct("<II")  # length and CRC-32 of what follows: a line of JSON, then the raw numbers


class Journal:
    """One part's journal, locked for as long as its writer lives."""

    def __init__(self, run: Path, part: str) -> None:
        self.path = run / FOLDER / f"{part}.wal"
        self.path.parent.mkdir(exist_ok=True)
        self._file = self.path.open("xb", buffering=0)
        fcntl.flock(self._file, fcntl.LOCK_EX)
        self.size = 0  # without the zeros that follow
        self._write(MAGIC + bytes([VERSION]))
        self._written = {table: [0] * 5 for table in SCHEMAS}  # lengths of the texts and of each array of numbers
        self._named = self._dirty = False

    def append(self, tables: Mapping[str, Rows], sync: bool) -> None:
        """Writes the rows added since the last call."""
        for table, rows in tables.items():
            texts_done, *numbers_done = self._written[table]
            if texts_done == len(rows.texts):
                continue
            chunks = [flat[done:].tobytes() for flat, done in zip(rows.numbers(), numbers_done, strict=True)]
            head = json.dumps([table, rows.texts[texts_done:], [len(chunk) for chunk in chunks]])
            body = b"".join([head.encode(), b"\n", *chunks])
            self._write(_ENTRY.pack(len(body), zlib.crc32(body)) + body)
            self._written[table] = [len(rows.texts), *map(len, rows.numbers())]
            self._dirty = True
        if sync and self._dirty:
            os.fdatasync(self._file.fileno())
            if not self._named:
                sync_folder(self.path.parent)
                sync_folder(self.path.parent.parent)
            self._named, self._dirty = True, False

    def discard(self) -> None:
        self.path.unlink(missing_ok=True)
        self._file.close()

    def _write(self, data: bytes) -> None:
        write_at(self._file.fileno(), data, self.size)
        self.size += len(data)


def journals(run: Path) -> list[Path]:
    return sorted((run / FOLDER).glob("[!.]*.wal"))


def replay(path: Path) -> dict[str, Rows]:
    """The rows of a journal's whole entries."""
    data = path.read_bytes()
    at = len(MAGIC) + 1
    if data.startswith(MAGIC) and data[at - 1 : at] > bytes([VERSION]):
        raise UserError(f"{path} was written by a newer icestake (journal version {data[at - 1]}); upgrade to read it")
    tables: dict[str, Rows] = {}
    for start, end in _entries(data):
        head, _, numbers = data[start + _ENTRY.size : end].partition(b"\n")
        table, texts, sizes = json.loads(head)
        rows = tables.setdefault(table, Rows())
        rows.texts += texts
        for flat, size in zip(rows.numbers(), sizes, strict=True):
            flat.frombytes(numbers[:size])
            numbers = numbers[size:]
    if data.startswith(MAGIC + b"\1") and (acks := tables.get("acks")):
        pairs = zip(acks.floats[::2], acks.floats[1::2], strict=True)
        acks.floats = array("d", [number for pair in pairs for number in (*pair, math.nan, math.nan)])
        acks.ints = array("q", [1] * acks.count("acks"))
    return tables


def is_damaged(path: Path) -> bool:
    """Whether it has bytes that are no whole entry, and that no crash explains: a crash leaves zeros, or nothing."""
    data, at = path.read_bytes(), len(MAGIC) + 1
    for start, end in _entries(data):
        if start > at and bytes(min(start - at, _SECTOR_BYTES)) not in data[at:start]:
            return path.read_bytes()[at:start] == data[at:start]  # else its writer is at work
        at = end
    last = data[at:].rstrip(b"\0")
    (length, crc), body = _ENTRY.unpack_from(last.ljust(_ENTRY.size)), last[_ENTRY.size :]
    is_complete = bool(body) and (len(body) >= length or zlib.crc32(body) == crc)
    return is_complete and bytes(_SECTOR_BYTES) not in last and path.read_bytes()[at:].startswith(last)


def refuse_damaged_journals(runs: Iterable[Path]) -> None:
    for run in runs:
        for path in sorted((run / FOLDER).glob("[!.]*.wal*")):
            with suppress(FileNotFoundError):
                if path.suffix == DAMAGED or is_damaged(path):
                    raise UserError(
                        f"{path} is damaged, so rows of the record are lost. Its sound rows are kept; "
                        f"to judge those alone, move {path.name.removesuffix(DAMAGED)}{DAMAGED} out of the run"
                    )


def _entries(data: bytes) -> Iterator[tuple[int, int]]:
    """Where each whole entry starts and ends. One that is not whole is passed over."""
    at = len(MAGIC) + 1
    while at + _ENTRY.size <= len(data):
        length, crc = _ENTRY.unpack_from(data, at)
        end = at + _ENTRY.size + length
        if length and end <= len(data) and zlib.crc32(data[end - length : end]) == crc:
            yield at, end
            at = end
        elif (at := data.find(b'["', at + _ENTRY.size + 1) - _ENTRY.size) < 0:
            return


def recover(run: Path) -> None:
    """Turns the journals of dead writers into Parquet parts, for any Parquet reader. A damaged one is kept."""
    for path in journals(run):
        try:
            with path.open("r+b") as file:  # NFS gives an exclusive lock only to a writer
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if not os.fstat(file.fileno()).st_size:
                    continue  # nothing to save, and its writer may be about to lock it
                for table, rows in replay(path).items():
                    part = part_path(run, table, path.stem)
                    if not part.exists() or _rows_in(part) < rows.count(table):
                        part.parent.mkdir(exist_ok=True)
                        write_part(part, rows.to_table(table))
                if is_damaged(path):
                    path.replace(f"{path}{DAMAGED}")
                else:
                    path.unlink()
        except (BlockingIOError, FileNotFoundError):
            continue  # its writer is alive, or has just finished the part


def _rows_in(part: Path) -> int:
    with parquet.reading(part) as file:
        return file.metadata.num_rows


def recover_where_possible(runs: Iterable[Path]) -> None:
    """For commands that only need to read. A folder that is read-only, full or damaged keeps its journals."""
    for run in runs:
        with suppress(OSError, UserError):
            recover(run)
