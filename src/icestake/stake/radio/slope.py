"""What steep links do to horizontal ranges. They magnify a range's own error, and add those of the two altimeters.

An altimeter's error belongs to its stake, so it does not average out over that stake's links.
"""

import math
from collections.abc import Sequence

import numpy as np

from icestake.stake.core import particles
from icestake.stake.core.particles import Cloud
from icestake.stake.model import Model

GENTLE = 0.1  # a square of the gradient that the ordinary allowances hold


def steepness(height_m2: float, flat_m2: float, model: Model) -> float:
    """The square of a gradient, beyond a gentle one. Over a short link the altimeters alone can feign any."""
    return max(height_m2 / (flat_m2 + 4.0 * model.sheet.terrain.altimeter_sigma_m**2 + 0.1) - GENTLE, 0.0)


def link_noise(own: int, other: int, height_m: float, shared: float) -> Cloud:
    """A link's error in each world, for a unit variance, of which the share `shared` is the two altimeters'."""
    heights = particles.draws(particles.ALTITUDE, own) - particles.draws(particles.ALTITUDE, other)
    noise = math.sqrt(1.0 - shared) * particles.draws(particles.LINK, own + other)
    return noise + math.copysign(math.sqrt(shared / 2), height_m) * heights


def patch_sigma_m(heights_m: Sequence[float], flats_m: Sequence[float], model: Model) -> float:
    """Of the links among a stake and its peers, which are at these heights and ranges from it."""
    steep = steepness(2.0 * float(np.var([0.0, *heights_m])), math.hypot(*flats_m) ** 2 / max(len(flats_m), 1), model)
    return math.sqrt(model.link_sigma_m**2 * (1.0 + steep) + 2.0 * model.sheet.terrain.altimeter_sigma_m**2 * steep)
