"""When each stake of a slot begins.

All at once is cheapest. While there are clients only a few work at a time, so that a request does not wait for the CPU
behind a whole slot, unless the host is so late that it cannot afford that.
"""

import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterable
from itertools import takewhile

from icestake.engines.host import system
from icestake.engines.host.emulation.stake_handle import StakeHandle

GLANCE_S = 0.02  # after this much silence, look for frozen stakes, and let more begin
_AT_ONCE = 6
_CLIENT_S = 30.0  # after a request, more are expected for this long
_GATHER_S, _GATHER_FROM = 0.002, 3  # with this many stakes at work for each core, replies are left to pile up


class Turns:
    """True while a stake is working or has yet to begin."""

    def __init__(self) -> None:
        self.is_late = False
        self._working: set[StakeHandle] = set()
        self._ahead: deque[tuple[StakeHandle, int, Callable[[], None]]] = deque()
        self._patience_s = self._heard_s = 0.0
        self._client_s = -math.inf
        self._cores = len(os.sched_getaffinity(0))

    def __bool__(self) -> bool:
        return bool(self._working or self._ahead)

    def expect(self, working: Iterable[StakeHandle], patience_s: float) -> None:
        """From now on, stakes are left behind once none has been heard for `patience_s`."""
        self._working, self._patience_s, self._heard_s = set(working), patience_s, time.monotonic()

    def add(self, member: StakeHandle, begin: Callable[[], None]) -> None:
        self._ahead.append((member, member.pid, begin))

    def heard_from(self, member: StakeHandle) -> None:
        self._working.discard(member)
        self._heard_s = time.monotonic()

    def expect_clients(self) -> None:
        self._client_s = time.monotonic()

    def gather(self) -> None:
        """Waking for each reply would interrupt a stake, and find this process's caches cold."""
        if len(self._working) >= _GATHER_FROM * self._cores:
            time.sleep(_GATHER_S)

    def work(self) -> None:
        is_narrow = self._ahead and not self.is_late and time.monotonic() - self._client_s < _CLIENT_S
        most = _AT_ONCE if is_narrow else math.inf
        if self._working and (silent_s := time.monotonic() - self._heard_s) >= GLANCE_S:
            frozen = takewhile(lambda one: silent_s > self._patience_s or system.is_stopped(one.pid), self._working)
            self._working.difference_update(list(frozen))  # one that runs is reason enough to wait
            most += len(self._working)
        elif self._ahead and len(self._working) >= most - 1 and system.runnable() <= self._cores:
            most += len(self._working)  # they are waiting for the disk
        while self._ahead and len(self._working) < most:
            member, pid, begin = self._ahead.popleft()
            if member.pid == pid:
                begin()
                self._working.add(member)
                self._heard_s = time.monotonic()
