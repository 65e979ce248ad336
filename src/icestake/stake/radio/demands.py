"""How a part of a stake asks for bytes, air or a wake. It posts a demand, which stands until it posts another.

The planner chooses the wakes from these, and the budget says what each priority may spend. A part with no work has no
demand, and costs nothing.
"""

import math
from enum import IntEnum
from typing import NamedTuple

from icestake.stake.ports import Pattern, Window
from icestake.stake.radio.ticks import Ticks

PUNCTUAL_S = 0.25  # the mesh's time may be set by so much between the plan of a wake and the wake


class Action(IntEnum):
    WAKE = 0  # to look at what the radio holds
    SEND = 1
    RANGE = 2
    THINK = 3  # to work on the belief


class Priority(IntEnum):
    """From the highest. `shares` says which service pays for each."""

    RECANT = 0  # the stake's word that it is no longer usable, which may take any byte
    APPOINTMENT = 1  # exchanges with neighbours that will answer only then
    SURVEY = 2  # its frames, its other exchanges, and its answers to ranging
    RESCUE = 3  # readings are at risk
    ALARM = 4  # for the office
    ALERT = 5  # bookings, and calls to check links
    BACKLOG = 6  # frames collide, and the survey's news has waited long
    WORD = 7  # of a booking's sweep, or of open links
    SETTLING = 8  # the mesh steps in every round, and has a use for all that the bucket can keep
    REPORT = 9  # for the office
    PLACE = 10  # for its neighbours' maps
    BULK = 11  # readings for the office


class Demand(NamedTuple):
    action: Action
    priority: Priority
    earliest_s: float = math.inf  # by the survey's time. Any wake from then on serves it ...
    deadline_s: float = math.inf  # ... and the stake wakes for it in the first round from then on
    wake_on: tuple[Pattern, ...] = ()  # or sooner, for a frame that fits one of these
    size_bytes: int = 0  # that lower priorities must leave in the bucket


class Meeting(NamedTuple):
    """What a service has agreed with its neighbours, by the mesh's time. The survey may sleep through its wake."""

    at_s: float = math.inf  # the stake wakes at this very instant, unless it has woken just before
    listen: tuple[Window, ...] = ()  # on a battery, its radio also listens in these


class Agenda:
    """The demands and meetings that stand, by name."""

    def __init__(self) -> None:
        self.demands: dict[str, Demand] = {}
        self.sizes = [0 for _ in Priority]  # their sums
        self.meetings: dict[str, Meeting] = {}
        self.is_passing = False  # a team is about to drive by, which takes only minutes
        self.is_hauling = False  # urgent cargo has piled up here, as it does near a gateway
        self.mesh_s = 0.0  # the time of this wake. It is the survey's, unless stakes take turns or have windows
        self.ticks: Ticks | None = None  # None: the neighbours listen throughout

    def meet(self, name: str, meeting: Meeting | None) -> None:
        """It takes the place of the last of that name. Its windows stand until then, and its wake until it is due."""
        if meeting:
            self.meetings[name] = meeting
        else:
            self.meetings.pop(name, None)

    def is_due(self, name: str) -> bool:
        return name in self.meetings and self.meetings[name].at_s <= self.mesh_s + PUNCTUAL_S

    def post(self, name: str, demand: Demand | None) -> None:
        """It takes the place of the last of that name. None withdraws that."""
        if old := self.demands.get(name):
            self.sizes[old.priority] -= old.size_bytes
        if demand:
            self.demands[name] = demand
            self.sizes[demand.priority] += demand.size_bytes
        elif old:
            del self.demands[name]

    def clear(self) -> None:
        self.demands, self.sizes = {}, [0 for _ in Priority]

    def post_bytes(self, priority: Priority, size_bytes: int) -> None:
        """For a priority that only one part uses, and frames that wait for any wake. Zero withdraws it."""
        if size_bytes != self.sizes[priority]:
            self.post(priority.name, Demand(Action.SEND, priority, size_bytes=size_bytes) if size_bytes else None)

    def post_due(self, name: str, action: Action, due_s: float) -> None:
        """For work of the survey's that can be done neither sooner nor later. Infinity withdraws it."""
        self.post(name, Demand(action, Priority.SURVEY, due_s, due_s) if due_s < math.inf else None)
