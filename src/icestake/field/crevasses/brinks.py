"""Ice that rides over a brink at a steady speed lengthens the slant ranges across it, as a gap there would.

The record has no altitudes, but a link on a slope reads longer than the distance between its stakes' places.
See journal/crevasses/a-brink-was-a-measured-crevasse.md.
"""

import numpy as np

from icestake.field.crevasses.opening_rate import Banks
from icestake.field.links.rates import Ranging
from icestake.stake.ports import DAY_S

_SQUARE = 0.7  # the least cosine between a link and the line's normal
_FEWEST_LINKS = 4  # within each bank
_LEAST_ERROR_M = 0.4  # of a link, by its bias and its stakes' places
_SIGMAS = 3.5
_FRESH_S = 2 * DAY_S


def brink_m_per_day(banks: Banks, ranging: Ranging, t_s: float) -> float:
    """The most by which the banks' slopes could part them, at the speed bound. 0 unless those surely differ."""
    links = ranging.links.take(np.flatnonzero(banks.holds(ranging.links.a, ranging.links.b)))
    links = links.take(np.flatnonzero(links.newest_s(t_s) > t_s - _FRESH_S))
    a, b = (np.searchsorted(banks.stakes, end) for end in (links.a, links.b))
    span_m, normal = (banks.xy[b] - banks.xy[a]) @ (1, 1j), banks.opening[np.hypot(*banks.opening.T).argmax()] @ (1, 1j)
    length_m, cosine = np.maximum(np.abs(span_m), 1), np.abs(np.cos(np.angle(span_m / normal)))
    longer = links.range_m[links.offsets[:-1] + links.counts_until(t_s) - 1] / length_m - 1
    ahead_m = (banks.xy - banks.line.centroid.coords[0]) @ (normal.real, normal.imag)
    slopes, variance = [], 0.0
    for is_own in ahead_m > 0, ahead_m < 0:
        rows = np.flatnonzero(is_own[a] & is_own[b] & (cosine > _SQUARE))
        if len(rows) < _FEWEST_LINKS:
            return 0.0
        slopes.append(usual := np.median(longer[rows]))
        error = max(1.48 * np.median(np.abs(longer[rows] - usual)), _LEAST_ERROR_M / np.median(length_m[rows]))
        variance += np.pi / 2 * error**2 / len(rows)
    steeper = abs(slopes[1] - slopes[0])
    return float(steeper * ranging.fastest_m_per_day / 2) if steeper > _SIGMAS * variance**0.5 else 0.0
