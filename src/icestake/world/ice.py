"""Where the stakes really are: on straight lines, at a pace that surges multiply, plus moves and crevasses."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import DAY_S
from icestake.world.crevasses import Partings
from icestake.world.faults import Selected
from icestake.world.tables import Stakes


class Ice(NamedTuple):
    """Stakes that the same surges and moves select share a `history`: one row of `pace`, `travel_s` and `shift_m`."""

    xy: np.ndarray  # (stakes, 2) at time 0; NaN where the truth is unknown
    z: np.ndarray
    velocity: np.ndarray  # (stakes, 2) in m/s, outside surges
    climb_m_per_s: np.ndarray  # the same for z
    history: np.ndarray
    edges_s: np.ndarray  # 0, then every time at which a surge starts or ends, or a move starts
    pace: np.ndarray  # (histories, edges): the factor in force from each edge on
    travel_s: np.ndarray  # (histories, edges): the integral of the pace up to each edge
    shift_m: np.ndarray  # (histories * edges, 2): the sum of the moves up to each edge
    moves_s: np.ndarray  # the edges at which some stake is moved
    is_steady: bool  # there are no surges and no moves
    climbs: bool  # some stake's z changes
    partings: Partings | None = None

    def positions(self, t_s: float | np.ndarray, rows: np.ndarray | slice = slice(None)) -> np.ndarray:
        """True x and y, as (rows, 2), at one time or at one time for each row."""
        if isinstance(rows, slice) or np.asarray(rows).dtype == bool:
            rows = np.arange(len(self.xy))[rows]  # for `take`, which is several times faster than indexing
        xy, travel_s = self.xy.take(rows, axis=0), np.asarray(t_s)
        if not self.is_steady:
            cell, travel_s = self._travel(t_s, rows)
            xy = xy + self.shift_m.take(cell, axis=0)
        if self.partings is not None:
            xy = xy + self.partings.shift_m(t_s, rows)
        return xy + self.velocity.take(rows, axis=0) * travel_s[..., None]

    def flowed_m(self, t_s: float) -> np.ndarray:
        """How far the flow alone has carried each stake, in x and y."""
        return self.velocity * self._travel(t_s, slice(None))[1][:, None]

    def altitudes(self, t_s: float | np.ndarray, rows: np.ndarray | slice = slice(None)) -> np.ndarray:
        """True z, likewise."""
        if not self.climbs:
            return self.z[rows]
        return self.z[rows] + self.climb_m_per_s[rows] * self._travel(t_s, rows)[1]

    def _travel(self, t_s: float | np.ndarray, rows: np.ndarray | slice) -> tuple[np.ndarray, np.ndarray]:
        """Each row's cell of the histories, and the integral of its pace."""
        edge = self._edge(t_s)
        cell = self.history[rows] * len(self.edges_s) + edge
        return cell, self.travel_s.take(cell) + self.pace.take(cell) * (t_s - self.edges_s[edge])

    def layouts(self, from_s: float, to_s: float) -> list[np.ndarray]:
        """The positions in the middle of a span, once for each state that moves leave the stakes in during it."""
        middle_s, cells = (from_s + to_s) / 2, self.history * len(self.edges_s)
        unmoved = self.positions(middle_s) - self.shift_m[cells + self._edge(middle_s)]
        states_s = [from_s, *self.moves_s[(from_s < self.moves_s) & (self.moves_s <= to_s)]]
        return [unmoved + self.shift_m[cells + self._edge(t_s)] for t_s in states_s]

    def _edge(self, t_s: float | np.ndarray) -> np.ndarray:
        return np.maximum(self.edges_s.searchsorted(t_s, side="right") - 1, 0)

    def top_speed_m_per_s(self) -> np.ndarray:
        parting = 0.0 if self.partings is None else self.partings.speeds_m_per_s().sum(axis=1)
        return np.hypot(*self.velocity.T) * self.pace.max(axis=1)[self.history] + parting

    def subset(self, rows: np.ndarray) -> "Ice":
        by_stake = "xy", "z", "velocity", "climb_m_per_s", "history"
        partings = self.partings and self.partings._replace(shares=self.partings.shares[rows])
        return self._replace(partings=partings, **{name: getattr(self, name)[rows] for name in by_stake})


def make_ice(stakes: Stakes, faults: Sequence[Selected], partings: Partings | None = None) -> Ice:
    """A stake is moved at the start of its move, so one that is off is already where it will restart."""
    faults = [selected for selected in faults if selected.fault.kind in ("surge", "move")]
    moves_s = np.unique([fault.start_s for fault, _ in faults if fault.kind == "move"])
    ends_s = [fault.end_s for fault, _ in faults if fault.kind == "surge" and fault.duration_s is not None]
    edges_s = np.unique([0.0, *(fault.start_s for fault, _ in faults), *ends_s])
    history = np.zeros(len(stakes), np.int64)
    pace, shift_m = np.ones((1, len(edges_s))), np.zeros((1, len(edges_s), 2))
    for fault, rows in faults:
        history *= 2
        history[rows] += 1
        splits, history = np.unique(history, return_inverse=True)
        begun = np.outer(splits % 2 == 1, fault.start_s <= edges_s)
        pace = pace[splits // 2] * np.where(begun & (edges_s < fault.end_s), fault.factor, 1.0)
        shift_m = shift_m[splits // 2] + begun[..., None] * fault.by_m
    travel_s = np.zeros_like(pace)
    travel_s[:, 1:] = np.cumsum(pace[:, :-1] * np.diff(edges_s), axis=1)
    velocity = np.column_stack([stakes.vx_m_per_day, stakes.vy_m_per_day]) / DAY_S
    z = np.ascontiguousarray(stakes.z)
    climb = np.zeros(len(z)) if stakes.vz_m_per_day is None else stakes.vz_m_per_day / DAY_S
    histories = history, edges_s, pace, travel_s, shift_m.reshape(-1, 2), moves_s
    return Ice(stakes.xy, z, velocity, climb, *histories, not faults, bool(climb.any()), partings)
