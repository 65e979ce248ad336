"""The stakes' estimates at any time, in any order, without reading the record from its start."""

import math
import threading
from bisect import bisect_left, bisect_right
from dataclasses import replace
from functools import cached_property, partial
from hashlib import sha256
from itertools import accumulate, pairwise

from icestake.field.kept import NOTHING_KEPT, Kept
from icestake.record.estimates import Estimates
from icestake.record.pulse import Pulse
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S

_MOST_RECENT = 16


class Past:
    """Each stake's newest row at the start of each day is kept, and a snapshot reads on from there."""

    def __init__(self, record: Record, pulse: Pulse, kept: Kept = NOTHING_KEPT) -> None:
        self.record, self._pulse, self.kept = record, pulse, kept
        marks = record.marks("estimates")
        self._firsts_s = [first_s for first_s, _ in marks]
        self._marks = list(accumulate((mark for _, mark in marks), lambda a, b: sha256(a + b).digest(), initial=b""))
        self._days_s = [-math.inf, *sorted({first_s // DAY_S * DAY_S for first_s in self._firsts_s})[1:]]
        self._daily = {-math.inf: Estimates.empty(record.names)}
        self._recent: dict[float, Estimates] = {}
        self._lock = threading.Lock()

    def mark(self, t_s: float) -> tuple[float, bytes]:
        """It changes whenever the estimates up to that time may have."""
        return float(t_s), self._marks[bisect_right(self._firsts_s, t_s)]

    def snapshot(self, t_s: float) -> Estimates:
        """As the record's."""
        with self._lock:
            day = bisect_right(self._days_s, t_s) - 1
            from_s = max((each for each in self._recent if self._days_s[day] < each <= t_s), default=self._days_s[day])
            rows = self._recent[from_s] if from_s in self._recent else self._at_start(day)
            if from_s < t_s:
                self._recent[t_s] = rows = self._read_on(rows, from_s, t_s)
            if len(self._recent) > _MOST_RECENT:
                del self._recent[next(iter(self._recent))]
        return rows.carried(t_s)

    @cached_property
    def longest_sleep_s(self) -> float:
        """From any row to its `next_s`."""
        longest_s = partial(self.record.longest_sleep_s, pulse=self._pulse)
        return max(
            self.kept.value("sleeps", from_s, (from_s, self.mark(to_s)), partial(longest_s, from_s, to_s))
            for from_s, to_s in pairwise([*self._days_s, math.inf])
        )

    def _at_start(self, day: int) -> Estimates:
        known_s = next(t_s for t_s in self._days_s[day::-1] if self._recall(t_s))
        for from_s, t_s in pairwise(self._days_s[bisect_left(self._days_s, known_s) : day + 1]):
            self._daily[t_s] = rows = self._read_on(self._daily[from_s], from_s, t_s)
            self.kept.put("estimates", t_s, self.mark(t_s), replace(rows, names=()))
        return self._daily[self._days_s[day]]

    def _recall(self, t_s: float) -> bool:
        if t_s not in self._daily and (rows := self.kept.get("estimates", t_s, self.mark(t_s))) is not None:
            self._daily[t_s] = replace(rows, names=self.record.names)
        return t_s in self._daily

    def _read_on(self, rows: Estimates, from_s: float, t_s: float) -> Estimates:
        return Estimates.concatenate([rows, self.record.last_rows(from_s, t_s)]).newest()
