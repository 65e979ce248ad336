"""Where each stake has been, and how fast it has moved, from its published estimates."""

import math
from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.detect import places_of
from icestake.field.survey import Survey
from icestake.field.zones.vouched import is_silent
from icestake.stake.ports import DAY_S

_MOST_POINTS, _FEWEST_POINTS, _STAKE_POINTS = 100, 10, 500_000
_FEWEST_WANDERING = 8  # places of a track, and such tracks, from which the wandering is measured
_TIGHT = 1.2  # times a stake's usual reach. Whatever a place has beyond that counts in full
_WANDERINGS = 3.0  # so many hold an error that steps once, in the middle of a track
_LEAST_CHANGE_M = 0.1


class Tracks(NamedTuple):
    """By time, then stake. NaN where a stake was not placed and heard, or has no earlier place to move from."""

    t_s: np.ndarray
    xy: np.ndarray
    reach_m: np.ndarray
    from_s: np.ndarray
    m_per_day: np.ndarray  # the mean along x and y from `from_s` to `t_s`, on the ground
    error_m_per_day: np.ndarray  # half of the 95% interval, on either axis


def read_tracks(survey: Survey, end_s: float, start_s: float = 0.0) -> Tracks:
    count, rounds = len(survey.planted_s), math.ceil(min(end_s, survey.latest_s) / survey.round_s)
    points = int(np.clip(_STAKE_POINTS // count, _FEWEST_POINTS, _MOST_POINTS))
    ends = np.linspace(start_s / survey.round_s, rounds, points + 1)[not start_s :]
    times_s = np.minimum(np.unique(np.ceil(ends)) * survey.round_s, end_s)
    t_s, reach_m = np.full((2, len(times_s), count), np.nan)
    xy = np.full((len(times_s), count, 2), np.nan)
    for at, stakes in enumerate(map(survey.past.snapshot, times_s)):
        stakes = stakes.take(~is_silent(stakes, survey.beat_s) & (stakes.t_s > (times_s[at - 1] if at else -1)))
        xy[at] = places_of(stakes, survey.range_m)[:count]
        reach_m[at, stakes.stake] = stakes.reach_m
        t_s[at] = np.where(np.isfinite(xy[at, :, 0]), times_s[at], np.nan)
    reach_m[np.isnan(t_s)] = np.nan
    from_s, m_per_day, error = _velocities(t_s, xy, reach_m, _moves(survey, times_s, xy, reach_m))
    return Tracks(t_s, xy, reach_m, from_s, m_per_day / survey.map_scale, error / survey.map_scale)


def _moves(survey: Survey, times_s: np.ndarray, xy: np.ndarray, reach_m: np.ndarray) -> np.ndarray:
    """How often each stake had been moved by each time: it said so, or went further than ice can."""
    moved = np.zeros((len(times_s) + 1, xy.shape[1]), bool)
    alarms = survey.record.table("alarms")
    said = (alarms["kind"].to_numpy() == "moved") & alarms["raised"].to_numpy()
    moved[np.searchsorted(times_s, alarms["t_s"].to_numpy()[said]), survey.record.places(alarms["about"])[said]] = True
    bound_m_per_s = survey.sheet.terrain.max_speed_m_per_day / DAY_S
    last = np.full((xy.shape[1], 4), np.nan)  # x, y, reach and time
    for at, t_s in enumerate(times_s):
        allowed_m = reach_m[at] + last[:, 2] + bound_m_per_s * (t_s - last[:, 3])
        moved[at] |= np.hypot(*(xy[at] - last[:, :2]).T) > allowed_m
        placed = np.isfinite(reach_m[at])
        last[placed] = np.column_stack([xy[at], reach_m[at], np.full(len(last), t_s)])[placed]
    return np.cumsum(moved[:-1], axis=0)


def _changes_m(t_s: np.ndarray, xy: np.ndarray, reach_m: np.ndarray, moves: np.ndarray) -> np.ndarray:
    """The part of each place's error that may differ from that of the stake's other places.

    Most of a region is for errors that stay, such as the links' biases, and those drop out of a velocity. What changes
    shows as a track's wandering off a straight course, at the pace that all the ice shares. A short track shows too
    little of that, and keeps its whole reach. See journal/survey/intervals-for-the-client.md.
    """
    if len(tracked := np.flatnonzero(np.isfinite(t_s).sum(axis=0) >= _FEWEST_WANDERING)) < _FEWEST_WANDERING:
        return reach_m
    t_s, at, own_m, moves = t_s[:, tracked], xy[:, tracked] @ (1, 1j), reach_m[:, tracked], moves[:, tracked]
    usual_m = _TIGHT * np.nanmedian(own_m, axis=0)
    is_tight = own_m <= usual_m

    def less_the_mean(values: np.ndarray) -> np.ndarray:
        """Of each stay in one hole."""
        values = np.where(is_tight, values, 0)
        for count in np.unique(moves):
            own = is_tight & (moves == count)
            values = values - own * (values * own).sum(axis=0) / np.maximum(own.sum(axis=0), 1)
        return values

    def velocity(clock: np.ndarray) -> np.ndarray:
        return (clock * at).sum(axis=0) / np.maximum((clock**2).sum(axis=0), 1e-9)

    at, clock = less_the_mean(at), less_the_mean(t_s)
    ahead = ((at - velocity(clock) * clock) * velocity(clock).conj()).real.sum(axis=1)
    clock = less_the_mean(t_s + (ahead / np.maximum(is_tight @ np.abs(velocity(clock)) ** 2, 1e-30))[:, None])
    spare = is_tight.sum(axis=0) - 2 - np.ptp(moves, axis=0)
    wander_m = np.sqrt((np.abs(at - velocity(clock) * clock) ** 2).sum(axis=0) / np.maximum(spare, 1))
    wander_m = _WANDERINGS * np.maximum(wander_m, np.median(wander_m))
    changes_m = reach_m.copy()
    narrowed_m = np.sqrt(np.maximum(wander_m, _LEAST_CHANGE_M) ** 2 + np.maximum(own_m**2 - usual_m**2, 0))
    changes_m[:, tracked] = np.where(spare >= _FEWEST_WANDERING - 3, np.minimum(narrowed_m, own_m), own_m)
    return changes_m


def _velocities(t_s: np.ndarray, xy: np.ndarray, reach_m: np.ndarray, moves: np.ndarray) -> tuple[np.ndarray, ...]:
    """From whichever earlier place since the last move gives the narrowest interval.

    A stake's errors persist for days, so a line through all its places would claim more than they know.
    """
    changes_m = _changes_m(t_s, xy, reach_m, moves)
    from_s, error, m_per_day = np.full(t_s.shape, np.nan), np.full(t_s.shape, np.nan), np.full(xy.shape, np.nan)
    stakes = np.arange(t_s.shape[1])
    for at in range(1, len(t_s)):
        days = np.where(moves[:at] == moves[at], t_s[at] - t_s[:at], np.nan) / DAY_S
        errors = np.hypot(changes_m[:at], changes_m[at]) / days
        best = np.nan_to_num(errors, nan=np.inf).argmin(axis=0)
        error[at] = errors[best, stakes]
        m_per_day[at] = (xy[at] - xy[best, stakes]) / days[best, stakes, None]
        from_s[at] = np.where(np.isfinite(error[at]), t_s[best, stakes], np.nan)
    return from_s, m_per_day, error
