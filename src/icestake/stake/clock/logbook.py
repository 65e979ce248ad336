"""What a stake keeps on its disk about time, and what it makes of that and of its clock when it boots."""

import contextlib
import math
import struct
import zlib
from typing import NamedTuple

from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.ledger.slot import Slot
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S
from icestake.stake.radio.bucket import given_s

LEASE_ROUNDS = 20  # an entry is written at least this often
UNKNOWN_DOWNTIME_S = 365 * DAY_S  # the longest that is allowed for
MOST_CLOCK_ERROR_S = 150.0  # clocks that are worse than this are not trusted to agree
BRIEF_HOLE_S = 600.0  # a disk that is no older can lack only links that had hardly begun, as after any reboot
_FIRST_S = 1.0  # a neighbour that has never had a hole says that it is whole since zero, which must be earlier
SLOT = "clock"
_ENTRY = struct.Struct("<7d")
_WAKE = struct.Struct("<2d")
_LEAD = Slot("clock lead", "<d")
UNPROVEN = Slot("unproven evidence", "<?")  # it has a row while the newest evidence bears a date that nothing proved
BEHIND = Slot("epoch behind", "<?")  # likewise while the epoch has yet to catch up with a later time that was taken
HOLES = Slot("holes", "<3d")  # that may yet matter


class Hole(NamedTuple):
    """A time of which the disk knows nothing. The stake was off, or else the disk is an old copy."""

    from_s: float  # minus infinity for an empty disk
    to_s: float
    heard_s: float  # the same, or the earlier time from before which a neighbour has forgotten its links

    @property
    def is_unknown(self) -> bool:
        return self.from_s == _FIRST_S


class Entry(NamedTuple):
    time_s: float  # survey time
    offset_s: float  # survey time less the clock
    epoch: float  # no higher one is published before the next entry
    doubt_s: float  # what was added to the last estimate's age; below zero only if there has never been evidence
    blind_s: float  # how much later than its own time the next life's first region must allow it to be
    budget_s: float  # the budget's own time: see `Timekeeper.budget_s`
    first_s: float  # survey time of this disk's first entry


def save(disk: Disk, entry: Entry, evidence_s: float | None = None) -> None:
    data = _ENTRY.pack(*entry)
    slots = [(SLOT, data + zlib.crc32(data).to_bytes(4, "little"))]
    with contextlib.suppress(DiskError):  # the stake reports a failing disk
        disk.commit(Changes(evidence_s=evidence_s, slots=slots))


def save_lead(disk: Disk, lead_s: float) -> None:
    """Notes how far the stake's own clock is ahead of a time that is not sure, so that a restart does not back that."""
    if lead_s != stored_lead_s(disk):
        _LEAD.store(disk, [(lead_s,)] if lead_s else [])


def stored_lead_s(disk: Disk) -> float:
    return next((lead_s for (lead_s,) in _LEAD.load(disk)), 0.0)


def stored_evidence_s(disk: Disk) -> float | None:
    with contextlib.suppress(DiskError):
        return disk.evidence_s()
    return None


def _load(disk: Disk) -> Entry | None:
    with contextlib.suppress(DiskError):
        data = disk.slot(SLOT)
        if len(data) == _ENTRY.size + 4 and zlib.crc32(data[:-4]).to_bytes(4, "little") == data[-4:]:
            return Entry(*_ENTRY.unpack_from(data))
    return None


def note_wake(disk: Disk, entry_s: float, now_s: float) -> None:
    """The note names the last entry by its time, so it counts for no other."""
    disk.jot(_WAKE.pack(entry_s, now_s))


def _last_wake_s(disk: Disk, last: Entry) -> float:
    with contextlib.suppress(struct.error):
        entry_s, woke_s = _WAKE.unpack(disk.jotted())
        if entry_s == last.time_s:
            return woke_s
    return -math.inf


def unknown_hole(now_s: float) -> Hole:
    """For a stake that cannot read its doubts. Any of its links may be forgotten, until the far end says otherwise."""
    return Hole(_FIRST_S, max(now_s, _FIRST_S), _FIRST_S)


def holes_on(disk: Disk, now_s: float) -> list[Hole]:
    rows = HOLES.read(disk)
    return [unknown_hole(now_s)] if rows is None else [Hole(*each) for each in rows]


def note_hole(disk: Disk, from_s: float, now_s: float) -> None:
    """Any that ends later was dated by a wrong clock, and now ends here."""
    stored = holes_on(disk, now_s)
    holes = [Hole(*(min(t_s, now_s) for t_s in each)) for each in stored]
    holes += [Hole(from_s, now_s, now_s)] * (now_s - from_s > BRIEF_HOLE_S)
    if holes != stored:
        HOLES.store(disk, holes)


def at_boot(disk: Disk, clock_s: float, model: Model, tolerance_s: float, budget_s: float) -> tuple[Entry, bool]:
    """A life's first entry, and whether its time is only a guess because the clock has been set back.

    The clock may have been stepped while the stake was off, and a step back can pass for a shorter downtime. So the
    budget goes on as if no time had passed, and the age, until the time is proven, as if the longest had.
    """
    lease_s = LEASE_ROUNDS * model.round_s
    last, evidence_s = _load(disk), stored_evidence_s(disk)
    is_first = last is None
    if last is None:
        last = Entry(-tolerance_s, 0.0, 0.0, 0.0, 0.0, budget_s, math.inf)
    else:
        doubt_s = max(last.doubt_s, 0.0) + UNKNOWN_DOWNTIME_S
        lived_s = max(_last_wake_s(disk, last) - last.time_s, 0.0) / (1 + model.sheet.radio.clock_drift_ppm * 1e-6)
        budget_s = max(last.budget_s + lived_s, budget_s, given_s(model.sheet.radio, model.round_s))
        last = last._replace(doubt_s=doubt_s, budget_s=budget_s)
    floor_s = last.time_s if evidence_s is None else max(last.time_s, evidence_s)
    offsets_s = [last.offset_s, 0.0] if abs(last.offset_s) > tolerance_s else [last.offset_s]  # it may have been mended
    earliest_s = max(floor_s, _last_wake_s(disk, last)) - 1.0
    possible_s = [offset_s for offset_s in offsets_s if clock_s + offset_s >= earliest_s]
    offset_s = min(possible_s, default=max(floor_s, 0.0) + lease_s - clock_s)
    now_s = clock_s + offset_s
    if not is_first or evidence_s is not None:  # before the new entry covers it up
        note_hole(disk, earliest_s, now_s)
    entry = last._replace(time_s=now_s, offset_s=offset_s, first_s=min(last.first_s, now_s))
    return entry, not possible_s
