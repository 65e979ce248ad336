"""One compact mode of a belief: its cloud in the mesh, and the round's update of it."""

import math

from icestake.stake.bp.error_budget import ErrorBudget
from icestake.stake.core.gaussian import length, norm2, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.particles import PARTICLES, Cloud, as_gaussian, distance_between, new_clouds, spread

PLAIN_GAIN = 0.9
BRISK_GAIN = 1.6  # of a small step, which is part of a smooth motion of the whole mesh
ADRIFT_M = 6.0  # a world's whole mesh may float this far ...
TETHER, TETHER_PER_PULL = 3e-4, 0.08  # ... and is drawn back by this share of any more, in each step

# Rows of `Mode.clouds`: as the neighbours have it, its momentum then, this round's step, the cloud and the momentum
# after it, the cloud without the step's overshoot, and the shift from the mesh to the world.
TOLD, MOMENTUM, STEP, NOW, NEXT_MOMENTUM, BEST, SHIFT = range(7)


class Mode:
    __slots__ = (
        "age_s",
        "assessed_s",
        "behind",
        "bound_m",
        "budget",
        "clouds",
        "freedom",
        "local_m2",
        "moved_m",
        "rows",
        "speed_variance",
        "velocity",
        "width_m",
        "world",
    )

    def __init__(self, cloud: Cloud) -> None:
        self.clouds = new_clouds(SHIFT + 1)
        self.clouds[TOLD] = self.clouds[NOW] = cloud
        self.rows = tuple(self.clouds)
        self.world = as_gaussian(cloud)
        self.width_m, self.budget = self.world.major_m, ErrorBudget(self.world.v)
        self.bound_m = 0.0  # the furthest that faulty links may credibly have moved it
        self.behind = 0j  # see `Lag.behind`
        self.freedom = 5.0  # the degrees of freedom of `world`, as a Student-t distribution
        self.assessed_s = math.inf  # when `world` was made, if it is left as it is for a few rounds
        self.moved_m = math.inf
        self.local_m2 = 1.0  # its variance if the neighbours were exact
        self.age_s = -1.0  # of the GPS fixes behind `world`; negative while there are none
        self.velocity, self.speed_variance = 0.0j, math.inf


@inner
def _tether(cloud: Cloud, shift: Cloud, share: float) -> None:
    """Nothing else holds a world's mesh in place, and the further it floats, the coarser its particles go on air.

    Only the part of a particle that the shift undoes is drawn back, so a belief that is really wide stays so.
    """
    for k in range(1, PARTICLES + 1):
        cloud[k] += share * max(min(length(cloud[k]), length(shift[k])) - ADRIFT_M, 0.0) * unit(shift[k])


@kernel
def advance(
    clouds: Cloud,
    small_m: float,
    carried: float,
    resistance: float,
    image: Cloud,
    seed: Cloud,
    unseen: float,
    least_pull: float,
    slack: float,
    held: bool,
) -> tuple[complex, float, complex, float, float]:
    """Takes the step, then pulls the mode towards the anchors' image if that is sharper or the two disagree.

    Of a step under `small_m`, the share `carried` joins the momentum. That meets its `resistance` within the
    step, so a stake in steady motion moves by its momentum alone, as it supposes of the peers that it does not hear.
    A mode that is `held` does not yield to disagreement: its links would pull it back, round after round.
    The image's whole spread decides that, but the particles go towards its nominal `seed`.
    A negative `least_pull` means that there is no image. Returns the world position and its particles' covariance,
    the variance that disagreement with the image adds, and how far the cloud is from what the neighbours have.
    """
    told, step, now, best, shift = clouds[TOLD], clouds[STEP], clouds[NOW], clouds[BEST], clouds[SHIFT]
    for k in range(PARTICLES + 1):
        step[k] -= resistance * clouds[MOMENTUM, k]
    small = small_m**2 / (small_m**2 + 2.0 * spread(step, step, 0.0)[0] + norm2(step[0]) + 1e-30)
    gain = 1.0 + (BRISK_GAIN - 1.0) * small if small_m else PLAIN_GAIN
    for k in range(PARTICLES + 1):
        now[k] = told[k] + clouds[MOMENTUM, k] + gain * step[k]
    doubt = pull = 0.0
    if least_pull >= 0:
        own, theirs = spread(now, shift, 1.0)[0], spread(image, image, 0.0)
        apart = norm2(now[0] + shift[0] - image[0])
        doubt = max(apart - 9.0 * (own + unseen + theirs[0] + abs(theirs[1])), 0.0) / 6.0
        pull = min(max(0.5 * ((own if held else own + doubt) / theirs[0] - slack), least_pull), 0.8)
        for k in range(PARTICLES + 1):
            now[k] += pull * (seed[k] - shift[k] - now[k])
    _tether(now, shift, TETHER + TETHER_PER_PULL * pull)
    for k in range(PARTICLES + 1):
        clouds[NEXT_MOMENTUM, k] = (1.0 - pull) * (clouds[MOMENTUM, k] + carried * small * gain * step[k])
        best[k] = now[k] - (1.0 - pull) * max(gain - 1.0, 0.0) * step[k]
    v, b = spread(best, shift, 1.0)
    return best[0] + shift[0], v, b, doubt, distance_between(best, told)


@kernel
def coast(clouds: Cloud, rounds: float, drag: float, particle_drag: float) -> None:
    """Rounds without a step: asleep, or for want of bytes or of anything to say."""
    for k in range(PARTICLES + 1):
        clouds[TOLD, k] += rounds * clouds[MOMENTUM, k]
        clouds[MOMENTUM, k] *= max(1.0 - rounds * (particle_drag if k else drag), 0.0)


@kernel
def adopt(clouds: Cloud, sent: Cloud) -> None:
    """A sender goes on from the value that it sent, rounding included, so both ends of a link see one offset."""
    for k in range(PARTICLES + 1):
        clouds[MOMENTUM, k], clouds[TOLD, k] = clouds[NEXT_MOMENTUM, k], sent[k]
