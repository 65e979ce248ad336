"""What a stake tells the office. A parcel is complete in itself. docs/wire.md has the layout."""

import hashlib
import math
import struct
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from icestake.stake.ledger import packing
from icestake.stake.ports import ADDRESS_BYTES, Reading

READINGS, AUDIT, STANDING, SWEPT, RECORD = 2, 8, 9, 10, 11  # a parcel's first byte. The other kinds are only in files
READ, WIPED = "reading", "wiped"  # the kinds of item that are no alarms
ALARM_KINDS = "gps", "ranging", "moved", "clock", "lost", "cut", "opening", "speed", "spares", "unproven", "disk"
ITEM_KINDS = *ALARM_KINDS[:7], READ, *ALARM_KINDS[7:10], WIPED, *ALARM_KINDS[10:]
CODE_BYTES, NAME_BYTES = 8, 4  # the first of a code's bytes are the same in both kinds of receipt
HEAD_BYTES = 1 + ADDRESS_BYTES
_AUDIT, LAST_S = struct.Struct("<IIH"), 2**32 - 1
_UNKNOWN_FILL, _NO_ROOM = 126, 127  # other fills are in per cent
_LINK_BYTES = ADDRESS_BYTES + 1


class Item(NamedTuple):
    """A change of an alarm; a reading by its last result's time and its other end; or a boot that lost its past."""

    t_s: float
    about: int
    kind: str
    raised: bool


class Audit(NamedTuple):
    """How many collected readings a stake took between two times. Its receipt says if the office lacks some."""

    origin: int
    first_s: int
    last_s: int
    readings: int
    link: tuple[int, ...] = ()  # if given, it counts those that the first of these took of the second


def code_of(parcel: bytes) -> bytes:
    """Names a parcel. Coming from the office, it is the parcel's receipt."""
    return hashlib.blake2b(parcel, digest_size=CODE_BYTES).digest()


def shortfall_of(code: bytes) -> bytes:
    """The receipt for a parcel whose audit counts more readings than the office has."""
    return code[:-1] + bytes((code[-1] ^ 1,))


def fill_code(fill: float | None) -> int:
    return _UNKNOWN_FILL if fill is None else _NO_ROOM if math.isinf(fill) else min(int(100 * fill), 125)


def fill_of(code: int) -> float | None:
    return None if code == _UNKNOWN_FILL else math.inf if code == _NO_ROOM else code / 100


def origin_of(parcel: bytes) -> int:
    return address_at(parcel, 1)


def sender_of(parcel: bytes) -> int:
    """The stake that awaits its receipt. Readings that another took begin with an empty link, which names it."""
    is_named = parcel[0] == READINGS and parcel[HEAD_BYTES + ADDRESS_BYTES :][:1] == b"\0"
    return address_at(parcel, HEAD_BYTES) if is_named else origin_of(parcel)


def pack_readings(readings: Sequence[Reading], most_bytes: int, sender: int | None = None) -> Iterator[bytes]:
    """Each parcel has readings that one stake took, link by link. One whose key fits in no parcel is left out."""
    for a, taken in groupby(sorted(readings, key=lambda each: (each.a, each.b, -each.t_s)), lambda each: each.a):
        parcel = head = bytes((READINGS,)) + on_air(a) + (on_air(sender) + b"\0" if sender and sender != a else b"")
        for b, of_link in groupby(taken, lambda each: each.b):
            left = list(of_link)
            while left:
                bits, count = _fitting(left, most_bytes - len(parcel) - _LINK_BYTES)
                if count:
                    parcel += on_air(b) + bytes((len(bits),)) + bits
                    del left[:count]
                elif parcel == head:
                    del left[0]
                else:
                    yield parcel
                    parcel = head
        if parcel != head:
            yield parcel


def unpack_readings(parcel: bytes) -> list[Reading]:
    """Raises ValueError unless it holds sound ones."""
    at, readings = HEAD_BYTES, list[Reading]()
    while at + _LINK_BYTES <= len(parcel):
        b, start = address_at(parcel, at), at + _LINK_BYTES
        at = start + parcel[start - 1]
        readings += packing.unpack(packing.Bits(parcel[start:at]), (origin_of(parcel), b)) if at > start else ()
    if at != len(parcel):
        raise ValueError("readings are cut short")
    return readings


def pack_audit(audit: Audit) -> bytes:
    counted = _AUDIT.pack(audit.first_s, audit.last_s, min(audit.readings, 2**16 - 1))
    return bytes((AUDIT,)) + on_air(audit.origin) + counted + b"".join(map(on_air, audit.link))


def unpack_audit(parcel: bytes) -> Audit:
    link_at = HEAD_BYTES + _AUDIT.size
    if len(parcel) - link_at not in (0, 2 * ADDRESS_BYTES):
        raise ValueError("an audit is cut short")
    link = tuple(address_at(parcel, at) for at in range(link_at, len(parcel), ADDRESS_BYTES))
    return Audit(origin_of(parcel), *_AUDIT.unpack_from(parcel, HEAD_BYTES))._replace(link=link)


def _fitting(readings: Sequence[Reading], room: int) -> tuple[bytes, int]:
    """As many of one link's readings as fit in `room` bytes, and their count."""
    bits, count = "", 0
    for more in packing.pack(readings, readings[0].a):
        if len(bits) + len(more) > 8 * room:
            break
        bits, count = bits + more, count + 1
    return packing.to_bytes(bits) if count else b"", count


def on_air(address: int) -> bytes:
    return address.to_bytes(ADDRESS_BYTES, "little")


def address_at(parcel: bytes, at: int) -> int:
    return int.from_bytes(parcel[at : at + ADDRESS_BYTES], "little")
