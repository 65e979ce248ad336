"""Where a team truly is. It stands at its first point until it leaves, and at its last once it has arrived."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from icestake.world.settings import HandheldTable

_KMH = 1 / 3.6


class Trip:
    """Lengths and the speed are on the map. The route does not ride with the ice."""

    def __init__(self, points: Sequence[Sequence[float]], leave_s: float = 0.0, speed_m_per_s: float = 1.0) -> None:
        self.points, self.leave_s, self.speed_m_per_s = np.array(points, float), leave_s, speed_m_per_s
        self._marks_m = np.r_[0.0, np.hypot(*np.diff(self.points, axis=0).T).cumsum()]
        self.length_m = float(self._marks_m[-1])
        self.arrive_s = leave_s + self.length_m / speed_m_per_s

    def is_driving(self, t_s: float) -> bool:
        return self.leave_s <= t_s < self.arrive_s

    def driven_m(self, t_s: ArrayLike) -> np.ndarray:
        return np.clip((np.asarray(t_s) - self.leave_s) * self.speed_m_per_s, 0.0, self.length_m)

    def along(self, driven_m: ArrayLike) -> np.ndarray:
        """With x and y in the last axis."""
        return np.stack([np.interp(np.asarray(driven_m), self._marks_m, each) for each in self.points.T], axis=-1)

    def place(self, t_s: float) -> tuple[float, float]:
        x, y = self.along(self.driven_m(t_s)).tolist()
        return x, y

    def every(self, step_m: float) -> np.ndarray:
        """Distances from end to end, at most so far apart."""
        return np.linspace(0.0, self.length_m, int(np.ceil(self.length_m / step_m)) + 1)


def trip_of(table: HandheldTable, map_scale: float) -> Trip:
    leave_s = table.at_s if table.leave_s is None else table.leave_s
    return Trip([(table.x, table.y), *table.route], leave_s, table.speed_kmh * _KMH * map_scale)
