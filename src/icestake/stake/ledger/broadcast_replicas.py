"""Spare copies: other links' readings, which a stake keeps for nobody in particular and which count against no limit.

One keeper can be wiped along with the end that is left. A broadcast reaches dozens of disks for the same bytes, so
spares name no addressee and get no answer. As in Trickle (RFC 6206), a stake says one only until it has been said a
few times in its earshot. The log of a peer that is out of reach goes to every stake that has room, and is said again
whenever a neighbour restarts. Refills go first.

The log of a peer that is only missing goes two hops, since most such peers come back. Those copies are *quiet*, as
are overheard ones: they are never said again, and have a room of their own.
"""

import math
import zlib
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import BULK_ROUNDS, MOST_TRIES, REFILL_ROUNDS, Means
from icestake.stake.ledger.disk import ALL_TIME_S, Changes, Disk, DiskError, Entry, log_order
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.replicas import MISSING_ROUNDS
from icestake.stake.ledger.senders import Senders
from icestake.stake.ports import ADDRESS_BYTES, Reading

RELAYS, RELAYS_AGAIN = 255, 4  # by stakes to which they are new: from the end, and after a restart
SAYINGS, RETELLINGS = 3, 1  # its echo has told a submission once already
MOST_QUIET = 8192  # copies: what twelve neighbours with full logs offer on the default radio; 0.4 MB of the disk
BYTES_SHARE, CREDIT_ROUNDS = 2 / 3, 5  # of a stake's, at most; one that slept may catch up on so many rounds
ONWARD_SHARE = 0.12  # the same for those that are `_is_onward`. See journal/radio/why-a-survey-never-rested.md
HAULING_SHARE = 0.03  # and at a stake that hauls for a gateway. See journal/radio/adrift-round-each-gateway.md
YIELD_ROUNDS = 10  # to the refills and beliefs that follow a restart
MOST_LIMITS = 4  # a stake takes spares up to so many times its limit, over the root of the hops that they have come
FAR_HOPS = 9  # any further count as so many
DISTRICT_HOPS, DISTANT_LIMITS = 25, 0.5  # from beyond the first, only a stake that holds under the second takes them
WORTHWHILE_ROOM, JUST_COLLECTED = 64, 64
_NO_ROOM = "it has no room for more spare copies, so lost stakes' readings are on fewer disks; collect them"

_Ends = tuple[int, int]
_Topic = tuple[_Ends, bool]  # a link, and whether its readings go only two hops


@dataclass(slots=True)
class _Unsaid:
    relays: int
    times: dict[Reading, int]  # newest first


class _Held:
    """A set of readings, in eight bytes each."""

    def __init__(self) -> None:
        self.hashes = array("q")

    def __contains__(self, reading: Reading) -> bool:
        hashes, value = self.hashes, _hash(reading)
        return (at := bisect_left(hashes, value)) < len(hashes) and hashes[at] == value

    def set(self, reading: Reading, is_held: bool) -> None:
        hashes, value = self.hashes, _hash(reading)
        was_held = (at := bisect_left(hashes, value)) < len(hashes) and hashes[at] == value
        if is_held and not was_held:
            hashes.insert(at, value)
        elif was_held and not is_held:
            del hashes[at]


class Spares:
    """On the disk they are the log whose peer is the stake itself, where the quiet ones are marked `unconfirmed`.

    Its methods may raise `DiskError`.
    """

    def __init__(self, own_address: int, disk: Disk, senders: Senders, means: Means, round_s: float) -> None:
        self._due_s, self._onward_s = math.inf, -math.inf  # from when it may say any; and any that are `_is_onward`
        self._hurried_s = -math.inf  # until then those go like any others, since a neighbour has restarted
        self._own, self._disk, self._senders, self._means, self._round_s = own_address, disk, senders, means, round_s
        self._held, self._quiet = _Held(), _Held()
        self._held_bytes = 0.0  # of all but the quiet
        self._held_from_s = ALL_TIME_S[0]  # none of those is older
        self._distant_bytes = 0.0  # of those, what this life took from beyond the district. It displaces no others
        self.is_short = False  # of room, since the last collection
        self._unsaid: dict[_Topic, _Unsaid] = {}  # in the order of saying
        self._said = _Held()  # of missing peers' logs, since a neighbour last restarted
        self._collected: set[Reading] = set()  # the newest that the last crew took, which may still be on the air
        self._last_heard: Sequence[wire.Spare] = ()  # held so that `wire` need not unpack them for the next hearer
        self._note(disk.log(own_address), is_held=True)

    @property
    def due_s(self) -> float:
        """From then on there is something to say."""
        first = next(iter(self._unsaid.values()), None)
        return max(self._due_s, self._onward_s) if first and self._is_onward(first) else self._due_s

    def entries(self, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        return self._disk.log(self._own, first_s, last_s) if self._held.hashes or self._quiet.hashes else []

    def lasting(self) -> list[Entry]:
        """All but the quiet."""
        entries = [each for each in self.entries(self._held_from_s) if not each.unconfirmed]
        self._held_from_s = math.floor(entries[0].reading.t_s) if entries else ALL_TIME_S[1]
        return entries

    def spread(self, readings: list[Reading], now_s: float) -> None:
        """Takes the log of a peer that is out of reach."""
        self._store(readings)
        self._plan(readings, RELAYS, SAYINGS, now_s)

    def spread_locally(self, readings: list[Reading], now_s: float) -> None:
        """Takes the log of a peer that is missing."""
        self._plan(new := [each for each in readings if each not in self._said], 1, SAYINGS, now_s, is_local=True)
        for reading in new:
            self._said.set(reading, True)

    def retell(self, readings: list[Reading], relays: int, now_s: float) -> None:
        """Takes new readings of the stake's own links."""
        self._add(readings, relays, RETELLINGS, now_s, is_local=True)

    def is_untold(self, reading: Reading) -> bool:
        """Whether its retelling is yet to come."""
        unsaid = self._unsaid.get((_ends(reading), True))
        return unsaid is not None and unsaid.times.get(reading, 0) >= RETELLINGS

    def keep(self, readings: list[Reading]) -> None:
        """Takes copies for which the stake's own limit has no room."""
        self._store(readings)

    def hear(self, batches: Sequence[wire.Spare], overheard: list[Reading], now_s: float) -> list[str]:
        """Returns a note for the log when it first has no room for some from its own district."""
        self._last_heard, was_short = batches or self._last_heard, self.is_short
        new: dict[Reading, int] = {}
        for relays, readings, is_local in batches:
            ends = _ends(readings[0])
            if (unsaid := self._unsaid.get((ends, is_local))) and relays <= unsaid.relays:
                self._count((ends, is_local), readings)
            if is_local and self._own in ends:  # its own log has them, or is being refilled
                continue
            if is_local:
                overheard += readings
                self._plan(readings if relays else (), 0, 1, now_s, is_local=True)
            elif self._has_room(hops := self._hops(ends, relays)):
                new |= dict.fromkeys((each for each in readings if each not in self._held), relays)
            elif hops <= DISTRICT_HOPS and not self.is_short:
                self.is_short = any(each not in self._held for each in readings)
        stored = self._store(new)
        distant = (each for each in stored if self._hops(_ends(each), new[each]) > DISTRICT_HOPS)
        self._distant_bytes += sum(map(rough_bytes, distant))
        for relays in sorted({new[each] - 1 for each in stored} - {-1}):
            self._plan([each for each in stored if new[each] == relays + 1], relays, SAYINGS - 1, now_s)
        with suppress(DiskError):  # nothing rests on these, so the next commit of readings can report it
            unknown = (each for each in overheard if each not in self._quiet and each not in self._collected)
            self._store(unknown, is_quiet=True)
            if len(self._quiet.hashes) > MOST_QUIET:
                self._make_room(now_s)
        return [_NO_ROOM] if self.is_short and not was_short else []

    def say_again(self, now_s: float) -> None:
        """A neighbour may have lost its spares, and those that still have them may be next."""
        held = [entry.reading for entry in self.lasting()] if self._held.hashes else []
        self._said, self._onward_s = _Held(), -math.inf
        self._hurried_s = now_s + (YIELD_ROUNDS + REFILL_ROUNDS) * self._round_s
        self._plan(held, RELAYS_AGAIN, SAYINGS, now_s + YIELD_ROUNDS * self._round_s)

    def drop(self, entries: list[Entry]) -> None:
        """These are collected, from any log."""
        if spares := [entry for entry in entries if entry.peer == self._own]:
            self._drop(spares)
            self.is_short, self._collected = False, {entry.reading for entry in spares[-JUST_COLLECTED:]}
        for peer, reading, _, _ in entries if self._unsaid else ():
            for is_local in (True, False) if peer == self._own else (True,):
                self._count((_ends(reading), is_local), [reading], MOST_TRIES)
        self._distant_bytes = min(self._distant_bytes, self._held_bytes)

    def forget(self, readings: Iterable[Reading]) -> None:
        """Drops any quiet copies of these."""
        if entries := [Entry(self._own, each, unconfirmed=True) for each in readings if each in self._quiet]:
            with suppress(DiskError):
                self._drop(entries)

    @property
    def least_room(self) -> int:
        """For the next record. Only while there is something to say."""
        unsaid = next(iter(self._unsaid.values()))
        return max(len(wire.pack_spare(0, [next(iter(unsaid.times))], 255)[0]) + 1, WORTHWHILE_ROOM)

    def compose(self, now_s: float, room: int, is_hauling: bool = False) -> bytes:
        section, has_onward = b"", False
        for topic, unsaid in list(self._unsaid.items()):
            if self._is_onward(unsaid) and now_s < self._onward_s:
                break
            most = max(unsaid.times.values())
            readings = [reading for reading, times in unsaid.times.items() if times == most]
            record, count = wire.pack_spare(unsaid.relays, readings, room - len(section), is_local=topic[1])
            if not (count or section) and room >= self._means.max_room - wire.STAMP_BYTES - 1:
                self._count(topic, readings[:1], MOST_TRIES)  # no frame of this radio holds it
            if not count:
                break
            section, has_onward = section + record, self._is_onward(unsaid)
            self._count(topic, readings[:count])
        self._sort()
        paid_s = (len(section) + self._means.frame_bytes) / self._means.round_bytes * self._round_s
        if has_onward and now_s >= self._hurried_s:
            self._onward_s = now_s + paid_s / (HAULING_SHARE if is_hauling else ONWARD_SHARE)
        if self._unsaid:
            self._due_s = max(self._due_s, now_s - CREDIT_ROUNDS * self._round_s) + paid_s / BYTES_SHARE
        return section

    def _is_onward(self, unsaid: _Unsaid) -> bool:
        """Whether it only takes them further, on shared air. The end that is left has told its neighbours by then."""
        return self._means.shared_bps > 0 and RELAYS_AGAIN < unsaid.relays < RELAYS

    def _hops(self, ends: _Ends, relays: int) -> int:
        """How far they have come. Those that are said again do not tell."""
        return 1 if self._is_near(ends) else FAR_HOPS if relays <= RELAYS_AGAIN else max(RELAYS - relays, 1) + 1

    def _has_room(self, hops: int) -> bool:
        limit_bytes = BULK_ROUNDS * self._means.delivered_bytes
        if hops > DISTRICT_HOPS:
            return self._held_bytes < DISTANT_LIMITS * limit_bytes
        return self._held_bytes - self._distant_bytes < MOST_LIMITS / math.sqrt(min(hops, FAR_HOPS)) * limit_bytes

    def _store(self, readings: Iterable[Reading], is_quiet: bool = False) -> list[Reading]:
        """Returns those that are new. One that was quiet is so no longer."""
        new = [each for each in dict.fromkeys(readings) if each not in self._held]
        if entries := [Entry(self._own, reading, unconfirmed=is_quiet) for reading in new]:
            if not is_quiet:
                self._held_from_s = min(self._held_from_s, math.floor(min([each.t_s for each in new])))
            self._disk.commit(Changes(enter=entries))
            self._note(entries, is_held=True)
        return new

    def _make_room(self, now_s: float) -> None:
        """Drops an eighth of the quiet copies, the oldest first. Links in earshot go later, and any at risk last."""
        senders, since_s = self._senders, now_s - MISSING_ROUNDS * self._round_s
        at_risk = {
            end for end, at_s in senders.heard_s.items() if at_s < since_s or wire.began_empty(senders.stamp_of(end))
        }

        quiet = [each for each in self.entries() if each.unconfirmed]
        links = [(each.reading.a, each.reading.b) for each in quiet]
        worth = {link: (not at_risk.isdisjoint(link), self._is_near(link)) for link in dict.fromkeys(links)}
        worths = [worth[link] for link in links]
        dropped = sorted(range(len(quiet)), key=worths.__getitem__)[: MOST_QUIET // 8]
        self._drop([quiet[place] for place in dropped])
        self.is_short |= any(worths[place][0] for place in dropped)

    def _drop(self, entries: list[Entry]) -> None:
        self._disk.commit(Changes(drop=entries))
        self._note(entries, is_held=False)

    def _note(self, entries: Iterable[Entry], is_held: bool) -> None:
        for _, reading, is_quiet, _ in entries:
            self._quiet.set(reading, is_held and is_quiet)
            if not is_quiet:
                self._held.set(reading, is_held)
                self._held_bytes += rough_bytes(reading) if is_held else -rough_bytes(reading)

    def _plan(
        self, readings: Iterable[Reading], relays: int, times: int, from_s: float, is_local: bool = False
    ) -> None:
        """Where few can pass them on, as in a single file, they are said until one has surely heard them."""
        if (onward := len(self._senders.lives) - 1) > 0 and (relays or not is_local):
            times = max(times, math.ceil(self._means.tries / onward))
        self._add(readings, relays, times, from_s, is_local)

    def _add(self, readings: Iterable[Reading], relays: int, times: int, from_s: float, is_local: bool) -> None:
        if ordered := sorted(readings, key=log_order, reverse=True):
            is_idle = all(map(self._is_onward, self._unsaid.values()))
            for reading in ordered:
                unsaid = self._unsaid.setdefault((_ends(reading), is_local), _Unsaid(relays, {}))
                unsaid.relays, unsaid.times[reading] = max(unsaid.relays, relays), times
            self._sort()
            self._due_s = from_s if is_idle else self._due_s

    def _count(self, topic: _Topic, said: Iterable[Reading], times: int = 1) -> None:
        if (unsaid := self._unsaid.get(topic)) is None:
            return
        for reading in said:
            if (left := unsaid.times.get(reading, 0)) > times:
                unsaid.times[reading] = left - times
            elif left:
                del unsaid.times[reading]
        if not unsaid.times:
            del self._unsaid[topic]
            self._due_s = self._due_s if self._unsaid else math.inf

    def _sort(self) -> None:
        """The least said lead, and links in earshot. Beyond that each stake has its own order, to share the work."""

        def turn(item: tuple[_Topic, _Unsaid]) -> tuple[bool, int, bool, int]:
            (ends, _), unsaid = item
            lot = zlib.crc32((self._own + sum(ends)).to_bytes(ADDRESS_BYTES + 1))
            return self._is_onward(unsaid), -max(unsaid.times.values()), not self._is_near(ends), lot

        self._unsaid = dict(sorted(self._unsaid.items(), key=turn))

    def _is_near(self, ends: _Ends) -> bool:
        lives = self._senders.lives
        return ends[0] in lives or ends[1] in lives or self._own in ends


def _ends(reading: Reading) -> _Ends:
    a, b = reading.a, reading.b
    return (a, b) if a < b else (b, a)


def _hash(reading: Reading) -> int:
    """The same in every process."""
    key = reading.key
    return hash((reading.a, reading.b, reading.t_s + 0.5, reading.range_m, zlib.crc32(key.encode()) if key else 0))
