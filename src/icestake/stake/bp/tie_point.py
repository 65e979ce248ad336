"""What a GPS stake tells everyone of its place in the mesh: its tie point, once it has found that place.

A receiver often stands at a corner, on links too few to check each other or to fix both coordinates. The other GPS
stakes predict where the mesh should have it. That guess shows which link is NLOS, and fills in the direction that no
link measures, so that even one link corrects the mesh along itself.
"""

from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.datum import Datum
from icestake.stake.bp.mode import NOW, Mode
from icestake.stake.core import particles
from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import mahalanobis2
from icestake.stake.core.particles import Cloud, as_gaussian, new_clouds, spread
from icestake.stake.core.range_model import fault_log_odds
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import HIDDEN, MODES, NLOS, RANGE, VARIANCE, Neighbours

COLD_ROUNDS = 15  # in the survey's first rounds nothing is still, and no tie point is good enough to check another
LATER_ROUNDS = 5  # where frames collide, the mesh forms so much later ...
LINKING_ROUNDS = 18  # ... and until this round, a tie point waits for it: a poor one would stand for ten rounds or more
STILL_M, STILL_ROUNDS = 0.3, 3  # a stake has found its place when it has moved less than this for this long ...
HELD_BY = 0.6  # ... with this share of its peers holding it
PATIENCE_ROUNDS = 15  # one that never does may announce it this often
WEAK_LINKS, WEAK_M2 = 4, 2.0  # outside thin sheets, only a tie of so few links, or looser than this, is checked
GUESS_SLACK = 3.0  # of the guess's variance: a thin mesh's bends have a heavy tail
AGREES = 3.3  # of a link's standard deviation
LINK_SLACK = 1.75  # of a clear link's variance, for the peer's own error
UNSHOWN = 0.5  # of the links' own variance: the tie point's particles show the rest
DOUBT = 3.0  # of the variance between rival culprits
DENT_CHI2, DENT = 9.0, 0.1  # a tie point this far from the guess may sit in a dent: this share of its miss, squared


class TiePoint(NamedTuple):
    cloud: Cloud
    loose_m2: float  # how little the others should rely on it


class Links(NamedTuple):
    """A GPS stake's links to placed peers."""

    peers: Cloud
    ranges: Cloud  # each a range, and then its error in each world
    variances: Floats

    def weakest_m2(self, place: complex) -> float:
        """The variance that they leave along their weakest axis, if the peers are exact."""
        arms, weights = self.peers[:, 0] - place, 1.0 / self.variances
        return 2.0 / float(weights.sum() - abs(weights @ np.exp(2j * np.angle(arms))) + 1e-6)


def _fit(guess: Cloud, guess_m2: float, u: Points, along: Floats, weights: Floats) -> tuple[Cloud, float, complex]:
    """The cloud that best has the lengths `along` in the directions `u`, and is near the guess, with its precision."""
    v, b = 1.0 / guess_m2 + 0.5 * float(weights.sum()), 0.5 * complex(weights @ u**2)
    pull = guess / guess_m2 + (weights * u) @ along
    return (v * pull - b * pull.conj()) / (v * v - abs(b) ** 2), v, b


def weigh_links(guess: Cloud, guess_m2: float, links: Links, model: Model) -> tuple[Cloud, float]:
    """Tries every link as the one that is wrong, and none. Returns the mean of those places by their odds, and the
    variance that they leave: between them, and from links that miss even so."""
    cloud, doubt_m2, count = guess, 0.0, len(links.peers)
    kept, nlos = 1.0 - np.eye(count + 1, count), (model.nlos_share, model.nlos_mean_m)
    for _ in range(3):
        origin = new_clouds()
        origin[0] = cloud[0]
        peers = links.peers - origin
        u = -peers[:, 0] / (np.abs(peers[:, 0]) + 1e-9)
        along = links.ranges.real + (u.conj()[:, None] * peers).real
        fits = [_fit(guess - origin, guess_m2, u, along, each / links.variances) for each in kept]
        places = np.array([place for place, _, _ in fits])
        misses_m, logs = along[:, 0] - (u.conj() * places[:, :1]).real, np.zeros(count + 1)
        for i, (direction, (_, v, b)) in enumerate(zip(u.tolist(), fits, strict=False)):
            logs[i] = fault_log_odds(misses_m[i, i], links.variances[i] + mahalanobis2(v, b, direction), *nlos)
        chances = np.exp(logs - logs.max())
        chances /= chances.sum()
        mean = chances @ places
        left_m2 = np.maximum(kept * misses_m**2 - AGREES**2 * links.variances, 0.0).sum(axis=1)
        cloud, doubt_m2 = origin + mean, float(chances @ (np.abs(places[:, 0] - mean[0]) ** 2 + left_m2))
    return cloud, doubt_m2


def dent_m2(cloud: Cloud, guess: Cloud, unseen: float) -> float:
    """A hidden path a few hops off can move a stake with all its peers, and its tie point would then move everyone."""
    miss = as_gaussian(cloud - guess)
    chi2 = mahalanobis2(miss.v + unseen + 1e-6, miss.b, miss.mean)
    return DENT * abs(miss.mean) ** 2 * (1.0 - DENT_CHI2 / chi2) if chi2 > DENT_CHI2 else 0.0


class Tie:
    def __init__(self, neighbours: Neighbours, anchors: Anchors, datum: Datum, model: Model) -> None:
        self._neighbours, self._anchors, self._datum, self._model = neighbours, anchors, datum, model
        self._links = self._still_rounds = self._restless_rounds = 0

    def tie_point(self, now_s: float, mode: Mode, links: int, receiver: Receiver) -> TiePoint | None:
        """`links` is how many held the stake in this round's step. Also tells the anchors what doubt is left."""
        rounds, collides = now_s / self._model.round_s, self._model.sheet.radio.collisions
        cold = rounds < COLD_ROUNDS + LATER_ROUNDS * collides
        if collides and rounds < LINKING_ROUNDS and links < HELD_BY * self._neighbours.in_reach:
            return None
        placed = self._placed_links()
        self._anchors.station.note_links(placed.weakest_m2(mode.rows[NOW][0]))
        if not cold and (self._restless(mode, links) or self._anchors.station.unchecked):
            return None
        checked = None if cold else self._checked(now_s, mode, placed, receiver)
        tie_point, self._anchors.station.tie_m2 = checked or (TiePoint(mode.rows[NOW], mode.local_m2), None)
        return tie_point

    def _restless(self, mode: Mode, links: int) -> bool:
        """Whether the stake is still looking for its place in the mesh, as after a restart or a partition.

        Its particles do not show that, and while disks are refilled a better tie point can take tens of rounds.
        The others keep its old one meanwhile.
        """
        held, self._links = HELD_BY * self._neighbours.in_reach <= links <= self._links, links
        self._still_rounds = self._still_rounds + 1 if held and mode.moved_m < STILL_M else 0
        self._restless_rounds = self._restless_rounds + 1 if self._still_rounds < STILL_ROUNDS else 0
        return self._restless_rounds % PATIENCE_ROUNDS > 0

    def _checked(self, now_s: float, mode: Mode, links: Links, receiver: Receiver) -> tuple[TiePoint, float] | None:
        """A weak tie's tie point and the variance that its particles do not show, if other GPS stakes can check it."""
        model, beacons = self._model, self._anchors.beacons
        weak = len(links.peers) <= WEAK_LINKS or mode.local_m2 > WEAK_M2 or self._anchors.frame.thin
        if not (weak and len(links.peers)) or self._anchors.station.suspected_m > 1.0:
            return None
        shift, guess, track = new_clouds(), new_clouds(), receiver.track(now_s)
        around = links.peers.mean(axis=0)
        around[0] = mode.rows[NOW][0]
        with beacons.without_own_tie_point():
            unseen, _, age_s, *_ = self._datum.correct(around, shift)
        if age_s < 0:
            return None
        number = int.from_bytes(beacons.own_tag, "little")
        particles.fix_error(number, model.sheet.gps.bias_sigma_m, track.noise_m, guess)
        guess[0] = track.position
        guess -= shift
        cloud, doubt_m2 = weigh_links(guess, GUESS_SLACK * (spread(guess, around, -1.0)[0] + unseen), links, model)
        if not np.isfinite(cloud).all():
            return None
        tie_point = TiePoint(cloud, UNSHOWN * min(mode.local_m2, 1.0) + DOUBT * doubt_m2)
        return tie_point, doubt_m2 + dent_m2(cloud, guess, unseen)

    def _placed_links(self) -> Links:
        """Among few links the patches may have blamed the wrong one, so their verdict is set aside."""
        neighbours = self._neighbours
        placed = (neighbours.table[:, MODES] == 1) & (neighbours.table[:, RANGE] > 0)
        clear = placed & (neighbours.table[:, NLOS] == 0)
        placed = clear if np.count_nonzero(clear) >= WEAK_LINKS else placed
        rows, scale = neighbours.table[placed], self._model.scale_sigma * particles.draws(particles.SCALE, 0)
        ranges = np.sqrt(rows[:, [VARIANCE]] + rows[:, [HIDDEN]]) * neighbours.noise[placed] + rows[:, [RANGE]] * scale
        ranges[:, 0] = rows[:, RANGE]
        return Links(neighbours.clouds[placed, 0], ranges, LINK_SLACK * rows[:, VARIANCE])
