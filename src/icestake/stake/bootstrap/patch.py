"""Local frames: building and sending a stake's own patch, and laying its peers' patches over it."""

import math
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.patch_fit import procrustes
from icestake.stake.bootstrap.patch_solve import solve_patch
from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.bits import read_fields
from icestake.stake.core.gaussian import length, norm2, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MAX_PEERS

POINT_BYTES, _POINT_BITS = 6, np.array([16, 14, 14, 4])  # tag, x, y, variance
MAX_POINTS = MAX_PEERS + 1
SPARSE_POINTS = 14
_HALF_SPAN = 2**13
_UNITS_PER_RANGE = 2048
_LEAST_VARIANCE_M2 = 0.02
_VARIANCE_STEP = 1.6
MAX_VARIANCE_M2 = _LEAST_VARIANCE_M2 * _VARIANCE_STEP**15
LINE_M, LINE_SHARE = 2.5, 0.14  # points this near a line may be a straight row that both patches buckled alike
NARROW, ELONGATED = 0.38, 0.55  # a strip's standard deviation across, in radio ranges and over that along it
# An excess on all links is tried at this chi-square, and this far beyond the data sheet's. It stands if it saves this
# much chi-square, and leaves this share.
EXCESS_HINT, EXCESS_SIGMAS, EXCESS_GAIN, EXCESS_SHARE = 12.0, 4.0, 25.0, 0.8
MOST_EXCESS = 0.6  # of the radio's range: more would shrink the links to nothing, and such a patch fits any ranges
LINEAR_EXCESS = 0.05  # of the radio's range: a larger one bends the first layout, and takes a second step to find
FLAT_SIGMAS = 4.0  # of a link
FIRM_M2, TOGETHER = 1.0, 4.0  # a point's variance beyond the first is shared with about so many others
THEIR_NOMINAL = 4.0  # at most, times a point's own: it may lie at the rim of the peer's patch
MIRROR_GAP = 60.0  # by this much chi-square the other reflection must fit worse
LINE_TURN, PAIR_TURN = 3.7, 5.5  # measured: a line's points err together, so it turns this much more than they suggest
LINE_MISFIT = 6.0  # chi-square for each degree of freedom

# How a peer's frame maps into mine: z -> ROTATION * (conj(z) if FLIP else z) + SHIFT. NOISE holds the variances of
# the shift at PIVOT (real part) and of the rotation (imaginary part); it is zero if there is no such map. They allow
# for hidden paths and rival layouts. NOMINAL holds the same two without such faults.
ROTATION, SHIFT, PIVOT, NOISE, FLIP, NOMINAL = range(6)
LINK_FIELDS = 6


class Patch(NamedTuple):
    tags: Ints
    points: Points
    variances: Floats

    def unnamed(self) -> "Patch":
        """The same points, under tags that match none."""
        return self._replace(tags=np.full_like(self.tags, -1))


@kernel
def _unpack(data: bytes, unit_m: float) -> tuple[Ints, Points, Floats]:
    count = min(len(data) // POINT_BYTES, MAX_POINTS)
    tags, points, variances = np.zeros(count, np.int64), np.zeros(count, np.complex128), np.zeros(count)
    fields = np.zeros(len(_POINT_BITS), np.int64)
    for i in range(count):
        read_fields(data, POINT_BYTES * i, _POINT_BITS, fields)
        tags[i], points[i] = fields[0], unit_m * complex(fields[1] - _HALF_SPAN, fields[2] - _HALF_SPAN)
        variances[i] = _LEAST_VARIANCE_M2 * _VARIANCE_STEP ** float(fields[3])
    return tags, points, variances


def unpack_patch(data: bytes, model: Model) -> Patch:
    return Patch._make(_unpack(data, model.range_m / _UNITS_PER_RANGE))


def pack_patch(patch: Patch, model: Model) -> bytes:
    out = bytearray()
    for tag, point, variance in zip(patch.tags.tolist(), patch.points.tolist(), patch.variances.tolist(), strict=True):
        place = point * _UNITS_PER_RANGE / model.range_m
        x, y = round(place.real) + _HALF_SPAN, round(place.imag) + _HALF_SPAN
        if 0 <= x < 2 * _HALF_SPAN and 0 <= y < 2 * _HALF_SPAN:
            code = min(max(round(math.log(variance / _LEAST_VARIANCE_M2, _VARIANCE_STEP)), 0), 15)
            out += (tag | x << 16 | y << 30 | code << 44).to_bytes(POINT_BYTES, "little")
    return bytes(out)


class Built(NamedTuple):
    whole: Patch  # the trusted points, the stake itself first
    sent: Patch  # those of them that are worth sending
    nlos: list[int]  # the tags of the peers whose path looks NLOS
    excess_m: float  # by which all ranges here read long, if they plainly do. The points are without it
    nominal: Floats  # the variances of `whole` if no path is hidden and no rival layout is right


def build_patch(
    lists: bytes,
    sparse: bool,
    complete: bool,
    model: Model,
    sigma_m: float = 0.0,
    gps_tags: Iterable[int] = (),
    allows_kinks: bool = False,
) -> Built | None:
    """From range lists. Only `complete` ones show that two stakes are far apart. Steep links have a `sigma_m`."""
    solve = partial(
        solve_patch,
        np.frombuffer(lists, np.uint16),
        model.range_unit_m,
        36 if sparse else 24,
        2 if sparse else 3,
        MAX_PEERS if complete else 0,
        model.range_m,
        max(model.link_sigma_m, sigma_m),
        model.nlos_share,
        model.nlos_mean_m,
        np.fromiter(gps_tags, np.int64),
        allows_kinks,
    )
    solved, excess_m = solve(0.0), 0.0
    cost, left_m, precision = solved[5:8]
    is_hinted = left_m**2 * precision > EXCESS_HINT and abs(left_m) > EXCESS_SIGMAS * model.sheet.ranging.offset_sigma_m
    is_hinted &= abs(left_m) < MOST_EXCESS * model.range_m
    if is_hinted and abs(left_m) > LINEAR_EXCESS * model.range_m:
        refined_m = left_m + solve(left_m)[6]
        left_m = refined_m if abs(refined_m) < MOST_EXCESS * model.range_m else left_m
    if is_hinted and (shortened := solve(left_m))[5] < min(cost - EXCESS_GAIN, EXCESS_SHARE * cost):
        solved, excess_m = shortened, left_m
    tags, points, variances, ring, dropped = solved[:5]
    values = variances.tolist()
    trusted = [i for i, variance in enumerate(values) if variance < MAX_VARIANCE_M2]
    if len(trusted) < 4 or trusted[0] != 0:
        return None
    sent = [i for i in trusted if i < ring]
    if sparse:
        sent += sorted(trusted[len(sent) :], key=values.__getitem__)[: max(SPARSE_POINTS - len(sent), 0)]
    points = points - points[0]
    whole, part = (Patch(tags[rows], points[rows], variances[rows]) for rows in (trusted, sent))
    return Built(whole, part, [int(tags[i]) for i in range(ring) if dropped >> i & 1], excess_m, solved[8][trusted])


@inner
def _extent(points: Points, weights: Floats, centre: complex, thin_m: float, share: float) -> tuple[float, float, bool]:
    """The total weight, the inertia, and whether the spread across is under `thin_m` and that `share` of its length."""
    total, inertia, skew = 0.0, 1e-9, 0.0j
    for i in range(len(points)):
        total, inertia = total + weights[i], inertia + weights[i] * norm2(points[i] - centre)
        skew += weights[i] * (points[i] - centre) * (points[i] - centre)
    return total, inertia, inertia - length(skew) < min(2.0 * total * thin_m**2, share**2 * (inertia + length(skew)))


@inner
def _shared(weights: Floats, total: float) -> float:
    """How many points err as one. What is loose in a patch hangs on a weak joint, so its errors do not average out."""
    loose = 0.0
    for weight in weights:
        loose += weight * max(1.0 - weight * FIRM_M2, 0.0) / total
    return 1.0 + TOGETHER * loose


@kernel
def align(
    tags: Ints, points: Points, variances: Floats, own_tags: Ints, own: Points, own_variances: Floats, link: Points
) -> bool:
    """Fits a patch onto mine and writes the map to `link`. Sheds the points in dispute; refuses an unclear mirror."""
    target, weights = np.zeros(len(tags), np.complex128), np.zeros(len(tags))
    common = 0
    for i in range(len(tags)):
        for j in range(len(own_tags)):
            if tags[i] == own_tags[j] and weights[i] == 0:
                target[i], weights[i], common = own[j], 2.0 / (variances[i] + own_variances[j]), common + 1
    link[NOISE] = 0.0
    for kept in range(common, max(2, (2 * common - 1) // 3), -1):
        straight, mirrored = procrustes(points, target, weights, False), procrustes(points, target, weights, True)
        flip = mirrored[3] < straight[3]
        rotation, shift, pivot, misfit, worst, worst_misfit = mirrored if flip else straight
        if worst_misfit > 20.0:
            weights[worst] = 0.0
            continue
        total, inertia, is_line = _extent(target, weights, pivot, LINE_M, LINE_SHARE)
        if is_line:
            return False
        worse = max(1.0, misfit / (2 * kept - 3))
        if abs(straight[3] - mirrored[3]) < MIRROR_GAP * worse or length(pivot) > 1e7:
            return False
        link[ROTATION], link[SHIFT], link[PIVOT], link[FLIP] = rotation, shift, pivot, 1.0 if flip else 0.0
        worse *= _shared(weights, total)
        link[NOISE] = link[NOMINAL] = complex(worse / total, worse / inertia)
        return True
    return False


@kernel
def set_nominal(
    tags: Ints, variances: Floats, own_tags: Ints, own: Points, own_variances: Floats, nominal: Floats, link: Points
) -> None:
    """Takes the faults out of the NOMINAL noise of a map that `align` has made.

    A peer sends no nominal variances, but its patch has much the same links as this one.
    """
    weights, total, inertia, firm_total, firm_inertia = np.zeros(len(tags)), 0.0, 0.0, 1e-9, 1e-9
    for i in range(len(tags)):
        for j in range(len(own_tags)):
            if tags[i] == own_tags[j] and weights[i] == 0:
                weights[i], arm_m2 = 2.0 / (variances[i] + own_variances[j]), norm2(own[j] - link[PIVOT])
                firm = 2.0 / (min(variances[i], THEIR_NOMINAL * nominal[j]) + nominal[j])
                total, inertia = total + weights[i], inertia + weights[i] * arm_m2
                firm_total, firm_inertia = firm_total + firm, firm_inertia + firm * arm_m2
    noise = link[NOISE] / _shared(weights, total)
    link[NOMINAL] = complex(noise.real * total / firm_total, noise.imag * inertia / firm_inertia)


class Line(NamedTuple):
    """The stakes that two patches share, taken as a line: in the peer's frame, in mine, and the error between them."""

    their_middle: complex
    their_direction: complex
    middle: complex
    direction: complex
    shift_m2: float
    turn_rad2: float


def shared_line(theirs: Patch, own: Patch) -> Line | None:
    """None if the patches share fewer than two stakes, or disagree on them either way up."""
    _, i, j = np.intersect1d(theirs.tags, own.tags, return_indices=True)
    if len(i) < 2:
        return None
    weights = 1.0 / (theirs.variances[i] + own.variances[j])
    total = float(weights.sum())
    their_middle, middle = (complex(weights @ points) / total for points in (theirs.points[i], own.points[j]))
    their_arms, arms = theirs.points[i] - their_middle, own.points[j] - middle
    their_direction = unit(complex(weights @ their_arms**2)) ** 0.5
    their_arms /= their_direction
    direction = unit(complex(weights * their_arms.real @ arms))
    misfit = min(float(weights @ np.abs(arms / direction - each) ** 2) for each in (their_arms, their_arms.conj()))
    worse = max(misfit / (2 * len(i) - 3), 1.0)
    if worse > LINE_MISFIT:
        return None
    turn_rad2 = worse * (PAIR_TURN if len(i) == 2 else LINE_TURN) / (float(weights @ their_arms.real**2) + 1e-9)
    return Line(their_middle, their_direction, middle, direction, 2.0 * worse * len(i) / total, turn_rad2)


@kernel
def is_narrow(points: Points, radio_m: float) -> bool:
    centre = 0.0j
    for point in points:
        centre += point * (1.0 / len(points))
    return _extent(points, np.ones(len(points)), centre, NARROW * radio_m, ELONGATED)[2]


def flat_band_m(points: Points, sigma_m: float) -> float:
    """The width of the points' band, if changing sides in it would alter ranges by little more than noise; else 0.

    Such a patch is often twisted, by far more than its variances show.
    """
    arms = points - points.mean()
    square_m2 = float(np.mean(np.abs(arms) ** 2))
    across_m2 = max(square_m2 - float(abs(np.mean(arms**2))), 0.0) / 2
    change_m = 2 * across_m2 / math.sqrt(2 * square_m2 + 1e-9)  # of a range of the usual length
    return 2 * math.sqrt(across_m2) if change_m < FLAT_SIGMAS * sigma_m else 0.0


def moved_into(patch: Patch, link: Points) -> Patch:
    points = patch.points.conj() if link[FLIP].real else patch.points
    return patch._replace(points=link[ROTATION] * points + link[SHIFT])
