"""Bridges a planned restart, as at a change of settings, with the last estimate from before it.

After a crash a stake may be anywhere, since it cannot tell how long it was off. Here it never stopped, so that estimate
holds as it would through a silence. Only what is published rests on it, never a belief.
"""

import math

from icestake.stake.model import Model
from icestake.stake.ports import Estimate, reach_m

MOST_ROUNDS = 60  # twice what a cold start takes. A new life that is still wider by then has its reasons


class Coasting:
    def __init__(self, estimate: Estimate, t_s: float, model: Model) -> None:
        """The estimate was published at `t_s`. It now grows at the new speed bound, on any heading."""
        growth_m_per_s = max(estimate.growth_m_per_s, model.bound_m_per_s + math.hypot(estimate.vx, estimate.vy))
        self._estimate = estimate._replace(growth_m_per_s=growth_m_per_s, slack_m=0.0)
        self._t_s, self._model = t_s, model

    def in_place_of(self, own: Estimate, now_s: float) -> Estimate | None:
        """None once the new life's own estimate is as narrow or lies elsewhere, or the time is up."""
        if not 0 <= now_s - self._t_s <= MOST_ROUNDS * self._model.round_s:
            return None
        old = self._estimate.carried(now_s - self._t_s, self._model.bound_m_per_s)
        apart_m = min(math.hypot(lobe.x - old.x, lobe.y - old.y) - max(lobe.a, lobe.b) for lobe in own.region)
        return None if apart_m > 0 or reach_m(own) <= reach_m(old) else old._replace(epoch=own.epoch)
