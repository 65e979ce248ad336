"""How far the ice has carried a hazard, though the stakes beside it were replanted or have died since."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.crevasses.drift_steps import (
    CREEP_STEPS,
    DOUBT_CORNERS,
    FAR_M,
    FLOW_DAYS,
    JUMP_M,
    SLACK_M,
    STEADY_DAYS,
    Pace,
    Riders,
    follow,
    steady_flow,
    unseen_reach_m,
)
from icestake.field.crevasses.opening_rate import Banks
from icestake.field.shapes import polygons_of
from icestake.stake.ports import DAY_S

_FEWEST_REPLANTED, _MOST_EVES = 6, 16
_TOGETHER = 0.02  # of the time between two searches: stakes that leave within it share an eve
_FLOW_SPANS = 3  # between searches, from which a new crevasse takes its flow
_HALVINGS = 12
_CARRIERS = 8


class Drift(NamedTuple):
    """Since a sighting, for each stake of its banks."""

    ice_m: np.ndarray  # of the ice where it then stood
    replanted_m: np.ndarray  # of the stake over the ice; NaN until it has had a place
    unseen_days: np.ndarray
    away_days: np.ndarray  # since it was last seen in its ice, if it has been replanted; else NaN
    lately_days: np.ndarray  # the steps that its `pace` holds
    lately_m: np.ndarray
    pace: Pace = Pace()
    m_per_day: float = 0.0  # the speed bound
    doubts_m: tuple[np.ndarray, ...] = ()  # left by stakes that were long unseen: the corners of where it may be
    slips_m: tuple[np.ndarray, ...] = ()  # the same for short moves, after which the stakes still stand beside it

    @classmethod
    def none(cls, xy: np.ndarray) -> "Drift":
        """`xy` is NaN for a stake that had no place of its own then."""
        lately = np.zeros(CREEP_STEPS), np.zeros(CREEP_STEPS, complex)
        return cls(np.zeros(xy.shape), 0 * xy, np.zeros(len(xy)), np.full(len(xy), np.nan), *lately)

    @property
    def was_replanted(self) -> bool:
        return bool(self.slips_m) or _are_far(self.replanted_m)

    def silent_for(self, days: np.ndarray) -> "Drift":
        """The place that a silent stake publishes is only carried forward."""
        return self._replace(unseen_days=np.maximum(self.unseen_days, days * (days >= 1)))

    def strays(self, days: float, shift_m: np.ndarray, flow: np.ndarray) -> bool:
        """Whether the stakes have left the ice's course, now or at any time before. The arguments are `after`'s."""
        off_m = shift_m - self.replanted_m - self.ice_m - _as_xy(steady_flow(self._knowing(flow).pace)) * days
        off_m = off_m[np.isfinite(off_m[:, 0])]
        has_jumped = len(off_m) and (self.was_replanted or np.hypot(*np.median(off_m, axis=0)) > JUMP_M)
        return bool(has_jumped) or _are_far(off_m)

    def after(self, days: float, shift_m: np.ndarray, m_per_day: float, flow: np.ndarray) -> "Drift":
        """`shift_m` is how far each stake is now from its place at the sighting, or NaN. `flow` is the ice's before it.

        The ice is no faster than `m_per_day`. Where no stake has ridden with it, it is taken to keep its flow.
        Stakes that come back may have been put there by the ice or by a crew, wherever that is, so a doubt remains.
        """
        return self._knowing(flow).along(np.array([days], float), shift_m[None], m_per_day)

    def along(self, days: np.ndarray, shifts_m: np.ndarray, m_per_day: float) -> "Drift":
        """As `after`, for several spans in turn."""
        arrays = self.unseen_days, self.away_days, self.lately_days, self.lately_m
        riders = Riders(_as_complex(self.ice_m), _as_complex(self.replanted_m), *map(np.copy, arrays))
        slips_m, doubts_m = np.full(len(days), np.nan, complex), np.full((len(days), DOUBT_CORNERS), np.nan, complex)
        pace = follow(self.pace, riders, days, _as_complex(shifts_m), float(m_per_day), slips_m, doubts_m)
        doubts = *self.doubts_m, *_as_xy(doubts_m[np.isfinite(doubts_m[:, 0])])
        slips = *self.slips_m, *_as_xy(slips_m[np.isfinite(slips_m), None])
        return Drift(_as_xy(riders.ice_m), _as_xy(riders.replanted_m), *riders[2:], pace, m_per_day, doubts, slips)

    @property
    def doubt_m(self) -> np.ndarray:
        """Corners round every further shift that the ice may have had."""
        unseen_m = unseen_reach_m(steady_flow(self.pace), float(self.unseen_days.min()), float(self.m_per_day))
        crept_m = self.pace.crept_m * (1 - SLACK_M / max(abs(self.pace.crept_m), SLACK_M))
        return _summed([*self.doubts_m, *self.slips_m, _as_xy(unseen_m), _as_xy(-crept_m)[None]])

    def swept(self, area: shapely.Geometry) -> shapely.Geometry:
        """Wherever it may be."""
        return swept(area, self.doubt_m)

    def _knowing(self, flow: np.ndarray) -> "Drift":
        if self.pace.timed_days >= STEADY_DAYS or not flow.any():
            return self
        return self._replace(pace=self.pace._replace(flow=complex(*flow), timed_days=FLOW_DAYS))


def _as_complex(xy: np.ndarray) -> np.ndarray:
    """A copy."""
    return np.array(xy, float, order="C").view(complex)[..., 0]


def _as_xy(shifts: np.ndarray | complex) -> np.ndarray:
    return np.asarray(shifts)[..., None].view(float)


def _summed(doubts_m: Sequence[np.ndarray]) -> np.ndarray:
    """Corners round every sum of one shift from each doubt, or of none."""
    corners = np.zeros((1, 2))
    for doubt_m in doubts_m:
        sums = np.vstack([corners, *(corners + by_m for by_m in doubt_m)])
        corners = shapely.get_coordinates(shapely.multipoints(sums).convex_hull.simplify(0.1))
    return corners


def swept(area: shapely.Geometry, corners_m: np.ndarray) -> shapely.Geometry:
    """The area under every shift that these corners go round, as they do round no shift at all."""
    if np.abs(corners_m).max() < 1:
        return area
    corners, ring = shapely.get_coordinates(shapely.get_rings(polygons_of(area)), return_index=True)
    sides = np.stack([corners[:-1], corners[1:]], axis=1)[np.diff(ring) == 0]
    bands = shapely.multipoints((sides[:, :, None] + corners_m).reshape(len(sides), -1, 2))
    return shapely.union_all([area, *shapely.convex_hull(bands)]).buffer(0)


def last_flow(
    places: Mapping[float, np.ndarray], banks: Banks, m_per_day: float, jumps_s: Sequence[float]
) -> np.ndarray:
    """The banks' velocity in metres a day, over the last few spans of the rising times that show it; or none.

    A gap's own jump is no flow, so across one the slower bank counts. Nor is a short replanting, so the median does.
    """
    side = banks.opening @ banks.opening[np.hypot(*banks.opening.T).argmax()]
    spans: list[np.ndarray] = []
    for first_s, last_s in reversed(list(pairwise(places))):
        steps_m, days = places[last_s][banks.stakes] - places[first_s][banks.stakes], (last_s - first_s) / DAY_S
        if len(spans) < _FLOW_SPANS and days >= STEADY_DAYS and (rides := _rode(steps_m, days, m_per_day)).any():
            has_jumped = any(first_s < t_s <= last_s for t_s in jumps_s)
            groups = [rides & (side > 0), rides & (side <= 0)] if has_jumped else [rides]
            flows = np.array([np.median(steps_m[each], axis=0) for each in groups if each.any()]) / days
            spans.append(flows[np.hypot(*flows.T).argmin()])
    return np.median(spans, axis=0) if spans else np.zeros(2)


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
            steps_m[np.linalg.norm(steps_m - flow[:, None] * days, axis=2) > FAR_M] = np.nan
            is_led = np.isfinite(steps_m[..., 0]).any(axis=1) & (since_s < last_s)
            m_per_day[is_led] = np.nanmedian(steps_m[is_led], axis=1) / days
        xy = xy + m_per_day * np.clip((last_s - since_s) / DAY_S, 0, days)[:, None]
        flow = m_per_day if days >= STEADY_DAYS else flow
    return xy


def _rode(steps_m: np.ndarray, days: float, m_per_day: float) -> np.ndarray:
    return np.hypot(*steps_m.T) <= m_per_day * days + FAR_M


def _are_far(off_m: np.ndarray) -> bool:
    return bool((np.hypot(*off_m.T) > SLACK_M).sum() >= _FEWEST_REPLANTED)


def eves_of_replanting_s(
    places_at: Callable[[float], np.ndarray], places: dict[float, np.ndarray], m_per_day: float
) -> list[float]:
    """If several stakes outran the ice between the two times of `places`, the last before each group did."""
    (first_s, before), (high_s, after) = places.items()
    steps_m = after[: len(before)] - before
    gone = np.flatnonzero(np.isfinite(steps_m[:, 0]) & ~_rode(steps_m, (high_s - first_s) / DAY_S, m_per_day))

    def stayed(t_s: float) -> np.ndarray:
        return _rode(places_at(t_s)[gone] - before[gone], (t_s - first_s) / DAY_S, m_per_day)

    return [*_eves_s(stayed, len(gone), first_s, high_s)] if len(gone) >= _FEWEST_REPLANTED else []


def eves_of_straying_s(
    places_at: Callable[[float], np.ndarray], places: dict[float, np.ndarray], earlier: dict[float, np.ndarray]
) -> list[float]:
    """The same if a group left the course that it had between the `earlier` times. It may have surged instead."""
    (first_s, before), (high_s, after) = places.items()
    m_per_s = (before[: len(start := earlier[min(earlier)])] - start) / (first_s - min(earlier))

    def off_m(xy: np.ndarray, t_s: float, rows: np.ndarray) -> np.ndarray:
        return np.hypot(*(xy[rows] - before[rows] - m_per_s[rows] * (t_s - first_s)).T)

    def eves_s(slack_m: float) -> tuple[np.ndarray, Iterator[float]]:
        rows = np.flatnonzero(np.isfinite(m_per_s[:, 0] + after[: len(start), 0]))
        is_far, gone = off_m(after, high_s, rows) > slack_m, rows[:0]
        if is_far.sum() >= _FEWEST_REPLANTED:
            nearest = cKDTree(before[rows]).query(before[rows], _FEWEST_REPLANTED)[1]
            gone = rows[np.unique(nearest[is_far[nearest].all(axis=1)])]  # a lone one may only be badly placed
        return gone, _eves_s(lambda t_s: off_m(places_at(t_s), t_s, gone) <= slack_m, len(gone), first_s, high_s)

    gone, short_s = eves_s(SLACK_M)
    sudden_s = []
    for eve_s in islice(short_s, 1):  # a change of speed strays as far, but not at once
        soon_s = min(float(round(eve_s + _TOGETHER * (high_s - first_s))), high_s)
        more_m = off_m(places_at(soon_s), soon_s, gone) - off_m(places_at(eve_s), eve_s, gone)
        sudden_s += [eve_s] * bool((more_m > SLACK_M).sum() >= _FEWEST_REPLANTED)
    far_s = [*eves_s(FAR_M)[1]]
    return [each for each in sudden_s if each + _TOGETHER * (high_s - first_s) < min(far_s, default=np.inf)] + far_s


def _eves_s(stayed: Callable[[float], np.ndarray], count: int, first_s: float, last_s: float) -> Iterator[float]:
    """Before each group of these stakes left, the last time at which it had `stayed`."""
    low_s, is_due = first_s, np.ones(count, bool)
    group = max(_FEWEST_REPLANTED // 2, count // _MOST_EVES)
    while is_due.sum() >= group and low_s < last_s:
        high_s = last_s
        for _ in range(_HALVINGS):
            t_s = float(round((low_s + high_s) / 2))
            low_s, high_s = (t_s, high_s) if (is_due & ~stayed(t_s)).sum() < group else (low_s, t_s)
        if low_s > first_s:
            yield low_s
        low_s = float(round(high_s + _TOGETHER * (last_s - first_s)))
        is_due &= stayed(min(low_s, last_s))
