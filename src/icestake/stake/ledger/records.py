"""The ledger's section of a frame: an optional boot stamp, an optional notice, then records.

There are three kinds of record. A *batch* carries readings, a *cursor* says what its sender holds, and an *answer*
gives the code of either. An answer can also *quote* a whole offer, for the stakes that did not hear it.
A batch of *spares* is for everyone, and gets no answer. docs/wire.md gives the layout.
"""

import hashlib
import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from enum import IntEnum
from functools import cache, lru_cache
from typing import NamedTuple
from weakref import WeakValueDictionary

from icestake.stake.ledger import packing
from icestake.stake.ports import ADDRESS_BYTES, Reading

TAG_BYTES, CODE_BYTES, STAMP_BYTES = ADDRESS_BYTES, 4, 2
HEAD_BYTES = STAMP_BYTES + 1  # with a notice
COUNT_BYTES, SUM_BYTES = 3, 5
CURSOR_BYTES = 1 + TAG_BYTES + COUNT_BYTES + SUM_BYTES
BATCH_BYTES = 1 + TAG_BYTES  # and one more for a long batch
STAMP_FLAG, _EMPTY_FLAG = 0x80, 0x40
EVERYONE = b"\xa5\xc3\x96\xe1\x5a"  # the tag of spares, after a byte that counts the relays left
MAX_GROUP = 16  # answers under one header
FIRST_NOTICED, NOTICE_STEP = 0.75, 1 / 40  # of a stake's limit
# Header bytes. Each kind takes the values up to the next.
_HELD, _BUSY, _NOTICE, _REFILLING, _REFUSED, _CURSOR, _BATCH = 0x00, 0x10, 0x20, 0x30, 0x40, 0x44, 0x46
_QUOTE, _BUSY_QUOTE = 0x7E, 0x7F
PASS_ON = bytes((_NOTICE,))  # no notice is blank. Its sender has few neighbours: pass on the readings that follow
_SHORT_BATCH = _QUOTE - _BATCH - 1  # a header holds a length up to this


class Cargo(IntEnum):
    """What a batch's readings are."""

    REFILL = 0  # acknowledged before, and not collected
    OFFER = 1  # new: acknowledge them
    COLLECTED = 2
    REOFFER = 3  # new, unless an earlier life of yours has acknowledged them. A submission: only say if you hold it
    COPY = 4  # of another link, for you to keep if you have room
    ECHO = 5  # submissions that you offered: answer once you hold them for good
    RELEASE = 6  # copies that you need keep no longer
    PROMPT_ECHO = 7  # one for which a client or a refill is waiting


class Reply(IntEnum):
    FULL = 0  # I take no such reading before a collection. Copies I have synced as spares
    LATER = 1
    TAKEN = 2  # I hold that key for another link, or that row of a field log under another id
    FORKED = 3  # to a cursor: each of us has readings that the other lacks
    HELD = 4  # I have synced all of that


class Answers(NamedTuple):
    reply: Reply
    codes: bytes
    busy: bool = False  # more answers are waiting, so a missing one does not mean loss

    @property
    def each(self) -> list[bytes]:
        return [self.codes[at : at + CODE_BYTES] for at in range(0, len(self.codes), CODE_BYTES)]


class Cursor(NamedTuple):
    """Names all that a stake holds in its log with the addressee."""

    code: bytes
    length: int
    total: int  # of the readings' hashes
    is_reply: bool  # to a cursor that named something which the sender lacks


class Batch(NamedTuple):
    code: bytes
    cargo: Cargo
    readings: list[Reading]


class Spare(NamedTuple):
    relays: int  # times that it is yet to be passed on
    readings: list[Reading]
    is_local: bool = False  # an end is only missing, so its hearers keep it as they keep what they overhear


class Overheard(NamedTuple):
    """A batch for another stake. It is unpacked only when it is wanted."""

    code: bytes
    cargo: Cargo
    body: bytes
    ends: tuple[int, int]  # its sender and its addressee
    is_thin: bool = False  # it came after `PASS_ON`

    def readings(self) -> list[Reading]:
        """None if it is malformed."""
        return list(_overheard(self.body, self.ends))


class Notice(NamedTuple):
    fill: float = 0.0  # the sender's uncollected history as a share of its limit, rounded down; 0 while it is small
    refilling: bool = False  # all its bytes go to lost disks


class _Readings(list[Reading]):
    """A plain list takes no weak reference."""


Record = Answers | Cursor | Batch | Spare | Overheard
_spares: WeakValueDictionary[bytes, _Readings] = WeakValueDictionary()


def tag(address: int) -> bytes:
    """The whole address: a stake that shared a shorter one would store and acknowledge another's readings."""
    return address.to_bytes(TAG_BYTES, "little")


def code(record: bytes, sender: int, receiver: int) -> bytes:
    """What an answer quotes. It covers both addresses."""
    ends = (sender << 8 * ADDRESS_BYTES | receiver).to_bytes(2 * ADDRESS_BYTES)
    return hashlib.blake2b(ends + record, digest_size=CODE_BYTES).digest()


def stamp(boot_s: float, round_s: float, empty: bool = False) -> bytes:
    """With its boot number, this names one life of a stake."""
    flags = STAMP_FLAG | _EMPTY_FLAG * empty
    return (flags << 8 | math.floor(2 * boot_s / round_s) & 0x3FFF).to_bytes(STAMP_BYTES, "big")


def age_s(stamp: bytes, now_s: float, round_s: float) -> float:
    """About how long ago a life began, if that is under 8,000 rounds."""
    return max((math.floor(2 * now_s / round_s) + 1 - int.from_bytes(stamp)) % 0x4000 - 1, 0) * round_s / 2


def began_empty(stamp: bytes) -> bool:
    """Whether the life began without any reading."""
    return bool(stamp and stamp[0] & _EMPTY_FLAG)


def stamp_of(section: bytes) -> bytes:
    return section[:STAMP_BYTES] if section and section[0] & STAMP_FLAG else b""


def head_of(section: bytes) -> bytes:
    """The stamp and the notice."""
    at = STAMP_BYTES if section and section[0] & STAMP_FLAG else 0
    return section[: at + (at < len(section) and _NOTICE < section[at] < _REFUSED)]


def pack_notice(fill: float, refilling: bool) -> bytes:
    level = min(math.floor((fill - FIRST_NOTICED) / NOTICE_STEP) + 1, 15) if fill >= FIRST_NOTICED else 0
    return bytes(((_REFILLING if refilling else _NOTICE) | level,)) if level or refilling else b""


def notice_of(after_stamp: bytes) -> Notice | None:
    if not (after_stamp and _NOTICE < (header := after_stamp[0]) < _REFUSED):
        return None
    return Notice(FIRST_NOTICED + (header % 16 - 1) * NOTICE_STEP if header % 16 else 0.0, header >= _REFILLING)


def pack_quote(asker: int, own: int, offer: Batch) -> bytes:
    """The offer as its asker sent it, but with the asker's tag. Empty if it was packed in some other way."""
    record, _ = pack_batch(asker, own, offer.cargo, offer.readings, BATCH_BYTES + _SHORT_BATCH)
    return record[:1] + tag(asker) + record[BATCH_BYTES:] if code(record, asker, own) == offer.code else b""


def pack_answers(
    replies: dict[bytes, Reply], room: int, quotes: Mapping[bytes, bytes] | None = None
) -> tuple[bytes, list[bytes]]:
    """As many of the answers as fit, and their codes. One that has a quote goes only as that."""
    section, sent, quotes, flag_at = b"", [], quotes or {}, -1
    for each, reply in replies.items():
        if each in quotes and len(section) + 1 + len(quotes[each]) <= room:
            section, flag_at = section + bytes((_QUOTE,)) + quotes[each], len(section)
            sent.append(each)
        if reply is not Reply.HELD and len(section) + 1 + CODE_BYTES <= room:
            section += bytes((_REFUSED | reply,)) + each
            sent.append(each)
    held = [each for each, reply in replies.items() if reply is Reply.HELD and each not in quotes]
    while count := max(min(len(held), MAX_GROUP, (room - len(section) - 1) // CODE_BYTES), 0):
        sent += held[:count]
        section += bytes(((_BUSY if len(sent) < len(replies) else _HELD) | count - 1,)) + b"".join(held[:count])
        del held[:count]
    if flag_at >= 0 and len(sent) < len(replies):
        section = section[:flag_at] + bytes((_BUSY_QUOTE,)) + section[flag_at + 1 :]
    return section, sent


def pack_cursor(peer: int, length: int, total: int, is_reply: bool) -> bytes:
    return bytes((_CURSOR | is_reply,)) + tag(peer) + length.to_bytes(COUNT_BYTES) + total.to_bytes(SUM_BYTES)


def is_reply(cursor: bytes) -> bool:
    return cursor[0] > _CURSOR


def pack_batch(sender: int, peer: int, cargo: Cargo, readings: Sequence[Reading], room: int) -> tuple[bytes, int]:
    """As many of the leading readings as share a link and fit in `room` bytes, and their number."""
    a, b = readings[0][:2]
    parts, first_end = [packing.number(cargo, 1)], sender
    if {a, b} == {sender, peer}:
        parts[0] += "0"
    else:
        parts[0], first_end = parts[0] + "1" + "".join(packing.fixed(end, 8 * ADDRESS_BYTES) for end in (a, b)), a
    space = min(room - BATCH_BYTES, 256)
    left = 8 * (space - (space > _SHORT_BATCH)) - len(parts[0])
    for bits in packing.pack(_on_link(readings, {a, b}), first_end):
        if (left := left - len(bits)) < 0:
            break
        parts.append(bits)
    if len(parts) == 1:
        return b"", 0
    body = packing.to_bytes("".join(parts))
    header = bytes((_BATCH + len(body),) if len(body) <= _SHORT_BATCH else (_BATCH, len(body)))
    return header + tag(peer) + body, len(parts) - 1


def pack_spare(relays: int, readings: Sequence[Reading], room: int, is_local: bool = False) -> tuple[bytes, int]:
    everyone = int.from_bytes(bytes((relays,)) + EVERYONE, "little")
    return pack_batch(everyone, everyone, Cargo.COPY if is_local else Cargo.REFILL, readings, room)


def unpack(section: bytes, sender: int, receiver: int, overhears: bool = False) -> list[Record]:
    """The answers and spares in a section, the records for `receiver`, and if it `overhears`, the other batches.

    Raises ValueError if it is malformed.
    """
    at, own_tag, is_thin = len(stamp_of(section)), tag(receiver), False
    records: list[Record] = []
    while at < len(section):
        start, header, at = at, section[at], at + 1
        if header < _NOTICE:
            at += (header % MAX_GROUP + 1) * CODE_BYTES
            records.append(Answers(Reply.HELD, section[start + 1 : at], header >= _BUSY))
        elif header == _NOTICE:
            is_thin = True
        elif _REFUSED <= header < _CURSOR:
            at += CODE_BYTES
            records.append(Answers(Reply(header - _REFUSED), section[start + 1 : at]))
        elif header >= STAMP_FLAG:
            raise ValueError("no such kind of record")
        elif header >= _QUOTE:
            if not 0 < (size := int.from_bytes(section[at : at + 1]) - _BATCH) <= _SHORT_BATCH:
                raise ValueError("a quote of no offer")
            at += BATCH_BYTES + size
            if overhears or section[start + 2 : at - size] == own_tag:
                records += _unpack_quote(section[start:at], sender, receiver, is_thin)
        elif header >= _CURSOR:
            size = COUNT_BYTES + SUM_BYTES if header < _BATCH else header - _BATCH
            if not size:
                size, at = int.from_bytes(section[at : at + 1]), at + 1
            at += TAG_BYTES + size
            named, body = section[at - size - TAG_BYTES : at - size], section[at - size : at]
            if named == own_tag and at <= len(section):
                records.append(_unpack_addressed(section[start:at], body, (sender, receiver)))
            elif named[1:] == EVERYONE and header >= _BATCH:
                records.append(Spare(named[0], _unpack_spare(body), _cargo_of(body) is Cargo.COPY))
            elif overhears and header >= _BATCH and (ends := (sender, int.from_bytes(named, "little")))[1] != sender:
                records.append(Overheard(code(section[start:at], *ends), _cargo_of(body), body, ends, is_thin))
    if at > len(section):
        raise ValueError("the section ends early")
    return records


def _unpack_addressed(record: bytes, body: bytes, ends: tuple[int, int]) -> Cursor | Batch:
    quoted = code(record, *ends)
    if record[0] < _BATCH:
        length, total = int.from_bytes(body[:COUNT_BYTES]), int.from_bytes(body[COUNT_BYTES:])
        return Cursor(quoted, length, total, is_reply(record))
    return Batch(quoted, *_unpack_batch(body, ends))


def _unpack_quote(record: bytes, sender: int, receiver: int, is_thin: bool) -> list[Record]:
    """It is as if the offer had been heard, and then its answer."""
    ends, body = (int.from_bytes(record[2 : 1 + BATCH_BYTES], "little"), sender), record[1 + BATCH_BYTES :]
    quoted = code(record[1:2] + tag(sender) + body, *ends)
    answer = Answers(Reply.HELD, quoted, record[0] == _BUSY_QUOTE)
    offer = Overheard(quoted, _cargo_of(body), body, ends, is_thin)
    return [answer] if ends[0] in (receiver, sender) else [offer, answer]


def _cargo_of(body: bytes) -> Cargo:
    return _cargo_by(body[:1])


@cache
def _cargo_by(first: bytes) -> Cargo:
    return Cargo(packing.Bits(first).number(1))


@lru_cache(maxsize=256)
def _overheard(body: bytes, ends: tuple[int, int]) -> tuple[Reading, ...]:
    """A dozen stakes overhear each batch, and those in one process unpack it once."""
    with suppress(ValueError):
        return tuple(_unpack_batch(body, ends)[1])
    return ()


def _unpack_spare(body: bytes) -> list[Reading]:
    """Ten stakes hear each one. Those in one process, as in the sim, share its readings while any holds on to them."""
    if (readings := _spares.get(body)) is None:
        readings = _spares[body] = _Readings(_unpack_batch(body, None)[1])
    return readings


def _unpack_batch(body: bytes, ends: tuple[int, int] | None) -> tuple[Cargo, list[Reading]]:
    bits = packing.Bits(body)
    cargo = Cargo(bits.number(1))
    if bits.fixed(1):
        ends = bits.fixed(8 * ADDRESS_BYTES), bits.fixed(8 * ADDRESS_BYTES)
        if ends[0] == ends[1] or cargo in (Cargo.OFFER, Cargo.REOFFER):
            raise ValueError("not a copy of another link's readings")
    if ends is None or not (readings := packing.unpack(bits, ends)):
        raise ValueError("a batch is empty, or of no link")
    return cargo, readings


def _on_link(readings: Iterable[Reading], ends: set[int]) -> Iterable[Reading]:
    for reading in readings:
        if reading.a not in ends or reading.b not in ends:
            return
        yield reading
