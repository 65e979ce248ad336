"""A stake's standing: a circle that moves with it, and all its news that bars ground. docs/wire.md has the layout.

It is whole in itself, so the office needs no earlier one. Each later bit of the stake says that it still holds.
"""

import math
import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import ADDRESS_BYTES, Ellipse, Estimate
from icestake.stake.radio.wire import Fields
from icestake.stake.sweep.runs import split_varint, varint
from icestake.stake.uplink.parcels import ITEM_KINDS, STANDING, Item

_STATE = Fields(32, 22, 22, 8, 8, 7, 5)  # time, x, y, vx, vy, radius and growth
_PLACE_UNITS, _SPEED_STEPS, _STILL = 4, 64, 128 + 128j  # the steps are of the speed bound
_RADII_M = (*(step / 10 for step in range(60)), *(6 * 2 ** (step / 4) for step in range(68)))
_GROWTHS = tuple(2 ** (step / 3 - 4) for step in range(32))  # in speed bounds
_CHECK_BYTES = 2


class Standing(NamedTuple):
    t_s: float
    place: complex
    velocity: complex
    radius_m: float
    growth_m_per_s: float  # of the circle, after the last time at which the stake vouched for it
    items: Sequence[Item] = ()  # of one parcel, when it is unpacked
    total: int = 0  # of the items in all its parcels

    def place_at(self, t_s: float) -> complex:
        return self.place + self.velocity * (t_s - self.t_s)

    def needed_m(self, estimate: Estimate, t_s: float) -> float:
        """The radius that would hold that estimate's region at that time."""
        place = self.place_at(t_s)
        return max(abs(complex(x, y) - place) + max(a, b) for x, y, a, b, _ in estimate.region)

    def estimate(self, age_s: float, held_s: float) -> Estimate:
        """The circle is known to hold for `held_s` more, so it has that much growth as slack."""
        (x, y), (vx, vy) = ((each.real, each.imag) for each in (self.place, self.velocity))
        circle = Ellipse(x, y, self.radius_m, self.radius_m, 0.0)
        return Estimate(
            int(self.t_s), age_s, x, y, vx, vy, self.growth_m_per_s, (circle,), self.growth_m_per_s * held_s
        )


def rounded(t_s: float, estimate: Estimate, model: Model) -> Standing:
    """As a parcel can hold it. Its circle is the smallest that holds the region."""
    place, velocity = complex(estimate.x, estimate.y), complex(estimate.vx, estimate.vy)
    near = _unpack_state(_pack_state(Standing(math.floor(t_s), place, velocity, 0.0, 0.0), model), model)
    growth_m_per_s = estimate.growth_m_per_s + abs(near.velocity - velocity)
    whole = near._replace(radius_m=near.needed_m(estimate, t_s), growth_m_per_s=growth_m_per_s)
    return _unpack_state(_pack_state(whole, model), model)


def widened(standing: Standing, least_m: float, most_m: float) -> Standing:
    """With the largest radius up to `most_m` that a parcel can hold, but with at least `least_m`."""
    code = max(bisect_right(_RADII_M, most_m) - 1, bisect_left(_RADII_M, least_m))
    return standing._replace(radius_m=_RADII_M[min(code, len(_RADII_M) - 1)])


def pack(standing: Standing, address: int, number: int | None, model: Model, most_bytes: int) -> list[bytes]:
    """Each parcel has the circle and some of the items. A stake without a number goes by its address."""
    origin = (
        b"\0" + address.to_bytes(ADDRESS_BYTES, "little") if number is None else varint(number + 1) + _check(address)
    )
    head = bytes((STANDING,)) + origin + _pack_state(standing, model)
    packed = [head := head + (varint(len(standing.items)) if standing.items else b"")]
    for t_s, about, kind, raised in standing.items:
        item = bytes((2 * ITEM_KINDS.index(kind) + raised,)) + about.to_bytes(ADDRESS_BYTES, "little")
        item += varint(int(standing.t_s) - math.floor(t_s))
        if len(packed[-1] + item) > most_bytes:
            packed.append(head)
        packed[-1] += item
    return packed


def origin_of(parcel: bytes, by_number: Mapping[int, int]) -> int | None:
    """Its stake's address. None if no stake has its number, or another one has."""
    number, rest = split_varint(parcel[1:])
    if not number:
        return int.from_bytes(rest[:ADDRESS_BYTES], "little")
    address = by_number.get(number - 1)
    return address if address is not None and _check(address) == rest[:_CHECK_BYTES] else None


def number_of(parcel: bytes) -> int | None:
    return number - 1 if (number := split_varint(parcel[1:])[0]) else None


def unpack(parcel: bytes, model: Model) -> Standing:
    """Raises ValueError or IndexError unless it is sound."""
    number, rest = split_varint(parcel[1:])
    if len(rest := rest[_CHECK_BYTES if number else ADDRESS_BYTES :]) < _STATE.size:
        raise ValueError("a standing is cut short")
    standing, rest = _unpack_state(rest, model), rest[_STATE.size :]
    total, rest = split_varint(rest) if rest else (0, rest)
    return standing._replace(items=list(_unpack_items(rest, standing.t_s)), total=total)


def _unpack_items(data: bytes, t_s: float) -> Iterable[Item]:
    while data:
        (kind, raised), about = divmod(data[0], 2), int.from_bytes(data[1 : 1 + ADDRESS_BYTES], "little")
        age_s, data = split_varint(data[1 + ADDRESS_BYTES :])
        yield Item(t_s - age_s, about, ITEM_KINDS[kind], bool(raised))


def _pack_state(standing: Standing, model: Model) -> bytes:
    steps = (standing.place - model.origin) / (_PLACE_UNITS * model.position_unit_m)
    pace = standing.velocity / model.bound_m_per_s * _SPEED_STEPS + _STILL
    radius = bisect_left(_RADII_M, standing.radius_m)
    growth = bisect_left(_GROWTHS, standing.growth_m_per_s / model.bound_m_per_s)
    return _STATE.pack(standing.t_s, steps.real, steps.imag, pace.real, pace.imag, radius, growth)


def _unpack_state(data: bytes, model: Model) -> Standing:
    t_s, x, y, vx, vy, radius, growth = _STATE.unpack(data)
    place, bound = model.origin + complex(x, y) * _PLACE_UNITS * model.position_unit_m, model.bound_m_per_s
    velocity = (complex(vx, vy) - _STILL) * bound / _SPEED_STEPS
    return Standing(float(t_s), place, velocity, _RADII_M[radius], _GROWTHS[growth] * bound)


def _check(address: int) -> bytes:
    return zlib.crc32(address.to_bytes(ADDRESS_BYTES)).to_bytes(4)[:_CHECK_BYTES]
