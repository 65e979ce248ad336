"""The daily record: a stake's newest readings, its log's fill and its battery. docs/wire.md has the layout.

It is complete in itself, so the office can read it whatever else it has or lacks. To be short, it names the other end
of each link by a part of its address, and ends with a check of the whole addresses.
"""

import hashlib
import math
import struct
from collections.abc import Mapping, Sequence
from itertools import product
from typing import NamedTuple

from icestake.stake.ledger import packing
from icestake.stake.ledger.packing import TICK_S
from icestake.stake.ports import ADDRESS_BYTES, Reading
from icestake.stake.uplink.parcels import RECORD, Audit, fill_code, fill_of

TAG_BITS = 20  # among 20,000 stakes, one link in 50 then has a second candidate for its other end
_HEAD = struct.Struct(f"<B{ADDRESS_BYTES}s3sBB3s")  # the kind, origin, tick, fill, charge and check
_CHARGE_STEPS, _NO_GAUGE = 250, 255
_FIRST_ORDER, _LAST_ORDER, _COUNT_ORDER = 12, 16, 6
_MOST_GUESSES = 4096


class Record(NamedTuple):
    origin: int
    t_s: float  # it is told to five minutes, downwards
    fill: float | None  # as in `Output`
    charge: float | None  # the share that is left of its battery's. It is told to 0.4%, upwards
    audit: Audit | None
    readings: Sequence[Reading] = ()  # that the stake measured, link by link and the newest first


class UnknownStakeError(Exception):
    """A record names a stake that is not among those given. The argument is the known part of its address."""


def pack(record: Record, most_bytes: int) -> tuple[bytes, Record]:
    """The parcel, and the part of the record that it holds: as much as fits, from the front."""
    tick, room = min(max(int(record.t_s // TICK_S), 0), 2**24 - 1), 8 * (most_bytes - _HEAD.size)
    bits, count = "0", 0
    if audit := record.audit:
        bits = "1" + packing.number(audit.first_s, _FIRST_ORDER) + packing.number(audit.readings, _COUNT_ORDER)
        bits += packing.signed(tick * TICK_S - audit.last_s, _LAST_ORDER)
    if len(bits) > room:
        bits, audit = "0", None
    for more in packing.pack_links(record.readings, tick * TICK_S, TAG_BITS):
        if len(bits) + len(more) > room:
            break
        bits, count = bits + more, count + 1
    readings = record.readings[:count]
    charge = _NO_GAUGE if record.charge is None else math.ceil(min(max(record.charge, 0.0), 1.0) * _CHARGE_STEPS)
    origin, check = record.origin.to_bytes(ADDRESS_BYTES, "little"), _check([each.b for each in readings], tick)
    head = _HEAD.pack(RECORD, origin, tick.to_bytes(3, "little"), fill_code(record.fill), charge, check)
    return head + packing.to_bytes(bits), record._replace(audit=audit, readings=readings)


def by_tag(addresses: Sequence[int]) -> dict[int, list[int]]:
    named: dict[int, list[int]] = {}
    for each in addresses:
        named.setdefault(each % (1 << TAG_BITS), []).append(each)
    return named


def unpack(parcel: bytes) -> Record:
    """Its readings have tags for their other ends, until `resolve` is applied. Raises ValueError unless it is sound."""
    if len(parcel) <= _HEAD.size:
        raise ValueError("a record is cut short")
    _, origin, tick, fill, charge, _ = _HEAD.unpack_from(parcel)
    origin, t_s = int.from_bytes(origin, "little"), int.from_bytes(tick, "little") * TICK_S
    bits, audit = packing.Bits(parcel[_HEAD.size :]), None
    if bits.fixed(1):
        first_s, count = bits.number(_FIRST_ORDER), bits.number(_COUNT_ORDER)
        audit = Audit(origin, first_s, t_s - bits.signed(_LAST_ORDER), count)
    readings = packing.unpack_links(bits, origin, t_s, TAG_BITS)
    return Record(
        origin, float(t_s), fill_of(fill), None if charge == _NO_GAUGE else charge / _CHARGE_STEPS, audit, readings
    )


def resolve(parcel: bytes, named: Mapping[int, Sequence[int]]) -> list[Reading]:
    """A record's readings, with whole addresses. Raises `UnknownStakeError` unless just one choice passes the check."""
    record, check = unpack(parcel), _HEAD.unpack_from(parcel)[-1]
    tags = list(dict.fromkeys(each.b for each in record.readings))
    choices = [named.get(tag, ()) for tag in tags]
    guesses = product(*choices) if math.prod(map(len, choices)) <= _MOST_GUESSES else ()
    ends = [dict(zip(tags, guess, strict=True)) for guess in guesses]
    ends = [
        end for end in ends if _check([end[each.b] for each in record.readings], int(record.t_s) // TICK_S) == check
    ]
    if len(ends) != 1:
        raise UnknownStakeError(min(tags, key=lambda tag: len(named.get(tag, ())), default=0))
    return [each._replace(b=ends[0][each.b]) for each in record.readings]


def _check(ends: Sequence[int], tick: int) -> bytes:
    return hashlib.blake2b(b"".join(each.to_bytes(ADDRESS_BYTES) for each in (tick, *ends)), digest_size=3).digest()
