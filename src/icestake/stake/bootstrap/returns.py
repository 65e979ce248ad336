"""GPS stakes that are heard again after a long silence.

While one is silent, its fix allows for all that the ice could do. A fresh fix ends that, but the baseline to it is
still from before, and the ice may have parted anywhere on that road. So the baseline takes the allowance over.
"""

import math

from icestake.stake.bootstrap.path_lengths import SURVEYED, V
from icestake.stake.core.arrays import Floats
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model

DEVIATIONS = 2.0  # at which the allowance reaches the speed bound
RESURVEY_ROUNDS = 30  # by then a road that has changed has been surveyed anew
PARTED_M, MENDING_ROUNDS = 10.0, 150  # two parts of a mesh that drifted this far apart can take this long to fit
USUAL_M = 2.5  # baselines always allow for this much drift


class Returns:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._model = beacons, model
        self._silent: dict[bytes, tuple[float, float]] = {}  # from when, and when it was last known to be
        self._healed_s = -math.inf

    def is_mending(self, now_s: float) -> bool:
        """Whether the roads are new again, while the mesh may still be taking up the drift of a long partition."""
        return 0.5 * RESURVEY_ROUNDS < (now_s - self._healed_s) / self._model.round_s < MENDING_ROUNDS

    def update(self, now_s: float) -> None:
        round_s = self._model.round_s
        for tag, beacon in self._beacons.held.items():
            if beacon.overdue:
                self._silent[tag] = min(self._silent.get(tag, (now_s,))[0], beacon.stamp * round_s), now_s
        for tag, (from_s, until_s) in list(self._silent.items()):
            if until_s < now_s and self._model.bound_m_per_s * (until_s - from_s) > PARTED_M:
                self._healed_s = max(self._healed_s, until_s)
            if now_s > until_s + RESURVEY_ROUNDS * round_s:
                del self._silent[tag]

    def allowed_for(self, baselines: Floats) -> Floats:
        out = baselines.copy()
        for tag, (from_s, until_s) in self._silent.items():
            if (beacon := self._beacons.held.get(tag)) and not beacon.overdue:
                unseen_s = until_s - max(from_s, min(out[beacon.slot, SURVEYED], until_s))
                out[beacon.slot, V] += (max(self._model.bound_m_per_s * unseen_s - USUAL_M, 0.0) / DEVIATIONS) ** 2
        return out
