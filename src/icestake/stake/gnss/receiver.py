"""A GPS stake's own track: a constant-velocity Kalman filter that starts afresh when the ice changes pace."""

import math
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import Fix

SPEED_PRIOR = 0.45  # of the speed bound, per axis
WANDER = 0.06  # of the speed bound: how far a steady velocity drifts ...
WANDER_ROUNDS = 240  # ... in this many rounds
UNNOTICED_FIXES = 8  # a surge can run this long before it shows, or until it has gained `LAG`
UNSEEN_SURGE = 0.35  # of the speed bound: a longer gap may hide a whole surge, which says nothing of the speed since
SURPRISE = 15.0  # chi-square of the recent innovations that marks a surge
LAG = 2.0  # standard deviations of a fix: a track that lags a surge by more has noticed it
RESUME_FIXES = 6


class Track(NamedTuple):
    """Where a GPS stake is at `t_s`. `noise_m` leaves out the receiver's fixed bias."""

    t_s: float
    position: complex
    velocity: complex
    noise_m: float
    speed_sigma: float


class Receiver:
    def __init__(self, model: Model) -> None:
        self._fix_variance = self._worst_variance = max(model.sheet.gps.sigma_m, 0.01) ** 2
        self._speed_variance = (SPEED_PRIOR * model.bound_m_per_s) ** 2
        self._wander = (WANDER * model.bound_m_per_s) ** 2 / (WANDER_ROUNDS * model.round_s)
        self._bound_m_per_s, lag_s = model.bound_m_per_s, LAG * math.sqrt(self._fix_variance) / model.bound_m_per_s
        self._unnoticed_s = min(UNNOTICED_FIXES * model.sheet.gps.interval_s, lag_s)
        self.fixed_s = -math.inf
        self._position = self._velocity = self._drift = 0.0j
        self._pp = self._pv = self._vv = 0.0
        self.fixes = 0
        self._first: list[Fix] = []  # all of this life's, while an earlier life's track may still turn up

    def take(self, fix: Fix, doubt_m2: float = 0.0) -> None:
        position, variance = complex(fix.x, fix.y), self._fix_variance + doubt_m2
        if not math.isfinite(abs(position)) or not fix.t_s > self.fixed_s:
            return
        if variance > self._worst_variance:  # the fixes so far were probably as noisy
            self._pp, self._worst_variance = self._pp * variance / self._worst_variance, variance
        if self.fixes:
            self._update(fix.t_s, position, variance)
        else:
            self.fixed_s, self._position, self._pp, self._vv = fix.t_s, position, variance, self._speed_variance
        self.fixes += 1
        if len(self._first) == self.fixes - 1 < RESUME_FIXES:
            self._first.append(fix)

    def miss(self, fix: Fix, doubt_m2: float = 0.0) -> float:
        """How far a fix is from anywhere that the ice could have taken this track, in standard deviations."""
        dt = max(fix.t_s - self.fixed_s, 0.0)
        beyond_m = abs(complex(fix.x, fix.y) - self._position) - self._bound_m_per_s * (dt + self._unnoticed_s)
        return beyond_m / math.sqrt(self._pp + self._fix_variance + doubt_m2)

    def resume(self, track: Track, gate: float) -> None:
        """Goes on from this stake's track of an earlier life, unless the first fix misses it by more than `gate`."""
        first = self._first
        if not (len(first) == self.fixes > 0 and track.t_s < first[0].t_s):
            return
        self._first, was = [], (self.fixed_s, self._position, self._velocity, self._pp, self._pv, self._vv)
        self.start_from(track)
        if self.miss(first[0]) > gate:
            self.fixed_s, self._position, self._velocity, self._pp, self._pv, self._vv = was
            return
        self.fixes += 1
        for fix in first:
            self._update(fix.t_s, complex(fix.x, fix.y), self._fix_variance)

    def start_from(self, track: Track) -> None:
        self.fixed_s, self._position, self._velocity = track.t_s, track.position, track.velocity
        self._pp, self._vv = track.noise_m**2, track.speed_sigma**2
        self._pv = 0.7 * track.noise_m * track.speed_sigma

    def _predict(self, dt: float) -> tuple[float, float, float]:
        q = self._wander
        pp = self._pp + 2 * dt * self._pv + dt * dt * self._vv + q * abs(dt) ** 3 / 3
        pp += (UNSEEN_SURGE * self._bound_m_per_s * max(dt - self._unnoticed_s, 0.0)) ** 2
        return pp, self._pv + dt * self._vv + q * dt * dt / 2, self._vv + q * abs(dt)

    def _update(self, t_s: float, position: complex, variance: float) -> None:
        dt = t_s - self.fixed_s
        pp, pv, vv = self._predict(dt)
        innovation = position - self._position - self._velocity * dt
        normalised = innovation / math.sqrt(pp + variance)
        self._drift = 0.8 * self._drift + 0.6 * normalised  # of unit variance while the filter is right
        if abs(self._drift) ** 2 > SURPRISE or abs(normalised) ** 2 > SURPRISE + 5.0:
            # Most surprises on slow ice are bad luck, since no change of pace could have moved the stake so far.
            possible = 0.5 * (self._bound_m_per_s * (dt + self._unnoticed_s)) ** 2
            pp, vv, self._drift = (
                pp + min(0.5 * abs(innovation) ** 2 + variance, possible),
                vv + 0.3 * self._speed_variance,
                0.0j,
            )
        total = pp + variance
        self._position += self._velocity * dt + innovation * (pp / total)
        self._velocity += innovation * (pv / total)
        self._pp, self._pv, self._vv = pp * variance / total, pv * variance / total, vv - pv * pv / total
        self.fixed_s = t_s

    def track(self, t_s: float) -> Track:
        pp, _, vv = self._predict(t_s - self.fixed_s)
        position = self._position + self._velocity * (t_s - self.fixed_s)
        return Track(t_s, position, self._velocity, math.sqrt(max(pp, 0.0)), math.sqrt(max(vv, 0.0)))
