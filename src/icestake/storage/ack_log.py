"""An append-only file of acknowledged readings, which other machines copy byte for byte."""

import logging
import os
import re
import struct
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from icestake.files import listed, sync_folder, write_at, write_whole
from icestake.stake.ports import Reading

log = logging.getLogger(__name__)

SUFFIX = ".acks1"  # the digit is the format's version
_FIELDS = struct.Struct("<dQQQddB")  # time, stake, a, b, the reading's time, range, length of the key that follows
_NORMAL_POINT = 255  # in place of that length: what follows is `_SPAN`
_SPAN = struct.Struct("<Idd")  # count, lead, lag
_CHUNK_BYTES = 1 << 18
_CRC = struct.Struct("<I")
_LONGEST_BYTES = _FIELDS.size + _NORMAL_POINT + _CRC.size


class Ack(NamedTuple):
    t_s: float  # true time
    stake: int  # the address of the stake that acknowledged
    reading: Reading


def encode(ack: Ack) -> bytes:
    reading = ack.reading
    is_single = (reading.count, reading.lead_s, reading.lag_s) == (1, 0, 0)
    tail = reading.key.encode() if is_single else _SPAN.pack(reading.count, reading.lead_s, reading.lag_s)
    entry = _FIELDS.pack(ack.t_s, ack.stake, *reading[:4], len(tail) if is_single else _NORMAL_POINT) + tail
    return entry + _CRC.pack(zlib.crc32(entry))


def entry_ends(data: bytes) -> Iterator[int]:
    """Where each entry ends, up to the first that is cut short or damaged."""
    start = 0
    while start + _FIELDS.size <= len(data):
        length = data[start + _FIELDS.size - 1]
        crc_at = start + _FIELDS.size + (_SPAN.size if length == _NORMAL_POINT else length)
        if data[crc_at : crc_at + _CRC.size] != _CRC.pack(zlib.crc32(data[start:crc_at])):
            return
        start = crc_at + _CRC.size
        yield start


def decode(data: bytes) -> Iterator[tuple[int, Ack]]:
    """Each whole entry, with the offset at which it ends."""
    start = 0
    for end in entry_ends(data):
        t_s, stake, a, b, read_s, range_m, length = _FIELDS.unpack_from(data, start)
        tail = data[start + _FIELDS.size : end - _CRC.size]
        rest: tuple = ("", *_SPAN.unpack(tail)) if length == _NORMAL_POINT else (tail.decode(),)
        yield end, Ack(t_s, stake, Reading(a, b, read_s, range_m, *rest))
        start = end


def _with_a_bit_turned(data: bytes) -> bytes | None:
    """The sound entry that differs from the start of `data` in one bit."""
    number = int.from_bytes(data)
    for bit in range(8 * len(data)):
        turned = (number ^ 1 << bit).to_bytes(len(data))
        if end := next(entry_ends(turned), 0):
            return turned[:end]
    return None


class AckLog:
    """What one life of one host acknowledged. Only that life adds entries, so copies agree where they overlap."""

    def __init__(self, folder: Path, host: int, life: int) -> None:
        self.host, self.life = host, life
        self._path = folder / f"{host}-{life}{SUFFIX}"
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o644)
        self.size = 0
        while whole := max(entry_ends(os.pread(self._fd, _CHUNK_BYTES, self.size)), default=0):
            self.size += whole
        self._synced = 0
        self._beyond_repair: set[int] = set()  # offsets of damaged entries

    def append(self, entries: bytes) -> None:
        """Raises `OSError` if they do not all fit, and then counts as not made."""
        write_at(self._fd, entries, self.size)
        self.size += len(entries)

    def sync(self) -> None:
        if self._synced < self.size:
            os.fdatasync(self._fd)
            if not self._synced:
                sync_folder(self._path.parent)
            self._synced = self.size

    def read(self, start: int, most_bytes: int) -> bytes:
        """The whole entries from `start` that fit."""
        data = self._mended(min(most_bytes, self.size - start), start)
        return data[: max(entry_ends(data), default=0)]

    def pieces(self, start: int = 0, stop: int | None = None) -> Iterator[tuple[int, list[Ack]]]:
        """The entries between two offsets, a few thousand at a time, each lot with the offset at which it ends."""
        stop = self.size if stop is None else min(stop, self.size)
        while start < stop and (lot := list(decode(self._mended(min(_CHUNK_BYTES, stop - start), start)))):
            start += lot[-1][0]
            yield start, [ack for _, ack in lot]

    def close(self) -> None:
        os.close(self._fd)

    def _mended(self, count: int, start: int) -> bytes:
        """Takes the offset of an entry. If one of its bits has turned since it was written, its checksum says which."""
        if start >= self.size or start in self._beyond_repair:
            return self._bytes(max(count, 0), start)
        entry = self._bytes(min(_LONGEST_BYTES, self.size - start), start)
        if not any(entry_ends(entry)):
            if (sound := _with_a_bit_turned(entry)) is None:
                self._beyond_repair.add(start)
                log.warning("%s is damaged at byte %d, and is not copied beyond; restart this host", self._path, start)
            else:
                log.warning("%s had a bad bit in the entry at byte %d, which is mended", self._path, start)
                with suppress(OSError):
                    write_at(self._fd, sound, start)
                    os.fdatasync(self._fd)
        return self._bytes(count, start)

    def _bytes(self, count: int, start: int) -> bytes:
        return os.pread(self._fd, count, start)


class OwnLog(AckLog):
    """The log of this life. Entries stay in memory until they are synced, so they can be copied from a full disk."""

    def __init__(self, folder: Path, host: int, life: int) -> None:
        super().__init__(folder, host, life)
        self._synced, self._tail = self.size, bytearray()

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

    def _bytes(self, count: int, start: int) -> bytes:
        data = super()._bytes(max(min(count, self._synced - start), 0), start)
        return data + self._tail[max(start - self._synced, 0) : max(start + count - self._synced, 0)]


def log_files(folder: Path) -> list[Path]:
    return [path for path in listed(folder, f"*{SUFFIX}") if re.fullmatch(r"\d+-\d+", path.stem)]


def name_of(path: Path) -> tuple[int, int]:
    """The host and life whose log this is."""
    host, life = path.stem.split("-")
    return int(host), int(life)


def open_logs(folder: Path) -> Sequence[AckLog]:
    folder.mkdir(exist_ok=True)
    sync_folder(folder.parent)
    return [AckLog(folder, *name_of(path)) for path in log_files(folder)]


def stretches(data: bytes, start: int = 0) -> Iterator[tuple[int, list[tuple[int, Ack]]]]:
    """Where each run of sound entries starts, and what `decode` gives from there. Damage lies between two runs."""
    used = len(data.rstrip(b"\0"))
    while True:
        acks = list(decode(data[start:]))
        yield start, acks
        later = range(start + (acks[-1][0] if acks else 0) + 1, used)
        if not (start := next((at for at in later if any(entry_ends(data[at : at + _LONGEST_BYTES]))), 0)):
            return


def copy_logs(source: Path, target: Path) -> None:
    """Lays the sound entries of each log over those of its copy, so that neither's damage costs the other anything."""
    for path in log_files(source):
        copy = target / path.name
        held, data = copy.read_bytes() if copy.exists() else b"", path.read_bytes()
        if held.startswith(data):
            continue
        united = bytearray(held)
        for start, acks in stretches(data, len(held) if data.startswith(held) else 0):
            if acks:
                end = start + acks[-1][0]
                united = united.ljust(end, b"\0")
                united[start:end] = data[start:end]
        if united != held:
            target.mkdir(exist_ok=True)
            write_whole(copy, bytes(united))
