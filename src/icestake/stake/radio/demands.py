"""How a part of a stake asks for bytes, air or a wake. It posts a demand, which stands until it posts another.

No part chooses a wake, and none looks at another's state to learn what it may spend. A part with no work has no demand,
and costs nothing.
"""

import math
from enum import IntEnum
from typing import NamedTuple

from icestake.stake.ports import Pattern


class Action(IntEnum):
    WAKE = 0  # to look at what the radio holds
    LISTEN = 1  # with the radio on throughout, even on a battery
    SEND = 2
    RANGE = 3
    THINK = 4  # to work on the belief


class Priority(IntEnum):
    """From the highest."""

    SURVEY = 0
    ALARM = 1
    MAP = 2


class Demand(NamedTuple):
    action: Action
    priority: Priority
    earliest_s: float = math.inf  # by the survey's time. Any wake from then on serves it ...
    deadline_s: float = math.inf  # ... and the stake wakes for it in the first round from then on
    wake_on: tuple[Pattern, ...] = ()  # or sooner, for a frame that fits one of these


class Agenda:
    """The demands that stand, by name."""

    def __init__(self) -> None:
        self.demands: dict[str, Demand] = {}

    def post(self, name: str, demand: Demand | None) -> None:
        """It takes the place of the last of that name. None withdraws that."""
        if demand is None:
            self.demands.pop(name, None)
        else:
            self.demands[name] = demand

    def post_due(self, name: str, action: Action, due_s: float) -> None:
        """For work of the survey's that can be done neither sooner nor later. Infinity withdraws it."""
        self.post(name, Demand(action, Priority.SURVEY, due_s, due_s) if due_s < math.inf else None)
