"""At which instant of a round a stake wakes, which is when it ranges and sends, and what it says of that on air.

On mains it wakes in its turn. On a battery it does so only while it is busy, and otherwise in the common window.
"""

import math
import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from icestake.stake.core.dice import Dice
from icestake.stake.model import Model
from icestake.stake.ports import Sleep
from icestake.stake.radio import wire
from icestake.stake.radio.budget import RUSH_S
from icestake.stake.radio.neighbours import tag_of
from icestake.stake.schedule.mesh_time import CYCLE_ROUNDS, MeshTime, Sample, guard_s
from icestake.stake.schedule.turns import FEWEST_TURNS, PARTS, part_of, turns_in_part, turns_of
from icestake.stake.schedule.windows import ALONE_ROUNDS, READY_ROUNDS, Windows, common_window_s

YOUNG_WAKES, TELLING_WAKES = 4, 8  # on mains, it tells its time at first, and then in one of so many that it sends in
FIRST_ROUNDS = 15  # of a survey: every radio is on throughout, unasked
TELLINGS, RETELL_ROUNDS = 2, 3  # of news for radios that sleep: so often at once, and then once in so many rounds
HEEDED_ROUNDS = 1.5  # a neighbour has woken, and acted on a frame, this long after it
MOST_RIVALS, RIVAL_ROUNDS = 16, 20  # in its part of the round, it keeps clear of so many, heard so lately

# The sender listens throughout; it sends outside the common window; it will range at any time.
LISTENS, ROAMS, RANGES = 1, 2, 4
_TIME = wire.Fields(16, 21, 3)  # phase, founding, and those flags
_SIZE = wire.SECTION_BYTES + _TIME.size


class Needs(NamedTuple):
    is_busy: bool  # it sends in most rounds
    is_listener: bool  # in a crowd, which has too few turns for all
    has_many_to_range: bool


class Surroundings(Protocol):
    def to_range(self, rounds: int) -> Sequence[int]:
        """The stakes that a wake so many rounds from now would range, most pressing first."""

    def tags_near(self) -> Iterable[int]:
        """Of the peers, and of theirs."""


def takes_turns(model: Model) -> bool:
    return model.sheet.radio.collisions and turns_in_part(model, guard_s(model), False) >= FEWEST_TURNS


def has_windows(model: Model) -> bool:
    """Whether the stake has a battery, and rounds that are long enough for its radio to sleep in."""
    return model.sheet.power is not None and common_window_s(model, guard_s(model)) < model.round_s / 2


class Timetable:
    """In each wake: `begin` and `hear`; `is_ready` for the ranging; `review`; `section` for a frame; and `sleep`."""

    def __init__(self, model: Model, own_address: int, survey_s: float) -> None:
        radio, power = model.sheet.radio, model.sheet.power
        self._round_s, self._guard_s, self._byte_s = model.round_s, guard_s(model), 8 / radio.bandwidth_bps
        self._trip_s = radio.delay_s + radio.jitter_s / 2
        self._dice = Dice(struct.pack("<Qd", own_address, survey_s))
        self._tag = tag_of(own_address)
        self.time = MeshTime(model, own_address, survey_s)
        self._turns = [max(turns_in_part(model, self._guard_s, is_rush), 1) for is_rush in (False, True)]
        self._rivals: dict[int, int] = {}  # by tag: the round in which each was heard
        self._windows = Windows(model, power, own_address, self._guard_s) if power and has_windows(model) else None
        self._timer_s, self._survey_s, self._round = 0.0, survey_s, 0
        self._needs, self._flags = Needs(True, False, False), 0
        self._spoken, self._to_tell = 0, YOUNG_WAKES
        self.size = 0  # of the section that is due in this wake
        self._sleeper_s = self._listener_s = -math.inf  # when a stake was last heard that keeps to the window, or not
        self._tellings = 0  # that are left
        self._ready_from_s, self._ready_until_s = math.inf, -math.inf  # when the neighbours answer at any instant
        self._visits, self._visited_s = 0, 0.0  # wakes that are left in the window of another time, and its lead

    @property
    def must_speak(self) -> bool:
        """Whether this wake's section is worth a frame, and must wake those who hear it."""
        return bool(self._visits or self._flags & RANGES or (self._flags & ROAMS and self._tellings))

    @property
    def is_alone(self) -> bool:
        return self._timer_s - max(self.time.heard_s, 0.0) > ALONE_ROUNDS * self._round_s

    def begin(self, timer_s: float, rounds: int) -> None:
        self._timer_s, self._round = timer_s, self._round + rounds
        if self._windows:
            self._windows.count(timer_s)

    def hear(self, survey_s: float, messages: Sequence[wire.Message], are_timed: bool) -> None:
        """Arrivals `are_timed` unless the clock or the survey's time has shifted since the last wake."""
        self._survey_s = survey_s
        samples, lag_s = [], survey_s - self._timer_s + self._trip_s
        for message in messages:
            if len(body := message.timetable) >= _TIME.size:
                phase, founding, flags = _TIME.unpack(body)
                samples.append(Sample(message.t_s - lag_s, phase, founding, not flags & LISTENS))
                self._heed(flags, min(message.t_s - lag_s, self._timer_s) if are_timed else self._timer_s)
            tag = tag_of(message.sender)
            if part_of(tag) == part_of(self._tag) and (len(self._rivals) < MOST_RIVALS or tag in self._rivals):
                self._rivals[tag] = self._round
        other_s = self.time.hear(self._timer_s, self._survey_s, samples if are_timed else ())
        if other_s is not None and self._windows:
            self._visits, self._visited_s = TELLINGS + 2, other_s
            self._windows.keep_open(self._timer_s)

    def is_ready(self, address: int) -> bool:
        """Whether that stake's radio should answer ranging now."""
        if not self._windows or self._is_early or self._ready_from_s <= self._timer_s < self._ready_until_s:
            return True
        late_s = self._timer_s + self.time.offset_s - self._windows.appointment_s(address)
        return abs(math.remainder(late_s, CYCLE_ROUNDS * self._round_s)) < self._guard_s / 2

    def review(self, needs: Needs) -> None:
        """Call it before the stake speaks."""
        if windows := self._windows:
            needs = needs._replace(is_busy=needs.is_busy and not (windows.is_frugal or self.is_alone))
            self._ask(windows, needs)
        is_due = (self._to_tell > 0 or self._spoken >= TELLING_WAKES) and not needs.is_listener
        self._needs, self.size = needs, _SIZE if windows or is_due else 0

    def air_bytes(self) -> float:
        """How much can be sent in this wake before the neighbours stop listening."""
        if not self._windows or self._needs.is_busy or not self._is_in_window:
            return math.inf
        return (self._windows.common_s - self._guard_s / 2 - self._phase_s) / self._byte_s

    def section(self, sent_bytes: int) -> bytes:
        """For a frame at whose end the radio will have sent so much in this wake."""
        phase = self.time.phase(self._timer_s + sent_bytes * self._byte_s)
        body = _TIME.pack(phase, self.time.founding, self._flags)
        if self._flags & ROAMS and self.time.is_shared and (self._is_in_window or not self._has_sleepers):
            self._note_told()
        self.size, self._spoken, self._to_tell = 0, 0, self._to_tell - 1
        return wire.section(wire.TIMETABLE, body)

    def sleep(self, rounds: int, has_spoken: bool, around: Surroundings) -> Sleep:
        """Until about so many rounds from now."""
        self._spoken += has_spoken
        timer_s, offset_s, round_s = self._timer_s, self.time.offset_s, self._round_s
        from_s = timer_s + offset_s + (rounds - 0.5) * round_s
        wake_s = from_s + (self._next_phase_s(from_s, rounds, around) - from_s) % round_s - offset_s
        sleep = Sleep(wake_s, rouse_s=wake_s - (rounds - 1) * round_s)
        if not (windows := self._windows):
            return sleep
        terms = timer_s, offset_s, self.is_alone
        return sleep._replace(listen=windows.listening(*terms), answer=windows.answering(*terms))

    @property
    def _phase_s(self) -> float:
        return (self._timer_s + self.time.offset_s) % self._round_s

    @property
    def _is_in_window(self) -> bool:
        return self._windows is not None and self._phase_s < self._windows.common_s

    @property
    def _is_early(self) -> bool:
        return max(abs(self._survey_s), self._timer_s) < FIRST_ROUNDS * self._round_s

    @property
    def _has_sleepers(self) -> bool:
        """Whether some neighbours may be listening only in the common window."""
        since_s = self._timer_s - RETELL_ROUNDS * self._round_s
        return not self._is_early and (self._sleeper_s > since_s - 8 * self._round_s or self._listener_s < since_s)

    def _heed(self, flags: int, sent_s: float) -> None:
        if not self._windows:
            return
        if flags & LISTENS:
            self._listener_s = sent_s
        else:
            self._sleeper_s = sent_s
        if flags & ROAMS:
            self._windows.keep_open(sent_s)
        if flags & RANGES:
            self._windows.keep_ready(sent_s)

    def _ask(self, windows: Windows, needs: Needs) -> None:
        flags = needs.is_busy * (ROAMS | RANGES * (needs.has_many_to_range and not self._is_early))
        if flags & ~self._flags:
            self._tellings = TELLINGS
        if needs.is_busy:
            windows.keep_open(self._timer_s)
        if self._is_early or flags & RANGES:
            windows.keep_ready(self._timer_s)
        self._flags = flags | LISTENS * (self._timer_s < windows.open_until_s and not windows.is_frugal)

    def _note_told(self) -> None:
        self._tellings = max(self._tellings - 1, 0)
        if self._flags & RANGES:
            if self._timer_s >= self._ready_until_s:
                self._ready_from_s = self._timer_s + HEEDED_ROUNDS * self._round_s
            self._ready_until_s = self._timer_s + (READY_ROUNDS - 0.5) * self._round_s

    def _next_phase_s(self, from_s: float, rounds: int, around: Surroundings) -> float:
        """For a wake in the round from that time of the mesh's."""
        needs, round_s, lot = self._needs, self._round_s, self._dice.roll()
        if windows := self._windows:
            self._visits = max(self._visits - 1, 0)
            if self._visits:
                return windows.start_s(lot) - self._visited_s
            for address in () if self._flags & RANGES or self._is_early else around.to_range(rounds):
                if ((appointment_s := windows.appointment_s(address)) - from_s) % (CYCLE_ROUNDS * round_s) < round_s:
                    return appointment_s
            if not needs.is_busy or (self._has_sleepers and (self._tellings or self._round % RETELL_ROUNDS == 0)):
                return windows.start_s(lot) if self.time.is_shared or not needs.is_busy else lot * round_s
        turns, part = self._turns[self._survey_s < RUSH_S], part_of(self._tag)
        free: Sequence[int] = range(turns)
        if needs.is_busy:
            holders = turns_of(self._contenders(around), math.ceil(from_s / round_s - (part + 0.5) / PARTS), turns)
            own = [turn for turn, tag in holders.items() if tag == self._tag]
            free = own or [turn for turn in free if turn not in holders] or free
        which, half = divmod(int(2 * lot * len(free)), 2)  # a listener's frames are short, so two fit in a turn
        return (part + (free[which] + half * needs.is_listener / 2) / turns) * round_s / PARTS

    def _contenders(self, around: Surroundings) -> set[int]:
        """A crowd's listeners are too many to keep clear of, so they share the turns that are left."""
        self._rivals = {tag: heard for tag, heard in self._rivals.items() if heard > self._round - RIVAL_ROUNDS}
        tags = {tag for tag in around.tags_near() if part_of(tag) == part_of(self._tag)}
        if self._needs.is_listener:
            return tags - {self._tag}
        return tags.union(self._rivals if len(self._rivals) < MOST_RIVALS else (), [self._tag])
