"""Whether a receiver's fixes disprove the speed bound, on which every region's growth rests.

Its track cannot tell, since that filter believes the bound. So plain lines are fitted to the newest fixes, over windows
of many lengths. A jump is no speed: a line must fit as well as the fixes' scatter allows, and better than any one jump.

What is too faint for one receiver to prove is a suspicion. It raises the bound once most receivers near by have one.
Until the fixes have shown the speed either way, a silent stake allows for the highest that they leave open.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import median

import numpy as np

from icestake.stake.core.arrays import Floats, Points
from icestake.stake.gnss.receiver import SPEED_PRIOR, Track, slow_m2
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Fix

MARGIN = 2.0  # a raised bound is this many times the measured speed, as a plan's is
WINDOWS = 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256  # in fixes ...
SPACING_S = 500.0  # ... that are at least this far apart
SURE = 6.0  # deviations over the bound, which raise it and the alarm
LIKELY, CLEAR = 3.5, 1.25  # so many over this many bounds raise it too, if one deviation is less than the bound
FAINT, VAGUEST = 1.5, 2.0  # so many over `CLEAR` bounds are a suspicion, if one deviation is under this many bounds
ROUGHEST = 2.5  # a line may leave so many times the variance of the fixes
PLAIN_JUMP = 6.0  # a jump that leaves so many of those variances less than the line is not even a suspicion
FASTEST_ICE_M_PER_S = 50.0 / DAY_S  # Jakobshavn Isbrae reached 46 m a day in 2012 (Joughin et al. 2014)
OPEN = 1.65  # deviations over the receivers' mean speed that their fixes leave open: 95% on that side
SHOWN = 2.5  # deviations over `CLEAR` bounds from which the receivers' mean velocity moves a place, and fully one later
MEMORY_S = DAY_S / 4  # older fixes hardly hold a track back
ROUNDED = 0.1  # of a track's variance: the most that its code on the air adds


class Speedometer:
    def __init__(self, model: Model) -> None:
        self._model = model
        self._fixes: deque[tuple[float, float, float]] = deque(maxlen=WINDOWS[-1])
        self._raised_m_per_s = 0.0
        self.suspected_m_per_s = 0.0  # a speed beyond the bound, or 0
        self._likely_for = self._sure_for = 0  # further fixes. A finding stands for as many as gave it

    @property
    def raised_m_per_s(self) -> float:
        """The bound that takes the place of the stated one, or 0."""
        return self._raised_m_per_s if self._likely_for > 0 else 0.0

    @property
    def bound_m_per_s(self) -> float:
        return self.raised_m_per_s or self._model.bound_m_per_s

    @property
    def alarm(self) -> bool:
        return self._sure_for > 0

    def inherit(self, raised_m_per_s: float) -> None:
        """Takes an earlier life's finding, which stands until this one could have made it again."""
        if raised_m_per_s and not self._raised_m_per_s:
            excess, step_s = raised_m_per_s / MARGIN - self._model.bound_m_per_s, self._model.sheet.gps.interval_s
            step_s = max(step_s, self._model.round_s, SPACING_S)
            enough = (
                n for n in WINDOWS if excess**2 > SURE**2 * _speed_variance(self._model, (n - 1) * step_s, step_s)
            )
            self._raised_m_per_s, self._likely_for = raised_m_per_s, next(enough, WINDOWS[-1]) + 1

    def second(self) -> None:
        """Takes word that most receivers near by share its suspicion."""
        if self._likely_for <= WINDOWS[0]:
            self._raised_m_per_s, self._likely_for = MARGIN * self.suspected_m_per_s, WINDOWS[0]

    def take(self, fix: Fix) -> None:
        fixes, bound = self._fixes, self._model.bound_m_per_s
        if fixes and fix.t_s < fixes[-1][0] + SPACING_S:
            return
        fixes.append((fix.t_s, fix.x, fix.y))
        self._likely_for, self._sure_for = self._likely_for - 1, self._sure_for - 1
        if len(fixes) < WINDOWS[0]:
            return
        times_s, x, y = np.array(fixes).T
        places, clearest, self.suspected_m_per_s = x + 1j * y, 0.0, 0.0
        for count in sorted({min(each, len(fixes)) for each in WINDOWS}):
            speed, deviations = self._excess(times_s[-count:], places[-count:], bound)
            self.suspected_m_per_s = speed or self.suspected_m_per_s
            if deviations > clearest:
                self._raised_m_per_s, clearest = MARGIN * speed, deviations
                self._likely_for = max(self._likely_for, count)
                self._sure_for = max(self._sure_for, count * (deviations > SURE))

    def _excess(self, times_s: Floats, places: Points, bound: float) -> tuple[float, float]:
        """The speed of some fixes if it is suspect, and its deviations over the bound if those count; else 0."""
        times_s, places, gps = times_s - times_s.mean(), places - places.mean(), self._model.sheet.gps
        inertia, span_s, lasting_m2 = times_s @ times_s, times_s[-1] - times_s[0], slow_m2(self._model)
        speed = abs(velocity := complex(times_s @ places / inertia))
        if speed <= bound:
            return 0.0, 0.0
        misses = places - velocity * times_s
        left_m2 = _squares(misses) / (2 * len(misses) - 4)
        sigma = math.sqrt(max(left_m2, gps.sigma_m**2, 1e-4) / inertia + _wandered(self._model, span_s) * lasting_m2)
        is_faint = sigma < VAGUEST * bound and speed > CLEAR * bound + FAINT * sigma
        if (deviations := (speed - bound) / sigma) < SURE and not is_faint:
            return 0.0, 0.0
        scatter_m2 = max(float(np.median(np.abs(np.diff(misses)))) ** 2 / (4.0 * math.log(2.0)), gps.sigma_m**2, 1e-4)
        by_jump_m2 = _squares(misses) - _left_by_jump(places - velocity * (bound / speed) * times_s)
        if left_m2 >= ROUGHEST * (scatter_m2 + lasting_m2) or by_jump_m2 > PLAIN_JUMP * (scatter_m2 + lasting_m2):
            return 0.0, 0.0
        is_likely = deviations >= SURE or (sigma < bound and speed > CLEAR * bound + LIKELY * sigma)
        return speed, deviations if is_likely and by_jump_m2 <= 0.0 else 0.0


def pooled(model: Model, tracks: Sequence[Track], since_s: float) -> tuple[complex, float]:
    """The velocity that these receivers' fixes show together, if they began by `since_s`, and its deviation.

    A track's velocity is that of a plain line, shrunk towards the prior by a gain. The data sheet gives that gain,
    and the track's own deviation bounds it, which matters if the receiver began at another time.
    """
    gps, prior = model.sheet.gps, (SPEED_PRIOR * model.bound_m_per_s) ** 2
    velocity, precision, longest_s = 0j, 0.0, gps.interval_s
    for track in tracks:
        span_s, gain = track.t_s - since_s, 1.0 - track.speed_sigma**2 / prior
        if span_s >= gps.interval_s:
            variance = _speed_variance(model, span_s, gps.interval_s)
            most = gain + ROUNDED if gain > -ROUNDED else 1.0  # or the deviation stands for a finding
            gain, longest_s = min(max(gain, prior / (prior + variance)), most), max(span_s, longest_s)
        if gain > 0.0:
            weight = gain / (prior * max(1.0 - gain, 1e-6))
            velocity, precision = velocity + weight * track.velocity / gain, precision + weight
    if not precision:
        return 0j, math.inf
    shared = min(_wandered(model, longest_s) * gps.shared_sigma_m**2, len(tracks) / precision)
    return velocity / precision, math.sqrt(1.0 / precision + shared)


def open_m_per_s(model: Model, tracks: Sequence[Track], since_s: float) -> float:
    """The highest speed that their fixes leave open, or 0 if that is within the bound."""
    velocity, sigma = pooled(model, tracks, since_s)
    speed = min(abs(velocity) + OPEN * sigma, FASTEST_ICE_M_PER_S)
    return speed if speed > CLEAR * model.bound_m_per_s else 0.0


def lag_m(model: Model, tracks: Sequence[Track], since_s: float) -> float:
    """How far young tracks trail ice of the highest speed that their fixes leave open, since they believe the bound.

    A track that has learnt none of its velocity stands at the mean of its fixes, which is half its age behind.
    """
    if not tracks or (excess := open_m_per_s(model, tracks, since_s) - model.bound_m_per_s) <= 0.0:
        return 0.0
    unlearnt = median(each.speed_sigma for each in tracks) / (SPEED_PRIOR * model.bound_m_per_s)
    return excess * min(unlearnt, 1.0) ** 2 * 0.5 * _age_s(tracks, since_s)


def shown_lag(model: Model, tracks: Sequence[Track], since_s: float) -> complex:
    """How far they trail the ice and which way, if their fixes together show that it outruns the bound; else 0."""
    velocity, sigma = pooled(model, tracks, since_s)
    if (share := min((abs(velocity) - CLEAR * model.bound_m_per_s) / sigma - SHOWN, 1.0)) <= 0.0:
        return 0j
    return share * (velocity - sum(each.velocity for each in tracks) / len(tracks)) * 0.5 * _age_s(tracks, since_s)


def _age_s(tracks: Sequence[Track], since_s: float) -> float:
    return min(max(max(each.t_s for each in tracks) - since_s, 0.0), MEMORY_S)


def _speed_variance(model: Model, span_s: float, step_s: float) -> float:
    """Of a line through evenly spaced fixes, by the data sheet."""
    inertia = span_s * (span_s + step_s) * (span_s / step_s + 2.0) / 12.0
    return model.sheet.gps.sigma_m**2 / inertia + _wandered(model, span_s) * slow_m2(model)


def _wandered(model: Model, span_s: float) -> float:
    """The variance that a slow error of 1 m gives a line's speed: 1.2 times what it does between the line's ends."""
    return -2.4 * math.expm1(-span_s / model.sheet.gps.correlation_s) / span_s**2


def _squares(misses: Points) -> float:
    return float(np.vdot(misses, misses).real)


def _left_by_jump(misses: Points) -> float:
    """The summed squares of centred misses, once the jump that explains most of them is taken out."""
    count, before = len(misses), np.arange(1, len(misses))
    return _squares(misses) - float((np.abs(np.cumsum(misses)[:-1]) ** 2 * count / (before * (count - before))).max())
