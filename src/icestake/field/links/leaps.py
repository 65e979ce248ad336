"""By how much each link's length left its own trend from one reading to the next.

Readings may be a day apart, in which shear changes a link by more than a new hole does. So the trend is taken off.
"""

from typing import NamedTuple

import numpy as np

from icestake.field.cores import over_links
from icestake.field.links.histories import Histories
from icestake.field.links.rates import Ranging
from icestake.field.links.steps import Steps
from icestake.kernel_cache import cached_kernel
from icestake.stake.ports import DAY_S

_NEIGHBOURS = 3  # intervals on each side. Their median slope keeps a change of pace, and ignores another leap
_VAGUE = 0.1  # times as sure as the surest slope. Readings that are minutes apart give any slope, and would win
_SHEAR = 0.1  # of the fastest that two stakes can part: the standard deviation of a rate that no readings show
_STEP_M, _STEP_SIGMAS = 1.0, 4.0  # a leap that passes both is a step


class Leaps(NamedTuple):
    """For each reading of `links`, up to the next. A link's last has none, with an infinite error."""

    links: Histories
    size_m: np.ndarray
    sigma_m: np.ndarray

    def beyond(self, sigmas: float) -> np.ndarray:
        return np.flatnonzero(np.abs(self.size_m) > sigmas * self.sigma_m)

    def steps(self) -> Steps:
        links, rows = self.links, self.beyond(_STEP_SIGMAS)
        rows = rows[np.abs(self.size_m[rows]) > _STEP_M]
        link, before_m = links.link_of(rows), links.range_m[rows]
        around = np.clip(rows[:, None] + np.arange(-1, 3), links.offsets[link, None], links.offsets[link + 1, None] - 1)
        times_s = links.t_s[rows], links.t_s[rows + 1], links.known_s[rows + 1]
        return Steps(link, *times_s, before_m, before_m + self.size_m[rows], np.ptp(around, axis=1) == 3, around)


def find_leaps(ranging: Ranging) -> Leaps:
    links, shear_m_per_s = ranging.links, _SHEAR * ranging.fastest_m_per_day / DAY_S
    size_m, sigma_m = np.zeros(len(links.t_s), np.float32), np.full(len(links.t_s), np.inf, np.float32)
    variances = (ranging.sigma_m**2 / links.results).astype(np.float32)
    given = links.t_s, links.range_m, variances, shear_m_per_s
    over_links(lambda own: _measure(links.bounds(own), *given, size_m, sigma_m), len(links))
    return Leaps(links, size_m, sigma_m)


@cached_kernel(nogil=True, error_model="numpy")
def _measure(
    offsets: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    variances: np.ndarray,
    shear_m_per_s: float,
    size_m: np.ndarray,
    sigma_m: np.ndarray,
) -> None:
    slopes, weights = np.empty(2 * _NEIGHBOURS), np.empty(2 * _NEIGHBOURS + 1)
    for link in range(len(offsets) - 1):
        start, stop = offsets[link], offsets[link + 1] - 1
        for row in range(start, stop):
            first, end = max(start, row - _NEIGHBOURS), min(stop, row + _NEIGHBOURS + 1)
            count, weight, most = 0, 0.0, 0.0
            for other in range(first, end):
                span_s = (t_s[other + 1] - t_s[other]) * (other != row)
                weights[other - first] = span_s / np.sqrt(variances[other] + variances[other + 1])
                most = max(most, weights[other - first])
            for other in range(first, end):
                if weights[other - first] <= _VAGUE * most:
                    continue
                slope, at = (range_m[other + 1] - range_m[other]) / (t_s[other + 1] - t_s[other]), count
                while at and slopes[at - 1] > slope:  # an insertion sort
                    slopes[at], at = slopes[at - 1], at - 1
                slopes[at], count = slope, count + 1
                weight += weights[other - first]
            # The median's precision is 2 / pi times the square of the summed reciprocal errors, over their number.
            precision = 2 / np.pi * weight**2 / max(count, 1)
            variance, span_s = 1 / (precision + 1 / shear_m_per_s**2), t_s[row + 1] - t_s[row]
            own = (range_m[row + 1] - range_m[row]) / max(span_s, 1.0)  # it decides between two middle slopes
            median = min(max(own, slopes[(count - 1) // 2]), slopes[count // 2]) if count else 0.0
            size_m[row] = range_m[row + 1] - range_m[row] - median * precision * variance * span_s
            sigma_m[row] = np.sqrt(variances[row] + variances[row + 1] + variance * span_s**2)
