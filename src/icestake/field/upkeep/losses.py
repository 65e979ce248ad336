"""The survey's ground that is closed for want of stakes or their news. No new stake opens ground under a bar."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.ground import Ground
from icestake.field.survey import Moment
from icestake.field.zones.vouched import ground_between
from icestake.stake.ports import DAY_S

_CELL = 1 / 9  # in radio ranges, of the grid on which ground is counted
_PLANTING_DAYS = 7  # a late stake that has not been heard for longer will not be
_APART = 0.15  # in radio ranges: the least from a new stake to any other


class Site(NamedTuple):
    kind: str  # stake, receiver or gateway
    xy: np.ndarray
    hectares: float  # that it is expected to win back, once the earlier sites of its kind are planted


@dataclass(frozen=True, eq=False)
class Losses:
    moment: Moment
    ground: Ground

    @property
    def range_m(self) -> float:
        return self.moment.survey.range_m

    @cached_property
    def xy(self) -> np.ndarray:
        return self.moment.last_places

    def _rows(self, mask: np.ndarray) -> np.ndarray:
        rows = self.moment.stakes.stake[mask]
        return rows[np.isfinite(self.xy[rows, 0])]

    @cached_property
    def usable(self) -> np.ndarray:
        """Their rows, with those of the stakes that are about to be planted."""
        moment, planted_s = self.moment, self.moment.survey.planted_s
        is_due = (planted_s > max(moment.t_s - _PLANTING_DAYS * DAY_S, 0)) & np.isfinite(self.xy[: len(planted_s), 0])
        return np.union1d(self._rows(moment.usable), np.setdiff1d(np.flatnonzero(is_due), moment.stakes.stake))

    @cached_property
    def loose(self) -> np.ndarray:
        """Those that run, but are not usable."""
        return self._rows(~self.moment.usable & ~self.moment.vanished)

    @cached_property
    def overdue(self) -> np.ndarray:
        """Those of which an office has had no news lately, or none ever, and that no neighbour has missed."""
        moment = self.moment
        unheard = moment.unpublished[np.isfinite(self.xy[moment.unpublished, 0]) & (moment.survey.news is not None)]
        return np.setdiff1d(np.append(self._rows(moment.overdue), unheard), np.append(moment.written_off, self.usable))

    @cached_property
    def running(self) -> np.ndarray:
        """As far as is known."""
        return np.unique(np.concatenate([self.usable, self.loose, self.overdue]))

    @cached_property
    def barred(self) -> shapely.Geometry:
        """An overdue stake's bar ends with its next report, so it does not count."""
        late = {self.moment.stakes.names[row] for row in self.overdue}
        areas = [area for kind, name, area in self.ground.hazards if not (kind == "vanished" and name in late)]
        shapely.prepare(barred := shapely.union_all([self.ground.broken, *areas]))
        return barred

    @cached_property
    def cells(self) -> np.ndarray:
        """The middles of the lost ones: between the stakes as they were planned or now stand, and under no bar."""
        survey, side_m = self.moment.survey, _CELL * self.range_m
        layouts = (each[np.isfinite(each[:, 0])] for each in (survey.waypoints, self.xy))
        whole = shapely.union_all([ground_between(each, survey.sheet) for each in layouts if len(each)])
        shapely.prepare(lost := whole.difference(self.ground.clear))
        if lost.is_empty:
            return np.empty((0, 2))
        x0, y0, x1, y1 = lost.bounds
        x, y = np.mgrid[x0:x1:side_m, y0:y1:side_m].reshape(2, -1)
        x, y = x[is_lost := shapely.contains_xy(lost, x, y)], y[is_lost]
        return np.column_stack([x, y])[~shapely.intersects_xy(self.barred, x, y)]

    @property
    def cell_hectares(self) -> float:
        return (_CELL * self.range_m / self.moment.survey.map_scale) ** 2 / 1e4

    @cached_property
    def owners(self) -> np.ndarray:
        """For each cell, the nearest loose or overdue stake that it may be closed for, or -1."""
        rows = np.append(self.loose, self.overdue)
        near = cKDTree(self.xy[rows]).query(self.cells, distance_upper_bound=self.range_m / 2)[1]
        return np.append(rows, -1)[near]

    @cached_property
    def hectares(self) -> np.ndarray:
        """What each stake's return would open."""
        return np.bincount(self.owners[self.owners >= 0], minlength=len(self.xy)) * self.cell_hectares

    def can_plant(self, xy: np.ndarray) -> np.ndarray:
        away_m = self._standing.query(xy)[0]
        return (away_m >= _APART * self.range_m) & ~shapely.intersects_xy(self.barred, *xy.T)

    def beside(self, rows: np.ndarray) -> np.ndarray:
        """For each of these stakes, a place close by where another can be planted, or NaN."""
        turns = np.exp(2j * np.pi * np.arange(8) / 8)
        ring = self.xy[rows, None] + 1.5 * _APART * self.range_m * np.column_stack([turns.real, turns.imag])
        is_free = self.can_plant(ring.reshape(-1, 2)).reshape(len(rows), len(turns))
        around = self._standing.query_ball_point(ring, self.range_m, return_length=True) * is_free
        return np.where(is_free.sum(axis=1, keepdims=True), ring[np.arange(len(rows)), around.argmax(axis=1)], np.nan)

    @cached_property
    def _standing(self) -> cKDTree:
        return cKDTree(self.xy[self.running])
