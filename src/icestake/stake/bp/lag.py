"""How far the mesh trails ice that shears between a stake and its anchors.

The anchors may all stand on still ground, so their speed says nothing of it. The links show it, but only where the
ice is strained, and the ice beyond a shear margin moves as a block. So stakes pass on what they and their peers see.
"""

import math

import numpy as np

from icestake.stake.bootstrap.anchors import RESURVEY_M
from icestake.stake.bp.datum import FOLLOW_ROUNDS
from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import norm2, unit
from icestake.stake.core.jit import kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.model import Model
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import MODES, RANGE, SHEARED, Neighbours

HOP_ROUNDS = 2.5  # an image is behind by the age of its patches, and by this long for each hop of its baselines
LOOKS, LOOK_ROUNDS = 4, (3, 10)  # ranges are compared with those of so many looks ago, about as old as an image
UNSEEN_ROUNDS, UNSEEN_M = 25, 1.6  # the ice may shear at the bound for so long, or so far, before the links show it ...
UNTRIED_M, TRIED_M = (
    2.2,
    6.0,
)  # ... or so far in a new survey, whose links have no trends until it could have moved this
UNTRIED_SHARE = 0.6  # of that move, at most: its first ranges were read some way into it
LOGGED = 0.6  # of it, with a field log: each row moves its link, where a live result first has to leave the trend
UNSEEN_HOPS = 1.6  # nearer to an anchor there is less room for that
CAUGHT_UP_M, CAUGHT_UP_ROUNDS = 1.5, 4  # a watched range is behind by no more than this, and these rounds of the ice
CHANCE = 2.0  # times the root mean square that noise gives a strain
MARGIN_RANGES = 3.0  # a strain is taken to reach across so many radio ranges
PASSED_ON = 0.85  # of a peer's word, so that loops let it fade
LAG_DEVIATIONS = 2.0  # a lag is no rare error: a district has all of it, on top of its other errors
LEAST_LINKS = 4


@kernel
def _strain(place: complex, peers: Floats, clouds: Cloud, former_m: Floats, sigma_m: float) -> float:
    """The shear or stretch that the changes of the ranges show beyond chance, in metres a metre.

    A change that stands far above all the others is not the ice's doing.
    """
    changes_m = np.full(len(peers), math.nan)
    for slot in range(len(peers)):
        range_m = peers[slot, RANGE]
        if peers[slot, MODES] == 1 and min(range_m, former_m[slot]) > 0:
            changes_m[slot] = range_m - former_m[slot]
    first_m = second_m = 0.0
    for change_m in changes_m:
        if abs(change_m) > second_m:
            first_m, second_m = max(first_m, abs(change_m)), min(first_m, abs(change_m))
    links, weight, pull, limit_m = 0, 0.0, 0.0j, second_m + sigma_m
    for slot in range(len(peers)):
        if not math.isnan(changes_m[slot]):
            range_m, change_m = peers[slot, RANGE], min(max(changes_m[slot], -limit_m), limit_m)
            links, weight = links + 1, weight + range_m**2
            pull += change_m * range_m * unit(clouds[slot, 0, 0] - place) ** 2
    if links < LEAST_LINKS:
        return 0.0
    return 4.0 * math.sqrt(max(norm2(pull) - (CHANCE * sigma_m) ** 2 * weight, 0.0)) / weight


@kernel
def _second_m(peers: Floats, own_m: float) -> float:
    """The second largest of the stake's word and its peers', so that no one stake's noise spreads."""
    first_m, second_m = own_m, 0.0
    for slot in range(len(peers)):
        told_m = PASSED_ON * peers[slot, SHEARED] * (peers[slot, MODES] > 0)
        first_m, second_m = max(first_m, told_m), max(second_m, min(first_m, told_m))
    return second_m


@kernel
def _fill(looks: Floats, last_m: Floats, ranges_m: Floats, most_m: float) -> None:
    """A link begins anew if it had no range, or if one wake changed it by over `most_m`: `Slip` allows for that."""
    for slot in range(len(ranges_m)):
        is_new = ranges_m[slot] == 0 or abs(ranges_m[slot] - last_m[slot]) > most_m
        last_m[slot] = ranges_m[slot]
        for look in looks:
            if is_new or look[slot] == 0:
                look[slot] = ranges_m[slot]


class Lag:
    def __init__(self, neighbours: Neighbours, model: Model) -> None:
        self._neighbours, self._model = neighbours, model
        self._looks = np.zeros((LOOKS, len(neighbours.table)))  # the links' ranges, oldest first
        self._last_m = np.zeros(len(neighbours.table))
        self._sigma_m = math.sqrt(2.0) * noise_m(model)
        self._step_m = step_m = model.bound_m_per_s * model.round_s
        self._look_rounds = min(max(RESURVEY_M / step_m / 2, LOOK_ROUNDS[0]), LOOK_ROUNDS[1])
        self._looked = -math.inf
        self._could_m = 0.0  # how far the fastest ice has moved since the survey began
        self.sheared_m = 0.0  # how far the ice near by has lately moved past itself, for the peers
        self.m2 = 0.0

    def update(self, place: complex, nearest_m: float) -> None:
        """Takes the stake's place in the mesh and its road to the nearest anchor."""
        neighbours, radio_m, step_m = self._neighbours, self._model.range_m, self._step_m
        strain = _strain(place, neighbours.table, neighbours.clouds, self._looks[0], self._sigma_m)
        own_m = MARGIN_RANGES * strain * radio_m
        hops = min(nearest_m / radio_m, FOLLOW_ROUNDS)
        shown_m = _second_m(neighbours.table, own_m)
        behind_m = min(RESURVEY_M + HOP_ROUNDS * hops * step_m, FOLLOW_ROUNDS * step_m)
        self.sheared_m = min(max(own_m, shown_m), 3.0 * behind_m)
        unseen_m = UNSEEN_M if self._could_m > TRIED_M else min(UNTRIED_M, UNTRIED_SHARE * self._could_m)
        unseen_m = min(unseen_m, UNSEEN_ROUNDS * step_m) * (LOGGED if self._model.replayed else 1.0)
        lag_m = min(shown_m * min(hops, 1.0) + unseen_m * min(hops / UNSEEN_HOPS, 1.0), behind_m)
        self.m2 = (lag_m / LAG_DEVIATIONS) ** 2

    def look(self, now_s: float, slipped_m2: float) -> None:
        """Call it in every wake. A link newer than the oldest look has the first range that it was seen with.

        While a stake allows for a larger slip than any lag, what its ranges do belongs to that slip.
        """
        neighbours, ranges_m = self._neighbours, self._neighbours.table[:, RANGE]
        if neighbours.round >= self._looked + self._look_rounds:
            self._looks[:-1], self._looks[-1], self._looked = self._looks[1:].copy(), 0.0, neighbours.round
        if slipped_m2 > RESURVEY_M**2:
            self._looks[:] = 0.0
        _fill(self._looks, self._last_m, ranges_m, CAUGHT_UP_M + CAUGHT_UP_ROUNDS * self._step_m)
        self._could_m = self._model.bound_m_per_s * now_s
