"""Signs that one obstacle lengthens many of the links at a neck.

Most of such an excess passes for a turn or a shift of the piece behind the neck, so no solve can take it out. The rest
makes sound links misfit, and the patches then blame many links of one stake.
See journal/localization/an-obstacle-at-a-neck.md for the measurements behind these numbers.
"""

import math
from collections import Counter
from functools import cache

from icestake.stake.bootstrap.pose import Pose

USUAL_LINKS = 12  # of a stake at a neck
BY_CHANCE = 0.003  # independent NLOS paths give one stake the telling number of blamed links this rarely
WITNESSES = 2  # stakes that must see the signs. One alone can be a single badly laid patch
FREE_RAD, FREE_M = 0.2, 10.0  # standard deviations. Excesses of up to 18 m turned most pieces by under 0.7 rad ...
MOST_SHIFT_M = 30.0  # ... and shifted the stakes of the neck by up to this much
UNSEEN_RAD, UNSEEN_M = 0.025, 2.0  # standard deviations. Excesses of 3 to 5 m left no sign, and turned it by 0.13 rad
PLAY_M = 12.0  # in quadrature with a region. Those excesses shifted the two ends of the line by up to 7 and 12 m
ROUNDED = 0.8  # a variance keeps more than this share on air


@cache
def _telling_count(nlos_share: float) -> int:
    n, p = USUAL_LINKS, nlos_share
    chances = [math.comb(n, k) * p**k * (1.0 - p) ** (n - k) for k in range(n + 1)]
    return next(k for k in range(n + 2) if sum(chances[k:]) < BY_CHANCE)


def shows_obstacle(blamed: set[frozenset[int]], nlos_share: float) -> bool:
    """`blamed` has the tags at the two ends of each link that some patch takes for NLOS."""
    most = max(Counter(tag for link in blamed for tag in link).values(), default=0)
    return most >= _telling_count(nlos_share)


def with_play(pose: Pose) -> Pose:
    """The pose with room for an obstacle that is too small to leave a sign."""
    return pose._replace(shift_m2=pose.shift_m2 + UNSEEN_M**2, turn_rad2=pose.turn_rad2 + UNSEEN_RAD**2)


def freed(pose: Pose) -> Pose:
    """The pose with the play that a plain obstacle usually leaves it. No region may rest on such a pose."""
    return pose._replace(shift_m2=max(pose.shift_m2, FREE_M**2), turn_rad2=max(pose.turn_rad2, FREE_RAD**2))


def is_freed(pose: Pose) -> bool:
    """Whether a pose has that play."""
    return pose.shift_m2 > ROUNDED * FREE_M**2 and pose.turn_rad2 > ROUNDED * FREE_RAD**2
