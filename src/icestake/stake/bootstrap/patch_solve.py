"""A stake's patch: coordinates for it and the stakes around it, in a frame of its own, from ranges alone."""

import math

import numpy as np
from numpy.typing import NDArray

from icestake.stake.bootstrap.patch_fit import converge, normal_equations, redundancy_of, take_step
from icestake.stake.bootstrap.patch_graph import EARSHOT, first_layout, gather, settle_flips, strangers_of
from icestake.stake.bootstrap.patch_rivals import search_layouts
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import dot, length, norm2, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.linalg import invert, substitute
from icestake.stake.core.range_model import RADIO_LOG, RADIO_M, SUSPECT, hidden_variance

IMPOSSIBLE = -5.0  # one below this marks a wild reading or a folded layout
WILD_LOG = 10.0  # an excess that is less likely than this, as an NLOS path, is as likely a wild reading
MOST_SUSPECTS = 4
MOST_RADIOS = 6  # corrections of a radio's error, in one patch
NLOS_LOG = -4.0  # the prior term that the links' log-odds leave out, as they all share it
MOST_DOUBT_M2 = 20.0  # a point that is given up on leaves its peers with what they last heard of it
DROPPED_CHI2 = 10.0  # what it costs to blame a link, and twice that for a radio
TEMPER = 0.7  # of the log-odds between suspects, which come from a linear picture
UNCHECKED = 0.08  # a link with less redundancy can hide a path ...
LONGEST_PATH, TAIL_DEVIATIONS = 4.0, 3.5  # ... of this many mean lengths, which the variances hold at these deviations
TIP_LINKS = 3
UNHELD_M2 = 40.0  # a point that such a path or a rival layout leaves this loose is given up on
LAYOUT_SIGMA = 0.2  # of the radio's range: how far the first layout is trusted where the ranges leave play
FREE_SIGMA = 2.0  # of the radio's range: the play in the variances, so a part that swings freely is given up on


@inner
def _residual(z: Points, step: Floats, ranges: Floats, i: int, j: int) -> float:
    """A link's residual after a step, to first order."""
    moved = complex(step[2 * i] - step[2 * j], step[2 * i + 1] - step[2 * j + 1])
    return ranges[i, j] - length(z[i] - z[j]) - dot(unit(z[i] - z[j]), moved)


@inner
def _score(z: Points, step: Floats, cov: Floats, ranges: Floats, weight: float, i: int, j: int) -> tuple[float, float]:
    """A link's studentised residual, and its redundancy."""
    redundancy = redundancy_of(z, cov, i, j, weight)
    return _residual(z, step, ranges, i, j) * math.sqrt(weight / max(redundancy, 0.04)), redundancy


@inner
def _leverage(z: Points, cov: Floats, i: int, j: int) -> Floats:
    """How every point moves for a unit pull along one link."""
    u, column = unit(z[i] - z[j]), np.zeros(len(cov))
    for p in range(len(cov)):
        column[p] = dot(u, complex(cov[2 * i, p] - cov[2 * j, p], cov[2 * i + 1, p] - cov[2 * j + 1, p]))
    return column


@inner
def _add_outer(matrix: Floats, gain: float, column: Floats) -> None:
    for p in range(len(column)):
        for q in range(len(column)):
            matrix[p, q] += gain * column[p] * column[q]


@inner
def _suspects(z: Points, step: Floats, cov: Floats, ranges: Floats, weights: Floats, mean_m: float) -> Floats:
    """The links that fit too badly, likeliest culprit first, as rows of log-odds, the two ends, and the link's pull."""
    rows, count = np.zeros((MOST_SUSPECTS + 1, 4)), 0
    for i in range(len(z)):
        for j in range(i):
            if weights[i, j] > 0:
                score, redundancy = _score(z, step, cov, ranges, weights[i, j], i, j)
                if IMPOSSIBLE < score < SUSPECT:
                    continue
                excess_m = _residual(z, step, ranges, i, j) / redundancy
                odds = 0.5 * score * score - 0.5 * math.log(redundancy) - min(excess_m / mean_m, WILD_LOG)
                if score < 0:
                    odds = 0.5 * (score * SUSPECT / IMPOSSIBLE) ** 2 - 2.0
                at, count = count, min(count + 1, MOST_SUSPECTS)
                while at and rows[at - 1, 0] < odds:
                    for field in range(4):
                        rows[at, field] = rows[at - 1, field]
                    at -= 1
                rows[at, 0], rows[at, 1], rows[at, 2], rows[at, 3] = odds, i, j, weights[i, j] * excess_m
    return rows[:count]


@inner
def _likeliest_radio(z: Points, step: Floats, cov: Floats, ranges: Floats, weights: Floats) -> tuple[float, int, float]:
    """The radio whose error on all its links best explains the residuals: its log-odds, its stake and that error.

    Taken link by link, such a stake would seem to stand elsewhere, and bend the patch with the links that fit there.
    """
    best, pulls, ends = (-math.inf, 0, 0.0), np.zeros(len(z), np.complex128), np.zeros(len(z), np.int64)
    for i in range(len(z)):
        count, surplus, stiffness = 1, 0.0, RADIO_M**-2
        ends[0], pulls[0] = i, 0.0
        for j in range(len(z)):
            if weights[i, j] > 0:
                ends[count], pulls[count] = j, weights[i, j] * unit(z[j] - z[i])
                pulls[0], count = pulls[0] - pulls[count], count + 1
                surplus, stiffness = (
                    surplus + weights[i, j] * _residual(z, step, ranges, i, j),
                    stiffness + weights[i, j],
                )
        for a in range(count):
            for b in range(count):
                p, q = 2 * ends[a], 2 * ends[b]
                stiffness -= pulls[a].real * dot(pulls[b], complex(cov[p, q], cov[p, q + 1]))
                stiffness -= pulls[a].imag * dot(pulls[b], complex(cov[p + 1, q], cov[p + 1, q + 1]))
        stiffness = max(stiffness, RADIO_M**-2)
        odds = 0.5 * (surplus * surplus / stiffness - math.log(stiffness * RADIO_M**2)) + RADIO_LOG - NLOS_LOG
        if odds > best[0]:
            best = odds, i, surplus / stiffness
    return best


@inner
def _common_excess(z: Points, ranges: Floats, weights: Floats, normal: Floats, soft_m: float) -> tuple[float, float]:
    """The length that all the links seem to have too much, and its precision. The layout can stretch, so it shows only
    in short links beside long ones."""
    pulls, surplus, stiffness = np.zeros(2 * len(z)), 0.0, 1e-9
    for i in range(len(z)):
        for j in range(i):
            residual, u = ranges[i, j] - length(z[i] - z[j]), unit(z[i] - z[j])
            weight = weights[i, j] * min(1.0, soft_m / (abs(residual) + 1e-9))
            surplus, stiffness = surplus + weight * residual, stiffness + weight
            for p, axis in ((0, u.real), (1, u.imag)):
                pulls[2 * i + p] += weight * axis
                pulls[2 * j + p] -= weight * axis
    moves = pulls.copy()
    substitute(normal, moves)
    for p in range(len(pulls)):
        stiffness -= pulls[p] * moves[p]
    return surplus / max(stiffness, 1e-9), stiffness


@inner
def _snoop(
    z: Points, step: Floats, cov: Floats, ranges: Floats, weights: Floats, mean_m: float, doubt: Floats
) -> tuple[int, int, int]:
    """Baarda's data snooping. Returns how many links it dropped as too long, and as too short, and 0. If a radio is
    likelier than any link, it takes that radio's error off `ranges` and stops, with the stake's bit in place of the 0.

    Where few links meet, one NLOS path makes several look equally bad. The layout that each of the others would
    have given goes into the covariance `doubt`, by its odds.
    """
    too_long = too_short = 0
    for _ in range(len(z)):
        rows = _suspects(z, step, cov, ranges, weights, mean_m)
        if not len(rows):
            break
        odds, radio, error_m = _likeliest_radio(z, step, cov, ranges, weights)
        if odds > rows[0, 0]:
            for j in range(len(z)):
                if ranges[radio, j] > 0:
                    ranges[radio, j] = ranges[j, radio] = max(ranges[radio, j] - error_m, 0.01)
            return too_long, too_short, 1 << radio
        columns = [_leverage(z, cov, int(row[1]), int(row[2])) for row in rows]
        i, j, pull = int(rows[0, 1]), int(rows[0, 2]), rows[0, 3]
        too_long, too_short = too_long + (pull > 0), too_short + (pull < 0)
        _add_outer(cov, weights[i, j] / redundancy_of(z, cov, i, j, weights[i, j]), columns[0])
        weights[i, j] = weights[j, i] = 0.0
        for p in range(len(step)):
            step[p] -= pull * columns[0][p]
        for rival in range(1, len(rows)):
            i, j, share = int(rows[rival, 1]), int(rows[rival, 2]), math.exp(TEMPER * (rows[rival, 0] - rows[0, 0]))
            if share > 0.003 and rows[rival, 3] > 0 and _score(z, step, cov, ranges, weights[i, j], i, j)[0] < SUSPECT:
                apart, furthest = columns[rival], 1e-9
                for p in range(len(step)):
                    apart[p] = rows[rival, 3] * apart[p] - pull * columns[0][p]
                    furthest = max(furthest, apart[p] ** 2)
                _add_outer(doubt, min(share / (1.0 + share), MOST_DOUBT_M2 / furthest), apart)
    return too_long, too_short, 0


@inner
def _screen(
    z: Points, ranges: Floats, weights: Floats, play: float, mean_m: float
) -> tuple[Floats, Floats, Floats, Floats, int, int, int]:
    """Drops NLOS and wild links, and corrects faulty radios. Returns the weights that are left, the step still to take,
    the layout's covariance and that between its rivals, the links dropped as too long and as too short, and a bit for
    each such radio, or for every stake if they are too many."""
    radios = 0
    for _ in range(MOST_RADIOS + 1):
        normal, step = converge(z, ranges, weights, math.inf, play)
        kept, cov, doubt = weights.copy(), invert(normal), np.zeros(normal.shape)
        too_long, too_short, radio = _snoop(z, step, cov, ranges, kept, mean_m, doubt)
        radios |= radio
        if not radio:
            break
    return kept, step, cov, doubt, too_long, too_short, -1 if radio else radios


@inner
def _clear_links(z: Points, ranges: Floats, sigma_m: float, weights: Floats) -> int:
    """Gives a weight to each link that is not plainly too long for a layout. Returns how many others there are."""
    outliers = 0
    for i in range(len(z)):
        for j in range(i):
            is_long = ranges[i, j] - length(z[i] - z[j]) > 2.0 * SUSPECT * sigma_m
            weights[i, j] = weights[j, i] = sigma_m**-2 if ranges[i, j] > 0 and not is_long else 0.0
            outliers += is_long
    return outliers


@inner
def _gps_tips(tags: Ints, ranges: Floats, gps_tags: Ints) -> int:
    """A bit for each GPS stake on very few links. Its baselines and its tie point already allow for those."""
    tips = 0
    for i in range(len(tags)):
        links = 0
        for j in range(len(tags)):
            links += ranges[i, j] > 0
        for tag in gps_tags:
            tips |= int(tag == tags[i] and links <= TIP_LINKS) << i
    return tips


@inner
def _allow_for_hidden_paths(
    z: Points, cov: Floats, weights: Floats, excused: int, sigma_m: float, share: float, mean_m: float
) -> Floats:
    """A link that few others check can hide an NLOS path. Adds what could hide there to its variance.

    Where hardly any do, no average tames that path's tail. Returns the covariance that holds a long one there,
    but for the links of the stakes whose bits are `excused`.
    """
    tails = np.zeros(cov.shape)
    for i in range(len(z)):
        for j in range(i):
            if weights[i, j] > 0:
                redundancy = redundancy_of(z, cov, i, j, weights[i, j])
                hidden = hidden_variance(redundancy, sigma_m, share, mean_m)
                if redundancy < UNCHECKED and not excused & (1 << i | 1 << j):
                    unseen_m = min(SUSPECT * sigma_m / math.sqrt(redundancy), LONGEST_PATH * mean_m)
                    _add_outer(tails, (unseen_m * weights[i, j] / TAIL_DEVIATIONS) ** 2, _leverage(z, cov, i, j))
                weights[i, j] = weights[j, i] = 1.0 / (sigma_m**2 + hidden)
    return tails


@inner
def _point_variances(z: Points, cov: Floats, ring: int) -> Floats:
    """Each point's variance per axis, once the shift and turn of the inner ring's firmest points are taken out."""
    n = len(z)
    variance, basis, mapped = np.ones(n), np.zeros((3, 2 * n)), np.zeros((3, 2 * n))
    for _ in range(4):
        centre, total, inertia = 0.0j, 0.0, 1e-9
        for i in range(ring):
            centre, total = centre + z[i] * (1.0 / variance[i]), total + 1.0 / variance[i]
        centre *= 1.0 / total
        for i in range(ring):
            inertia += norm2(z[i] - centre) / variance[i]
        for i in range(ring):  # rows that read the best shift and turn off the points' errors
            arm = 1j * (z[i] - centre) * (1.0 / (variance[i] * inertia))
            basis[0, 2 * i] = basis[1, 2 * i + 1] = 1.0 / (variance[i] * total)
            basis[2, 2 * i], basis[2, 2 * i + 1] = arm.real, arm.imag
        gauge = np.zeros((3, 3))
        for g in range(3):
            for p in range(2 * n):
                mapped[g, p] = 0.0
                for q in range(2 * ring):
                    mapped[g, p] += cov[p, q] * basis[g, q]
                for h in range(3):
                    gauge[g, h] += mapped[g, p] * basis[h, p]
        for i in range(n):
            arm = 1j * (z[i] - centre)
            left = 0.0
            for p, lever in ((0, arm.real), (1, arm.imag)):
                left += cov[2 * i + p, 2 * i + p] - 2 * (mapped[p, 2 * i + p] + lever * mapped[2, 2 * i + p])
                left += gauge[p, p] + 2 * lever * gauge[p, 2] + lever * lever * gauge[2, 2]
            variance[i] = max(0.5 * left, 1e-3) + 0.02
    return variance


@kernel
def solve_patch(
    words: NDArray[np.uint16],
    unit_m: float,
    most: int,
    least_links: int,
    full_list: int,
    radio_m: float,
    sigma_m: float,
    nlos_share: float,
    nlos_mean_m: float,
    gps_tags: Ints,
    allows_kinks: bool,
    excess_m: float,
) -> tuple[Ints, Points, Floats, int, int, float, float, float, Floats]:
    """Returns tags, points and their variances (infinite if not to be trusted), the size of the inner ring, and a bit
    for each of its stakes whose link to the first was dropped, or whose radio is faulty.

    If the resection `allows_kinks`, the variances need not.

    `excess_m` is taken off every range. Also returns a chi-square that counts what was dropped, and what
    `_common_excess` shows to be left. Last come the nominal variances, which hold no hidden path and no rival layout.
    """
    tags, ranges, listed, ring = gather(words, unit_m, most, least_links)
    n, play = len(tags), (LAYOUT_SIGMA * radio_m) ** -2
    for i in range(n):
        for j in range(n):
            ranges[i, j] = max(ranges[i, j] - excess_m, 0.01) if ranges[i, j] > 0 else 0.0
    z, weights, strangers = first_layout(ranges), np.zeros((n, n)), strangers_of(ranges, listed, full_list)
    links = 0
    for i in range(n):
        for j in range(n):
            weights[i, j] = sigma_m**-2 if ranges[i, j] > 0 else 0.0
            links += ranges[i, j] > 0 and j < i
    band_m, near_m = 2.0 * sigma_m + 0.03 * radio_m, EARSHOT * radio_m
    normal, step = converge(z, ranges, weights, 3.0 * sigma_m, play)
    if settle_flips(z, weights, strangers, band_m, near_m)[1]:
        normal, step = converge(z, ranges, weights, 3.0 * sigma_m, play)
    settled = z.copy()
    take_step(settled, step)
    left_m, precision = _common_excess(settled, ranges, weights, normal, 3.0 * sigma_m)
    read, excused = ranges.copy(), -1 if allows_kinks else _gps_tips(tags, ranges, gps_tags)
    weights, step, cov, doubt, too_long, too_short, radios = _screen(z, ranges, weights, play, nlos_mean_m)
    tails = _allow_for_hidden_paths(z, cov, weights, excused, sigma_m, nlos_share, nlos_mean_m)
    take_step(z, step)
    noise = sigma_m, nlos_share, nlos_mean_m, near_m, play
    rivals_m2, is_better = search_layouts(z, ranges, radios, read, weights, cov, strangers, ring, noise)
    if is_better:
        ranges, outliers = read, _clear_links(z, read, sigma_m, weights)
        weights, step, cov, doubt, too_long, too_short, radios = _screen(z, ranges, weights, play, nlos_mean_m)
        tails = _allow_for_hidden_paths(z, cov, weights, excused, sigma_m, nlos_share, nlos_mean_m)
        take_step(z, step)
        too_long += outliers
    step = converge(z, ranges, weights, math.inf, play)[1]
    cov = invert(normal_equations(z, ranges, weights, math.inf, (FREE_SIGMA * radio_m) ** -2)[0])
    nominal = _point_variances(z, cov, ring)
    doubt += cov
    variance, tailed = _point_variances(z, doubt, ring), _point_variances(z, doubt + tails, ring)
    take_step(z, step)
    doubtful, moved = settle_flips(z, weights, strangers, band_m, near_m)
    misfit = 0.0
    for i in range(n):
        for j in range(i):
            misfit += weights[i, j] * (ranges[i, j] - length(z[i] - z[j])) ** 2
    spare = max(links - too_long - too_short - (2 * n - 3), 0)
    folded = moved or not misfit < 1e6 or too_short > 1 or too_long > 3 + (0.12 + nlos_share) * links
    worse = max((misfit + 4.0) / (spare + 4.0), 1.0)  # hardware that is worse than its data sheet
    dropped, cost = 0, misfit + DROPPED_CHI2 * (too_long + too_short)
    for i in range(n):
        cost += 2 * DROPPED_CHI2 * (radios >> i & 1)
        dropped |= (0 < i < ring and (weights[0, i] == 0 or radios >> i & 1 > 0)) << i
        held = 0
        for j in range(n):
            held += weights[i, j] > 0
        variance[i] = math.inf if folded or (doubtful | radios) >> i & 1 or held < 2 else variance[i] * worse
        nominal[i] *= worse
        other_m2 = max(tailed[i] if held > 2 else min(tailed[i], UNHELD_M2), rivals_m2[i])  # a tip is no joint
        variance[i] = max(variance[i], other_m2 if other_m2 > UNHELD_M2 else min(other_m2, MOST_DOUBT_M2))
    return tags, z, variance, ring, dropped, cost, left_m, precision, nominal
