"""When each of a share's stakes wakes next: at the instant that it asked for, or else in its slot of the next round.

Stakes are places in `known`. A wake never falls in the step that gave rise to it, so a step's wakes are known as it
begins, whichever shares the stakes are in.
"""

import math

import numpy as np

from icestake.stake.ports import Sleep
from icestake.world import dozing, schedule
from icestake.world.draws import Of, uniform
from icestake.world.patterns import Patterns
from icestake.world.schedule import SLOTS

_ROUNDING_S = 1e-6  # keeps a wake from coming before its time, by the stake's timer


class Wakeups:
    def __init__(self, keys: np.ndarray, own: np.ndarray, rates: np.ndarray, round_s: float) -> None:
        self._keys, self._rates, self._round_s = keys, rates.tolist(), round_s
        self.slots = schedule.slots(keys).astype(np.int8)
        self._members = [own[self.slots[own] == slot] for slot in range(SLOTS)]
        self.was_asked = np.zeros(len(keys), bool)  # whether its last wake was at an instant of its own
        self.patterns, self.tick_patterns = Patterns(len(keys)), Patterns(len(keys))
        self._asked_s = np.full(len(keys), np.inf)
        self._due_s = np.full(len(keys), np.inf)  # as it asked, before anything roused it
        self._last_s = np.full(len(keys), np.nan)  # unless that was in its slot, and it gave no `Sleep`
        self._sleeps: dict[int, tuple[float, float, Sleep]] = {}  # with the true time and the timer of its wake

    def take(self, step: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The stakes that are due in this step, running or not, with the times of this wake and the one before."""
        round_s, stakes = self._round_s, self._members[step % SLOTS]
        if self._sleeps:
            stakes = stakes[np.isinf(self._asked_s[stakes]) & ~(self._last_s[stakes] >= step // SLOTS * round_s)]
        t_s = last_s = np.empty(0)
        if len(stakes):
            t_s, last_s = schedule.wake_times_s(self._keys[stakes], np.array([[step], [step - SLOTS]]), round_s)
        if not self._sleeps:
            return stakes, t_s, last_s
        last_s = np.where(np.isnan(self._last_s[stakes]), last_s, self._last_s[stakes])
        start_s, end_s = schedule.step_start_s(step, round_s), schedule.step_start_s(step + 1, round_s)
        timed = np.flatnonzero(self._asked_s < end_s)
        asked_s = self._asked_s[timed]
        asked_s = np.where(asked_s < start_s, start_s + asked_s % (end_s - start_s), asked_s)  # a host skips steps
        due_s = self._due_s[timed]  # a frame that is noticed late must not put a wake off
        asked_s = np.where(due_s < start_s, asked_s, np.minimum(asked_s, due_s))
        found = np.append(stakes, timed), np.append(t_s, asked_s), np.append(last_s, self._last_s[timed])
        self._last_s[stakes], self._last_s[timed], self._asked_s[timed] = np.nan, asked_s, np.inf
        self.was_asked[stakes], self.was_asked[timed], self.patterns.are_set[timed] = False, True, False
        self.tick_patterns.are_set[timed] = False
        return found

    def ask(self, stake: int, t_s: float, timer_s: float, sleep: Sleep) -> float:
        """Takes what a stake said at a wake. Returns the true time by which it will wake again."""
        self._sleeps[stake], self._last_s[stake] = (t_s, timer_s, sleep), t_s
        self.patterns.set(stake, sleep.wake_on)
        self.tick_patterns.set(stake, sleep.tick_on)
        latest_s = t_s + dozing.longest_sleep_s(self._round_s) - _ROUNDING_S
        due_s = min(self._true_s(stake, dozing.due_s(sleep, timer_s, self._round_s), t_s), latest_s)
        self._asked_s[stake] = self._due_s[stake] = due_s
        return min(math.ceil(due_s), latest_s) if due_s > t_s + 2 * self._round_s else due_s  # whole seconds pack well

    def hasten(self, stake: int, booted_s: float) -> None:
        """Has a stake that was just planted wake within a slot's time, so that its sprint can begin."""
        slot_s = self._round_s / SLOTS
        self.ask(stake, booted_s - slot_s, -slot_s, Sleep(slot_s * uniform(self._keys[[stake]], Of.WAKE).item()))

    def rouse(self, stake: int, at_s: float, is_urgent: bool = False) -> None:
        if self._asked_s[stake] < math.inf:
            t_s, timer_s, sleep = self._sleeps[stake]
            at_s = max(at_s, t_s)
            roused_s = dozing.roused_s(sleep, timer_s + (at_s - t_s) * self._rates[stake], self._round_s, is_urgent)
            self._asked_s[stake] = min(self._asked_s[stake], self._true_s(stake, roused_s, at_s))

    def miss(self, stakes: np.ndarray, t_s: np.ndarray) -> None:
        """These wakes were not run. One whose own instant could pass before its next slot still wakes then."""
        due_s = self._due_s[stakes]
        is_near = (t_s < due_s) & (due_s < t_s + self._round_s * (1 + 1 / SLOTS))
        self._asked_s[stakes[is_near]], self._last_s[stakes[is_near]] = due_s[is_near], t_s[is_near]

    def forget(self, stake: int) -> None:
        """Its computer has stopped or restarted."""
        self._due_s[stake] = np.inf
        if self._asked_s[stake] < math.inf:
            self._asked_s[stake], self._last_s[stake], self.patterns.are_set[stake] = np.inf, np.nan, False
            self.tick_patterns.are_set[stake] = False

    def _true_s(self, stake: int, by_timer_s: float, cause_s: float) -> float:
        t_s, timer_s, _ = self._sleeps[stake]
        return max(t_s + (by_timer_s - timer_s) / self._rates[stake], cause_s + self._round_s / SLOTS) + _ROUNDING_S
