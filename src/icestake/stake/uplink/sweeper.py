"""A stake's part in the sweeps to a gateway: one wake a period, in which it says its children's bits and its own."""

import math
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress

from icestake.stake.core.dice import Dice
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Window
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Meeting, Priority
from icestake.stake.schedule.windows import COMMON_SHARE
from icestake.stake.uplink import words
from icestake.stake.uplink.periods import sweep_of
from icestake.stake.uplink.words import Label, Word

MEETING = "sweep"
FEW_PARENTS, SHORT_BYTES = 3, 100  # with fewer, it speaks early in its hop's time, and sends a short word twice
CROWD_S = 150.0  # over which a crowd's listeners spread their bits, ahead of their backbone
MOST_HEARD, LEAST_BYTES, DRAWS = 512, 24, 4
SAVING = 3  # it saves up for its word in the middle third of a period
GROWTH = 1.5  # it keeps bytes for a word so much longer than the last


class Sweeper:
    """In each wake: `sift`; `speak` or `gather` if it `is_due`; and `plan`."""

    def __init__(self, number: int, model: Model, budget: Budget, seed: int, meet: Callable[[int, int], None]) -> None:
        """`meet` takes the number and the distance of each neighbour that is heard."""
        radio, self._sweep = model.sheet.radio, sweep_of(model.round_s)
        self._own, self._budget, self._seed, self._meet = number, budget, seed, meet
        self._dice = Dice(struct.pack("<II", number, seed))
        self._overhead_bytes, self._round_s = radio.frame_overhead_bytes, model.round_s
        self._most_bytes = max(min(radio.max_frame_bytes, int(budget.depth) // 3) - self._overhead_bytes, LEAST_BYTES)
        self._trip_s = NOTICE_ROUNDS * model.round_s + radio.delay_s + radio.jitter_s
        self._heard: set[tuple[int, bytes]] = set()  # a sweep's number, and a word's body
        self._distance: int | None = None  # for which the turn is planned
        self._number, self._turn_s = 0, math.inf  # of the next sweep
        self._from_s = self._until_s = math.inf  # it listens for its children's words, and its parents' answers
        self._after = Window(0.0, 0.0)  # the last turn
        self._spoken = -1  # the last sweep's number
        self._is_thin = self._is_listener = False
        self._size_bytes = SHORT_BYTES // 2  # of its last words

    @property
    def is_due(self) -> bool:
        return self._budget.agenda.is_due(MEETING)

    @property
    def left_s(self) -> float:
        """Until this sweep reaches the gateway. Below 0 if the stake is late, as after a pause."""
        return self._sweep.turn_s(0, self._number) - self._budget.agenda.mesh_s

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the words of the next sweep, and returns all but words."""
        own = [payload for _, payload in frames if payload[:1] == words.MARK]
        coming, last = (words.seed_of(self._seed, each) for each in (self._number, self._spoken)) if own else (0, 0)
        for frame in own:
            if (word := words.opened(frame, coming)) and len(self._heard) < MOST_HEARD and not self._is_listener:
                self._heard.add((self._number, word[2]))
            if word := word or words.opened(frame, last):
                self._meet(*word[:2])
        return [frame for frame in frames if frame[1][:1] != words.MARK] if own else frames

    def gather(self, own: Label | None) -> Word:
        """The word of this sweep, which it ends here."""
        word, heard, self._heard = {own: 1 << self._own} if own else {}, self._heard, set()
        for number, body in heard:
            with suppress(ValueError):
                words.merge(word, words.read(body) if number == self._number else {})
        self._after = Window(self._turn_s, 0.0)
        self._spoken, self._distance = self._number, None
        return word

    def speak(self, own: Label | None, distance: int) -> list[bytes]:
        """The frames to send, which are paid for. If not all can be, others are left out each time."""
        budget, overhead_bytes = self._budget, self._overhead_bytes
        told = self.gather(own), self._own, distance, words.seed_of(self._seed, self._number)
        frames = words.frames(*told, self._most_bytes)
        size_bytes = sum(overhead_bytes + len(each) for each in frames)
        copies = 1 + (self._is_thin and size_bytes <= SHORT_BYTES * (1 + (distance == 1)))
        self._size_bytes = max(copies * size_bytes, (self._size_bytes + size_bytes) // 2)
        budget.agenda.post_bytes(Priority.ALARM, copies * size_bytes)  # a share reserves only what is demanded
        if (paid_bytes := budget.limit(Priority.ALARM)) < size_bytes:
            frames = words.frames(*told, min(max(paid_bytes - overhead_bytes, LEAST_BYTES), self._most_bytes))
        if frames and not any(each.is_alarmed for each in told[0]):
            first = int(self._dice.roll() * len(frames))
            frames = frames[first:] + frames[:first]
        return [each for each in copies * frames if self._pay(overhead_bytes + len(each))]

    def listen_after(self) -> None:
        """Keeps the radio on from the turn that it has just had until its parents have had theirs."""
        self._after = Window(self._turn_s, self._until_s - self._turn_s)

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
        saved = min(max(SAVING * (1 - (self._turn_s - agenda.mesh_s) / sweep.period_s) - 1, 0.0), 1.0) * (distance > 0)
        size_bytes = max(saved * GROWTH * self._size_bytes, self._overhead_bytes + LEAST_BYTES)  # or a flare's
        agenda.post_bytes(Priority.ALARM, int(min(size_bytes, self._budget.depth / 2)))

    def _draw_turn(self, distance: int, is_crowded: bool) -> None:
        """A stake with many parents speaks late, and so carries the bits of those beside it that have few."""
        sweep, agenda = self._sweep, self._budget.agenda
        span_s = sweep.lead_s(distance) - sweep.lead_s(distance - 1) if distance else 0.0
        free_s = max(span_s - self._trip_s, span_s / 2)
        for _ in range(DRAWS if agenda.ticks else 1):  # for an instant outside the common window, where frames collide
            late_s = -CROWD_S * self._dice.roll() - self._trip_s if self._is_listener else free_s * self._dice.roll()
            late_s += 0.0 if self._is_thin or is_crowded else 0.7 * (span_s - free_s)
            self._number, start_s = sweep.turn(distance, agenda.mesh_s - late_s)
            if (start_s + late_s + 1) % self._round_s > COMMON_SHARE * self._round_s + 2:
                break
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
