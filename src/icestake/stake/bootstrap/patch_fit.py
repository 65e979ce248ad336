"""Least squares for a patch's points, given each link's weight, and for laying one set of points on another."""

import numpy as np

from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import length, norm2, unit
from icestake.stake.core.jit import inner
from icestake.stake.core.linalg import factor, substitute


@inner
def normal_equations(z: Points, ranges: Floats, weights: Floats, soft_m: float, play: float) -> tuple[Floats, Floats]:
    """The factored normal matrix and the gradient. Residuals beyond `soft_m` pull no harder (Huber)."""
    n = len(z)
    normal, pull = np.zeros((2 * n, 2 * n)), np.zeros(2 * n)
    for i in range(n):
        normal[2 * i, 2 * i] += play
        normal[2 * i + 1, 2 * i + 1] += play
        for j in range(i):
            if weights[i, j] > 0:
                u = unit(z[i] - z[j])
                residual = ranges[i, j] - length(z[i] - z[j])
                weight = weights[i, j] * min(1.0, soft_m / (abs(residual) + 1e-9))
                axes = (u.real, u.imag)
                for p in range(2):
                    pull[2 * i + p] += weight * residual * axes[p]
                    pull[2 * j + p] -= weight * residual * axes[p]
                    for q in range(2):
                        stiffness = weight * axes[p] * axes[q]
                        normal[2 * i + p, 2 * i + q] += stiffness
                        normal[2 * j + p, 2 * j + q] += stiffness
                        normal[2 * i + p, 2 * j + q] -= stiffness
    factor(normal)
    return normal, pull


@inner
def converge(z: Points, ranges: Floats, weights: Floats, soft_m: float, play: float) -> tuple[Floats, Floats]:
    """Gauss-Newton in place. Returns the factored normal matrix at `z`, and the last step, which is not yet taken."""
    for left in range(9, -1, -1):
        normal, step = normal_equations(z, ranges, weights, soft_m, play)
        substitute(normal, step)
        longest = 0.0
        for value in step:
            longest = max(longest, abs(value))
        if longest < 0.8 or not left:
            break
        take_step(z, step)
    return normal, step


@inner
def take_step(z: Points, step: Floats) -> float:
    """Returns the furthest that a point has moved."""
    longest = 0.0
    for i in range(len(z)):
        move = complex(step[2 * i], step[2 * i + 1])
        z[i], longest = z[i] + move, max(longest, length(move))
    return longest


@inner
def redundancy_of(z: Points, cov: Floats, i: int, j: int, weight: float) -> float:
    """The share of a link's error that shows in its residual."""
    u = unit(z[i] - z[j])
    axes, leverage = (u.real, u.imag), 0.0
    for p in range(2):
        for q in range(2):
            apart = cov[2 * i + p, 2 * i + q] + cov[2 * j + p, 2 * j + q] - 2 * cov[2 * i + p, 2 * j + q]
            leverage += axes[p] * axes[q] * apart
    return max(1.0 - weight * leverage, 0.01)


@inner
def procrustes(
    source: Points, target: Points, weights: Floats, flip: bool
) -> tuple[complex, complex, complex, float, int, float]:
    """The weighted rigid fit: rotation, shift, pivot, chi-square, and the worst point with its share of that."""
    total, source_centre, pivot, turn = 1e-12, 0.0j, 0.0j, 0.0j
    for i in range(len(weights)):
        total += weights[i]
        source_centre += weights[i] * source[i]
        pivot += weights[i] * target[i]
    source_centre, pivot = source_centre * (1.0 / total), pivot * (1.0 / total)
    for i in range(len(weights)):
        arm = source[i] - source_centre
        turn += weights[i] * (target[i] - pivot) * (arm if flip else arm.conjugate())
    rotation = unit(turn)
    shift = pivot - rotation * (source_centre.conjugate() if flip else source_centre)
    misfit, worst, worst_misfit = 0.0, 0, 0.0
    for i in range(len(weights)):
        miss = weights[i] * norm2(rotation * (source[i].conjugate() if flip else source[i]) + shift - target[i])
        misfit += miss
        if miss > worst_misfit:
            worst, worst_misfit = i, miss
    return rotation, shift, pivot, misfit, worst, worst_misfit
