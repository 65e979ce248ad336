"""Where each stake has been, and how fast it has moved, from its published estimates."""

import math
from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.detect import places_of
from icestake.field.survey import Survey
from icestake.field.zones.vouched import is_silent
from icestake.stake.ports import DAY_S

_MOST_POINTS, _FEWEST_POINTS, _STAKE_POINTS = 100, 10, 500_000


class Tracks(NamedTuple):
    """By time, then stake. NaN where a stake was not placed and heard, or has no earlier place to move from."""

    t_s: np.ndarray
    xy: np.ndarray
    reach_m: np.ndarray
    from_s: np.ndarray
    m_per_day: np.ndarray  # the mean along x and y from `from_s` to `t_s`, on the ground
    error_m_per_day: np.ndarray  # half of the 95% interval, on either axis


def read_tracks(survey: Survey, end_s: float) -> Tracks:
    count, rounds = len(survey.planted_s), math.ceil(min(end_s, survey.latest_s) / survey.round_s)
    points = int(np.clip(_STAKE_POINTS // count, _FEWEST_POINTS, _MOST_POINTS))
    times_s = np.minimum(np.unique(np.ceil(np.linspace(0, rounds, points + 1)[1:])) * survey.round_s, end_s)
    t_s, reach_m = np.full((2, len(times_s), count), np.nan)
    xy = np.full((len(times_s), count, 2), np.nan)
    for at, stakes in enumerate(survey.record.snapshots(times_s)):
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


def _velocities(t_s: np.ndarray, xy: np.ndarray, reach_m: np.ndarray, moves: np.ndarray) -> tuple[np.ndarray, ...]:
    """From whichever earlier place since the last move gives the narrowest interval.

    A stake's errors persist for days, so a line through all its places would claim more than they know.
    """
    from_s, error, m_per_day = np.full(t_s.shape, np.nan), np.full(t_s.shape, np.nan), np.full(xy.shape, np.nan)
    stakes = np.arange(t_s.shape[1])
    for at in range(1, len(t_s)):
        days = np.where(moves[:at] == moves[at], t_s[at] - t_s[:at], np.nan) / DAY_S
        errors = np.hypot(reach_m[:at], reach_m[at]) / days
        best = np.nan_to_num(errors, nan=np.inf).argmin(axis=0)
        error[at] = errors[best, stakes]
        m_per_day[at] = (xy[at] - xy[best, stakes]) / days[best, stakes, None]
        from_s[at] = np.where(np.isfinite(error[at]), t_s[best, stakes], np.nan)
    return from_s, m_per_day, error
