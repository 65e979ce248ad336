"""A block that is parting from the anchors, as across a rift.

Its last links still carry fixes, and its own are all fresh. But they no longer hold it, and neither the mesh nor a
patch shows how far it has swung or slid: both go on with links that have passed out of range. What does show is that
the belief is loose, and either that it came loose while the ice sheared, or that no new baseline comes across.
"""

import math

from icestake.stake.gnss.kriging import BOUND_DEVIATIONS
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import ABSENT_ROUNDS

LOOSENED = 1.8  # times the least deviation that its particles have had
SHEARED_M = 1.0  # a smaller move against the anchors may be the mesh's own


class Detachment:
    def __init__(self, model: Model, loose_m: float) -> None:
        """Particles with a deviation of over `loose_m` rest on few links."""
        self._pace_m_per_s, self._loose_m = model.bound_m_per_s / BOUND_DEVIATIONS, loose_m
        self._lately_s = ABSENT_ROUNDS * model.round_s  # a parted link holds the mesh still for this long
        self._firmest_m, self._sheared_s, self._is_torn = math.inf, -math.inf, False
        self._width_m, self._at_s = 0.0, math.inf

    def least_m(self, now_s: float) -> float:
        """The least standard deviation: the widest since the block came loose, and all that the ice could add."""
        return self._width_m + self._pace_m_per_s * max(now_s - self._at_s, 0.0)

    def take(self, now_s: float, width_m: float, sampled_m: float, sheared_m: float, is_stale: bool | None) -> None:
        """Takes the deviations of the belief and of its particles, `Lag.outrun_m` and `Anchors.are_stale`."""
        self._firmest_m = min(self._firmest_m, sampled_m)
        if sheared_m > SHEARED_M:
            self._sheared_s = now_s
        is_loose, was_sheared = sampled_m > self._loose_m, now_s < self._sheared_s + self._lately_s
        self._is_torn = is_loose and sampled_m > LOOSENED * self._firmest_m and (self._is_torn or was_sheared)
        if is_loose and (self._is_torn or is_stale or (is_stale is None and self._width_m)):
            self._width_m, self._at_s = max(self.least_m(now_s), width_m), now_s
        else:
            self._width_m, self._at_s = 0.0, math.inf
