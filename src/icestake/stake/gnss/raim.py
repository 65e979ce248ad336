"""Whether a receiver is wrong, by receiver autonomous integrity monitoring (RAIM) with many hypotheses.

A GPS stake knows where its nearest fellows are in its own frame from ranges alone, so no fix can have bent that
figure. Every subset of the receivers is tried as the sound one: the figure is laid on their fixes, in both hands, and
each of the others is charged for an error of the size that it would then need.
"""

import math
from functools import cache
from typing import NamedTuple

import numpy as np

from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.particles import PARTICLES

PRIOR = 0.1  # the odds that a receiver is wrong, or the baseline to it
DECADES = math.log(1e4 / 2.0)  # an error is as likely to be of any order of size, from 2 m to 10 km
FREEDOM = 20.0  # of the Student-t misfit: baselines have heavy tails, and hardware may be worse than its data sheet
SHARED = 0.5  # of the bending of a shared road
KEENNESS = {3: 3.0, 4: 2.0}  # so few receivers absorb most of an error: their misfit counts this often towards doubt
FEW = 4  # among so few receivers, each places so much of the survey that it must allow for what no test could show
SMALL_SURVEY_M = 3000.0  # the radius of a box that is one district. In a larger one, news of most receivers comes late
SUBTLE_M = 6.0  # the deviation of an error that may pass the test ...
SUBTLE_ODDS, SPARED_ODDS = 0.3, 0.1  # ... and its prior odds: among three receivers, and with one to spare or to come
SLIGHT_M, GRAVE_M = 2.5, 3.5  # sound receivers often seem off by the first. Caution among few is whole from the second
SLIGHT_SHARE = 0.3  # of the prior odds, for a slight error
UNSEEN = 0.5  # of an error's variance counts towards its size among three, where no misfit need show it
CREDIBLE = 0.1  # regions hold the whole of an error this probable, and less of a less probable one
SHOWN, HIDDEN = 0.9, 0.33  # of its squared estimate and of its variance: as a fix's variance, regions then hold it
OPEN_HAND = 0.003  # a hand that fits this well, beside the other, is one that regions hold
COMMON_M, SHARPER = 2.0, 1.05  # sound receivers often have this doubt. Sides nearer in length may rank either way
BATCH = 0.03  # the odds that several given receivers share an offset, as when they are set to another datum
CLEAR_OFFSET = 30.0  # the chi-square from which such an offset is told from a bend of the baselines
STANDING_OFFSET, STANDING_ODDS = 15.0, 8.0  # one that was found stands down to this chi-square, and these odds against
FOLD_TURN, FOLD_STRETCH = 0.3, 0.2  # a fold moves a receiver by over this of its distance, and under this of that along
DILUTED = 2.5, 3.5  # the dilution over which a turn comes to rest on one fix. At the end of three in a row it is 2.1
BARE_SHARE = 0.45  # (2 / 3)²: an error passes unseen up to two deviations, and a region spans three of a doubt
MESH_SLACK = 1.6  # of the doubt that the mesh leaves: 16 particles understate a variance so far one time in seven
BARE_DEVIATIONS = 2.0  # among three, regions reach so far beyond the error that the mesh shows, however slight that is
SCATTERS_M, POOR = (2.0, 4.0, 8.0), 0.01  # by which all receivers may pass their data sheet, and the odds of each
SHOWN_POOR = 0.3  # the probability from which they are taken to
_HEADINGS = np.exp(2j * np.pi * np.arange(24) / 24)  # of an offset
_UNHEEDED = 1e-8  # the weight of a wrong receiver, which settles only what the sound ones leave free


class Figure(NamedTuple):
    """GPS stakes in one frame, this one first, with each one's covariance (v, b) there."""

    places: Points
    v: Floats
    b: Points


class Finding(NamedTuple):
    wrong: float  # the probability that this stake's fix is wrong
    error_m2: float  # the square of its error, averaged over the hypotheses
    log_fit: float  # of all the fixes, if this one is sound
    each_wrong: Floats  # `wrong` for every fix, this one first
    error: complex = 0j  # the likeliest error of this stake's fix, if it is wrong


class _Fits(NamedTuple):
    """Of a figure on the fixes, with a row for each hypothesis."""

    misses: Points  # of each fix, in the world
    chi2: Floats  # of each miss
    misfit: Floats  # the chi-square of the sound fixes and the scale error
    offset: Points  # of the fixes that share one


def with_shared_road(figure: Figure, roads_m: Floats) -> Figure:
    """Where the roads to the others run together, one bend turns them all, and looks like a move of this stake."""
    others, nearest = figure.places[1:], 1 + int(roads_m.argmin())
    shared_m = 0.5 * (roads_m[:, None] + roads_m - np.abs(others[:, None] - others)).min()
    bent_m2 = (figure.v[nearest] + abs(figure.b[nearest])) * (max(shared_m, 0.0) / (roads_m.min() + 1.0)) ** 3
    own = 0.5 * SHARED * bent_m2 * (np.arange(len(figure.v)) == 0)
    return Figure(figure.places, figure.v + own, figure.b - own * np.exp(2j * np.angle(figure.places[nearest])))


@cache
def _subsets(count: int) -> Floats:
    """Every set of sound receivers but the empty one, once for each hand."""
    sound = np.arange(1, 2**count)[:, None] >> np.arange(count) & 1
    return np.vstack([sound, sound]).astype(float)


def _fits(figure: Figure, fixes: Points, sound: Floats, scale_sigma: float, sharing: Floats | None = None) -> _Fits:
    """Fits a shift, a turn and a scale error for each hypothesis, and an offset of the fixes that are `sharing` one."""
    left = np.arange(len(sound))[:, None] >= len(sound) // 2
    places, b = np.where(left, figure.places.conj(), figure.places), np.where(left, figure.b.conj(), figure.b)
    heed = sound + _UNHEEDED
    share = heed / figure.v / (heed / figure.v).sum(axis=1, keepdims=True)
    places, fixes = (each - (share * each).sum(axis=1, keepdims=True) for each in (places, fixes))
    back = np.exp(-1j * np.angle((share * fixes * places.conj()).sum(axis=1, keepdims=True)))
    seen, offsets = fixes * back, [] if sharing is None else [sharing * back, 1j * sharing * back]

    def whitened(z: Points) -> Points:
        major, minor = (figure.v + np.abs(b)) ** -0.5, (figure.v - np.abs(b)) ** -0.5
        return 0.5 * (major + minor) * z + 0.5 * (major - minor) * np.exp(1j * np.angle(b)) * z.conj()

    columns = np.stack([np.ones_like(places), np.full_like(places, 1j), 1j * places, scale_sigma * places, *offsets])
    white, priors = whitened(columns), [1e-12, 1e-12, 1e-9, 1.0, 1e-12, 1e-12]
    normal = np.einsum("phn,qhn->hpq", heed * white.conj(), white).real + np.diag(priors[: len(columns)])
    pull = np.einsum("phn,hn->hp", heed * white.conj(), whitened(seen - places)).real
    step = np.linalg.solve(normal, pull[..., None])[..., 0]
    miss = seen - places - np.einsum("phn,hp->hn", columns, step)
    chi2, offset = np.abs(whitened(miss)) ** 2, step[:, 4:] @ np.array([1, 1j])[: len(offsets)]
    return _Fits(miss * back.conj(), chi2, (sound * chi2).sum(axis=1) + step[:, 3] ** 2, offset)


def _gravity(size_m2: Floats | float) -> Floats:
    """From 0 for an error that the noise of fixes and baselines can feign, to 1 for one that regions would miss."""
    return np.clip((np.sqrt(size_m2) - SLIGHT_M) / (GRAVE_M - SLIGHT_M), 0.0, 1.0)


def _precision(figure: Figure, scale_sigma: float, *errors: Points) -> Floats:
    """Of the fixes' misses, all x and then all y, when a centred figure is free to shift and turn.

    Each of the `errors` is a further way in which all its places may be off, at one standard deviation.
    """
    (places, v, b), count = figure, len(figure.v)
    free = np.array([np.full(count, 100.0), np.full(count, 100.0j), 0.1j * places, scale_sigma * places, *errors])
    columns = np.hstack([free.real, free.imag])
    noise = np.diag(np.r_[v + b.real, v - b.real]) + np.diag(b.imag, count) + np.diag(b.imag, -count)
    return np.linalg.inv(noise + columns.T @ columns)


def turn_share(place: complex, others: Points) -> float:
    """How far a fix alone sets the turn of a figure, from 0 to 1, because the others stand together far from it.

    That goes by its dilution: its distance from them, over the root of their summed squared spread.
    """
    dilution = abs(place - others.mean()) / (np.linalg.norm(others - others.mean()) + 1.0)
    return float(np.interp(dilution, DILUTED, (0.0, 1.0)))


def unchecked_turn_m2(figure: Figure, scale_sigma: float, is_bare: bool) -> float:
    """The doubt about a fix that alone sets the turn.

    Its error across the line to the others fits all evidence, up to some deviations of their own word on its place.
    So it counts for no more than that word. If the survey `is_bare`, with three or four, each sets part of it.
    """
    share, own = turn_share(figure.places[0], figure.places[1:]), [0, len(figure.v)]
    share = max(share, BARE_SHARE * is_bare)
    if not share:
        return 0.0
    precision = _precision(figure._replace(places=figure.places - figure.places.mean()), scale_sigma)
    return _unseen_m2(precision[np.ix_(own, own)], share)


def _unseen_m2(precision: Floats, share: float) -> float:
    major_m2 = 1.0 / max(np.linalg.eigvalsh(precision)[0], _UNHEEDED)
    return float(share * _gravity(major_m2) * major_m2)


def left_by_mesh_m2(tie_points: Points, variances: Floats, fixes: Points) -> float:
    """What is left of `unchecked_turn_m2` and `protection_m2` when the witness is the mesh, and not the baselines.

    A baseline rests on the roads between two stakes, and a settled mesh on every link, so it is several times sharper.
    `tie_points` are clouds. Their particles show how far the mesh may be bent, by the fixes that it started from too.
    """
    count, places = len(fixes), tie_points[:, 0]
    chi2, pull, own_precision = _fit_mesh(tie_points, variances, fixes)
    share = max(turn_share(places[0], places[1:]), BARE_SHARE)
    left_m2 = max(_own_error(chi2, pull, own_precision, count >= FEW)[1], _unseen_m2(own_precision, share))
    if count >= FEW:
        return MESH_SLACK * left_m2
    covariance = np.linalg.inv(own_precision + _UNHEEDED * np.eye(2))
    credible_m = np.linalg.norm(covariance @ pull) + BARE_DEVIATIONS * math.sqrt(np.linalg.eigvalsh(covariance)[1])
    return max(MESH_SLACK * left_m2, float(credible_m / 3.0) ** 2)


def shown_by_mesh_m2(tie_points: Points, variances: Floats, fixes: Points) -> float:
    """The doubt that the mesh's own misfit speaks for, which the baselines may be too weak to show."""
    return _own_error(*_fit_mesh(tie_points, variances, fixes), len(fixes) >= FEW)[2]


def _fit_mesh(tie_points: Points, variances: Floats, fixes: Points) -> tuple[float, Floats, Floats]:
    places, errors = tie_points[:, 0] - tie_points[:, 0].mean(), tie_points[:, 1:].T / math.sqrt(PARTICLES)
    precision = _precision(Figure(places, variances, np.zeros(len(fixes), complex)), 0.0, *errors)
    return _fit(places, fixes - fixes.mean(), precision)


def _misses(places: Points, fixes: Points) -> Floats:
    """Of centred fixes on a centred figure: all x, and then all y."""
    miss = fixes * np.exp(-1j * np.angle(fixes @ places.conj())) - places
    return np.r_[miss.real, miss.imag]


def _fit(places: Points, fixes: Points, precision: Floats) -> tuple[float, Floats, Floats]:
    """Of centred fixes on a centred figure: the chi-square, and the pull and the precision at the first."""
    misses, own = _misses(places, fixes), [0, len(fixes)]
    return float(misses @ precision @ misses), (precision @ misses)[own], precision[np.ix_(own, own)]


def protection_m2(figure: Figure, fixes: Points, scale_sigma: float, awaited: int = 0) -> tuple[float, float]:
    """The doubt that makes regions hold an error of this stake's fix which the others are too weak to rule out.

    That is aviation's protection level. It is largest for a receiver far from the others or in line with them, whose
    error passes for a turn of the whole figure. Also returns the part of it that the misfit speaks for.

    Nearly in line, an error can make the wrong hand fit better. Regions hold both hands then, so each needs its doubt.
    `awaited` counts further receivers that the survey rests on, to which there is no baseline yet.
    """
    count, fixes, centred = len(fixes), fixes - fixes.mean(), figure.places - figure.places.mean()
    hands = Figure(centred, figure.v, figure.b), Figure(centred.conj(), figure.v, figure.b.conj())
    fits = [_fit(hand.places, fixes, _precision(hand, scale_sigma)) for hand in hands]
    accounts = [_own_error(*fit, has_spare=count >= FEW or awaited > 0) for fit in fits]
    best = max(log_fit for log_fit, _, _ in accounts)
    held = [(min(math.exp(log_fit - best) / OPEN_HAND, 1.0), *rest) for log_fit, *rest in accounts]
    return max((share * doubt_m2, share * shown_m2) for share, doubt_m2, shown_m2 in held)


def _own_error(chi2: float, pull: Floats, precision: Floats, has_spare: bool) -> tuple[float, float, float]:
    """In one hand: the log likelihood of the fixes, and `protection_m2`."""
    covariance = np.linalg.inv(precision + np.eye(2) / SUBTLE_M**2)
    error, (minor_m2, major_m2) = covariance @ pull, np.linalg.eigvalsh(covariance)
    odds, unseen_m2 = (SPARED_ODDS, 0.0) if has_spare else (SUBTLE_ODDS, UNSEEN * major_m2)
    odds *= SLIGHT_SHARE + (1.0 - SLIGHT_SHARE) * float(_gravity(error @ error + unseen_m2))
    log_odds = 0.5 * (error @ pull + math.log(minor_m2 * major_m2)) + math.log(odds / SUBTLE_M**2)
    wrong = 0.5 + 0.5 * math.tanh(0.5 * log_odds)
    doubt_m2 = float(min(wrong / CREDIBLE, 1.0) * (SHOWN * error @ error + HIDDEN * major_m2))
    return float(np.logaddexp(0.0, log_odds) - 0.5 * chi2), doubt_m2, doubt_m2 * -math.expm1(-0.5 * error @ pull)


def scatter_m2(figure: Figure, fixes: Points, scale_sigma: float) -> float:
    """The variance by which every fix is worse than it says, if that explains them about as well as wrong ones do.

    Among poor receivers a few agree by chance, and would pass for sound ones that outvote the rest.
    """
    fixes, centred = fixes - fixes.mean(), figure.places - figure.places.mean()
    extras_m2, misses = np.square([0.0, *SCATTERS_M]), [_misses(centred, hand) for hand in (fixes, fixes.conj())]
    precisions = np.array([_precision(Figure(centred, figure.v + m2, figure.b), scale_sigma) for m2 in extras_m2])
    misfits, log_dets = np.minimum(*(each @ precisions @ each for each in misses)), np.linalg.slogdet(precisions)[1]
    if not misfits[0] > (redundancy := 2 * len(fixes) - 3):
        return 0.0
    logs = math.log(POOR) + 0.5 * (log_dets - log_dets[0] - (FREEDOM + redundancy) * np.log1p(misfits / FREEDOM))
    logs[0] = _weigh(figure, fixes, scale_sigma)[1]
    shares = np.exp(logs - np.logaddexp.reduce(logs))
    return float(shares @ extras_m2 / (1.0 - shares[0])) if 1.0 - shares[0] > SHOWN_POOR else 0.0


def implied_m(places: Points, doubts_m: Floats) -> float:
    """The doubt about the first of three receivers that follows from `doubts_m`, the others' about themselves.

    Three have one shape to check, so what looks like one's error may be another's, in the ratio of the opposite sides.
    A receiver that faces a longer side has shorter baselines, and sees what this one may not. Doubt passes only that
    way, so it cannot come back and keep itself alive.
    """
    opposite_m = np.abs(np.roll(places, 1) - np.roll(places, 2))
    ratios = opposite_m[1:] / (opposite_m[0] + 1.0)
    beyond_m = np.sqrt(np.maximum(doubts_m**2 - COMMON_M**2, 0.0))
    return min(float((ratios * beyond_m * (ratios > SHARPER)).max()), SUBTLE_M)


def tied_m(
    figure: Figure, fixes: Points, scale_sigma: float, is_standing: bool = False, is_lone: bool = False
) -> float:
    """The offset between two groups of two or more receivers, if that explains the fixes best; else 0.

    One mistake, such as a wrong datum, is as easily made on four receivers as on two. So no vote can settle it.
    A long baseline is five times as sharp along itself as across, so the offset is weighed by the whole covariances.
    A finding that `is_lone`, with no other receiver in doubt of itself, must be clearly the best.
    """
    count, subsets = len(fixes), _subsets(len(fixes))
    if count < FEW:
        return 0.0
    half = subsets[(subsets[:, 0] == 0) & (subsets.sum(axis=1) > 1) & (subsets.sum(axis=1) < count - 1)]
    left = np.arange(len(half))[:, None] >= len(half) // 2
    places, fixes = np.where(left, figure.places.conj(), figure.places), fixes - fixes[0]
    weights = [side / figure.v for side in (half, 1.0 - half)]

    def means(z: Points) -> list[Points]:
        return [(each * z).sum(axis=1, keepdims=True) / each.sum(axis=1, keepdims=True) for each in weights]

    inner = (fixes - np.where(half, *means(fixes))) * (places - np.where(half, *means(places))).conj()
    turn = np.exp(1j * np.angle((inner / figure.v).sum(axis=1, keepdims=True)))
    offsets = np.subtract(*means(fixes - turn * places))
    fits = _fits(figure, fixes - half * offsets, np.ones_like(half), scale_sigma, half)
    offset_chi2 = np.maximum(_fits(figure, fixes, np.ones((2, count)), scale_sigma).misfit.min() - fits.misfit, 0.0)
    least_chi2, odds = (STANDING_OFFSET, STANDING_ODDS * BATCH) if is_standing else (CLEAR_OFFSET, BATCH)
    logs = np.log((BATCH / STANDING_ODDS if is_lone else odds) / DECADES / (1.0 + offset_chi2))
    logs -= 0.5 * (FREEDOM + 2 * count - 5) * np.log1p(fits.misfit / FREEDOM)
    best = logs.argmax()
    if offset_chi2[best] > least_chi2 and logs[best] > _weigh(figure, fixes, scale_sigma)[1]:
        return float(abs(offsets[best, 0] + fits.offset[best]))
    return 0.0


def split_log_odds(
    figure: Figure, fixes: Points, scale_sigma: float, offset_m: float, unseen: int, *errors: Points
) -> float:
    """How much likelier the fixes are if two groups of two or more lie `offset_m` apart, than if all are sound.

    That is averaged over the groups and the headings. It is low only where the figure would have shown such an offset,
    and has not. The `unseen` receivers are not in it, and may be of either group. For `errors`, see `_precision`.
    """
    count, fixes, places = len(fixes) + unseen, fixes - fixes.mean(), figure.places - figure.places.mean()
    sides = _subsets(count)[: 2 ** (count - 1) - 1]
    sides = sides[(sides.sum(axis=1) > 1) & (sides.sum(axis=1) < count - 1), : len(fixes)]
    offsets = np.vstack([np.zeros(len(fixes)), np.kron(sides, offset_m * _HEADINGS[:, None])])
    logs = []
    for hand in np.positive, np.conj:
        precision = _precision(Figure(hand(places), figure.v, hand(figure.b)), scale_sigma, *map(hand, errors))
        misses = _misses(hand(places), fixes) - np.hstack([offsets.real, offsets.imag])
        logs.append(-0.5 * (misses @ precision * misses).sum(axis=1))
    either = np.logaddexp(*logs)
    return float(np.logaddexp.reduce(either[1:]) - math.log(len(either) - 1) - either[0])


def split_by_mesh(tie_points: Points, variances: Floats, fixes: Points) -> tuple[float, float]:
    """The best offset between two groups of two or more receivers, and the most chi-square that any offset explains."""
    count, fixes, places = len(fixes), fixes - fixes.mean(), tie_points[:, 0] - tie_points[:, 0].mean()
    errors = tie_points[:, 1:].T / math.sqrt(PARTICLES)
    precision = _precision(Figure(places, variances, np.zeros(count, complex)), 0.0, *errors)
    misses = min((_misses(places, hand) for hand in (fixes, fixes.conj())), key=lambda each: each @ precision @ each)
    sides = _subsets(count)[: 2 ** (count - 1) - 1]
    shifts = np.stack([np.hstack([sides, 0 * sides]), np.hstack([0 * sides, sides])], axis=1)
    pulls, normals = shifts @ precision @ misses, shifts @ precision @ shifts.transpose(0, 2, 1)
    offsets = np.linalg.solve(normals + _UNHEEDED * np.eye(2), pulls[..., None])[..., 0]
    explained, is_one = (offsets * pulls).sum(axis=1), np.isin(sides.sum(axis=1), (1, count - 1))
    return math.hypot(*offsets[np.where(is_one, -1.0, explained).argmax()]), float(explained.max())


def is_fold(figure: Figure, fixes: Points, offset_m: float) -> bool:
    """Whether a vast offset hardly shows in any length. A folded patch mirrors the baselines that come through it."""
    lengths_m = np.abs(fixes[1:] - fixes[0])
    stretch_m = np.abs(np.abs(figure.places[1:] - figure.places[0]) - lengths_m).max()
    return bool(offset_m > FOLD_TURN * np.median(lengths_m) and stretch_m < FOLD_STRETCH * offset_m)


def examine(figure: Figure, fixes: Points, scale_sigma: float) -> Finding:
    """`figure.v` includes the variance of the fixes. An error that fits all the other evidence counts as none."""
    return _weigh(figure, fixes, scale_sigma)[0]


def _weigh(figure: Figure, fixes: Points, scale_sigma: float) -> tuple[Finding, float]:
    """Also returns the log fit of the fixes under all the hypotheses together."""
    sound = _subsets(len(fixes))
    misses, chi2, misfit, _ = _fits(figure, fixes - fixes[0], sound, scale_sigma)
    redundancy, own_m2 = np.maximum(2.0 * sound.sum(axis=1) - 3.0, 0.0), np.abs(misses[:, 0]) ** 2
    charges = ((1.0 - sound) * np.log(PRIOR / DECADES / (1.0 + chi2))).sum(axis=1)

    def weighed(keenness: float) -> tuple[Floats, Floats]:
        logs = charges - 0.5 * keenness * (FREEDOM + redundancy) * np.log1p(misfit / FREEDOM)
        return logs, (1.0 - sound[:, 0]) * np.exp(logs - np.logaddexp.reduce(logs))

    logs, own_wrong = weighed(1.0)
    doubted = own_wrong + _gravity(own_m2) * (weighed(KEENNESS.get(len(fixes), 1.0))[1] - own_wrong)
    log_fit = np.logaddexp.reduce(logs[sound[:, 0] > 0])
    log_total = float(np.logaddexp.reduce(logs))
    each_wrong = np.exp(logs - log_total) @ (1.0 - sound)
    error = complex(misses[own_wrong.argmax(), 0])
    return Finding(float(own_wrong.sum()), float(doubted @ own_m2), float(log_fit), each_wrong, error), log_total
