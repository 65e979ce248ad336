"""Seals a stake's frames of the map, and pays for them."""

from icestake.stake.hazard_map import frames, vicinity
from icestake.stake.hazard_map.budget import MapBudget
from icestake.stake.hazard_map.frames import (
    ALERT,
    PULSE,
    RECANT,
    RUMOUR,
    WORD,
    Editions,
)
from icestake.stake.model import Model
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.shares import Service

_ALARMS = ALERT, RUMOUR, PULSE


class Sender:
    def __init__(self, budget: Budget, model: Model, survey: int, is_on: bool) -> None:
        radio = model.sheet.radio
        self.frame_cost = radio.frame_overhead_bytes + frames.FRAMING_BYTES
        self.frame_room = min(radio.max_frame_bytes, 255) - self.frame_cost
        self.budget = MapBudget(budget, is_on * (self.frame_cost + vicinity.WORD.size))
        self.editions = Editions(survey, -1)
        self.has_vouched = False  # in this life
        self.worded = -9  # the last edition in which it sent a word or a recant
        self._out: list[bytes] = []

    def send(self, kind: int, edition: int, body: bytes) -> bool:
        """Unless there are too few bytes for a frame of that kind."""
        if kind == RECANT:
            room = self.budget.recant_bytes(self.has_vouched)
        else:
            room = self.budget.alarm_bytes if kind in _ALARMS else self.budget.spare_bytes()[0]
        if fits := self.frame_cost + len(body) <= room:
            self.send_fitted(kind, edition, body)
            self.worded = edition if kind in (WORD, RECANT) else self.worded
        return fits

    def send_fitted(self, kind: int, edition: int, body: bytes, service: Service = Service.MAP) -> None:
        """A body that was cut to the bytes there are."""
        self.budget.spend(self.frame_cost + len(body), Service.SURVEY if kind == RECANT else service)
        self._out.append(self.editions.seal(kind, edition, body))

    def take(self) -> list[bytes]:
        out, self._out = self._out, []
        return out
