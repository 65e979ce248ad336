"""A strip's sideways error between two anchors. It is one long bend, which all the stakes there share.

Links fit a bent strip as well as a straight one, so a good fit says nothing for it. The particles show a single error
poorly: by chance, and because the anchors' weights were fitted to them, they can give half of its deviation. But in a
strip the mesh has hardly a link that the baselines have not used, so the anchors' image gives a second opinion.
"""

from icestake.stake.core.gaussian import Gaussian

MOST_FLATTERED = 4.0  # times the particles' variance: a wider image has doubts of its own, such as a kink


def _along(error: Gaussian, axis: complex) -> float:
    """`axis` has twice the angle of its direction, like `b`."""
    return error.v + (error.b * axis.conjugate()).real


def with_bend(world: Gaussian, sampled: Gaussian, image: Gaussian) -> Gaussian:
    """`world`, with as much variance along the particles' major axis as the image has."""
    if not sampled.b:
        return world
    axis = sampled.b / abs(sampled.b)
    wanted_m2 = min(_along(image, axis), MOST_FLATTERED * sampled.major_m**2)
    short_m2 = max(wanted_m2 - _along(world, axis), 0.0)
    return Gaussian(world.mean, world.v + 0.5 * short_m2, world.b + 0.5 * short_m2 * axis)
