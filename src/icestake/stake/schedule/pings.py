"""Exchanges that only ask whether a silent stake is there. Their results are no readings.

An exchange is a better test than a question: it takes a fifth of the bytes, wakes nobody, and needs no place among the
other stake's peers. See journal/crevasses/ping-before-asking.md.
"""

from collections.abc import Callable, Sequence
from itertools import groupby

from icestake.stake.model import Model
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority

WAKE_TRIES, APPOINTMENT_TRIES = 2, 4
SPARE_SHARE = 0.5  # of the bytes at hand. The rest are for the questions that follow


class Pings:
    def __init__(self, budget: Budget, model: Model) -> None:
        self._budget, self._cost = budget, model.sheet.ranging.question_bytes
        self.asked: list[int] = []  # in this wake, once for each try

    def choose(self, wanted: Sequence[int], is_ready: Callable[[int], bool] | None) -> list[int]:
        """The addresses to range in a full wake. Their exchanges are paid for."""
        if not wanted:
            self.asked = []
            return []
        ready = [each for each in wanted if not is_ready or is_ready(each)]
        return self._ask([each for each in ready for _ in range(WAKE_TRIES)], SPARE_SHARE * self._budget.available)

    def keep_appointment(self, address: int) -> list[int]:
        return self._ask([address] * APPOINTMENT_TRIES, self._budget.limit(Priority.APPOINTMENT))

    @property
    def is_affordable(self) -> bool:
        return self._budget.limit(Priority.APPOINTMENT) >= self._cost

    def take(self, ranges_m: Sequence[float | None]) -> list[tuple[int, int]]:
        """Takes one result for each try. Returns each address with its failures, or with 0 if it has answered."""
        if not (self.asked or ranges_m):
            return []
        asked, self.asked = groupby(zip(self.asked, ranges_m, strict=True), lambda pair: pair[0]), []
        failures = [(address, [range_m is None for _, range_m in tries]) for address, tries in asked]
        return [(address, len(each) * all(each)) for address, each in failures]

    def _ask(self, addresses: list[int], most_bytes: float) -> list[int]:
        self.asked = addresses[: int(min(most_bytes, self._budget.limit(Priority.APPOINTMENT))) // max(self._cost, 1)]
        self._budget.spend(self._cost * len(self.asked), Priority.APPOINTMENT)
        return self.asked
