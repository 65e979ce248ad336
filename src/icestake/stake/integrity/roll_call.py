"""Tells an outage of GPS from a cut. News of the anchors ends in both, but in an outage the GPS stakes are still there.

A GPS stake with neither fixes nor news calls at fixed times, and stakes without news pass on their anchors' calls.
A receiver may lose its fixes as it is carried off, so it takes a quorum: more than half of a stake's anchors.
"""

import math
import struct

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model

# Shares of the time that makes a peer absent, which is 40 rounds on the default budget.
CALL_SHARE = 0.2  # between calls: one may be lost before a stake gives up
FIRST_CALL = 0.3  # a GPS stake calls after so long without news
HOP_SHARE = 0.04  # a call takes this long for a hop, losses included
FREE_HOPS = 3  # the usual wait for a call covers so many
_NAME_BYTES = 2
_CALL = struct.Struct(f"<{_NAME_BYTES}sB")  # the start of the caller's tag, and the low byte of the call's number


class RollCall:
    def __init__(self, beacons: Beacons, model: Model, absent_s: float) -> None:
        self._beacons, self._absent_s, self._range_m = beacons, absent_s, model.range_m
        self._fix_gap_s = model.sheet.gps.interval_s + model.round_s
        self._fixed_s, self._news_s = math.inf, -math.inf  # a stake that never had a fix does not call
        self._calls: dict[bytes, tuple[int, float]] = {}  # since the last news: each one's newest, and when it came

    @property
    def heard_s(self) -> float:
        """The latest time since which a quorum has called."""
        if not self._calls:
            return -math.inf
        times_s = sorted((t_s for _, t_s in self._calls.values()), reverse=True)
        return max(times_s[len(self._anchors()) // 2 :], default=-math.inf)

    @property
    def all_heard_s(self) -> float:
        """The latest time since which every anchor has called, or else that of the last news."""
        if not self._calls or not self._anchors() <= self._calls.keys():
            return self._news_s
        return min(t_s for _, t_s in self._calls.values())

    @property
    def has_quorum(self) -> bool:
        """Whether a quorum, of two at least, has called since the last news."""
        return len(self._calls) > 1 and self.heard_s > self._news_s

    @property
    def delay_s(self) -> float:
        """How much longer the first quorum may take. Once one anchor calls, further ones' calls may be on their way."""
        if not self._calls or self.heard_s > self._news_s:
            return 0.0
        return max(self._beacons.span_m / self._range_m - FREE_HOPS, 0.0) * HOP_SHARE * self._absent_s

    def misses_one(self, now_s: float) -> bool:
        """Whether some anchor has had time to call since it was last heard, and has not."""
        hops = max(self._beacons.furthest_m / self._range_m - FREE_HOPS, 0.0)
        due_s = self.all_heard_s + (FIRST_CALL + CALL_SHARE + hops * HOP_SHARE) * self._absent_s
        return now_s > due_s and bool(self._anchors())

    def record(self) -> bytes:
        return b"".join(_CALL.pack(name, number % 256) for name, (number, _) in self._calls.items())

    def note_fix(self, now_s: float) -> None:
        self._fixed_s = now_s

    def hear(self, now_s: float, record: bytes) -> None:
        if now_s - self._news_s > CALL_SHARE * self._absent_s and len(record) % _CALL.size == 0:
            latest = self._number_at(now_s) + 1  # the caller's clock may be ahead
            for name, number in _CALL.iter_unpack(record):
                self._note_call(now_s, name, latest - (latest - number) % 256)

    def update(self, now_s: float) -> None:
        if self._beacons.news_s > self._news_s:
            self._news_s, self._calls = self._beacons.news_s, {}
        if now_s > self._fixed_s + self._fix_gap_s and now_s - self._news_s >= FIRST_CALL * self._absent_s:
            self._note_call(now_s, self._beacons.own_tag[:_NAME_BYTES], self._number_at(now_s))

    def _anchors(self) -> set[bytes]:
        """The names of the GPS stakes that gave news until it ended."""
        held = self._beacons.held.values()
        return {each.tag[:_NAME_BYTES] for each in held if not (each.overdue or each.verdict.excluded)}

    def _number_at(self, now_s: float) -> int:
        return math.floor(now_s / (CALL_SHARE * self._absent_s))

    def _note_call(self, now_s: float, name: bytes, number: int) -> None:
        if (name not in self._calls or number > self._calls[name][0]) and name in self._anchors():
            self._calls[name] = number, now_s
