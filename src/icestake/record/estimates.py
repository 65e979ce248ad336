"""Many estimates as arrays, with the contract's geometry: carrying forward, reach and coverage."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

import numpy as np

from icestake.stake.ports import LEAST_GROWTH, USABLE_REACH_M

_COLUMNS: tuple[str, ...]
_COLUMNS = ("stake", "t_s", "epoch", "age_s", "x", "y", "vx", "vy", "growth_m_per_s", "slack_m", "lobes")
_COLUMNS += ("next_s", "slept_s", "cause")


@dataclass(frozen=True)
class Estimates:
    """One estimate a row. Row i's region is `ellipses[offsets[i]:offsets[i + 1]]`."""

    names: Sequence[str]  # shared by everything read from one record
    stake: np.ndarray  # places in `names`
    t_s: np.ndarray  # when it was published, even once carried forward
    epoch: np.ndarray
    age_s: np.ndarray
    x: np.ndarray
    y: np.ndarray
    vx: np.ndarray
    vy: np.ndarray
    growth_m_per_s: np.ndarray
    slack_m: np.ndarray
    lobes: np.ndarray  # ellipses in each region
    ellipses: np.ndarray  # columns x, y, a, b, theta
    bound_m_per_s: float = np.inf  # the speed bound. Without it, slack is ignored and regions grow wider
    next_s: np.ndarray = field(default_factory=lambda: np.empty(0))  # NaN if the next row was due in the next round
    slept_s: np.ndarray = field(default_factory=lambda: np.empty(0))  # by choice, of the time that it has been carried
    cause: np.ndarray = field(default_factory=lambda: np.empty(0, np.int8))  # places in `causes.CAUSES`

    def __post_init__(self) -> None:
        if len(self.stake) and not len(self.next_s):
            object.__setattr__(self, "next_s", np.full(len(self.stake), np.nan))
        if len(self.stake) and not len(self.slept_s):
            object.__setattr__(self, "slept_s", np.zeros(len(self.stake)))
        if not len(self.cause):
            object.__setattr__(self, "cause", np.zeros(len(self.stake), np.int8))

    @staticmethod
    def empty(names: Sequence[str]) -> "Estimates":
        whole = {"stake", "epoch", "lobes", "cause"}
        columns = {name: np.empty(0, np.int64 if name in whole else np.float64) for name in _COLUMNS}
        return Estimates(names, ellipses=np.empty((0, 5)), bound_m_per_s=np.inf, **columns)

    @staticmethod
    def concatenate(parts: Sequence["Estimates"]) -> "Estimates":
        if len(parts) == 1:
            return parts[0]
        columns = {name: np.concatenate([getattr(part, name) for part in parts]) for name in (*_COLUMNS, "ellipses")}
        return Estimates(parts[0].names, bound_m_per_s=min(part.bound_m_per_s for part in parts), **columns)

    def __len__(self) -> int:
        return len(self.stake)

    @property
    def ids(self) -> list[str]:
        return [self.names[place] for place in self.stake.tolist()]

    @cached_property
    def offsets(self) -> np.ndarray:
        return np.concatenate([[0], np.cumsum(self.lobes)])

    @cached_property
    def owner(self) -> np.ndarray:
        """The row of each ellipse."""
        return np.repeat(np.arange(len(self)), self.lobes)

    def region(self, row: int) -> np.ndarray:
        return self.ellipses[self.offsets[row] : self.offsets[row + 1]]

    def take(self, rows: np.ndarray) -> "Estimates":
        """The rows with these numbers, or under this mask."""
        columns = {name: getattr(self, name)[rows] for name in _COLUMNS}
        lobes = columns["lobes"]
        shift = self.offsets[:-1][rows] - (np.cumsum(lobes) - lobes)
        places = np.repeat(shift, lobes) + np.arange(lobes.sum())
        return replace(self, ellipses=self.ellipses.take(places, axis=0), **columns)

    def newest(self) -> "Estimates":
        """Each stake's last row, in the order of `names`. The rows must be in time order for each stake."""
        last = np.full(len(self.names), -1)
        np.maximum.at(last, self.stake, np.arange(len(self)))
        return self.take(last[last >= 0])

    def carried(self, t_s: float | np.ndarray) -> "Estimates":
        """Estimates as published, moved, grown and aged to `t_s`."""
        dt_s = t_s - self.t_s
        absorbed_m_per_s = np.maximum(self.growth_m_per_s - LEAST_GROWTH * self.bound_m_per_s, 0.0)
        absorbed_m = np.minimum(absorbed_m_per_s * np.maximum(dt_s, 0.0), self.slack_m)
        dx, dy, growth_m = self.vx * dt_s, self.vy * dt_s, self.growth_m_per_s * dt_s - absorbed_m
        change = np.column_stack([dx, dy, growth_m, growth_m, np.zeros(len(self))])
        ellipses = self.ellipses + change.take(self.owner, axis=0)
        age_s, slack_m = self.age_s + dt_s, self.slack_m - absorbed_m
        x, y, slept_s = self.x + dx, self.y + dy, np.fmax(np.minimum(self.next_s - self.t_s, dt_s), 0.0)
        return replace(self, age_s=age_s, x=x, y=y, slack_m=slack_m, ellipses=ellipses, slept_s=slept_s)

    @property
    def unheard_s(self) -> np.ndarray:
        """The age, less the sleep since the row. What a radio holds for its sleeping stake is not known yet."""
        return self.age_s - self.slept_s

    @cached_property
    def reach_m(self) -> np.ndarray:
        """Infinite for an empty region or one that is not made of numbers."""
        x, y, a, b, _ = self.ellipses.T
        each_m = np.hypot(x - self.x[self.owner], y - self.y[self.owner]) + np.maximum(a, b)
        reach_m = np.where(self.lobes > 0, 0.0, np.inf)
        np.maximum.at(reach_m, self.owner, np.nan_to_num(each_m, nan=np.inf, posinf=np.inf))
        return reach_m

    @property
    def usable(self) -> np.ndarray:
        return self.reach_m <= USABLE_REACH_M

    def covers(self, x: np.ndarray, y: np.ndarray) -> np.ndarray:
        """Whether each row's region holds that row's point."""
        inside = ellipse_radius(self.ellipses, x[self.owner], y[self.owner]) <= 1.0
        return np.bincount(self.owner[inside], minlength=len(self)) > 0


def ellipse_radius(ellipses: np.ndarray, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """How far out points lie: 0 at the centre and 1 on the edge. Ellipses are along the last axis."""
    centre_x, centre_y, a, b, theta = np.moveaxis(ellipses, -1, 0)
    dx, dy, cos, sin = x - centre_x, y - centre_y, np.cos(theta), np.sin(theta)
    with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
        return np.sqrt(((dx * cos + dy * sin) / a) ** 2 + ((dy * cos - dx * sin) / b) ** 2)
