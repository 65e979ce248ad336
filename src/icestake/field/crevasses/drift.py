"""How far the ice has carried a hazard, though the stakes beside it were replanted or have died since."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.crevasses.opening_rate import Banks
from icestake.field.shapes import polygons_of
from icestake.stake.ports import DAY_S

SLACK_M = 5.0  # for the errors of two places of one stake
_JUMP_M = 2.5  # the same for the median of many stakes, which share about half of their error
_FAR_M = 15.0  # under half of a bar's half-width: a hazard that is drawn so far off is still barred
_FEWEST_REPLANTED, _MOST_EVES = 6, 16
_TOGETHER = 0.02  # of the time between two searches: stakes that leave within it share an eve
_STEADY_DAYS = 5.0  # any shorter drift is mostly error, and is not continued unless it went far
_FLOW_DAYS = 10.0  # the flow is the mean velocity of about this long
_FLOW_SPANS = 3  # between searches, from which a new crevasse takes its flow
_FLOW_ERROR_M_PER_DAY = 0.1  # a metre in those days
_LEAST_TURN = np.radians(10)  # by which unseen ice may leave its course, however well that was measured
_CREEP_STEPS, _CREEP_DAYS = 10, 0.4  # steps that are compared with each other, and the shortest that counts
_USUAL_STEPS = 6  # of those, the nearest to their median give the flow
_SHEAR = 0.1  # of the speed bound: how fast an unseen stake may part from the others
_HALVINGS = 12
_CARRIERS = 8


class Drift(NamedTuple):
    """Since a sighting, for each stake of its banks."""

    ice_m: np.ndarray  # of the ice where it then stood
    replanted_m: np.ndarray  # of the stake over the ice; NaN until it has had a place
    unseen_days: np.ndarray
    away_days: np.ndarray  # since it was last seen in its ice, if it has been replanted; else NaN
    flow: np.ndarray  # of the ice, in metres a day, with no jump of the stakes in it
    timed_days: float = 0.0  # that the flow was measured over
    has_jumped: bool = False  # in the last step
    m_per_day: float = 0.0  # the speed bound
    doubts_m: tuple[np.ndarray, ...] = ()  # left by stakes that were long unseen: the corners of where it may be
    slips_m: tuple[np.ndarray, ...] = ()  # the same for short moves, after which the stakes still stand beside it
    lately: tuple[tuple[float, float, float], ...] = ()  # the newest steps that were no jumps: days, x and y
    crept_m: tuple[float, float] = (0.0, 0.0)  # the sum of what earlier ones had beyond the usual step of their time

    @classmethod
    def none(cls, xy: np.ndarray) -> "Drift":
        """`xy` is NaN for a stake that had no place of its own then."""
        return cls(np.zeros(xy.shape), 0 * xy, np.zeros(len(xy)), np.full(len(xy), np.nan), np.zeros(2))

    @property
    def was_replanted(self) -> bool:
        return bool(self.slips_m) or _are_far(self.replanted_m)

    def silent_for(self, days: np.ndarray) -> "Drift":
        """The place that a silent stake publishes is only carried forward."""
        return self._replace(unseen_days=np.maximum(self.unseen_days, days * (days >= 1)))

    def strays(self, days: float, shift_m: np.ndarray, flow: np.ndarray) -> bool:
        """Whether the stakes have left the ice's course, now or at any time before. The arguments are `after`'s."""
        off_m = shift_m - self.replanted_m - self.ice_m - self._knowing(flow)._steady_flow * days
        off_m = off_m[np.isfinite(off_m[:, 0])]
        has_jumped = len(off_m) and (self.was_replanted or np.hypot(*np.median(off_m, axis=0)) > _JUMP_M)
        return bool(has_jumped) or _are_far(off_m)

    def after(self, days: float, shift_m: np.ndarray, m_per_day: float, flow: np.ndarray) -> "Drift":
        """`shift_m` is how far each stake is now from its place at the sighting, or NaN. `flow` is the ice's before it.

        The ice is no faster than `m_per_day`. Where no stake has ridden with it, it is taken to keep its flow.
        Stakes that come back may have been put there by the ice or by a crew, wherever that is, so a doubt remains.
        """
        drift = self._knowing(flow)._replace(m_per_day=m_per_day)
        flow = drift._steady_flow
        steps_m, unseen_days = shift_m - self.replanted_m - self.ice_m, self.unseen_days + days
        if np.isnan(steps_m).all():  # none had a place of its own at the sighting, so this is the first comparison
            steps_m = shift_m - self.ice_m
        is_seen, is_placed = np.isfinite(steps_m[:, 0]), np.isfinite(shift_m[:, 0])
        rides = _rode(steps_m, days + _SHEAR * self.unseen_days, m_per_day, SLACK_M)
        leads, is_back = rides & (self.unseen_days == 0), is_seen & (self.unseen_days > 0)
        if leads.any():
            drift = drift._led(days, _median(steps_m[leads]))
        elif is_back.any():
            off_m, blind_days = np.median(steps_m[is_back], axis=0) - flow * days, unseen_days.min()
            could_ride = _rode(steps_m, unseen_days, m_per_day, SLACK_M) & is_back
            has_ridden = could_ride.any() and _keeps_course(off_m + flow * blind_days, flow)
            rides = leads = could_ride & has_ridden
            reach_m = np.vstack([_unseen_reach_m(flow, blind_days, m_per_day), off_m * could_ride.any()])
            error_m = blind_days * min(_FLOW_ERROR_M_PER_DAY, np.hypot(*flow) / 4)
            if np.abs(reach_m).max() > _FAR_M or np.hypot(*off_m) > _FAR_M:
                drift = drift._replace(doubts_m=(*self.doubts_m, reach_m - off_m * has_ridden))
            elif has_ridden and flow.any():
                drift = drift._slipped(-off_m * (1 - error_m / max(np.hypot(*off_m), error_m)))
        may_be_bank = leads.any() & _rode(steps_m, days + _SHEAR * self.unseen_days, m_per_day)  # the gap's own jump
        away_days = np.fmax(self.away_days + days, np.where(is_seen & ~rides & ~may_be_bank, unseen_days, np.nan))
        steps_m[~rides] = _median(steps_m[leads]) if leads.any() else flow * days
        ice_m = self.ice_m + steps_m
        replanted_m = np.where(is_placed[:, None], shift_m - ice_m, self.replanted_m)
        return drift._replace(
            ice_m=ice_m, replanted_m=replanted_m, unseen_days=unseen_days * ~is_placed, away_days=away_days
        )

    @property
    def doubt_m(self) -> np.ndarray:
        """Corners round every further shift that the ice may have had."""
        unseen_m = _unseen_reach_m(self._steady_flow, self.unseen_days.min(), self.m_per_day)
        crept_m = np.multiply(self.crept_m, 1 - SLACK_M / max(np.hypot(*self.crept_m), SLACK_M))
        return _summed([*self.doubts_m, *self.slips_m, unseen_m, -crept_m[None]])

    def swept(self, area: shapely.Geometry) -> shapely.Geometry:
        """Wherever it may be."""
        return swept(area, self.doubt_m)

    @property
    def _steady_flow(self) -> np.ndarray:
        return self.flow * (self.timed_days >= _STEADY_DAYS or np.hypot(*self.flow) * self.timed_days > _FAR_M)

    def _knowing(self, flow: np.ndarray) -> "Drift":
        is_better = self.timed_days < _STEADY_DAYS and flow.any()
        return self._replace(flow=flow, timed_days=_FLOW_DAYS) if is_better else self

    def _led(self, days: float, step_m: np.ndarray) -> "Drift":
        """A jump may be a crew's short move, so it is no part of the flow. A second one in a row is a new pace."""
        off_m = step_m - self.flow * days
        is_young = self.timed_days < _STEADY_DAYS  # the flow's own error then counts too
        if np.hypot(*off_m) * self.timed_days <= _JUMP_M * (self.timed_days + days * is_young):
            timed_days = max(self.timed_days + days, 1 / DAY_S)
            flow = (self.flow * self.timed_days + step_m) / timed_days
            drift = self._replace(flow=flow, timed_days=min(timed_days, _FLOW_DAYS), has_jumped=False)
            return drift._crept(days, step_m) if days >= _CREEP_DAYS else drift
        if self.has_jumped:
            return self._slipped(-off_m)._replace(flow=step_m / days, timed_days=_STEADY_DAYS)
        return self._slipped(-off_m)._replace(has_jumped=True)

    def _crept(self, days: float, step_m: np.ndarray) -> "Drift":
        """A crew's moves that are each lost in the places' errors add up, while those errors cancel."""
        if len(lately := (*self.lately, (days, step_m[0], step_m[1]))) < _CREEP_STEPS:
            return self._replace(lately=lately)
        spans, steps_m = np.hsplit(np.array(lately), [1])
        usual = np.argsort(np.hypot(*(steps_m - spans * _median(steps_m / spans)).T))[:_USUAL_STEPS]
        x, y = self.crept_m + steps_m.sum(axis=0) - spans.sum() * steps_m[usual].sum(axis=0) / spans[usual].sum()
        return self._replace(lately=(), crept_m=(x, y))

    def _slipped(self, by_m: np.ndarray) -> "Drift":
        return self._replace(slips_m=(*self.slips_m, by_m[None])) if np.hypot(*by_m) > _JUMP_M else self


def _unseen_reach_m(flow: np.ndarray, days: float, m_per_day: float) -> np.ndarray:
    """Corners of where unseen ice may be, from where its `flow` would have it.

    It may have stood still, or gone on at the speed bound. The slower it was, the less is known of its course.
    """
    speed = float(np.hypot(*flow))
    turn = max(np.arcsin(_FLOW_ERROR_M_PER_DAY / speed), _LEAST_TURN) if speed > _FLOW_ERROR_M_PER_DAY else np.pi
    angles = np.arctan2(flow[1], flow[0]) + np.linspace(-turn, turn, 9)
    rim = max(m_per_day, speed) / np.cos(turn / 8) * np.column_stack([np.cos(angles), np.sin(angles)])
    return days * (np.vstack([rim, (0, 0)]) - flow)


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


def _keeps_course(gone_m: np.ndarray, flow: np.ndarray) -> bool:
    """Whether ice could have gone so, at any speed. With no `flow` known, it could."""
    if not flow.any():
        return True
    turned_m = complex(*gone_m) * abs(complex(*flow)) / complex(*flow)
    return turned_m.real >= -_FAR_M and abs(turned_m.imag) <= _FAR_M + max(turned_m.real, 0) / 2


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
        if len(spans) < _FLOW_SPANS and days >= _STEADY_DAYS and (rides := _rode(steps_m, days, m_per_day)).any():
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
            steps_m[np.linalg.norm(steps_m - flow[:, None] * days, axis=2) > _FAR_M] = np.nan
            is_led = np.isfinite(steps_m[..., 0]).any(axis=1) & (since_s < last_s)
            m_per_day[is_led] = np.nanmedian(steps_m[is_led], axis=1) / days
        xy = xy + m_per_day * np.clip((last_s - since_s) / DAY_S, 0, days)[:, None]
        flow = m_per_day if days >= _STEADY_DAYS else flow
    return xy


def _median(rows: np.ndarray) -> np.ndarray:
    """For a few rows, this takes a tenth of `np.median`'s time."""
    rising = np.sort(rows, axis=0)
    return (rising[(len(rows) - 1) // 2] + rising[len(rows) // 2]) / 2


def _rode(steps_m: np.ndarray, days: np.ndarray | float, m_per_day: float, slack_m: float = _FAR_M) -> np.ndarray:
    return np.hypot(*steps_m.T) <= m_per_day * days + slack_m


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
    far_s = [*eves_s(_FAR_M)[1]]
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
