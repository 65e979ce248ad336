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

    def of_own(self, now_s: float) -> Audit | None:
        """None while it is sending again what the office lacks."""
        self._short_s = min(self._short_s, now_s) if self.lacking else math.inf
        is_repeating = self.lacking and now_s < self._short_s + REPEATED_S
        return None if is_repeating else next(iter(self._count([(0, parcels.LAST_S)])), None)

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
        """It stops short of those that await a receipt, which the office would count in place of lost ones."""
        own = [each for each in self._entries(0, parcels.LAST_S) if each.reading.a == self._own]
        taken = {each.reading for each in own if each.collected}
        lately_s = max((each.t_s for each in taken), default=0) - REPEATED_S
        awaited_s = (each.reading.t_s for each in own if not (each.reading in taken or each.unconfirmed))
        end_s = min((int(t_s) for t_s in awaited_s if t_s > lately_s), default=math.inf)
        audits = {
            Audit(self._own, min(times_s), max(times_s), len(times_s)): last_s
            for first_s, last_s in spans
            if (times_s := [int(each.t_s) for each in taken if first_s <= each.t_s <= min(last_s, end_s - 1)])
        }
        self._until_s = dict([*self._until_s.items(), *audits.items()][-_MOST_ASKED:])
        return list(audits)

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

    def _collected(self, first_s: int, last_s: int) -> Iterator[Entry]:
        return (each for each in self._entries(first_s, last_s) if each.collected)

    def _entries(self, first_s: int, last_s: int) -> Iterator[Entry]:
        """As far as a parcel can carry them."""
        for peer in self._disk.peers():
            for entry in self._disk.log(peer, max(first_s, 0), last_s):
                packed = parcels.pack_readings([entry.reading], self._most_bytes, self._own)
                if not entry.reading.key or any(packed):
                    yield entry
