"""How far the mesh trails ice that shears between a stake and its anchors.

The anchors may all stand on still ground, so their speed says nothing of it. A steady shear shows in how far the
stake's own estimate moves against them. A new one shows first in the links, but only where the ice is strained, and the
ice beyond a shear margin moves as a block. So stakes pass on the strain that the mesh has yet to follow.
"""

import math
from collections import deque

import numpy as np

from icestake.stake.bootstrap.anchors import HOP_ROUNDS, RESURVEY_M
from icestake.stake.bp import strain
from icestake.stake.bp.datum import FOLLOW_ROUNDS
from icestake.stake.bp.mode import BEST, Mode
from icestake.stake.bp.process_noise import JOLT_SHARE
from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import unit
from icestake.stake.core.jit import kernel
from icestake.stake.core.particles import Cloud
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TAG, TIED, VARIANCE
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.model import Model
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import JOLT, MODES, RANGE, SHEARED, Neighbours

LOOKS, LOOK_ROUNDS = 4, (3, 10)  # ranges are compared with those of so many looks ago, about as old as an image
UNSEEN_ROUNDS, UNSEEN_M = 25, 1.6  # the ice may shear at the bound for so long, or so far, before the links show it ...
UNTRIED_M = 2.2  # ... or so far in a new survey ...
TRIED_M = 7.5  # ... whose links have no trends until the ice could have moved this far
UNTRIED_SHARE = 0.6  # of that move, at most: its first ranges were read some way into it
LOGGED = 0.6  # of it, with a field log: each row moves its link, where a live result first has to leave the trend
FAR_HOPS = 1.6  # nearer to an anchor the mesh follows sooner, and a strain has less room to add up
OUTPACED_M = 1.0  # ... unless the ice can move this far in a round: even a stake's own patch is some rounds old
FIRM_M = 1.0  # each further so much in the deviation of a fix is worth a hop
CAUGHT_UP_M, CAUGHT_UP_ROUNDS = 1.5, 4  # a watched range is behind by no more than this, and these rounds of the ice
DEPARTED_M = 3.5  # results that leave their trends together show a shear of this size at most; few links overrate it
DEPARTED_ROUNDS, AGAIN_M = 6, 0.7  # it counts for so long, or until the ice could have moved far enough to show it anew
NEWS_ROUNDS = 3  # word of a new strain is this late, and from then on the ice gains no faster than the bound allows
MARGIN_RANGES = 3.0  # a strain is taken to reach across so many radio ranges
HASTY_M, HASTY = 0.25, 0.8  # where ice can move further in a round, this share of the rest passes before any word
THIRD_VOICE, HASTIER_M = 7, 0.3  # with so many peers it waits for a third to agree, unless a round's move is over this
ECHO_M = 1.8  # a smaller word may be chance, or a true one from afar: a stake that has the time heeds it in part
FAINT_POWER = 3.0  # a faint word's lag goes with this power of the hops; a loud one's, on hasty ice, with the first
SECONDED = 2.0  # times its own word, for a stake whose results bear out a larger one
PASSED_ON = 0.85  # of a peer's word, so that loops let it fade
STEADY, NEW = 1.5, 1.3  # weights of the move and the strain: by the time that either shows, the ice has gone further
LAG_DEVIATIONS = 1.8  # a lag is no rare error: a district has all of it, on top of its other errors
NARROW_M2, SPARE = 0.85, 0.5  # a wider belief has slack to spare, which holds up to this share of the unseen shear


@kernel
def _hops(anchors: Floats, now_s: float, bound_m_per_s: float, radio_m: float) -> float:
    """To the nearest anchor that holds the mesh. One that is doubted, loose or long unheard counts as further off.

    A sound receiver on ice that has left the mesh behind is soon doubted.
    """
    hops = float(FOLLOW_ROUNDS)
    for row in anchors:
        if row[PATH] < math.inf:
            sigma_m = math.sqrt(row[VARIANCE] + row[TIED] + fix_at(row, now_s, bound_m_per_s)[1] ** 2)
            hops = min(hops, row[PATH] / radio_m + max(sigma_m / FIRM_M - 1.0, 0.0))
    return hops


@kernel
def _borne(anchors: Floats, weights: Points, former: Floats, then_s: float, now_s: float, bound: float) -> complex:
    """How far the fixes alone have carried a stake. Their velocities would not do: they are slow to follow a surge."""
    borne = 0.0j
    for slot in range(len(anchors)):
        if weights[slot]:
            row = former[slot] if former[slot, TAG] == anchors[slot, TAG] else anchors[slot]
            borne += weights[slot] * (fix_at(anchors[slot], now_s, bound)[0] - fix_at(row, then_s, bound)[0])
    return borne


@kernel
def _agreed_m(peers: Floats, own_m: float, voices: int) -> float:
    """The most that two or three `voices` tell of, among the stake's and its peers', so that noise does not spread.

    Two will do for a word that is louder than chance could make it.
    """
    first_m, second_m, third_m = own_m, 0.0, 0.0
    for slot in range(len(peers)):
        told_m = PASSED_ON * peers[slot, SHEARED] * (peers[slot, MODES] > 0)
        third_m = max(third_m, min(second_m, told_m))
        first_m, second_m = max(first_m, told_m), max(second_m, min(first_m, told_m))
    return second_m if voices == 2 or second_m > PASSED_ON * DEPARTED_M else third_m


@kernel
def _fill(
    looks: Floats, last_m: Floats, peers: Floats, clouds: Cloud, place: complex, most_m: float, lag_m2: float
) -> None:
    """A link begins anew if one wake changed it by over `most_m`, or if its peer is away or has slipped by more than
    the lag: `Slip` allows for those. `place` is 0 for a stake that has none."""
    for slot in range(len(peers)):
        range_m, has_slipped = peers[slot, RANGE], (JOLT_SHARE * peers[slot, JOLT]) ** 2 > lag_m2
        is_new = range_m == 0 or peers[slot, MODES] == 0 or has_slipped or abs(range_m - last_m[slot]) > most_m
        last_m[slot] = range_m
        for look in looks:
            if is_new or look[0, slot] == 0:
                look[0, slot], look[1, slot] = range_m, 0.0
            if place and not look[1, slot] and peers[slot, MODES] == 1:
                look[1, slot] = abs(clouds[slot, 0, 0] - place)


class Lag:
    def __init__(self, neighbours: Neighbours, model: Model) -> None:
        self._neighbours, self._model = neighbours, model
        self._looks = np.zeros((LOOKS, 2, len(neighbours.table)))  # oldest first; see `strain.unfollowed`
        self._last_m = np.zeros(len(neighbours.table))
        self._sigma_m = math.sqrt(2.0) * noise_m(model)
        self._step_m = step_m = model.bound_m_per_s * model.round_s
        self._look_rounds = min(max(RESURVEY_M / step_m / 2, LOOK_ROUNDS[0]), LOOK_ROUNDS[1])
        self._looked = -math.inf
        self._could_m = 0.0  # how far the fastest ice has moved since the survey began
        self._mode: Mode | None = None  # as of the last wake, with its time and its place in the world
        self._followed_s, self._world = 0.0, 0.0j
        self._anchors = np.zeros((MAX_BEACONS, TAG + 1))  # and `Beacons.table` then
        self._now_s, self._is_slipping = 0.0, False
        self._gained = deque([0.0j], LOOKS)  # the estimate's move against the anchors, from each look to the next
        self._drifted_m = 0.0  # their sum, beyond chance
        self._departed_m, self._departed_until = 0.0, 0.0  # the last shear that results showed, and until which round
        self._shown_m = 0.0  # the word that its peers last agreed on
        self._unstrained = 0  # the last round without word of a strain
        self._hasty_m = HASTY * max(step_m - HASTY_M, 0.0)
        self.is_watchful = UNSEEN_ROUNDS * step_m > UNSEEN_M  # the ice can shear too fast to wait for any one link
        self.sheared_m = 0.0  # how far the ice near by has moved past itself ahead of the mesh, for the peers
        self.behind = 0j  # how far steady shear has left the mesh behind. The published point is moved on by it
        self.m2 = 0.0

    @property
    def outrun_m(self) -> float:
        """How far the ice has lately sheared, whether the mesh has followed or not."""
        return max(self.sheared_m, self._drifted_m)

    def update(self, place: complex, anchors: Floats, other_m2: float) -> None:
        """Takes the stake's place in the mesh, `Beacons.table`, and its variance without any lag."""
        neighbours, radio_m, step_m = self._neighbours, self._model.range_m, self._step_m
        left = strain.unfollowed(place, neighbours.table, neighbours.clouds, self._looks[0], self._sigma_m)
        own_m = max(MARGIN_RANGES * radio_m * left, self._departed_m * (neighbours.round < self._departed_until))
        hops = _hops(anchors, self._now_s, self._model.bound_m_per_s, radio_m)
        shown_m = self._shown_m = _agreed_m(
            neighbours.table, own_m, 2 if step_m > HASTIER_M or neighbours.in_reach < THIRD_VOICE else 3
        )
        behind_m = min(RESURVEY_M + HOP_ROUNDS * hops * step_m, FOLLOW_ROUNDS * step_m)
        self.sheared_m = min(max(own_m, shown_m), 3.0 * behind_m)
        on_its_way_m = min(HOP_ROUNDS * max(hops - FAR_HOPS, 0.0) * step_m, UNTRIED_M - UNSEEN_M)
        unseen_m = UNSEEN_M + max(self._hasty_m, on_its_way_m)
        if self._could_m <= TRIED_M:
            unseen_m = min(max(UNTRIED_M, unseen_m), UNTRIED_SHARE * self._could_m)
        unseen_m = min(unseen_m, UNSEEN_ROUNDS * step_m) * (LOGGED if self._model.replayed else 1.0)
        steady_m = self._drifted_m * min(behind_m / self._window_m, 1.0)
        far = min(hops / FAR_HOPS, 1.0)
        if not shown_m:
            self._unstrained = neighbours.round
        steady_m *= max(far, min(step_m / OUTPACED_M, 1.0))
        calm_m, self.behind = math.hypot(far * unseen_m, STEADY * steady_m), steady_m * unit(sum(self._gained))
        gained_m = (neighbours.round - self._unstrained + NEWS_ROUNDS) * step_m
        heeded = min(shown_m / ECHO_M, 1.0) if step_m <= HASTIER_M else float(shown_m > 0)
        loud = min(max(shown_m / ECHO_M - 1.0, 0.0), 1.0) * (step_m > HASTIER_M)
        new_m = far ** (FAINT_POWER - (FAINT_POWER - 1.0) * loud) * heeded * (NEW * shown_m + NEWS_ROUNDS * step_m)
        lag_m = min(math.hypot(calm_m, new_m), calm_m + gained_m, behind_m)
        spare_m2 = min(SPARE * max(other_m2 - NARROW_M2, 0.0), SPARE * (far * unseen_m / LAG_DEVIATIONS) ** 2)
        self.m2 = max((lag_m / LAG_DEVIATIONS) ** 2 - spare_m2, 0.0)

    @property
    def _window_m(self) -> float:
        """How far the fastest ice has moved since the oldest look, on average."""
        return (LOOKS - 0.5) * self._look_rounds * self._step_m

    def heeds(self, departures_m: Floats, sigma_m: float) -> bool:
        """Takes how far each link's newest results are off its trend. True if together they show a new strain."""
        neighbours, mode = self._neighbours, self._mode
        if mode is None:
            return False
        new = strain.shown(mode.rows[BEST][0], neighbours.table, neighbours.clouds, departures_m, sigma_m)
        if new:
            self._departed_m = min(MARGIN_RANGES * self._model.range_m * new, DEPARTED_M)
            self._departed_m *= SECONDED if self._shown_m > ECHO_M else 1.0
            self._departed_until = neighbours.round + max(AGAIN_M / self._step_m, DEPARTED_ROUNDS)
        return new > 0

    def follow(self, modes: list[Mode], anchors: Floats, weights: Points) -> None:
        """Call it at the end of every wake, with `Beacons.table` and the weights that tied the stake to it."""
        mode = modes[0] if modes and modes[0].age_s >= 0 else None
        borne = _borne(anchors, weights, self._anchors, self._followed_s, self._now_s, self._model.bound_m_per_s)
        if mode and mode is self._mode and not self._is_slipping:
            self._gained[-1] += mode.world.mean - self._world - borne
            gained_m = min(abs(sum(self._gained)), self._window_m, self._could_m)
            self._drifted_m = math.sqrt(max(gained_m**2 - (mode.world.v - self.m2), 0.0))
        self._mode, self._followed_s, self._world = mode, self._now_s, mode.world.mean if mode else 0.0j
        self._anchors[:] = anchors

    def look(self, now_s: float, modes: list[Mode], slipped_m2: float) -> None:
        """Call it at the start of every wake. A link newer than the oldest look has the first range that it had.

        While a stake allows for a larger slip than its lag, what its estimate and its ranges do belongs to that slip.
        """
        neighbours, self._now_s = self._neighbours, now_s
        is_slipping = self._is_slipping = slipped_m2 > self.m2
        if neighbours.round >= self._looked + self._look_rounds:
            self._looks[:-1], self._looks[-1], self._looked = self._looks[1:].copy(), 0.0, float(neighbours.round)
            if not is_slipping:
                self._gained.append(0.0j)
        if is_slipping:
            self._looks[:], self._unstrained = 0.0, neighbours.round
        place, most_m = modes[0].rows[BEST][0] if modes else 0.0j, CAUGHT_UP_M + CAUGHT_UP_ROUNDS * self._step_m
        _fill(self._looks, self._last_m, neighbours.table, neighbours.clouds, place, most_m, self.m2)
        self._could_m = self._model.bound_m_per_s * now_s
