"""Lets a published estimate hold on ice that is faster than its bound, in case it is the stake's last.

In its first hours no receiver can tell that speed. A running stake allows for it once it has been silent for a while,
but one that is switched off cannot amend its row. So every row grows that fast, with slack for that while. Handhelds
and the office are told the plain estimate, since their leases end it. See journal/faults/a-last-row-on-fast-ice.md.
"""

from icestake.stake.model import Model
from icestake.stake.ports import Estimate

_SAME_S = 0.5  # an age that has counted on to within this rests on no new evidence


class Headroom:
    def __init__(self, model: Model, grace_s: float) -> None:
        self._model, self._grace_s = model, grace_s
        self._slow = 1.001 + 2e-6 * model.sheet.radio.clock_drift_ppm  # true time over the timer's, at most
        self._last: tuple[Estimate, Estimate] | None = None  # as it came, and as it went out
        self._last_s = 0.0
        self.owed_m = 0.0  # by which rows have outgrown the estimate since its evidence

    def widen(self, estimate: Estimate, timer_s: float, excess_m_per_s: float) -> Estimate:
        """`excess_m_per_s` is how much faster the ice may be than the estimate allows for."""
        (came, went), dt_s, bound = self._last or (None, None), timer_s - self._last_s, self._model.bound_m_per_s
        self._last, self._last_s = (estimate, estimate), timer_s
        if not excess_m_per_s and came is went:
            return estimate
        slack_m = estimate.slack_m + excess_m_per_s * self._grace_s
        if came and went and estimate.age_s >= came.age_s + dt_s - _SAME_S:  # it must hold the last row, carried on
            self.owed_m += max(went.grown_m(self._slow * dt_s, bound) - came.grown_m(dt_s, bound), 0.0)
            slack_m = min(slack_m, went.carried(self._slow * dt_s, bound).slack_m)
        else:
            self.owed_m = 0.0
        if excess_m_per_s or self.owed_m or slack_m != estimate.slack_m:
            wider, growth = estimate.carried(0.0, bound, self.owed_m), estimate.growth_m_per_s + excess_m_per_s
            self._last = estimate, wider._replace(growth_m_per_s=growth, slack_m=slack_m)
        return self._last[1]
