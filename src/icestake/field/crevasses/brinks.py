"""Ice that rides over a brink at a steady speed lengthens the slant ranges across it, as a gap there would.

The record has no altitudes, but two things tell them apart. A link on a slope reads longer than the distance between
its stakes' places, and across a gap those places part. Neither holds if altitudes are fixed, since the places then
follow the slant ranges. See journal/crevasses/a-brink-was-a-measured-crevasse.md.
"""

from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.detect import Sighting
from icestake.field.crevasses.opening_rate import Banks
from icestake.field.links.histories import Histories
from icestake.field.links.rates import Ranging
from icestake.stake.ports import DAY_S

_SQUARE = 0.7  # the least cosine between a link and the line's normal
_LEAST_ERROR_M = 0.4  # of a link, by its bias and its stakes' places
_TRAVEL_ERROR_M = 0.4  # at least, of one stake against those near it
_SIGMAS = 3.0
_FRESH_S = 2 * DAY_S


class Travel(NamedTuple):
    """Of each stake for as long as it has had a place at every search, and has ridden with the ice."""

    by_m: np.ndarray  # (stakes, 2)
    days: np.ndarray

    def after(self, shift_m: np.ndarray, days: float, has_ridden: np.ndarray) -> "Travel":
        goes_on = has_ridden & np.isfinite(shift_m[:, 0])
        return Travel(np.where(goes_on[:, None], self.by_m + shift_m, 0), np.where(goes_on, self.days + days, 0))


def may_be_a_brink(sighting: Sighting, ranging: Ranging, travel: Travel, t_s: float) -> bool:
    """Whether a change of slope that the links leave possible could give half its rate, and no places belie that."""
    banks, links, fastest_m_per_day = sighting.banks, ranging.links, ranging.fastest_m_per_day / 2
    normal = banks.opening[np.hypot(*banks.opening.T).argmax()] @ (1, 1j)
    normal /= abs(normal)
    is_ahead = (banks.xy - banks.line.centroid.coords[0]) @ (normal.real, normal.imag) > 0
    forward_m, days = travel.by_m[banks.stakes] @ (normal.real, normal.imag), travel.days[banks.stakes]
    is_known = days == days.max()
    m_per_day = abs(np.median(forward_m[is_known])) / days.max() if days.any() else fastest_m_per_day
    steepest = 1 / np.cos(np.radians(ranging.terrain.max_slope_deg)) - 1
    if ranging.terrain.altimeter == "fixed" and steepest:
        return bool(2 * m_per_day * steepest > sighting.m_per_day.value)
    steeper = _most_steeper(banks, is_ahead, normal, links, t_s)
    if 2 * m_per_day * (steepest if steeper is None else steeper) <= sighting.m_per_day.value:
        return False
    is_front = is_known & np.isin(banks.stakes, np.append(links.a[sighting.links], links.b[sighting.links]))
    return not _have_parted(forward_m[is_front & ~is_ahead], forward_m[is_front & is_ahead])


def _most_steeper(banks: Banks, is_ahead: np.ndarray, normal: complex, links: Histories, t_s: float) -> float | None:
    """By what share of their length the links of one bank may read longer than those of the other, if both have any."""
    links = links.take(np.flatnonzero(banks.holds(links.a, links.b)))
    links = links.take(np.flatnonzero(links.newest_s(t_s) > t_s - _FRESH_S))
    a, b = (np.searchsorted(banks.stakes, end) for end in (links.a, links.b))
    span_m = (banks.xy[b] - banks.xy[a]) @ (1, 1j)
    length_m, cosine = np.maximum(np.abs(span_m), 1), np.abs(np.cos(np.angle(span_m / normal)))
    longer = links.range_m[links.offsets[:-1] + links.counts_until(t_s) - 1] / length_m - 1
    slopes, variance = [], 0.0
    for is_own in is_ahead, ~is_ahead:
        rows = np.flatnonzero(is_own[a] & is_own[b] & (cosine > _SQUARE))
        if not len(rows):
            return None
        slopes.append(usual := np.median(longer[rows]))
        error = max(1.48 * np.median(np.abs(longer[rows] - usual)), _LEAST_ERROR_M / np.median(length_m[rows]))
        variance += np.pi / 2 * error**2 / len(rows)
    return float(abs(slopes[1] - slopes[0]) + _SIGMAS * variance**0.5)


def _have_parted(behind_m: np.ndarray, ahead_m: np.ndarray) -> bool:
    if not (len(behind_m) and len(ahead_m)):
        return False
    off_m = np.concatenate([each - np.median(each) for each in (behind_m, ahead_m)])
    error_m = max(float(np.sqrt(off_m @ off_m / max(len(off_m) - 2, 1))), _TRAVEL_ERROR_M)
    error_m *= np.sqrt(np.pi / 2 * (1 / len(behind_m) + 1 / len(ahead_m)))
    return bool(np.median(ahead_m) - np.median(behind_m) > _SIGMAS * error_m)
