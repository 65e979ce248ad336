"""Where the stakes really are. Each moves in a straight line, at a pace that surges multiply."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import DAY_S
from icestake.world.faults import Selected
from icestake.world.tables import Stakes


class Ice(NamedTuple):
    """Stakes that the same surges select share a `history`: one row of `pace` and `travel_s`."""

    xy: np.ndarray  # (stakes, 2) at time 0; NaN where the truth is unknown
    z: np.ndarray
    velocity: np.ndarray  # (stakes, 2) in m/s, outside surges
    history: np.ndarray
    edges_s: np.ndarray  # 0, then every time at which a surge starts or ends
    pace: np.ndarray  # (histories, edges): the factor in force from each edge on
    travel_s: np.ndarray  # (histories, edges): the integral of the pace up to each edge

    def positions(self, t_s: float | np.ndarray, rows: np.ndarray | slice = slice(None)) -> np.ndarray:
        """True x and y, as (rows, 2), at one time or at one time for each row."""
        if isinstance(rows, slice) or np.asarray(rows).dtype == bool:
            rows = np.arange(len(self.xy))[rows]  # for `take`, which is several times faster than indexing
        travel_s = np.asarray(t_s)
        if len(self.edges_s) > 1:
            edge = np.maximum(self.edges_s.searchsorted(t_s, side="right") - 1, 0)
            cell = self.history[rows] * len(self.edges_s) + edge
            travel_s = self.travel_s.take(cell) + self.pace.take(cell) * (t_s - self.edges_s[edge])
        return self.xy.take(rows, axis=0) + self.velocity.take(rows, axis=0) * travel_s[..., None]

    def top_speed_m_per_s(self) -> np.ndarray:
        return np.hypot(*self.velocity.T) * self.pace.max(axis=1)[self.history]

    def subset(self, rows: np.ndarray) -> "Ice":
        return self._replace(xy=self.xy[rows], z=self.z[rows], velocity=self.velocity[rows], history=self.history[rows])


def make_ice(stakes: Stakes, faults: Sequence[Selected]) -> Ice:
    surges = [selected for selected in faults if selected.fault.kind == "surge"]
    edges_s = np.unique([0.0, *(t_s for fault, _ in surges for t_s in (fault.start_s, fault.end_s))])
    history = np.zeros(len(stakes), np.int64)
    pace = np.ones((1, len(edges_s)))
    for fault, rows in surges:
        history *= 2
        history[rows] += 1
        splits, history = np.unique(history, return_inverse=True)
        surging = np.outer(splits % 2, (fault.start_s <= edges_s) & (edges_s < fault.end_s))
        pace = pace[splits // 2] * np.where(surging, fault.factor, 1.0)
    travel_s = np.zeros_like(pace)
    travel_s[:, 1:] = np.cumsum(pace[:, :-1] * np.diff(edges_s), axis=1)
    velocity = np.column_stack([stakes.vx_m_per_day, stakes.vy_m_per_day]) / DAY_S
    return Ice(stakes.xy, np.ascontiguousarray(stakes.z), velocity, history, edges_s, pace, travel_s)
