"""Finds out whether the office still has the readings that a stake counts as collected. Its folder may have been lost.

Every six hours it says how many it took in its last week. An office that has as many says nothing. One that has fewer
answers, and gets the newest two days again with a count of the week before those, and so on until it lacks none.
Those that a dead stake took are counted link by link, by whoever holds them, and a link is sent again whole.
"""

import math
import struct
from collections import defaultdict
from collections.abc import Container, Iterator
from contextlib import suppress

from icestake.stake.ledger.disk import Changes, Disk, DiskError, Entry
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink import parcels
from icestake.stake.uplink.parcels import Audit

COUNTED_S, REPEATED_S = 7 * int(DAY_S), 2 * int(DAY_S)
COUNT_S, LINKS_AT_ONCE = DAY_S / 4, 4
_MOST_ASKED = 32
TRIES = 3  # days on which the oldest count that was answered is made again
_SLOT, _SAVED = "audit", struct.Struct("<IB")


class Audits:
    """Its methods may raise `DiskError`."""

    def __init__(self, own_address: int, disk: Disk, most_bytes: int) -> None:
        self.lacking: set[Reading] = set()  # to be sent again, until each has another receipt
        self._own, self._disk, self._most_bytes = own_address, disk, most_bytes
        self._asked: dict[bytes, tuple[Audit, int]] = {}  # the last few by code, and how far each might have counted
        self._until_s: int | None = None  # where the next count ends, if the office lacked some of the last
        self._counted_s = -math.inf
        self._last_link = 0, 0  # that was counted

    def due(self, now_s: float, absent: Container[int] = ()) -> list[bytes]:
        """The parcels to send now. `absent` are the peers that it no longer hears."""
        is_time = now_s // COUNT_S != self._counted_s // COUNT_S
        is_repeating = self.lacking and abs(now_s - self._counted_s) < REPEATED_S
        if is_repeating or (self._until_s is None and not is_time):
            return []
        ends_s = [parcels.LAST_S if self._until_s is None else self._until_s]
        if self._until_s is None and now_s // DAY_S != self._counted_s // DAY_S:
            ends_s += self._unfinished()
        self._counted_s, self._until_s = now_s, None
        audits = [(each, until_s) for until_s in reversed(ends_s) for each in self._count(until_s)]
        audits += [(each, each.last_s) for each in self._count_links(absent)] if is_time else ()
        asked = {parcels.code_of(parcels.pack_audit(each[0])): each for each in audits}
        self._asked = dict([*self._asked.items(), *asked.items()][-_MOST_ASKED:])
        return [parcels.pack_audit(each) for each, _ in audits]

    def take_receipt(self, code: bytes) -> bool:
        """Returns whether it answers an audit."""
        if code not in self._asked:
            return False
        audit, until_s = self._asked.pop(code)
        if audit.link:
            entries = self._collected(audit.first_s, audit.last_s)
            self.lacking.update(each.reading for each in entries if each.reading[:2] == audit.link)
            return True
        entries = self._collected(audit.last_s - REPEATED_S + 1, until_s)
        self.lacking.update(each.reading for each in entries if each.reading.a == self._own)
        self._until_s = min(audit.last_s - REPEATED_S, parcels.LAST_S if self._until_s is None else self._until_s)
        self._save(min([audit.last_s, *(last_s for last_s, _ in _SAVED.iter_unpack(self._disk.slot(_SLOT)))]), TRIES)
        return True

    def _count(self, until_s: int) -> list[Audit]:
        """It ends before those that await a receipt, which the office would count in place of lost ones."""
        own = [each for each in self._entries(0, until_s) if each.reading.a == self._own]
        taken = {each.reading for each in own if each.collected}
        lately_s = max((each.t_s for each in taken), default=0) - REPEATED_S
        awaited_s = (each.reading.t_s for each in own if not (each.reading in taken or each.unconfirmed))
        end_s = min((t_s for t_s in awaited_s if t_s > lately_s), default=math.inf)
        if not (times_s := [int(each.t_s) for each in taken if each.t_s < end_s]):
            return []
        first_s = max(max(times_s) - COUNTED_S, 0)
        return [Audit(self._own, first_s, max(times_s), sum(t_s >= first_s for t_s in times_s))]

    def _count_links(self, absent: Container[int]) -> list[Audit]:
        """The next few in turn of those whose taker may be dead: an absent peer's, and any that it keeps for others."""
        links: dict[tuple[int, int], set[Reading]] = defaultdict(set)
        for entry in self._collected(0, parcels.LAST_S):
            if (taker := entry.reading.a) != self._own and (taker in absent or entry.is_copy(self._own)):
                links[entry.reading[:2]].add(entry.reading)
        audits = []
        for link in sorted(links, key=lambda each: (each <= self._last_link, each))[:LINKS_AT_ONCE]:
            self._last_link, times_s = link, [int(each.t_s) for each in links[link]]
            audits.append(Audit(self._own, min(times_s), max(times_s), len(times_s), link))
        return audits

    def _unfinished(self) -> list[int]:
        """The end of the oldest count that was answered. A restart or a lost parcel may have stopped it there."""
        saved = list(_SAVED.iter_unpack(self._disk.slot(_SLOT)))
        for last_s, tries in saved:
            self._save(last_s, tries - 1)
        return [last_s for last_s, _ in saved]

    def _save(self, last_s: int, tries: int) -> None:
        with suppress(DiskError):
            self._disk.commit(Changes(slots=[(_SLOT, _SAVED.pack(last_s, tries) if tries else b"")]))

    def _collected(self, first_s: int, last_s: int) -> Iterator[Entry]:
        return (each for each in self._entries(first_s, last_s) if each.collected)

    def _entries(self, first_s: int, last_s: int) -> Iterator[Entry]:
        """As far as a parcel can carry them."""
        for peer in self._disk.peers():
            for entry in self._disk.log(peer, max(first_s, 0), last_s):
                packed = parcels.pack_readings([entry.reading], self._most_bytes, self._own)
                if not entry.reading.key or any(packed):
                    yield entry
