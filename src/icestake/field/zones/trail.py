"""Carries any shape of an earlier time to now with the ice, by the stakes that then stood round it."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.crevasses.detect import places_of
from icestake.field.crevasses.drift import Drift, swept
from icestake.field.crevasses.drift_steps import SLACK_M
from icestake.field.crevasses.searches import Published
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S

_FIRST_ROUNDS = 16  # by then most stakes have a place
_MOST_STOPS = 128
_GUESSED_S = DAY_S  # the place of a stake that has been silent for so long is a guess
_CARRIERS = 8
_MOST_LEVERAGE = 3.0  # by which a fit may magnify the errors of their places
_CELL = 2.0  # in radio ranges: points that start in one such square share their doubts


class Ridden(NamedTuple):
    shifts_m: np.ndarray  # of each point
    doubts_m: list[np.ndarray]  # for each, corners round the further shifts that it may have had


class Stops:
    """The stakes' places at earlier times."""

    def __init__(
        self,
        published: Callable[[float], Published],
        round_s: float,
        range_m: float,
        m_per_day: float,
        silent_s: float,
        waypoints: np.ndarray,
    ) -> None:
        """A stake still vouches for ground at an age of `silent_s`, which long rounds make longer than a day."""
        self._published, self._round_s, self.range_m, self.m_per_day = published, round_s, range_m, m_per_day
        self._guessed_s, self._waypoints = max(_GUESSED_S, 2 * silent_s), waypoints
        self._places: dict[float, np.ndarray] = {}

    def until(self, t_s: float, stakes: Estimates) -> "Trail":
        """Stops lie ever further apart until they are daily, and thin out in a long record. `stakes` are the last."""
        step_s = DAY_S * 2 ** math.ceil(math.log2(max(t_s / DAY_S / _MOST_STOPS, 1)))
        early_s = _FIRST_ROUNDS * self._round_s * 2.0 ** np.arange(20)
        times_s = [each for each in (*early_s[early_s < step_s], *np.arange(step_s, t_s, step_s)) if each < t_s]
        places = [*self.at(times_s), self._measured(stakes)]
        return Trail(np.array([*times_s, t_s]), places, self.range_m, self.m_per_day, self._waypoints)

    def at(self, times_s: Sequence[float]) -> list[np.ndarray]:
        for t_s in sorted({*times_s} - self._places.keys()):
            xy, _, age_s = self._published(t_s)
            self._places[t_s] = np.where(age_s[:, None] < self._guessed_s, xy, np.nan)
        return [self._places[each] for each in times_s]

    def _measured(self, stakes: Estimates) -> np.ndarray:
        return places_of(stakes.take(stakes.age_s < self._guessed_s), self.range_m)


class Trail(NamedTuple):
    times_s: np.ndarray  # rising, and the last is now
    places: list[np.ndarray]  # of every stake at each, or NaN
    range_m: float
    m_per_day: float  # the speed bound
    waypoints: np.ndarray = np.empty((0, 2))  # where the first stakes were to be planted, or NaN

    def stop_before(self, t_s: np.ndarray) -> np.ndarray:
        """Or the first."""
        return np.maximum(np.searchsorted(self.times_s, t_s, side="right") - 1, 0)

    def outran(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Whether each of these stakes went further than ice can around its time, or back against its flow."""
        stop, own = self.stop_before(t_s), np.arange(len(stakes))
        first, last = np.maximum(stop - 1, 0), np.minimum(stop + 1, len(self.places) - 1)
        at = np.array([xy[stakes] for xy in self.places]) @ (1, 1j)
        step_m, days = at[last, own] - at[first, own], (self.times_s[last] - self.times_s[first]) / DAY_S
        course = np.nansum(np.exp(1j * np.angle(np.diff(at, axis=0))), axis=0)  # in which a gap's jump counts little
        has_flowed = np.abs(course) > np.isfinite(at).sum(axis=0) / 3
        is_back = has_flowed & ((step_m * course.conj()).real < -SLACK_M * np.abs(course))
        return is_back | (np.abs(step_m) > self.m_per_day * days + SLACK_M)

    def starting(self, t_s: float, xy: np.ndarray) -> "Trail":
        """From that time on, when the stakes stood at `xy`."""
        later = int(np.searchsorted(self.times_s[:-1], t_s, side="right"))
        return self._replace(times_s=np.append(t_s, self.times_s[later:]), places=[xy, *self.places[later:]])

    def last_places(self) -> np.ndarray:
        xy = self.places[-1].copy()
        for earlier in reversed(self.places[:-1]):
            xy = np.where(np.isnan(xy), earlier, xy)
        return xy

    def carried(self, areas: np.ndarray, stops: np.ndarray) -> list[shapely.Geometry]:
        """Wherever the ice of each of these small areas may be now. Each is drawn as it was at its stop."""
        ridden = self.ridden(shapely.get_coordinates(shapely.centroid(areas)), stops)
        corners, owner = shapely.get_coordinates(areas, return_index=True)
        return list(
            map(swept, shapely.set_coordinates(areas.copy(), corners + ridden.shifts_m[owner]), ridden.doubts_m)
        )

    def ridden(self, xy: np.ndarray, stops: np.ndarray) -> Ridden:
        ridden = Ridden(np.zeros(xy.shape), [np.zeros((1, 2))] * len(xy))
        for stop in set(stops.tolist()):
            own = np.flatnonzero(stops == stop)
            near = self.nearest(xy[own], stop)
            cell = np.unique(xy[own] // (_CELL * self.range_m), axis=0, return_inverse=True)[1].ravel()
            for rows in np.split(np.argsort(cell), np.cumsum(np.bincount(cell))[:-1]):
                stakes, rank = np.unique(near[rows], return_inverse=True)
                drift = self._drift(stakes, stop)
                ridden.shifts_m[own[rows]] = np.median(drift.ice_m[rank.reshape(len(rows), -1)], axis=1)
                doubt_m = drift.doubt_m
                for row in own[rows]:
                    ridden.doubts_m[row] = doubt_m
        return ridden

    def among_neighbours(self, xy: np.ndarray, stop: int) -> np.ndarray:
        """Where these points of that stop are now, by an even strain of the stakes that stood round each.

        NaN unless those all fit it, and hold the point between them.
        """
        then, now = self.places[stop], self.places[-1]
        if len(both := np.flatnonzero(np.isfinite(then[:, 0] + now[:, 0]))) < _CARRIERS:
            return np.nan * xy
        away_m, near = cKDTree(then[both]).query(xy, _CARRIERS)
        terms = np.dstack([np.ones(near.shape), (then[both[near]] - xy[:, None]) / self.range_m])
        fitted = (weights := np.linalg.pinv(terms)) @ now[both[near]]
        fits = np.linalg.norm(terms @ fitted - now[both[near]], axis=2).max(axis=1) <= SLACK_M
        fits &= (np.abs(weights[:, 0]).sum(axis=1) <= _MOST_LEVERAGE) & (
            away_m[:, _CARRIERS // 2] <= 1.5 * self.range_m
        )
        return np.where(fits[:, None], fitted[:, 0], np.nan)

    def nearest(self, xy: np.ndarray, stop: int) -> np.ndarray:
        """For each point, a few stakes that had a place then. If none had, one that had not."""
        placed = np.flatnonzero(np.isfinite(self.places[stop][:, 0]))
        if not len(placed):
            return np.zeros((len(xy), 1), int)
        return placed[cKDTree(self.places[stop][placed]).query(xy, range(1, min(_CARRIERS, len(placed)) + 1))[1]]

    def _drift(self, stakes: np.ndarray, stop: int) -> Drift:
        track = np.array([xy.take(stakes, axis=0) for xy in self.places[stop:]])
        return Drift.none(track[0]).along(np.diff(self.times_s[stop:]) / DAY_S, track[1:] - track[0], self.m_per_day)
