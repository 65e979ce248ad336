"""How the two sides of a neck lie to each other, from all the ranges that cross it.

A stake on the neck holds the range lists of the stakes on both sides. Those stakes are free. The ones beyond them are
held where the patches have them, and the near side moves as one body. Few links check each other here, so the answer
is averaged over which of them are NLOS, by collapsed Gibbs sampling, and rival culprits loosen the hinge. It is also
averaged over how straight the neck is: on a straight one, the bends that the ranges show are errors that can be undone.
"""

import cmath
import math

import numpy as np
from numpy.typing import NDArray

from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bootstrap.patch_graph import gather
from icestake.stake.bootstrap.pose import HANDS, Pose, handed
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import dot, length, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.linalg import factor, invert, substitute
from icestake.stake.model import MIN_LINK_SIGMA_M, Model

MOST_STAKES = 48
LEAST_HELD = 2  # on each side
STEPS = 5
DAMPING, FREE = 0.04, 1e-3  # the weight that keeps a free stake where it is: while stepping, and in the answer
SOFT = 3.0  # standard deviations beyond which a range loses weight while stepping
TOO_SHORT, TOO_LONG = -6.0, 60.0  # standard deviations: a wild reading, or a misplaced stake
CHAINS, COOLING, SWEEPS = 8, 8, 12  # each chain starts hot and from no NLOS path, so it may blame another link
HEAT = 1.5  # a factor for each sweep of cooling that is left
BENDS_M = (0.05, 0.3, 1.0, 3.0)  # how far a neck's stakes may stand off its line, each as likely as the others
MISFIT = 4.0  # chi-square for each degree of freedom, beyond which a patch must be folded
# One obstacle can block many links alike. Most of their excess then turns the hinge, and the rest is lost among the
# sound links. So a chi-square beyond chance is put down to the hinge, as if it had only these degrees of freedom.
HINGE_FREEDOM = 6.0
_MODULUS = 2**31 - 1

Flags = NDArray[np.bool_]
Places = dict[int, tuple[complex, float]]  # by tag, each with its variance


def overlay(patches: list[Patch]) -> Places:
    """Patches in one frame as one. They rest on the same ranges, so a place is no firmer than in the best of them."""
    seen: dict[int, list[tuple[complex, float]]] = {}
    for patch in patches:
        for tag, point, variance in zip(*(column.tolist() for column in patch), strict=True):
            seen.setdefault(tag, []).append((point, variance))
    return {
        tag: (sum(z / v**2 for z, v in views) / sum(v**-2 for _, v in views), min(v for _, v in views))
        for tag, views in seen.items()
    }


def solve_hinge(guess: Pose, near: Places, far: Places, lists: bytes, readings: float, model: Model) -> Pose | None:
    """Sharpens a pose of the near side's frame in the far side's. None if the lists do not tie the two together.

    A listed range is the mean of this many `readings`.
    """
    tags, ranges, listed = _read(np.frombuffer(lists, np.uint16), model.range_unit_m)
    rows = [i for i, tag in enumerate(tags.tolist()) if tag in near or tag in far]
    tags, ranges = tags[rows].tolist(), ranges[np.ix_(rows, rows)]
    shared = np.array([tag in near and tag in far for tag in tags], np.bool_)
    free = shared | (listed[rows] > 0)
    carried = ~free & [tag in near for tag in tags]
    if min(carried.sum(), (~free & ~carried).sum()) < LEAST_HELD:
        return None
    holds = np.where(free, 0.0, [1.0 / (far.get(tag) or near[tag])[1] for tag in tags])
    sigma_m = math.hypot(model.sheet.ranging.link_bias_sigma_m, model.sheet.ranging.sigma_m / math.sqrt(readings))
    noise = max(sigma_m, MIN_LINK_SIGMA_M), model.nlos_share, model.nlos_mean_m
    poses, neck = [], np.flatnonzero(shared)
    for hand in HANDS:
        points = np.array([_start(guess, hand, near.get(tag), far.get(tag)) for tag in tags]) - guess.places[hand]
        mean, covariance, along_m, misfit, worse = _settle(points, holds, carried, neck, ranges, noise)
        body, covariance = _straighten(mean, covariance * worse, along_m)
        if not (misfit < MISFIT and np.isfinite(covariance).all()):
            return None
        poses.append(_moved(guess, hand, body, covariance)._replace(misfit=worse))
    pivot = sum(pose.pivot for pose in poses) / len(poses)
    return guess._replace(
        pivot=pivot,
        places=tuple(poses[hand].in_world(hand, pivot) for hand in HANDS),
        headings=tuple(poses[hand].headings[hand] for hand in HANDS),
        shift_m2=max(pose.variance_at(pivot) for pose in poses),
        turn_rad2=sum(pose.turn_rad2 for pose in poses) / len(poses),
        misfit=max(pose.misfit for pose in poses),
    )


def _start(guess: Pose, hand: int, near: tuple[complex, float] | None, far: tuple[complex, float] | None) -> complex:
    views = ([far] if far else []) + ([(guess.in_world(hand, near[0]), near[1])] if near else [])
    return sum(z / v for z, v in views) / sum(1.0 / v for _, v in views)


def _moved(guess: Pose, hand: int, body: Floats, covariance: Floats) -> Pose:
    """The guess after one hand's shift and turn, about the point whose error does not depend on the turn."""
    turn_rad2, shared = float(covariance[2, 2]), covariance[2, :2]
    (xx, xy), (_, yy) = (covariance[:2, :2] - np.outer(shared, shared) / turn_rad2).tolist()
    arm, heading = 1j * complex(*shared) / turn_rad2, guess.headings[hand] * cmath.rect(1.0, body[2])
    return guess._replace(
        pivot=guess.pivot + handed(hand, arm / heading),
        places=(guess.places[hand] + complex(*body[:2]) + arm,) * len(HANDS),
        headings=(heading,) * len(HANDS),
        shift_m2=0.5 * (xx + yy) + math.hypot(0.5 * (xx - yy), xy),
        turn_rad2=turn_rad2,
    )


@kernel
def _read(words: NDArray[np.uint16], unit_m: float) -> tuple[Ints, Floats, Ints]:
    return gather(words, unit_m, MOST_STAKES, 1)[:3]


@inner
def _equations(
    z: Points, start: Points, body: Floats, holds: Floats, carried: Flags, ranges: Floats
) -> tuple[Ints, Floats, Floats]:
    """Sparse rows, as their columns, values and misses: two for each stake's hold, then one for each link."""
    n, row = len(z), 2 * len(z)
    size = row + np.count_nonzero(ranges) // 2
    columns, values, misses = np.zeros((size, 4), np.int64), np.zeros((size, 4)), np.zeros(size)
    for i in range(n):
        arm = start[i] * complex(math.cos(body[2]), math.sin(body[2]))
        miss = (arm + complex(body[0], body[1]) if carried[i] else start[i] if holds[i] else z[i]) - z[i]
        for axis, off_m, lever_m in ((0, miss.real, arm.imag), (1, miss.imag, -arm.real)):
            at = 2 * i + axis
            columns[at, 0], columns[at, 1], columns[at, 2], misses[at] = at, 2 * n + axis, 2 * n + 2, off_m
            values[at, 0], values[at, 1], values[at, 2] = 1.0, -1.0 * carried[i], lever_m * carried[i]
        for j in range(i):
            if ranges[i, j] > 0:
                u, misses[row] = unit(z[i] - z[j]), ranges[i, j] - length(z[i] - z[j])
                for axis, part in ((0, u.real), (1, u.imag)):
                    columns[row, axis], columns[row, 2 + axis] = 2 * i + axis, 2 * j + axis
                    values[row, axis], values[row, 2 + axis] = part, -part
                row += 1
    return columns, values, misses


@inner
def _weights(misses: Floats, holds: Floats, sigma_m: float, last: bool) -> Floats:
    weights = np.zeros(len(misses))
    for row in range(len(misses)):
        score = misses[row] / sigma_m
        if row < 2 * len(holds):
            weights[row] = max(holds[row // 2], FREE if last else DAMPING)
        elif last:
            weights[row] = (TOO_SHORT < score < TOO_LONG) / sigma_m**2
        else:
            weights[row] = 1.0 / (sigma_m**2 * max((score / SOFT) ** 2, 1.0))
    return weights


@inner
def _least_squares(columns: Ints, values: Floats, misses: Floats, weights: Floats, size: int) -> tuple[Floats, Floats]:
    """The factored normal matrix, and the step."""
    normal, step = np.zeros((size, size)), np.zeros(size)
    for p in range(size):
        normal[p, p] = 1e-6
    for row in range(len(misses)):
        for p in range(4):
            step[columns[row, p]] += weights[row] * values[row, p] * misses[row]
            for q in range(4):
                normal[columns[row, p], columns[row, q]] += weights[row] * values[row, p] * values[row, q]
    factor(normal)
    substitute(normal, step)
    return normal, step


@inner
def _along(columns: Ints, values: Floats, row: int, x: Floats) -> float:
    total = 0.0
    for p in range(4):
        total += values[row, p] * x[columns[row, p]]
    return total


@inner
def _lever(columns: Ints, values: Floats, row: int, inverse: Floats) -> Floats:
    """How every unknown moves for a unit pull on one row."""
    out = np.zeros(len(inverse))
    for p in range(len(out)):
        out[p] = _along(columns, values, row, inverse[p])
    return out


@inner
def _draw_excess(precision: float, pull: float, share: float, mean_m: float, chance: float) -> float:
    """A link's extra path, given those of the others: the quantile `chance` of a spike at 0 and a cut Gaussian."""
    width_m, centre_m = math.sqrt(2.0 / precision), (pull - 1.0 / mean_m) / precision
    score = max(centre_m / width_m, -10.0)
    tail = math.erfc(-score)
    odds = share / (1.0 - share) * 0.5 * math.sqrt(math.pi) * width_m / mean_m * math.exp(min(score**2, 200.0)) * tail
    above = chance * (1.0 + odds) / odds
    if above >= 1.0:
        return 0.0
    low, high = 0.0, max(score, 0.0) + 4.0
    for _ in range(14):
        middle = 0.5 * (low + high)
        low, high = (middle, high) if math.erfc(middle - score) > above * tail else (low, middle)
    return width_m * low


@inner
def _sample(coupling: Floats, pulls: Floats, gains: Floats, share: float, mean_m: float) -> Floats:
    """Draws of the links' extra paths, as rows of what they take off each column of `gains`, then the chi-square."""
    count = gains.shape[1]
    out, state = np.zeros((CHAINS * SWEEPS, count + 1)), 1
    for chain in range(CHAINS):
        excess, left = np.zeros(len(pulls)), pulls.copy()
        for sweep in range(-COOLING, SWEEPS):
            heat = HEAT ** max(-sweep, 0)
            for turn in range(len(pulls)):
                link, state = (turn + chain * len(pulls) // CHAINS) % len(pulls), state * 48271 % _MODULUS
                precision = max(coupling[link, link], 0.01)
                pull = left[link] + precision * excess[link]
                change = _draw_excess(precision / heat, pull / heat, share, mean_m, state / _MODULUS) - excess[link]
                excess[link] += change
                for other in range(len(pulls) if change else 0):
                    left[other] -= coupling[link, other] * change
            for link in range(len(pulls) if sweep >= 0 else 0):
                for p in range(count + 1 if excess[link] else 0):
                    gain = gains[link, p] if p < count else pulls[link] + left[link]
                    out[chain * SWEEPS + sweep, p] += gain * excess[link]
    return out


@inner
def _probes(z: Points, body: Floats, neck: Ints) -> tuple[Ints, Floats, Floats, Floats]:
    """Sparse rows that read the body, and then how far each stake of the neck is off its line. Also what they read
    now, and how far each is along the line."""
    columns, values = np.zeros((3 + len(neck), 4), np.int64), np.zeros((3 + len(neck), 4))
    read, along_m, middle, skew = np.zeros(3 + len(neck)), np.zeros(len(neck)), 0.0j, 0.0j
    for p in range(3):
        columns[p, 0], values[p, 0], read[p] = 2 * len(z) + p, 1.0, body[p]
    for i in neck:
        middle += z[i] / len(neck)
    for i in neck:
        skew += (z[i] - middle) * (z[i] - middle)
    axis = cmath.sqrt(unit(skew))
    for at, i in enumerate(neck):
        along_m[at], read[3 + at] = dot(axis, z[i] - middle), dot(1j * axis, z[i] - middle)
        columns[3 + at, 0], columns[3 + at, 1] = 2 * i, 2 * i + 1
        values[3 + at, 0], values[3 + at, 1] = -axis.imag, axis.real
    return columns, values, read, along_m


@kernel
def _settle(
    start: Points, holds: Floats, carried: Flags, neck: Ints, ranges: Floats, noise: tuple[float, float, float]
) -> tuple[Floats, Floats, Floats, float, float]:
    """The mean and covariance of what `_probes` read, where the neck's stakes are along it, the chi-square for each
    degree of freedom, and the factor that the covariance needs for it. The body is the carried stakes' shift, and their
    turn about the origin."""
    z, body, first, (sigma_m, share, mean_m) = start.copy(), np.zeros(3), 2 * len(start), noise
    for left in range(STEPS - 1, -1, -1):
        columns, values, misses = _equations(z, start, body, holds, carried, ranges)
        weights = _weights(misses, holds, sigma_m, left == 0)
        normal, step = _least_squares(columns, values, misses, weights, first + 3)
        for i in range(len(z)):
            z[i] += complex(step[2 * i], step[2 * i + 1])
        for p in range(3):
            body[p] += step[first + p]
    probed, probes, mean, along_m = _probes(z, body, neck)
    inverse, links, chi, spare = invert(normal), len(misses) - first, 0.0, -3.0
    coupling, pulls, gains = np.zeros((links, links)), np.zeros(links), np.zeros((links, len(mean)))
    for row in range(len(misses)):
        miss = misses[row] - _along(columns, values, row, step)
        chi, spare = chi + weights[row] * miss**2, spare + (weights[row] > FREE) - (row < first)
        if row >= first:
            link, lever = row - first, _lever(columns, values, row, inverse)
            for other in range(links):
                own = 1.0 * (other == link) - weights[row] * _along(columns, values, first + other, lever)
                coupling[link, other] = weights[first + other] * own
            pulls[link] = weights[row] * miss
            for p in range(len(mean)):
                gains[link, p] = weights[row] * _along(probed, probes, p, lever)
    draws = _sample(coupling, pulls, gains, share, mean_m)
    taken, covariance = np.zeros(len(mean) + 1), np.zeros((len(mean), len(mean)))
    for draw in draws:
        for p in range(len(taken)):
            taken[p] += draw[p] / len(draws)
    for p in range(len(mean)):
        mean[p], lever = mean[p] - taken[p], _lever(probed, probes, p, inverse)
        for q in range(len(mean)):
            covariance[p, q] = _along(probed, probes, q, lever)
            for draw in draws:
                covariance[p, q] += (draw[p] - taken[p]) * (draw[q] - taken[q]) / len(draws)
    chi, spare = chi - taken[-1], max(spare, 0.0)
    misfit = (chi + 4.0) / (spare + 4.0)
    for row in range(first, len(misses)):  # no path is too short, so more likely than a wild reading, the hinge is off
        chi += TOO_SHORT**2 * (misses[row] <= TOO_SHORT * sigma_m)
    worse = max(1.0, misfit, 1.0 + (chi - spare - math.sqrt(2.0 * spare)) / HINGE_FREEDOM)
    return mean, covariance, along_m, misfit, worse


def _straighten(mean: Floats, covariance: Floats, along_m: Floats) -> tuple[Floats, Floats]:
    """The body and its covariance, averaged over the bends by how well each explains the neck's stakes."""
    any_line = 100.0 + 0.1 * np.outer(along_m, along_m)
    logs, bodies, covariances = zip(
        *(_given_zero(mean, covariance, any_line + bend_m**2 * np.eye(len(along_m))) for bend_m in BENDS_M), strict=True
    )
    weights = np.exp(np.array(logs) - max(logs))
    body = np.average(bodies, axis=0, weights=weights)
    spreads = [each + np.outer(other - body, other - body) for each, other in zip(covariances, bodies, strict=True)]
    return body, np.average(spreads, axis=0, weights=weights)


@kernel
def _given_zero(mean: Floats, covariance: Floats, noise: Floats) -> tuple[float, Floats, Floats]:
    """Observes that all but the first three unknowns are zero, with this noise, which it overwrites. Returns the log
    of the likelihood, and the mean and covariance of the three."""
    count, log, body, left = len(noise), 0.0, mean[:3].copy(), np.zeros((3, 3))
    for a in range(count):
        for b in range(count):
            noise[a, b] += covariance[3 + a, 3 + b]
    factor(noise)
    solved = mean[3:].copy()
    substitute(noise, solved)
    for a in range(count):
        log -= 0.5 * solved[a] * mean[3 + a] + math.log(noise[a, a])
    for p in range(3):
        gain = covariance[p, 3:].copy()
        substitute(noise, gain)
        for q in range(3):
            left[p, q] = covariance[p, q]
            for a in range(count):
                left[p, q] -= gain[a] * covariance[q, 3 + a]
        for a in range(count):
            body[p] -= gain[a] * mean[3 + a]
    return log, body, left
