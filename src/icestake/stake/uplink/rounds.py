"""Counts rounds by the survey's time, since a stake may sleep through many, or wake twice in one."""

import math

_EARLY = 0.25  # of a round: a wake that comes so much sooner than the last did is still in the next round


class Rounds:
    def __init__(self, round_s: float) -> None:
        self._round_s, self._passed = round_s, 0.0
        self.now_s, self.number = -math.inf, 0  # the first wake is in round 1

    def wake(self, now_s: float) -> None:
        self._passed += max(now_s - self.now_s, 0.0) / self._round_s if self.number else 1 + _EARLY
        self.now_s, self.number = now_s, int(self._passed)

    def time_s(self, number: float) -> float:
        return self.now_s + (number - self.number) * self._round_s
