"""Strain rates from the links' lengths, whose fixed biases drop out. Places give only the links' directions.

Each square of ice gets the even strain that best explains the links whose middles lie in it, as in a strain net.
See journal/survey/intervals-for-the-client.md.
"""

from typing import NamedTuple

import numpy as np

from icestake.field.links.histories import Histories
from icestake.field.links.rates import Ranging
from icestake.stake.ports import DAY_S

YEAR_DAYS = 365.25
_CHUNK = 20_000  # links
_JUMP_SIGMAS = 4.0
_PACE = 1.5  # by so many times its mean rate a link may change its pace, as in a speed-up
_END_SHARE = 0.1  # of a link's results give its length at either end of the span
_LEAST_SHARE = 0.5  # of the span, that a link must have been read over
_LEAST_LINKS = 6
_SHORTEST_M, _ASKEW_M = 10.0, 15.0  # a shorter link has no direction, nor one whose places are so far off its length
_MOST_LEVERAGE = 30.0  # links that lie nearly one way leave the strain across them free
_PACE_ERROR = 0.04  # of a rate: the surface slopes, and the links do not cover the very same days


class Strain(NamedTuple):
    """A row for each square. Rates are per year and positive in extension; each has its low and high end beside it."""

    corner: np.ndarray  # the south-western, where that ice was in the middle of the span
    side_m: float  # of x and y
    first: np.ndarray  # the greater principal rate
    second: np.ndarray
    bearing_deg: np.ndarray  # of the first, clockwise from grid north
    bearing_error_deg: np.ndarray
    links: np.ndarray  # as rows of the histories
    square: np.ndarray  # of each of those


def strain_rates(ranging: Ranging, from_s: float, to_s: float, xy: np.ndarray, side_m: float, scale: float) -> Strain:
    """The mean over the span. `xy` has every stake's place in its middle, with `scale` metres for one on the ground."""
    links = ranging.links
    chunks = np.array_split(np.arange(len(links)), len(links) // _CHUNK + 1)
    fits = [_mean_rates(links.take(rows).until(to_s), ranging.sigma_m, from_s) for rows in chunks]
    m_per_day, sigma, length_m, days = np.hstack(fits)
    way = (xy[links.b] - xy[links.a]) / scale
    apart_m = np.hypot(*way.T)
    is_used = (days >= _LEAST_SHARE * (to_s - from_s) / DAY_S) & (apart_m > _SHORTEST_M)
    rows = np.flatnonzero(is_used & (np.abs(apart_m - length_m) < _ASKEW_M))
    corner, square = np.unique((xy[links.a[rows]] + xy[links.b[rows]]) / 2 // side_m, axis=0, return_inverse=True)
    turn, square = 2 * np.arctan2(way[rows, 1], way[rows, 0]), square.ravel()
    terms = apart_m[rows, None] * np.column_stack([np.ones(len(rows)), np.cos(turn), np.sin(turn)])
    fit, covariance, is_held = _fitted(terms, m_per_day[rows], sigma[rows], square, len(corner))
    first, second, bearing, error = _principal(YEAR_DAYS * fit[is_held], YEAR_DAYS**2 * covariance[is_held])
    own = is_held[square]
    return Strain(
        side_m * corner[is_held],
        side_m,
        first,
        second,
        bearing,
        error,
        rows[own],
        (np.cumsum(is_held) - 1)[square[own]],
    )


def _mean_rates(links: Histories, sigma_m: float, from_s: float) -> np.ndarray:
    """As rows: each link's mean rate, its standard error, its mean length, and the days that it was read over.

    The rate is the sum of the steps from reading to reading, but for the jumps of a replanting. A fitted line would
    weigh the middle of the span most, and miss the mean if the ice sped up.
    """
    links = links.without(links.t_s < from_s)
    count, sizes = len(links), np.diff(links.offsets)
    owner, results = np.repeat(np.arange(count), sizes), links.results.astype(float)
    own, is_step = owner[1:], np.diff(owner) == 0
    step_m, days = np.diff(links.range_m), np.diff(links.t_s) / DAY_S
    noise_m, total = sigma_m * np.sqrt(1 / results[1:] + 1 / results[:-1]), np.bincount(owner, results, count)
    with np.errstate(invalid="ignore", divide="ignore"):
        is_kept = is_step
        for _ in range(3):
            rate = np.bincount(own, step_m * is_kept, count) / np.bincount(own, days * is_kept, count)
            expected_m = np.nan_to_num(rate, posinf=0, neginf=0)[own] * days
            is_kept = is_step & (np.abs(step_m - expected_m) <= _JUMP_SIGMAS * noise_m + _PACE * np.abs(expected_m))
        # Steps count less near the ends of a run of them, which averages the readings there.
        run = np.append(0, np.cumsum(~is_kept))[: len(owner)]
        whole = np.bincount(run, results)
        before = (np.cumsum(results) - (np.cumsum(whole) - whole)[run])[:-1]
        weight = np.minimum(np.minimum(before, whole[run[:-1]] - before), _END_SHARE * total[own]) * is_kept
        span = np.bincount(own, weight * days, count)
        shares = np.diff(weight, prepend=0, append=0)[: len(owner)]
        sigma = sigma_m * np.sqrt(np.bincount(owner, shares**2 / results, count)) / span
        length_m = np.bincount(owner, results * links.range_m, count) / total
        read_days = np.bincount(own, days * is_kept, count)
        return np.array([np.bincount(own, weight * step_m, count) / span, sigma, length_m, read_days])


def _fitted(
    terms: np.ndarray, values: np.ndarray, sigma: np.ndarray, group: np.ndarray, count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Least squares in each group, with errors as large as its links' scatter; and whether its links hold it."""

    def summed(rows: np.ndarray) -> np.ndarray:
        np.add.at(sums := np.zeros((count, *rows.shape[1:])), group, rows)
        return sums

    sizes, extra = np.bincount(group, minlength=count), np.zeros(count)
    for _ in range(3):
        weight = 1 / (sigma**2 + extra[group])
        normal = summed(weight[:, None, None] * terms[:, :, None] * terms[:, None])
        covariance = np.linalg.pinv(normal)
        fit = (covariance @ summed((weight * values)[:, None] * terms)[..., None])[..., 0]
        squares = (values - (terms * fit[group]).sum(axis=1)) ** 2
        extra = np.maximum(summed(squares) / np.maximum(sizes - 3, 1) - summed(sigma**2) / sizes, 0)
    least, _, most = np.linalg.eigvalsh(normal).T
    return fit, covariance, (sizes >= _LEAST_LINKS) & (most < _MOST_LEVERAGE * least)


def _principal(fit: np.ndarray, covariance: np.ndarray) -> tuple[np.ndarray, ...]:
    """From the mean rate, and the two parts of the shear. Noise alone gives some shear, which is taken off."""
    mean, shear, turn = fit[:, 0], np.hypot(fit[:, 1], fit[:, 2]), np.arctan2(fit[:, 2], fit[:, 1])

    def variance(*way: np.ndarray | float) -> np.ndarray:
        ways = np.column_stack(np.broadcast_arrays(*way))
        return np.einsum("ni,nij,nj->n", ways, covariance, ways)

    aside = variance(0, -np.sin(turn), np.cos(turn))
    rates = []
    for sign in 1, -1:
        rate = mean + sign * np.sqrt(np.maximum(shear**2 - aside, 0))
        half = 1.96 * np.sqrt(variance(1, sign * np.cos(turn), sign * np.sin(turn)) + (_PACE_ERROR * rate) ** 2)
        rates.append(rate[:, None] + np.outer(half, (0, -1, 1)))
    sine = 1.96 * np.sqrt(aside) / np.maximum(shear, 1e-12)
    error_deg = np.where(sine < 1, np.hypot(np.degrees(np.arcsin(np.minimum(sine, 1))) / 2, 2.0), 90.0)
    return *rates, (90 - np.degrees(turn) / 2) % 180, error_deg
