"""How far the ice has carried a hazard, though the stakes beside it were replanted or have died since."""

from collections.abc import Callable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.gape import Banks
from icestake.stake.ports import DAY_S

_SLACK_M = 15.0  # for the errors of two places
_FEWEST_REPLANTED, _MOST_EVES = 6, 16
_TOGETHER = 0.02  # of the time between two searches: stakes that leave within it share an eve
_STEADY_DAYS = 5.0  # any shorter drift is mostly error, and is not continued
_SHEAR = 0.1  # of the speed bound: how fast an unseen stake may part from the others
_HALVINGS = 12
_CARRIERS = 8


class Drift(NamedTuple):
    """Since a sighting, for each stake of its banks."""

    ice_m: np.ndarray  # of the ice where it then stood
    replanted_m: np.ndarray  # of the stake over the ice; NaN until it has had a place
    unseen_days: np.ndarray
    away_days: np.ndarray  # since it was last seen in its ice, if it has been replanted; else NaN
    blind_m: np.ndarray  # the part of the drift that has been guessed, since any stake was last seen
    doubts_m: tuple[np.ndarray, ...]  # left by earlier such spells: the ice may be any part of each further on

    @classmethod
    def none(cls, xy: np.ndarray) -> "Drift":
        """`xy` is NaN for a stake that had no place of its own then."""
        return cls(np.zeros(xy.shape), 0 * xy, np.zeros(len(xy)), np.full(len(xy), np.nan), np.zeros(2), ())

    @property
    def was_replanted(self) -> bool:
        return _are_far(self.replanted_m)

    def silent_for(self, days: np.ndarray) -> "Drift":
        """The place that a silent stake publishes is only carried forward."""
        return self._replace(unseen_days=np.maximum(self.unseen_days, days * (days >= 1)))

    def strays(self, days: float, shift_m: np.ndarray, flow: np.ndarray) -> bool:
        """Whether several stakes are far from where `flow` would have them. The arguments are those of `after`."""
        return _are_far(shift_m - self.replanted_m - self.ice_m - flow * days)

    def after(self, days: float, shift_m: np.ndarray, m_per_day: float, flow: np.ndarray) -> "Drift":
        """`shift_m` is how far each stake is now from its place at the sighting, or NaN.

        The ice is no faster than `m_per_day`. Where no stake has ridden with it, it is taken to keep its last `flow`.
        Stakes that come back elsewhere may have been carried by the ice or by a crew, so a doubt remains.
        """
        steps_m, unseen_days = shift_m - self.replanted_m - self.ice_m, self.unseen_days + days
        is_seen, is_placed = np.isfinite(steps_m[:, 0]), np.isfinite(shift_m[:, 0])
        rides = _rode(steps_m, days + _SHEAR * self.unseen_days, m_per_day)
        leads, is_back = rides & (self.unseen_days == 0), is_seen & (self.unseen_days > 0)
        blind_m, doubts_m = self.blind_m + flow * days, self.doubts_m
        if is_back.any() and not leads.any():
            off_m = np.median(steps_m[is_back], axis=0) - flow * days
            could_ride = _rode(steps_m, unseen_days, m_per_day) & is_back
            if could_ride.any() and _keeps_course(off_m + blind_m, flow):
                rides = leads = could_ride
                doubts_m += (-off_m,) * bool(np.hypot(*off_m) > _SLACK_M)
            else:
                rides = leads
                doubts_m += (blind_m, -blind_m) + (off_m,) * bool(could_ride.any())
        away_days = np.fmax(self.away_days + days, np.where(is_seen & ~rides, unseen_days, np.nan))
        steps_m[~rides] = np.median(steps_m[leads], axis=0) if leads.any() else flow * days
        ice_m = self.ice_m + steps_m
        replanted_m = np.where(is_placed[:, None], shift_m - ice_m, self.replanted_m)
        blind_m *= not (leads | is_back).any()
        return Drift(ice_m, replanted_m, unseen_days * ~is_placed, away_days, blind_m, doubts_m)

    def swept(self, area: shapely.Geometry) -> shapely.Geometry:
        """Wherever it may be. Ice that nobody saw may have stood still, or gone twice as fast as before."""
        for by_m in (*self.doubts_m, self.blind_m, -self.blind_m):
            if np.hypot(*by_m) > 1:
                corners = shapely.get_coordinates(area)
                sides = np.stack([corners[:-1], corners[1:], corners[:-1] + by_m, corners[1:] + by_m], axis=1)
                area = shapely.union_all([area, *shapely.convex_hull(shapely.multipoints(sides))]).buffer(0)
        return area


def _keeps_course(gone_m: np.ndarray, flow: np.ndarray) -> bool:
    """Whether ice could have gone so, at any speed. With no `flow` known, it could."""
    if not flow.any():
        return True
    turned_m = complex(*gone_m) * abs(complex(*flow)) / complex(*flow)
    return turned_m.real >= -_SLACK_M and abs(turned_m.imag) <= _SLACK_M + max(turned_m.real, 0) / 2


def last_flow(
    places: Mapping[float, np.ndarray], banks: Banks, m_per_day: float, jumps_s: Sequence[float]
) -> np.ndarray:
    """The banks' velocity in metres a day, between the last two of the rising times that show it; or none.

    A gap's own jump is no flow, so across one the slower bank counts.
    """
    side = banks.opening @ banks.opening[np.hypot(*banks.opening.T).argmax()]
    for first_s, last_s in reversed(list(pairwise(places))):
        steps_m, days = places[last_s][banks.stakes] - places[first_s][banks.stakes], (last_s - first_s) / DAY_S
        if days >= _STEADY_DAYS and (rides := _rode(steps_m, days, m_per_day)).any():
            has_jumped = any(first_s < t_s <= last_s for t_s in jumps_s)
            groups = [rides & (side > 0), rides & (side <= 0)] if has_jumped else [rides]
            flows = np.array([np.median(steps_m[each], axis=0) for each in groups if each.any()]) / days
            return flows[np.hypot(*flows.T).argmin()]
    return np.zeros(2)


def ridden(xy: np.ndarray, flow: np.ndarray, since_s: np.ndarray, places: Mapping[float, np.ndarray]) -> np.ndarray:
    """Where the ice of each point is at the last of these rising times. At `since_s` it had `flow`, in metres a day.

    It goes with the nearest stakes, but for those that leave that course.
    """
    xy = xy + flow * np.maximum(min(places) - since_s, 0)[:, None] / DAY_S
    for first_s, last_s in pairwise(places):
        before, days, m_per_day = places[first_s], (last_s - first_s) / DAY_S, flow.copy()
        steps_m = places[last_s][: len(before)] - before
        if last_s > since_s.min() and len(rows := np.flatnonzero(np.isfinite(steps_m[:, 0]))):
            steps_m = steps_m[rows[cKDTree(before[rows]).query(xy, range(1, min(_CARRIERS, len(rows)) + 1))[1]]]
            steps_m[np.linalg.norm(steps_m - flow[:, None] * days, axis=2) > _SLACK_M] = np.nan
            is_led = np.isfinite(steps_m[..., 0]).any(axis=1) & (since_s < last_s)
            m_per_day[is_led] = np.nanmedian(steps_m[is_led], axis=1) / days
        xy = xy + m_per_day * np.clip((last_s - since_s) / DAY_S, 0, days)[:, None]
        flow = m_per_day if days >= _STEADY_DAYS else flow
    return xy


def _rode(steps_m: np.ndarray, days: np.ndarray | float, m_per_day: float) -> np.ndarray:
    return np.hypot(*steps_m.T) <= m_per_day * days + _SLACK_M


def _are_far(off_m: np.ndarray) -> bool:
    return bool((np.hypot(*off_m.T) > _SLACK_M).sum() >= _FEWEST_REPLANTED)


def eves_of_replanting_s(
    places_at: Callable[[float], np.ndarray], places: dict[float, np.ndarray], m_per_day: float
) -> list[float]:
    """If several stakes outran the ice between the two times of `places`, the last before each group did."""
    (first_s, before), (high_s, after) = places.items()
    steps_m = after[: len(before)] - before
    gone = np.flatnonzero(np.isfinite(steps_m[:, 0]) & ~_rode(steps_m, (high_s - first_s) / DAY_S, m_per_day))

    def stayed(t_s: float) -> np.ndarray:
        return _rode(places_at(t_s)[gone] - before[gone], (t_s - first_s) / DAY_S, m_per_day)

    return _eves_s(stayed, len(gone), first_s, high_s) if len(gone) >= _FEWEST_REPLANTED else []


def eves_of_straying_s(
    places_at: Callable[[float], np.ndarray], places: dict[float, np.ndarray], earlier: dict[float, np.ndarray]
) -> list[float]:
    """The same if a group left the course that it had between the `earlier` times. It may have surged instead."""
    (first_s, before), (high_s, after) = places.items()
    m_per_s = (before[: len(start := earlier[min(earlier)])] - start) / (first_s - min(earlier))

    def off_m(xy: np.ndarray, t_s: float, rows: np.ndarray) -> np.ndarray:
        return np.hypot(*(xy[rows] - before[rows] - m_per_s[rows] * (t_s - first_s)).T)

    rows = np.flatnonzero(np.isfinite(m_per_s[:, 0] + after[: len(start), 0]))
    is_far = off_m(after, high_s, rows) > _SLACK_M
    if is_far.sum() < _FEWEST_REPLANTED:
        return []
    nearest = cKDTree(before[rows]).query(before[rows], _FEWEST_REPLANTED)[1]
    gone = rows[np.unique(nearest[is_far[nearest].all(axis=1)])]  # a lone one may only be badly placed
    return _eves_s(lambda t_s: off_m(places_at(t_s), t_s, gone) <= _SLACK_M, len(gone), first_s, high_s)


def _eves_s(stayed: Callable[[float], np.ndarray], count: int, first_s: float, last_s: float) -> list[float]:
    """Before each group of these stakes left, the last time at which it had `stayed`."""
    eves_s, low_s, is_due = [], first_s, np.ones(count, bool)
    group = max(_FEWEST_REPLANTED // 2, count // _MOST_EVES)
    while is_due.sum() >= group and low_s < last_s:
        high_s = last_s
        for _ in range(_HALVINGS):
            t_s = float(round((low_s + high_s) / 2))
            low_s, high_s = (t_s, high_s) if (is_due & ~stayed(t_s)).sum() < group else (low_s, t_s)
        eves_s += [low_s] * (low_s > first_s)
        low_s = float(round(high_s + _TOGETHER * (last_s - first_s)))
        is_due &= stayed(min(low_s, last_s))
    return eves_s
