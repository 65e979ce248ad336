"""Compiled loops over each link's readings. They allocate nothing, which keeps the first compilation short."""

import math

import numba
import numpy as np

from icestake.kernel_cache import cached_kernel
from icestake.stake.ports import DAY_S

RECENT_DAYS = 10.0
MONTH_DAYS = 40.0
NET_DAYS = 20.0
YOUNG_DAYS = 4.0
_EARLIER_DAYS = 1.5, 20.0  # the least and the most that a new pace is compared with
_STEPPED = 9.0  # in noise variances: readings that lie further from a kinked line have a step
PRIOR_READINGS = 20  # the survey's noise counts as this many of a link's own readings
FIT_COLUMNS = 13
WORK_ROWS = 6
_CHANGE_GAIN = 18.0  # in noise variances: what a change of pace must explain
_CURVE_SIGMAS = 2.5
_PAUSE_DAYS = 3.0  # a longer pause counts as this many of the `NET_DAYS`, so that the readings before it are compared
_DAYS, _METRES, _LEFT, _CURVE, _SPARE, _RESULTS = range(WORK_ROWS)  # rows of the work space

_compiled = cached_kernel(nogil=True, error_model="numpy")
_inner = numba.njit(error_model="numpy")


@_compiled
def mark_sound(
    offsets: np.ndarray, t_s: np.ndarray, range_m: np.ndarray, slack_m: float, speed: float, sound: np.ndarray
) -> None:
    """A reading is sound if it lies on a line, no steeper than ice can move, through two of its four neighbours."""
    for link in range(len(offsets) - 1):
        start, stop = offsets[link], offsets[link + 1]
        for i in range(start, stop):
            first = max(start, min(i - 2, stop - 5))
            last = min(stop, first + 5)
            for j in range(first, last):
                if sound[i] or j == i or abs(range_m[i] - range_m[j]) > 1.5 * slack_m + speed * abs(t_s[i] - t_s[j]):
                    continue
                sound[i] = stop - start == 2
                for k in range(j + 1, last):
                    if k == i or abs(range_m[k] - range_m[j]) > 1.5 * slack_m + speed * (t_s[k] - t_s[j]):
                        continue
                    late = (t_s[i] - t_s[j]) / (t_s[k] - t_s[j] + 1e-3)
                    off_m = range_m[i] - (1 - late) * range_m[j] - late * range_m[k]
                    spread = 2 - 2 * late + 2 * late * late
                    if abs(off_m) <= 3 * slack_m and off_m * off_m <= slack_m * slack_m * spread:
                        sound[i] = True
                        break


@_compiled
def fit_links(
    starts: np.ndarray,
    counts: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    results: np.ndarray,
    sigma_m: float,
    work: np.ndarray,
    fits: np.ndarray,
) -> None:
    """Fills a row of `fits` for each link: readings, from, to, rate, its error and swing, three slopes, and a span.

    `sigma_m` is the noise of one ranging result, and a reading weighs as many as it is the mean of.
    """
    days, metres, left, curve, spare = work[_DAYS], work[_METRES], work[_LEFT], work[_CURVE], work[_SPARE]
    mass = work[_RESULTS]
    for link in range(len(counts)):
        start, stop = starts[link], counts[link]
        newest = start + stop - 1
        if stop < 2 or t_s[newest] == t_s[start]:
            continue
        for i in range(stop):
            days[i], metres[i] = (t_s[start + i] - t_s[newest]) / DAY_S, range_m[start + i] - range_m[newest]
            mass[i] = results[start + i]
        first = counts[link] * 0  # not the literal 0, for which Numba would compile the helpers again
        while True:
            for i in range(first, stop):
                spare[i] = days[i] * days[i]
            _regress(days, spare, mass, first, stop, curve)
            rate, weight, misfit = _regress(days, metres, mass, first, stop, left)
            bend, curve_weight, _ = _regress(curve, left, mass, first, stop, spare)
            change = _change(days, left, curve, mass, first, stop, weight, bend, curve_weight, sigma_m)
            if change == first:
                break
            first = change
        noise_m = math.sqrt((PRIOR_READINGS * sigma_m * sigma_m + misfit) / (PRIOR_READINGS + stop - first - 2))
        noise_m = noise_m if noise_m > sigma_m else sigma_m
        # Shear turns a link, so its rate drifts. Where that shows, the interval spans the rates at both ends.
        curved = abs(bend) * math.sqrt(curve_weight) > _CURVE_SIGMAS * noise_m
        fit = fits[link]
        fit[0], fit[1], fit[2] = stop - first, t_s[start + first], t_s[newest]
        fit[3], fit[4], fit[5] = rate, noise_m / math.sqrt(weight), abs(bend * days[first]) * curved

        lately, counted = stop - 1, 0.0
        while lately > 0:
            counted += min(days[lately] - days[lately - 1], _PAUSE_DAYS)
            if counted > NET_DAYS:
                break
            lately -= 1
        if stop - lately >= 3 and days[lately] < 0:
            rate, weight, _ = _regress(days, metres, mass, lately, stop, left)
            fit[10], fit[11], fit[12] = rate, noise_m / math.sqrt(weight), -days[lately]

        while days[first] < -MONTH_DAYS:
            first += 1
        if stop - first < 3 or days[first] == 0:
            continue
        rate, weight, _ = _regress(days, metres, mass, first, stop, left)
        fit[8], fit[9] = rate, noise_m / math.sqrt(weight)
        if days[first] < -1.5 * RECENT_DAYS and days[stop - 3] > -RECENT_DAYS:
            # A line with a kink where the recent days begin: earlier readings fix where they start from.
            for i in range(first, stop):
                left[i] = (days[i] + RECENT_DAYS) * (days[i] < -RECENT_DAYS)
                spare[i] = days[i] - left[i]
            _regress(left, spare, mass, first, stop, curve)
            rate, weight, _ = _regress(curve, metres, mass, first, stop, left)
        fit[6], fit[7] = rate, noise_m / math.sqrt(weight)


@_compiled
def fit_kinks(
    starts: np.ndarray,
    counts: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    results: np.ndarray,
    sigma_m: float,
    kink_s: float,
    fits: np.ndarray,
) -> None:
    """A line that bends at `kink_s`. Each row gets the slope from then on and its error, and the same for its gain."""
    for link in range(len(counts)):
        newest = row = starts[link] + counts[link] - 1
        if counts[link] < 4 or t_s[newest] <= kink_s:
            continue
        total = old = new = metres = old_old = new_new = old_metres = new_metres = squares = 0.0
        while row >= starts[link] and t_s[row] >= kink_s - _EARLIER_DAYS[1] * DAY_S:
            mass, days, own_m = results[row], (t_s[row] - kink_s) / DAY_S, range_m[row] - range_m[newest]
            before, after = min(days, 0.0), max(days, 0.0)
            total, old, new, metres = total + mass, old + mass * before, new + mass * after, metres + mass * own_m
            old_old, new_new, squares = old_old + mass * before**2, new_new + mass * after**2, squares + mass * own_m**2
            old_metres, new_metres = old_metres + mass * before * own_m, new_metres + mass * after * own_m
            row -= 1
        if newest - row < 4 or t_s[row + 1] > kink_s - _EARLIER_DAYS[0] * DAY_S:
            continue
        old_old, old_new, new_new = old_old - old**2 / total, -old * new / total, new_new - new**2 / total
        old_metres, new_metres = old_metres - old * metres / total, new_metres - new * metres / total
        determinant = old_old * new_new - old_new**2
        if determinant <= 1e-9 * old_old * new_new:
            continue
        earlier = (new_new * old_metres - old_new * new_metres) / determinant
        rate = (old_old * new_metres - old_new * old_metres) / determinant
        misfit, free = squares - metres**2 / total - earlier * old_metres - rate * new_metres, newest - row - 3
        if misfit <= _STEPPED * free * sigma_m**2:
            noise = max((PRIOR_READINGS * sigma_m**2 + misfit) / (PRIOR_READINGS + free), sigma_m**2) / determinant
            fits[link, 0], fits[link, 1] = rate, math.sqrt(noise * old_old)
            fits[link, 2], fits[link, 3] = rate - earlier, math.sqrt(noise * (old_old + 2 * old_new + new_new))


@_inner
def _change(
    days: np.ndarray,
    left: np.ndarray,
    curve: np.ndarray,
    mass: np.ndarray,
    first: int,
    stop: int,
    weight: float,
    bend: float,
    curve_weight: float,
    sigma_m: float,
) -> int:
    """The reading at which the pace changed, or `first` if a line or a smooth curve does as well as a kink.

    The kink at reading k is max(days - days[k], 0). Its products with each series follow from running sums.
    """
    total = mean_days = 0.0
    for i in range(first, stop):
        total, mean_days = total + mass[i], mean_days + mass[i] * days[i]
    mean_days /= total
    best, best_gain, beyond_curve = first, 0.0, False
    needed = _CHANGE_GAIN * sigma_m * sigma_m
    after = on_line = on_curve = on_left = 0.0
    kink_sum = kink_square = kink_line = kink_curve = kink_left = 0.0
    for k in range(stop - 2, first if stop - first >= 6 else stop, -1):
        step, own_mass = days[k + 1] - days[k], mass[k + 1]
        after, on_line = after + own_mass, on_line + own_mass * (days[k + 1] - mean_days)
        on_curve, on_left = on_curve + own_mass * curve[k + 1], on_left + own_mass * left[k + 1]
        kink_square += step * (2 * kink_sum + after * step)
        kink_sum, kink_line = kink_sum + step * after, kink_line + step * on_line
        kink_curve, kink_left = kink_curve + step * on_curve, kink_left + step * on_left
        own = kink_square - kink_sum * kink_sum / total - kink_line * kink_line / weight
        beyond, unexplained = own - kink_curve * kink_curve / curve_weight, kink_left - bend * kink_curve
        if stop - 1 - k < 3 or beyond <= 1e-9 * kink_square:
            continue
        beyond_curve |= unexplained * unexplained > needed * beyond
        if kink_left * kink_left > best_gain * own:
            best, best_gain = k, kink_left * kink_left / own
    beats_curve = beyond_curve or best_gain > bend * bend * curve_weight + needed / 6
    return best if best_gain > needed and beats_curve else first


@_inner
def _regress(
    x: np.ndarray, y: np.ndarray, mass: np.ndarray, first: int, stop: int, left: np.ndarray
) -> tuple[float, float, float]:
    """Least squares: the slope, its weight (noise variance over its own) and the misfit. Residuals go into `left`."""
    total = mean_x = mean_y = product = misfit = 0.0
    for i in range(first, stop):
        total, mean_x, mean_y = total + mass[i], mean_x + mass[i] * x[i], mean_y + mass[i] * y[i]
    mean_x, mean_y, weight = mean_x / total, mean_y / total, 1e-24
    for i in range(first, stop):
        weight += mass[i] * (x[i] - mean_x) * (x[i] - mean_x)
        product += mass[i] * (x[i] - mean_x) * (y[i] - mean_y)
    slope = product / weight
    for i in range(first, stop):
        left[i] = y[i] - mean_y - slope * (x[i] - mean_x)
        misfit += mass[i] * left[i] * left[i]
    return slope, weight, misfit
