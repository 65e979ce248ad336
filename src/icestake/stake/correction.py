"""From the mesh to the world. The mesh floats; each GPS stake's residual (fix minus mesh) is interpolated over it.

The weights are ordinary kriging's, for a variogram that grows as distance to the power 1.5. They apply to the
particles as they do to the position, so the spread of the result is that of the corrected estimate.
"""

import math

import numpy as np

from icestake.stake.beacons import ANCHOR, ANCHORED, FIX_ERROR, PATH, SPEED_SIGMA, TIME, VARIANCE, VX, VY, X, Y
from icestake.stake.gaussian import length, norm2
from icestake.stake.kernel import inner, kernel
from icestake.stake.linalg import Floats, factor, substitute
from icestake.stake.particles import PARTICLES, Cloud, spread

ROUGH_M2 = 0.04  # a GPS stake's own error in the mesh, which says nothing about its surroundings
UNSEEN_SPEED = 0.1  # of the speed bound: a change of pace since the last fix
SHEAR = 0.25  # of the ice's speed: how much it differs a kilometre away


@kernel
def fix_at(row: Floats, now_s: float, bound_m_per_s: float) -> tuple[complex, float]:
    """A GPS stake's position carried to now, and the standard deviation that carrying it adds."""
    dt = now_s - row[TIME]
    speed_sigma = math.sqrt(row[SPEED_SIGMA] ** 2 + (UNSEEN_SPEED * bound_m_per_s) ** 2)
    return complex(row[X] + row[VX] * dt, row[Y] + row[VY] * dt), speed_sigma * abs(dt)


@inner
def _variogram(apart: complex) -> float:
    km = length(apart) / 1000.0
    return km * math.sqrt(km)


@kernel
def correct(
    table: Floats, clouds: Cloud, here: complex, now_s: float, bound_m_per_s: float, bent_m: float, shift: Cloud
) -> tuple[float, float, float, complex, float]:
    """Writes to `shift` what turns a mesh cloud at `here` into a world cloud.

    `bent_m` is how far the ice may have sheared, over a kilometre, without the mesh following. Returns the variance
    that the particles do not show, the variance owed to GPS alone, the fixes' mean age (negative if no GPS stake is
    in the mesh yet), and the interpolated velocity with its variance.
    """
    slots, n = np.zeros(len(table), np.int64), 0
    for slot in range(len(table)):
        if table[slot, PATH] < math.inf and table[slot, ANCHORED]:
            slots[n], n = slot, n + 1
    for k in range(PARTICLES + 1):
        shift[k] = 0.0
    if n == 0:
        return 0.0, 0.0, -1.0, 0.0j, bound_m_per_s**2
    residual, nugget, carried = np.zeros(n, np.complex128), np.zeros(n), np.zeros(n)
    shape, system, weights = np.zeros((n, n)), np.zeros((n, n)), np.ones(n)
    seen = modelled = span = 0.0
    for a in range(n):
        anchor = clouds[slots[a], ANCHOR]
        position, carried[a] = fix_at(table[slots[a]], now_s, bound_m_per_s)
        residual[a], nugget[a] = position - anchor[0], table[slots[a], VARIANCE] + carried[a] ** 2 + ROUGH_M2
        for b in range(a + 1):
            other = clouds[slots[b], ANCHOR]
            apart = _variogram(anchor[0] - other[0])
            shape[a, b] = shape[b, a] = _variogram(anchor[0] - here) + _variogram(other[0] - here) - apart
            if b < a:
                trust = 1.0 / (nugget[a] + nugget[b] + apart)
                seen += trust * (0.5 * norm2(residual[a] - residual[b]) - nugget[a] - nugget[b])
                modelled += trust * spread(anchor, other, -1.0)[0]
                span += trust * 2.0 * apart
    span += 0.02  # GPS stakes that stand close together say little about a kilometre
    unmodelled = 0.5 * bent_m**2 + max(seen - 1.5 * modelled, 0.0) / span
    for a in range(n):
        for b in range(n):
            system[a, b] = (unmodelled + 0.03 + modelled / span) * shape[a, b] + (nugget[a] if a == b else 0.0)
    factor(system)
    substitute(system, weights)
    total = 0.0
    for a in range(n):
        total += weights[a]
    gap = gps = age_s = mass = stale_m = speed_variance = fastest = 0.0
    velocity = 0.0j
    for a in range(n):
        row, weight = table[slots[a]], weights[a] / total
        shift[0] += weight * residual[a]
        for k in range(1, PARTICLES + 1):
            shift[k] += weight * (clouds[slots[a], FIX_ERROR, k] - clouds[slots[a], ANCHOR, k])
        for b in range(n):
            gap += weight * weights[b] / total * shape[a, b]
        gps, stale_m = gps + weight**2 * row[VARIANCE], stale_m + weight * carried[a]
        age_s, mass = age_s + abs(weight) * max(now_s - row[TIME], 0.0), mass + abs(weight)
        velocity += weight * complex(row[VX], row[VY])
        speed_variance += (weight * row[SPEED_SIGMA]) ** 2
        fastest = max(fastest, math.hypot(row[VX], row[VY]))
    gap = max(gap, 0.0)
    speed_variance += 0.5 * gap * (SHEAR * fastest) ** 2
    return unmodelled * gap + stale_m**2, gps, age_s / mass, velocity, speed_variance
