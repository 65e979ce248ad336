"""Distributed Gaussian estimators, which differ in how they deal with evidence that comes round a loop.

None can start cold. Each is handed the truth plus a smooth error of known size, is linearised there, and estimates
every stake's shift from that start. All stakes send once a round, with no limit on bytes.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit
from scipy.sparse import csr_array
from scipy.stats import f as f_distribution

from benchmarks.peers.common import Problem, Score, score_gaussians

SMOOTH_M = 1000.0  # the distance over which the starting error changes
_WAVES = 64
_MEMORY = 1e-4  # of the starting precision, kept so that a stake with one link still has a belief


class Linearised(NamedTuple):
    """A link says that `direction` times the receiver's shift less the sender's is `excess_m`."""

    start_error: np.ndarray
    direction: np.ndarray
    excess_m: np.ndarray
    fix_shift: np.ndarray


def smooth_error(xy: np.ndarray, sigma_m: float, rng: np.random.Generator) -> np.ndarray:
    """A random field with this standard deviation on each axis."""
    waves = np.cos(xy @ rng.normal(0, 1 / SMOOTH_M, (2, _WAVES)) + rng.uniform(0, 2 * np.pi, _WAVES))
    return waves @ rng.normal(0, sigma_m * np.sqrt(2 / _WAVES), (_WAVES, 2))


def linearise(problem: Problem, start_sigma_m: float, rng: np.random.Generator) -> Linearised:
    error = smooth_error(problem.xy, start_sigma_m, rng)
    start = problem.xy + error
    apart = start[problem.receiver] - start[problem.sender]
    distance_m = np.hypot(*apart.T)
    return Linearised(
        error, apart / distance_m[:, None], problem.range_m - distance_m, problem.fixes - start[problem.gps]
    )


def belief_propagation(
    problem: Problem, start_sigma_m: float, seed: int, rho: float = 1.0, particles: int = 0
) -> Iterator[Score]:
    """Loopy BP. With `rho` under 1 it is uniformly reweighted BP: each link's message counts `rho` times.

    With `particles`, the same update also runs in that many perturbed worlds, which all stakes share, and the region
    comes from their spread in place of BP's own covariance. These are aligned particles at their simplest.
    """
    rng = np.random.default_rng(seed)
    model = linearise(problem, start_sigma_m, rng)
    excess_m, fix_shift, shift = _worlds(problem, model, start_sigma_m, particles, np.random.default_rng([seed, 1]))
    count, links, u = len(problem.xy), np.arange(len(problem.sender)), model.direction
    gather = csr_array((np.ones(len(links)), (problem.receiver, links)), (count, len(links)))
    covariance = np.tile(start_sigma_m**2 * np.eye(2), (count, 1, 1))
    precision, information = np.zeros(len(links)), np.zeros(excess_m.shape)  # of the last message heard on each link
    stiffness, memory = 1 / (rho * problem.sigma_m**2), _MEMORY / start_sigma_m**2
    while True:
        own = 1 / np.einsum("li,lij,lj->l", u, covariance[problem.sender], u)
        along = np.einsum("li,lik->lk", u, shift[problem.sender])
        # The sender's belief without the receiver's own message, which points the other way. Under reweighting
        # that can leave less than nothing, and the mean is then kept while the precision is held at a floor.
        without = np.maximum(own - precision[problem.reverse], 0.05 * own)
        taken = (own - without) / np.maximum(precision[problem.reverse], 1e-300)
        mean = (own[:, None] * along + taken[:, None] * information[problem.reverse]) / without[:, None]
        heard = problem.arrivals(rng)
        precision[heard] = (without * stiffness / (without + stiffness))[heard]
        information[heard] = (precision[:, None] * (mean + excess_m))[heard]

        outer = rho * precision[:, None] * (u[:, :, None] * u[:, None, :]).reshape(-1, 4)
        total = (gather @ outer).reshape(-1, 2, 2) + memory * np.eye(2)
        pull = np.stack([gather @ (rho * u[:, [axis]] * information) for axis in (0, 1)], axis=1) + memory * shift
        total[problem.gps] += np.eye(2) / problem.gps_sigma_m**2
        pull[problem.gps] += fix_shift / problem.gps_sigma_m**2
        covariance = np.linalg.inv(total)
        shift = covariance @ pull
        yield _score(model, shift, covariance)


def _worlds(
    problem: Problem, model: Linearised, start_sigma_m: float, particles: int, rng: np.random.Generator
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Ranges, fixes and starting shifts, with a last axis: the world as measured, then the perturbed ones."""
    perturbed = np.arange(particles + 1) > 0
    noise = rng.normal(size=(len(problem.sender), particles + 1))
    error_m = problem.sigma_m[:, None] * (noise + noise[problem.reverse]) / np.sqrt(2)
    error_m += rng.normal(0, problem.offset_sigma_m, particles + 1)
    error_m += problem.range_m[:, None] * rng.normal(0, problem.scale_sigma, particles + 1)
    fix_error = rng.normal(0, problem.gps_sigma_m, (len(problem.gps), 2, particles + 1))
    start = np.stack([smooth_error(problem.xy, start_sigma_m, rng) for _ in perturbed], axis=-1)
    return (
        model.excess_m[:, None] + perturbed * error_m,
        model.fix_shift[:, :, None] + perturbed * fix_error,
        perturbed * start,
    )


def _score(model: Linearised, shift: np.ndarray, covariance: np.ndarray) -> Score:
    miss, particles = model.start_error + shift[:, :, 0], shift.shape[2] - 1
    if not particles:
        return score_gaussians(miss, covariance)
    spread = shift[:, :, 1:] - shift[:, :, :1]
    level = 2 * particles / (particles - 1) * f_distribution.ppf(0.95, 2, particles - 1)  # Hotelling's T squared
    return score_gaussians(miss, spread @ spread.transpose(0, 2, 1) / particles, level)


def covariance_intersection(problem: Problem, start_sigma_m: float, seed: int) -> Iterator[Score]:
    """Each message heard is fused with the stake's own belief, at the weight that leaves the smallest ellipse."""
    rng = np.random.default_rng(seed)
    model = linearise(problem, start_sigma_m, rng)
    shift = np.zeros_like(problem.xy)
    covariance = np.tile(start_sigma_m**2 * np.eye(2), (len(shift), 1, 1))
    variance = 1 / (start_sigma_m**-2 + problem.gps_sigma_m**-2)
    shift[problem.gps] = model.fix_shift * variance / problem.gps_sigma_m**2
    covariance[problem.gps] = variance * np.eye(2)
    while True:
        heard = problem.arrivals(rng)
        u, sender = model.direction[heard], problem.sender[heard]
        said_m = (u * shift[sender]).sum(axis=1) + model.excess_m[heard]
        said_variance = np.einsum("li,lij,lj->l", u, covariance[sender], u) + problem.sigma_m[heard] ** 2
        _intersect(shift, covariance, problem.receiver[heard], u, said_m, said_variance)
        yield score_gaussians(model.start_error + shift, covariance)


@njit(cache=True)
def _intersect(shift, covariance, receiver, direction, said_m, said_variance):
    for link, stake in enumerate(receiver):
        u = direction[link]
        leaning = covariance[stake] @ u
        ratio = (u @ leaning) / said_variance[link]
        if ratio > 2:  # otherwise the smallest determinant comes from ignoring the message
            omega = ratio / (2 * (ratio - 1))
            gain = leaning / (u @ leaning + omega * said_variance[link] / (1 - omega))
            shift[stake] += gain * (said_m[link] - u @ shift[stake])
            covariance[stake] = (covariance[stake] - np.outer(gain, leaning)) / omega
