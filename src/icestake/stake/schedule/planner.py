"""The one part that chooses a stake's wakes, and how much of the stake runs in each. It goes by the agenda's demands.

Without a battery or collisions, a wake may fall anywhere in its round. With either, the timetable gives the instant.
"""

import math
from collections.abc import Sequence
from enum import IntEnum

from icestake.stake.model import Model
from icestake.stake.ports import Frame, Sleep, StakeConfig, address
from icestake.stake.radio.demands import Action, Agenda, Priority
from icestake.stake.schedule.sprint import Sprint
from icestake.stake.schedule.stride import DEAF_ROUNDS, Stride
from icestake.stake.schedule.timetable import Surroundings, Timetable, has_windows, takes_turns


class Effort(IntEnum):
    """How much of the survey's work a wake does. The map and the uplink run in any wake."""

    NONE = 0
    ERRAND = 1  # it ranges and sends
    THOUGHT = 2  # it also works on its belief


_EFFORTS = {Action.SEND: Effort.ERRAND, Action.RANGE: Effort.ERRAND, Action.THINK: Effort.THOUGHT}


class Planner:
    """In each wake: `begin` and `attend`, and at its end `sleep`."""

    def __init__(self, config: StakeConfig, model: Model, agenda: Agenda, now_s: float) -> None:
        self.agenda, self._round_s = agenda, config.round_s
        self.may_sleep = not config.replayed and "widening" not in config.without
        is_timed = self.may_sleep and (takes_turns(model) or has_windows(model))
        self.timetable = Timetable(model, address(config.id), now_s) if is_timed else None
        self.is_on_battery = is_timed and has_windows(model)
        self.sprint = Sprint(config, now_s, self.is_on_battery, self.may_sleep)
        self.effort = Effort.THOUGHT  # of this wake, or of the next once this one is over
        self.rounds = 1  # of the last sleep
        self._stride, self._round = Stride(config.round_s), 0
        self._now_s = now_s  # of the last wake that was no appointment, from which a sleep's rounds count

    @property
    def is_deaf(self) -> bool:
        """Whether its computer lets so many rounds pass between wakes that most frames are missed."""
        return self._stride.rounds > DEAF_ROUNDS

    def begin_life(self) -> None:
        self.effort = Effort.THOUGHT
        self.agenda.clear()

    def begin(self, now_s: float, timer_s: float, rounds: int) -> None:
        """Begins a wake that is no appointment, so many rounds after the last."""
        self._round += rounds
        self._stride.note(self._round, now_s)
        if self.timetable:
            self.timetable.begin(timer_s, rounds)

    def rouse(self, effort: Effort) -> None:
        """This wake, or the next if it is over, needs at least so much."""
        self.effort = max(self.effort, effort)

    def attend(self, now_s: float) -> None:
        """Takes up the survey's demands whose time has come."""
        self._now_s = now_s
        for each in self.agenda.demands.values():
            if now_s >= each.earliest_s and each.priority is Priority.SURVEY:
                self.rouse(_EFFORTS.get(each.action, Effort.NONE))
        if self.timetable and self.timetable.must_speak:
            self.rouse(Effort.ERRAND)

    def must_listen(self, now_s: float) -> bool:
        return any(each.action is Action.LISTEN and now_s >= each.earliest_s for each in self.agenda.demands.values())

    def sleep(self, timer_s: float, has_spoken: bool, around: Surroundings, held: Sequence[Frame]) -> Sleep | None:
        """Until the first deadline. Frames that are `held` arrived before an appointment, and are still unread."""
        if quick := self.sprint.sleep(timer_s):
            self.rounds = 1
            return quick
        timetable, demands = self.timetable, self.agenda.demands.values()
        due_s = min([timetable.due_s if timetable else math.inf, *[each.deadline_s for each in demands]])
        # A deaf stake could not tell the rounds that it slept through from those that it missed.
        rounds = 1 if self.is_deaf else math.ceil(max((due_s - self._now_s) / self._round_s, 1))
        wake_on = tuple([pattern for each in demands for pattern in each.wake_on]) if rounds > 1 else ()
        if any(pattern.fits(payload) for _, payload in held for pattern in wake_on):
            rounds = 1
        if timetable:
            self.rounds = max(min(rounds, timetable.most_rounds), timetable.least_rounds)
            return timetable.sleep(self.rounds, has_spoken, around)._replace(wake_on=wake_on)
        self.rounds = rounds
        if rounds == 1:
            return None
        return Sleep(timer_s + rounds * self._round_s, None, None, wake_on, timer_s + self._round_s)
