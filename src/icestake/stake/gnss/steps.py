"""Finds a step in a receiver's fixes that is too small to start a new track, which would follow it only over hours."""

import math
from collections import deque
from typing import NamedTuple

from icestake.stake.gnss.receiver import slow_m2
from icestake.stake.model import Model
from icestake.stake.ports import Fix

BEFORE, AFTER = 6, 3  # fixes that are averaged on each side of a step, at most
FEWEST_BEFORE = 3
DEVIATIONS = 4.5  # beyond any move of the ice. A sound receiver passes that under once in 10,000 fixes


class Slipped(NamedTuple):
    """A slip that links have shown, and two times between which a track may break for it."""

    length_m: float
    first_s: float
    last_s: float


class Steps:
    def __init__(self, model: Model) -> None:
        self._gps, self._slow_m2 = model.sheet.gps, slow_m2(model)
        self._fixes: deque[Fix] = deque(maxlen=BEFORE + AFTER)
        self._found = 0j

    def pop(self) -> complex:
        """The step that was found since the last call, or 0."""
        found, self._found = self._found, 0j
        return found

    def take(self, fix: Fix, doubt_m2: float, bound_m_per_s: float) -> None:
        """`doubt_m2` is the fix's variance beyond the data sheet's."""
        self._fixes.append(fix)
        fixes, variance = list(self._fixes), max(self._gps.sigma_m, 0.01) ** 2 + doubt_m2
        clearest, kept = DEVIATIONS, 0
        for count in range(1, min(AFTER, len(fixes) - FEWEST_BEFORE) + 1):
            before, after = fixes[-count - BEFORE : -count], fixes[-count:]
            most_m = DEVIATIONS * math.sqrt(variance + self._slow_m2)
            if max(_strayed_m(each, bound_m_per_s) for each in (before, after)) > most_m:
                continue  # the mean of a long jump and sound fixes would pass for a short step
            (then_s, was), (now_s, place) = _mean(before), _mean(after)
            renewed_m2 = -2.0 * math.expm1(-abs(now_s - then_s) / self._gps.correlation_s) * self._slow_m2
            sigma_m = math.sqrt(variance * (1.0 / len(before) + 1.0 / count) + renewed_m2)
            if (deviations := (abs(place - was) - bound_m_per_s * abs(now_s - then_s)) / sigma_m) > clearest:
                clearest, kept, self._found = deviations, count, place - was
        while kept and len(self._fixes) > kept:
            self._fixes.popleft()


def _mean(fixes: list[Fix]) -> tuple[float, complex]:
    return sum(each.t_s for each in fixes) / len(fixes), sum(complex(each.x, each.y) for each in fixes) / len(fixes)


def _strayed_m(fixes: list[Fix], bound_m_per_s: float) -> float:
    """How far the furthest is from their mean, beyond any move of the ice."""
    t_s, place = _mean(fixes)
    return max(abs(complex(each.x, each.y) - place) - bound_m_per_s * abs(each.t_s - t_s) for each in fixes)
