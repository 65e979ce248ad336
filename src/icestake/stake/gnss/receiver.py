"""A GPS stake's own track: a constant-velocity Kalman filter that starts afresh when the ice changes pace.

Its third state is the fixes' slow error, a first-order Gauss-Markov process. So that error is not taken for motion, and
averages away only over many of its time constants. In the covariances, p is the position, v the velocity, e that error.
"""

import math
from copy import copy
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
LEANED = 0.5  # of a track's variance: a district lies between two anchors at least
FITTED_M2 = 0.25  # regions were fitted with fixes of this variance, which stands for faults that no averaging removes
FINE_RECEIVER_M, MOST_COARSENESS = 0.45, 2.0  # of `coarseness`: see journal/radio/why-a-survey-never-rested.md
RESUME_FIXES = 6
RESUMED = 0.7  # the correlation of a resumed position with the other states, which no track records


class Track(NamedTuple):
    """Where a GPS stake is at `t_s`. `noise_m` leaves out the receiver's fixed bias."""

    t_s: float
    position: complex
    velocity: complex
    noise_m: float
    speed_sigma: float


def slow_m2(model: Model) -> float:
    """The variance, on each axis, of the error that lasts from one fix to the next."""
    return model.sheet.gps.wander_sigma_m**2 + model.sheet.gps.shared_sigma_m**2


def coarseness(model: Model) -> float:
    """How many times coarser news of an anchor may be. A change far within a fix's lasting error is of no use."""
    gps = model.sheet.gps
    lasting_m = math.hypot(gps.bias_sigma_m, gps.wander_sigma_m, gps.shared_sigma_m)
    return min(max(lasting_m / FINE_RECEIVER_M, 1.0), MOST_COARSENESS)


def district_m2(model: Model, track_m2: float) -> float:
    """The variance that tracks of this variance leave in a whole district, without the error that all receivers share.

    It is at most that of one fix, and falls as fixes are averaged.
    """
    gps = model.sheet.gps
    noise_m2 = max(LEANED * (track_m2 - gps.shared_sigma_m**2), FITTED_M2)
    return min(noise_m2, gps.sigma_m**2 + gps.wander_sigma_m**2) + gps.bias_sigma_m**2


class Receiver:
    def __init__(self, model: Model) -> None:
        self._fix_variance = self._worst_variance = max(model.sheet.gps.sigma_m, 0.01) ** 2
        self._slow_m2, self._correlation_s = slow_m2(model), model.sheet.gps.correlation_s
        self._model = model
        self._set_bound(model.bound_m_per_s)
        self.fixed_s = -math.inf
        self._position = self._velocity = self._slow = self._drift = 0.0j
        self._pp = self._pv = self._vv = self._pe = self._ve = self._ee = 0.0
        self.fixes = 0
        self.unstated_m2 = 0.0  # a lasting error that the data sheet lacks, and that no averaging removes
        self._slipped_m2 = 0.0  # since the newest fix, beyond the speed bound
        self.is_resumed = False  # its fixes continue the track of an earlier life
        self.is_proven = False  # it began on the stake's mark, in this life or an earlier one. See `mark_check`
        self._first: list[Fix] = []  # all of this life's, while an earlier life's track may still turn up

    def _set_bound(self, bound_m_per_s: float) -> None:
        self._speed_variance = (SPEED_PRIOR * bound_m_per_s) ** 2
        self._wander = (WANDER * bound_m_per_s) ** 2 / (WANDER_ROUNDS * self._model.round_s)
        self._bound_m_per_s, lag_s = bound_m_per_s, LAG * math.sqrt(self._fix_variance) / bound_m_per_s
        self._unnoticed_s = min(UNNOTICED_FIXES * self._model.sheet.gps.interval_s, lag_s)

    def allow(self, bound_m_per_s: float) -> None:
        """Takes another speed bound. What the stated one held back of the velocity must be learnt anew."""
        if bound_m_per_s > self._bound_m_per_s == self._model.bound_m_per_s:
            self._pp += (SPEED_PRIOR * bound_m_per_s * self._unnoticed_s) ** 2
            self._vv += (SPEED_PRIOR * bound_m_per_s) ** 2
        self._set_bound(bound_m_per_s)

    def allow_slip(self, slipped_m: float) -> None:
        """The stake may have slipped so far. So the next fix counts for more than all the earlier ones."""
        self._slipped_m2 = max(self._slipped_m2, 0.5 * slipped_m**2)

    def take(self, fix: Fix, doubt_m2: float = 0.0) -> None:
        position, variance = complex(fix.x, fix.y), self._fix_variance + doubt_m2
        if not math.isfinite(abs(position)) or not fix.t_s > self.fixed_s:
            return
        if variance > self._worst_variance:  # the fixes so far were probably as noisy
            self._pp *= (variance + self._slow_m2) / (self._worst_variance + self._slow_m2)
            self._worst_variance = variance
        if self.fixes:
            self._update(fix.t_s, position, variance)
        else:
            self.fixed_s, self._position, self._vv = fix.t_s, position, self._speed_variance
            self._pp, self._pe, self._ee = variance + self._slow_m2, -self._slow_m2, self._slow_m2
        self.fixes += 1
        if len(self._first) == self.fixes - 1 < RESUME_FIXES:
            self._first.append(fix)

    def miss(self, fix: Fix, doubt_m2: float = 0.0) -> float:
        """How far a fix is from anywhere that the ice could have taken this track, in standard deviations."""
        dt = max(fix.t_s - self.fixed_s, 0.0)
        kept, ee = self._fade(dt)
        miss_m = abs(complex(fix.x, fix.y) - self._position - kept * self._slow)
        variance = self._pp + 2.0 * kept * self._pe + ee + self._fix_variance + doubt_m2 + self._slipped_m2
        return (miss_m - self._bound_m_per_s * (dt + self._unnoticed_s)) / math.sqrt(variance)

    def resume(self, track: Track, gate: float) -> None:
        """Goes on from this stake's track of an earlier life, unless the first fix misses it by more than `gate`."""
        first = self._first
        if not (len(first) == self.fixes > 0 and track.t_s < first[0].t_s):
            return
        self._first, trial = [], copy(self)
        trial.start_from(track)
        if trial.miss(first[0]) > gate:
            return
        self.start_from(track)
        self.fixes, self.is_resumed = self.fixes + 1, True
        for fix in first:
            self._update(fix.t_s, complex(fix.x, fix.y), self._fix_variance)

    def start_from(self, track: Track) -> None:
        self.fixed_s, self._position, self._velocity = track.t_s, track.position, track.velocity
        self._pp, self._vv = track.noise_m**2, track.speed_sigma**2
        self._pv = RESUMED * track.noise_m * track.speed_sigma
        self._slow, self._pe, self._ve, self._ee = 0.0j, -RESUMED * min(self._pp, self._slow_m2), 0.0, self._slow_m2

    def _fade(self, dt: float) -> tuple[float, float]:
        """The share of the slow error that is left after `dt`, and its variance then."""
        kept = math.exp(-dt / self._correlation_s)
        return kept, self._slow_m2 + kept**2 * (self._ee - self._slow_m2)

    def _predict(self, dt: float) -> tuple[float, float, float]:
        q = self._wander
        pp = self._pp + 2 * dt * self._pv + dt * dt * self._vv + q * abs(dt) ** 3 / 3
        pp += (UNSEEN_SURGE * self._bound_m_per_s * max(dt - self._unnoticed_s, 0.0)) ** 2
        return pp, self._pv + dt * self._vv + q * dt * dt / 2, self._vv + q * abs(dt)

    def _update(self, t_s: float, position: complex, variance: float) -> None:
        dt = t_s - self.fixed_s
        pp, pv, vv = self._predict(dt)
        pp, self._slipped_m2 = pp + self._slipped_m2, 0.0
        kept, ee = self._fade(dt)
        pe, ve = kept * (self._pe + dt * self._ve), kept * self._ve
        innovation = position - self._position - self._velocity * dt - kept * self._slow
        normalised = innovation / math.sqrt(pp + 2.0 * pe + ee + variance)
        self._drift = 0.8 * self._drift + 0.6 * normalised  # of unit variance while the filter is right
        if abs(self._drift) ** 2 > SURPRISE or abs(normalised) ** 2 > SURPRISE + 5.0:
            # Most surprises on slow ice are bad luck, since no change of pace could have moved the stake so far.
            possible = 0.5 * (self._bound_m_per_s * (dt + self._unnoticed_s)) ** 2
            pp, vv, self._drift = (
                pp + min(0.5 * abs(innovation) ** 2 + variance, possible),
                vv + 0.3 * self._speed_variance,
                0.0j,
            )
        pz, vz, ez = pp + pe, pv + ve, pe + ee  # each state's covariance with the fix
        total = pz + ez + variance
        self._position += self._velocity * dt + innovation * (pz / total)
        self._velocity += innovation * (vz / total)
        self._slow = kept * self._slow + innovation * (ez / total)
        self._pp, self._pv, self._vv = pp - pz * pz / total, pv - pz * vz / total, vv - vz * vz / total
        self._pe, self._ve, self._ee = pe - pz * ez / total, ve - vz * ez / total, ee - ez * ez / total
        self.fixed_s = t_s

    def track(self, t_s: float) -> Track:
        pp, _, vv = self._predict(t_s - self.fixed_s)
        position = self._position + self._velocity * (t_s - self.fixed_s)
        noise_m = math.sqrt(max(pp, 0.0) + self.unstated_m2)
        return Track(t_s, position, self._velocity, noise_m, math.sqrt(max(vv, 0.0)))
