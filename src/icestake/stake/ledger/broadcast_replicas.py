"""Spare copies, for readings that one lost stake has left at a single end: they go to every stake that has room.

One keeper can be wiped along with that end. A broadcast reaches dozens of disks for the same bytes, so spares name no
addressee and get no answer. As in Trickle (RFC 6206), a stake says one only until it has been said a few times in its
earshot. Whenever a neighbour restarts, they are said again. They count against no limit, and refills go first.
"""

import math
import zlib
from array import array
from bisect import bisect_right, insort
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby
from operator import attrgetter

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import BULK_ROUNDS, MOST_TRIES, Means
from icestake.stake.ledger.disk import Changes, Disk, Entry, log_order
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.senders import Senders
from icestake.stake.ports import ADDRESS_BYTES, Reading

RELAYS, RELAYS_AGAIN = 255, 4  # by stakes to which they are new: from the end, and after a restart
SAYINGS = 3
BYTES_SHARE, CREDIT_ROUNDS = 2 / 3, 5  # of a stake's, at most; one that slept may catch up on so many rounds
YIELD_ROUNDS = 10  # to the refills and beliefs that follow a restart
MOST_LIMITS = 4  # a stake takes spares up to so many times its limit, over the root of the hops that they have come
FAR_HOPS = 9  # any further count as so many
DISTRICT_HOPS, DISTANT_LIMITS = 25, 0.5  # from beyond the first, only a stake that holds under the second takes them
WORTHWHILE_ROOM = 64
_NO_ROOM = "it has no room for more spare copies, so lost stakes' readings are on fewer disks; collect them"

_Ends = tuple[int, int]
_series = attrgetter("a", "b", "key")


@dataclass(slots=True)
class _Unsaid:
    relays: int
    times: dict[Reading, int]  # newest first


class Spares:
    """On the disk they are the log whose peer is the stake itself. Its methods may raise `DiskError`."""

    def __init__(self, own_address: int, disk: Disk, senders: Senders, means: Means, round_s: float) -> None:
        self.due_s = math.inf  # from then on there is something to say
        self._own, self._disk, self._senders, self._means, self._round_s = own_address, disk, senders, means, round_s
        self._times_s: dict[tuple[int, int, str], array[float]] = {}  # of those held, in order, by ends and key
        self._held_bytes = 0.0
        self._distant_bytes = 0.0  # of those, what this life took from beyond the district. It displaces no others
        self._is_short = False  # of room, since the last collection
        self._unsaid: dict[_Ends, _Unsaid] = {}  # in the order of saying
        self._last_heard: Sequence[wire.Spare] = ()  # held so that `wire` need not unpack them for the next hearer
        self._note(entry.reading for entry in disk.log(own_address))

    @property
    def entries(self) -> list[Entry]:
        return self._disk.log(self._own) if self._times_s else []

    def spread(self, readings: list[Reading], now_s: float) -> None:
        """Takes the log of a peer that is out of reach."""
        self._store(readings)
        self._plan(readings, RELAYS, SAYINGS, now_s)

    def keep(self, readings: list[Reading]) -> None:
        """Takes copies for which the stake's own limit has no room."""
        self._store(readings)

    def hear(self, batches: Sequence[wire.Spare], now_s: float) -> list[str]:
        """Returns a note for the log when it first has no room for some from its own district."""
        self._last_heard, was_short = batches or self._last_heard, self._is_short
        new: dict[Reading, int] = {}
        for relays, readings in batches:
            ends = _ends(readings[0])
            if (unsaid := self._unsaid.get(ends)) and relays <= unsaid.relays:
                self._count(ends, readings)
            if self._has_room(hops := self._hops(ends, relays)):
                new |= dict.fromkeys(self._lacking(readings), relays)
            elif hops <= DISTRICT_HOPS and not self._is_short:
                self._is_short = any(self._lacking(readings))
        stored = self._store(new)
        distant = (each for each in stored if self._hops(_ends(each), new[each]) > DISTRICT_HOPS)
        self._distant_bytes += sum(map(rough_bytes, distant))
        for relays in sorted({new[each] - 1 for each in stored} - {-1}):
            self._plan([each for each in stored if new[each] == relays + 1], relays, SAYINGS - 1, now_s)
        return [_NO_ROOM] if self._is_short and not was_short else []

    def say_again(self, now_s: float) -> None:
        """A neighbour may have lost its spares, and those that still have them may be next."""
        held = (entry.reading for entry in self.entries)
        self._plan(held, RELAYS_AGAIN, SAYINGS, now_s + YIELD_ROUNDS * self._round_s)

    def drop(self, entries: list[Entry]) -> None:
        """These are collected."""
        if entries:
            self._disk.commit(Changes(drop=entries))
            self._is_short = False
        for _, reading, _, _ in entries:
            (times_s := self._times_s[_series(reading)]).remove(reading.t_s)
            if not times_s:
                del self._times_s[_series(reading)]
            self._held_bytes -= rough_bytes(reading)
            self._count(_ends(reading), [reading], MOST_TRIES)
        self._distant_bytes = min(self._distant_bytes, self._held_bytes)

    @property
    def least_room(self) -> int:
        """For the next record. Only while there is something to say."""
        unsaid = next(iter(self._unsaid.values()))
        return max(len(wire.pack_spare(0, [next(iter(unsaid.times))], 255)[0]) + 1, WORTHWHILE_ROOM)

    def compose(self, now_s: float, room: int) -> bytes:
        section = b""
        for ends, unsaid in list(self._unsaid.items()):
            most = max(unsaid.times.values())
            readings = [reading for reading, times in unsaid.times.items() if times == most]
            record, count = wire.pack_spare(unsaid.relays, readings, room - len(section))
            if not (count or section) and room >= self._means.max_room - wire.STAMP_BYTES - 1:
                self._count(ends, readings[:1], MOST_TRIES)  # no frame of this radio holds it
            if not count:
                break
            section += record
            self._count(ends, readings[:count])
        self._sort()
        if self._unsaid:
            rounds = (len(section) + self._means.frame_bytes) / (BYTES_SHARE * self._means.round_bytes)
            self.due_s = max(self.due_s, now_s - CREDIT_ROUNDS * self._round_s) + rounds * self._round_s
        return section

    def _hops(self, ends: _Ends, relays: int) -> int:
        """How far they have come. Those that are said again do not tell."""
        return 1 if self._is_near(ends) else FAR_HOPS if relays <= RELAYS_AGAIN else max(RELAYS - relays, 1) + 1

    def _has_room(self, hops: int) -> bool:
        limit_bytes = BULK_ROUNDS * self._means.delivered_bytes
        if hops > DISTRICT_HOPS:
            return self._held_bytes < DISTANT_LIMITS * limit_bytes
        return self._held_bytes - self._distant_bytes < MOST_LIMITS / math.sqrt(min(hops, FAR_HOPS)) * limit_bytes

    def _store(self, readings: Iterable[Reading]) -> list[Reading]:
        new = list({log_order(each): each for each in self._lacking(readings)}.values())
        if new:
            self._disk.commit(Changes(enter=[Entry(self._own, reading) for reading in new]))
            self._note(new)
        return new

    def _lacking(self, readings: Iterable[Reading]) -> Iterator[Reading]:
        for series, run in groupby(readings, _series):
            times_s = self._times_s.get(series) or (math.inf,)
            yield from [each for each in run if times_s[bisect_right(times_s, each.t_s) - 1] != each.t_s]

    def _note(self, readings: Iterable[Reading]) -> None:
        for reading in readings:
            insort(self._times_s.setdefault(_series(reading), array("d")), reading.t_s)
            self._held_bytes += rough_bytes(reading)

    def _plan(self, readings: Iterable[Reading], relays: int, times: int, from_s: float) -> None:
        """Where few can pass them on, as in a single file, they are said until one has surely heard them."""
        if (onward := len(self._senders.lives) - 1) > 0:
            times = max(times, math.ceil(self._means.tries / onward))
        if ordered := sorted(readings, key=log_order, reverse=True):
            for reading in ordered:
                unsaid = self._unsaid.setdefault(_ends(reading), _Unsaid(relays, {}))
                unsaid.relays, unsaid.times[reading] = max(unsaid.relays, relays), times
            self._sort()
            self.due_s = from_s if self.due_s == math.inf else self.due_s

    def _count(self, ends: _Ends, said: Iterable[Reading], times: int = 1) -> None:
        if (unsaid := self._unsaid.get(ends)) is None:
            return
        for reading in said:
            if reading in unsaid.times:
                unsaid.times[reading] -= times
                if unsaid.times[reading] <= 0:
                    del unsaid.times[reading]
        if not unsaid.times:
            del self._unsaid[ends]
            self.due_s = self.due_s if self._unsaid else math.inf

    def _sort(self) -> None:
        """The least said lead, and links in earshot. Beyond that each stake has its own order, to share the work."""

        def turn(item: tuple[_Ends, _Unsaid]) -> tuple[int, bool, int]:
            ends, unsaid = item
            lot = zlib.crc32((self._own + sum(ends)).to_bytes(ADDRESS_BYTES + 1))
            return -max(unsaid.times.values()), not self._is_near(ends), lot

        self._unsaid = dict(sorted(self._unsaid.items(), key=turn))

    def _is_near(self, ends: _Ends) -> bool:
        return any(end == self._own or end in self._senders.lives for end in ends)


def _ends(reading: Reading) -> _Ends:
    return min(reading.a, reading.b), max(reading.a, reading.b)
