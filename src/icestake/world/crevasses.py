"""`[[crevasse]]` tables, and how they move the stakes."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple, Self

import numpy as np
from pydantic import Field, model_validator

from icestake.world.document import Table
from icestake.world.faults import Offset


class Growth(Table):
    """How far the walls have parted by a time, at the middle of the line."""

    at_s: float = Field(ge=0)
    opening_m: float = Field(ge=0, le=1e4)
    slip_m: float = Field(0.0, ge=-1e4, le=1e4)  # of the left wall, towards the second tip


class CrevasseTable(Table):
    """It has no width at `start_s`, grows evenly to each stated size in turn, and then stays as it is."""

    line: list[Offset] = Field(min_length=2, max_length=2)  # its tips, where that ice is at time 0
    start_s: float = Field(0.0, ge=0)
    growth: list[Growth] = Field(min_length=1)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.length_m < 1:
            raise ValueError("line is [[x, y], [x, y]], two tips at least a metre apart")
        if any(later <= earlier for earlier, later in pairwise(self.times_s)):
            raise ValueError("each at_s in growth must be later than start_s, and than the one before it")
        return self

    @property
    def length_m(self) -> float:
        return float(np.hypot(*np.subtract(self.line[1], self.line[0])))

    @property
    def times_s(self) -> list[float]:
        return [self.start_s, *(each.at_s for each in self.growth)]

    @property
    def axes(self) -> np.ndarray:
        """Unit vectors, as rows: along the line, and to its left."""
        x, y = np.subtract(self.line[1], self.line[0]) / self.length_m
        return np.array([[x, y], [-y, x]])

    def opening_m(self, t_s: float | np.ndarray) -> float | np.ndarray:
        return np.interp(t_s, self.times_s, [0.0, *(each.opening_m for each in self.growth)])

    def slip_m(self, t_s: float | np.ndarray) -> float | np.ndarray:
        return np.interp(t_s, self.times_s, [0.0, *(each.slip_m for each in self.growth)])


def wall_share(along_m: np.ndarray, left_m: np.ndarray, half_length_m: float) -> np.ndarray:
    """The share of a crevasse's parting by which ice moves, from its place relative to the middle.

    Each wall takes half there and none at the tips, and the motion fades with distance.
    """
    gape = np.maximum(1 - (along_m / half_length_m) ** 4, 0)
    return 0.5 * np.sign(left_m) * gape * np.exp(-((left_m / (2 * half_length_m)) ** 2))


class Partings(NamedTuple):
    """What all crevasses add to the stakes' positions."""

    shares: np.ndarray  # (stakes, crevasses)
    edges_s: np.ndarray  # 0, then every stated time
    parted_m: np.ndarray  # (edges, crevasses, 2): x and y of the left wall from the right, at each edge
    m_per_s: np.ndarray  # its rate from each edge on

    @staticmethod
    def of(tables: Sequence[CrevasseTable], xy: np.ndarray, map_scale: float = 1.0) -> "Partings":
        edges_s = np.unique([0.0, *(t_s for table in tables for t_s in table.times_s)])
        local = [(xy - np.mean(table.line, axis=0)) @ table.axes.T for table in tables]
        shares = [wall_share(at[:, 0], at[:, 1], table.length_m / 2) for at, table in zip(local, tables, strict=True)]
        parted = [np.column_stack([each.slip_m(edges_s), each.opening_m(edges_s)]) @ each.axes for each in tables]
        parted_m = map_scale * np.stack(parted, axis=1)
        m_per_s = np.zeros_like(parted_m)
        m_per_s[:-1] = np.diff(parted_m, axis=0) / np.diff(edges_s)[:, None, None]
        return Partings(np.nan_to_num(np.column_stack(shares)), edges_s, parted_m, m_per_s)

    def shift_m(self, t_s: float | np.ndarray, rows: np.ndarray) -> np.ndarray:
        edge = np.maximum(self.edges_s.searchsorted(t_s, side="right") - 1, 0)
        parted_m = self.parted_m[edge] + self.m_per_s[edge] * np.asarray(t_s - self.edges_s[edge])[..., None, None]
        return np.einsum("...k,...kc->...c", self.shares.take(rows, axis=0), parted_m)

    def speeds_m_per_s(self) -> np.ndarray:
        """The fastest that each stake is moved by each crevasse."""
        return np.abs(self.shares) * np.linalg.norm(self.m_per_s, axis=2).max(axis=0)
