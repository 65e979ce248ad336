"""The `moved` alarm: whether a stake now stands elsewhere than the place that it last held.

Votes of links show only the moves that break most of them. So after a restart, a vote or news of a moved group, each
region that the stake publishes is also compared with its former place. No word of a neighbour raises it.
"""

import math

from icestake.stake.core.gaussian import Gaussian
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Estimate

HOME_DEVIATIONS = 3.0  # the former place is a disc of this radius
UNHELD_REACH = 2.0  # times its size, for a region that is still settling: beside a move these miss by up to 1.6
SHARP = 2.0  # times the radius of the former place
UNPLACED_ROUNDS = 20  # without a place for so long, a stake may have stood elsewhere, and be back at its former one
AGREED_ROUNDS = 30  # a moved group can claim its old place for this long, so a place that agrees ends nothing sooner


class MoveAlarm:
    """It lasts through the lives that moves end, since a group's stakes may begin again several times."""

    def __init__(self, model: Model, stored: Gaussian | None, now_s: float) -> None:
        """`stored` is the place that the disk remembers."""
        self._model = model
        self._home, self._home_s = stored, now_s
        self._is_comparing, self._agreed_s = True, math.inf  # the second is since when it has held a place again
        self._raised_s = -math.inf
        self._least_m = 0.0  # how far the stake has gone, if the alarm is right; 0 once it holds its new place
        self._stood = self._is_new = False  # in the last wake; and whether another move has been found since
        self._was_placed = stored is not None  # to within the radio's range
        self._has_voted = False  # since it last held a place

    def stands(self, now_s: float) -> bool:
        """Call it once a wake. Between two moves it falls for one wake, since only changes are reported."""
        self._stood = now_s <= self._raised_s + DAY_S and not (self._is_new and self._stood)
        self._is_new = False
        return self._stood

    def suspect(self) -> None:
        """The stake may have been moved since it last held a place."""
        self._is_comparing, self._agreed_s = True, math.inf

    def take_vote(self, now_s: float, is_sure: bool, least_m: float) -> None:
        """A vote has ended a life. Its broken links show a move of `least_m`, if several broke.

        One that is not sure waits for the new place, unless the stake has held none that could show such a move.
        """
        self.suspect()
        self._has_voted = True
        is_blind = self._home is None or bool(self._least_m) or self._radius_m(now_s, self._home) > least_m
        is_blind |= now_s > self._home_s + UNPLACED_ROUNDS * self._model.round_s
        is_sure |= is_blind and least_m > 0
        if is_sure or not self._was_placed:
            self._raised_s, self._least_m, self._is_new = now_s, least_m, is_sure

    def update(self, now_s: float, estimate: Estimate, held: Gaussian | None, fix: Gaussian | None) -> None:
        """`held` is the stake's place, if its anchors and its links agree on one. `fix` is its own receiver's."""
        self._was_placed |= estimate.region[0].a < self._model.range_m
        if self._is_comparing and self._home is not None:
            discs = [(complex(each.x, each.y), each.a * (1.0 if held else UNHELD_REACH)) for each in estimate.region]
            if fix and self._has_voted and not held:  # without a vote of the links, the receiver may have jumped
                discs = [(fix.mean, UNHELD_REACH * HOME_DEVIATIONS * fix.major_m)]
            is_elsewhere = self._compare(now_s, discs, self._home)
            is_sharp = held is not None and self._is_sharp(now_s, held, self._home)
            self._agreed_s = min(self._agreed_s, now_s) if is_sharp else math.inf
            if not (held and is_elsewhere) and now_s < self._agreed_s + AGREED_ROUNDS * self._model.round_s:
                return
        if held:
            self._home, self._home_s, self._least_m = held, now_s, 0.0
            self._is_comparing = self._has_voted = False

    def _is_sharp(self, now_s: float, held: Gaussian, home: Gaussian) -> bool:
        """Whether a place is about as tight as the former one. A wider one may hide a move."""
        return HOME_DEVIATIONS * held.major_m < SHARP * self._radius_m(now_s, home)

    def _radius_m(self, now_s: float, home: Gaussian) -> float:
        return HOME_DEVIATIONS * home.major_m + self._model.bound_m_per_s * (now_s - self._home_s)

    def _compare(self, now_s: float, discs: list[tuple[complex, float]], home: Gaussian) -> bool:
        """Raises the alarm if discs that hold the stake exclude its former place. Clears it if no such move is left."""
        radius_m = self._radius_m(now_s, home)
        lobes = [(abs(centre - home.mean), reach_m + radius_m) for centre, reach_m in discs]
        if all(apart_m > slack_m for apart_m, slack_m in lobes):
            self._raised_s, self._least_m, self._is_new = now_s, min(lobes)[0], self._is_new or not self._least_m
            return True
        if max(map(sum, lobes)) < self._least_m:
            self._raised_s, self._least_m = -math.inf, 0.0
        return False
