"""When each stake speaks in a sweep: earlier by its distance from the sink."""

import math
from typing import NamedTuple


class Sweep(NamedTuple):
    """Sweep `n` reaches its sink at `n` periods. A distance may be in any unit, such as hops or metres."""

    period_s: float
    step_s: float  # for each unit of distance
    slowing: float = 1.0  # it is so many times slower at the sink, where words are long ...
    slow_reach: float = 1.0  # ... and that fades over this distance

    def lead_s(self, distance: float) -> float:
        """From the turn at that distance to the sweep's end."""
        faded = 1 - math.exp(-distance / self.slow_reach)
        return self.step_s * (distance + (self.slowing - 1) * self.slow_reach * faded)

    def turn_s(self, distance: float, number: int) -> float:
        return number * self.period_s - self.lead_s(distance)

    def turn(self, distance: float, after_s: float) -> tuple[int, float]:
        """The number of the first sweep whose turn at that distance is no earlier, and the time of that turn."""
        number = math.ceil((after_s + self.lead_s(distance)) / self.period_s)
        return number, self.turn_s(distance, number)
