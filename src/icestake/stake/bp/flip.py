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
from icestake.stake.radio.neighbours import FLAGS, LINKS, MODES, RANGE, VARIANCE, WIDTH

NEAR = 0.3  # of the radio's range: a further reflection has other stakes in earshot, which the patch would show
YIELD = 2.0  # of a link's variance: the peers have bent towards the stake's present side
BENT_M2 = 1.0  # ... and one on few links by up to this much more
FEW = 6  # peers: with more, no two of them can outweigh the rest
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


@kernel
def flip_m2(place: complex, peers: Floats, clouds: Cloud, share: float, mean_m: float, radio_m: float) -> float:
    """The variance that holds the stake's reflections, but for those that the log-odds rules out.

    The mirror is the line of all its peers, or of any two if they are few: the other links may all be NLOS.
    """
    arms, moves, count = np.zeros(len(peers), np.complex128), np.zeros(1 + FEW * FEW, np.complex128), 0
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            arms[count], count = clouds[slot, 0, 0] - place, count + 1
    if count < 2:
        return 0.0
    moves[0], tried, pair = _across(arms[:count]), 1, np.zeros(2, np.complex128)
    for i in range(count * (2 < count <= FEW)):
        for j in range(i):
            pair[0], pair[1] = arms[i], arms[j]
            moves[tried], tried = _across(pair), tried + 1
    here, cost, furthest_m = place, math.nan, 0.0
    for k in range(tried):
        if length(moves[k]) <= NEAR * radio_m:
            if math.isnan(cost):
                here, cost = _settle(place, peers, clouds, share, mean_m)
            other, other_cost = _settle(place + moves[k], peers, clouds, share, mean_m)
            is_credible = other_cost - cost < DECISIVE and not (k and _falls_short(other, peers, clouds))
            if is_credible and length(other - here) > 1.0:
                furthest_m = max(furthest_m, length(other - place))
    return (furthest_m / DEVIATIONS) ** 2
