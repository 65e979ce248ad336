"""Acknowledged readings are a set that only grows, so every repair is a union.

Its authority is a host's replicated log, or the record of a lone host, which has no log. The authority is given what
only another store has, and the stakes' disks what they lack. It goes a lot at a time, since there may be a season's.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack

_RETRY_S = 2.0
_MERGED_AT_ONCE = 5000  # a merge copies the whole set, and a log comes back some twenty readings at a time

Scan = Callable[[], Iterable[Sequence[Ack]]]


class Source(NamedTuple):
    scan: Scan
    adopt: Callable[[Sequence[Ack]], None] | None = None  # gives the authority what no earlier source has


def fingerprint(reading: Reading) -> int:
    """The same from every store. The two ends of a submitted reading may give it different times and directions."""
    a, b, t_s, range_m, key = reading[:5]
    return hash((key, min(a, b), max(a, b), range_m) if key else (a, b, int(t_s), range_m))


class Fingerprints:
    """A set of them, in eight bytes each."""

    def __init__(self) -> None:
        self._sorted, self._newest = np.empty(0, np.int64), set[int]()

    def lacks(self, some: Sequence[int]) -> list[bool]:
        sought = np.array(some, np.int64)
        are_absent = self._sorted.searchsorted(sought) == self._sorted.searchsorted(sought, "right")
        return [
            is_absent and each not in self._newest for each, is_absent in zip(some, are_absent.tolist(), strict=True)
        ]

    def add(self, some: Iterable[int]) -> None:
        self._newest.update(some)
        if len(self._newest) >= _MERGED_AT_ONCE:
            ordered, self._newest = sorted(self._newest), set()
            self._sorted = np.insert(self._sorted, np.searchsorted(self._sorted, ordered), ordered)


class Reconciliation:
    def __init__(self, sources: Sequence[Source], give: Callable[[Sequence[Ack]], None]) -> None:
        """`give` passes over what the disks hold. It may raise `OSError`, as on a full disk, and is tried again."""
        self.is_done = False
        self._give, self._lots = give, _union(sources)
        self._lot: Sequence[Ack] | None = None
        self._due_s = -math.inf

    @property
    def is_busy(self) -> bool:
        return not self.is_done and time.monotonic() >= self._due_s

    def work(self) -> None:
        if self.is_busy:
            self._lot = self._lot or next(self._lots, None)
            self.is_done = self._lot is None
            try:
                self._give(self._lot or ())
                self._lot = None
            except OSError:
                self._due_s = time.monotonic() + _RETRY_S


def _union(sources: Sequence[Source]) -> Iterator[list[Ack]]:
    """Each reading once. The authority has it by then."""
    known = Fingerprints()
    for scan, adopt in sources:
        for acks in scan():
            distinct = {fingerprint(ack.reading): ack for ack in acks}
            are_new = known.lacks(list(distinct))
            known.add(compress(distinct, are_new))
            if (news := list(compress(distinct.values(), are_new))) and adopt:
                adopt(news)
            yield news
