"""Where a stake stands on the map's grid, and how sure it is of that."""

import math

from icestake.stake.hazard_map import vicinity
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.vicinity import NO_PLACE, PAD_M, VOUCHES, Vicinity
from icestake.stake.model import Model
from icestake.stake.ports import USABLE_REACH_M, Estimate


def reach_of(estimate: Estimate) -> float:
    first = estimate.region[0]
    if len(estimate.region) == 1 and first.x == estimate.x and first.y == estimate.y:
        return first.a
    return max(math.hypot(lobe.x - estimate.x, lobe.y - estimate.y) + lobe.a for lobe in estimate.region)


class Standpoint:
    def __init__(self, around: Vicinity, model: Model) -> None:
        self._vicinity, self._grid, self._bound_m_per_s = around, Grid(model), model.bound_m_per_s
        self._last_place: dict[int, complex] = {}  # of its last word that had one, by the editions for which it serves
        self.edition = -1
        self.estimate: Estimate

    @property
    def reach_m(self) -> float:
        return reach_of(self.estimate)

    @property
    def place(self) -> complex | None:
        """The stake's own, unless it is too vague to be of use."""
        is_placed = self.reach_m < RANGE_CELLS / 2 * self._grid.cell_m
        return self._grid.place(self.estimate.x, self.estimate.y) if is_placed else None

    @property
    def shown_at(self) -> complex | None:
        """Its place, or else the last that it gave, which is where handhelds still show it."""
        return self.place or self._last_place.get(self.edition)

    def whereabouts(self) -> complex | None:
        return self.place or self._vicinity.anywhere_near(self.edition)

    @property
    def radius(self) -> float:
        reach_m = self.reach_m
        return (reach_m + 1 if reach_m <= USABLE_REACH_M else 1.5 * reach_m + PAD_M) / self._grid.cell_m

    def doubt(self, vouches: bool) -> tuple[int, complex]:
        """And its place, as a word gives them."""
        if (place := self.place) is None:
            return NO_PLACE, 0j
        return VOUCHES if vouches else vicinity.doubt_of(self.radius), place

    def last_reach_m(self, until_s: float, now_s: float) -> float:
        """If it hears nothing more."""
        return self.reach_m + self.estimate.grown_m(until_s - now_s, self._bound_m_per_s)

    def note_word(self) -> None:
        if (place := self.place) is not None:
            self._last_place = dict.fromkeys((self.edition, self.edition + 1), place)
