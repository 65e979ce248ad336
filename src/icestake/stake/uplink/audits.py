"""Finds out whether the office still has the readings that a stake counts as collected. Its folder may have been lost.

Each record says how many the stake has taken, and its receipt says whether the office has as many. One that has fewer
gets a count of each quarter of that time, and so on down to two days, which are sent again.
Those that a dead stake took are counted link by link, by whoever holds them, and a link is sent again whole.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterator
from itertools import pairwise

from icestake.stake.ledger.disk import Disk, Entry
from icestake.stake.ledger.log import Revised
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink import parcels
from icestake.stake.uplink.parcels import Audit

COUNT_S, REPEATED_S = DAY_S / 4, 2 * DAY_S
PARTS, LINKS_AT_ONCE = 4, 4
_MOST_ASKED = 128

_Span = tuple[int, int]  # its first and last seconds


class Audits:
    """Its methods may raise `DiskError`."""

    def __init__(self, own_address: int, disk: Disk, most_bytes: int) -> None:
        self.lacking: set[Reading] = set()  # to be sent again, until each has another receipt
        self._own, self._disk, self._most_bytes = own_address, disk, most_bytes
        self._until_s: dict[Audit, int] = {}  # how far each of the last few might have counted
        self._short_s, self._counted_s = (
            math.inf,
            -math.inf,
        )  # when it last found readings lacking, and last counted links
        self._last_link = 0, 0  # that was counted
        # So that a count need not read the whole disk, these are kept from one to the next while `follow` allows it.
        self._settled: Audit | None = None  # of its own collected readings up to some days ago
        self._links: dict[tuple[int, int], Audit] | None = None  # those that are counted link by link
        self._revised_s: Revised | None = None
        self._absent: Container[int] = ()

    def follow(self, revised_s: Revised | None, absent: Container[int]) -> None:
        """Takes the ledger's `revised_s`. Once it has been called, call it before each `of_own` and `of_absent`."""
        if revised_s is None or revised_s is not self._revised_s:
            self._settled = self._links = None
        if absent != self._absent:
            self._links = None
        self._revised_s, self._absent = revised_s, absent
        while revised_s:
            (taker, is_copy), t_s = revised_s.popitem()
            if taker == self._own and self._settled and t_s <= self._settled.last_s:
                self._settled = None
            elif taker != self._own and (is_copy or taker in absent):
                self._links = None

    def of_own(self, now_s: float) -> Audit | None:
        """None while it is sending again what the office lacks."""
        self._short_s = min(self._short_s, now_s) if self.lacking else math.inf
        is_repeating = self.lacking and now_s < self._short_s + REPEATED_S
        return None if is_repeating else self._count_all()

    def of_absent(self, now_s: float, absent: Container[int]) -> list[Audit]:
        """`absent` are the peers that it no longer hears."""
        if abs(now_s - self._counted_s) < COUNT_S or self.lacking:
            return []
        self._counted_s = now_s
        return self._count_links(absent)

    def take_shortfall(self, audit: Audit) -> list[Audit]:
        """The office has fewer. Returns the counts of its parts, unless it is short enough to be sent again."""
        (_, first_s, last_s, _, link), until_s = audit, self._until_s.get(audit, audit.last_s)
        if link or last_s - first_s <= REPEATED_S:
            readings = (each.reading for each in self._collected(first_s, until_s))
            self.lacking.update(each for each in readings if (each[:2] == link if link else each.a == self._own))
            return []
        starts_s = [first_s + (last_s - first_s) * part // PARTS for part in range(PARTS)]
        return self._count([(from_s, to_s - 1) for from_s, to_s in pairwise([*starts_s, until_s + 1])])

    def _count(self, spans: list[_Span]) -> list[Audit]:
        times_s, _ = self._taken(0)
        parts = [([t_s for t_s in times_s if first_s <= t_s <= last_s], last_s) for first_s, last_s in spans]
        return self._ask({audit: last_s for part_s, last_s in parts if (audit := self._added(None, part_s))})

    def _count_all(self) -> Audit | None:
        settled = self._settled
        times_s, lately_s = self._taken(settled.last_s + 1 if settled else 0)
        if settled and lately_s < settled.last_s:  # the newest were dropped
            settled, (times_s, lately_s) = None, self._taken(0)
        if self._revised_s is not None:
            self._settled = self._added(settled, [t_s for t_s in times_s if t_s <= lately_s])
        if audit := self._added(settled, times_s):
            self._ask({audit: parcels.LAST_S})
        return audit

    def _added(self, audit: Audit | None, later_s: list[int]) -> Audit | None:
        if not later_s:
            return audit
        first_s, count = (audit.first_s, audit.readings) if audit else (min(later_s), 0)
        return Audit(self._own, first_s, max(later_s), count + len(later_s))

    def _ask(self, audits: dict[Audit, int]) -> list[Audit]:
        self._until_s = dict([*self._until_s.items(), *audits.items()][-_MOST_ASKED:])
        return list(audits)

    def _taken(self, first_s: int) -> tuple[list[int], float]:
        """The times of its own collected readings, and the time from which it waits for the others.

        It stops short of those that await a receipt, which the office would count in place of lost ones.
        """
        own = [each for each in self._entries(first_s, parcels.LAST_S) if each.reading.a == self._own]
        taken = {each.reading for each in own if each.collected}
        lately_s = max((each.t_s for each in taken), default=0) - REPEATED_S
        awaited_s = (each.reading.t_s for each in own if not (each.reading in taken or each.unconfirmed))
        end_s = min((int(t_s) for t_s in awaited_s if t_s > lately_s), default=math.inf)
        return [int(each.t_s) for each in taken if each.t_s <= end_s - 1], lately_s

    def _count_links(self, absent: Container[int]) -> list[Audit]:
        """The next few in turn of those whose taker may be dead: an absent peer's, and any that it keeps for others."""
        if self._links is None or self._revised_s is None:
            self._links = self._all_links(absent)
        links = sorted(self._links, key=lambda each: (each <= self._last_link, each))[:LINKS_AT_ONCE]
        self._last_link = links[-1] if links else self._last_link
        return [self._links[link] for link in links]

    def _all_links(self, absent: Container[int]) -> dict[tuple[int, int], Audit]:
        links: dict[tuple[int, int], set[Reading]] = defaultdict(set)
        for entry in self._collected(0, parcels.LAST_S):
            if (taker := entry.reading.a) != self._own and (taker in absent or entry.is_copy(self._own)):
                links[entry.reading[:2]].add(entry.reading)
        times_s = {link: [int(each.t_s) for each in readings] for link, readings in links.items()}
        return {link: Audit(self._own, min(each), max(each), len(each), link) for link, each in times_s.items()}

    def _collected(self, first_s: int, last_s: int) -> Iterator[Entry]:
        return (each for each in self._entries(first_s, last_s) if each.collected)

    def _entries(self, first_s: int, last_s: int) -> Iterator[Entry]:
        """As far as a parcel can carry them."""
        for peer in self._disk.peers():
            for entry in self._disk.log(peer, max(first_s, 0), last_s):
                if not entry.reading.key or any(parcels.pack_readings([entry.reading], self._most_bytes, self._own)):
                    yield entry
