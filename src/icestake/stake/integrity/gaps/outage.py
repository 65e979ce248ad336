"""Whether a stake that is back from an outage has ranged enough of its links to have met a gap that opened meanwhile.

Its first result shows only that one link holds, and over half of a bank's links do not cross its gap.
"""

import math

from icestake.stake.model import Model
from icestake.stake.radio.neighbours import CHECKED, Neighbours

LATE_ROUNDS = 6  # by which a result may be late, in no outage
CHECKED_SHARE = 0.8  # of its links: a gap crosses more than the rest
WARY_ROUNDS = 15  # at most. By then the usual watch of a bank's stakes has found a gap, as it finds any other


class Outage:
    def __init__(self, neighbours: Neighbours, model: Model, watch_s: float) -> None:
        """The stake is meant to have a result every `watch_s`."""
        self._neighbours, self._wary_s = neighbours, WARY_ROUNDS * model.round_s
        self._away_s = math.inf if model.replayed else watch_s + LATE_ROUNDS * model.round_s
        self._result_s, self._ended_s = math.inf, -math.inf

    def is_unchecked(self, now_s: float) -> bool:
        """Call it after each wake that had a result."""
        if now_s - self._result_s > self._away_s:
            self._ended_s = now_s
        self._result_s, neighbours = now_s, self._neighbours
        if now_s >= self._ended_s + self._wary_s:
            return False
        heard = (each for each in neighbours.peers.values() if neighbours.missed_s(each) < neighbours.absent_s)
        checks_s = [neighbours.table.item(each.slot, CHECKED) for each in heard if each.link]
        return sum(each_s >= self._ended_s - 1.0 for each_s in checks_s) < CHECKED_SHARE * len(checks_s)
