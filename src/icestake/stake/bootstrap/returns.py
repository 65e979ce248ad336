"""GPS stakes that are heard again after a long silence.

While one is silent, its fix allows for all that the ice could do. A fresh fix ends that, but the baseline to it is
still from before, and the ice may have parted anywhere on that road. So the baseline takes the allowance over.
"""

from icestake.stake.bootstrap.roads import SURVEYED, V
from icestake.stake.core.arrays import Floats
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model

DEVIATIONS = 2.0  # at which the allowance reaches the speed bound
RESURVEY_ROUNDS = 30  # by then a road that has changed has been surveyed anew
USUAL_M = 2.5  # baselines always allow for this much drift


class Returns:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._model = beacons, model
        self._silent: dict[bytes, tuple[float, float]] = {}  # from when, and when it was last known to be

    def update(self, now_s: float) -> None:
        round_s = self._model.round_s
        for tag, beacon in self._beacons.held.items():
            if beacon.overdue:
                self._silent[tag] = min(self._silent.get(tag, (now_s,))[0], beacon.stamp * round_s), now_s
        for tag, (_, until_s) in list(self._silent.items()):
            if now_s > until_s + RESURVEY_ROUNDS * round_s:
                del self._silent[tag]

    def allowed_for(self, baselines: Floats) -> Floats:
        out = baselines.copy()
        for tag, (from_s, until_s) in self._silent.items():
            if (beacon := self._beacons.held.get(tag)) and not beacon.overdue:
                unseen_s = until_s - max(from_s, min(out[beacon.slot, SURVEYED], until_s))
                out[beacon.slot, V] += (max(self._model.bound_m_per_s * unseen_s - USUAL_M, 0.0) / DEVIATIONS) ** 2
        return out
