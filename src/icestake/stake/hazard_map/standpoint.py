"""Where a stake stands on the map's grid, and whether it vouches for that."""

import math

from icestake.stake.hazard_map import vicinity
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.vicinity import NO_PLACE, PAD_M, VOUCHES, Vicinity
from icestake.stake.model import Model
from icestake.stake.ports import USABLE_REACH_M, Estimate, reach_m

AHEAD_ROUNDS = 15  # no handheld shows a word for longer


class Standpoint:
    """It is as of the last `review`."""

    def __init__(self, around: Vicinity, model: Model) -> None:
        self._vicinity, self._grid, self._model = around, Grid(model), model
        self.place: complex | None = None  # unless it is too vague to be of use
        self.shown_at: complex | None = None  # that, or else its last, which is where handhelds may still show it
        self.radius = 0.0  # about its place
        self.is_usable = self.vouches = False
        self.is_in_doubt = False  # whether it has been moved
        self.watched_until_s = -math.inf  # without a fresh range, it could have been moved, or a gap opened, unseen

    def review(self, now_s: float, estimate: Estimate) -> None:
        model, cell_m, reach = self._model, self._grid.cell_m, reach_m(estimate)
        self.place = self._grid.place(estimate.x, estimate.y) if reach < RANGE_CELLS / 2 * cell_m else None
        self.shown_at = self.place or self.shown_at
        self.radius = (reach + 1 if reach <= USABLE_REACH_M else 1.5 * reach + PAD_M) / cell_m
        self.is_usable = reach + estimate.grown_m(AHEAD_ROUNDS * model.round_s, model.bound_m_per_s) <= USABLE_REACH_M
        self.vouches = self.is_usable and now_s < self.watched_until_s and not self.is_in_doubt

    def whereabouts(self) -> complex | None:
        return self.place or self._vicinity.anywhere_near(self.shown_at)

    @property
    def standing(self) -> bytes:
        """With which each of its frames begins."""
        if self.place is None:
            return vicinity.standing(self._vicinity.tag, NO_PLACE, 0j)
        doubt = VOUCHES if self.vouches else vicinity.doubt_of(self.radius)
        return vicinity.standing(self._vicinity.tag, doubt, self.place)
