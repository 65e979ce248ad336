"""A handheld's request for the words of some ground, and when the stakes there give them. It travels by the flood."""

import math
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple

from icestake.stake.flood.flood import Topic
from icestake.stake.hazard_map.area import AHEAD_CELLS, Area, area_of
from icestake.stake.hazard_map.grid import RANGE_CELLS
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.demands import Priority
from icestake.stake.sweep.runs import split_varint, varint
from icestake.stake.sweep.timing import Sweep

# journal/handhelds/bookings-and-sweeps.md has the measurements behind these.
TOPIC = Topic(wire.BOOKING, life_rounds=120, sendings=0, most_held=16, repeats=1, priority=Priority.ALERT)
CELLS_A_ROUND = 13.0  # a sweep's speed
WORD_BYTES, SWEEP_SHARE = 30, 0.38  # a usual word, for which that share of a stake's budget must pay in each period
DISC_ROUNDS = 50  # a disc's booking lasts so long
WARMING_ROUNDS = 4  # before its words are needed, a stake hears its neighbours and ranges its links
LATE_ROUNDS = 5  # by which a team may be behind its booking
RIM_CELLS = 2.0  # stakes so far outside an area span its outermost cells
CORRIDOR_CELLS, MOST_RADIUS_CELLS = 4, 128  # to each side of a route; of a disc
MOST_POINTS, MOST_STEP_CELLS, MOST_LENGTH_CELLS = 24, 127, 900
PARTS = 8  # of a round, in which times travel


class Booking(NamedTuple):
    """Times are in `PARTS` of a round, and lengths in cells. A disc has one point, and no speed."""

    key: int  # of the handheld. A newer booking of that key takes this one's place
    version: int  # when it was made
    points: tuple[complex, ...]
    radius: int
    mark: int = 0  # the team leaves this distance along the corridor ...
    wait: int = 0  # ... so long after the booking was made ...
    speed: int = 0  # ... and goes so far in `PARTS` rounds

    @property
    def hops(self) -> int:
        return 0

    @property
    def area(self) -> Area:
        return area_of(self.points, self.radius)

    def pack(self) -> bytes:
        start, steps = self.points[0], (end - start for start, end in pairwise(self.points))
        schedule = (self.mark, self.wait, self.speed) if self.speed else ()
        numbers = self.key, self.version, int(start.real), int(start.imag), self.radius, len(self.points), *schedule
        return b"".join(map(varint, numbers)) + bytes(int(n) % 256 for step in steps for n in (step.real, step.imag))

    def due_round(self, distance: float) -> float:
        """When the team passes that distance."""
        return (self.version + self.wait) / PARTS + max(distance - self.mark, 0.0) * PARTS / self.speed

    def shift(self, place: complex, model: Model) -> "Shift":
        """Of a stake there."""
        distance, off = self.area.locate_one(place)
        if off > self.radius + RIM_CELLS or distance < self.mark - RANGE_CELLS:
            return Shift()
        round_s, sweep = model.round_s, sweep_of(model)
        made_s = self.version / PARTS * round_s
        if not self.speed:
            return Shift(made_s, made_s, made_s + DISC_ROUNDS * round_s + 2 * sweep.period_s)
        last = min(self.due_round(distance + RANGE_CELLS) + LATE_ROUNDS, self.version / PARTS + TOPIC.life_rounds)
        if distance < self.mark + AHEAD_CELLS:
            return Shift(made_s, made_s, last * round_s)
        needed_s = self.due_round(distance - AHEAD_CELLS) * round_s - sweep.lead_s(AHEAD_CELLS)
        return Shift(needed_s - WARMING_ROUNDS * sweep.period_s, needed_s - sweep.period_s, last * round_s)


class Shift(NamedTuple):
    """When a stake sweeps for a booking. By default it stands outside, and never does."""

    first_s: float = -math.inf
    carrying_s: float = -math.inf  # until then it gives only its own cells, and saves its bytes
    last_s: float = -math.inf


def bookings_in(body: bytes) -> Iterator[Booking]:
    """Up to the first that no handheld could have made."""
    while body:
        try:
            booking, body = _split(body)
        except ValueError:
            return
        yield booking


def _split(body: bytes) -> tuple[Booking, bytes]:
    numbers: list[int] = []
    while len(numbers) < 6 + 3 * (len(numbers) >= 6 and numbers[5] > 1):
        number, body = split_varint(body)
        numbers.append(number)
    key, version, column, row, radius, count, *schedule = numbers
    parts, rest = [(each + 128) % 256 - 128 for each in body[: 2 * count - 2]], body[2 * count - 2 :]
    is_sound = max(numbers) < 2**40 and 0 < count <= MOST_POINTS and len(parts) == 2 * count - 2
    if not (is_sound and 0 < radius <= (CORRIDOR_CELLS if schedule else MOST_RADIUS_CELLS) and all(schedule[2:])):
        raise ValueError("not a booking")
    points = accumulate(map(complex, parts[::2], parts[1::2]), initial=complex(column, row))
    return Booking(key, version, tuple(points), radius, *schedule), rest


def sweep_of(model: Model) -> Sweep:
    """Distances are in cells. A radio with fewer bytes sweeps less often, and shows less."""
    radio = model.sheet.radio
    paid_s = 3600 * (WORD_BYTES + radio.frame_overhead_bytes) / max(SWEEP_SHARE * radio.budget_bytes_per_hour, 1.0)
    period_s = math.ceil(paid_s / model.round_s) * model.round_s
    return Sweep(period_s, model.round_s / CELLS_A_ROUND)
