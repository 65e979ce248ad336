"""Other layouts that fit a patch's ranges about as well as the first, or better.

Least squares finds the layout nearest to its start. Where a part hangs on a few stakes near a line, one NLOS path can
make the wrong side fit, or have a sound link blamed. So such parts are mirrored and such links restored, and each
layout that results is weighed by its posterior probability. The best stands, and its variances hold the others.
"""

import math

import numpy as np

from icestake.stake.bootstrap.odds import DECISIVE, rival_share
from icestake.stake.bootstrap.patch_fit import normal_equations, procrustes, redundancy_of, take_step
from icestake.stake.bootstrap.patch_graph import reachable
from icestake.stake.bootstrap.patch_scatter import scatter, scattered_count
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import length, norm2, unit
from icestake.stake.core.jit import inner
from icestake.stake.core.linalg import substitute
from icestake.stake.core.range_model import LIAR_LOG, RADIO_LOG, range_likelihood

BANDS = (0.05, 0.1, 0.2)  # of earshot: stakes this near a line may be all that a part hangs on
ROUGH_M2 = 4.0  # what a link may miss by, squared, before the layout around it has given way
PROMISING = 9.0  # a mirrored part that costs this much more, even so, is not tried
SILENCE = 6.0  # the cost of two stakes in earshot that have no link
MOST_MIRRORED, MOST_RESTORED, MOST_PASSES = 5, 3, 3
BLURS_M2 = (4.0, 0.6, 0.0)  # added to each link's variance, in the stages of a fit ...
MOST_STEPS, SETTLED_M = 12, 0.8  # ... each of which ends with so short a step
ALIKE = 0.35  # of their move: mirrored layouts this near each other lead to the same fit
MOST_PARTS = 509
OUTER = 4.0  # of cost: a part with none of the stake's peers matters less
DISTINCT_M = 3.0  # a layout with no point this far from another's is the same one
BETTER = 1.0  # by this much cost a layout must win
TEMPER = 0.7  # of the costs

Noise = tuple[float, float, float, float, float]  # a link's deviation, the NLOS share and mean, earshot, and the play


@inner
def _link_cost(residual_m: float, variance: float, noise: Noise) -> tuple[float, float]:
    """The negative log-likelihood, and the probability that the link is clear. No path makes a range too short."""
    clear, nlos = range_likelihood(residual_m, variance, noise[1], noise[2])
    total = clear + nlos + math.exp(LIAR_LOG - 3.0)
    return -math.log(total), clear / total if residual_m > 0 else min(
        3.0 * math.sqrt(variance) / (1e-9 - residual_m), 1.0
    )


@inner
def _pair_cost(apart: complex, range_m: float, is_stranger: int, variance: float, noise: Noise) -> float:
    if range_m > 0:
        return _link_cost(range_m - length(apart), variance, noise)[0]
    return SILENCE * (is_stranger and norm2(apart) < noise[3] ** 2)


@inner
def _settle(z: Points, ranges: Floats, strangers: Ints, noise: Noise, first: int, held: int) -> float:
    """Fits a layout in place from stage `first` on, with the link `held` taken as clear. Returns its cost."""
    n, variance, cost = len(z), noise[0] ** 2, 0.0
    weights = np.zeros((n, n))
    stage = first
    for _ in range(MOST_STEPS):
        for i in range(n):
            for j in range(i):
                if ranges[i, j] > 0:
                    clear = _link_cost(ranges[i, j] - length(z[i] - z[j]), variance + BLURS_M2[stage], noise)[1]
                    weights[i, j] = (1.0 if i * n + j == held else clear) / variance
        normal, step = normal_equations(z, ranges, weights, math.inf, noise[4])
        substitute(normal, step)
        stage += take_step(z, step) < SETTLED_M
        if stage == len(BLURS_M2):
            break
    for i in range(n):
        cost += math.log(normal[2 * i, 2 * i] * normal[2 * i + 1, 2 * i + 1])  # a loose fit is more likely to be met
        for j in range(i):
            cost += _pair_cost(z[i] - z[j], ranges[i, j], strangers[i] >> j & 1, variance, noise)
    return cost


@inner
def _mirrored(z: Points, part: int, at: complex, mirror: complex, out: Points) -> None:
    for i in range(len(z)):
        out[i] = at + mirror * (z[i] - at).conjugate() if part >> i & 1 else z[i]


@inner
def _mirror_cost(
    z: Points, image: Points, part: int, ranges: Floats, strangers: Ints, noise: Noise
) -> tuple[float, float]:
    """Roughly what it costs to mirror a part, and the most that this changes a distance."""
    cost, most_m, variance = 0.0, 0.0, noise[0] ** 2 + ROUGH_M2
    for i in range(len(z)):
        if part >> i & 1:
            for j in range(len(z)):
                if not part >> j & 1:
                    pair, before, after = (ranges[i, j], strangers[i] >> j & 1), z[i] - z[j], image[i] - z[j]
                    cost += _pair_cost(after, *pair, variance, noise) - _pair_cost(before, *pair, variance, noise)
                    most_m = max(most_m, abs(length(after) - length(before)))
            if cost > 2.0 * PROMISING:
                break
    return cost, most_m


@inner
def _axis(z: Points, links: Ints, part: int) -> tuple[complex, complex]:
    """The line through the stakes that a part hangs on: a point of it, and the square of its direction."""
    ends, count, centre, skew = 0, 1e-9, 0.0j, 0.0j
    for i in range(len(z)):
        ends |= links[i] & -(part >> i & 1)
    for i in range(len(z)):
        if (ends & ~part) >> i & 1:
            count, centre, skew = count + 1, centre + z[i], skew + z[i] * z[i]
    centre *= 1.0 / count
    return centre, unit(skew - count * centre * centre)


@inner
def _note(parts: Ints, part: int) -> None:
    """Adds a part to a hash table. One that finds its places taken is left out."""
    for probe in range(4):
        at = (part + probe) % len(parts)
        if parts[at] == 0 or parts[at] == part:
            parts[at] = part
            return


@inner
def _parts(z: Points, links: Ints, near_m: float) -> Ints:
    """Each stake, and each piece that is left when the stakes near a line are taken out, as bit sets. 0 is none."""
    n, parts, seen = len(z), np.zeros(MOST_PARTS, np.int64), np.zeros(MOST_PARTS, np.int64)
    for a in range(n):
        _note(parts, 1 << a)
        for b in range(a):
            back = unit(z[b] - z[a]).conjugate()
            for band in BANDS:
                left = 0
                for i in range(n * (norm2(z[b] - z[a]) < 2.0 * near_m**2)):
                    left |= int(abs(((z[i] - z[a]) * back).imag) > band * near_m) << i
                if seen[left % MOST_PARTS] != left:
                    seen[left % MOST_PARTS] = left
                    for i in range(n):
                        if left >> i & 1:
                            part = reachable(links, i, left, -1)
                            left &= ~part
                            _note(parts, part)
    return parts


@inner
def _mirror_starts(
    z: Points, ranges: Floats, used: Floats, strangers: Ints, ring: int, noise: Noise, starts: Points
) -> int:
    """Writes the most promising layouts that have one part mirrored. Returns how many there are."""
    n, count = len(z), 0
    links, costs, image, offsets_m2 = np.zeros(n, np.int64), np.full(MOST_MIRRORED, PROMISING), z.copy(), np.zeros(n)
    for i in range(n):
        for j in range(n):
            links[i] |= int(used[i, j] > 0) << j
    for part in _parts(z, links, noise[3]):
        if part:
            _mirrored(z, part, *_axis(z, links, part), image)
            cost, moved_m = _mirror_cost(z, image, part, ranges, strangers, noise)
            cost += OUTER * (not part & (1 << ring) - 1) - 2.0 * math.log(moved_m / DISTINCT_M + 1e-9)
            worst = min(count, MOST_MIRRORED - 1)
            for k in range(count):
                worst = k if costs[k] > costs[worst] else worst
            if moved_m < 2.0 * DISTINCT_M or cost > costs[worst]:
                continue
            for k in range(count):
                if _offsets_m2(starts[k], image, noise[3], offsets_m2) < (ALIKE * moved_m) ** 2:
                    worst = k
                    break
            if cost < costs[worst]:
                costs[worst], count = cost, max(count, worst + 1)
                _copy(image, starts[worst])
    return count


@inner
def _copy(source: Points, out: Points) -> None:
    for i in range(len(out)):
        out[i] = source[i]


@inner
def _soft_links(z: Points, ranges: Floats, used: Floats, cov: Floats, sigma_m: float) -> Ints:
    """The dropped links that the others predict no better than a range would, each as `i * len(z) + j`."""
    soft, count = np.zeros(MOST_RESTORED, np.int64), 0
    for i in range(len(z)):
        for j in range(i):
            is_dropped = used[i, j] == 0 and ranges[i, j] - length(z[i] - z[j]) > 0.5 * DISTINCT_M
            if is_dropped and count < MOST_RESTORED and redundancy_of(z, cov, i, j, 0.5 / sigma_m**2) < 0.5:
                soft[count], count = i * len(z) + j, count + 1
    return soft[:count]


@inner
def _offsets_m2(z: Points, other: Points, near_m: float, out: Floats) -> float:
    """Writes each point's squared distance from its place in another layout, and returns the largest.

    The two are laid on each other by the part that they share near the stake.
    """
    n, least, most_m2 = len(z), math.inf, 0.0
    weights, squares = np.zeros(n), np.zeros(n)
    for flip in (False, True):
        cost = 0.0
        for turn in range(8):
            for i in range(n):
                weights[i] = 1.0 / (1.0 + 4.0 * norm2(z[i] - z[0]) / near_m**2) / (1.0 + squares[i] * (turn > 0))
            rotation, shift, cost = *procrustes(other, z, weights, flip)[:2], 0.0
            for i in range(n):
                squares[i] = norm2(rotation * (other[i].conjugate() if flip else other[i]) + shift - z[i])
                cost += math.log(1.0 + squares[i]) / (1.0 + 4.0 * norm2(z[i] - z[0]) / near_m**2)
        if cost < least:
            least, most_m2 = cost, 0.0
            for i in range(n):
                out[i], most_m2 = squares[i], max(most_m2, squares[i])
    return most_m2


@inner
def search_layouts(
    z: Points, corrected: Floats, radios: int, ranges: Floats, used: Floats, cov: Floats, strangers: Ints, ring: int,
    noise: Noise,
) -> tuple[Floats, bool]:  # fmt: skip
    """Returns the variance that each point needs for its rivals, and whether a better layout has replaced `z`.

    That was fitted with the weights `used` to ranges `corrected` for faulty `radios`, and has the covariance `cov`.
    """
    n, scattered = len(z), scattered_count(ranges, strangers)
    tried = MOST_MIRRORED + MOST_RESTORED + scattered
    layouts, costs = np.zeros((1 + MOST_PASSES * tried, n), np.complex128), np.full(1 + MOST_PASSES * tried, math.inf)
    starts, soft = np.zeros((tried, n), np.complex128), _soft_links(z, ranges, used, cov, noise[0])
    offsets_m2, variances, best, count = np.zeros(n), np.zeros(n), 0, 1
    _copy(z, layouts[0])
    for turn in range(MOST_PASSES):
        mirrored, former = _mirror_starts(layouts[best], ranges, used, strangers, ring, noise, starts), best
        for k in range(mirrored + (len(soft) + scattered) * (turn == 0)):
            if turn == k == 0:
                costs[0] = _settle(layouts[0], corrected, strangers, noise, len(BLURS_M2) - 1, 0)
                costs[0] -= RADIO_LOG * (radios != 0)
            held = 0
            if k >= mirrored + len(soft):
                scatter(ranges, noise[3], k, starts[k])
            elif k >= mirrored:
                _copy(z, starts[k])
                held = soft[k - mirrored]
            cost, at = _settle(starts[k], ranges, strangers, noise, 0, held), 0
            if cost < costs[best] + 2.0 * DECISIVE:
                while at < count and _offsets_m2(layouts[at], starts[k], noise[3], offsets_m2) > DISTINCT_M**2:
                    at += 1
                if at == count:
                    _copy(starts[k], layouts[at])
                costs[at], count = min(costs[at], cost), max(count, at + 1)
                best = at if costs[at] < costs[best] - BETTER else best
        if best == former:
            break
    for k in range(count):
        if k != best:
            share = rival_share(1.0 / (1.0 + math.exp(TEMPER * min(costs[k] - costs[best], 50.0))))
            _offsets_m2(layouts[best], layouts[k], noise[3], offsets_m2)
            for i in range(n):
                variances[i] = max(variances[i], share * offsets_m2[i])
    if best:
        _copy(layouts[best], z)
    return variances, best > 0
