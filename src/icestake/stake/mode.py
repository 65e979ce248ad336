"""One compact mode of a belief: its cloud in the mesh, and the round's update of it."""

import math

from icestake.stake.gaussian import Gaussian, norm2
from icestake.stake.kernel import kernel
from icestake.stake.particles import PARTICLES, Cloud, distance_between, new_clouds, spread

GAIN = 0.9
DAMPING = 0.12
MOST_MOMENTUM = 0.65
ROUND = 0.25  # share of a cloud's covariance that is made round: few particles can come out flat by chance

# Rows of `Mode.clouds`: as the neighbours have it, the last move, this round's step, the cloud after it, and the
# shift from the mesh to the world.
TOLD, MOVE, STEP, NOW, SHIFT = range(5)


class Mode:
    __slots__ = ("age_s", "clouds", "local_m2", "moved_m", "rows", "speed_variance", "velocity", "width_m", "world")

    def __init__(self, cloud: Cloud) -> None:
        self.clouds = new_clouds(5)
        self.clouds[TOLD] = self.clouds[NOW] = cloud
        self.rows = tuple(self.clouds)
        self.world = as_gaussian(cloud)
        self.width_m = self.world.major_m
        self.moved_m = math.inf
        self.local_m2 = 1.0  # its variance if the neighbours were exact
        self.age_s = -1.0  # of the GPS fixes behind `world`; negative while there are none
        self.velocity, self.speed_variance = 0.0j, math.inf


def momentum_for(fresh: float) -> float:
    """The most momentum that is stable when this share of the peers have stepped since the stake's own last step.

    Stakes that wake in turn already carry each other along, and only stale messages damp that. A smooth motion
    is damped by (1 - momentum) / gain - 1 + the messages' mean age in steps, which is kept at DAMPING.
    """
    age = 0.5 + max(1.0 - fresh, 0.0) / max(fresh, 0.1)
    return min(1.0 - 0.95 * GAIN * (1.0 + DAMPING - age), MOST_MOMENTUM)


def as_gaussian(cloud: Cloud) -> Gaussian:
    v, b = spread(cloud, cloud, 0.0)
    return Gaussian(complex(cloud[0]), v, b * (1.0 - ROUND))


@kernel
def advance(
    clouds: Cloud, gain: float, momentum: float, image: Cloud, unseen: float, least_pull: float, slack: float
) -> tuple[complex, float, complex, float, float]:
    """Takes the step, then pulls the mode towards the landmarks' image if that is sharper or the two disagree.

    A negative `least_pull` means that there is no image. Returns the world position and its particles' covariance,
    the variance that disagreement with the image adds, and how far the cloud is from what the neighbours have.
    """
    told, now, shift = clouds[TOLD], clouds[NOW], clouds[SHIFT]
    for k in range(PARTICLES + 1):
        now[k] = told[k] + gain * clouds[STEP, k] + momentum * clouds[MOVE, k]
    doubt = 0.0
    if least_pull >= 0:
        own, theirs = spread(now, shift, 1.0)[0], spread(image, image, 0.0)
        apart = norm2(now[0] + shift[0] - image[0])
        doubt = max(apart - 9.0 * (own + unseen + theirs[0] + abs(theirs[1])), 0.0) / 6.0
        pull = min(max(0.5 * ((own + doubt) / theirs[0] - slack), least_pull), 0.8)
        for k in range(PARTICLES + 1):
            now[k] += pull * (image[k] - shift[k] - now[k])
    v, b = spread(now, shift, 1.0)
    return now[0] + shift[0], v, b * (1.0 - ROUND), doubt, distance_between(now, told)


@kernel
def adopt(clouds: Cloud, sent: Cloud) -> None:
    """A sender goes on from the value that it sent, rounding included, so both ends of a link see one offset."""
    for k in range(PARTICLES + 1):
        clouds[MOVE, k], clouds[TOLD, k] = clouds[NOW, k] - clouds[TOLD, k], sent[k]
