"""From the mesh to the world. The mesh floats; each GPS stake's residual (fix minus mesh) is interpolated over it.

The weights are ordinary kriging's, for a variogram that grows as distance to the power 1.5, plus a turn and a scale
error. They apply to the particles as they do to the position, so the spread of the result is that of the corrected
estimate.
"""

import math

import numpy as np

from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import dot, length, norm2
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.linalg import factor, substitute
from icestake.stake.core.particles import PARTICLES, Cloud
from icestake.stake.gnss.beacons import FIX_ERROR, PATH, TIE_POINT, TIED, TIME, VARIANCE, VX, VY, X, Y
from icestake.stake.gnss.flow import flow
from icestake.stake.gnss.raim import FEW

BOUND_DEVIATIONS = 2.5  # the most that ice within the speed bound can do unseen is this many standard deviations
STEPPED = 0.35  # of an unexplained slope: part of it is a step, as at a surge's edge, and far from most stakes
SIMILAR = 0.001  # how far the whole mesh may be turned, in radians, or off in scale
TURN_CHI2 = 3.0  # over days the flow turns it much further, which shows as a fit this far beyond chance
STALE_M2 = 0.05  # the mesh has moved a little since a tie point was sent
DOUBTED_M2 = 1.0  # a tie point this much looser than the best is doubted, and may be right after all ...
OVERRULED = 0.2  # ... so this share of the square of the move that it was denied is added to the variance
KEPT, PASSING_M2 = 0.15, 4.0  # of the doubt about a fix, beyond what sound ones often have: a region then holds it
MISTIED = 0.5  # of the squared miss at a loosely tied anchor; fitted to the worst districts of sparse surveys
LOOSE_M2 = 10.0  # a looser tie counts for less than a whole one in the variance factor
PRIOR_FREEDOM = 1.0  # what the data sheet counts for in the variance factor, in degrees of freedom


@kernel
def fix_at(row: Floats, now_s: float, bound_m_per_s: float) -> tuple[complex, float]:
    """A GPS stake's position carried to now, and the standard deviation that carrying it adds.

    However well its velocity was known, the ice may have halted, surged or turned aside since the fix.
    """
    dt = now_s - row[TIME]
    speed_sigma = math.sqrt(bound_m_per_s**2 + row[VX] ** 2 + row[VY] ** 2) / BOUND_DEVIATIONS
    return complex(row[X] + row[VX] * dt, row[Y] + row[VY] * dt), speed_sigma * abs(dt)


@inner
def _variogram(apart: complex) -> float:
    km = length(apart) / 1000.0
    return km * math.sqrt(km)


@inner
def _shapes(clouds: Cloud, slots: Ints, own: Cloud) -> tuple[Floats, Points, float]:
    """The covariance of the mesh's errors at the GPS stakes, less its error here: by the variogram at unit slope, and
    by the particles. Also the slope that the particles show, as the lower median over the GPS stakes."""
    n = len(slots)
    shape, sampled, slope = np.zeros((n, n)), np.zeros((n, n), np.complex128), 0.0
    for a in range(n):
        one = clouds[slots[a], TIE_POINT]
        for b in range(a + 1):
            other, total = clouds[slots[b], TIE_POINT], 0.0j
            for k in range(1, PARTICLES + 1):
                total += (one[k] - own[k]) * (other[k] - own[k]).conjugate()
            sampled[a, b], sampled[b, a] = total * (0.5 / PARTICLES), total.conjugate() * (0.5 / PARTICLES)
            shape[a, b] = _variogram(one[0] - own[0]) + _variogram(other[0] - own[0]) - _variogram(one[0] - other[0])
            shape[b, a] = shape[a, b]
    for a in range(n):
        below = 0
        for b in range(n):
            below += sampled[b, b].real * (shape[a, a] + 0.3) < sampled[a, a].real * (shape[b, b] + 0.3)
        if below <= (n - 1) // 2:
            slope = max(slope, sampled[a, a].real / (shape[a, a] + 0.3))
    return shape, sampled, slope


@inner
def fitted_turn(places: Points, residual: Points, nugget: Floats) -> tuple[float, float]:
    """The sine of the turn that fits the residuals, and the share of its square that is beyond chance."""
    n, mass, centre = len(places), 0.0, 0.0j
    for a in range(n):
        mass, centre = mass + 1.0 / nugget[a], centre + places[a] / nugget[a]
    inertia, turn = 1.0, 0.0
    for a in range(n):
        arm = places[a] - centre / mass
        inertia, turn = inertia + norm2(arm) / nugget[a], turn + dot(1j * arm, residual[a]) / nugget[a]
    turn /= inertia
    return turn, max(1.0 - TURN_CHI2 * (1.0 / inertia + SIMILAR**2) / (turn * turn + 1e-18), 0.0)


@inner
def _slope_unexplained(shape: Floats, sampled: Points, residual: Points, nugget: Floats, slope: float) -> float:
    """The slope that the residuals show beyond the particles and `slope`, less what chance could give."""
    excess, information = 0.0, 1e-9
    for a in range(len(residual)):
        for b in range(a):
            span = shape[a, a] + shape[b, b] - 2.0 * shape[a, b]
            expected = nugget[a] + nugget[b] + slope * span + (sampled[a, a] + sampled[b, b] - 2.0 * sampled[a, b]).real
            excess += span * (0.5 * norm2(residual[a] - residual[b]) - expected) / expected**2
            information += (span / expected) ** 2
    return max(excess - 2.0 * math.sqrt(information), 0.0) / (information + 0.05)


@inner
def _weights(system: Points) -> tuple[Points, Floats]:
    """The weights of least variance that add up to 1, and the system's factor as a real matrix.
    Being complex, the weights can undo a turn or a scale error."""
    n = len(system)
    real, solved, weights = np.zeros((2 * n, 2 * n)), np.zeros(2 * n), np.zeros(n, np.complex128)
    for a in range(n):
        solved[a] = 1.0
        for b in range(n):
            real[a, b] = real[n + a, n + b] = system[a, b].real
            real[n + a, b] = system[a, b].imag
    factor(real)
    substitute(real, solved)
    total = 0.0
    for a in range(n):
        total += solved[a]
    for a in range(n):
        weights[a] = complex(solved[a] / total, -solved[n + a] / total)
    return weights, real


@inner
def _variance_factor(lower: Floats, residual: Points, shift: complex, tied_m2: Floats) -> float:
    """How much more the residuals differ from each other than the system expects.

    A loose tie is no degree of freedom: the first tie points are the fixes themselves, and fit whatever the mesh does.
    """
    n, chi2, firm = len(residual), 0.0, 0.0
    solved = np.zeros(2 * n)
    for a in range(n):
        solved[a], solved[n + a] = (residual[a] - shift).real, (residual[a] - shift).imag
    substitute(lower, solved)
    for a in range(n):
        chi2 += dot(residual[a] - shift, complex(solved[a], solved[n + a]))
        firm += min(LOOSE_M2 / tied_m2[a], 1.0)
    return (chi2 + PRIOR_FREEDOM) / (max(2 * firm - 2, 0.0) + PRIOR_FREEDOM)


@inner
def _mistied(tied_m2: Floats, weights: Points, residual: Points) -> float:
    """How far the correction misses the anchors that it leans on, squared, as far as their ties are loose.

    Such a tie may hide an NLOS path that moves a whole district, or the mesh may be bent. Nothing here can tell which.
    """
    shift, square = 0.0j, 0.0
    for a in range(len(weights)):
        shift += weights[a] * residual[a]
    for a in range(len(weights)):
        square += length(weights[a]) * min(tied_m2[a] / DOUBTED_M2, 1.0) * norm2(residual[a] - shift)
    return square


@inner
def _denied(system: Points, loose_m2: Floats, residual: Points, shift: complex) -> float:
    """How much further the doubted tie points would move the stake if they were believed, squared. Spoils `system`."""
    most_m2, doubted = math.inf, False
    for a in range(len(system)):
        most_m2 = min(most_m2, loose_m2[a] + DOUBTED_M2)
    for a in range(len(system)):
        system[a, a] -= max(loose_m2[a] - most_m2, 0.0)
        doubted |= loose_m2[a] > most_m2
    if not doubted:
        return 0.0
    weights = _weights(system)[0]
    for a in range(len(system)):
        shift -= weights[a] * residual[a]
    return norm2(shift)


@inner
def _kept(table: Floats, slots: Ints, arms: Points, spun: float) -> tuple[float, float]:
    """The mesh was seated on each fix before it was doubted, and keeps its error after the weights have left it.

    Returns the variance that this leaves here, and `spun` with the turn that the doubted fixes gave the whole mesh.
    Among more anchors, the resection outvoted them.
    """
    held = 0
    for slot in range(len(table)):
        held += table[slot, PATH] < math.inf
    if held > FEW:
        return 0.0, spun
    least_m2, centre = math.inf, 0.0j
    for a in range(len(slots)):
        least_m2, centre = min(least_m2, table[slots[a], VARIANCE]), centre + arms[a] / len(slots)
    left_m2, mass, torque, inertia = 0.0, 0.0, 0.0, 1.0
    for a in range(len(slots)):
        kept_m2 = KEPT * max(table[slots[a], VARIANCE] - least_m2 - PASSING_M2, 0.0)
        nearness, lever_m2 = 1.0 / (1.0 + norm2(arms[a])), norm2(arms[a] - centre)
        left_m2, mass = left_m2 + nearness**2 * kept_m2, mass + nearness
        torque, inertia = torque + lever_m2 * kept_m2, inertia + lever_m2
    return left_m2 / mass**2, math.sqrt(spun**2 + 2.0 * torque / inertia**2)


@kernel
def correct(
    table: Floats,
    clouds: Cloud,
    own: Cloud,
    now_s: float,
    bound_m_per_s: float,
    bent_m: float,
    spun: float,
    shift: Cloud,
) -> tuple[float, float, float, complex, float, Points, float, float]:
    """Writes to `shift` what turns the mesh cloud `own` into a world cloud.

    `bent_m` is how far the ice may have sheared, over a kilometre, without the mesh following, and `spun` how far it
    may have turned, in radians. Returns the variance that the particles do not show, the residuals' variance factor,
    the fixes' mean age (negative if no GPS stake is in the mesh yet), the interpolated velocity with its variance,
    the weights by slot, and two parts of the first variance: that of old fixes, and the miss at loose ties.
    """
    slots, n = np.zeros(len(table), np.int64), 0
    for slot in range(len(table)):
        if table[slot, PATH] < math.inf and table[slot, TIED]:
            slots[n], n = slot, n + 1
    for k in range(PARTICLES + 1):
        shift[k] = 0.0
    by_slot = np.zeros(len(table), np.complex128)
    if n == 0:
        return 0.0, 1.0, -1.0, 0.0j, bound_m_per_s**2, by_slot, 0.0, 0.0
    slots, residual, nugget, carried = slots[:n], np.zeros(n, np.complex128), np.zeros(n), np.zeros(n)
    arms, loose, tied = np.zeros(n, np.complex128), np.zeros(n), np.zeros(n)
    for a in range(n):
        row, arms[a] = table[slots[a]], clouds[slots[a], TIE_POINT, 0] - own[0]
        position, carried[a] = fix_at(row, now_s, bound_m_per_s)
        residual[a] = position - clouds[slots[a], TIE_POINT, 0]
        loose[a], tied[a] = row[VARIANCE] + row[TIED], row[TIED]
        nugget[a] = loose[a] + carried[a] ** 2
    shape, system, slope = _shapes(clouds, slots, own)
    turn, sure = fitted_turn(arms, residual, nugget)
    kept_m2, spun = _kept(table, slots, arms, spun)
    unturned, sine = np.zeros(n, np.complex128), turn * min(2.0 * sure, 1.0)
    for a in range(n):
        unturned[a] = residual[a] - complex(math.sqrt(max(1.0 - sine * sine, 0.0)) - 1.0, sine) * arms[a]
    unexplained = _slope_unexplained(shape, system, unturned, nugget, 0.5 * bent_m**2)
    unmodelled = 0.5 * bent_m**2 + unexplained
    for a in range(n):
        arm = arms[a] * (SIMILAR**2 + 4.0 * sure * turn * turn + 0.5 * spun**2)
        for b in range(n):  # weights fitted to so few particles alone would flatter them
            system[a, b] = 0.5 * system[a, b] + (unmodelled + 0.35 * slope + 0.02) * shape[a, b]
            system[a, b] += arm * arms[b].conjugate()
        system[a, a] += nugget[a] + STALE_M2
    weights, lower = _weights(system)
    gap = age_s = mass = stale_m2 = 0.0
    stale_m = newest_m = carried.min()  # a surge moves all fixes alike, but a turn moves each older one its own way
    lever = 0.0j
    for a in range(n):
        row, weight = table[slots[a]], weights[a]
        shift[0] += weight * residual[a]
        for k in range(1, PARTICLES + 1):
            shift[k] += weight * (clouds[slots[a], FIX_ERROR, k] - clouds[slots[a], TIE_POINT, k])
        for b in range(n):
            gap += dot(weight, weights[b]) * shape[a, b]
        stale_m2 += norm2(weight) * carried[a] ** 2
        stale_m += length(weight) * (carried[a] - newest_m)
        lever, by_slot[slots[a]] = lever + weight * arms[a], weight
        age_s, mass = age_s + length(weight) * max(now_s - row[TIME], 0.0), mass + length(weight)
    gap, spun_m2 = max(gap, 0.0), 0.5 * spun**2 * norm2(lever)
    velocity, speed_variance = flow(table, slots, shape, bound_m_per_s)
    old_m2, mistied_m2 = max(stale_m**2, stale_m2) + spun_m2, MISTIED * _mistied(tied, weights, unturned)
    unseen = (unmodelled - STEPPED * unexplained) * gap + old_m2 + mistied_m2 + kept_m2
    unseen += OVERRULED * _denied(system, loose, residual, shift[0])
    misfit = _variance_factor(lower, residual, shift[0], tied)
    return unseen, misfit, age_s / mass, velocity, speed_variance, by_slot, old_m2, mistied_m2
