"""What one link's readings say of the ice under it: how fast it stretches, and when it tore.

The link that places a stake keeps only a few readings, and drops them if the stake was moved. This keeps what they
showed.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.link import KEPT_READINGS, LIVELY, LinkRange, link_range, noise_m

MEMORY_S = 5 * DAY_S
WILD_SIGMAS, STEP_SIGMAS = 5.0, 3.0
FEWEST_RESULTS = 3
MOST_STEPS = 16
BASE_RESULTS = 20  # their mean is the range from which a link's whole growth is counted
_UNSETTLED = 3  # the newest readings, among which one from the other end may yet arrive

Rate = tuple[float, float]  # in metres a second, with its error


class Step(NamedTuple):
    """The range left its trend, at some time between the two."""

    after_s: float
    by_s: float
    from_m: float
    size_m: float


def step_between(before: Sequence[Reading], after: Sequence[Reading], model: Model) -> Step | None:
    """One result may be wild, so it takes a mean, or two readings that agree."""
    sigma_m, last, first = noise_m(model), before[-1], after[0]
    after = after[: 1 if first.count > 1 else 2]
    if sum(each.count for each in after) < 2 or abs(first.range_m - last.range_m) < 2 * sigma_m:
        return None
    link = link_range(before, model)
    bent_m = LIVELY[0] * model.bound_m_per_s * max(first.first_s - last.last_s, 0.0)
    offs_m = [each.range_m - link.at(each.t_s) for each in after]
    for each, off_m in zip(after, offs_m, strict=True):
        allowed_m = bent_m + STEP_SIGMAS * math.sqrt(link.variance_m2(each.t_s) + sigma_m**2 / each.count)
        if abs(off_m) < allowed_m or off_m * offs_m[0] < 0:
            return None
    return Step(min(last.last_s, first.first_s), first.last_s, link.at(first.t_s), min(offs_m, key=abs))


def _repeats(step: Step, last: Step) -> bool:
    """Whether it is the last one, seen again or from its second reading."""
    unlike_m = max(abs(step.from_m - last.from_m), abs(step.size_m - last.size_m))
    return step.by_s <= last.by_s or unlike_m < abs(last.size_m) / 2


class _Trend:
    """A line through one link's readings that forgets them over days."""

    __slots__ = ("base", "count", "mean_m", "mean_s", "moment", "newest_s", "spread")

    def __init__(self) -> None:
        self.count = self.mean_s = self.mean_m = self.spread = self.moment = 0.0
        self.newest_s = -math.inf
        self.base: tuple[float, float] | None = None  # the time and range at which it began, which it does not forget

    def copy(self) -> "_Trend":
        twin = _Trend()
        twin.count, twin.mean_s, twin.mean_m, twin.spread = self.count, self.mean_s, self.mean_m, self.spread
        twin.moment, twin.newest_s, twin.base = self.moment, self.newest_s, self.base
        return twin

    def take(self, reading: Reading, link: LinkRange, noise_m: float) -> None:
        """Wild readings are left out, and a step begins a new line."""
        kept, self.newest_s = math.exp((self.newest_s - reading.t_s) / MEMORY_S), reading.t_s
        if reading.t_s < link.since_s or abs(reading.range_m - link.at(reading.t_s)) > WILD_SIGMAS * noise_m:
            return
        late_s, long_m = reading.t_s - self.mean_s, reading.range_m - self.mean_m
        slack = 1 + late_s**2 / self.spread if self.spread else math.inf
        if self.spread and (long_m - late_s * self.moment / self.spread) ** 2 > slack * (WILD_SIGMAS * noise_m) ** 2:
            kept, self.base = 0.0, None
        self.count = kept * self.count + reading.count
        share = reading.count / self.count
        self.spread = kept * self.spread + reading.count * (1 - share) * late_s**2
        self.moment = kept * self.moment + reading.count * (1 - share) * late_s * long_m
        self.mean_s, self.mean_m = self.mean_s + share * late_s, self.mean_m + share * long_m
        if self.base is None and self.count >= BASE_RESULTS:
            self.base = self.mean_s, self.mean_m


class History:
    __slots__ = (
        "_link",
        "_model",
        "_rates",
        "_readings",
        "_stepped_m",
        "_trend",
        "first_m",
        "first_s",
        "least_m",
        "steps",
    )

    def __init__(self, model: Model, first: Reading) -> None:
        self._model, self._readings, self._trend = model, [first], _Trend()
        self._link: LinkRange | None = None
        self._rates: list[Rate] | None = None
        self.first_s = first.t_s
        self.first_m = self.least_m = math.inf  # its first sure range, and the shortest that it has surely been
        self.steps: list[Step] = []
        self._stepped_m = 0.0  # since that first range

    @property
    def newest_s(self) -> float:
        return self._readings[-1].last_s

    @property
    def link(self) -> LinkRange:
        if self._link is None:
            self._link = link_range(self._since_step(self._readings), self._model)
        return self._link

    def take(self, reading: Reading) -> bool:
        """False if it comes too late to be put in its place."""
        readings = self._readings
        if reading in readings:
            return True
        if len(readings) >= _UNSETTLED and reading.t_s < readings[-_UNSETTLED].t_s:
            return False
        readings.append(reading)
        readings.sort(key=lambda each: (each.t_s, each))
        del readings[: -KEPT_READINGS - _UNSETTLED]
        self._link, self._rates, self.first_s = None, None, min(self.first_s, reading.t_s)
        ranged = [each for each in readings if not each.key]  # one from outside lacks the link's own bias
        for place in range(max(ranged.index(reading) - 1, 1), len(ranged)) if not reading.key else ():
            step = step_between(self._since_step(ranged[:place]), ranged[place:], self._model)
            if step and not (self.steps and _repeats(step, self.steps[-1])):
                self.steps = [*self.steps[1 - MOST_STEPS :], step]
                is_sure = abs(step.size_m) > STEP_SIGMAS * noise_m(self._model)  # or it counts as creep
                self._stepped_m += step.size_m * (is_sure and self.first_m < math.inf)
        return True

    def _since_step(self, readings: list[Reading]) -> list[Reading]:
        """The newest of them. The filter would take part of a small step for a rate."""
        by_s, newest = self.steps[-1].by_s if self.steps else -math.inf, readings[-KEPT_READINGS:]
        return [each for each in newest if each.last_s >= by_s] or newest

    def crept(self) -> tuple[float, float] | None:
        """All that it has changed since its first sure range, but for its steps, and in what time."""
        if self.first_m == math.inf:
            return None
        return self.link.slant_m - self._stepped_m - self.first_m, self.newest_s - self.first_s

    def grown(self) -> tuple[float, float] | None:
        """The same since its trend began, which is later, and known twice as well."""
        whole = self.whole_rate(DAY_S)
        return whole and (whole[0] * whole[2], whole[2])

    def whole_rate(self, least_s: float = MEMORY_S) -> tuple[float, float, float] | None:
        """The mean rate since its trend began, its error, and that time. None while that is under `least_s`."""
        trend = self._trend
        if not (trend.base and trend.spread) or (span_s := trend.newest_s - trend.base[0]) < least_s:
            return None
        late_s = trend.newest_s - trend.mean_s
        grown_m = trend.mean_m + late_s * trend.moment / trend.spread - trend.base[1]
        sigma_m = noise_m(self._model) * math.sqrt(1 / BASE_RESULTS + 1 / trend.count + late_s**2 / trend.spread)
        return grown_m / span_s, sigma_m / span_s, span_s

    def rates(self) -> list[Rate]:
        """The latest rate and the trend's, as far as there are any."""
        if self._rates is None:
            self._rates = self._fit_rates()
        return self._rates

    def copy(self) -> "History":
        twin = History(self._model, self._readings[0])
        twin._readings, twin._trend, twin._stepped_m = list(self._readings), self._trend.copy(), self._stepped_m
        twin._link, twin._rates, twin.steps = self._link, self._rates, self.steps
        twin.first_s, twin.first_m, twin.least_m = self.first_s, self.first_m, self.least_m
        return twin

    def _fit_rates(self) -> list[Rate]:
        link, trend, sigma_m = self.link, self._trend, noise_m(self._model)
        for reading in self._readings[-KEPT_READINGS:]:
            if reading.t_s > trend.newest_s:
                trend.take(reading, link, sigma_m)
        if link.results < FEWEST_RESULTS or link.t_s <= link.since_s:
            return []
        if self.first_m == math.inf:
            self.first_m = link.slant_m
        shortest_m = min(each.range_m for each in self._readings)  # a rate that has just changed does not reach back
        self.least_m = min(self.least_m, link.slant_m, max(link.at(link.since_s), shortest_m))
        latest = _Trend()
        for reading in self._since_step(self._readings):
            latest.take(reading, link, sigma_m)
        lines = (each for each in (latest, trend) if each.spread > 0)
        return [(each.moment / each.spread, sigma_m / math.sqrt(each.spread)) for each in lines]
