"""What a stake needs from its disk. `commit` is the only synced write: what a crash loses never left the stake.

A disk has one *log* for each peer, of all that the two keep for each other: the readings of their link, and second
copies of readings whose own other end is out of reach. The log under the stake's own address holds its spares.
"""

import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from icestake.stake.ports import Reading

ALL_TIME_S = (-(2**40), 2**40)
DERIVED_ID = re.compile(r"(r-[0-9a-f]{12}-[0-9a-f]{12}-(-?[0-9]+))(?:@[0-9.e+-]+)?")  # the stem, and the time in it


def reading_id(reading: Reading) -> str:
    """A reading's id in the record: its key if it was submitted, else made of its two ends, its time and its range.

    A stake that has lost its disk may live through a second again, if its time was wrong in either life.
    """
    return reading.key or f"r-{reading.a:012x}-{reading.b:012x}-{int(reading.t_s)}@{float(reading.range_m)!r}"


def stem_of(name: str) -> str:
    """An id without the range, which releases up to 0.10.0 left out."""
    return measured[1] if (measured := DERIVED_ID.fullmatch(name)) else name


def peer_of(reading: Reading, own_address: int) -> int:
    """The end of the reading's link that is not `own_address`."""
    return reading.b if reading.a == own_address else reading.a


class DiskError(Exception):
    """The disk could not be read or written, as when it is full. A commit that raises may yet show later."""


class DiskDamagedError(DiskError):
    """The disk's contents cannot be trusted. Only `set_aside` makes it usable again."""


class Entry(NamedTuple):
    """A reading in the log of one peer."""

    peer: int
    reading: Reading
    unconfirmed: bool = False  # the peer has never been known to hold it
    collected: bool = False

    def is_copy(self, own_address: int) -> bool:
        """Whether the reading is of some other link than the one to this peer."""
        ends = self.reading[:2]
        return ends != (own_address, self.peer) and ends != (self.peer, own_address)

    def is_asked_by(self, own_address: int) -> bool:
        """Whether this stake measured the reading to this peer, or was handed it."""
        return self.reading[:2] == (own_address, self.peer)

    def is_offered_by(self, own_address: int) -> bool:
        """The same of one that is unconfirmed. Only its asker holds a measured one so, whichever end is first."""
        return self.is_asked_by(own_address) or not (self.reading.key or self.is_copy(own_address))


def log_order(reading: Reading) -> tuple[float, int, int, str, float]:
    return reading.t_s, reading.a, reading.b, reading.key, reading.range_m


def each_once(entries: Iterable[Entry], own_address: int) -> list[Reading]:
    """A disk's readings. One that is in several logs counts once, and that of the stake's own link stands."""
    own: list[Reading] = []
    copies: dict[str, Reading] = {}
    for entry in entries:
        if entry.is_copy(own_address):
            copies[reading_id(entry.reading)] = entry.reading
        else:
            own.append(entry.reading)
    for reading in own if copies else ():
        copies.pop(reading_id(reading), None)
    return own + list(copies.values())


class Changes(NamedTuple):
    """One commit, applied in the order of the fields. Entries are known by their peer and reading."""

    drop: Sequence[Entry] = ()  # never acknowledged, or a copy that is refused or released
    add: Sequence[Reading] = ()  # for the log of the other end, confirmed; whole seconds
    enter: Sequence[Entry] = ()  # the same, with the log and the marks spelt out
    confirmed: Sequence[Entry] = ()
    collected: Sequence[Entry] = ()
    evidence_s: float | None = None  # the time of the stake's newest evidence; None leaves it as it was
    memo: bytes | None = None  # what the estimator wants back after a restart; None leaves it as it was
    slots: Sequence[tuple[str, bytes]] = ()  # small states by name, each replacing the one before

    def new_entries(self, own_address: int) -> list[Entry]:
        return [*(Entry(peer_of(reading, own_address), reading) for reading in self.add), *self.enter]


class Disk(Protocol):
    """One stake's readings. Every method may raise `DiskError`."""

    def commit(self, changes: Changes) -> None:
        """Applies all the changes or none, and returns once they are synced. It is safe to make them again."""

    def log(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        """The peer's log from `first_s` to `last_s` inclusive, in `log_order`."""

    def find(self, key: str) -> Reading | None:
        """The reading that was submitted with this key on one of the stake's own links."""

    def peers(self) -> list[int]:
        """Those that have a log, in ascending order."""

    def evidence_s(self) -> float | None:
        """The newest `Changes.evidence_s` committed."""

    def memo(self) -> bytes:
        """The newest `Changes.memo` committed; empty if there is none."""

    def slot(self, name: str) -> bytes:
        """The newest of `Changes.slots` committed under this name; empty if there is none."""

    def is_spoilt(self, name: str) -> bool:
        """Whether that slot is empty only because damage has taken it."""

    def jot(self, note: bytes) -> None:
        """Replaces a few bytes that cost no sync, and that a power cut may take. It never raises."""

    def jotted(self) -> bytes:
        """The last of those, or an earlier one; empty if there is none."""

    def is_synced(self) -> bool:
        """False if what it shows may have been written without a sync. The next commit that works mends that."""

    def kept_elsewhere(self) -> list[Entry]:
        """Its rows by a second file, which is written after each sync. These are synced, whatever `is_synced` says."""

    def set_aside(self) -> None:
        """Moves damaged contents out of the way, and starts again with what is sound of them."""
