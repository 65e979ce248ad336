"""One link's range and its rate, from its newest readings. Both ends hold the same readings, so both get the same.

A Kalman filter with a steady rate runs over the readings afresh whenever one comes. So steady shear needs few
readings, and the range does not lag behind it. Of a calm filter and a lively one, the likelier stands.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Reading

KEPT_READINGS = 8
LEAST_NOISE_M = 0.05
RANGE_AGAIN_M = 0.6  # a link is ranged again when the fastest ice could have moved this far ...
RANGE_AGAIN_S = 3600.0  # ... or after this long. See journal/crevasses/a-range-an-hour.md
# Shares of the speed bound: a link's rate and that rate's change in a day, on most ice and in a shear margin. The first
# is over ten times a real link's: the mesh averages the links' noise away, but adds up their lags.
CALM, LIVELY = (0.15, 0.005), (0.3, 0.06)
LIVELY_ODDS = 0.03
RATE_STEP = 0.1  # of the speed bound: the change of rate when a trend breaks
SINGLE_SIGMAS, MEAN_SIGMAS = 4.5, 3.0  # a reading this far from the trend breaks it
WILD_SIGMAS = 6.0  # a single one this far beyond what the ice could do waits for a second


class LinkRange(NamedTuple):
    slant_m: float  # at `at_s`
    t_s: float  # of the newest result in any reading
    jump_m: float  # how far the newest reading moved the range, if by more than noise
    disputed: bool  # the newest reading disagrees with the others, so another is wanted soon
    weight: float  # the number of results that would give the range as well
    covariance: tuple[float, float, float]  # of the range and the rate
    rate_m_per_s: float
    at_s: float
    since_s: float  # when the trend began, as far as these readings go back
    results: int  # behind the trend

    def at(self, t_s: float) -> float:
        return self.slant_m + self.rate_m_per_s * (t_s - self.at_s)

    def variance_m2(self, t_s: float) -> float:
        """Of `at`, if the rate is steady."""
        (rr, rv, vv), dt = self.covariance, t_s - self.at_s
        return rr + dt * (2 * rv + dt * vv)


def noise_m(model: Model) -> float:
    return max(model.sheet.ranging.sigma_m, LEAST_NOISE_M)


def link_range(readings: Sequence[Reading], model: Model) -> LinkRange:
    """`readings` are oldest first. Wild ones are outvoted; a real change is followed."""
    calm, calm_cost = _filter(readings, model, *CALM)
    if LIVELY[0] * model.bound_m_per_s * (readings[-1].t_s - readings[0].t_s) < noise_m(model):
        return calm
    lively, lively_cost = _filter(readings, model, *LIVELY)
    return lively if lively_cost - 2 * math.log(LIVELY_ODDS) < calm_cost else calm


def _filter(
    readings: Sequence[Reading], model: Model, rate_share: float, drift_share: float
) -> tuple[LinkRange, float]:
    """Also returns minus twice the log likelihood. `rr`, `rv` and `vv` are the covariance of range and rate."""
    sigma_m, speed = noise_m(model), model.bound_m_per_s
    longest_s = 2 * max(min(RANGE_AGAIN_M / speed, RANGE_AGAIN_S), model.round_s)  # between two results, as a rule

    def is_wild(off_m: float, gap_s: float) -> bool:
        return abs(off_m) > WILD_SIGMAS * sigma_m + 2 * speed * min(gap_s, longest_s)

    last = first = readings[0]
    range_m, rate, results, jump_m, disputed, cost = first.range_m, 0.0, first.count, 0.0, False, 0.0
    rr, rv, vv, drift = sigma_m**2 / first.count, 0.0, (rate_share * speed) ** 2, (drift_share * speed) ** 2 / DAY_S
    for place, reading in enumerate(readings[1:], 2):
        dt, noise_m2 = reading.t_s - last.t_s, sigma_m**2 / reading.count
        off_m, ahead_m2 = reading.range_m - range_m - rate * dt, rr + dt * (2 * rv + dt * (vv + drift * dt / 3))
        surprise = off_m**2 / (ahead_m2 + noise_m2)
        breaks = surprise > (SINGLE_SIGMAS if reading.count == 1 else MEAN_SIGMAS) ** 2
        cost += min(surprise, SINGLE_SIGMAS**2) + math.log(ahead_m2 + noise_m2)
        wild = breaks and is_wild(off_m, dt)
        jump_m, disputed = abs(off_m) * (breaks and not wild), breaks and reading.count == 1
        if wild and reading.count == 1:
            after = readings[place] if place < len(readings) else None
            if after is None or is_wild(after.range_m - reading.range_m, after.t_s - reading.t_s):
                continue
        rr, rv, vv = ahead_m2, rv + dt * (vv + drift * dt / 2), vv + drift * dt
        if breaks:
            turn = 0.0 if wild else min((off_m / max(dt, 1.0)) ** 2, (RATE_STEP * speed) ** 2)
            rr, rv, vv = rr + (1e8 if wild else 10.0) * off_m**2 + turn * dt**2, rv + turn * dt, vv + turn
            first, results = reading, 0
        gain, rate_gain = rr / (rr + noise_m2), rv / (rr + noise_m2)
        range_m, rate = reading.range_m - (1 - gain) * off_m, rate + rate_gain * off_m
        rr, rv, vv = gain * noise_m2, rate_gain * noise_m2, vv - rate_gain * rv
        last, results = reading, results + reading.count
    ranges_m = [reading.range_m for reading in readings]
    range_m = min(max(range_m, min(ranges_m)), max(ranges_m))
    rate = math.copysign(min(abs(rate), 2 * speed), rate)
    t_s = max(reading.last_s for reading in readings)
    trend = sigma_m**2 / rr, (rr, rv, vv), rate, last.t_s, first.first_s, results
    return LinkRange(range_m, t_s, jump_m, disputed, *trend), cost
