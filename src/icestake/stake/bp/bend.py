"""A strip's sideways error between two anchors. It is one long bend, which all the stakes there share.

Links fit a bent strip as well as a straight one, so a good fit says nothing for it. The particles show a single error
poorly: by chance, and because the anchors' weights were fitted to them, they can give half of its deviation. But in a
strip the mesh has hardly a link that the baselines have not used, so the anchors' image gives a second opinion.
"""

import math

from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import Gaussian, dot, length, norm2
from icestake.stake.core.jit import kernel
from icestake.stake.gnss.beacons import PATH, X, Y

MOST_FLATTERED = 4.0  # times the particles' variance: a wider image has doubts of its own, such as a kink
SHORT_SPAN, SHORT_FLATTERED = 3.5, 1.0  # within so many radio ranges, most of an image's width is the anchors' ties
IN_LINE = 0.9  # of the anchors' squared distances: they then lie within about 13 degrees of one line through the stake


@kernel
def is_in_span(beacons: Floats, place: complex) -> bool:
    """Whether a place has anchors on both sides along one line, and none beside it.

    That shows a strip of four rows or more, which is as wide as a patch and so looks like a sheet from within.
    """
    axis, squares, ahead, behind = 0.0j, 0.0, False, False
    for slot in range(len(beacons)):
        if beacons[slot, PATH] < math.inf:
            arm = complex(beacons[slot, X], beacons[slot, Y]) - place
            axis, squares = axis + arm * arm, squares + norm2(arm)
    angle = 0.5 * math.atan2(axis.imag, axis.real)
    line = complex(math.cos(angle), math.sin(angle))
    for slot in range(len(beacons)):
        if beacons[slot, PATH] < math.inf:
            along = dot(line, complex(beacons[slot, X], beacons[slot, Y]) - place)
            ahead, behind = ahead or along > 0, behind or along < 0
    return ahead and behind and length(axis) > IN_LINE * squares


def blended(world: Gaussian, image: Gaussian) -> Gaussian:
    """`world`, moved towards the image by their precisions, with that step's square added to its covariance.

    In a span the two are about equally good, and their mean is better than either. They rest on the same links and
    fixes, so it is no narrower.
    """
    step = (image.mean - world.mean) * world.v / (world.v + image.v)
    return Gaussian(world.mean + step, world.v + 0.5 * norm2(step), world.b + 0.5 * step * step)


def _along(error: Gaussian, axis: complex) -> float:
    """`axis` has twice the angle of its direction, like `b`."""
    return error.v + (error.b * axis.conjugate()).real


def with_bend(world: Gaussian, sampled: Gaussian, image: Gaussian, span: float = math.inf) -> Gaussian:
    """`world`, with as much variance along the particles' major axis as the image has.

    `span` is how far the stake's anchors are, in radio ranges.
    """
    if not sampled.b:
        return world
    axis = sampled.b / abs(sampled.b)
    flattered = MOST_FLATTERED if span > SHORT_SPAN else SHORT_FLATTERED
    wanted_m2 = min(_along(image, axis), flattered * sampled.major_m**2)
    short_m2 = max(wanted_m2 - _along(world, axis), 0.0)
    return Gaussian(world.mean, world.v + 0.5 * short_m2, world.b + 0.5 * short_m2 * axis)
