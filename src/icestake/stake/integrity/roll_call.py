"""Tells an outage of GPS from a cut. News of the anchors ends in both, but in an outage the GPS stakes are still there.

A GPS stake whose fixes ended with the news says so at fixed times, and stakes without news pass each call on.
"""

import math

from icestake.stake.model import Model

CALL_SHARE = 0.2  # of the time that makes a peer absent, between calls: one may be lost before a stake gives up
FIRST_CALL, LAST_FIX = 0.3, 0.5  # of that time: it calls after so long without news, if it had a fix so long before
NOBODY, SEVERAL = 0, 255  # any other caller is a GPS stake's address, cut down to a byte


class RollCall:
    def __init__(self, address: int, model: Model, absent_s: float) -> None:
        self._name, self._absent_s = 1 + address % (SEVERAL - 1), absent_s
        self._fix_gap_s = model.sheet.gps.interval_s + model.round_s
        self._fixed_s = self._news_s = self.heard_s = -math.inf  # the last is when the newest call came
        self._number, self._caller = -1, NOBODY

    @property
    def has_several(self) -> bool:
        """Whether two GPS stakes or more have called since the last news."""
        return self._caller == SEVERAL

    def record(self) -> bytes:
        return bytes((self._caller, self._number % 256 if self._caller else 0))

    def note_fix(self, now_s: float) -> None:
        self._fixed_s = now_s

    def hear(self, now_s: float, caller: int, number: int) -> None:
        if caller != NOBODY and now_s - self._news_s > CALL_SHARE * self._absent_s:
            latest = self._number_at(now_s) + 1  # the caller's clock may be ahead
            self._take(now_s, caller, latest - (latest - number) % 256)

    def update(self, now_s: float, news_s: float) -> None:
        """A receiver that died long before the news ended does not explain that, and may be in a carried group."""
        if news_s > self._news_s:
            self._news_s, self._caller = news_s, NOBODY
        has_stopped = news_s - LAST_FIX * self._absent_s < self._fixed_s + self._fix_gap_s < now_s
        if has_stopped and now_s - news_s >= FIRST_CALL * self._absent_s:
            self._take(now_s, self._name, self._number_at(now_s))

    def _number_at(self, now_s: float) -> int:
        return math.floor(now_s / (CALL_SHARE * self._absent_s))

    def _take(self, now_s: float, caller: int, number: int) -> None:
        if number > self._number:
            self._number, self.heard_s = number, now_s
        if number >= self._number - 1:
            self._caller = caller if self._caller in (NOBODY, caller) else SEVERAL
