"""Which hosts are gone. Spares, `replace` and `retire` oust no others.

Word of a host takes seconds to reach the others, and the more of them there are, the longer. So hosts that are cut off
together seem to fall silent one by one, and to return one by one, and any first or last few look like a lone death.
A verdict therefore stands only once the hosts that fell silent with that one are overdue too, and none has just
returned. Nothing else holds it up, since among many hosts some are always slow to be heard.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.network import Network

DEAD_S = 10.0  # a host that is run again at once on its own disk is back in less
_TOGETHER = 1 / 3  # of the silence that ousts: over so much, the last words of hosts that are cut off at once spread
_LOOK_EVERY_S = 0.2


class _Return(NamedTuple):
    at_s: float
    left_s: float  # the last word before the silence
    away_s: float


class Verdict:
    def __init__(self, network: Network, majority: Majority) -> None:
        self._network, self._majority = network, majority
        self._dead_s = max(DEAD_S, majority.lease_s)
        self._together_s = _TOGETHER * self._dead_s
        self._missing_s = min(majority.lease_s, self._dead_s - self._together_s)
        self._heard_s = np.full(len(network.hosts), network.clock())
        self._hosts, self._due_s = network.hosts, -math.inf
        self._returns: deque[_Return] = deque()

    def work(self) -> None:
        if self._network.clock() >= self._due_s:
            self._look()

    def missing(self) -> list[int]:
        """Those that are silent. By the time that one is gone, all that fell silent with it are among them."""
        return np.flatnonzero(self._silent_s() >= self._missing_s).tolist()

    def gone(self, least_s: float = 0.0, from_s: float = -math.inf, until_s: float = math.inf) -> list[int]:
        """Those that no host has heard for a lease. They must also have been silent for `least_s` between two times."""
        silent_s, now_s, heard_s = self._silent_s(), self._network.clock(), self._heard_s
        lease_s = self._majority.lease_s
        are_due = (silent_s >= lease_s) & (min(until_s, now_s) - np.maximum(heard_s, from_s) >= least_s)
        if not (self._majority.has_outwaited and are_due.any()):
            return []
        most_s = max(lease_s, least_s)
        for at_s, left_s, away_s in self._returns:  # the others get as long again as it was away
            if now_s - at_s < min(away_s, most_s):
                are_due &= (heard_s < left_s - self._together_s) & (away_s < most_s)
        open_s = heard_s[(silent_s >= self._missing_s) & ~are_due].min(initial=math.inf)
        return np.flatnonzero(are_due & (heard_s < open_s - self._together_s)).tolist()

    def _silent_s(self) -> np.ndarray:
        self._look()
        silent_s = self._network.clock() - self._heard_s
        silent_s[[self._network.index, *self._network.retired]] = 0.0
        return silent_s

    def _look(self) -> None:
        network, now_s = self._network, self._network.clock()
        self._due_s = now_s + _LOOK_EVERY_S
        before_s, self._heard_s = self._heard_s, np.maximum(self._heard_s, self._majority.heard_s())
        away_s = self._heard_s - before_s
        away_s[network.index] = 0.0
        if self._hosts is not network.hosts:  # a move counts as word, but nobody has returned
            away_s[[host for host, address in enumerate(network.hosts) if address != self._hosts[host]]] = 0.0
            self._hosts = network.hosts
        if (are_back := away_s >= self._missing_s).any():
            self._returns.append(_Return(now_s, before_s[are_back].min(), away_s.max()))
        while self._returns and now_s - self._returns[0].at_s >= self._dead_s:
            self._returns.popleft()
