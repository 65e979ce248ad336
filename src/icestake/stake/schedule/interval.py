"""One link's results that are in no reading yet, and the normal points that are made of them.

The name is that of satellite laser ranging. A mean keeps all that a rate needs, at a twelfth of the readings or less.
"""

import math
from typing import NamedTuple

from icestake.stake.ledger.packing import TICK_S
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.link import SINGLE_SIGMAS, LinkRange

OFF_SIGMAS = 3.5  # the newest results are off their trend if their mean is this far out, beyond the tolerance ...
FEW = 4  # ... or further if there are fewer than this, since a mean that is picked for being far out is biased
MAX_RESULTS = 400
MOST_DRIFT_M = 1.5  # a wild result counts as no further off


class Result(NamedTuple):
    t_s: float
    range_m: float
    is_regular: bool  # others only watch the link, or they would bias the mean and make its times dear to send


class Interval:
    def __init__(self, own_address: int, peer: int, closed_s: float) -> None:
        """No reading of this stake on the link may reach beyond `closed_s`."""
        self.results: list[Result] = []
        self.slot_s = self.probe_s = math.inf  # when the next regular result is due, and any other
        self.due_s: float | None = None  # of the next result of any kind; None until it is worked out again
        self.grown = 0  # results running that showed growth, while a full log could not record it
        self._drift_m = 0.0  # the running mean of how far those that a full log cannot take are off the trend
        self.probes = 0  # in a row
        self.link: LinkRange | None = None  # as last seen
        self.offs_m: list[float] = []  # how far its last two results were off the trend of their time ...
        self.off_s = -math.inf  # ... and when the newer was
        self._ends, self._closed_s = (own_address, peer), closed_s

    @property
    def pause_s(self) -> float:
        """From the last regular result but one to the newest. A mean across a long pause would date from its middle."""
        times_s = [each.t_s for each in self.results if each.is_regular][-2:]
        return times_s[-1] - times_s[0]

    def add(self, result: Result) -> None:
        self.forget_before(result.t_s - DAY_S + 2 * TICK_S)
        if result.t_s > self._closed_s:
            self.results = [*self.results[-MAX_RESULTS:], result]

    def note_lead(self, link: LinkRange, t_s: float, range_m: float) -> None:
        """Ice that has only slowed or halted gains nothing on the mesh, so such a result counts as on its trend."""
        least_m, most_m = sorted((link.at(t_s), link.slant_m))
        self.offs_m, self.off_s = [*self.offs_m[-1:], range_m - min(max(range_m, least_m), most_m)], t_s

    def note_drift(self, off_m: float) -> float:
        """The larger of that and the last few's mean, scaled alike. Among many results, some fit a stale range."""
        self._drift_m += (min(max(off_m, -MOST_DRIFT_M), MOST_DRIFT_M) - self._drift_m) / FEW
        return max(abs(off_m), math.sqrt(FEW) * abs(self._drift_m))

    def forget_before(self, t_s: float) -> None:
        if self.results and self.results[0].t_s < t_s:
            self.results = [each for each in self.results if each.t_s >= t_s]

    def departure(self, link: LinkRange, sigma_m: float, tolerance_m: float) -> tuple[float, int]:
        """How far off the trend the newest results are, where 1 is too far, and how many of them make it so."""
        worst, count, total_m = 0.0, 0, 0.0
        for newest, result in enumerate(reversed(self.results), 1):
            total_m += result.range_m - link.at(result.t_s)
            allowed_m = tolerance_m + sigma_m * (SINGLE_SIGMAS if newest < FEW else OFF_SIGMAS) / math.sqrt(newest)
            if (share := abs(total_m) / newest / allowed_m) > worst:
                worst, count = share, newest
            if worst > 1.0 and newest == 1:
                break
        return worst, count

    def close(self, newest: int = 0) -> list[Reading]:
        """Makes one reading of the regular results, and one of the `newest`. A lone earlier result is let go."""
        earlier, latest = self.results[: len(self.results) - newest], self.results[len(self.results) - newest :]
        regular = [each for each in earlier if each.is_regular]
        self.results = []
        readings = [self._mean(regular, TICK_S)] if len(regular) > (newest > 0) else []
        return [*readings, self._mean(latest, 1)] if latest else readings

    def _mean(self, results: list[Result], unit_s: int) -> Reading:
        times_s, count = [round(each.t_s) for each in results], len(results)
        if count == 1 or times_s[0] // unit_s * unit_s <= self._closed_s:
            unit_s = 1
        first_s, last_s = (t_s // unit_s * unit_s for t_s in (times_s[0], times_s[-1]))
        t_s = min(max(round(sum(times_s) / count / unit_s - 0.2 * (unit_s > 1)) * unit_s, first_s), last_s)
        self._closed_s = times_s[-1] + 0.5
        range_m = sum(each.range_m for each in results) / count
        return Reading(*self._ends, float(t_s), range_m, "", count, float(t_s - first_s), float(last_s - t_s))
