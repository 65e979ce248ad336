"""What a stake tells the office. A parcel is complete in itself. docs/wire.md has the layout."""

import hashlib
import math
import struct
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from icestake.stake.ledger import packing
from icestake.stake.model import Model
from icestake.stake.ports import ADDRESS_BYTES, Alarm, Ellipse, Estimate, Fix, Reading, reach_m
from icestake.stake.radio.wire import Fields

REPORT, BOOT, READINGS, FIX, RENEWALS, ALARMS, DEBUTS, ITEMS, AUDIT = range(9)  # a boot is a restart's first report
STANDING, SWEPT, RECORD = 9, 10, 11
READ = "reading"  # the one kind of item that is no alarm
ALARM_KINDS = "gps", "ranging", "moved", "clock", "lost", "cut", "opening", "speed", "spares", "unproven"
ITEM_KINDS = *ALARM_KINDS[:7], READ, *ALARM_KINDS[7:]
SERIALS, _SERIAL_BYTES = 1 << 12, 2
CODE_BYTES, NAME_BYTES = 8, 7  # the first of a code's bytes are the same in both kinds of receipt
_HEAD_BYTES = 1 + ADDRESS_BYTES
_ALARM_BYTES = _LINK_BYTES = ADDRESS_BYTES + 1
# Time, x, y, reach, vx, vy, growth, slack, age, fill, and whether it is complete:
_STATE = Fields(32, 24, 24, 11, 12, 12, 9, 6, 6, 7, 1)
_FIX = struct.Struct("<3d")
_AUDIT, LAST_S = struct.Struct("<IIH"), 2**32 - 1
_ITEM = struct.Struct(f"<i{ADDRESS_BYTES}sB")
REPORT_BYTES = _HEAD_BYTES + _STATE.size
LEAST_BYTES = REPORT_BYTES + _ALARM_BYTES  # a frame must have room for a parcel of this size
_TIMED_BYTES = _HEAD_BYTES + 4
_ALARMS_AT = {REPORT: REPORT_BYTES, BOOT: REPORT_BYTES, ALARMS: _TIMED_BYTES}
_LEAST_REACH_M, _REACH_STEPS, _AGE_STEPS = 0.01, 64, 2  # steps in each doubling
_SPEED_STEPS, _STILL, _GROWTH_STEPS = 1024, 2048, 128  # steps in the speed bound
_EVEN_GROWTH, _GROWTH_DOUBLING = 400, 16  # beyond this step, which only a raised bound passes, so many double it
_SLACK_UNIT_M = 0.05
_UNKNOWN_FILL, _NO_ROOM = 126, 127  # other fills are in per cent


class Report(NamedTuple):
    origin: int
    t_s: float
    estimate: Estimate  # its region is one circle, round the whole of the stake's own
    fill: float | None  # as in `Output`
    alarms: list[Alarm]  # raised or cleared at `t_s`
    is_boot: bool
    is_complete: bool = True  # the stake has no news that could bar ground but that up to ...
    serial: int = 0  # ... this one, as in `Account`


class Item(NamedTuple):
    """A change of an alarm, or a reading by its last result's time and its other end."""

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
    return code[:NAME_BYTES] + bytes((code[NAME_BYTES] ^ 1,))


def fill_code(fill: float | None) -> int:
    return _UNKNOWN_FILL if fill is None else _NO_ROOM if math.isinf(fill) else min(int(100 * fill), 125)


def fill_of(code: int) -> float | None:
    return None if code == _UNKNOWN_FILL else math.inf if code == _NO_ROOM else code / 100


def needs_receipt(parcel: bytes) -> bool:
    """A report without alarms needs none, since the next one replaces it."""
    return parcel[0] in (BOOT, READINGS, ALARMS, ITEMS, AUDIT, STANDING, SWEPT, RECORD) or (
        parcel[0] == REPORT and len(parcel) >= LEAST_BYTES
    )


def origin_of(parcel: bytes) -> int:
    return _address_at(parcel, 1)


def sender_of(parcel: bytes) -> int:
    """The stake that awaits its receipt. Readings that another took begin with an empty link, which names it."""
    is_named = parcel[0] == READINGS and parcel[_HEAD_BYTES + ADDRESS_BYTES :][:1] == b"\0"
    return _address_at(parcel, _HEAD_BYTES) if is_named else origin_of(parcel)


def pack_report(report: Report, model: Model, most_bytes: int = 255) -> list[bytes]:
    """As many parcels as its alarms need, each with room for a serial. Every rounding widens the region."""
    estimate, fill, bound = report.estimate, report.fill, model.bound_m_per_s
    place, velocity = complex(estimate.x, estimate.y), complex(estimate.vx, estimate.vy)
    steps, pace = (place - model.origin) / model.position_unit_m, velocity / bound * _SPEED_STEPS + _STILL * (1 + 1j)
    head = bytes((BOOT if report.is_boot else REPORT,)) + _on_air(report.origin)
    age = math.ceil(_AGE_STEPS * math.log2(1 + max(estimate.age_s, 0.0)))
    last = {(about, kind): raised for about, kind, raised in report.alarms}
    alarms = [_on_air(about) + bytes((2 * ALARM_KINDS.index(kind) + raised,)) for (about, kind), raised in last.items()]
    each = (most_bytes - REPORT_BYTES - _SERIAL_BYTES) // _ALARM_BYTES
    health = age, fill_code(fill), report.is_complete and len(alarms) <= each

    def state(reach: int, growth: int) -> bytes:
        motion = pace.real, pace.imag, growth, estimate.slack_m // _SLACK_UNIT_M
        return head + _STATE.pack(math.floor(report.t_s), steps.real, steps.imag, reach, *motion, *health)

    rounded = unpack_report(state(0, 0), model).estimate
    radius_m = max(reach_m(estimate) + abs(complex(rounded.x, rounded.y) - place), _LEAST_REACH_M)
    growth = (estimate.growth_m_per_s + abs(complex(rounded.vx, rounded.vy) - velocity)) / bound
    whole = state(math.ceil(_REACH_STEPS * math.log2(radius_m / _LEAST_REACH_M)), _growth_code(growth))
    if not each:
        return [whole, *(without_estimate(whole + alarm) for alarm in alarms)]
    return [whole + b"".join(alarms[at : at + each]) for at in range(0, max(len(alarms), 1), each)]


def _growth_code(bounds: float) -> int:
    if (steps := _GROWTH_STEPS * bounds) > _EVEN_GROWTH:
        steps = _EVEN_GROWTH + _GROWTH_DOUBLING * math.log2(steps / _EVEN_GROWTH)
    return math.ceil(steps)


def _growth_steps(code: int) -> float:
    return code if code <= _EVEN_GROWTH else _EVEN_GROWTH * 2.0 ** ((code - _EVEN_GROWTH) / _GROWTH_DOUBLING)


def with_serial(parcel: bytes, serial: int, is_first: bool = False) -> bytes:
    return parcel + (serial + SERIALS * is_first).to_bytes(_SERIAL_BYTES, "little") if serial else parcel


def serial_of(parcel: bytes) -> tuple[int, bool]:
    """Of a report, alarms or items; and whether a run of news begins with it."""
    is_first, serial = divmod(int.from_bytes(parcel[len(_without_serial(parcel)) :], "little"), SERIALS)
    return serial, bool(is_first)


def pack_items(origin: int, t_s: float, items: Sequence[Item], most_bytes: int) -> list[bytes]:
    """Each parcel has room for a serial."""
    head = bytes((ITEMS,)) + _on_air(origin) + min(max(math.floor(t_s), 0), 2**32 - 1).to_bytes(4, "little")
    packed = [
        _ITEM.pack(min(max(math.floor(at_s), -(2**31)), 2**31 - 1), _on_air(about), 2 * ITEM_KINDS.index(kind) + raised)
        for at_s, about, kind, raised in items
    ]
    each = (most_bytes - _TIMED_BYTES - _SERIAL_BYTES) // _ITEM.size
    return [head + b"".join(packed[at : at + each]) for at in range(0, len(packed), each)]


def unpack_items(parcel: bytes) -> tuple[float, list[Item]]:
    """The time of a report, alarms or items, and what it tells of. Raises ValueError or IndexError unless sound."""
    if parcel[0] != ITEMS:
        t_s, alarms = unpack_alarms(parcel)
        return t_s, [Item(t_s, *each) for each in alarms]
    body = _without_serial(parcel)[_TIMED_BYTES:]
    if not body or len(body) % _ITEM.size:
        raise ValueError("items are cut short")
    return _time_of(parcel), [
        Item(float(at_s), _address_at(about, 0), ITEM_KINDS[code // 2], bool(code % 2))
        for at_s, about, code in _ITEM.iter_unpack(body)
    ]


def without_estimate(report: bytes) -> bytes:
    """A parcel of a report's alarms alone."""
    return bytes((ALARMS,)) + report[1:_TIMED_BYTES] + report[REPORT_BYTES:]


def unpack_alarms(parcel: bytes) -> tuple[float, list[Alarm]]:
    """The time and the alarms of any parcel that can have some. Raises ValueError unless it is sound."""
    first, parcel = _ALARMS_AT[parcel[0]], _without_serial(parcel)
    starts = range(first, len(parcel), _ALARM_BYTES)
    if len(parcel) != first + len(starts) * _ALARM_BYTES:
        raise ValueError("a report is cut short")
    changes = [(_address_at(parcel, at), *divmod(parcel[at + ADDRESS_BYTES], 2)) for at in starts]
    if any(kind >= len(ALARM_KINDS) for _, kind, _ in changes):
        raise ValueError("a report has an unknown kind of alarm")
    alarms = [Alarm(about, ALARM_KINDS[kind], bool(raised)) for about, kind, raised in changes]
    return _time_of(parcel), alarms


def unpack_report(parcel: bytes, model: Model) -> Report:
    """Raises ValueError unless it is sound."""
    alarms = unpack_alarms(parcel)[1]
    t_s, x, y, reach, vx, vy, growth, slack, age, percent, is_complete = _STATE.unpack(parcel[_HEAD_BYTES:])
    place, bound = model.origin + complex(x, y) * model.position_unit_m, model.bound_m_per_s
    radius_m = _LEAST_REACH_M * 2 ** (reach / _REACH_STEPS)
    estimate = Estimate(
        epoch=t_s,
        age_s=2 ** (age / _AGE_STEPS) - 1,
        x=place.real,
        y=place.imag,
        vx=(vx - _STILL) * bound / _SPEED_STEPS,
        vy=(vy - _STILL) * bound / _SPEED_STEPS,
        growth_m_per_s=_growth_steps(growth) * bound / _GROWTH_STEPS,
        region=(Ellipse(place.real, place.imag, radius_m, radius_m, 0.0),),
        slack_m=slack * _SLACK_UNIT_M,
    )
    word = bool(is_complete), serial_of(parcel)[0]
    return Report(origin_of(parcel), float(t_s), estimate, fill_of(percent), alarms, parcel[0] == BOOT, *word)


def pack_readings(readings: Sequence[Reading], most_bytes: int, sender: int | None = None) -> Iterator[bytes]:
    """Each parcel has readings that one stake took, link by link. One whose key fits in no parcel is left out."""
    for a, taken in groupby(sorted(readings, key=lambda each: (each.a, each.b, -each.t_s)), lambda each: each.a):
        parcel = head = bytes((READINGS,)) + _on_air(a) + (_on_air(sender) + b"\0" if sender and sender != a else b"")
        for b, of_link in groupby(taken, lambda each: each.b):
            left = list(of_link)
            while left:
                bits, count = _fitting(left, most_bytes - len(parcel) - _LINK_BYTES)
                if count:
                    parcel += _on_air(b) + bytes((len(bits),)) + bits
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
    at, readings = _HEAD_BYTES, list[Reading]()
    while at + _LINK_BYTES <= len(parcel):
        b, start = _address_at(parcel, at), at + _LINK_BYTES
        at = start + parcel[start - 1]
        readings += packing.unpack(packing.Bits(parcel[start:at]), (origin_of(parcel), b)) if at > start else ()
    if at != len(parcel):
        raise ValueError("readings are cut short")
    return readings


def pack_audit(audit: Audit) -> bytes:
    counted = _AUDIT.pack(audit.first_s, audit.last_s, min(audit.readings, 2**16 - 1))
    return bytes((AUDIT,)) + _on_air(audit.origin) + counted + b"".join(map(_on_air, audit.link))


def unpack_audit(parcel: bytes) -> Audit:
    link_at = _HEAD_BYTES + _AUDIT.size
    if len(parcel) - link_at not in (0, 2 * ADDRESS_BYTES):
        raise ValueError("an audit is cut short")
    link = tuple(_address_at(parcel, at) for at in range(link_at, len(parcel), ADDRESS_BYTES))
    return Audit(origin_of(parcel), *_AUDIT.unpack_from(parcel, _HEAD_BYTES))._replace(link=link)


def pack_fix(origin: int, fix: Fix) -> bytes:
    """For a stake's own history. Fixes do not go by radio."""
    return bytes((FIX,)) + _on_air(origin) + _FIX.pack(fix.t_s, fix.x, fix.y)


def unpack_fix(parcel: bytes) -> Fix:
    if len(parcel) != _HEAD_BYTES + _FIX.size:
        raise ValueError("a fix is cut short")
    return Fix(*_FIX.unpack_from(parcel, _HEAD_BYTES))


def _fitting(readings: Sequence[Reading], room: int) -> tuple[bytes, int]:
    """As many of one link's readings as fit in `room` bytes, and their count."""
    bits, count = "", 0
    for more in packing.pack(readings, readings[0].a):
        if len(bits) + len(more) > 8 * room:
            break
        bits, count = bits + more, count + 1
    return packing.to_bytes(bits) if count else b"", count


def _without_serial(parcel: bytes) -> bytes:
    """A serial is known by the parcel's length."""
    first, size = (_TIMED_BYTES, _ITEM.size) if parcel[0] == ITEMS else (_ALARMS_AT[parcel[0]], _ALARM_BYTES)
    return parcel[:-_SERIAL_BYTES] if (len(parcel) - first) % size == _SERIAL_BYTES else parcel


def _time_of(parcel: bytes) -> float:
    return float(int.from_bytes(parcel[_HEAD_BYTES:_TIMED_BYTES], "little"))


def _on_air(address: int) -> bytes:
    return address.to_bytes(ADDRESS_BYTES, "little")


def _address_at(parcel: bytes, at: int) -> int:
    return int.from_bytes(parcel[at : at + ADDRESS_BYTES], "little")
