"""Keeps clients from making a host skip rounds. While it is behind the clock, it takes few of their requests."""

import time
from collections import defaultdict
from collections.abc import Callable, Hashable

RATE = 50.0  # requests of each kind, a second
LATE = "the host is behind the clock, and serves few requests until it has caught up"


class Admission:
    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self.is_late = False
        self._clock, self._spent_s = clock, defaultdict[Hashable, float](float)

    def admits(self, kind: Hashable) -> bool:
        """Each kind has a token bucket of its own, so that a flood of one starves no other."""
        if not self.is_late:
            return True
        now_s = self._clock()
        if is_admitted := self._spent_s[kind] <= now_s:
            self._spent_s[kind] = max(self._spent_s[kind], now_s - 1) + 1 / RATE
        return is_admitted
