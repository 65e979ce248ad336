"""The mirror of a single stake. Where its peers stand in a narrow band, their rings also meet on its other side.

An NLOS path or two can make that side fit better, and the two are too near for missing links to tell them apart.
"""

import math

import numpy as np

from icestake.stake.bootstrap.odds import DECISIVE, FAULT
from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import length, solve, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.core.range_model import LIAR_LOG, range_likelihood
from icestake.stake.radio.neighbours import FLAGS, LINKS, MODES, NLOS, RANGE, VARIANCE, WIDTH

NEAR = 0.3  # of the radio's range: a further reflection has other stakes in earshot, which the patch would show
YIELD = 2.0  # of a link's variance: the peers have bent towards the stake's present side
BENT_M2 = 1.0  # ... and one on few links by up to this much more
FEW = 6  # peers: with more, no two of them can outweigh the rest
OTHER_SIDE_M = 6.0  # a nearer crossing is within reach of the linear accounts, in separation.py
DEVIATIONS = 3.0  # at which the region must reach the other side


@inner
def _variance(peer: Floats) -> float:
    return YIELD * peer[VARIANCE] + min(peer[WIDTH] ** 2, BENT_M2) * (peer[FLAGS] // LINKS <= FEW)


@inner
def _settle(place: complex, peers: Floats, clouds: Cloud, share: float, mean_m: float) -> tuple[complex, float]:
    """The nearby place that fits the ranges best, and its negative log-likelihood."""
    cost = 0.0
    for blur_m2 in (4.0, 2.0, 1.0, 0.5, 0.0, 0.0, 0.0):
        cost, v, b, pull = 0.0, 0.1, 0.0j, 0.0j
        for slot in range(len(peers)):
            if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
                arm, variance = place - clouds[slot, 0, 0], _variance(peers[slot]) + blur_m2
                u, residual_m = unit(arm), peers[slot, RANGE] - length(arm)
                clear, nlos = range_likelihood(residual_m, variance, share, mean_m)
                total = clear + nlos + math.exp(-FAULT if residual_m > 0 else LIAR_LOG)  # no path is too long to be
                weight, cost = clear / (total * variance), cost - math.log(total)
                v, b, pull = v + 0.5 * weight, b + 0.5 * weight * u * u, pull + weight * residual_m * u
        place += solve(v, b, pull)
    return place, cost


@inner
def _falls_short(place: complex, peers: Floats, clouds: Cloud) -> bool:
    """Whether some range is plainly too short for a place, which no path can explain."""
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            short_m = length(place - clouds[slot, 0, 0]) - peers[slot, RANGE]
            if short_m > DEVIATIONS * math.sqrt(_variance(peers[slot])):
                return True
    return False


@inner
def _across(arms: Points) -> complex:
    """The way to the stake's reflection in the line through these peers."""
    centre = skew = 0.0j
    for arm in arms:
        centre, skew = centre + arm * (1.0 / len(arms)), skew + arm * arm
    return centre - unit(skew - len(arms) * centre * centre) * centre.conjugate()


@inner
def _crossing(one: complex, one_m: float, other: complex, other_m: float) -> complex:
    """Where two rings meet, to the left of the way from `one` to `other`, or where they come nearest."""
    apart_m = length(other - one) + 1e-9
    along_m = 0.5 * (apart_m + (one_m**2 - other_m**2) / apart_m)
    return one + unit(other - one) * complex(along_m, math.sqrt(max(one_m**2 - along_m**2, 0.0)))


@kernel
def blames_unplaced(peers: Floats) -> bool:
    """Whether a link to a peer without a place is blamed: a fault of the present side, which another may not need."""
    blamed = False
    for slot in range(len(peers)):
        blamed |= peers[slot, MODES] != 1 and peers[slot, RANGE] > 0 and peers[slot, NLOS] > 0
    return blamed


@kernel
def flip_m2(place: complex, peers: Floats, clouds: Cloud, share: float, mean_m: float, radio_m: float) -> float:
    """The variance that holds the stake's other sides, but for those that the log-odds rules out.

    One is its reflection in its peers' line. Among few peers, so is any crossing of two rings: the rest may be NLOS.
    """
    arms, ranges_m, count = np.zeros(len(peers), np.complex128), np.zeros(len(peers)), 0
    decisive = DECISIVE + FAULT * blames_unplaced(peers)
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            arms[count], ranges_m[count], count = clouds[slot, 0, 0] - place, peers[slot, RANGE], count + 1
    if count < 2:
        return 0.0
    moves, tried = np.zeros(FEW * FEW, np.complex128), 1
    moves[0] = _across(arms[:count])
    for i in range(count * (2 < count <= FEW)):
        for j in range(count):
            moves[tried] = _crossing(arms[i], ranges_m[i], arms[j], ranges_m[j])
            tried += i != j and length(moves[tried]) > OTHER_SIDE_M
    here, cost, furthest_m = place, math.nan, 0.0
    for k in range(tried):
        if length(moves[k]) <= NEAR * radio_m:
            if math.isnan(cost):
                here, cost = _settle(place, peers, clouds, share, mean_m)
            other, other_cost = _settle(place + moves[k], peers, clouds, share, mean_m)
            is_side = k == 0 or (length(other - here) > OTHER_SIDE_M and not _falls_short(other, peers, clouds))
            if is_side and length(other - here) > 1.0 and other_cost - cost < decisive:
                furthest_m = max(furthest_m, length(other - place))
    return (furthest_m / DEVIATIONS) ** 2
