"""An append-only file of acknowledged readings, which other machines copy byte for byte."""

import logging
import os
import re
import struct
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from enum import IntEnum
from itertools import chain, pairwise
from pathlib import Path
from typing import NamedTuple

from icestake.files import (
    identity,
    listed,
    make_folder,
    read_around,
    readable_bytes,
    refuse_unreadable,
    replacing,
    sync_folder,
    write_at,
    write_whole,
)
from icestake.stake.ports import Reading

log = logging.getLogger("icestake.engines.host.replication.replica")  # whose messages go to host.log

SUFFIX = ".acks1"  # the digit is the format's version
_FIELDS = struct.Struct("<dQQQddB")  # time, stake, a, b, the reading's time, range, length of the key that follows
_NORMAL_POINT = 255  # in place of that length: what follows is `_SPAN`
_SPAN = struct.Struct("<Idd")  # count, lead, lag
_NOTE = 2**64 - 1  # in place of a stake's address, which is shorter
_UNBROKEN = ".unbroken"
_CHUNK_BYTES = 1 << 18
_CRC = struct.Struct("<I")
_CRC_RESIDUE = 0x2144DF1C  # the CRC-32 of any bytes that end with their own
_LENGTH_AT = _FIELDS.size - 1
_BYTES_BY_LENGTH = [_FIELDS.size + tail + _CRC.size for tail in (*range(_NORMAL_POINT), _SPAN.size)]
_LONGEST_BYTES = _FIELDS.size + _NORMAL_POINT + _CRC.size


class Ack(NamedTuple):
    t_s: float  # true time
    stake: int  # the address of the stake that acknowledged
    reading: Reading


class Sign(IntEnum):
    """What a life says of itself in its log, with a subject and a value."""

    FOLLOWS = 1  # the newest earlier life whose log was on its disk as it began, and that log's size
    ALIVE = 2  # a hash of its machine's name, and how far the report in its folder goes
    RETIRED = 3  # a host that it has given up
    ENDED = 4
    HEARD = 5  # a host that it deals with, and the life in which it has heard that one
    KNOWN = 6  # only release 0.10.0 wrote it
    RECORDED = 7  # an earlier life, and how far the record had that one which is now wholly in its host's logs
    DRAWN = 8  # a stake's row, the watt-hours that its battery has given, and as text its whole account
    USED = 9  # the place of a field log's row that has been handed out
    UPGRADED = 10  # when the host first ran under a release that ends a measured reading's id with its range
    # A digest of a text, the number of a piece of it, and as text the count of its pieces and that piece:
    ALARM = 11
    PLACE = 12
    HAZARD = 13


def sign(kind: Sign, t_s: float, subject: int = 0, value: float = 0.0, text: str = "") -> Ack:
    return Ack(t_s, _NOTE, Reading(subject, kind, value, value, text))


def is_note(entry: Ack) -> bool:
    return entry.stake == _NOTE


def made_up(life: int, start: int, end: int) -> Ack:
    """An entry which says that what a gap in that life's log held is in earlier entries of this one."""
    return Ack(0.0, _NOTE, Reading(life, 0, start, end))


def gap_made_up(entry: Ack) -> tuple[int, int, int] | None:
    """Undoes `made_up`. None for any other entry."""
    life, kind, start, end, *_ = entry.reading
    return (life, int(start), int(end)) if is_note(entry) and not kind else None


def without_notes(entries: Iterable[tuple[int, Ack]]) -> list[Ack]:
    """Takes what `decode` gives."""
    return [ack for _, ack in entries if not is_note(ack)]


def encode(ack: Ack) -> bytes:
    reading = ack.reading
    is_single = (reading.count, reading.lead_s, reading.lag_s) == (1, 0, 0)
    tail = reading.key.encode() if is_single else _SPAN.pack(reading.count, reading.lead_s, reading.lag_s)
    entry = _FIELDS.pack(ack.t_s, ack.stake, *reading[:4], len(tail) if is_single else _NORMAL_POINT) + tail
    return entry + _CRC.pack(zlib.crc32(entry))


def entry_bytes(key: str, is_normal_point: bool) -> int:
    return _FIELDS.size + (_SPAN.size if is_normal_point else len(key.encode())) + _CRC.size


def entry_ends(data: bytes) -> Iterator[int]:
    """Where each entry ends, up to the first that is cut short or damaged."""
    start, size = 0, len(data)
    while start + _LENGTH_AT < size:
        end = start + _BYTES_BY_LENGTH[data[start + _LENGTH_AT]]
        if end > size or zlib.crc32(data[start:end]) != _CRC_RESIDUE:
            return
        yield (start := end)


def decode(data: bytes) -> Iterator[tuple[int, Ack]]:
    """Each whole entry, with the offset at which it ends."""
    return ((end, _entry(data, start, end)) for start, end in pairwise(chain([0], entry_ends(data))))


def _entry(data: bytes, start: int, end: int) -> Ack:
    t_s, stake, a, b, read_s, range_m, length = _FIELDS.unpack_from(data, start)
    tail = data[start + _FIELDS.size : end - _CRC.size]
    rest: tuple = ("", *_SPAN.unpack(tail)) if length == _NORMAL_POINT else (tail.decode(),)
    return Ack(t_s, stake, Reading(a, b, read_s, range_m, *rest))


def _with_a_bit_turned(data: bytes) -> bytes | None:
    """The sound entry that differs from the start of `data` in one bit."""
    number = int.from_bytes(data)
    for bit in range(8 * len(data)):
        turned = (number ^ 1 << bit).to_bytes(len(data))
        if end := next(entry_ends(turned), 0):
            return turned[:end]
    return None


def _first_entry(data: bytes, start: int) -> int | None:
    """Where the first sound entry from this offset on starts."""
    zeros = len(data) - len(data.lstrip(b"\0"))
    places = range(max(start, zeros - _LONGEST_BYTES), len(data.rstrip(b"\0")))
    return next((at for at in places if any(entry_ends(data[at : at + _LONGEST_BYTES]))), None)


class AckLog:
    """What one life of one host acknowledged. Only that life adds entries, so copies agree where they overlap.

    A gap is a run of entries that this copy lacks, since it is damaged or was made from a damaged one.
    """

    def __init__(self, folder: Path, host: int, life: int) -> None:
        self.host, self.life = host, life
        self._path = folder / f"{host}-{life}{SUFFIX}"
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o644)
        self.size = self._synced = 0
        self._has_failed_name = False  # its folder's sync, so the name must be made again
        self._found: int | None = None  # the size at which it was opened
        refuse_unreadable(self._fd, self._path)
        self.gaps: dict[int, int] = {}  # from where to where, as far as they have been met
        while (start := self._next_entry(self.size, os.fstat(self._fd).st_size)) is not None:
            if start > self.size:
                self._mend(self.size, start)
            self.size = self.gap_end(self.size) or self.size + max(entry_ends(self._bytes(_CHUNK_BYTES, self.size)))
        self._found = self.size

    def append(self, entries: bytes) -> None:
        """Raises `OSError` if they do not all fit, and then counts as not made."""
        write_at(self._fd, entries, self.size)
        self.size += len(entries)

    @property
    def is_unbroken(self) -> bool:
        """Whether every entry was once sound in this folder, so that the disks beside it were given them all."""
        return self._path.with_suffix(_UNBROKEN).exists()

    def mark_unbroken(self) -> None:
        """For a log that begins here, or was given to the disks whole. Copies of the logs leave the mark behind."""
        with suppress(OSError):
            self._path.with_suffix(_UNBROKEN).touch()

    def skip_to(self, end: int) -> None:
        if self.is_unbroken:
            self._path.with_suffix(_UNBROKEN).unlink()
            sync_folder(self._path.parent)
        self.gaps[self.size], self.size = end, end

    def gap_end(self, offset: int) -> int | None:
        return next((end for start, end in self.gaps.items() if start <= offset < end), None)

    def lacking(self, start: int, entries: bytes) -> tuple[int, bytes]:
        """The first run of these entries that lies in a gap, and its offset."""
        stop = start + len(entries)
        for first, end in sorted(self.gaps.items()):
            if (at := max(first, start)) < min(end, stop):
                return at, entries[at - start : end - start]
        return stop, b""

    def read_again(self, start: int) -> bytes:
        """The sound entries at the start of a gap, which there are if it came of a read error that has passed."""
        data = self._bytes(min(self.gaps[start] - start, _CHUNK_BYTES), start)
        return data[: max(entry_ends(data), default=0)]

    def fill(self, start: int, entries: bytes) -> None:
        """Takes what `lacking` gave, and syncs it. A bad sector cannot be written in part."""
        if read_around(self._fd, len(entries), start)[1]:
            self._write_anew()
        self._overwrite(entries, start)
        first = max(at for at in self.gaps if at <= start)
        rest = (first, start), (start + len(entries), self.gaps.pop(first))
        self.gaps.update((at, end) for at, end in rest if at < end)

    def sync(self) -> None:
        """The kernel still shows the pages of a failed sync, but no later sync carries them unless they are written.

        So the end that an earlier life left is written again, and what this one fails to sync is taken back.
        """
        if self._synced < self.size:
            if self._found and not self._synced:
                start = max(self._found - _CHUNK_BYTES, 0)
                end, is_unreadable = read_around(self._fd, self._found - start, start)
                if not is_unreadable:
                    write_at(self._fd, end, start)
            self._sync_data()
            self.keep_in_place()
            if self._has_failed_name:
                self._write_anew()
            elif not self._synced:
                self._has_failed_name = True
                sync_folder(self._path.parent)
            self._has_failed_name = False
            self._synced = self.size

    def keep_in_place(self) -> None:
        """Writes the log anew if its file was removed or replaced while open."""
        if identity(self._path) != identity(self._fd):
            self._write_anew()
            log.warning("%s was removed while in use, and is written again", self._path)

    def read(self, start: int, most_bytes: int) -> bytes:
        """The whole entries from `start` that fit. There are none in a gap."""
        data = self._mended(min(most_bytes, self.size - start), start)
        return data[: max(entry_ends(data), default=0)]

    def pieces(
        self, start: int = 0, stop: int | None = None, lot_bytes: int = _CHUNK_BYTES, only_keyed: bool = False
    ) -> Iterator[tuple[int, list[Ack]]]:
        """The entries between two offsets, a lot at a time, each with the offset at which it ends.

        A gap is an empty lot.
        """
        stop = self.size if stop is None else min(stop, self.size)
        for end, entries in self._lots(start, stop, lot_bytes, only_keyed):
            yield end, [ack for ack in entries if not is_note(ack)]

    def signs(self, only_worded: bool = False) -> Iterator[Ack]:
        """Reading only those with a text saves decoding the measured readings."""
        return (
            ack for _, entries in self._lots(0, self.size, _CHUNK_BYTES, only_worded) for ack in entries if is_note(ack)
        )

    def _lots(self, start: int, stop: int, lot_bytes: int, only_keyed: bool) -> Iterator[tuple[int, list[Ack]]]:
        while start < stop:
            data = self._mended(min(lot_bytes, stop - start), start)
            ends = [0, *entry_ends(data)]
            if not (end := start + ends[-1] if ends[-1] else self.gap_end(start)):
                return
            spans = (
                each for each in pairwise(ends) if not only_keyed or 0 < data[each[0] + _LENGTH_AT] < _NORMAL_POINT
            )
            yield (start := end), [_entry(data, first, last) for first, last in spans]

    def close(self) -> None:
        os.close(self._fd)

    def delete(self) -> None:
        self._path.unlink(missing_ok=True)
        self.close()

    def _mended(self, count: int, start: int) -> bytes:
        """Takes the offset of an entry. Gives nothing in a gap."""
        if start < self.size and not self.gap_end(start):
            entry = self._bytes(min(_LONGEST_BYTES, self.size - start), start)
            if not any(entry_ends(entry)):
                self._mend(start, min([self.size, *(at for at in self.gaps if at > start)]))
        return b"" if self.gap_end(start) else self._bytes(max(count, 0), start)

    def _mend(self, start: int, stop: int) -> None:
        """If one bit of this entry has turned, its checksum says which. Wider damage is a gap."""
        if sound := _with_a_bit_turned(self._bytes(min(_LONGEST_BYTES, stop - start), start)):
            log.warning("%s had a bad bit in the entry at byte %d, which is mended", self._path, start)
            with suppress(OSError):
                self._overwrite(sound, start)
            if self._bytes(len(sound), start) == sound:
                return
        self.gaps[start] = end = self._next_entry(start + 1, stop) or stop
        log.warning("%s is damaged from byte %d to %d; other hosts are asked for that part", self._path, start, end)

    def _next_entry(self, start: int, stop: int) -> int | None:
        for at in range(start, stop, _CHUNK_BYTES):
            found = _first_entry(self._bytes(min(_CHUNK_BYTES + _LONGEST_BYTES, stop - at), at), 0)
            if found is not None and found < _CHUNK_BYTES:
                return at + found
        return None

    def _write_anew(self) -> None:
        """Without its bad sectors. Storage that is away meanwhile leaves the old file in place."""
        refuse_unreadable(self._fd, self._path)
        make_folder(self._path.parent)
        with replacing(self._path, 0o644) as file:
            for start in range(0, self.size, _CHUNK_BYTES):
                file.write(read_around(self._fd, _CHUNK_BYTES, start)[0])
                refuse_unreadable(self._fd, self._path)
        fd, self._fd = self._fd, os.open(self._path, os.O_RDWR)
        os.close(fd)

    def _overwrite(self, entries: bytes, start: int) -> None:
        write_at(self._fd, entries, start)
        self._sync_data()

    def _sync_data(self) -> None:
        try:
            os.fdatasync(self._fd)
        except OSError:
            self._take_back()
            raise

    def _take_back(self) -> None:
        if self._found is not None:
            self.size = max(self._synced, self._found)
            self.gaps = {start: end for start, end in self.gaps.items() if start < self.size}

    def _bytes(self, count: int, start: int) -> bytes:
        return read_around(self._fd, count, start)[0]


class OwnLog(AckLog):
    """The log of this life. Entries stay in memory until they are synced, so they can be copied from a full disk."""

    def __init__(self, folder: Path, host: int, life: int) -> None:
        self._tail = bytearray()
        super().__init__(folder, host, life)
        self._synced = self.size

    @property
    def synced(self) -> int:
        return self._synced

    def append(self, entries: bytes) -> None:
        self._tail += entries
        self.size += len(entries)

    def sync(self) -> None:
        if self._tail:
            write_at(self._fd, bytes(self._tail), self._synced)
            super().sync()
            self._tail.clear()

    def _take_back(self) -> None:
        """Its tail is written again instead."""

    def _bytes(self, count: int, start: int) -> bytes:
        if not self._tail:
            return super()._bytes(count, start)
        on_disk = max(min(count, self._synced - start), 0)
        data = super()._bytes(on_disk, start).ljust(on_disk, b"\0")  # the file may have been cut short
        return data + self._tail[max(start - self._synced, 0) : max(start + count - self._synced, 0)]


def log_files(folder: Path) -> list[Path]:
    return [path for path in listed(folder, f"*{SUFFIX}") if re.fullmatch(r"\d+-\d+", path.stem)]


def name_of(path: Path) -> tuple[int, int]:
    """The host and life whose log this is."""
    host, life = path.stem.split("-")
    return int(host), int(life)


def open_logs(folder: Path) -> Sequence[AckLog]:
    make_folder(folder)
    return [AckLog(folder, *name_of(path)) for path in log_files(folder)]


def stretches(data: bytes, start: int = 0) -> Iterator[tuple[int, list[tuple[int, Ack]]]]:
    """Where each run of sound entries starts, and what `decode` gives from there. Damage lies between two runs."""
    while True:
        acks = list(decode(data[start:]))
        yield start, acks
        if not (start := _first_entry(data, start + (acks[-1][0] if acks else 0) + 1) or 0):
            return


def copy_logs(source: Path, target: Path) -> None:
    """Lays the sound entries of each log over those of its copy, so that neither's damage costs the other anything."""
    for path in log_files(source):
        copy = target / path.name
        held, data = readable_bytes(copy) if copy.exists() else b"", readable_bytes(path)
        if held.startswith(data):
            continue
        united = bytearray(held)
        for start, acks in stretches(data, len(held) if data.startswith(held) else 0):
            if acks:
                end = start + acks[-1][0]
                united = united.ljust(end, b"\0")
                united[start:end] = data[start:end]
        if united != held:
            make_folder(target)
            write_whole(copy, bytes(united))
