"""The shear or stretch that changes of a stake's links show together, where none shows it alone."""

import math

import numpy as np

from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import dot, norm2, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.radio.neighbours import MODES, RANGE

CHANCE = 2.0  # times the root mean square that noise gives a strain
LEAST_LINKS = 4
FOLLOWED = 0.5, 0.85  # shares of a strain: the mesh takes up the first where it is, while the ice beyond still trails


@inner
def _fit(place: complex, peers: Floats, clouds: Cloud, changes_m: Floats, sigma_m: float) -> tuple[complex, float]:
    """A strain in metres a metre, with twice its direction, and the square that noise would give it.

    A link without a change has a NaN. A change that stands far above all the others is not the ice's doing.
    """
    first_m = second_m = 0.0
    for change_m in changes_m:
        if abs(change_m) > second_m:
            first_m, second_m = max(first_m, abs(change_m)), min(first_m, abs(change_m))
    links, weight, pull, limit_m = 0, 0.0, 0.0j, second_m + sigma_m
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0 and not math.isnan(changes_m[slot]):
            range_m, change_m = peers[slot, RANGE], min(max(changes_m[slot], -limit_m), limit_m)
            links, weight = links + 1, weight + range_m**2
            pull += change_m * range_m * unit(clouds[slot, 0, 0] - place) ** 2
    if links < LEAST_LINKS:
        return 0.0j, 0.0
    return 4.0 * pull / weight, (4.0 * sigma_m) ** 2 / weight


@kernel
def shown(place: complex, peers: Floats, clouds: Cloud, changes_m: Floats, sigma_m: float) -> float:
    """The whole strain, or 0 if chance could have given it. `sigma_m` is the noise of one change."""
    strain, noise = _fit(place, peers, clouds, changes_m, sigma_m)
    return abs(strain) if norm2(strain) > CHANCE**2 * noise else 0.0


@kernel
def unfollowed(place: complex, peers: Floats, clouds: Cloud, look: Floats, sigma_m: float) -> float:
    """The strain of the ranges since a look, beyond chance, as far as the links' lengths in the mesh do not share it.

    `look` has a row of the ranges and one of those lengths, with 0 for none.
    """
    ranged_m, meshed_m = np.full(len(peers), math.nan), np.full(len(peers), math.nan)
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and min(peers[slot, RANGE], look[0, slot]) > 0:
            ranged_m[slot] = peers[slot, RANGE] - look[0, slot]
            meshed_m[slot] = abs(clouds[slot, 0, 0] - place) - look[1, slot] if look[1, slot] else 0.0
    strain, noise = _fit(place, peers, clouds, ranged_m, sigma_m)
    if norm2(strain) <= CHANCE**2 * noise:
        return 0.0
    followed = dot(_fit(place, peers, clouds, meshed_m, sigma_m)[0], strain) / norm2(strain)
    left = min(max((FOLLOWED[1] - followed) / (FOLLOWED[1] - FOLLOWED[0]), 0.0), 1.0)
    return left * math.sqrt(norm2(strain) - CHANCE**2 * noise)
