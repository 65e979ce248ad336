"""How much of the way ahead a driving team's handheld shows as clear, where the field tools do."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import shapely

from icestake.world.trips import Trip

AHEAD_M, STEP_M = 500.0, 2.5


class Drive:
    """One team's trip, as points along its route."""

    def __init__(self, trip: Trip, map_scale: float) -> None:
        self._trip, self._ahead_m = trip, AHEAD_M * map_scale
        self._marks_m = trip.every(STEP_M)
        self._xy = trip.along(self._marks_m)
        self._central: dict[float, np.ndarray] = {}  # by the time of a central map: the points that it has as clear

    def see_central(self, t_s: float, clear: shapely.Geometry) -> None:
        self._central[t_s] = shapely.contains_xy(clear, *self._xy.T)

    def figures(self, rows: Iterable[Mapping[str, Any]]) -> dict[str, Any] | None:
        """Takes its rows while it drives, in order. Each is judged by the central map that is nearest to it in time.

        `driven_share` counts each point once, by the last row before the team reached it.
        """
        shares, due, shown = [], np.zeros(len(self._xy), bool), np.zeros(len(self._xy), bool)
        for row in rows:
            driven_m = self._trip.driven_m(row["t_s"])
            ahead = slice(*np.searchsorted(self._marks_m, [driven_m, driven_m + self._ahead_m]).tolist())
            due[ahead] = self._central[min(self._central, key=lambda t_s: abs(t_s - row["t_s"]))][ahead]
            shown[ahead] = due[ahead] & shapely.contains_xy(shapely.from_wkb(row["clear"]), *self._xy[ahead].T)
            if due[ahead].any():
                shares.append(shown[ahead].sum() / due[ahead].sum())
        if not shares:
            return None
        return {"share": float(np.mean(shares)), "driven_share": float(shown.sum() / max(due.sum(), 1))}
