"""A stake's hourly word that the office lacks none of its news, with a fresh circle. It renews the lease on its ground.

It takes six bytes, since it gives only the low bits of the place. The office takes the rest from the stake's newest
report, as in the compact position reporting of ADS-B, and a hash of the whole confirms it. docs/wire.md has the layout.
"""

import math
from bisect import bisect_left, bisect_right
from typing import Any, NamedTuple

import numpy as np

from icestake.stake.ports import Ellipse, reach_m
from icestake.stake.radio.wire import Fields
from icestake.stake.uplink.parcels import RENEWALS, Report

# journal/the-offices-lease.md has the arithmetic behind these.
TRIP_ROUNDS = 60  # in which a parcel should reach the office
_PERIOD_S, _LEAST_PERIOD_ROUNDS = 3600.0, 4
_LATE_S, _LATE_ROUNDS = 5400.0, 90  # a renewal may take so long to arrive, whichever is longer

TICK_S = 600  # renewals are dated by multiples of this, so that many share one head
FRESH_S = 1800.0  # a renewal tells only whether the stake's evidence is younger than this
HEAD_BYTES = 5  # the kind and the time
_NAME_BITS, _SEAL_BITS, _PLACE_BITS = 18, 12, 5
_BITS = _NAME_BITS, _SEAL_BITS, _PLACE_BITS, _PLACE_BITS, 5, 2, 1  # ... radius, slack, and whether it is fresh
_ENTRY = Fields(*_BITS)
ENTRY_BYTES = _ENTRY.size
_CELLS, _CELLS_IN_RADIUS = 1 << _PLACE_BITS, 8
_RADII_M = (*(1.2 * 2 ** (step / 11) for step in range(23)), *(4.8 * 1.28 ** (step * step) for step in range(1, 10)))
_SLACKS = 0.0, 0.15, 0.24, 0.3  # of the radius. A round region's slack is 0.4 of its own


class Renewed(NamedTuple):
    """An array each."""

    is_sealed: np.ndarray  # or it is another stake's renewal, or too far from the expected place
    place: np.ndarray  # complex
    radius_m: np.ndarray
    slack_m: np.ndarray
    is_fresh: np.ndarray


def period_s(round_s: float) -> float:
    return max(_PERIOD_S, _LEAST_PERIOD_ROUNDS * round_s)


def lease_s(round_s: float) -> float:
    """The greatest age of the word that the office's clear ground rests on."""
    return period_s(round_s) + max(_LATE_S, _LATE_ROUNDS * round_s)


def pack(now: Report, last: Report) -> bytes | None:
    """None if the office could not place it by the `last` report. The circle holds the whole region."""
    estimate, t_s = now.estimate, max(math.floor(now.t_s / TICK_S), 0) * TICK_S
    place, expected = _place_at(now, t_s), _place_at(last, t_s)
    least_m = reach_m(estimate) + estimate.growth_m_per_s * (now.t_s - t_s)
    for step in range(bisect_left(_RADII_M, least_m), len(_RADII_M)):
        cell_m = _RADII_M[step] / _CELLS_IN_RADIUS
        x, y = round(place.real / cell_m), round(place.imag / cell_m)
        if least_m + abs(complex(x, y) * cell_m - place) <= _RADII_M[step]:
            off = complex(x, y) - expected / cell_m
            if max(abs(off.real), abs(off.imag)) > _CELLS / 2 - 1 or t_s >> 32:
                return None
            slack = bisect_right(_SLACKS, estimate.slack_m / _RADII_M[step]) - 1
            named = name_of(now.origin), _seal(now.origin, t_s, x, y)
            entry = _ENTRY.pack(*named, x % _CELLS, y % _CELLS, step, slack, estimate.age_s <= FRESH_S)
            return bytes((RENEWALS,)) + t_s.to_bytes(HEAD_BYTES - 1, "little") + entry
    return None


def split(parcel: bytes) -> list[bytes]:
    """A parcel for each renewal in it. Any other parcel stays whole."""
    if parcel[0] != RENEWALS:
        return [parcel]
    starts = range(HEAD_BYTES, len(parcel) - ENTRY_BYTES + 1, ENTRY_BYTES)
    return [parcel[:HEAD_BYTES] + parcel[at : at + ENTRY_BYTES] for at in starts]


def weight(parcel: bytes) -> int:
    """The bytes of any parcel, but for a head that it can share."""
    return len(parcel) - HEAD_BYTES * (parcel[0] == RENEWALS)


def unpack(parcel: bytes) -> tuple[float, int]:
    """One renewal's time and entry. Raises ValueError unless it is one."""
    if len(parcel) != HEAD_BYTES + ENTRY_BYTES:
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
    is_sealed = seal == _seal(addresses, t_s.astype(np.int64), x, y)
    return Renewed(is_sealed, (x + 1j * y) * cell_m, radius_m, np.take(_SLACKS, slack) * radius_m, fresh > 0)


def applied(parcel: bytes, last: Report) -> Report:
    """The time and the region that the office makes of a stake's own renewal."""
    t_s, entry = unpack(parcel)
    read = resolve(*(np.array([each]) for each in (t_s, entry, last.origin, _place_at(last, t_s))))
    place, radius_m = read.place.item(), read.radius_m.item()
    circle = Ellipse(place.real, place.imag, radius_m, radius_m, 0.0)
    estimate = last.estimate._replace(x=circle.x, y=circle.y, region=(circle,), slack_m=read.slack_m.item())
    return last._replace(t_s=t_s, estimate=estimate)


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
