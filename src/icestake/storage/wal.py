"""Finds damage in a SQLite file's write-ahead log. SQLite takes a bad frame for the log's end, and says nothing."""

import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, pairwise, takewhile
from pathlib import Path
from typing import NamedTuple

from icestake.files import readable_bytes

_HEADER_BYTES = 32
_FRAME = struct.Struct(">II8sII")  # the page's number, the file's pages if this ends a commit, salt, checksum
_INDEX = struct.Struct("=16xI12x8s")  # the start of the `-shm` file: the frames committed, and their salt
_PAGE_BYTES = 1024
_BLOCK_BYTES = 4096  # SQLite repeats a commit's last frame until the log passes a multiple of this
_SECOND_LOOK_S = 0.05


class _Frame(NamedTuple):
    number: int
    is_commit: bool
    salt: bytes
    is_sound: bool  # its checksum follows from the one stored before it
    page: bytes
    is_padding: bool  # it repeats a commit's last frame, as far as it lies in the block that was synced


def hides_commits(path: Path, log: Path) -> bool:
    """Whether damage to the log cuts off a commit that was complete. Ask before SQLite opens the file."""
    if (cut := _first_hidden(path, log)) is None:
        return False
    time.sleep(_SECOND_LOOK_S)  # a running stake may have written while it was read
    return _first_hidden(path, log) == cut


def is_behind(data: bytes, index: bytes) -> bool:
    """Whether the index counts commits that the log lacks, as when the log's copy was cut short or is older."""
    indexed, salt = _INDEX.unpack_from(index.ljust(_INDEX.size, b"\0"))
    if not indexed or not _is_header_sound(data):
        return bool(indexed or data)
    if salt != data[16:24]:  # its first half counts the laps
        return 0 < (int.from_bytes(salt[:4]) - int.from_bytes(data[16:20])) % 2**32 < 2**16
    return indexed > sum(1 for _ in takewhile(lambda frame: frame.is_sound and frame.salt == salt, _frames(data)))


def is_same_lap(data: bytes, other: bytes) -> bool:
    return data[:_HEADER_BYTES] == other[:_HEADER_BYTES]


def with_whole_log(path: Path, log: Path) -> bytes:
    """The file as every commit in its log leaves it, whatever their checksums say."""
    image, committed = bytearray(readable_bytes(path)), b""
    frames = _current(read(log))
    for frame in frames:
        if 0 < frame.number <= len(image) // _PAGE_BYTES + len(frames):
            end = frame.number * _PAGE_BYTES
            image += bytes(max(end - len(image), 0))
            image[end - _PAGE_BYTES : end] = frame.page
        if frame.is_commit:
            committed = bytes(image)
    return committed or bytes(image)


def last_commit_at(data: bytes) -> int:
    """The start of the block in which a log's last transaction begins. All before it was synced."""
    frames = takewhile(lambda frame: frame.is_sound and frame.salt == data[16:24], _frames(data))
    begun = last = 0
    for place, (before, frame) in enumerate(pairwise(frames), 1):
        if before.is_commit and not frame.is_padding:
            begun = place
        if frame.is_commit:
            last = begun
    return (_HEADER_BYTES + last * (_FRAME.size + _PAGE_BYTES)) // _BLOCK_BYTES * _BLOCK_BYTES


def _first_hidden(path: Path, log: Path) -> bytes | None:
    """The page at which SQLite stops, if that is too soon.

    A write that a crash cut short is in the last transaction, and the index does not count it. Nor does a crash spare
    the frame that pads the commit before, since that reaches into the block which was being written.
    """
    index, data = read(Path(f"{path}-shm")).ljust(_INDEX.size, b"\0"), read(log)
    indexed, indexed_salt = _INDEX.unpack_from(index)
    if len(data) > _HEADER_BYTES:  # a power cut may end the file inside the frame that pads its last commit
        data += bytes((_HEADER_BYTES - len(data)) % (_FRAME.size + _PAGE_BYTES))
    if not (frames := _current(data)) and not (indexed and data):
        return None
    salt = data[16:24]
    is_header_sound = _is_header_sound(data)
    sound = sum(1 for _ in takewhile(lambda frame: is_header_sound and frame.is_sound and frame.salt == salt, frames))
    if is_header_sound and any(frame.is_padding for frame in islice(_frames(data), sound, sound + 1)):
        sound += 1
    if not (rest := frames[sound:]):  # zeros may have taken the place of the last frames, or of all
        after = data[_HEADER_BYTES + sound * (_FRAME.size + _PAGE_BYTES) :]
        is_hole = indexed_salt == salt and (len(after) < _FRAME.size + _PAGE_BYTES or not any(after[8:16]))
        return b"" if indexed > sound and (is_hole or not any(salt)) else None
    is_indexed = indexed_salt == _salt(data) and indexed > sound
    is_followed = any(_begins_transaction(*pair, _salt(data)) for pair in pairwise(rest))
    return rest[0].page if is_indexed or is_followed else None


def _begins_transaction(before: _Frame, frame: _Frame, salt: bytes) -> bool:
    """If so, the one before it was synced. A transaction's pages are written in ascending order."""
    if frame.salt != salt:
        return False
    if before.salt != salt:
        return frame.number == 1
    return before.is_commit and frame.is_sound and not frame.is_padding  # failed commits leave frames that do not chain


def _current(data: bytes) -> list[_Frame]:
    """The frames since the log last started over. Those of earlier laps follow them, with other salts."""
    frames, salt = list(_frames(data)), _salt(data)
    while frames and (_bits_apart(frames[-1].salt, salt) > 1 or not any(frames[-1].salt)):
        frames.pop()
    return frames


def _salt(data: bytes) -> bytes:
    """The header's, or if that is damaged, that of the first frame that is sound, or else that has one."""
    if _is_header_sound(data):
        return data[16:24]
    salted = [frame for frame in _frames(data) if any(frame.salt)]
    return max(salted, key=lambda frame: frame.is_sound).salt if salted else bytes(8)


def _is_header_sound(data: bytes) -> bool:
    header = data[:_HEADER_BYTES].ljust(_HEADER_BYTES, b"\0")
    return any(header) and _checksum(header[:24], (0, 0)) == struct.unpack_from(">II", header, 24)


def _frames(data: bytes) -> Iterator[_Frame]:
    before = struct.unpack(">II", data[24:_HEADER_BYTES].ljust(8, b"\0"))
    commit = None  # the numbers and the page of the frame before, if it ends a commit
    for at in range(_HEADER_BYTES, len(data) - _FRAME.size - _PAGE_BYTES + 1, _FRAME.size + _PAGE_BYTES):
        number, size, salt, *stored = _FRAME.unpack_from(data, at)
        page = data[at + _FRAME.size : at + _FRAME.size + _PAGE_BYTES]
        is_sound = any(salt) and _checksum(data[at : at + 8] + page, before) == tuple(stored)  # zeros lengthen a log
        synced = page[: max(-at % _BLOCK_BYTES - _FRAME.size, 0)]
        is_padding = commit is not None and commit[:2] == (number, size) and commit[2].startswith(synced)
        yield _Frame(number, size > 0, salt, is_sound, page, is_padding)
        before, commit = tuple(stored), (number, size, page) if size else None


def _checksum(data: bytes, start: tuple[int, ...]) -> tuple[int, int]:
    """As in section 4.2 of SQLite's file format, for a log that a little-endian machine wrote."""
    low, high = start
    for first, second in struct.iter_unpack("<II", data):
        low = (low + first + high) & 0xFFFFFFFF
        high = (high + second + low) & 0xFFFFFFFF
    return low, high


def _bits_apart(one: bytes, other: bytes) -> int:
    return (int.from_bytes(one) ^ int.from_bytes(other)).bit_count()


def read(path: Path) -> bytes:
    with suppress(FileNotFoundError):
        return readable_bytes(path)
    return b""
