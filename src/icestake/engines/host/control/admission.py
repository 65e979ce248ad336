"""Keeps clients from making a host skip rounds. While it is behind the clock, it takes few of their requests.

Refusing a request costs nearly as much as serving it, and a refused client repeats itself. Requests from other hosts
share a socket with the frames and the gossip, which they would crowd out. So such a host also shares its rate out among
the hosts that relay to it, and each of those holds back what is over its share.
"""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Hashable

RATE = 50.0  # requests of each kind, a second
LATE = "the host is behind the clock, and serves few requests until it has caught up"
_MOST_PAUSE_S = 1.0  # so that a relay soon learns that it need pause no longer
_EASING_S = 6.0


class Admission:
    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self.is_late = False
        self._clock, self._spent_s = clock, defaultdict[Hashable, float](float)
        self._relayed_s: dict[int, float] = {}  # by host, oldest first
        self._troubled_s = -math.inf

    def admits(self, kind: Hashable) -> bool:
        """Each kind has a token bucket of its own, so that a flood of one starves no other."""
        if not self.is_late:
            return True
        now_s = self._clock()
        if is_admitted := self._spent_s[kind] <= now_s:
            self._spent_s[kind] = max(self._spent_s[kind], now_s - 1) + 1 / RATE
        return is_admitted

    def pause_s(self, relay: int, is_closed: bool) -> float:
        """Between that host's requests of one kind. A host that has skipped to the present is on time for a moment,
        with all its clients waiting. So once its trouble ends, the rate only doubles each second.
        """
        self._relayed_s.pop(relay, None)
        self._relayed_s[relay] = now_s = self._clock()
        while self._relayed_s[oldest := next(iter(self._relayed_s))] < now_s - 2 * _MOST_PAUSE_S:
            del self._relayed_s[oldest]
        if self.is_late or is_closed:
            self._troubled_s = now_s
        if (well_s := now_s - self._troubled_s) >= _EASING_S:
            return 0.0
        return min(len(self._relayed_s) / (RATE * 2.0**well_s), _MOST_PAUSE_S)


class Pauses:
    """A relay's side. A pause stands until a reply ends it, since a flooded host loses packets."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock, self._pause_s = clock, defaultdict[int, float](float)
        self._sent_s = defaultdict[tuple[int, Hashable], float](lambda: -math.inf)

    def heed(self, host: int, pause_s: float) -> None:
        self._pause_s[host] = pause_s

    def admits(self, host: int, kind: Hashable) -> bool:
        if is_admitted := (now_s := self._clock()) >= self._sent_s[host, kind] + self._pause_s[host]:
            self._sent_s[host, kind] = now_s
        return is_admitted
