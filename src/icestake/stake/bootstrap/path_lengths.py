"""One hop on the road to a GPS stake: a stake's baseline from those of its parents, the peers that are nearer to it."""

import math

import numpy as np

from icestake.stake.bootstrap.patch import FLIP, NOISE, NOMINAL, PIVOT, ROTATION, SHIFT
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import length, mahalanobis2, norm2, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.gnss.beacons import PATH, TAG
from icestake.stake.radio.neighbours import RANGE

# A baseline: the GPS stake's place in the frame, its covariance (v, b), the road there, and when that was surveyed.
# ROAD is infinite where there is none. An offer from a peer also names the peer's frame.
# V allows for a fault at every joint of the road, and FAULTS is that part of it.
BASELINE_FIELDS = 9
PX, PY, V, BX, BY, ROAD, SURVEYED, FRAME, FAULTS = range(BASELINE_FIELDS)
ROAD_UNITS = 16  # to the radio's range
HOP_NOISE, TURN_NOISE = 2.0, 4.8  # measured: the variance that a hop adds, over what its alignment suggests ...
FULL_RING = 10.5  # ... with this many peers. With fewer there are fewer roads side by side to average over
STRIP_THIN = 1.5  # ... as there are in a strip, however dense it is
INNER_TURN, EDGE_TURN, EDGE_SHIFT = 0.35, 5.0, 2.5  # measured: further factors, inside a survey and at its edge
INNER_GAP, EDGE_GAP = math.radians(90), math.radians(150)  # the widest empty angle around a stake at each
WEAK_TIE_M2 = 1.2  # a GPS stake placed this loosely has links that could hide a long NLOS path, and counts double
NEARER = 0.1  # of the radio's range: how much shorter a parent's road is
DETOUR = 1.7  # a point whose road is this much longer than the straight line only shares the GPS stake's tag
PATCH_RANGES = 2.5  # a GPS stake with a longer road than this many radio ranges is never taken from the stake's patch
PARENT_GATE = 16.0
WEAK_JOINT = 6e-5  # see `_looseness`: no road through a full sheet is this loose
SAG, STRAIGHT_RAD = 3.0, 0.04  # a turn of three deviations costs 4.5 times its variance, and is held at 1.5
BASELINE = 0.6  # of the radio's range: one parent this far to the side says as much of a heading as all their frames


@kernel
def thinness(peers: Floats) -> float:
    linked = 0
    for slot in range(len(peers)):
        linked += peers[slot, RANGE] > 0
    return min(max((FULL_RING / max(linked, 1)) ** 3, 0.85), 2.5)


@kernel
def edgeness(points: Points) -> float:
    """0 for a patch that surrounds its first point, and 1 for one that leaves a side empty.

    A narrow survey bends more easily than a wide one. No stake knows the width, but a road through a narrow survey
    passes more stakes at an edge.
    """
    angles, widest = np.zeros(len(points)), 0.0
    for i in range(1, len(points)):
        angles[i] = math.atan2(points[i].imag - points[0].imag, points[i].real - points[0].real)
    for i in range(1, len(points)):
        gap = math.tau
        for j in range(1, len(points)):
            ahead = angles[j] - angles[i]
            gap = min(gap, ahead if ahead > 0 else ahead + math.tau)
        widest = max(widest, gap)
    return min(max((widest - INNER_GAP) / (EDGE_GAP - INNER_GAP), 0.0), 1.0)


@kernel
def hop_noise(link: Points, thin: float) -> tuple[float, float]:
    """The variances of the shift and the turn that a map from a peer's frame adds."""
    return min(thin, 1.7) * HOP_NOISE * link[NOISE].real, thin * TURN_NOISE * link[NOISE].imag


@inner
def _carry(offer: Floats, link: Points, thin: float, edge: float) -> tuple[complex, complex, float, complex]:
    """A peer's baseline in my frame: its place, its covariance's b, and the covariance that this hop adds."""
    place, b = complex(offer[PX], offer[PY]), complex(offer[BX], offer[BY])
    if link[FLIP].real:
        place, b = place.conjugate(), b.conjugate()
    place = link[ROTATION] * place + link[SHIFT]
    lever = 1j * (place - link[PIVOT])
    shift, turn = hop_noise(link, thin)
    shift, turn = shift * (1.0 + edge * (EDGE_SHIFT - 1.0)), turn * (INNER_TURN + edge * (EDGE_TURN - INNER_TURN))
    return place, b * link[ROTATION] * link[ROTATION], shift + 0.5 * turn * norm2(lever), 0.5 * turn * lever * lever


@inner
def _faults(link: Points, thin: float, v: float, b: complex) -> float:
    """The part of a hop's variance `v` that allows for faults. So does its `thinness`, beyond what the patch shows."""
    (shift, turn), nominal, plain = hop_noise(link, thin), link[NOMINAL], min(thin, 1.0)
    shifted_m2 = (v - length(b)) * plain * HOP_NOISE * nominal.real / shift
    return max(v - shifted_m2 - length(b) * plain * TURN_NOISE * nominal.imag / turn, 0.0)


@inner
def _tie_m2(point_m2: float) -> float:
    return point_m2 + min(point_m2**2 / WEAK_TIE_M2, 10.0)


@inner
def _mean_baseline(radius: Floats, heading: Points, parents: Points, weights: Floats, baseline_m: float) -> complex:
    """The parents' mean, turned so that its length is the same from each. The weights add up to 1.

    A heading gathers error at every hop, and a length far more slowly. If the heading is off, the parents on one side
    seem further from the GPS stake than those on the other, so their lengths correct it.
    """
    direction, count = 0.0j, 0
    for a in range(len(weights)):
        direction, count = direction + weights[a] * heading[a], count + (weights[a] > 0)
    direction = unit(direction)
    mean_aside = mean_radius = spread = slope = 0.0
    for a in range(len(weights)):
        aside = (parents[a] * direction.conjugate()).imag
        turned = radius[a] - aside * (heading[a] * direction.conjugate()).imag  # as if it had the mean heading
        mean_aside, mean_radius = mean_aside + weights[a] * aside, mean_radius + weights[a] * turned
        spread, slope = spread + weights[a] * aside * aside, slope + weights[a] * aside * turned
    turn = (slope - mean_aside * mean_radius) / (spread - mean_aside**2 + baseline_m**2 / count)
    return direction * complex(math.cos(turn), -math.sin(turn)) * (mean_radius - turn * mean_aside)


@inner
def _fuse(
    offers: Floats, usable: Floats, links: Points, me: complex, thin: float, edge: float, radio_m: float, out: Floats
) -> None:
    """Averages the parents that agree with the most central one. What they inherited is shared, so it never shrinks."""
    n = len(offers)
    radius, heading, time, count = np.zeros(n), np.zeros(n, np.complex128), np.zeros(n), 0
    old_v, new_v, old_b, new_b = np.zeros(n), np.zeros(n), np.zeros(n, np.complex128), np.zeros(n, np.complex128)
    parents, old_faults, new_faults = np.zeros(n, np.complex128), np.zeros(n), np.zeros(n)
    for slot in range(n):
        if usable[slot]:  # covariances are turned so that the baseline lies along x
            place, b, new_v[count], hop_b = _carry(offers[slot], links[slot], thin, edge)
            radius[count], heading[count], parents[count] = (
                length(place - me),
                unit(place - me),
                links[slot, SHIFT] - me,
            )
            back = (heading[count] * heading[count]).conjugate()
            old_v[count], old_b[count], new_b[count] = offers[slot, V], b * back, hop_b * back
            old_faults[count], new_faults[count] = offers[slot, FAULTS], _faults(links[slot], thin, new_v[count], hop_b)
            time[count], count = offers[slot, SURVEYED], count + 1
    apart = np.zeros((count, count))
    centre, least = 0, math.inf
    for a in range(count):
        cost = math.log(old_v[a] + new_v[a])
        for b in range(count):
            turn = heading[b] * heading[a].conjugate()
            miss = complex(radius[b] - radius[a], radius[a] * math.atan2(turn.imag, turn.real))
            v = 0.5 * (old_v[a] + old_v[b]) + new_v[a] + new_v[b]
            apart[a, b] = mahalanobis2(v, 0.5 * (old_b[a] + old_b[b]) + new_b[a] + new_b[b], miss)
            cost += min(apart[a, b], PARENT_GATE)
        if cost < least:
            centre, least = a, cost
    weights, total, squares = np.zeros(count), 0.0, 0.0
    for a in range(count):
        if apart[centre, a] < PARENT_GATE:
            weights[a] = 1.0 / new_v[a]
            total, squares = total + weights[a], squares + weights[a] ** 2
    independent = math.sqrt(squares) / total  # parents share my patch, so their hops are only partly independent
    mean_v, mean_b, mean_time, out[FAULTS] = 0.0, 0.0j, 0.0, 0.0
    for a in range(count):
        weights[a] /= total
        mean_v += weights[a] * (old_v[a] + independent * new_v[a])
        mean_b += weights[a] * (old_b[a] + independent * new_b[a])
        out[FAULTS] += weights[a] * (old_faults[a] + independent * new_faults[a])
        mean_time += weights[a] * time[a]
    baseline = _mean_baseline(radius, heading, parents, weights, BASELINE * radio_m)
    place, mean_b = me + baseline, mean_b * unit(baseline) * unit(baseline)
    out[PX], out[PY], out[BX], out[BY] = place.real, place.imag, mean_b.real, mean_b.imag
    out[V], out[SURVEYED] = mean_v, mean_time


@kernel
def derive(
    beacon: Floats,
    offers: Floats,
    frames: Ints,
    links: Points,
    peers: Floats,
    tags: Ints,
    points: Points,
    variances: Floats,
    nominal: Floats,
    radio_m: float,
    built_s: float,
    edge: float,
    out: Floats,
) -> None:
    """One baseline, from the stake's own patch if the GPS stake is firmly in it, else from peers nearer to it."""
    road, usable = math.inf, np.zeros(len(offers))
    for slot in range(len(offers)):
        is_mapped = links[slot, NOISE].real > 0 and peers[slot, RANGE] > 0
        if is_mapped and offers[slot, FRAME] == frames[slot] and offers[slot, ROAD] < math.inf:
            usable[slot], road = 1.0, min(road, offers[slot, ROAD] + peers[slot, RANGE] + radio_m / ROAD_UNITS)
    for i in range(len(tags)):
        fitting_m = min(DETOUR * length(points[i] - points[0]), PATCH_RANGES * radio_m)
        near = beacon[PATH] < 1.1 * radio_m or (road == math.inf and beacon[PATH] < fitting_m)
        if tags[i] == int(beacon[TAG]) & 0xFFFF and near and (i > 0 or beacon[PATH] == 0):
            variance = _tie_m2(variances[i])
            out[PX], out[PY], out[V], out[BX], out[BY] = points[i].real, points[i].imag, variance, 0.0, 0.0
            out[ROAD], out[SURVEYED] = length(points[i] - points[0]), built_s
            out[FAULTS] = max(variance - _tie_m2(nominal[i]), 0.0)
            return
    if road > 3.0 * beacon[PATH] + 4.0 * radio_m:  # none, or one that has only been going round in circles
        out[ROAD] = math.inf
        return
    for slot in range(len(offers)):
        if offers[slot, ROAD] >= road - min(peers[slot, RANGE], NEARER * radio_m):
            usable[slot] = 0.0
    _fuse(offers, usable, links, points[0], thinness(peers), edge, radio_m, out)
    out[ROAD], out[SURVEYED] = road, min(out[SURVEYED], 0.5 * (out[SURVEYED] + built_s))


@inner
def _looseness(baseline: Floats, arm: complex, radio_m: float) -> float:
    """The variance of a baseline's bearing, for each radio range of its length."""
    return 2.0 * math.hypot(baseline[BX], baseline[BY]) * radio_m / (length(arm) + radio_m / 4) ** 3


@inner
def _sag_m(b: complex, arm: complex, radio_m: float) -> float:
    """A very loose baseline swings on an arc about its joint, so its length is in doubt too."""
    sideways_m = math.sqrt(2.0 * length(b))
    return SAG * sideways_m * max(sideways_m / (length(arm) + radio_m) - STRAIGHT_RAD, 0.0)


@kernel
def over_weak_joints(baselines: Floats, me: complex, radio_m: float) -> Floats:
    """The baselines, as if each were a witness of its own.

    Those that lie the same way and are unusually loose have come over one weak joint, and share its turn. Taken one by
    one they would outvote a sound receiver, so each gets the sideways variance of them all.
    """
    out = baselines.copy()
    for i in range(len(baselines)):
        arm, sharing = complex(baselines[i, PX], baselines[i, PY]) - me, 0.0
        for j in range(len(baselines)):
            if i != j and baselines[i, ROAD] < math.inf and baselines[j, ROAD] < math.inf:
                other = complex(baselines[j, PX], baselines[j, PY]) - me
                weak = min(_looseness(baselines[i], arm, radio_m), _looseness(baselines[j], other, radio_m))
                sharing += min(max(weak / WEAK_JOINT - 1.0, 0.0), 1.0) * math.exp(-norm2(unit(arm) - unit(other)))
        b = complex(baselines[i, BX], baselines[i, BY])
        if sharing:
            out[i, V] += sharing * length(b)
            out[i, FAULTS] += sharing * length(b)
            out[i, BX], out[i, BY] = (1.0 + sharing) * b.real, (1.0 + sharing) * b.imag
        if baselines[i, ROAD] < math.inf:
            sag_m2 = _sag_m(b, arm, radio_m) ** 2
            out[i, V], out[i, FAULTS] = out[i, V] + sag_m2, out[i, FAULTS] + sag_m2
    return out
