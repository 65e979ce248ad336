"""Ranges a stake's links until its time is proven, so that a gap that opens meanwhile is still found.

Its results are no readings: they are never dated, sent or used in an estimate. Only the search for cracks takes them,
which needs their order and spacing, and the boot timer gives those. See journal/clocks/a-vigil-until-the-proof.md.
"""

import math
from collections.abc import Callable, Sequence

from icestake.stake.ledger.capacity import Means
from icestake.stake.model import Model
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.schedule.ranging import WATCH_LINKS, WATCH_ROUNDS, WATCH_SHARE, YOUNG_RESULTS
from icestake.stake.schedule.speaker import Speaker

FIRST_ROUNDS = 3  # then it takes one range of each link that has none. Half of 2,500 stakes have the proof by then
OVERDUE_ROUNDS = 30  # three fixes' worth. Links with readings wait so long, and so do all of a crowd's listeners
CHANGED_SIGMAS = 5.0  # of one result: a link that differs so much from its last has all links checked ...
CHECK_ROUNDS = 30  # ... but no more often than this, or a noisy radio would never rest
SPARE_SHARE = 0.4  # of the bytes that frames can spare in a wake, as for routine results


class Vigil:
    """It tries a new link until it answers, and all links a few times after a change. Otherwise they take turns."""

    def __init__(self, neighbours: Neighbours, means: Means, budget: Budget, speaker: Speaker, model: Model) -> None:
        self._neighbours, self._budget, self._speaker, self._model = neighbours, budget, speaker, model
        affordable_s = model.sheet.ranging.exchange_bytes * model.round_s / (WATCH_SHARE * means.round_bytes)
        self._turn_s = max((WATCH_ROUNDS / WATCH_LINKS - 0.5) * model.round_s, affordable_s)
        self._tries: dict[int, int] = {}  # since the last check began. This and the next two are by address
        self._asked_s: dict[int, float] = {}
        self._last_m: dict[int, float] = {}
        self._asked: list[int] = []  # in this wake
        self._checked_s, self._has_changed = -math.inf, False

    def upcoming(self, now_s: float) -> list[tuple[float, int]]:
        """From when it wants a range to each address, most pressing first."""
        neighbours, is_overdue = self._neighbours, self._neighbours.round > OVERDUE_ROUNDS
        is_time = is_overdue or (neighbours.round > FIRST_ROUNDS and not neighbours.listens)
        if not is_time or self._budget.limit(Priority.APPOINTMENT) < self._model.sheet.ranging.question_bytes:
            return []
        present = [peer.address for peer in neighbours.present(now_s) if is_overdue or not peer.link]
        present.sort(key=lambda address: self._asked_s.get(address, -math.inf))
        if owed := [(now_s, address) for address in present if self._tries.get(address, 0) < YOUNG_RESULTS]:
            return owed
        return [(max(self._asked_s.values()) + self._turn_s, address) for address in present[:1]]

    def choose(self, now_s: float, is_ready: Callable[[int], bool] | None) -> list[int]:
        """The addresses to range in this wake. Their exchanges are paid for."""
        due = [each for due_s, each in self.upcoming(now_s) if due_s <= now_s and (not is_ready or is_ready(each))]
        spare = max(self._budget.available - self._speaker.kept_bytes(now_s), 0)
        return self._ask(due[: int(SPARE_SHARE * spare) // max(self._model.sheet.ranging.question_bytes, 1)], now_s)

    def keep_appointment(self, now_s: float, address: int) -> list[int]:
        """In place of `choose`, for one of `upcoming`."""
        is_paid = self._budget.limit(Priority.APPOINTMENT) >= self._model.sheet.ranging.question_bytes
        return self._ask([address] * is_paid, now_s)

    def take(self, now_s: float, ranges_m: Sequence[float | None]) -> list[Reading]:
        """Takes one result for each address chosen. Returns them in the form of readings, by the unproven time."""
        results, neighbours = [], self._neighbours
        for address, range_m in zip(self._asked, ranges_m, strict=True):
            if range_m is not None and neighbours.plausible(range_m):
                if address not in self._last_m:
                    self._tries[address] = YOUNG_RESULTS
                change_m, self._last_m[address] = range_m - self._last_m.get(address, range_m), range_m
                self._has_changed |= abs(change_m) > CHANGED_SIGMAS * noise_m(self._model)
                results.append(Reading(neighbours.address, address, float(round(now_s)), range_m))
        if self._has_changed and now_s >= self._checked_s + CHECK_ROUNDS * self._model.round_s:
            self._tries, self._checked_s, self._has_changed = {}, now_s, False
        for gone in self._asked_s.keys() - neighbours.peers.keys():
            for each in self._tries, self._asked_s, self._last_m:
                each.pop(gone, None)
        self._asked = []
        return results

    def _ask(self, addresses: list[int], now_s: float) -> list[int]:
        self._budget.spend(self._model.sheet.ranging.question_bytes * len(addresses), Priority.APPOINTMENT)
        for address in addresses:
            self._tries[address], self._asked_s[address] = self._tries.get(address, 0) + 1, now_s
        self._asked = addresses
        return addresses
