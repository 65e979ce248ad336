"""A team's route on the map's grid: how far along it the team is, and the leg that one booking can hold."""

from collections.abc import Sequence

import numpy as np
import shapely

from icestake.stake.hazard_map.booking import CORRIDOR_CELLS, MOST_LENGTH_CELLS, MOST_POINTS, MOST_STEP_CELLS

STEP_CELLS = 0.25  # between the points at which it is followed
STRAIGHTENED_CELLS = 0.75  # by which a leg may cut the route's corners
HAIRPIN_CELLS = 3 * CORRIDOR_CELLS  # a leg ends where it comes back beside what it passed so long before
_SKIPPING = 0.02  # of the way that it would skip: so a route that comes back is not joined on its return


class Itinerary:
    def __init__(self, places: Sequence[complex]) -> None:
        marks = np.r_[0.0, np.abs(np.diff(places)).cumsum()]
        self._points = np.array(np.interp(np.r_[0.0 : marks[-1] : STEP_CELLS, marks[-1]], marks, places))
        self._at = 0
        self.is_left = False  # the team is outside its corridor

    @property
    def done(self) -> float:
        return self._at * STEP_CELLS

    @property
    def ahead(self) -> np.ndarray:
        """The points that are left, from the team's."""
        return self._points[self._at :]

    def follow(self, place: complex) -> None:
        offs = np.abs(self.ahead - place)
        near = np.flatnonzero(offs <= CORRIDOR_CELLS)
        self.is_left = not len(near)
        if len(near):
            self._at += int(near[np.argmin(offs[near] + _SKIPPING * STEP_CELLS * near)])

    def leg(self, most_cells: float) -> tuple[tuple[complex, ...], float]:
        """The whole points of the next, and how far along the route it ends."""
        way = self.ahead[: int(min(most_cells, MOST_LENGTH_CELLS) / STEP_CELLS) + 2]
        few = way[:: round(1 / STEP_CELLS)]
        is_back = np.tril(np.abs(few[:, None] - few) < 2 * CORRIDOR_CELLS, -HAIRPIN_CELLS).any(axis=1)
        way = way[: round(is_back.argmax() / STEP_CELLS)] if is_back.any() else way
        while True:
            line = shapely.linestrings(way.real, way.imag).simplify(STRAIGHTENED_CELLS).segmentize(MOST_STEP_CELLS - 1)
            if len(points := np.round(shapely.get_coordinates(line)) @ (1, 1j)) <= MOST_POINTS:
                return tuple(points.tolist()), self.done + (len(way) - 1) * STEP_CELLS
            way = way[: len(way) * 3 // 4]
