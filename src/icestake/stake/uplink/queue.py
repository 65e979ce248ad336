"""The parcels in a stake's custody. Each stays until the next stake has answered for it."""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate

from icestake.stake.uplink.frames import RANKS, URGENT
from icestake.stake.uplink.parcels import RENEWALS, is_grave
from icestake.stake.uplink.renewals import weight

MOST_BYTES = 4096  # beyond this the least urgent are dropped, and their origins send them again
FULL_BYTES = 640  # about three frames: neighbours then hold back all but urgent parcels
URGENT_FULL_BYTES = 384  # of urgent parcels: neighbours then hold back all but grave ones
_LOAD_UNIT_BYTES, _LOAD_BITS = 64, 4
_MOST_UNITS = (1 << _LOAD_BITS) - 1
_KEPT_FLIGHTS, _KEPT_PASSED = 32, 256


def fullness(load: int, rank: int) -> float:
    """From 1 up, a stake with this load wants no more parcels of this rank."""
    size_bytes = (load >> _LOAD_BITS * rank & _MOST_UNITS) * _LOAD_UNIT_BYTES
    return size_bytes / (URGENT_FULL_BYTES if rank == URGENT else FULL_BYTES)


def order_of(rank: int, parcel: bytes) -> int:
    """Its place in a queue. Below 0, it is passed even to a full one. An urgent renewal closes ground in six bytes."""
    if rank != URGENT:
        return rank
    return -2 if parcel[0] == RENEWALS else -is_grave(parcel)


@dataclass(slots=True)
class _Held:
    rank: int
    order: int
    due: int = 0  # the round from which it may be sent again


class Queue:
    def __init__(self) -> None:
        self._held: dict[bytes, _Held] = {}
        self._flights: dict[tuple[bytes, bytes], list[bytes]] = {}  # by the addressee, and the answer that is awaited
        self._passed: deque[tuple[bytes, bytes]] = deque(maxlen=_KEPT_PASSED)  # the taker, and the parcel
        self._bytes = [0] * len(RANKS)  # by rank

    def __contains__(self, parcel: bytes) -> bool:
        return parcel in self._held

    def __iter__(self) -> Iterator[bytes]:
        return iter(list(self._held))

    def __len__(self) -> int:
        return len(self._held)

    def load(self, more: float) -> int:
        """For each rank, the bytes that a new parcel would wait behind, plus `more` of a full queue."""
        pairs = zip(accumulate(self._bytes), (URGENT_FULL_BYTES, FULL_BYTES, FULL_BYTES, FULL_BYTES), strict=True)
        units = (int(ahead + more * full) // _LOAD_UNIT_BYTES for ahead, full in pairs)
        return sum(min(count, _MOST_UNITS) << _LOAD_BITS * rank for rank, count in enumerate(units))

    @property
    def is_full(self) -> bool:
        return sum(self._bytes) >= FULL_BYTES

    def add(self, parcel: bytes, rank: int) -> None:
        if parcel not in self._held:
            self._held[parcel] = _Held(rank, order_of(rank, parcel))
            self._bytes[rank] += weight(parcel)
        while sum(self._bytes) > MOST_BYTES:
            self.remove(max(self._held, key=lambda each: self._held[each].rank))

    def remove(self, parcel: bytes) -> None:
        if held := self._held.pop(parcel, None):
            self._bytes[held.rank] -= weight(parcel)

    def due(self, number: int) -> list[tuple[int, bytes]]:
        """Ranks and parcels that may go in this round: the most urgent first, and then the oldest."""
        waiting = sorted((each for each in self._held.items() if each[1].due <= number), key=lambda each: each[1].order)
        return [(held.rank, parcel) for parcel, held in waiting]

    def next_urgent(self) -> float:
        """The first round in which an urgent parcel may go."""
        return min((held.due for held in self._held.values() if held.rank == URGENT), default=math.inf)

    def hasten(self) -> None:
        """Ends every wait for an answer."""
        for held in self._held.values():
            held.due = 0

    def note_passed(self, taker: bytes, parcel: bytes) -> None:
        self.remove(parcel)
        self._passed.append((taker, parcel))

    def note_sent(self, to: bytes, ack: bytes, sent: Iterable[bytes], again: int) -> None:
        self._flights[to, ack] = flight = list(sent)
        for parcel in flight:
            self._held[parcel].due = again
        if len(self._flights) > _KEPT_FLIGHTS:
            del self._flights[next(iter(self._flights))]

    def take_ack(self, sender: bytes, ack: bytes) -> bool:
        """Whether it answers a frame of this stake's."""
        flight = self._flights.pop((sender, ack), [])
        for parcel in flight:
            self.note_passed(sender, parcel)
        return bool(flight)

    def takes_back(self, sender: bytes, parcel: bytes) -> bool:
        """Whether it had passed the parcel to this sender, so that the way down has turned. It says so once."""
        if has_turned := (sender, parcel) in self._passed:
            self._passed.remove((sender, parcel))
        return has_turned
