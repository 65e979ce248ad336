"""What a sweep carries to the office: a set of stakes for each label. docs/wire.md has the layout."""

import struct
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

from icestake.stake.radio import wire
from icestake.stake.sweep import runs
from icestake.stake.uplink.parcels import SWEPT

MARK = b"\xd0"
_CHECKSUM, _HEAD = struct.Struct("<I"), struct.Struct("<BI?")
_MOST_SHIFT, _MOST_BODY = 32, 255


class Label(NamedTuple):
    """Each stake of its set says that all the standings which it has made since that time hold now."""

    since_s: int = 0
    is_alarmed: bool = False  # it has raised an alarm that the office may lack


Word = dict[Label, int]


class Swept(NamedTuple):
    """A word as it reached a gateway."""

    t_s: float
    is_sweep: bool  # or else an alarm that was flooded, which vouches for nothing
    word: Word


def roundest(after_s: float, until_s: float) -> int:
    """The second in that span which ends in most zero bits. Stakes that choose so share few labels."""
    first, last = int(after_s), int(until_s)
    shift = max((first ^ last).bit_length() - 1, 0)
    return last >> shift << shift


def merge(word: Word, other: Mapping[Label, int]) -> None:
    for label, bits in other.items():
        word[label] = word.get(label, 0) | bits


def frames(word: Word, sender: int, distance: int, seed: int, most_bytes: int) -> list[bytes]:
    """Alarms come first. `seed` is from `seed_of`."""
    bodies = [head := MARK + bytes((distance,)) + runs.varint(sender)]
    room = most_bytes - _CHECKSUM.size
    for section in _sections(word, room - len(head) - wire.SECTION_BYTES):
        if len(bodies[-1] + section) > room and bodies[-1] != head:
            bodies.append(head)
        bodies[-1] += section
    return [body + _CHECKSUM.pack(zlib.crc32(body, seed)) for body in bodies if body != head]


def seed_of(survey_seed: int, sweep: int) -> int:
    """The checksum covers the sweep's number, so a late word counts for no other sweep."""
    return zlib.crc32(sweep.to_bytes(8, signed=True), survey_seed)


def opened(frame: bytes, seed: int) -> tuple[int, int, bytes] | None:
    """Its sender's number and distance, and its body. None unless it is a sound word of that sweep."""
    with suppress(ValueError):
        if zlib.crc32(frame, seed) == wire.RESIDUE:
            sender, body = runs.split_varint(frame[2 : -_CHECKSUM.size])
            return sender, frame[1], body
    return None


def pack(swept: Swept) -> bytes:
    head = _HEAD.pack(SWEPT, min(max(int(swept.t_s), 0), 2**32 - 1), swept.is_sweep)
    return head + b"".join(_sections(swept.word, _MOST_BODY))


def unpack(parcel: bytes) -> Swept:
    """Raises ValueError unless it is sound."""
    if len(parcel) < _HEAD.size:
        raise ValueError("a sweep is cut short")
    _, t_s, is_sweep = _HEAD.unpack_from(parcel)
    return Swept(float(t_s), is_sweep, read(parcel[_HEAD.size :]))


def _sections(word: Word, body_bytes: int) -> Iterator[bytes]:
    for (since_s, is_alarmed), bits in sorted(word.items(), key=lambda each: (not each[0].is_alarmed, each[0])):
        shift = max((since_s & -since_s).bit_length() - 1, 0)
        head = runs.varint(since_s >> shift)
        for piece in runs.pieces(bits, min(body_bytes, _MOST_BODY) - len(head)):
            yield wire.section(2 * shift + is_alarmed, head + piece)


def read(body: bytes) -> Word:
    """Raises ValueError unless it is sound."""
    word: Word = {}
    for kind, section in wire.sections(body):
        (shift, is_alarmed), (count, piece) = divmod(kind, 2), runs.split_varint(section)
        if (count << shift).bit_length() > _MOST_SHIFT:
            raise ValueError("a label is too late")
        merge(word, {Label(count << shift, bool(is_alarmed)): runs.unpack(piece)})
    return word
