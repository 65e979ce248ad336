"""Parcels that are only in files: a real stake's own history, and what gateways of releases up to 0.10.0 received.

A real stake loads this module. docs/wire.md has the layout.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import ADDRESS_BYTES, Alarm, Ellipse, Estimate, Fix, reach_m
from icestake.stake.radio.wire import Fields
from icestake.stake.uplink.parcels import (
    ALARM_KINDS,
    HEAD_BYTES,
    ITEM_KINDS,
    Item,
    address_at,
    fill_code,
    fill_of,
    on_air,
    origin_of,
)

REPORT, BOOT, FIX, RENEWALS, ALARMS, DEBUTS, ITEMS = 0, 1, 3, 4, 5, 6, 7  # a boot is a restart's first report
_ALARM_BYTES = ADDRESS_BYTES + 1
SERIALS, _SERIAL_BYTES = 1 << 12, 2
# Time, x, y, reach, vx, vy, growth, slack, age, fill, and whether it is complete:
_STATE = Fields(32, 24, 24, 11, 12, 12, 9, 6, 6, 7, 1)
_FIX = struct.Struct("<3d")
_ITEM = struct.Struct(f"<i{ADDRESS_BYTES}sB")
REPORT_BYTES = HEAD_BYTES + _STATE.size
_TIMED_BYTES = HEAD_BYTES + 4
_ALARMS_AT = {REPORT: REPORT_BYTES, BOOT: REPORT_BYTES, ALARMS: _TIMED_BYTES}
_LEAST_REACH_M, _REACH_STEPS, _AGE_STEPS = 0.01, 64, 2  # steps in each doubling
_SPEED_STEPS, _STILL, _GROWTH_STEPS = 1024, 2048, 128  # steps in the speed bound
_EVEN_GROWTH, _GROWTH_DOUBLING = 400, 16  # beyond this step, which only a raised bound passes, so many double it
_SLACK_UNIT_M = 0.05


class Report(NamedTuple):
    origin: int
    t_s: float
    estimate: Estimate  # its region is one circle, round the whole of the stake's own
    fill: float | None  # as in `Output`
    alarms: list[Alarm]  # raised or cleared at `t_s`
    is_boot: bool
    is_complete: bool = True  # the stake has no news that could bar ground but that up to ...
    serial: int = 0  # ... this one, as in `Account`


def needs_receipt(parcel: bytes) -> bool:
    """A report without alarms needs none, since the next one replaces it."""
    is_plain = parcel[0] == REPORT and len(parcel) < REPORT_BYTES + _ALARM_BYTES
    return not is_plain and parcel[0] not in (FIX, RENEWALS, DEBUTS)


def pack_report(report: Report, model: Model, most_bytes: int = 255) -> list[bytes]:
    """As many parcels as its alarms need, each with room for a serial. Every rounding widens the region."""
    estimate, fill, bound = report.estimate, report.fill, model.bound_m_per_s
    place, velocity = complex(estimate.x, estimate.y), complex(estimate.vx, estimate.vy)
    steps, pace = (place - model.origin) / model.position_unit_m, velocity / bound * _SPEED_STEPS + _STILL * (1 + 1j)
    head = bytes((BOOT if report.is_boot else REPORT,)) + on_air(report.origin)
    age = math.ceil(_AGE_STEPS * math.log2(1 + max(estimate.age_s, 0.0)))
    last = {(about, kind): raised for about, kind, raised in report.alarms}
    alarms = [on_air(about) + bytes((2 * ALARM_KINDS.index(kind) + raised,)) for (about, kind), raised in last.items()]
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
    head = bytes((ITEMS,)) + on_air(origin) + min(max(math.floor(t_s), 0), 2**32 - 1).to_bytes(4, "little")
    packed = [
        _ITEM.pack(min(max(math.floor(at_s), -(2**31)), 2**31 - 1), on_air(about), 2 * ITEM_KINDS.index(kind) + raised)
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
        Item(float(at_s), address_at(about, 0), ITEM_KINDS[code // 2], bool(code % 2))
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
    changes = [(address_at(parcel, at), *divmod(parcel[at + ADDRESS_BYTES], 2)) for at in starts]
    if any(kind >= len(ALARM_KINDS) for _, kind, _ in changes):
        raise ValueError("a report has an unknown kind of alarm")
    alarms = [Alarm(about, ALARM_KINDS[kind], bool(raised)) for about, kind, raised in changes]
    return _time_of(parcel), alarms


def unpack_report(parcel: bytes, model: Model) -> Report:
    """Raises ValueError unless it is sound."""
    alarms = unpack_alarms(parcel)[1]
    t_s, x, y, reach, vx, vy, growth, slack, age, percent, is_complete = _STATE.unpack(parcel[HEAD_BYTES:])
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


def pack_fix(origin: int, fix: Fix) -> bytes:
    """For a stake's own history. Fixes do not go by radio."""
    return bytes((FIX,)) + on_air(origin) + _FIX.pack(fix.t_s, fix.x, fix.y)


def unpack_fix(parcel: bytes) -> Fix:
    if len(parcel) != HEAD_BYTES + _FIX.size:
        raise ValueError("a fix is cut short")
    return Fix(*_FIX.unpack_from(parcel, HEAD_BYTES))


def _without_serial(parcel: bytes) -> bytes:
    """A serial is known by the parcel's length."""
    first, size = (_TIMED_BYTES, _ITEM.size) if parcel[0] == ITEMS else (_ALARMS_AT[parcel[0]], _ALARM_BYTES)
    return parcel[:-_SERIAL_BYTES] if (len(parcel) - first) % size == _SERIAL_BYTES else parcel


def _time_of(parcel: bytes) -> float:
    return float(int.from_bytes(parcel[HEAD_BYTES:_TIMED_BYTES], "little"))
