"""Starts for a patch whose links are a few of those in earshot, as on a scarce radio.

Its hops then say nothing of distance, so the first layout is as good as a guess, and quite other ones may fit as well.
"""

import math

import numpy as np

from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.jit import inner

SCATTERED = 32
FIRM_LINKS = 3.5  # for each stake: so many leave one layout, wherever they are
SWEEPS, FLATTENING = 60, 0.95


@inner
def scattered_count(ranges: Floats, strangers: Ints) -> int:
    """How many such starts a patch needs: none if it has many links, or if missing ones mostly mean distance."""
    n, links, guided = len(ranges), 0, 0
    for i in range(n):
        guided += strangers[i] != 0
        for j in range(i):
            links += ranges[i, j] > 0
    is_whole = 2 * links == n * (n - 1)
    return 0 if is_whole or 2 * guided > n or links >= FIRM_LINKS * n else SCATTERED


@inner
def scatter(ranges: Floats, span_m: float, number: int, out: Points) -> None:
    """Stress majorization from places that `number` fixes. A height lets points pass each other, and then shrinks."""
    n = len(out)
    at, pull = np.zeros((n, 3)), np.zeros(3)
    for i in range(n):
        for axis in range(3):
            at[i, axis] = span_m * (1e4 * math.sin(1.0 + axis + 3 * (i + n * number)) % 1.0 - 0.5)
    for sweep in range(SWEEPS):
        for i in range(n):
            pull[0] = pull[1] = pull[2] = 0.0
            links = 1e-9
            for j in range(n):
                if ranges[i, j] > 0:
                    dx, dy, dz = at[i, 0] - at[j, 0], at[i, 1] - at[j, 1], at[i, 2] - at[j, 2]
                    stretch = ranges[i, j] / math.sqrt(dx * dx + dy * dy + dz * dz + 1e-24) - 1.0
                    pull[0], pull[1], pull[2] = pull[0] + stretch * dx, pull[1] + stretch * dy, pull[2] + stretch * dz
                    links += 1.0
            for axis in range(3):
                at[i, axis] += 1.4 * pull[axis] / links
            at[i, 2] *= FLATTENING ** (8.0 * sweep / SWEEPS)
    for i in range(n):
        out[i] = complex(at[i, 0], at[i, 1])
