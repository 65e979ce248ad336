"""A few bytes beside a stake's disk, written over in place and never synced. Any failure only loses them."""

import os
import zlib
from contextlib import suppress

SUFFIX = ".woke"
_CHECKSUM_BYTES, _MOST_BYTES = 4, 256


def write(stem: str, note: bytes) -> None:
    """Every note must have the same length."""
    with suppress(OSError):
        file = os.open(stem + SUFFIX, os.O_WRONLY | os.O_CREAT, 0o644)
        try:
            os.write(file, note + _checksum(note))
        finally:
            os.close(file)


def read(stem: str) -> bytes:
    with suppress(OSError), open(stem + SUFFIX, "rb", buffering=0) as file:
        data = file.read(_MOST_BYTES)
        if data.endswith(_checksum(note := data[:-_CHECKSUM_BYTES])):
            return note
    return b""


def _checksum(note: bytes) -> bytes:
    return zlib.crc32(note).to_bytes(_CHECKSUM_BYTES, "little")
