"""A renewal is a stake's word of its newest news, with a fresh circle.

It takes six bytes, since it gives only the low bits of the place. The office takes the rest from the stake's newest
report, as in the compact position reporting of ADS-B, and a hash of the whole confirms it.
The serial of the news is added to that hash, so a renewal never fits an earlier one.
A debut has the whole place, in nine bytes. It stands in for a first report.
"""

from typing import Any, NamedTuple

import numpy as np

from icestake.office.reports import DEBUTS, RENEWALS, SERIALS, Report
from icestake.stake.model import Model
from icestake.stake.ports import Ellipse, Estimate
from icestake.stake.radio.wire import Fields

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


def unpack_debut(parcel: bytes, model: Model) -> Report:
    """Its origin has only the low bits of the address. With no velocity, its region grows at the speed bound."""
    t_s, (name, x, y, step, slack) = unpack(parcel)[0], _DEBUT.unpack(parcel[HEAD_BYTES:])
    place = model.centre + complex(x - _MIDDLE_CELL, y - _MIDDLE_CELL) * _RADII_M[step] / _CELLS_IN_RADIUS
    circle = Ellipse(place.real, place.imag, _RADII_M[step], _RADII_M[step], 0.0)
    estimate = Estimate(
        int(t_s), FRESH_S, *circle[:2], 0.0, 0.0, model.bound_m_per_s, (circle,), _SLACKS[slack] * circle.a
    )
    return Report(name, t_s, estimate, None, [], False)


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


def _seal(address: Any, t_s: Any, x: Any, y: Any) -> Any:
    """A multiply-xorshift hash in 31 bits, so that integers and arrays of them give the same."""
    mixed, mask = 0, 2**31 - 1
    for part in address, address >> 31, t_s, x, y, 0:
        mixed = ((mixed ^ part) & mask) * 0x45D9F3B & mask
        mixed ^= mixed >> 15
    return mixed % (1 << _SEAL_BITS)
