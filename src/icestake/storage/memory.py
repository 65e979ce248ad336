"""The simulator's disk: 24 bytes a reading, so that 200,000 of them fit in one machine."""

from array import array
from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache
from operator import attrgetter

from icestake.stake.ledger.disk import ALL_TIME_S, Changes, Entry, each_once
from icestake.stake.ports import Reading, address

_ROW = 3  # time, range, and the rest in one whole number: the two marks, count, lead and lag from the lowest bit up
_UNCONFIRMED, _COLLECTED = 1, 2
_COUNT_AT, _LEAD_AT, _LAG_AT = 2, 18, 35
_LOG_ORDER = attrgetter(*(f"reading.{name}" for name in ("t_s", "a", "b", "key", "range_m")))  # as `log_order`


class MemoryDisk:
    """A `Disk` that holds only what was committed.

    To crash a stake, build a new one on the same disk; to wipe it, on a new disk; to roll it back, on a `copy`.
    """

    __slots__ = ("_evidence_s", "_links", "_memo", "_note", "_others", "_slots", "_submitted", "owner", "syncs")

    def __init__(self, stake_id: str) -> None:
        self.owner, self.syncs = address(stake_id), 0
        self.set_aside()

    def set_aside(self) -> None:
        # By peer and link, sorted rows of measured readings. Half a second on the time says that the higher end asked.
        self._links: dict[int, dict[tuple[int, int], array[float]]] = {}
        self._others: dict[int, dict[Reading, Entry]] = {}  # submitted readings
        self._submitted: dict[str, Reading] = {}
        self._evidence_s: float | None = None
        self._memo = self._note = b""
        self._slots: dict[str, bytes] = {}

    def copy(self) -> "MemoryDisk":
        """The disk as it is now, untouched by later commits."""
        twin = MemoryDisk.__new__(MemoryDisk)
        twin.owner, twin._evidence_s, twin._memo = self.owner, self._evidence_s, self._memo
        twin._links = {peer: {ends: rows[:] for ends, rows in log.items()} for peer, log in self._links.items()}
        twin._others = {peer: dict(entries) for peer, entries in self._others.items()}
        twin._submitted, twin._slots, twin.syncs = dict(self._submitted), dict(self._slots), 0
        twin._note = self._note
        return twin

    def commit(self, changes: Changes) -> None:
        self.syncs += 1
        for entry in changes.drop:
            self._drop(entry)
        for entry in changes.new_entries(self.owner) if changes.add or changes.enter else ():
            self._enter(entry)
        for entry in changes.confirmed:
            self._mark(entry, 0, _UNCONFIRMED)
        for entry in changes.collected:
            self._mark(entry, _COLLECTED, 0)
        if changes.evidence_s is not None:
            self._evidence_s = changes.evidence_s
        if changes.memo is not None:
            self._memo = changes.memo
        self._slots.update(changes.slots)

    def log(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        found, new = [], tuple.__new__  # which takes a third of the time of a named tuple's own
        for (low, high), rows in self._links.get(peer, {}).items():
            if rows[-_ROW] < first_s:
                continue
            values = iter(rows[_place(rows, first_s) : _place(rows, last_s + 1)])
            for stamp, range_m, rest in zip(values, values, values, strict=True):
                count, lead_s, lag_s, unconfirmed, collected = _unpacked(rest)
                a, b, t_s = (high, low, stamp - 0.5) if stamp % 1.0 else (low, high, stamp)
                reading = new(Reading, (a, b, t_s, range_m, "", count, lead_s, lag_s))
                found.append(new(Entry, (peer, reading, unconfirmed, collected)))
        if others := self._others.get(peer):
            found += [entry for entry in others.values() if first_s <= entry.reading.t_s <= last_s]
        found.sort(key=_LOG_ORDER)
        return found

    def find(self, key: str) -> Reading | None:
        return self._submitted.get(key)

    def peers(self) -> list[int]:
        return sorted({peer for logs in (self._links, self._others) for peer, log in logs.items() if log})

    def memo(self) -> bytes:
        return self._memo

    def slot(self, name: str) -> bytes:
        return self._slots.get(name, b"")

    def is_spoilt(self, name: str) -> bool:
        return False

    def evidence_s(self) -> float | None:
        return self._evidence_s

    def jot(self, note: bytes) -> None:
        self._note = note

    def jotted(self) -> bytes:
        return self._note

    def kept_elsewhere(self) -> list[Entry]:
        return []

    def is_synced(self) -> bool:
        return True

    def __iter__(self) -> Iterator[Reading]:
        """Every reading held, once."""
        return iter(each_once((entry for peer in self.peers() for entry in self.log(peer)), self.owner))

    def _enter(self, entry: Entry) -> None:
        peer, reading, unconfirmed, collected = entry
        if reading.key:
            self._others.setdefault(peer, {})[reading] = entry
            if not entry.is_copy(self.owner):
                self._submitted[reading.key] = reading
            return
        ends, stamp = _name(reading)
        rows = self._links.setdefault(peer, {}).setdefault(ends, array("d"))
        rest = reading.count << _COUNT_AT | int(reading.lead_s) << _LEAD_AT | int(reading.lag_s) << _LAG_AT
        at, is_held = _find(rows, stamp, reading.range_m)
        rows[at : at + _ROW * is_held] = array(
            "d", (stamp, reading.range_m, rest | _UNCONFIRMED * unconfirmed | _COLLECTED * collected)
        )

    def _drop(self, entry: Entry) -> None:
        if self._others.get(entry.peer, {}).pop(entry.reading, None):
            if not entry.is_copy(self.owner):
                self._submitted.pop(entry.reading.key, None)
        elif found := self._row_of(entry):
            rows, at = found
            del rows[at : at + _ROW]
            if not rows:
                del self._links[entry.peer][_name(entry.reading)[0]]

    def _mark(self, entry: Entry, on: int, off: int) -> None:
        if held := self._others.get(entry.peer, {}).get(entry.reading):
            marked = held._replace(unconfirmed=held.unconfirmed and not off, collected=held.collected or bool(on))
            self._others[entry.peer][entry.reading] = marked
        elif found := self._row_of(entry):
            rows, at = found
            rows[at + 2] = int(rows[at + 2]) & ~off | on

    def _row_of(self, entry: Entry) -> "tuple[array[float], int] | None":
        ends, stamp = _name(entry.reading)
        rows = self._links.get(entry.peer, {}).get(ends)
        if rows and not entry.reading.key and (found := _find(rows, stamp, entry.reading.range_m))[1]:
            return rows, found[0]
        return None


@lru_cache(maxsize=4096)
def _unpacked(packed: float) -> tuple[int, float, float, bool, bool]:
    """A row's count, lead, lag and marks."""
    rest = int(packed)
    count, lead_s, lag_s = rest >> _COUNT_AT & 0xFFFF, rest >> _LEAD_AT & 0x1FFFF, rest >> _LAG_AT
    return count, float(lead_s), float(lag_s), bool(rest & _UNCONFIRMED), bool(rest & _COLLECTED)


def _name(reading: Reading) -> tuple[tuple[int, int], float]:
    """A measured reading's link, lower end first, and the stamp of its row."""
    a, b, t_s = reading[:3]
    return ((b, a), t_s + 0.5) if a > b else ((a, b), t_s)


def _find(rows: "array[float]", stamp: float, range_m: float) -> tuple[int, bool]:
    """Where such a row belongs, and whether it is there."""
    at = _place(rows, stamp)
    while at < len(rows) and rows[at] == stamp:
        if rows[at + 1] == range_m:
            return at, True
        at += _ROW
    return at, False


def _place(rows: "array[float]", stamp: float) -> int:
    """The index of the first row whose time is at least `stamp`."""
    if not rows or rows[-_ROW] < stamp:
        return len(rows)
    if rows[0] >= stamp:
        return 0
    return _ROW * bisect_left(range(0, len(rows), _ROW), stamp, key=rows.__getitem__)
