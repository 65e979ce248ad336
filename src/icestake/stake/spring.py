"""Lets GPS bend the mesh without moving it: each GPS stake pulls with the part of its residual that no shift, turn or
scale of the whole mesh explains. Such pulls add up to none, so the mesh still floats."""

import math

import numpy as np

from icestake.stake.beacons import ANCHOR, ANCHORED, FIX_ERROR, PATH, VARIANCE
from icestake.stake.correction import STALE_M2, fix_at
from icestake.stake.gaussian import norm2
from icestake.stake.kernel import kernel
from icestake.stake.linalg import Floats
from icestake.stake.particles import PARTICLES, Cloud

STRENGTH = 1.0
SHARE = 1.0  # of an anchor's looseness
AGE, LINKS = 15, 2  # a GPS stake pulls once its mode is older than this, and has this many links


@kernel
def spring(
    table: Floats, clouds: Cloud, own: int, place: Cloud, now_s: float, bound_m_per_s: float, force: Cloud
) -> float:
    """Writes the pull on the GPS stake in slot `own`, which the mesh has at `place`. Returns its stiffness."""
    n = len(table)
    weights, arms, residuals = np.zeros(n), np.zeros(n, np.complex128), np.zeros((n, PARTICLES + 1), np.complex128)
    mass, centre, own_m2, others = 0.0, 0.0j, 0.0, 0
    for slot in range(n):
        row = table[slot]
        if row[PATH] < math.inf and row[ANCHORED]:
            cloud = place if slot == own else clouds[slot, ANCHOR]
            position, carried = fix_at(row, now_s, bound_m_per_s)
            for k in range(1, PARTICLES + 1):
                residuals[slot, k] = clouds[slot, FIX_ERROR, k] - cloud[k]
            residuals[slot, 0], arms[slot] = position - cloud[0], cloud[0] - place[0]
            variance = row[VARIANCE] + carried**2 + SHARE * row[ANCHORED] + STALE_M2
            if slot == own:
                own_m2 = variance
            else:
                weights[slot], others = 1.0 / variance, others + 1
                mass, centre = mass + weights[slot], centre + weights[slot] * arms[slot]
    for k in range(PARTICLES + 1):
        force[k] = 0.0
    if others < 2 or not own_m2:
        return 0.0
    centre, inertia = centre / mass, 1.0
    for slot in range(n):
        inertia += weights[slot] * norm2(arms[slot] - centre)
    stiffness = STRENGTH / (own_m2 + 1.0 / mass + norm2(centre) / inertia)
    for slot in range(n):
        share = weights[slot] * (1.0 / mass - centre * (arms[slot] - centre).conjugate() / inertia)
        for k in range(PARTICLES + 1):
            force[k] += stiffness * ((slot == own) - share) * residuals[slot, k]
    return stiffness
