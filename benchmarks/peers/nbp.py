"""Textbook nonparametric belief propagation (Ihler, Fisher, Moses and Willsky, 2005), from cold, with no byte limit.

A message is the sender's particles, reweighted to take out the receiver's own message, each spread into a ring at the
measured range. A stake draws proposals from the rings and from its last belief, weighs them by the product of the
messages over the density that they were drawn from, and resamples. Kernels are Student's t with 7 degrees of freedom,
which needs no exponential.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit, prange

from benchmarks.peers.common import Problem, Score, score

PROPOSALS_PER_PARTICLE = 3
LEAST_WIDTH_M = 0.2
_T7_PEAK = 0.385


class Clouds(NamedTuple):
    """Weighted particles with a kernel width, for each stake or each link. A width of 0 means none yet."""

    xy: np.ndarray  # (count, 2, particles)
    weight: np.ndarray
    width_m: np.ndarray

    @staticmethod
    def blank(count: int, particles: int) -> "Clouds":
        weight = np.full((count, particles), 1 / particles, np.float32)
        return Clouds(np.zeros((count, 2, particles), np.float32), weight, np.zeros(count))


def nbp(problem: Problem, seed: int, particles: int = 200, width_scale: float = 1.0) -> Iterator[Score]:
    """`width_scale` multiplies the kernel width of Silverman's rule."""
    rng = np.random.default_rng(seed)
    beliefs, heard = Clouds.blank(len(problem.xy), particles), Clouds.blank(len(problem.sender), particles)
    replies = heard.weight.copy()  # the receiver's particle weights without each link's message
    noise = rng.normal(0, problem.gps_sigma_m, (len(problem.gps), 2, particles))
    beliefs.xy[problem.gps], beliefs.width_m[problem.gps] = problem.fixes[:, :, None] + noise, LEAST_WIDTH_M
    free = np.setdiff1d(np.arange(len(problem.xy)), problem.gps)
    while True:
        links = np.flatnonzero(problem.arrivals(rng) & (beliefs.width_m[problem.sender] > 0))
        heard.xy[links], heard.width_m[links] = (
            beliefs.xy[problem.sender[links]],
            beliefs.width_m[problem.sender[links]],
        )
        heard.weight[links] = replies[problem.reverse[links]]
        seeds = rng.integers(2**32, size=len(problem.xy))
        _update(free, seeds, problem.starts, problem.range_m, problem.sigma_m, heard, beliefs, replies, width_scale)
        error_m, reach_m, covered = _judge(beliefs, problem.xy, rng.standard_normal((particles, 2)))
        yield score(error_m, reach_m, covered > 0)


@njit(cache=True, fastmath=True, error_model="numpy")
def _kernels(xy, weight, x, y, range_m, width_m):
    """The weighted sum of kernels, each 1 at `range_m` from its particle."""
    x, y, range_m, sharpness = np.float32(x), np.float32(y), np.float32(range_m), np.float32(1 / (7 * width_m**2))
    total = np.float32(0)
    for k in range(len(weight)):
        dx, dy = xy[0, k] - x, xy[1, k] - y
        off_m = np.sqrt(dx * dx + dy * dy) - range_m
        bell = np.float32(1) / (np.float32(1) + sharpness * off_m * off_m)
        total += weight[k] * (bell * bell) * (bell * bell)
    return total + 1e-30


@njit(cache=True, parallel=True, error_model="numpy")
def _update(free, seeds, starts, range_m, sigma_m, heard, beliefs, replies, width_scale):
    for place in prange(len(free)):
        stake = free[place]
        links = starts[stake] + np.flatnonzero(heard.width_m[starts[stake] : starts[stake + 1]])
        if len(links):
            np.random.seed(seeds[stake])
            _multiply(stake, links, range_m, sigma_m, heard, beliefs, replies, width_scale)


@njit(cache=True, error_model="numpy")
def _multiply(stake, links, range_m, sigma_m, heard, beliefs, replies, width_scale):
    own, own_width_m = beliefs.xy[stake], beliefs.width_m[stake]
    particles = own.shape[1]
    kept = particles if own_width_m else 0
    each = -((kept - PROPOSALS_PER_PARTICLE * particles) // len(links))
    widths_m = np.hypot(heard.width_m[links], sigma_m[links])
    points = np.empty(kept + each * len(links), np.complex128)
    for k in range(kept):
        jitter = complex(np.random.randn(), np.random.randn()) / np.sqrt(np.random.chisquare(6) / 7)
        points[k] = complex(own[0, k], own[1, k]) + own_width_m * jitter
    for n, link in enumerate(links):
        for m, k in enumerate(_resample(heard.weight[link], each)):
            radius_m = range_m[link] + widths_m[n] * np.random.standard_t(7)
            centre = complex(heard.xy[link, 0, k], heard.xy[link, 1, k])
            points[kept + n * each + m] = centre + radius_m * np.exp(2j * np.pi * np.random.random())

    messages, log_weight = np.empty((len(links), len(points))), np.empty(len(points))
    for m, point in enumerate(points):
        density = 0.0
        if kept:
            near = _kernels(own, beliefs.weight[stake], point.real, point.imag, 0.0, own_width_m)
            density = kept * near * 3 / (7 * np.pi * own_width_m**2)
        for n, link in enumerate(links):
            ring = _kernels(heard.xy[link], heard.weight[link], point.real, point.imag, range_m[link], widths_m[n])
            messages[n, m] = ring
            density += each * ring * _T7_PEAK / (widths_m[n] * 2 * np.pi * max(range_m[link], widths_m[n]))
        log_weight[m] = np.log(messages[:, m]).sum() - np.log(density)

    chosen = _resample(np.exp(log_weight - log_weight.max()), particles)
    own[0], own[1] = points[chosen].real, points[chosen].imag
    spread_m = np.sqrt((points[chosen].real.var() + points[chosen].imag.var()) / 2)
    beliefs.width_m[stake] = max(width_scale * spread_m * particles ** (-1 / 6), LEAST_WIDTH_M)
    for n, link in enumerate(links):
        without = 1 / messages[n][chosen]
        replies[link] = np.maximum(without / without.sum(), 1e-8)


@njit(cache=True)
def _resample(weight, count):
    edges = np.cumsum(weight.astype(np.float64))
    return np.searchsorted(edges, (np.arange(count) + np.random.random()) * (edges[-1] / count * (1 - 1e-12)))


@njit(cache=True, parallel=True, error_model="numpy")
def _judge(beliefs, truth, jitter):
    """Error, reach and coverage of the densest 95% of each belief, about its densest particle.

    A stake with no belief yet is covered, with infinite error and reach.
    """
    error_m, reach_m, covered = np.full(len(truth), np.inf), np.full(len(truth), np.inf), np.ones(len(truth))
    for stake in prange(len(truth)):
        xy, weight, width_m = beliefs.xy[stake], beliefs.weight[stake], beliefs.width_m[stake]
        if width_m:
            # A kernel of this shape has the variance of a Gaussian 1.32 times as wide.
            x, y = xy[0] + 1.32 * width_m * jitter[:, 0], xy[1] + 1.32 * width_m * jitter[:, 1]
            density = np.array([_kernels(xy, weight, x[k], y[k], 0.0, width_m) for k in range(len(x))])
            level, top = np.quantile(density, 0.05), density.argmax()
            error_m[stake] = np.hypot(x[top] - truth[stake, 0], y[top] - truth[stake, 1])
            reach_m[stake] = np.hypot(x - x[top], y - y[top])[density >= level].max()
            covered[stake] = _kernels(xy, weight, truth[stake, 0], truth[stake, 1], 0.0, width_m) >= level
    return error_m, reach_m, covered
