"""Seals a stake's frames of the map, and pays for them."""

from icestake.stake.hazard_map import frames
from icestake.stake.hazard_map.frames import ALERT, PULSE, RECANT, RUMOUR, WORD, Editions
from icestake.stake.integrity.gaps import records
from icestake.stake.model import Model
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority

WORKING_SHARE = 0.25  # of the bucket, that it demands while it has words or tiles to send
STARVED_SHARE = 0.3  # a settling mesh that leaves less of the bucket has no bytes for a map
_PRIORITIES = {RECANT: Priority.RECANT} | dict.fromkeys((ALERT, RUMOUR, PULSE), Priority.ALERT)


class Sender:
    def __init__(self, budget: Budget, model: Model, survey: int, is_on: bool) -> None:
        radio = model.sheet.radio
        self.frame_cost = radio.frame_overhead_bytes + frames.FRAMING_BYTES
        self.frame_room = min(radio.max_frame_bytes, 255) - self.frame_cost
        self.budget, self._word_bytes = budget, is_on * (self.frame_cost + records.WORD.size)
        self.editions = Editions(survey, -1)
        self.has_vouched = False  # in this life
        self.worded = -9  # the last edition in which it sent a word or a recant
        self._out: list[bytes] = []
        self.follow_lease(False, 0)

    def follow_lease(self, is_leased: bool, pulse_bytes: int) -> None:
        """It always demands the bytes of one recant or alert, and near a handheld those of its pulses."""
        self.is_leased = is_leased
        self.budget.agenda.post_bytes(Priority.ALERT, self._word_bytes + pulse_bytes * is_leased)

    def demand(self, has_work: bool) -> None:
        """Only a handheld is worth a share of a settling mesh's bytes."""
        is_due = (self.is_leased or (has_work and self.is_calm)) and not self.budget.is_demanded(Priority.BACKLOG)
        self.budget.agenda.post_bytes(Priority.TILE, int(WORKING_SHARE * self.budget.depth) * is_due)

    @property
    def is_calm(self) -> bool:
        """Whether the survey leaves bytes over."""
        return not self.budget.is_demanded(Priority.SETTLING)

    @property
    def is_starved(self) -> bool:
        """Whether a young mesh takes all there is. No map could spread then, so none is begun."""
        is_short = not (self.is_calm or self.is_leased) and self.budget.available < STARVED_SHARE * self.budget.depth
        return is_short or self.budget.is_demanded(Priority.BACKLOG)

    def send(self, kind: int, edition: int, body: bytes, priority: Priority | None = None) -> bool:
        """Unless there are too few bytes. While the map is hushed, it takes back only a word of this life."""
        priority = _PRIORITIES.get(kind, Priority.WORD) if priority is None else priority
        is_hushed = kind == RECANT and self.budget.is_map_hushed and not self.has_vouched
        if fits := not is_hushed and self.frame_cost + len(body) <= self.budget.limit(priority):
            self.budget.spend(self.frame_cost + len(body), priority)
            self._out.append(self.editions.seal(kind, edition, body))
            self.worded = edition if kind in (WORD, RECANT) else self.worded
        return fits

    def take(self) -> list[bytes]:
        out, self._out = self._out, []
        return out
