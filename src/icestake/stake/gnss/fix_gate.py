"""Sorts a receiver's fixes into tracks, so that no track takes a fix that the ice could not have produced.

Time alone cannot say which side of a lasting jump is right: the receiver may have gone wrong or come right, or the
stake may have been moved. So both tracks are kept, and `raim` asks the other receivers.
"""

import math
from collections import deque

from icestake.stake.gnss.receiver import Receiver, Track, slow_m2
from icestake.stake.gnss.speedometer import Speedometer
from icestake.stake.gnss.steps import Steps
from icestake.stake.model import Model
from icestake.stake.ports import Fix

GATE = 3.7  # standard deviations, beyond any move of the ice: a sound receiver passes it once in a thousand fixes ...
WILD = 7.0  # ... and never this
SAME = 2.0  # two tracks this close are one
CONFIRMED = 2  # fixes that make a track
DATED_ROUNDS = 2  # a fix stamped this far outside the time since the last wake is misdated
LEAST_STEPS, STEPS = 3, 64  # from which a receiver's scatter is learnt
JUMP = 7.0  # of the mean square of a step: a longer one is no noise ...
NOISIEST = 100.0  # ... and that mean is at most this many times the data sheet's
CHANCE = 4.0  # standard errors by which the steps must pass the data sheet
LASTING = 1.5  # steps cannot show a slow error. It is taken to be this many times the excess, as in a plan's receivers
GRID_M = 0.0185  # the coarsest that a receiver may round to: five decimals of a minute
FLUKE = 1e-7  # a sound receiver's rounding makes one more repeat than marks it frozen less often than this


class FixGate:
    def __init__(self, model: Model) -> None:
        self._model = model
        self.current: Receiver | None = None
        self.former: Receiver | None = None  # the track from before a jump, while it may still be the right one
        self.faulty = False  # the newest fix cannot have come from a sound receiver
        self._rival: Receiver | None = None  # the newest fix, if it fitted neither
        self._last: Fix | None = None
        self._last_s = 0.0  # when that came. Until that is known, the survey's start
        self._exposed: Receiver | None = None  # took the newest fix after a gap, in which the receiver may have frozen
        self._gap_s = 0.0  # by which the newest fix was overdue
        self._slight_m = max(model.sheet.gps.sigma_m, model.bound_m_per_s * model.round_s)  # hardly moves a track
        self._repeats = 0
        alike = math.erf(GRID_M / math.sqrt(8.0) / max(model.sheet.gps.sigma_m, 0.01)) ** 2
        self._frozen_repeats = max(math.floor(math.log(FLUKE) / math.log(alike)), 1)
        self._scatter, self.speedometer, self.steps = Scatter(model), Speedometer(model), Steps(model)

    @property
    def frozen_at(self) -> complex | None:
        """The place that a frozen receiver repeats, or would repeat if it froze in the gap before its newest fix."""
        is_suspect = self._repeats >= self._frozen_repeats or self.stale_m > 0
        return complex(self._last.x, self._last.y) if self._last and is_suspect else None

    @property
    def stale_m(self) -> float:
        """How far off the track is, if the receiver froze in the gap before its newest fix. The next one will tell."""
        stale_m = self._model.bound_m_per_s * self._gap_s
        return stale_m if self._exposed and self._exposed is self.current and stale_m > self._slight_m else 0.0

    def recall_fix(self, fixed_s: float) -> None:
        """Takes the time of an earlier life's last fix, from which the gap before this life's first counts."""
        if self._last is None or self._last.t_s == -math.inf:
            self._last_s = fixed_s

    def recall_frozen(self, place: complex) -> None:
        """Takes that back from an earlier life. Call it before the first fix."""
        self._last, self._repeats = Fix(-math.inf, place.real, place.imag), self._frozen_repeats

    def take(self, fix: Fix, since_s: float, now_s: float) -> None:
        """A fix that was handed over between two wakes. Whatever its stamp says, it is taken to be from then."""
        model, last, self._last = self._model, self._last, fix
        if fix == last:
            return
        t_s = min(max(fix.t_s, since_s), now_s)
        misdated_s = abs(fix.t_s - t_s)
        gap_s, self._last_s = now_s - self._last_s - model.sheet.gps.interval_s - model.round_s, now_s
        if last is not None and (fix.x, fix.y) == (last.x, last.y) and model.sheet.gps.sigma_m > 0:
            self._take_repeat()
            return
        self._repeats, self._exposed = 0, None
        strayed_m = abs(complex(fix.x, fix.y) - model.centre) - model.box_radius_m
        most_m = min(self.speedometer.bound_m_per_s * now_s, model.room_m - model.box_radius_m)
        if not strayed_m <= most_m or not math.isfinite(misdated_s):
            self.faulty = True
            return
        doubt_m = model.bound_m_per_s * misdated_s  # in case it is the stamp that is right
        self.faulty = misdated_s > DATED_ROUNDS * model.round_s
        if doubt_m <= self._slight_m:
            fix = fix._replace(t_s=t_s)
            excess_m2 = self._scatter.excess_m2(fix)
            taker = self._sort(fix, doubt_m**2 + excess_m2)
            self.steps.take(fix, doubt_m**2 + excess_m2, self.speedometer.bound_m_per_s)
            taker.unstated_m2 = LASTING * excess_m2
            self._exposed, self._gap_s = taker if model.bound_m_per_s * gap_s > self._slight_m else None, gap_s
            if taker is self.current:
                self.speedometer.take(fix)

    def recall(self, former: Track) -> None:
        """Takes back the track from before a jump in an earlier life. Call it before the first fix."""
        self.former = Receiver(self._model)
        self.former.start_from(former)
        self.former.fixes = CONFIRMED

    def resume(self, track: Track) -> None:
        """Takes back the averaging of an earlier life, if this life's fixes continue it."""
        if self.current is not None:
            self.current.resume(track, GATE)

    def _take_repeat(self) -> None:
        """A repeat is no news. If the place first came after a gap, it may be as old as the gap: its track is void."""
        self._repeats += 1
        self.faulty |= self._repeats >= self._frozen_repeats
        if self.current is self._exposed:
            self.current = None
        if self._rival is self._exposed:
            self._rival = None

    def _sort(self, fix: Fix, doubt_m2: float) -> Receiver:
        """Returns the track that took the fix."""
        tracks = [each for each in (self.current, self.former, self._rival) if each is not None]
        for each in (*tracks, new := Receiver(self._model)):
            each.allow(self.speedometer.bound_m_per_s)
        misses = {each: each.miss(fix, doubt_m2) for each in tracks}
        fitting = [each for each in tracks if misses[each] <= GATE]
        self.faulty |= bool(tracks) and min(misses.values()) > WILD
        # A lone fix has the widest gate, and an old track's widens. Neither may take fixes that fit the current one.
        nearest = min(fitting, key=lambda each: (each is self._rival, max(misses[each], 0.0)), default=None)
        taker, self._rival = nearest or new, None
        taker.take(fix, doubt_m2)
        if taker is self.former:
            self.current, self.former = taker, None
        elif self.current is None:
            self.current = taker
        elif taker is self.current:
            if self.former is not None and self._supersedes(taker, self.former, doubt_m2):
                self.former = None
        elif taker.fixes >= min(self.current.fixes, CONFIRMED):
            if self.former is None or self.former.fixes < min(self.current.fixes, CONFIRMED):
                self.former = self.current
            self.current = taker
        else:
            self._rival = taker
        return taker

    @staticmethod
    def _supersedes(current: Receiver, former: Receiver, doubt_m2: float) -> bool:
        """Whether a lone fix is outvoted, or noise and the ice can by now explain the jump."""
        t_s, place, *_ = current.track(current.fixed_s)
        return (
            former.fixes < CONFIRMED < current.fixes or former.miss(Fix(t_s, place.real, place.imag), doubt_m2) < SAME
        )


class Scatter:
    """How much noisier a receiver is than its data sheet, from the steps between its fixes."""

    def __init__(self, model: Model) -> None:
        gps, self._bound_m_per_s = model.sheet.gps, model.bound_m_per_s
        renewed_m2 = -math.expm1(-max(gps.interval_s, model.round_s) / gps.correlation_s) * slow_m2(model)
        self._variance = max(gps.sigma_m, 0.01) ** 2 + renewed_m2  # half of a step's, on each axis
        self._steps: deque[float] = deque(maxlen=STEPS)  # each squared, with a mean of 1 by the data sheet
        self._last: Fix | None = None

    def excess_m2(self, fix: Fix) -> float:
        """Takes the next fix. Returns the variance to add to the data sheet's, which is 0 unless that is disproved."""
        last, self._last = self._last, fix
        if last is not None:
            step_m = math.dist((fix.x, fix.y), (last.x, last.y)) - self._bound_m_per_s * abs(fix.t_s - last.t_s)
            if (step := max(step_m, 0.0) ** 2 / (4.0 * self._variance)) < JUMP * NOISIEST:
                self._steps.append(step)
        if len(self._steps) < LEAST_STEPS:
            return 0.0
        most = JUMP * max(sorted(self._steps)[(len(self._steps) - 1) // 2] / math.log(2.0), 1.0)
        steps = [step for step in sorted(self._steps)[:-1] if step < most]  # the longest may be a jump
        factor = sum(steps) / len(steps)
        return (factor - 1.0) * self._variance if factor > 1.0 + CHANCE / math.sqrt(len(steps)) else 0.0
