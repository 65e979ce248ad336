"""The anchors' message: where the stake must be for its baselines to point at their GPS stakes.

The stake's frame may have either hand, and any anchor may be wrong. Each such hypothesis has a cost, its negative log
posterior (see `odds`). A hand's image is a cloud in world coordinates that also holds where the stake would be under
that hand's other likely hypotheses, as in solution separation for receiver integrity monitoring.
"""

import math

import numpy as np

from icestake.stake.bootstrap.odds import FAULT, blame, rival_share
from icestake.stake.bootstrap.patch_fit import procrustes
from icestake.stake.bootstrap.path_lengths import BX, BY, FAULTS, PX, PY, ROAD, SURVEYED, V
from icestake.stake.core import particles
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import colour, dot, length, mahalanobis2, norm2, solve, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.linalg import factor, substitute
from icestake.stake.core.particles import PARTICLES, Cloud, draws, spread
from icestake.stake.gnss.beacons import BASELINE_DRAWS, FIX_ERROR, PATH, TAG, VARIANCE
from icestake.stake.gnss.flow import SHEAR
from icestake.stake.gnss.kriging import fix_at

SEED, CLOUDS = 2, 4  # the rows of a resection: each hand's image, and from SEED on each hand's seed for the mesh
OUTLIER = 7.0  # chi-square above which an anchor loses weight
SHEET_DOF = 16.0  # how firmly the baselines' variances are believed, as degrees of freedom
HOPELESS = 45.0  # a cost at which a hand needs no better excuse
SOFT_SCALE, SOFT_ANCHORS = 1, 2  # in a fit, the radios' scale error has a heavy tail; the anchors' errors too
SILENCED = 1e10
CONVERGED_M = 0.003  # a step of a fit, at the stake and a kilometre away
SHEET_GAIN = 0.35
RIPPLED, RIPPLE = 0.5, 8.0  # the share of a baseline's variance that varies, over this many radio ranges
SHEET_BEND = 0.08  # of a shared road's bending, where it is one of many side by side ...
STRIP_BEND = 2.0  # ... and where one NLOS path can put a kink in it
STRIP_EXCUSED = 3.0  # of the chi-square of a strip's only two anchors: the fit undoes the bend that caused it
STRIP_SCALE = 1.5  # of the radios' scale error: those two cannot tell it from a deeper bow, so nothing checks it
KINK_RAD, KINK_SHARE = 0.010, 0.25  # nor does a kink show in this share of such a strip, at either end
NEWS, REWEIGHED = 0.25, 1.33  # a chi-square, and a ratio of variances, by which an anchor must change to matter
DETOUR_RANGES = 2.0  # a baseline's road that is this much longer than the beacon's went round missing patches
SAME_ROAD_RAD = 0.45  # anchors within this angle are reached through the same stakes, and share their errors


@inner
def _columns(rotation: complex, seen: complex) -> tuple[complex, complex, complex, complex]:
    """How a predicted baseline falls as the position, the heading and the scale error rise."""
    return rotation.conjugate(), 1j * rotation.conjugate(), 1j * seen, -seen


@inner
def _fit(
    baseline: Points,
    fix: Points,
    v: Floats,
    b: Points,
    scale_sigma: float,
    soft: int,
    trust: Floats,
    normal: Floats,
) -> tuple[complex, complex, float]:
    """Position, heading and chi-square. Leaves each anchor's weight in `trust` and the factored `normal`.

    `soft` says which errors have heavy tails.
    """
    n = len(baseline)
    for i in range(n):
        trust[i] = 1.0 / v[i]
    for kept in range(n, 0, -1):  # start clear of anchors that came through a folded patch
        rotation, position, _, _, worst, misfit = procrustes(baseline, fix, trust, False)
        if kept <= 3 or soft < SOFT_ANCHORS or misfit < 40.0:
            break
        trust[worst] = 0.0
    scale = chi = 0.0
    step = np.zeros(4)
    for _ in range(6):
        prior = 1.0 / (scale_sigma**2 + 0.3 * (soft >= SOFT_SCALE) * scale**2)
        for p in range(4):
            step[p] = 0.0
            for q in range(4):
                normal[p, q] = 1e-9 if p == q else 0.0
        normal[3, 3], step[3], chi = prior, -prior * scale, prior * scale**2
        for i in range(n):
            seen = (fix[i] - position) * rotation.conjugate()
            miss = seen * (1.0 + scale) - baseline[i]
            square = mahalanobis2(v[i], b[i], miss)
            trust[i] = min(1.0, OUTLIER / (square + 1e-9)) ** 2 if soft == SOFT_ANCHORS else 1.0
            chi += square if trust[i] == 1.0 else OUTLIER * (1.0 + math.log(square / OUTLIER))
            columns = _columns(rotation, seen)
            for p in range(4):
                weighted = trust[i] * solve(v[i], b[i], columns[p])
                step[p] += dot(weighted, miss)
                for q in range(4):
                    normal[p, q] += dot(weighted, columns[q])
        factor(normal)
        substitute(normal, step)
        position, scale = position + complex(step[0], step[1]), min(max(scale + step[3], -0.05), 0.05)
        rotation *= complex(math.cos(step[2]), math.sin(step[2]))
        if step[0] ** 2 + step[1] ** 2 + (step[2] ** 2 + step[3] ** 2) * 1e6 < CONVERGED_M**2:
            break
    return position, rotation, chi


@inner
def _mirror(baseline: Points, b: Points) -> None:
    for i in range(len(baseline)):
        baseline[i], b[i] = baseline[i].conjugate(), b[i].conjugate()


@inner
def _surprise(chi: float, anchors: int) -> float:
    """Half the chi-square, but for the chance that all the variances are too small (Student's t)."""
    return 0.5 * (SHEET_DOF + 2 * anchors - 3) * math.log(1.0 + chi / SHEET_DOF)


@inner
def _explain(
    baseline: Points, fix: Points, v: Floats, b: Points, scale_sigma: float, costs: Floats, places: Points
) -> int:
    """Tries one hand with all anchors sound, then with each one wrong, then with the worst and each other, and so on.

    Writes each hypothesis's cost and position, and returns how many anchors the cheapest leaves in `v`, at least three.
    Down-weighting cannot do this: a near anchor with a wrong baseline drags the fit until the right ones look wrong.
    """
    n, trust, normal, tried = len(v), np.zeros(len(v)), np.zeros((4, 4)), v.copy()
    soft = SOFT_SCALE * (n > 2)  # a free scale would explain away all that two anchors can show
    places[0], _, chi = _fit(baseline, fix, tried, b, scale_sigma, soft, trust, normal)
    costs[0] = least = _surprise(chi, n)
    blamed, used, at = 0.0, n, 1
    for left in range(n - 1, min(n - 2, 1), -1):  # of two, the wrong one still gives a bearing
        if blamed + FAULT > min(least + 0.5 * FAULT, HOPELESS):
            break
        worst, rest = 0, math.inf
        for i in range(n):
            kept = tried[i]
            if kept < SILENCED:
                tried[i] = SILENCED
                places[at], _, without = _fit(baseline, fix, tried, b, scale_sigma, soft, trust, normal)
                costs[at] = blamed + blame(chi - without) + _surprise(without, n)
                tried[i], at = kept, at + 1
                if without < rest:
                    worst, rest = i, without
        tried[worst] = SILENCED
        blamed, chi = blamed + blame(chi - rest), rest
        if blamed + _surprise(chi, n) < least:
            least = blamed + _surprise(chi, n)
            if left >= 3:
                used = left
                for i in range(n):
                    v[i] = tried[i]
    return used


@inner
def _rivals(costs: Floats, places: Points, position: complex) -> tuple[float, float, complex]:
    """A hand's cost over all its hypotheses, and the covariance that it takes to hold the likely ones."""
    least, total, v, b = math.inf, 0.0, 0.0, 0.0j
    for cost in costs:
        least = min(least, cost)
    for cost in costs:
        total += math.exp(least - cost)
    for i in range(len(costs)):
        share = rival_share(math.exp(least - costs[i]) / total)
        v, b = v + 0.5 * share * norm2(places[i] - position), b + 0.5 * share * (places[i] - position) ** 2
    return least - math.log(total), v, b


@inner
def _shared_draws(baseline: Points, slots: Ints, clouds: Cloud) -> Cloud:
    """Unit draws along and across each baseline, alike for anchors that lie the same way."""
    n = len(baseline)
    alike, out = np.zeros((n, n)), np.zeros((n, PARTICLES + 1), np.complex128)
    for i in range(n):
        for j in range(i):
            near, far = min(length(baseline[i]), length(baseline[j])), max(length(baseline[i]), length(baseline[j]))
            angle2 = norm2(unit(baseline[i]) - unit(baseline[j]))
            alike[i, j] = 0.8 * math.sqrt(near / (far + 1e-9)) * math.exp(-angle2 / SAME_ROAD_RAD**2)
        alike[i, i] = 1.0
    factor(alike)
    for i in range(n):
        for j in range(i + 1):
            for k in range(1, PARTICLES + 1):
                out[i, k] += alike[i, j] * clouds[slots[j], BASELINE_DRAWS, k]
    return out


@inner
def _bend_variance(table: Floats, slots: Ints, fix: Points, baselines: Floats) -> float:
    """A road that all anchors share can bend without their noticing. This is the sideways variance it adds."""
    shared_m = table[slots[0], PATH]
    for i in range(len(slots)):
        for j in range(i):
            shared_m = min(shared_m, 0.5 * (table[slots[i], PATH] + table[slots[j], PATH] - length(fix[i] - fix[j])))
    nearest = baselines[slots[0]]
    share = max(shared_m, 0.0) / (table[slots[0], PATH] + 1.0)
    return (nearest[V] + math.hypot(nearest[BX], nearest[BY])) * share**3


@inner
def _even_out(twins: Cloud) -> None:
    """Exact mirror images are equally wide. Chance correlations among the draws widen one and narrow the other."""
    one, other = spread(twins[0], twins[0], 0.0)[0], spread(twins[1], twins[1], 0.0)[0]
    for k in range(1, PARTICLES + 1):
        twins[0, k] *= math.sqrt(0.5 * (one + other) / one)
        twins[1, k] *= math.sqrt(0.5 * (one + other) / other)


@inner
def _rippled(shared: Cloud, anchor: Cloud, k: int, place_ranges: complex) -> complex:
    """In a sheet, part of a baseline's error changes from road to road, and the mesh will smooth that part away."""
    phase = dot(unit(anchor[BASELINE_DRAWS, k]), place_ranges) * math.tau / RIPPLE
    ripple = shared[k % PARTICLES + 1] * complex(math.cos(phase), math.sin(phase))
    return math.sqrt(1.0 - RIPPLED) * shared[k] + math.sqrt(RIPPLED) * ripple


@inner
def _nearest_first(table: Floats, baselines: Floats) -> Ints:
    """The slots of the anchors that have baselines."""
    order, n = np.zeros(len(table), np.int64), 0
    for slot in range(len(table)):
        if table[slot, PATH] < math.inf and baselines[slot, ROAD] < math.inf:
            at, n = n, n + 1
            while at and table[order[at - 1], PATH] > table[slot, PATH]:
                order[at], at = order[at - 1], at - 1
            order[at] = slot
    return order[:n]


@kernel
def resect(
    table: Floats,
    clouds: Cloud,
    baselines: Floats,
    me: complex,
    own_error: Cloud,
    now_s: float,
    speed_m_per_s: float,
    bound_m_per_s: float,
    scale_sigma: float,
    radio_m: float,
    sheet: bool,
    strip: bool,
    out: Cloud,
) -> tuple[float, int]:
    """Writes the right hand's image and the left's to `out`. Returns the log-odds of the right hand, which is not a
    number if there are no images, and how many anchors have baselines.

    An image allows for a fault at every joint of every road, and so is fit to decide on. Its seed leaves those out, as
    far as the anchors' chi-square shows none: the mesh would take an hour to shed them.
    """
    slots = _nearest_first(table, baselines)
    n = len(slots)
    if n < 2:
        return math.nan, n
    unchecked = strip and n == 2
    scale_sigma *= STRIP_SCALE if unchecked else 1.0
    baseline, fix, b = np.zeros(n, np.complex128), np.zeros(n, np.complex128), np.zeros(n, np.complex128)
    own_v, all_v, road_v, faulty = np.zeros(n), np.zeros(n), np.zeros(n), np.zeros(n)
    for i in range(n):
        row = baselines[slots[i]]
        baseline[i], b[i] = complex(row[PX], row[PY]) - me, complex(row[BX], row[BY])
        fix[i], carried_m = fix_at(table[slots[i]], now_s, bound_m_per_s)
        sheared_m = SHEAR * speed_m_per_s * (now_s - row[SURVEYED]) * min(length(baseline[i]) / 500.0, 1.0)
        # In a sheet, roads side by side average out more of a baseline's error the further it has come.
        averaged = 1.0 - SHEET_GAIN * row[ROAD] / (row[ROAD] + 7.0 * radio_m) if sheet else 1.0
        b[i] *= averaged
        own_v[i] = averaged * row[V] + sheared_m**2 + carried_m**2
        road_v[i], faulty[i] = averaged * row[V], min(row[FAULTS] / row[V], 1.0)
        all_v[i] = own_v[i] + table[slots[i], VARIANCE]
    shared, trust, normal = _shared_draws(baseline, slots, clouds), np.zeros(n), np.zeros((4, 4))
    bend_m = math.sqrt((STRIP_BEND if strip else SHEET_BEND) * _bend_variance(table, slots, fix, baselines))
    if unchecked:
        near_m, far_m = length(baseline[0]), length(baseline[1])
        bend_m = math.hypot(bend_m, KINK_RAD * near_m * max(1.0 - near_m / (KINK_SHARE * (near_m + far_m)), 0.0))
    bend, rival = draws(particles.SHARED_PATH, int(table[slots[0], TAG])), draws(particles.SHARED_PATH, 2)
    scale_error, step, log_odds = draws(particles.SCALE, 0), np.zeros(4), 0.0
    for hand in range(2):
        v, costs, places = all_v.copy(), np.full(n * n, math.inf), np.zeros(n * n, np.complex128)
        used = _explain(baseline, fix, v, b, 1.3 * scale_sigma, costs, places)
        position, rotation, chi = _fit(
            baseline, fix, v, b, 1.3 * scale_sigma, SOFT_ANCHORS if n > 3 else SOFT_SCALE, trust, normal
        )
        cost, rivals_v, rivals_b = _rivals(costs, places, position)
        misfit = chi - (STRIP_EXCUSED if unchecked else 0.0)
        worse = math.sqrt(max(1.0, (misfit + 1.0) / (2 * used - 2)))  # anchors that disagree widen the image
        log_odds, out[hand, 0] = log_odds + (cost if hand else -cost), position
        out[SEED + hand, 0], unshown = position, max(1.0 - chi / (2 * used - 3), 0.0) * (used > 2)
        for cloud in (hand, SEED + hand):
            most = unshown * (cloud != hand)
            for k in range(1, PARTICLES + 1):
                step.fill(0.0)
                for i in range(n):
                    draw = _rippled(shared[i], clouds[slots[i]], k, position / radio_m) if sheet else shared[i, k]
                    less = min(faulty[i], most)
                    error = worse * colour(own_v[i] - less * road_v[i], (1.0 - less) * b[i], unit(baseline[i]) * draw)
                    error += scale_sigma * scale_error[k].real * baseline[i]
                    miss = trust[i] * solve(v[i], b[i], clouds[slots[i], FIX_ERROR, k] * rotation.conjugate() - error)
                    for p, column in enumerate(_columns(rotation, (fix[i] - position) * rotation.conjugate())):
                        step[p] += dot(miss, column)
                substitute(normal, step)
                bent_m = bend_m * math.sqrt(1.0 - min(faulty[0], most)) * bend[k].real
                out[cloud, k] = complex(step[0], step[1]) + 1j * unit(fix[0] - position) * bent_m + own_error[k]
                out[cloud, k] += colour(rivals_v, rivals_b, rival[k])
        _mirror(baseline, b)
    if n == 2:
        _even_out(out)
        _even_out(out[SEED:])
    if not math.isfinite(log_odds + norm2(out[0, 1] + out[1, 1] + out[0, 0] + out[1, 0])):
        return math.nan, n
    return (log_odds if n > 2 else 0.0), n


@kernel
def has_news(
    table: Floats, baselines: Floats, old_table: Floats, old_baselines: Floats, now_s: float, bound_m_per_s: float
) -> bool:
    """Whether an anchor has come or gone, or its fix and baseline say anything that the old ones did not."""
    for slot in range(len(table)):
        row, old_row, new, old = table[slot], old_table[slot], baselines[slot], old_baselines[slot]
        is_used = row[PATH] < math.inf and new[ROAD] < math.inf
        if is_used != (old_row[PATH] < math.inf and old[ROAD] < math.inf) or row[TAG] != old_row[TAG]:
            return True
        if is_used:
            fix, carried_m = fix_at(row, now_s, bound_m_per_s)
            old_fix, old_carried_m = fix_at(old_row, now_s, bound_m_per_s)
            v, b = new[V] + row[VARIANCE], complex(new[BX], new[BY])
            ratio = (v + carried_m**2) / (old[V] + old_row[VARIANCE] + old_carried_m**2)
            moved = mahalanobis2(v, b, complex(new[PX] - old[PX], new[PY] - old[PY]))
            if moved + norm2(fix - old_fix) / (v - length(b)) > NEWS or not 1 / REWEIGHED < ratio < REWEIGHED:
                return True
    return False


@inner
def _beyond_road(
    row: Floats, place: complex, sigma_m: float, now_s: float, bound_m_per_s: float, radio_m: float
) -> tuple[float, float, float]:
    """A place's distance from a GPS stake, the most that the road there allows, and the slack within that."""
    fix, carried_m = fix_at(row, now_s, bound_m_per_s)
    slack_m = 5.0 * (math.sqrt(sigma_m**2 + row[VARIANCE]) + 4.0 * carried_m) + 5.0
    wild_m = radio_m if row[PATH] else 0.0  # allows for one wild reading on the road
    return length(place - fix), 1.02 * row[PATH] + slack_m + wild_m, slack_m


@kernel
def road_cost(
    table: Floats, baselines: Floats, place: complex, sigma_m: float, now_s: float, bound_m_per_s: float, radio_m: float
) -> float:
    """What it takes to excuse a place that is too far from GPS stakes to which there is a road, but no baseline."""
    cost = 0.0
    for slot in range(len(table)):
        if table[slot, PATH] < math.inf and baselines[slot, ROAD] == math.inf:
            distance_m, most_m, _ = _beyond_road(table[slot], place, sigma_m, now_s, bound_m_per_s, radio_m)
            cost += blame((distance_m / most_m) ** 2 - 1.0) if distance_m > most_m else 0.0
    return cost


@kernel
def misled(
    table: Floats, baselines: Floats, place: complex, sigma_m: float, now_s: float, bound_m_per_s: float, radio_m: float
) -> bool:
    """Whether a place rests on baselines that came a long way round, against the lengths of two roads.

    Where patches are missing, most baselines may squeeze through one. If it is folded they agree on a wrong place, and
    outvote the others. Either sign alone has a likelier cause: a wrong fix puts a place beyond a baseline's road, and a
    moved stake leaves beacons with roads that are too short.
    """
    is_detoured = is_outvoted = False
    for slot in range(len(table)):
        path_m, road_m = table[slot, PATH], baselines[slot, ROAD]
        if path_m < math.inf and road_m < math.inf:
            distance_m, _, slack_m = _beyond_road(table[slot], place, sigma_m, now_s, bound_m_per_s, radio_m)
            is_detoured |= min(road_m - DETOUR_RANGES * radio_m, distance_m - slack_m) > path_m
            is_outvoted |= distance_m - slack_m > road_m
    return is_detoured and is_outvoted


@kernel
def contradicted(
    table: Floats, baselines: Floats, me: complex, place: complex, sigma_m: float, now_s: float, bound_m_per_s: float,
    radio_m: float, by_length: bool,
) -> bool:  # fmt: skip
    """Whether a place is further from a GPS stake than the road there, or, `by_length`, not at a baseline's length."""
    if misled(table, baselines, place, sigma_m, now_s, bound_m_per_s, radio_m):
        return True
    for slot in range(len(table)):
        if table[slot, PATH] < math.inf:
            distance_m, most_m, slack_m = _beyond_road(table[slot], place, sigma_m, now_s, bound_m_per_s, radio_m)
            if distance_m > most_m:
                return True
            row = baselines[slot]
            if by_length and row[ROAD] < math.inf:
                miss_m = abs(distance_m - length(complex(row[PX], row[PY]) - me))
                if miss_m > slack_m + 4.0 * math.sqrt(2.0 * row[V]):
                    return True
    return False
