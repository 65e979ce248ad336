"""Loopy belief propagation inside one compact mode.

There the product of the neighbours' messages linearises to one small weighted solve, the same for the position and
for each particle. Evidence that comes round a loop carries the noise it left with, so loops cannot shrink the spread.
"""

import math

import numpy as np

from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import dot, length, solve, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.particles import PARTICLES, Cloud
from icestake.stake.core.range_model import LIAR_LOG, hidden_variance, range_likelihood
from icestake.stake.radio.neighbours import (
    CONFIRMED,
    CORE,
    FLAGS,
    HIDDEN,
    LINKS,
    MISFIT,
    MISSED,
    MODES,
    MUTUAL,
    NLOS,
    RANGE,
    SHAKE,
    TIER,
    UNREAD,
    VARIANCE,
    WIDTH,
)

SHAKE_DECAY = 0.95  # a round: a link that has jumped is not taken for NLOS while the mesh follows it
IN_TOUCH = 4  # steps: a peer that has been heard within this many still holds the stake
CORE_LINKS = 5
OFF_AXIS_M = 10.0
WILD = 200.0  # chi-square of a range that is too short for its peer to be where it says
MOST_RUMOUR = 4.0  # one stake with a broken radio must not widen everyone around it


@inner
def _tier(row: Floats) -> int:
    """A peer's depth in the core, as far as this stake can lean on it: 0 if the link pulls one way."""
    return (int(row[FLAGS]) & CORE) // TIER if row[MUTUAL] > 0 else 0


@inner
def _displacement(peers: Floats) -> tuple[int, int]:
    """The deepest tier whose peers, with all deeper ones, can hold a stake. Also how many peers are placed."""
    placed = first = second = third = 0
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            tier = _tier(peers[slot])
            placed, first, second, third = placed + 1, first + (tier >= 1), second + (tier >= 2), third + (tier >= 3)
    enough = min(CORE_LINKS - 1, placed)
    return (first >= enough) + (second >= enough) + (third >= enough), placed


@kernel
def read_flags(peers: Floats, share: float, mean_m: float, core_peers: int) -> int:
    """Marks the peers' beliefs as read. Returns this stake's flags: its links, and its tier in the core.

    A stake with too few two-way links, or under `core_peers` of them to the core, is in tier 0. Any other is one deeper
    than the peers that it leans on.
    """
    linked = mutual = in_core = 0
    for slot in range(len(peers)):
        in_core += _tier(peers[slot]) > 0
        if peers[slot, RANGE] > 0:
            linked, mutual = linked + (not peers[slot, NLOS]), mutual + (peers[slot, MUTUAL] > 0)
    for slot in range(len(peers)):
        row = peers[slot]
        if row[UNREAD] and row[RANGE] > 0:  # each stake spends two of its links on its own two coordinates
            redundancy = 1.0 - 2.0 / max(linked, 1) - 2.0 / max(row[FLAGS] // LINKS, 1.0)
            row[HIDDEN] = hidden_variance(max(0.8 * redundancy, 0.02), math.sqrt(row[VARIANCE]), share, mean_m)
        row[UNREAD], row[SHAKE] = 0.0, row[SHAKE] * SHAKE_DECAY
    core = mutual >= min(CORE_LINKS, linked) and in_core >= core_peers
    tier = min(_displacement(peers)[0] + 1, CORE // TIER) if core else 0
    return LINKS * linked + TIER * tier


@kernel
def keep_momentum(peers: Floats, clouds: Cloud, momentum: Cloud, rounds: float, stepped: bool) -> None:
    """Moves the peers' clouds on at the stake's own momentum.

    Otherwise each lost frame is a brake on the mesh, and each link in an outage a tether. A stake that has lost touch
    with most of its peers leaves them be, since nothing else would stop it.
    """
    in_touch = 0
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            in_touch += 1 if peers[slot, MISSED] < IN_TOUCH else -1
    for slot in range(len(peers)):
        peers[slot, MISSED] += stepped
        if in_touch > 0 and peers[slot, MODES] == 1:
            for k in range(PARTICLES + 1):
                clouds[slot, 0, k] += rounds * momentum[k]


@inner
def _link(
    own: Cloud, theirs: Cloud, row: Floats, noise: Cloud, scale: Cloud, out: Floats
) -> tuple[complex, float, float]:
    """Writes a link's residual in each world. Returns its direction, their mean square, and a clear link's variance."""
    u, sigma_m, predicted = unit(own[0] - theirs[0]), math.sqrt(row[VARIANCE] + row[HIDDEN]), 0.0
    out[0] = row[RANGE] - length(own[0] - theirs[0])
    for k in range(1, PARTICLES + 1):
        out[k] = sigma_m * noise[k].real + row[RANGE] * scale[k].real - dot(u, own[k] - theirs[k])
        predicted += out[k] * out[k]
    predicted /= PARTICLES
    return u, predicted, 1.2 * row[VARIANCE] + 1.5 * max(predicted - sigma_m**2, 0.0) + row[SHAKE]


@inner
def nearest_mode(place: complex, clouds: Cloud, row: Floats) -> int:
    """Which of a peer's modes better fits its range."""
    if row[MODES] < 2:
        return 0
    return int(abs(length(place - clouds[1, 0]) - row[RANGE]) < abs(length(place - clouds[0, 0]) - row[RANGE]))


@kernel
def witnesses(
    own: Cloud, peers: Floats, clouds: Cloud, noise: Cloud, scale: Cloud, share: float, mean_m: float, lenient_m: float
) -> tuple[int, int]:
    """Counts the confirmed peers whose range fits a cloud, and those whose range cannot."""
    residuals = np.zeros(PARTICLES + 1)
    backing = against = 0
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0 and int(peers[slot, FLAGS]) & CONFIRMED:
            variance = _link(own, clouds[slot, 0], peers[slot], noise[slot], scale, residuals)[2]
            clear, nlos = range_likelihood(residuals[0], variance + lenient_m**2, share, mean_m)
            backing, against = backing + (clear > 0.2), against + (clear + nlos < math.exp(LIAR_LOG))
    return backing, against


@inner
def _unrest(place: complex, peers: Floats, clouds: Cloud) -> float:
    """If most links miss, it is the stake that is out of place. Returns a variance that keeps them all in play."""
    linked = missing = 0
    least = math.inf
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0 and not peers[slot, NLOS]:
            square, linked = (peers[slot, RANGE] - length(place - clouds[slot, 0, 0])) ** 2, linked + 1
            if square > 9.0 * peers[slot, VARIANCE]:
                missing, least = missing + 1, min(least, square)
    return least if missing >= 2 and 3 * missing > linked else 0.0


@kernel
def relax(
    own: Cloud,
    width_m: float,
    core: bool,
    many_modes: bool,
    twin: complex,
    peers: Floats,
    clouds: Cloud,
    noise: Cloud,
    scale: Cloud,
    share: float,
    mean_m: float,
    momentum: Cloud,
    step: Cloud,
) -> tuple[int, float, float, float, float]:
    """Writes the Gauss-Newton step towards the product of the peers' messages.

    A one-way link pushes without being pushed back, and would drive the mesh round if its push came back by any path.
    So a `core` stake hears only the deepest tiers that can hold it, and not a peer that leans on shallower ones. Peers
    with several modes are heard only if `many_modes`. `twin` is the stake's other mode, or this one if it has none: a
    peer that claims one side of their mirror is not heard.

    The step comes on top of `momentum`, the stake's move in each round (see `keep_momentum`).

    Returns the number of links used, how much worse they fit than the particles predict, the same averaged over the
    neighbourhood, the largest variance if the peers were exact, and the variance of linearising very short links.
    """
    displacement, placed = _displacement(peers)  # afresh, since a peer may have been muted after `read_flags`
    residuals, used = np.zeros(PARTICLES + 1), 0
    unrest = _unrest(own[0], peers, clouds)
    v = short = seen = expected = rumour = 0.0
    b = 0.0j
    for k in range(PARTICLES + 1):
        step[k] = 0.0
    for slot in range(len(peers)):
        row = peers[slot]
        if row[MODES] == 0 or row[RANGE] == 0 or (row[MODES] > 1 and not many_modes):
            continue
        if (
            row[MODES] == 1
            and abs(length(twin - clouds[slot, 0, 0]) - length(own[0] - clouds[slot, 0, 0])) > OFF_AXIS_M
        ):
            continue
        if core and _tier(row) < displacement:
            continue
        theirs = clouds[slot, nearest_mode(own[0], clouds[slot], row)]
        u, predicted, variance = _link(own, theirs, row, noise[slot], scale, residuals)
        square = residuals[0] ** 2 / variance
        if residuals[0] > 0:
            clear, nlos = range_likelihood(residuals[0], variance + unrest, share, mean_m)
            trust = (clear + 1e-12) / (clear + nlos + 1e-6) * (1.0 + share)
        elif placed > CORE_LINKS and not unrest and residuals[0] ** 2 > WILD * (row[VARIANCE] + row[SHAKE]):
            trust = 0.0  # the other links fit, and a peer that is out of step with them has a wide `variance` as well
        else:
            trust = 1.0 / (1.0 + (square * variance / (variance + unrest) / 25.0) ** 2)
        if row[NLOS] and square > 1.0:  # no blocked path is too short: a patch has then blamed the wrong link
            trust *= 0.03 if residuals[0] > 0 else 1.0
        elif row[NLOS]:
            trust *= 0.15
        # A much vaguer peer must not drag this stake along, and a very short link has no direction to speak of.
        vagueness = max(row[WIDTH] ** 2 - 4.0 * width_m**2, 0.0)
        weight = min(trust, 1.0) / (
            row[VARIANCE] + row[HIDDEN] + vagueness + 4.0 * variance**2 / (row[RANGE] ** 2 + variance)
        )
        v, b = v + 0.5 * weight, b + 0.5 * weight * u * u
        for k in range(PARTICLES + 1):
            step[k] += (weight * residuals[k]) * u
        if not row[NLOS]:
            used, rumour = used + 1, rumour + min(row[MISFIT], MOST_RUMOUR)
            if row[HIDDEN] < mean_m**2:  # or it is in dispute, and would make all others seem to fit well
                seen += min(square, 5.0 if residuals[0] > 0 else 9.0)
                expected += predicted / variance
            short += row[VARIANCE] / (1.0 + row[RANGE] ** 2 / (150.0 * row[VARIANCE]))
    stiffness = 1.06 * v + 0.3
    for k in range(PARTICLES + 1):  # the peers were heard half a round ago, and the momentum is a whole one
        step[k] = solve(stiffness, b, step[k] - (0.5 * v + 0.15) * momentum[k] - 0.5 * b * momentum[k].conjugate())
    misfit = (seen + 1.0) / (expected + 1.0)
    around = 0.12 * min(misfit, MOST_RUMOUR) + 0.88 * rumour / used if used else 1.0
    return used, misfit, around, 1.0 / (v + 0.01 - length(b)), 1.5 * short / max(used, 1)
