"""How much of the way ahead a driving team's handheld shows as clear, where the field tools do."""

from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any

import numpy as np
import shapely

from icestake.world.trips import Trip

AHEAD_M, STEP_M = 500.0, 2.5
ASIDE_M, MARGIN_M = 90.0, 5.0  # a team may leave its line by the first, and keeps the second from all other ground


class Drive:
    """One team's trip, as points along its route."""

    def __init__(self, trip: Trip, map_scale: float) -> None:
        self._trip, self._ahead_m = trip, AHEAD_M * map_scale
        self._marks_m = trip.every(STEP_M)
        self._xy = trip.along(self._marks_m)
        self._central: dict[float, np.ndarray] = {}  # by the time of a central map: the points that it has as clear
        self._lane = shapely.LineString(trip.points).buffer(ASIDE_M + MARGIN_M)
        self._grounds: dict[float, shapely.Geometry] = {}  # the same: its clear ground beside the route

    def see_central(self, t_s: float, clear: shapely.Geometry) -> None:
        self._central[t_s] = shapely.contains_xy(clear, *self._xy.T)
        self._grounds[t_s] = shapely.clip_by_rect(clear, *self._lane.bounds).buffer(0).intersection(self._lane)

    def figures(self, rows: Iterable[Mapping[str, Any]]) -> dict[str, Any] | None:
        """Takes its rows while it drives, in order. Each is judged by the central map that is nearest to it in time.

        `driven_share` counts each point once, by the last row before the team reached it.
        `stops` counts the rows from which no clear way leads on to the next, and `central_stops` does so centrally.
        """
        rows = list(rows)
        shares, due, shown = [], np.zeros(len(self._xy), bool), np.zeros(len(self._xy), bool)
        for row in rows:
            driven_m = self._trip.driven_m(row["t_s"])
            ahead = slice(*np.searchsorted(self._marks_m, [driven_m, driven_m + self._ahead_m]).tolist())
            due[ahead] = self._central[self._nearest_s(row["t_s"])][ahead]
            shown[ahead] = due[ahead] & shapely.contains_xy(shapely.from_wkb(row["clear"]), *self._xy[ahead].T)
            if due[ahead].any():
                shares.append(shown[ahead].sum() / due[ahead].sum())
        if not shares:
            return None
        marks_m = [*(float(self._trip.driven_m(row["t_s"])) for row in rows), self._trip.length_m]
        return {
            "share": float(np.mean(shares)),
            "driven_share": float(shown.sum() / max(due.sum(), 1)),
            "stops": self._stops(marks_m, (shapely.from_wkb(row["clear"]) for row in rows)),
            "central_stops": self._stops(marks_m, (self._grounds[self._nearest_s(row["t_s"])] for row in rows)),
        }

    def _nearest_s(self, t_s: float) -> float:
        return min(self._central, key=lambda drawn_s: abs(drawn_s - t_s))

    def _stops(self, marks_m: list[float], grounds: Iterable[shapely.Geometry]) -> int:
        """It follows all the places across the route that a team could have reached. After a stop, it may be at any."""
        stops, reached = 0, self._across(marks_m[0])
        for (from_m, to_m), clear in zip(pairwise(marks_m), grounds, strict=True):
            way = self._trip.along([from_m, *self._marks_m[(self._marks_m > from_m) & (self._marks_m < to_m)], to_m])
            lane = shapely.LineString(way).simplify(STEP_M).buffer(ASIDE_M + MARGIN_M)
            pieces = shapely.get_parts(clear.buffer(0).intersection(lane).buffer(-MARGIN_M, join_style="mitre"))
            gate = self._across(to_m)
            reached = shapely.union_all(pieces[shapely.dwithin(pieces, reached, 0.01)]).intersection(gate)
            if reached.is_empty:
                stops, reached = stops + 1, gate
        return stops

    def _across(self, driven_m: float) -> shapely.Geometry:
        before, at, after = self._trip.along([driven_m - STEP_M, driven_m, driven_m + STEP_M]) @ (1, 1j)
        ends = at + np.array([-1j, 1j]) * ASIDE_M * np.exp(1j * np.angle(after - before))
        return shapely.LineString(np.column_stack([ends.real, ends.imag]))
