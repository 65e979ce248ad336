"""An append-only file of acknowledged readings, which other machines copy byte for byte."""

import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from icestake.files import sync_folder
from icestake.stake.ports import Reading

SUFFIX = ".acks1"  # the digit is the format's version
_FIELDS = struct.Struct("<dQQQddB")  # time, stake, a, b, the reading's time, range, length of the key that follows
_CRC = struct.Struct("<I")


class Ack(NamedTuple):
    t_s: float  # true time
    stake: int  # the address of the stake that acknowledged
    reading: Reading


def encode(ack: Ack) -> bytes:
    key = ack.reading.key.encode()
    entry = _FIELDS.pack(ack.t_s, ack.stake, *ack.reading[:4], len(key)) + key
    return entry + _CRC.pack(zlib.crc32(entry))


def entry_ends(data: bytes) -> Iterator[int]:
    """Where each entry ends, up to the first that is cut short or damaged."""
    start = 0
    while start + _FIELDS.size <= len(data):
        crc_at = start + _FIELDS.size + data[start + _FIELDS.size - 1]
        if data[crc_at : crc_at + _CRC.size] != _CRC.pack(zlib.crc32(data[start:crc_at])):
            return
        start = crc_at + _CRC.size
        yield start


def decode(data: bytes) -> Iterator[tuple[int, Ack]]:
    """Each whole entry, with the offset at which it ends."""
    start = 0
    for end in entry_ends(data):
        t_s, stake, a, b, read_s, range_m, _ = _FIELDS.unpack_from(data, start)
        key = data[start + _FIELDS.size : end - _CRC.size].decode()
        yield end, Ack(t_s, stake, Reading(a, b, read_s, range_m, key))
        start = end


class AckLog:
    """What one life of one host acknowledged. Only that life adds entries, so copies agree where they overlap."""

    def __init__(self, folder: Path, host: int, life: int) -> None:
        self.host, self.life = host, life
        self._path = folder / f"{host}-{life}{SUFFIX}"
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o644)
        self.size = max(entry_ends(self._path.read_bytes()), default=0)
        self._synced = 0

    def append(self, entries: bytes) -> None:
        """Raises `OSError` if they do not all fit, and then counts as not made."""
        if os.pwrite(self._fd, entries, self.size) < len(entries):
            raise OSError(f"{self._path} is on a full disk")
        self.size += len(entries)

    def sync(self) -> None:
        if self._synced < self.size:
            os.fdatasync(self._fd)
            if not self._synced:
                sync_folder(self._path.parent)
            self._synced = self.size

    def read(self, start: int, most_bytes: int) -> bytes:
        """The whole entries from `start` that fit."""
        data = os.pread(self._fd, min(most_bytes, self.size - start), start)
        return data[: max(entry_ends(data), default=0)]

    def close(self) -> None:
        os.close(self._fd)


def open_logs(folder: Path) -> Sequence[AckLog]:
    folder.mkdir(exist_ok=True)
    sync_folder(folder.parent)
    return [AckLog(folder, *map(int, path.stem.split("-"))) for path in sorted(folder.glob(f"*{SUFFIX}"))]
