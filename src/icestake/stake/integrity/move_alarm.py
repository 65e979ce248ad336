"""The `moved` alarm: whether a stake now stands elsewhere than the place that it last held.

Votes of links show only the moves that break most of them. So after a restart, a vote or news of a moved group, each
region that the stake publishes is also compared with its former place.
"""

import math

from icestake.stake.core.gaussian import Gaussian
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Estimate

HOME_DEVIATIONS = 3.0  # the former place is a disc of this radius
UNHELD_REACH = 2.0  # times its size, for a region that is still settling: beside a move these miss by up to 1.6
AGREED_ROUNDS = (
    30  # a moved group can take its old place back for this long, so a place that agrees ends nothing sooner
)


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

    def stands(self, now_s: float) -> bool:
        """Call it once a wake. Between two moves it falls for one wake, since only changes are reported."""
        self._stood = now_s <= self._raised_s + DAY_S and not (self._is_new and self._stood)
        self._is_new = False
        return self._stood

    def suspect(self) -> None:
        """The stake may have been moved since it last held a place."""
        self._is_comparing, self._agreed_s = True, math.inf

    def take_vote(self, now_s: float, is_sure: bool, least_m: float) -> None:
        """A vote has ended a life. One that is not sure waits for the new place, if it knows an old one."""
        self.suspect()
        if is_sure or not self._was_placed:
            self._raised_s, self._least_m, self._is_new = now_s, least_m, is_sure

    def update(self, now_s: float, estimate: Estimate, held: Gaussian | None) -> None:
        """`held` is the stake's place, if its anchors and its links agree on one."""
        self._was_placed |= estimate.region[0].a < self._model.range_m
        if self._is_comparing and self._home is not None:
            is_elsewhere = self._compare(now_s, estimate, self._home, 1.0 if held else UNHELD_REACH)
            self._agreed_s = min(self._agreed_s, now_s) if held else math.inf
            if not (held and is_elsewhere) and now_s < self._agreed_s + AGREED_ROUNDS * self._model.round_s:
                return
        if held:
            self._home, self._home_s, self._is_comparing, self._least_m = held, now_s, False, 0.0

    def _compare(self, now_s: float, estimate: Estimate, home: Gaussian, reach: float) -> bool:
        """Raises the alarm if the region excludes the former place, and clears it if no such move is left."""
        radius_m = HOME_DEVIATIONS * home.major_m + self._model.bound_m_per_s * (now_s - self._home_s)
        lobes = [(abs(complex(each.x, each.y) - home.mean), reach * each.a + radius_m) for each in estimate.region]
        if all(apart_m > slack_m for apart_m, slack_m in lobes):
            self._raised_s, self._least_m, self._is_new = now_s, min(lobes)[0], self._is_new or not self._least_m
            return True
        if all(apart_m + slack_m < self._least_m for apart_m, slack_m in lobes):
            self._raised_s, self._least_m = -math.inf, 0.0
        return False
