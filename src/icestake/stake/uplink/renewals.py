"""A stake's half-hourly word of its newest news, with a fresh circle. It renews the lease at an office with that news.

It takes six bytes, since it gives only the low bits of the place. The office takes the rest from the stake's newest
report, as in the compact position reporting of ADS-B, and a hash of the whole confirms it. docs/wire.md has the layout.
The serial of the news is added to that hash, so a renewal never fits an earlier one.
A debut has the whole place, in nine bytes. It stands in for the first report, which all stakes would send at once.
"""

import math
from bisect import bisect_left, bisect_right
from typing import Any, NamedTuple

import numpy as np

from icestake.stake.model import Model
from icestake.stake.ports import Ellipse, Estimate, reach_m
from icestake.stake.radio.wire import Fields
from icestake.stake.uplink.parcels import DEBUTS, RENEWALS, SERIALS, Report

# journal/office/the-offices-lease.md and a-lease-by-hops.md have the arithmetic behind these.
TRIP_ROUNDS = 60  # in which a parcel should reach the office
_PERIOD_S, _LEAST_PERIOD_ROUNDS = 1800.0, 4
_SHORTEST_LEASE_S = 3600.0
_LONGEST_LEASE_S, _LATE_ROUNDS = 9000.0, 90  # or a period and so many rounds, if that is longer
_QUEUE_ROUNDS, _HOP_ROUNDS = 15, (3, 12)  # nine renewals in ten arrive within these: on mains, and on batteries

TICK_S = 600  # renewals are dated by multiples of this, so that many share one head
FRESH_S = 1800.0  # a renewal tells only whether the stake's evidence is younger than this
HEAD_BYTES = 5  # the kind and the time
_NAME_BITS, _SEAL_BITS, _PLACE_BITS = 18, 12, 5
_BITS = _NAME_BITS, _SEAL_BITS, _PLACE_BITS, _PLACE_BITS, 5, 2, 1  # ... radius, slack, and whether it is fresh
_ENTRY = Fields(*_BITS)
DEBUT_NAME_BITS, _MIDDLE_CELL = 30, 1 << 16
_DEBUT = Fields(DEBUT_NAME_BITS, 17, 17, 5, 2)  # ... its cell from the survey's centre, radius and slack
ENTRY_BYTES = {RENEWALS: _ENTRY.size, DEBUTS: _DEBUT.size}
_CELLS, _CELLS_IN_RADIUS = 1 << _PLACE_BITS, 8
_RADII_M = (*(1.2 * 2 ** (step / 11) for step in range(23)), *(4.8 * 1.28 ** (step * step) for step in range(1, 10)))
_SLACKS = 0.0, 0.15, 0.24, 0.3  # of the radius. A round region's slack is 0.4 of its own


class Renewed(NamedTuple):
    """An array each."""

    serial: np.ndarray  # any number, if it is another stake's renewal, or too far from the expected place
    place: np.ndarray  # complex
    radius_m: np.ndarray
    slack_m: np.ndarray
    is_fresh: np.ndarray


def period_s(round_s: float) -> float:
    return max(_PERIOD_S, _LEAST_PERIOD_ROUNDS * round_s)


def lease_s(round_s: float, hops: float = math.inf, has_batteries: bool = False) -> float:
    """The greatest age of the word that the office's clear ground rests on, so far from a gateway."""
    needed_s = period_s(round_s) + (_QUEUE_ROUNDS + _HOP_ROUNDS[has_batteries] * hops) * round_s
    return min(max(needed_s, _SHORTEST_LEASE_S), max(_LONGEST_LEASE_S, period_s(round_s) + _LATE_ROUNDS * round_s))


def pack(now: Report, last: Report) -> bytes | None:
    """None if the office could not place it by the `last` report."""
    if not (circle := _circle_round(now, 0j)):
        return None
    t_s, x, y, step, slack = circle
    off = complex(x, y) - _place_at(last, t_s) * _CELLS_IN_RADIUS / _RADII_M[step]
    if max(abs(off.real), abs(off.imag)) > _CELLS / 2 - 2:
        return None
    named = name_of(now.origin), (_seal(now.origin, t_s, x, y) + now.serial) % SERIALS
    return _head(RENEWALS, t_s) + _ENTRY.pack(
        *named, x % _CELLS, y % _CELLS, step, slack, now.estimate.age_s <= FRESH_S
    )


def pack_debut(now: Report, model: Model) -> bytes | None:
    """None unless the report is fresh and rests on no news, and its region grows only with the ice's motion."""
    is_plain = now.estimate.age_s <= FRESH_S and now.estimate.growth_m_per_s <= 2 * model.bound_m_per_s
    if not (now.is_complete and not now.serial and is_plain and (circle := _circle_round(now, model.centre))):
        return None
    t_s, x, y, *size = circle
    entry = _DEBUT.pack(now.origin % (1 << DEBUT_NAME_BITS), x + _MIDDLE_CELL, y + _MIDDLE_CELL, *size)
    return _head(DEBUTS, t_s) + entry if max(abs(x), abs(y)) < _MIDDLE_CELL else None


def unpack_debut(parcel: bytes, model: Model) -> Report:
    """Its origin has only the low bits of the address. With no velocity, its region grows at the speed bound."""
    t_s, (name, x, y, step, slack) = unpack(parcel)[0], _DEBUT.unpack(parcel[HEAD_BYTES:])
    place = model.centre + complex(x - _MIDDLE_CELL, y - _MIDDLE_CELL) * _RADII_M[step] / _CELLS_IN_RADIUS
    circle = Ellipse(place.real, place.imag, _RADII_M[step], _RADII_M[step], 0.0)
    estimate = Estimate(
        int(t_s), FRESH_S, *circle[:2], 0.0, 0.0, model.bound_m_per_s, (circle,), _SLACKS[slack] * circle.a
    )
    return Report(name, t_s, estimate, None, [], False)


def split(parcel: bytes) -> list[bytes]:
    """A parcel for each renewal or debut in it. Any other parcel stays whole."""
    if not (size := ENTRY_BYTES.get(parcel[0])):
        return [parcel]
    return [parcel[:HEAD_BYTES] + parcel[at : at + size] for at in range(HEAD_BYTES, len(parcel) - size + 1, size)]


def weight(parcel: bytes) -> int:
    """The bytes of any parcel, but for a head that it can share."""
    return ENTRY_BYTES.get(parcel[0], len(parcel))


def is_stale(parcel: bytes, now_s: float, round_s: float) -> bool:
    """Whether it is a renewal that would have little of its lease left. The stake has made a newer one."""
    return parcel[0] == RENEWALS and now_s - unpack(parcel)[0] > lease_s(round_s) - period_s(round_s) / 2


def unpack(parcel: bytes) -> tuple[float, int]:
    """One renewal's time and entry. Raises ValueError unless it is one."""
    if len(parcel) != HEAD_BYTES + ENTRY_BYTES[parcel[0]]:
        raise ValueError("a renewal is cut short")
    return float(int.from_bytes(parcel[1:HEAD_BYTES], "little")), int.from_bytes(parcel[HEAD_BYTES:], "little")


def name_of(address_or_entry: Any) -> Any:
    """Of an integer, or an array of them. A few stakes may share one."""
    return address_or_entry % (1 << _NAME_BITS)


def resolve(t_s: np.ndarray, entries: np.ndarray, addresses: np.ndarray, expected: np.ndarray) -> Renewed:
    """Reads each entry as if it were that stake's, near that place."""
    shifts = np.cumsum((0, *_BITS))
    _, seal, low_x, low_y, step, slack, fresh = (entries >> shifts[n] & (1 << bits) - 1 for n, bits in enumerate(_BITS))
    radius_m = np.take(_RADII_M, step)
    cell_m = radius_m / _CELLS_IN_RADIUS
    x, y = (
        low + _CELLS * np.rint((near / cell_m - low) / _CELLS).astype(np.int64)
        for low, near in ((low_x, expected.real), (low_y, expected.imag))
    )
    serial = (seal - _seal(addresses, t_s.astype(np.int64), x, y)) % SERIALS
    return Renewed(serial, (x + 1j * y) * cell_m, radius_m, np.take(_SLACKS, slack) * radius_m, fresh > 0)


def applied(parcel: bytes, last: Report) -> Report:
    """The time and the region that the office makes of a stake's own renewal."""
    t_s, entry = unpack(parcel)
    read = resolve(*(np.array([each]) for each in (t_s, entry, last.origin, _place_at(last, t_s))))
    place, radius_m = read.place.item(), read.radius_m.item()
    circle = Ellipse(place.real, place.imag, radius_m, radius_m, 0.0)
    estimate = last.estimate._replace(x=circle.x, y=circle.y, region=(circle,), slack_m=read.slack_m.item())
    return last._replace(t_s=t_s, estimate=estimate)


def _head(kind: int, t_s: int) -> bytes:
    return bytes((kind,)) + t_s.to_bytes(HEAD_BYTES - 1, "little")


def _circle_round(now: Report, origin: complex) -> tuple[int, int, int, int, int] | None:
    """The last tick; and the cell, radius and slack of a circle that then holds the whole region, in their steps."""
    estimate, t_s = now.estimate, math.floor(now.t_s / TICK_S) * TICK_S
    place, least_m = _place_at(now, t_s) - origin, reach_m(estimate) + estimate.growth_m_per_s * (now.t_s - t_s)
    for step in range(bisect_left(_RADII_M, least_m), len(_RADII_M)) if 0 <= t_s < 2**32 else ():
        cell_m = _RADII_M[step] / _CELLS_IN_RADIUS
        x, y = round(place.real / cell_m), round(place.imag / cell_m)
        if least_m + abs(complex(x, y) * cell_m - place) <= _RADII_M[step]:
            return t_s, x, y, step, bisect_right(_SLACKS, estimate.slack_m / _RADII_M[step]) - 1
    return None


def _place_at(report: Report, t_s: float) -> complex:
    estimate = report.estimate
    return complex(estimate.x, estimate.y) + complex(estimate.vx, estimate.vy) * (t_s - report.t_s)


def _seal(address: Any, t_s: Any, x: Any, y: Any) -> Any:
    """A multiply-xorshift hash in 31 bits, so that integers and arrays of them give the same."""
    mixed, mask = 0, 2**31 - 1
    for part in address, address >> 31, t_s, x, y, 0:
        mixed = ((mixed ^ part) & mask) * 0x45D9F3B & mask
        mixed ^= mixed >> 15
    return mixed % (1 << _SEAL_BITS)
