"""A stake's logs: what is on its disk, what waits for the next commit, and what it would cost to give back."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import BULK_ROUNDS, Means
from icestake.stake.ledger.cursor import name_of, names_in
from icestake.stake.ledger.disk import ALL_TIME_S, Changes, Disk, Entry, peer_of
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ports import DAY_S, Reading

LOG_BYTES = wire.BATCH_BYTES + 1  # what a log's first reading costs beyond its rough size
UNASKED_BYTES = LOG_BYTES + wire.CURSOR_BYTES  # so short a log is sent without asking whether it is needed
GUESSED_SHARE = 1 / 150  # of the limit: a log's size is guessed until it has grown by this much, and then counted

_INHERITED_SLOT = "inherited"  # a byte, then the names; written with the first commit
_NEVER_S = ALL_TIME_S[1] + 1

Revised = dict[tuple[int, bool], float]  # by the readings' taker, and whether they are copies: the earliest of them


def refill_bytes(log_bytes: float) -> float:
    """The most that it takes to refill a log of this size, if no frame is lost."""
    return log_bytes + wire.CURSOR_BYTES * (log_bytes > UNASKED_BYTES)


@dataclass(slots=True)
class Tally:
    """Of one log's uncollected readings."""

    size_bytes: float = 0.0  # on air
    guessed_bytes: float = 0.0  # the part of that which is not counted yet
    submitted_bytes: float = 0.0  # about the part that submissions take
    oldest_s: float = math.inf
    newest_s: float = 0.0  # of any reading that the peer is known to have had


class Log:
    """Looks readings up as if the waiting changes were made, and makes them in one commit, tried until it works."""

    def __init__(self, own_address: int, disk: Disk, means: Means) -> None:
        self._own, self._disk, self._batch_room, self._twins = own_address, disk, means.batch_room, means.twins
        self._most_guessed_bytes = max(GUESSED_SHARE * BULK_ROUNDS * means.delivered_bytes, wire.CURSOR_BYTES)
        self.unconfirmed: set[tuple[int, Reading]] = set()  # on disk, and never yet known to be at that peer
        self.tallies: dict[int, Tally] = {}
        self.copies_changed = 0  # counts the copies and submissions that have been found, entered, dropped or collected
        self.covered: frozenset[int] = frozenset()  # peers out of reach, whose logs have a second copy
        self.unkept: frozenset[int] = frozenset()  # those of them for some of whose readings no keeper had room
        self.surplus: set[tuple[int, Reading]] = set()  # copies that are about to be released
        self.debt_bytes = 0.0  # what it would take to refill every other peer with what is not collected
        self.oldest_s = math.inf  # of those readings
        self._confirmed: list[Entry] = []  # still marked on disk; a stale mark costs a resend, so they can wait
        self._uncounted: set[int] = set()  # peers whose tallies are out of date
        self._shortened: set[int] = set()  # those of them that may have lost their newest reading
        self._uncollected_from_s: dict[int, int] = {}  # by peer: all that is older is collected
        self.revisions = Counter[int]()  # by peer: counts the changes to which of its log's readings are collected
        self.revised_s: Revised = {}  # of the same changes, until their reader clears it
        self.dropped = 0  # entries
        self._submitted: list[Reading] = []
        self._begin()
        self.is_synced = disk.is_synced()  # all that was on the disk when it was opened
        for peer in sorted(set(disk.peers()) - {own_address}):  # that log holds the spares
            entries = self.log(peer)
            self.unconfirmed.update(entry[:2] for entry in entries if entry.unconfirmed)
            self.copies_changed += sum(map(self._is_watched, entries))
            keyed = (entry for entry in entries if entry.reading.key and not entry.unconfirmed)
            self._submitted += [entry.reading for entry in keyed if entry.is_asked_by(own_address)]
            self._count(peer, entries)
        self.cover(self.covered)
        state = disk.slot(_INHERITED_SLOT)
        asked = (reading for peer, reading in self.unconfirmed if reading[:2] == (own_address, peer))
        self._inherited = frozenset(names_in(state[1:]) if state else map(name_of, asked))
        self._slots = [] if state else [(_INHERITED_SLOT, b"".join((b"\1", *sorted(self._inherited))))]

    def log(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        """What is on disk, in the order in which cursors count it: copies by their link, then the peer's own link."""
        entries, ends = self._disk.log(peer, first_s, last_s), (self._own, peer)
        if any(each.reading.a not in ends or each.reading.b not in ends for each in entries):
            entries.sort(key=lambda entry: (0, *sorted(entry.reading[:2])) if entry.is_copy(self._own) else (1,))
        return entries

    def uncollected(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        """That part of `log`. It does not read what is older than all of it."""
        first_s = max(first_s, self._uncollected_from_s.get(peer, first_s))
        return [each for each in self.log(peer, first_s, last_s) if not each.collected] if first_s <= last_s else []

    def submitted(self) -> list[Reading]:
        """The stake's own submissions that were confirmed when the disk was opened. It tells them once."""
        submitted, self._submitted = self._submitted, []
        return submitted

    def knows(self, peer: int) -> bool:
        return peer in self.tallies or any(entry.peer == peer for entry in self._enter.values())

    def find(self, key: str) -> Reading | None:
        if waiting := self._enter.get(key):
            return waiting.reading
        held = self._disk.find(key)
        return None if held and (peer_of(held, self._own), held) in self._drop else held

    def version_of(self, entry: Entry) -> Reading | None:
        """The reading held in its place, whatever its value."""
        reading, name = entry.reading, self._name(entry)
        if isinstance(name, str):
            return self.find(name)
        if waiting := self._enter.get(name):
            return waiting.reading
        t_s = int(reading.t_s)
        held = next((each.reading for each in self._disk.log(entry.peer, t_s, t_s) if self._name(each) == name), None)
        return None if (entry.peer, held) in self._drop else held

    def newest(self, peer: int) -> Reading | None:
        """Of the link's readings on the disk. None is over a day long."""
        tally = self.tallies.get(peer)
        entries = self._disk.log(peer, int(tally.newest_s - DAY_S)) if tally else []
        return next((each.reading for each in reversed(entries) if not each.is_copy(self._own)), None)

    def twin_of(self, entry: Entry) -> Entry | None:
        """Another reading that was made of the same row of a field log."""
        peer, reading, twins = entry.peer, entry.reading, self._twins
        if twins is None or reading.key:
            return None
        apart_s = twins.apart_s(reading.t_s) + 1
        near = self._disk.log(peer, int(reading.t_s - apart_s), int(reading.t_s + apart_s))
        held = (each for each in (*self.waiting, *near) if each.peer == peer and each[:2] not in self._drop)
        return next((each for each in held if each.reading != reading and twins.match(each.reading, reading)), None)

    def later_twins(self, entry: Entry) -> list[Reading]:
        """Takes a pair's newest row. Release 0.7.0 dated a row by the wake that took it, so that reading is later."""
        if (twins := self._twins) is None:
            return []
        later = (each.reading for each in self._disk.log(entry.peer, int(entry.reading.t_s)))
        return [each for each in later if twins.match(each._replace(t_s=entry.reading.t_s), entry.reading)]

    def is_inherited(self, reading: Reading) -> bool:
        """Whether release 0.7.0 or an earlier one left it unanswered.

        The other end then called a submission saved without an echo, so any of those may be.
        """
        return bool(self._inherited) and name_of(reading) in self._inherited

    def is_waiting(self, entry: Entry) -> bool:
        return self._name(entry) in self._enter

    def is_confirmed(self, entry: Entry) -> bool:
        waiting = self._enter.get(self._name(entry))
        return not (waiting.unconfirmed if waiting else entry[:2] in self.unconfirmed)

    def is_firm(self, entry: Entry) -> bool:
        """Whether it is confirmed, or will be by the next commit."""
        return self.is_confirmed(entry) or entry[:2] in self._settled

    def _is_watched(self, entry: Entry) -> bool:
        return bool(entry.reading.key) or entry.is_copy(self._own)

    def is_open(self, entry: Entry) -> bool:
        """Whether it is a submission of this stake's that is promised to nobody yet."""
        is_mine = bool(entry.reading.key) and entry.is_asked_by(self._own)
        return is_mine and not self.is_firm(entry) and not self.is_inherited(entry.reading)

    @property
    def waiting(self) -> Iterable[Entry]:
        return self._enter.values()

    @property
    def is_due(self) -> bool:
        """Whether there are changes that cannot wait."""
        return bool(self._enter or self._drop or self._collected or self._settled) or not self.is_synced

    def add(self, entry: Entry) -> None:
        self._enter[self._name(entry)] = entry
        if not entry.collected:
            self.waiting_bytes += rough_bytes(entry.reading) + LOG_BYTES * (entry.peer not in self.tallies)

    def drop(self, entry: Entry) -> None:
        """Gives up a reading that is not firm, or a copy."""
        self._enter.pop(self._name(entry), None)
        self._drop[entry[:2]] = entry

    def confirm(self, entry: Entry) -> bool:
        """Returns whether that is news. A submission is confirmed only by the commit, as it could be dropped."""
        pair = entry[:2]
        if pair not in self.unconfirmed or pair in self._settled or pair in self._drop:
            return False
        if entry.reading.key and not entry.is_copy(self._own):
            self._settled[pair] = entry
        else:
            self.unconfirmed.discard(pair)
            self._confirmed.append(entry)
        self._date(entry)
        return True

    def collect(self, entries: Sequence[Entry]) -> None:
        self._collected += entries

    def set_surplus(self, surplus: set[tuple[int, Reading]]) -> None:
        self._uncounted.update(peer for peer, _ in surplus ^ self.surplus)
        self.surplus = surplus

    def cover(self, peers: frozenset[int]) -> None:
        self.covered = peers
        self.debt_bytes = sum(self.debts().values())
        self.oldest_s = min((each.oldest_s for each in self.tallies.values()), default=math.inf)

    def debts(self) -> dict[int, float]:
        """By peer, the bytes of its refill."""
        moved = self.covered - self.unkept
        return {peer: refill_bytes(each.size_bytes) for peer, each in self.tallies.items() if peer not in moved}

    def owed_bytes(self, peer: int) -> float:
        """Of one peer's uncollected log, with what waits for the next commit."""
        waiting = (each.reading for each in self.waiting if each.peer == peer and not each.collected)
        return self.tallies.get(peer, Tally()).size_bytes + sum(map(rough_bytes, waiting))

    @property
    def submitted_bytes(self) -> float:
        """The same of the submissions in all the logs."""
        waiting = (each.reading for each in self.waiting if each.reading.key and not each.collected)
        return sum(self.tallies[peer].submitted_bytes for peer in self.debts()) + sum(map(rough_bytes, waiting))

    def commit(self, evidence_s: float | None, slots: Sequence[tuple[str, bytes]] = ()) -> Changes | None:
        """Syncs the changes, if they are due. If the disk raises, they go on waiting. Call `recount` afterwards."""
        if not self.is_due:
            return None
        confirmed = [*(each for each in self._confirmed if each[:2] not in self._drop), *self._settled.values()]
        drop, enter = list(self._drop.values()), list(self._enter.values())
        changes = Changes(drop, (), enter, confirmed, self._collected, evidence_s, None, [*self._slots, *slots])
        self._note_changes(changes)
        self._disk.commit(changes)
        self.unconfirmed.difference_update(self._drop, self._settled)
        self.surplus.difference_update(self._drop)
        self._confirmed, self._slots, self.is_synced = [], [], True
        self._begin()
        self.copies_changed += sum(map(self._is_watched, (*drop, *enter, *confirmed, *changes.collected)))
        self._uncounted.update(entry.peer for entry in (*drop, *changes.collected))
        self._shortened.update(entry.peer for entry in drop)
        for entry in enter:
            tally = self.tallies.setdefault(entry.peer, Tally())
            if entry.unconfirmed:
                self.unconfirmed.add(entry[:2])
            self._date(entry)
            if not entry.collected:
                size, tally.oldest_s = rough_bytes(entry.reading), min(tally.oldest_s, entry.reading.t_s)
                tally.size_bytes, tally.guessed_bytes = (
                    (tally.size_bytes or LOG_BYTES) + size,
                    tally.guessed_bytes + size,
                )
                tally.submitted_bytes += size * bool(entry.reading.key)
                if tally.guessed_bytes > self._most_guessed_bytes:
                    self._uncounted.add(entry.peer)
        self.cover(self.covered)
        return changes

    def recount(self) -> None:
        for peer in sorted(self._uncounted):
            if peer in self.tallies and peer not in self._shortened:
                self._weigh(peer, self.uncollected(peer))
            else:
                self._count(peer, self.log(peer))
            self._uncounted.remove(peer)
            self._shortened.discard(peer)
            self.cover(self.covered)

    def _note_changes(self, changes: Changes) -> None:
        """Before the commit, since one that raises may have been made."""
        revised, from_s = [*changes.drop, *changes.collected], self._uncollected_from_s
        for entry in changes.enter:
            if entry.collected:
                revised.append(entry)
            elif entry.reading.t_s < from_s.get(entry.peer, ALL_TIME_S[0]):
                from_s[entry.peer] = math.floor(entry.reading.t_s)
        for entry in revised:
            kind = entry.reading.a, entry.is_copy(self._own)
            self.revised_s[kind] = min(self.revised_s.get(kind, math.inf), entry.reading.t_s)
            self.revisions[entry.peer] += 1
        self.dropped += len(changes.drop)

    def _begin(self) -> None:
        self._enter: dict[str | tuple, Entry] = {}
        self._drop: dict[tuple, Entry] = {}  # by peer and reading, as are ...
        self._settled: dict[tuple, Entry] = {}  # ... the submissions to confirm
        self._collected: list[Entry] = []
        self.waiting_bytes = 0.0

    def _date(self, entry: Entry) -> None:
        """An offer without an answer does not show that the peer was there."""
        is_theirs = entry.reading.a == entry.peer and not entry.is_offered_by(self._own)
        if entry[:2] not in self.unconfirmed or entry[:2] in self._settled or is_theirs:
            tally = self.tallies[entry.peer]
            tally.newest_s = max(tally.newest_s, entry.reading.last_s)

    def _name(self, entry: Entry) -> str | tuple:
        """Two entries of one name cannot both be held."""
        reading = entry.reading
        return reading.key if reading.key and not entry.is_copy(self._own) else (entry.peer, *reading[:4], reading.key)

    def _count(self, peer: int, entries: list[Entry]) -> None:
        """Takes the whole log."""
        if not entries:
            self.tallies.pop(peer, None)
            return
        self.tallies[peer] = Tally()
        for entry in entries if self.unconfirmed else [max(entries, key=lambda entry: entry.reading.last_s)]:
            self._date(entry)
        self._weigh(peer, [each for each in entries if not each.collected])

    def _weigh(self, peer: int, uncollected: list[Entry]) -> None:
        """Packs them as a refill would."""
        tally = self.tallies[peer] = Tally(newest_s=self.tallies[peer].newest_s)
        self._uncollected_from_s[peer] = math.floor(min((each.reading.t_s for each in uncollected), default=_NEVER_S))
        readings = [each.reading for each in reversed(uncollected) if each[:2] not in self.surplus]
        tally.oldest_s = min((reading.t_s for reading in readings), default=math.inf)
        tally.submitted_bytes = sum(rough_bytes(reading) for reading in readings if reading.key)
        while readings:
            record, count = wire.pack_batch(self._own, peer, wire.Cargo.REFILL, readings, self._batch_room)
            tally.size_bytes += len(record) or LOG_BYTES + rough_bytes(readings[0])
            del readings[: max(count, 1)]
