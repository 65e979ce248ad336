"""A stake's part in the sweeps to a gateway: one wake a period, in which it says its children's bits and its own."""

import math
import struct
from collections.abc import Sequence

from icestake.stake.core.dice import Dice
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Window
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Meeting, Priority
from icestake.stake.uplink import words
from icestake.stake.uplink.periods import sweep_of
from icestake.stake.uplink.words import Label, Word

MEETING = "sweep"
FEW_PARENTS, SHORT_BYTES = 3, 100  # with fewer, it speaks early in its hop's time, and sends a short word twice
CROWD_S = 150.0  # over which a crowd's listeners spread their bits, ahead of their backbone
MOST_HEARD = 512


class Sweeper:
    """In each wake: `sift`; `speak` or `gather` if it `is_due`; and `plan`."""

    def __init__(self, number: int, model: Model, budget: Budget, seed: int) -> None:
        radio, self._sweep = model.sheet.radio, sweep_of(model.round_s)
        self._bit, self._budget, self._seed, self._dice = (
            1 << number,
            budget,
            seed,
            Dice(struct.pack("<II", number, seed)),
        )
        self._overhead_bytes = radio.frame_overhead_bytes
        self._most_bytes = max(min(radio.max_frame_bytes, int(budget.depth) // 3) - self._overhead_bytes, 20)
        self._trip_s = NOTICE_ROUNDS * model.round_s + radio.delay_s + radio.jitter_s
        self._heard: list[bytes] = []
        self._distance: int | None = None  # for which the turn is planned
        self._number, self._turn_s = 0, math.inf  # of the next sweep
        self._from_s = self._until_s = math.inf  # it listens for its children's words, and its parents' answers
        self._after = Window(0.0, 0.0)  # the last turn
        self._spoken = -1  # the last sweep's number
        self._is_thin = self._is_listener = False
        self._size_bytes = self._overhead_bytes + 2 * words.FRAMING_BYTES  # of its last word

    @property
    def is_due(self) -> bool:
        return self._budget.agenda.is_due(MEETING)

    @property
    def left_s(self) -> float:
        """Until this sweep reaches the gateway."""
        return max(self._sweep.turn_s(0, self._number) - self._budget.agenda.mesh_s, 0.0)

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the words, and returns the rest."""
        own = [payload for _, payload in frames if payload[:1] == words.MARK]
        self._heard = (self._heard + own)[-MOST_HEARD:] if own else self._heard
        return [frame for frame in frames if frame[1][:1] != words.MARK] if own else frames

    def gather(self, own: Label | None) -> Word:
        """The word of this sweep, which it ends here."""
        word, heard, self._heard = {own: self._bit} if own else {}, self._heard, []
        for frame in () if self._is_listener else heard:
            words.merge(word, words.read_frame(frame, self._seed, self._number))
        self._after = Window(self._turn_s, self._until_s - self._turn_s)
        self._spoken, self._distance = self._number, None
        return word

    def speak(self, own: Label | None) -> list[bytes]:
        """The frames to send, which are paid for. If not all can be, others are left out each time."""
        frames, budget = words.frames(self.gather(own), self._seed, self._number, self._most_bytes), self._budget
        first = 1 + int(self._dice.roll() * len(frames))
        frames = frames[:1] + frames[first:] + frames[1:first]
        self._size_bytes = sum(self._overhead_bytes + len(each) for each in frames)
        if self._is_thin and self._size_bytes <= SHORT_BYTES:
            frames, self._size_bytes = 2 * frames, 2 * self._size_bytes
        budget.agenda.post_bytes(Priority.ALARM, 0)
        return [each for each in frames if self._pay(self._overhead_bytes + len(each))]

    def plan(self, distance: int | None, parents: int, is_listener: bool, is_crowded: bool) -> None:
        """Posts the next turn, the listening before it, and its bytes."""
        agenda, sweep = self._budget.agenda, self._sweep
        if distance is None:
            agenda.meet(MEETING, None)
            agenda.post_bytes(Priority.ALARM, 0)
            self._distance, self._spoken = None, -1
            return
        if distance != self._distance or not 0 < self._turn_s - agenda.mesh_s < 2 * sweep.period_s:
            self._distance, self._is_listener = distance, is_listener and distance > 0
            self._is_thin = parents < FEW_PARENTS and not is_crowded
            self._draw_turn(distance, is_crowded)
        listen = self._after, Window(self._from_s, self._turn_s - self._from_s)
        agenda.meet(MEETING, Meeting(self._turn_s, listen))
        agenda.post_bytes(Priority.ALARM, min(self._size_bytes, int(self._budget.depth) // 2) if distance else 0)

    def _draw_turn(self, distance: int, is_crowded: bool) -> None:
        """A stake with many parents speaks late, and so carries the bits of those beside it that have few."""
        sweep, lot = self._sweep, self._dice.roll()
        span_s = sweep.lead_s(distance) - sweep.lead_s(distance - 1) if distance else 0.0
        free_s = max(span_s - self._trip_s, span_s / 2)
        late_s = -lot * CROWD_S - self._trip_s if self._is_listener else lot * free_s
        late_s += 0.0 if self._is_thin or is_crowded else 0.7 * (span_s - free_s)
        self._number, start_s = sweep.turn(distance, self._budget.agenda.mesh_s - late_s)
        if self._number == self._spoken:
            self._number, start_s = self._number + 1, start_s + sweep.period_s
        self._turn_s = start_s + late_s
        self._from_s = sweep.turn_s(distance + 1, self._number) - (CROWD_S + self._trip_s) * is_crowded - 1.0
        self._from_s = self._turn_s if self._is_listener else self._from_s
        self._until_s = max(sweep.turn_s(max(distance - 2, 0), self._number) + 2.0, self._turn_s)

    def _pay(self, size_bytes: int) -> bool:
        if has_room := size_bytes <= self._budget.limit(Priority.ALARM):
            self._budget.spend(size_bytes, Priority.ALARM)
        return has_room
