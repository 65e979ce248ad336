"""How fast each link is lengthening. A link's fixed bias drops out of a slope; wild readings and changes of pace do not."""

from typing import NamedTuple

import numba
import numpy as np
from scipy import special

from icestake.field.histories import Histories
from icestake.stake.ports import DAY_S, DataSheet

RECENT_DAYS = 10.0
MONTH_DAYS = 40.0
_WILD_SIGMAS = 5.0
_CHANGE_GAIN = 18.0  # in noise variances: what a change of pace must explain
_CURVE_SIGMAS = 2.5
_PRIOR_READINGS = 20  # the survey's noise counts as this many of a link's own readings
_NOISE_SAMPLE = 500_000


class Slopes(NamedTuple):
    """One a link, NaN where its readings give none."""

    m_per_day: np.ndarray
    sigma: np.ndarray


class Rates(NamedTuple):
    """Mean rates from `from_s`, the link's last change of pace or its first reading, to `to_s`, its newest."""

    a: np.ndarray
    b: np.ndarray
    readings: np.ndarray
    from_s: np.ndarray
    to_s: np.ndarray
    m_per_day: np.ndarray
    low: np.ndarray
    high: np.ndarray
    latest: list[Slopes]  # over the newest days only: what crevasses are sought in


class Ranging(NamedTuple):
    """Histories without their wild readings, and the noise that is left."""

    links: Histories
    sigma_m: float


def tame(links: Histories, sheet: DataSheet) -> Ranging:
    sigma_m = _noise(links, sheet.ranging.sigma_m)
    speed_m_per_s = 2 * sheet.terrain.max_speed_m_per_day / DAY_S
    slack_m = _WILD_SIGMAS * max(sigma_m, sheet.ranging.sigma_m)
    return Ranging(links.keep(_sound(links.offsets, links.t_s, links.range_m, slack_m, speed_m_per_s)), sigma_m)


def link_rates(ranging: Ranging, t_s: float, wanted: np.ndarray | bool = True) -> Rates:
    """From the readings taken by `t_s`, for the links under the mask `wanted`."""
    links = ranging.links
    counts = links.counts_until(t_s) * wanted
    fits = _fit_links(links.offsets, counts, links.t_s, links.range_m, ranging.sigma_m)
    readings, from_s, to_s, rate, sigma, swing, recent, recent_sigma, month, month_sigma = fits.T
    readings = np.nan_to_num(readings).astype(np.int64)
    spread = special.stdtrit(np.arange(readings.max(initial=0) + 1) + _PRIOR_READINGS - 2, 0.975)
    half = spread[readings] * sigma + swing
    # A link that parted long ago tells of other ice, and lay another way.
    stale = to_s < np.nanmax(to_s, initial=0) - 1.5 * RECENT_DAYS * DAY_S
    recent[stale] = month[stale] = np.nan
    latest = [Slopes(month, month_sigma)]
    if np.any(recent_sigma != month_sigma, where=np.isfinite(recent_sigma)):
        latest.append(Slopes(recent, recent_sigma))
    return Rates(links.a, links.b, readings, from_s, to_s, rate, rate - half, rate + half, latest)


def _noise(links: Histories, sheet_sigma_m: float) -> float:
    """Measured from how far readings lie off the line through their two neighbours, given enough of them."""
    middle = np.arange(1, len(links.t_s) - 1, max(1, len(links.t_s) // _NOISE_SAMPLE))
    t_s, range_m = links.t_s, links.range_m
    middle = middle[(links.link_of(middle - 1) == links.link_of(middle + 1)) & (t_s[middle + 1] > t_s[middle - 1])]
    sigma_m = sheet_sigma_m
    if len(middle) >= 200:
        late = (t_s[middle] - t_s[middle - 1]) / (t_s[middle + 1] - t_s[middle - 1])
        off_m = range_m[middle] - (1 - late) * range_m[middle - 1] - late * range_m[middle + 1]
        sigma_m = 1.4826 * float(np.median(np.abs(off_m) / np.sqrt(1 + late**2 + (1 - late) ** 2)))
    return max(sigma_m, 0.005)


@numba.njit(cache=True, nogil=True)
def _sound(offsets: np.ndarray, t_s: np.ndarray, range_m: np.ndarray, slack_m: float, speed: float) -> np.ndarray:
    """A reading is sound if it lies on a line, no steeper than ice can move, through two of its four neighbours."""
    sound = np.zeros(len(t_s), np.bool_)
    for link in range(len(offsets) - 1):
        start, stop = offsets[link], offsets[link + 1]
        for i in range(start, stop):
            first = max(start, min(i - 2, stop - 5))
            last = min(stop, first + 5)
            for j in range(first, last):
                if j == i or abs(range_m[i] - range_m[j]) > 1.5 * slack_m + speed * abs(t_s[i] - t_s[j]):
                    continue
                sound[i] |= stop - start == 2
                for k in range(j + 1, last):
                    if k == i or abs(range_m[k] - range_m[j]) > 1.5 * slack_m + speed * (t_s[k] - t_s[j]):
                        continue
                    late = (t_s[i] - t_s[j]) / max(t_s[k] - t_s[j], 1.0)
                    off_m = range_m[i] - (1 - late) * range_m[j] - late * range_m[k]
                    sound[i] |= off_m**2 <= slack_m**2 * min(1 + late**2 + (1 - late) ** 2, 9.0)
                if sound[i]:
                    break
    return sound


@numba.njit(cache=True, nogil=True)
def _fit_links(
    offsets: np.ndarray, counts: np.ndarray, t_s: np.ndarray, range_m: np.ndarray, sigma_m: float
) -> np.ndarray:
    fits = np.full((len(counts), 10), np.nan)
    for link in range(len(counts)):
        start, stop = offsets[link], offsets[link] + counts[link]
        if stop - start < 2 or t_s[stop - 1] == t_s[start]:
            continue
        days = (t_s[start:stop] - t_s[stop - 1]) / DAY_S
        metres = range_m[start:stop] - range_m[stop - 1]
        change = _last_change(days, metres, sigma_m)
        while change:
            days, metres = days[change:], metres[change:]
            change = _last_change(days, metres, sigma_m)
        rate, weight, left = _slope(days, metres)
        noise_m = np.sqrt((_PRIOR_READINGS * sigma_m**2 + _dot(left, left)) / (_PRIOR_READINGS + len(days) - 2))
        noise_m = max(noise_m, sigma_m)
        # Shear turns a link, so its rate drifts. Where that shows, the interval spans the rates at both ends.
        curve, curve_weight, _ = _slope(_slope(days, days * days)[2], left)
        swing = abs(curve * days[0]) if curve**2 * curve_weight > (_CURVE_SIGMAS * noise_m) ** 2 else 0.0
        fit = fits[link]
        fit[0], fit[1], fit[2] = len(days), t_s[stop - len(days)], t_s[stop - 1]
        fit[3], fit[4], fit[5] = rate, noise_m / np.sqrt(weight), swing
        month = np.searchsorted(days, -MONTH_DAYS)
        if len(days) - month >= 3 and days[month] < 0:
            fit[6], fit[7], fit[8], fit[9] = _latest(days[month:], metres[month:], noise_m)
    return fits


@numba.njit(cache=True, nogil=True)
def _latest(days: np.ndarray, metres: np.ndarray, noise_m: float) -> tuple[float, float, float, float]:
    """The recent rate and the month's, with their errors. Earlier readings fix where the recent stretch starts."""
    month, weight, _ = _slope(days, metres)
    recent, recent_weight = month, weight
    if days[0] < -1.5 * RECENT_DAYS and days[-3] > -RECENT_DAYS:
        before, after = np.minimum(days + RECENT_DAYS, 0), np.maximum(days + RECENT_DAYS, 0)
        recent, recent_weight, _ = _slope(_slope(before, after)[2], metres)
    return recent, noise_m / np.sqrt(recent_weight), month, noise_m / np.sqrt(weight)


@numba.njit(cache=True, nogil=True)
def _last_change(days: np.ndarray, metres: np.ndarray, sigma_m: float) -> int:
    """The reading at which the pace changed, or 0 if a line or a smooth curve does as well as a kink."""
    count = len(days)
    if count < 6:
        return 0
    _, weight, left = _slope(days, metres)
    line = days - days.sum() / count
    curve = _slope(days, days * days)[2]
    curve_weight = _dot(curve, curve) + 1e-30
    bend = _dot(curve, left) / curve_weight
    best, best_gain, best_beyond_curve = 0, 0.0, 0.0
    # The kink at reading k is max(days - days[k], 0). Its products with each series follow from running sums.
    after = on_line = on_curve = on_left = 0.0
    kink_sum = kink_square = kink_line = kink_curve = kink_left = 0.0
    for k in range(count - 2, 0, -1):
        step = days[k + 1] - days[k]
        after, on_line = after + 1, on_line + line[k + 1]
        on_curve, on_left = on_curve + curve[k + 1], on_left + left[k + 1]
        kink_square += 2 * step * kink_sum + after * step**2
        kink_sum, kink_line = kink_sum + step * after, kink_line + step * on_line
        kink_curve, kink_left = kink_curve + step * on_curve, kink_left + step * on_left
        own = kink_square - kink_sum**2 / count - kink_line**2 / weight
        beyond = own - kink_curve**2 / curve_weight
        if after < 3 or beyond <= 1e-9 * kink_square:
            continue
        best_beyond_curve = max(best_beyond_curve, (kink_left - bend * kink_curve) ** 2 / beyond)
        if kink_left**2 / own > best_gain:
            best, best_gain = k, kink_left**2 / own
    needed = _CHANGE_GAIN * sigma_m**2
    beats_curve = best_gain > bend**2 * curve_weight + needed / 6 or best_beyond_curve > needed
    return best if best_gain > needed and beats_curve else 0


@numba.njit(cache=True, nogil=True)
def _slope(x: np.ndarray, y: np.ndarray) -> tuple[float, float, np.ndarray]:
    """Least squares: the slope, its weight (noise variance over its own), and the residuals."""
    mean_x, mean_y = x.sum() / len(x), y.sum() / len(y)
    weight, product = 1e-30, 0.0
    for i in range(len(x)):
        weight += (x[i] - mean_x) ** 2
        product += (x[i] - mean_x) * (y[i] - mean_y)
    left = np.empty(len(x))
    for i in range(len(x)):
        left[i] = y[i] - mean_y - product / weight * (x[i] - mean_x)
    return product / weight, weight, left


@numba.njit(cache=True, nogil=True)
def _dot(x: np.ndarray, y: np.ndarray) -> float:
    total = 0.0
    for i in range(len(x)):
        total += x[i] * y[i]
    return total
