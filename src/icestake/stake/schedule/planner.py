"""The one part that chooses a stake's wakes, and how much of the stake runs in each. It goes by the agenda's demands.

Without a battery or collisions, a wake may fall anywhere in its round. With either, the timetable gives the instant.
A wake that is only for a meeting, an appointment or urgent news is brief: the survey sleeps through it.
"""

import math
import struct
from collections.abc import Sequence
from enum import IntEnum

from icestake.stake.core.dice import Dice
from icestake.stake.model import Model
from icestake.stake.ports import MOST_WINDOWS, NOTICE_ROUNDS, Frame, Pattern, Sleep, StakeConfig, Window, address
from icestake.stake.radio.demands import PUNCTUAL_S, Action, Agenda, Priority
from icestake.stake.radio.ticks import SHORT_BYTES
from icestake.stake.schedule.sprint import Sprint
from icestake.stake.schedule.stride import DEAF_ROUNDS, Stride
from icestake.stake.schedule.timetable import Surroundings, Timetable, has_windows, takes_turns

SLOT_ROUNDS = 2.25  # a wake that is left to the engine is over, and a meeting can follow, within so many


class Effort(IntEnum):
    """How much of the survey's work a wake does. The map and the uplink run in any wake."""

    NONE = 0
    ERRAND = 1  # it ranges and sends
    THOUGHT = 2  # it also works on its belief


_EFFORTS = {Action.SEND: Effort.ERRAND, Action.RANGE: Effort.ERRAND, Action.THINK: Effort.THOUGHT}


class Planner:
    """In each wake: `is_brief`; `begin`; `attend` unless it is brief; and at its end `sleep`."""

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
        self._now_s, self._began_s = now_s, 0.0  # of the last full wake, from which a sleep's rounds count
        self._dice = Dice(struct.pack("<dQ", now_s, address(config.id)))
        self._plan: Sleep | None = None  # of the survey alone
        self._meeting_s = math.inf  # by the timer
        self.tick_on: tuple[Pattern, ...] = ()  # the urgent frames
        self.has_services = True  # they run in this wake, which is more than an appointment
        self.peer = -1  # to range in this brief wake
        agenda.ticks, agenda.mesh_s = self.timetable.ticks if self.timetable else None, now_s

    @property
    def is_deaf(self) -> bool:
        """Whether its computer lets so many rounds pass between wakes that most frames are missed."""
        return self._stride.rounds > DEAF_ROUNDS

    def begin_life(self) -> None:
        self.effort = Effort.THOUGHT
        self.agenda.clear()

    def is_brief(self, timer_s: float, frames: Sequence[Frame]) -> bool:
        """A meeting that would put the survey's own wake off is shared with it, if the neighbours listen then."""
        plan, timetable, notice_s = self._plan, self.timetable, NOTICE_ROUNDS * self._round_s
        if timetable and timetable.is_appointment(timer_s):
            self.has_services, self.peer = self._is_met(timer_s, frames), timetable.appointed
            return True
        self.has_services, self.peer = True, -1
        if not plan or self.sprint.is_on or not self._is_met(timer_s, frames):
            return False
        due_s = timetable.planned_s if timetable else plan.wake_s
        if timetable and not timetable.is_heard(timer_s):
            return timer_s < due_s - PUNCTUAL_S
        is_roused = timer_s >= self._began_s + self._round_s - notice_s and _fits(frames, plan.wake_on)
        return timer_s < due_s - notice_s and not is_roused

    def _is_met(self, timer_s: float, frames: Sequence[Frame]) -> bool:
        return timer_s >= self._meeting_s - PUNCTUAL_S or _fits(frames, self.tick_on)

    def begin(self, now_s: float, timer_s: float, rounds: int) -> None:
        """Begins a wake so many rounds after the last full one. A brief one counts none."""
        if rounds:
            self._round, self._began_s = self._round + rounds, timer_s
            self._stride.note(self._round, now_s)
        if self.timetable:
            self.timetable.begin(timer_s, rounds)
        self.tell_time(now_s, timer_s)

    def tell_time(self, now_s: float, timer_s: float) -> None:
        self.agenda.mesh_s = timer_s + self.timetable.time.offset_s if self.timetable else now_s

    def rouse(self, effort: Effort) -> None:
        """This wake, or the next if it is over, needs at least so much."""
        self.effort = max(self.effort, effort)

    def attend(self, now_s: float) -> None:
        """Takes up the survey's demands whose time has come."""
        self._now_s = now_s
        self.tell_time(now_s, self._began_s)
        for each in self.agenda.demands.values():
            if now_s >= each.earliest_s and each.priority is Priority.SURVEY:
                self.rouse(_EFFORTS.get(each.action, Effort.NONE))
        if self.timetable and self.timetable.must_speak:
            self.rouse(Effort.ERRAND)

    def sleep(self, timer_s: float, has_spoken: bool, around: Surroundings, held: Sequence[Frame]) -> Sleep | None:
        """Until the first deadline or meeting. Frames that are `held` arrived before a brief wake, and are unread."""
        agenda, timetable, notice_s = self.agenda, self.timetable, NOTICE_ROUNDS * self._round_s
        for name in filter(agenda.is_due, list(agenda.meetings)):
            agenda.meet(name, agenda.meetings[name]._replace(at_s=math.inf))
        lead_s = timetable.time.offset_s if timetable else agenda.mesh_s - timer_s
        self._meeting_s = min([each.at_s for each in agenda.meetings.values()], default=math.inf) - lead_s
        self._plan = plan = self._surveys_sleep(timer_s, has_spoken, around, held)
        if not plan or self.sprint.is_on:
            return plan
        is_movable = not self.is_on_battery and self._meeting_s < plan.wake_s + notice_s
        wake_s = self._meeting_s if is_movable else min(plan.wake_s, self._meeting_s)
        listen, tick_s, period_s = plan.listen, plan.tick_s, plan.period_s
        if ticks := agenda.ticks:
            tick_s, period_s = ticks.next_s(agenda.mesh_s, SHORT_BYTES, self._dice.roll()) - lead_s, ticks.period_s
        for each in agenda.meetings.values() if self.is_on_battery else ():
            listen = _with(listen, each.listen, lead_s)
        return Sleep(wake_s, listen, plan.answer, plan.wake_on, plan.rouse_s, self.tick_on, tick_s, period_s)

    def _surveys_sleep(
        self, timer_s: float, has_spoken: bool, around: Surroundings, held: Sequence[Frame]
    ) -> Sleep | None:
        if quick := self.sprint.sleep(timer_s):
            self.rounds = 1
            return quick
        timetable, demands, round_s = self.timetable, self.agenda.demands.values(), self._round_s
        due_s = min([timetable.due_s if timetable else math.inf, *[each.deadline_s for each in demands]])
        # A deaf stake could not tell the rounds that it slept through from those that it missed.
        rounds = math.ceil(max((due_s - self._now_s) / round_s, 1)) if self.may_sleep and not self.is_deaf else 1
        wake_on = tuple([pattern for each in demands for pattern in each.wake_on]) if rounds > 1 else ()
        if _fits(held, wake_on):
            rounds = 1
        rounds = max(rounds, min(self.rounds, math.ceil((timer_s - self._began_s) / round_s)))
        if timetable:
            self.rounds = min(rounds, timetable.most_rounds)
            return timetable.sleep(self.rounds, has_spoken, around, self._meeting_s)._replace(wake_on=wake_on)
        self.rounds = rounds
        if rounds == 1 and timer_s == self._began_s and self._meeting_s > timer_s + SLOT_ROUNDS * round_s:
            return None
        return Sleep(self._began_s + rounds * round_s, None, None, wake_on, self._began_s + round_s)


def _fits(frames: Sequence[Frame], patterns: Sequence[Pattern]) -> bool:
    """Most frames are of another kind than any pattern's, which their first byte shows."""
    if not (frames and patterns):
        return False
    kinds = {(0, 0) if each.offset or not each.mask else (each.mask[0], each.value[0]) for each in patterns}
    alike = [payload for mask, value in kinds for _, payload in frames if not payload or payload[0] & mask == value]
    return any(pattern.fits(payload) for payload in alike for pattern in patterns)


def _with(windows: tuple[Window, ...] | None, more: Sequence[Window], lead_s: float) -> tuple[Window, ...] | None:
    """`more` are by a time that is so far ahead. A radio that cannot hold them all stays on."""
    if windows is None or len(windows) + len(more) > MOST_WINDOWS:
        return None
    return *windows, *[each._replace(start_s=each.start_s - lead_s) for each in more]
