"""At which instant of a round a stake wakes, which is when it ranges and sends, and what it says of that on air.

On mains it wakes in its turn. On a battery it does so only while it is busy or the common window is overloaded, and
otherwise in that window. There it also wakes at a neighbour's appointment, only to range it.
"""

import math
import struct
from collections.abc import Iterable, Sequence
from typing import Protocol

from icestake.stake.core.dice import Dice
from icestake.stake.model import Model
from icestake.stake.ports import LONGEST_SLEEP_S, NOTICE_ROUNDS, Sleep
from icestake.stake.radio import wire
from icestake.stake.radio.bucket import RUSH_S
from icestake.stake.radio.neighbours import Neighbours, tag_of
from icestake.stake.schedule.mesh_time import MeshTime, Sample, guard_s
from icestake.stake.schedule.search import Search
from icestake.stake.schedule.turns import FEWEST_TURNS, PARTS, part_of, turns_in_part, turns_of
from icestake.stake.schedule.windows import ALONE_ROUNDS, OPEN_ROUNDS, PULSED_ROUNDS, Windows, common_window_s

YOUNG_WAKES, TELLING_WAKES = 4, 8  # on mains, it tells its time at first, and then in one of so many that it sends in
FIRST_ROUNDS, BUSY_ROUNDS = 12, 75  # after a boot it answers throughout; where frames collide, while it is busy
PROMISED_ROUNDS = 3  # its word of that holds for so long
TELLINGS, RETELL_ROUNDS = 2, 3  # of news for radios that sleep: so often at once, and then once in so many rounds
VISITS = 3  # to the window of neighbours that keep another time
DAWDLING, CROWD_DAWDLING = 0.4, 0.7  # the chance that a calm stake lets an appointment pass, and any in a crowd
BUSY_COMPANY = 3  # with fewer busy neighbours, a busy stake keeps to the window, and their radios sleep on
SLEEPER_ROUNDS = 11  # a neighbour that keeps to the window is heard this often
MOST_RIVALS, RIVAL_ROUNDS = 16, 20  # in its part of the round, it keeps clear of so many, heard so lately

LISTENS, ROAMS, ANSWERS = 1, 2, 4  # the sender listens throughout; sends outside the window; can be ranged at any time
TIME = wire.Fields(15, 20, 3, 2)  # phase, founding, those flags, and the spans of its appointment
_SIZE = wire.SECTION_BYTES + TIME.size


class Surroundings(Protocol):
    neighbours: Neighbours

    def to_range(self) -> Iterable[tuple[float, int]]:
        """From when, by the survey's time, it wants a range to each address. Minus infinity if a link may be cut."""

    def tags_near(self) -> Iterable[int]:
        """Of the peers, and of theirs."""

    def sought(self) -> set[int]:
        """The addresses of the neighbours that it misses."""

    @property
    def is_placed(self) -> bool: ...


def takes_turns(model: Model) -> bool:
    has_room = turns_in_part(model, guard_s(model), False) >= FEWEST_TURNS
    return model.sheet.radio.collisions and has_room and not model.replayed


def has_windows(model: Model) -> bool:
    """Whether the stake has a battery, and rounds that are long enough for its radio to sleep in."""
    has_room = common_window_s(model, guard_s(model)) < model.round_s / 2
    return model.sheet.power is not None and has_room and not model.replayed


class Timetable:
    """In each wake: `begin` and `hear`; `review`; `section` for a frame; and `sleep`."""

    def __init__(self, model: Model, own_address: int, survey_s: float) -> None:
        radio, power = model.sheet.radio, model.sheet.power
        self._round_s, self._guard_s, self._byte_s = model.round_s, guard_s(model), 8 / radio.bandwidth_bps
        self._trip_s, self._tag = radio.delay_s + radio.jitter_s / 2, tag_of(own_address)
        self._dice = Dice(struct.pack("<Qd", own_address, survey_s))
        self.time = MeshTime(model, own_address, survey_s)
        self._turns = [max(turns_in_part(model, self._guard_s, is_rush), 1) for is_rush in (False, True)]
        self._rivals: dict[int, int] = {}  # by tag: the round in which each was heard
        self._windows = Windows(model, power, own_address, self._guard_s) if power and has_windows(model) else None
        self.ticks = self._windows.ticks if self._windows else None
        self._longest_s = max(LONGEST_SLEEP_S, model.round_s)
        self.most_rounds = int(self._longest_s / model.round_s)  # for `sleep`
        self._search = Search(model.round_s)
        self._timer_s, self._round = 0.0, 0
        self._began_s, self._survey_s = 0.0, survey_s  # of the last wake that was no appointment
        self._is_busy, self._is_listener, self._flags = True, False, 0
        self._is_pressed = False
        self._busy: dict[int, int] = {}  # by address: the round in which a few busy neighbours were last heard
        self._spoken, self._to_tell = 0, YOUNG_WAKES
        self.size = 0  # of the section that is due in this wake
        self._sleeper_s = self._listener_s = -math.inf  # when a stake was last heard that keeps to the window, or not
        self._ready_s: dict[int, float] = {}  # by address: until when each answers throughout
        self._answers_until_s = FIRST_ROUNDS * model.round_s  # and this one
        self._spans: dict[int, int] = {}  # by address: of the appointments that have any
        self._collides, self._framing_bytes = radio.collisions, radio.frame_overhead_bytes + wire.FRAMING_BYTES + _SIZE
        self._tellings = 0  # that are left
        self._visits, self._visited_s = 0, 0.0  # wakes that are left in the window of another time, and its lead
        self._is_visit, self.planned_s, self._planned_rounds = False, math.inf, 0
        self._appointment_s, self.appointed = math.inf, -1  # by the timer, and with whom

    @property
    def must_speak(self) -> bool:
        """Whether this wake's section is worth a frame, and must wake those who hear it."""
        return self._is_visit or bool(self._flags & ROAMS and self._tellings)

    @property
    def is_alone(self) -> bool:
        return self._timer_s - max(self.time.heard_s, 0.0) > ALONE_ROUNDS * self._round_s

    @property
    def due_s(self) -> float:
        """By the survey's time: when the radio is to go back to its windows."""
        if not (self._windows and self._windows.stays_open(self._timer_s)):
            return math.inf
        return self._windows.open_until_s - self._began_s + self._survey_s

    def is_heard(self, timer_s: float) -> bool:
        """Whether the neighbours would hear a frame that it began then."""
        windows, phase_s = self._windows, (timer_s + self.time.offset_s) % self._round_s
        return not windows or self._is_busy or windows.start_s(0.0) <= phase_s <= windows.start_s(1.0)

    def is_appointment(self, timer_s: float) -> bool:
        """Whether a wake at this time is only for ranging: no neighbour need be listening."""
        return -self._guard_s / 2 < timer_s - self._appointment_s < NOTICE_ROUNDS * self._round_s / 2

    def begin(self, timer_s: float, rounds: int) -> None:
        self._timer_s, self._round = timer_s, self._round + rounds
        if rounds:
            self._began_s, self._planned_rounds = timer_s, 0
        if self._windows:
            self._windows.count(timer_s)

    def hear(self, survey_s: float, messages: Sequence[wire.Message], are_timed: bool) -> None:
        """Arrivals `are_timed` unless the clock or the survey's time has shifted since the last wake."""
        self._survey_s = survey_s
        if self._ready_s:
            self._ready_s = {sender: until_s for sender, until_s in self._ready_s.items() if until_s > self._timer_s}
        samples, lag_s = [], survey_s - self._timer_s + self._trip_s
        for message in messages:
            if len(body := message.timetable) == TIME.size:
                phase, founding, flags, spans = TIME.unpack(body)
                if spans or message.sender in self._spans:
                    self._spans[message.sender] = spans
                samples.append(Sample(message.t_s - lag_s, phase, founding, not flags & LISTENS))
                self._heed(
                    message.sender, flags, min(message.t_s - lag_s, self._timer_s) if are_timed else self._timer_s
                )
            if self._windows and not message.calm and (len(self._busy) < BUSY_COMPANY or message.sender in self._busy):
                self._busy[message.sender] = self._round
            if self._windows and self._collides:
                self._windows.hear(len(message.body) + self._framing_bytes)
            tag = tag_of(message.sender)
            if part_of(tag) == part_of(self._tag) and (len(self._rivals) < MOST_RIVALS or tag in self._rivals):
                self._rivals[tag] = self._round
        other_s = self.time.hear(self._timer_s, self._survey_s, samples if are_timed else ())
        if other_s is not None and self._windows and not self._windows.is_frugal:
            self._visits, self._visited_s = VISITS, other_s
            self._windows.keep_open(self._timer_s)

    def is_ready(self, address: int) -> bool:
        """Whether that stake's radio answers ranging now, without an appointment."""
        return not self._windows or address in self._ready_s

    def review(self, is_busy: bool, is_refilling: bool, is_listener: bool) -> None:
        """Call it before the stake speaks. A busy one sends in most rounds. A crowd has no turns for its listeners."""
        self._is_pressed = is_busy
        if windows := self._windows:
            self._busy = {sender: heard for sender, heard in self._busy.items() if heard > self._round - OPEN_ROUNDS}
            fits_window = len(self._busy) < BUSY_COMPANY and self._round > ALONE_ROUNDS and not is_refilling
            needs_round = (is_busy and not fits_window) or windows.is_overloaded
            if is_busy := needs_round and not (windows.is_frugal or self.is_alone):
                windows.keep_open(self._timer_s)
            if is_busy and not self._flags & ROAMS:
                self._tellings = TELLINGS
            self._flags = ROAMS * is_busy | LISTENS * windows.stays_open(self._timer_s)
            self._flags |= ANSWERS * (self._timer_s + PROMISED_ROUNDS * self._round_s < self._answers_until_s)
            self._visits -= self._is_visit
        is_due = (self._to_tell > 0 or self._spoken >= TELLING_WAKES) and not is_listener
        self._is_busy, self._is_listener, self.size = is_busy, is_listener, _SIZE if windows or is_due else 0

    def air_bytes(self) -> float:
        """How much can be sent in this wake before the neighbours stop listening."""
        if not self._windows or self._is_busy or not self._is_in_window:
            return math.inf
        return (self._windows.common_s - self._guard_s / 2 - self._phase_s) / self._byte_s

    def section(self, sent_bytes: int) -> bytes:
        """For a frame at whose end the radio will have sent so much in this wake."""
        if self._tellings and self.time.is_shared and (self._is_in_window or not self._has_sleepers):
            self._tellings -= 1
        self.size, self._spoken, self._to_tell = 0, 0, self._to_tell - 1
        phase = self.time.phase(self._timer_s + sent_bytes * self._byte_s)
        spans = self._windows.spans if self._windows else 0
        return wire.section(wire.TIMETABLE, TIME.pack(phase, self.time.founding, self._flags, spans))

    def sleep(self, rounds: int, has_spoken: bool, around: Surroundings, meeting_s: float = math.inf) -> Sleep:
        """Until about so many rounds after the last full wake, or an appointment before that and before the meeting."""
        self._spoken += has_spoken
        timer_s, offset_s, round_s = self._timer_s, self.time.offset_s, self._round_s
        from_s = self._began_s + offset_s + (rounds - 0.5) * round_s
        if rounds != self._planned_rounds:
            wake_s = from_s + (self._next_phase_s(from_s, around) - from_s) % round_s - offset_s
            if wake_s < timer_s + NOTICE_ROUNDS * round_s:  # the one that it had planned left room for this one
                wake_s = min(wake_s + round_s, self.planned_s)
            self.planned_s, self._planned_rounds = wake_s, rounds
        wake_s = self.planned_s
        rouse_s = wake_s - (rounds - 1) * round_s
        if not (windows := self._windows):
            self._appointment_s = math.inf
            return Sleep(self._first_wake_s(wake_s), rouse_s=rouse_s)
        windows.make_room(around.neighbours.known_links)
        windows.review_load(around.neighbours)
        is_sought = around.neighbours.crowded or (self._collides and self._is_pressed)
        if is_sought and not self._is_listener and timer_s < self._answers_until_s:
            longer_s = min(timer_s + (PROMISED_ROUNDS + 2) * round_s, BUSY_ROUNDS * round_s)
            self._answers_until_s = max(self._answers_until_s, longer_s)
        has_pulsed = self._has_spares(around.neighbours.spares_s)
        answer = None if timer_s < self._answers_until_s else windows.answering(offset_s, self.is_alone, has_pulsed)
        missed = around.sought().union(around.neighbours.peers if self.is_alone else ())
        others = len(around.neighbours.peers.keys() - missed)
        share = self._search.share(timer_s, missed, self.is_alone or not around.is_placed, others)
        listen = windows.listening(timer_s, offset_s, share)
        self._appoint(windows, min(wake_s, meeting_s), around)
        return Sleep(self._first_wake_s(wake_s), listen, answer, (), rouse_s)

    def _first_wake_s(self, wake_s: float) -> float:
        """A sleep that is too long would end in the last round's turn, so an appointment with nobody breaks it."""
        if min(wake_s, self._appointment_s) > self._timer_s + self._longest_s:
            self._appointment_s, self.appointed = self._timer_s + self._round_s / 2, -1
        return min(wake_s, self._appointment_s)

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
        since_s = self._timer_s - SLEEPER_ROUNDS * self._round_s
        return not self._is_early and (self._sleeper_s > since_s or self._listener_s < since_s)

    def _heed(self, sender: int, flags: int, sent_s: float) -> None:
        if flags & ANSWERS and (until_s := sent_s + PROMISED_ROUNDS * self._round_s) > self._timer_s:
            self._ready_s[sender] = until_s
        if flags & LISTENS:
            self._listener_s = sent_s
        else:
            self._sleeper_s = sent_s
        if flags & ROAMS and self._windows:
            self._windows.keep_open(sent_s)

    def _has_spares(self, pulsed_s: float, rounds: int = 0) -> bool:
        """Whether a stake that pulsed then still keeps its spare appointments, so many rounds from now."""
        return self._survey_s + self._timer_s - self._began_s < pulsed_s + (PULSED_ROUNDS - rounds) * self._round_s

    def _appoint(self, windows: Windows, wake_s: float, around: Surroundings) -> None:
        """Picks an appointment before that wake. Neighbours often check their links together, so calm ones dawdle.

        Links that have failed choose first, and no other's wake comes too shortly before theirs.
        """
        wanted = [each for each in around.to_range() if not (self._is_pressed and self.is_ready(each[1]))]
        dawdling = CROWD_DAWDLING if around.neighbours.crowded else 0.0 if self._is_pressed else DAWDLING
        notice_s, peers = NOTICE_ROUNDS * self._round_s + self._guard_s, around.neighbours.peers
        failing = {each for due_s, each in wanted if due_s == -math.inf and (each not in peers or peers[each].tries)}
        at_s, self.appointed = wake_s - notice_s, -1
        for due_s, address in sorted(wanted, key=lambda each: each[1] not in failing):
            from_s = max(due_s - self._survey_s + self._began_s + self._guard_s, self._timer_s + notice_s)
            is_soon = from_s < self._timer_s + self._round_s
            has_spares = is_soon and address in peers and self._has_spares(peers[address].spares_s, 2)
            for first_s, period_s in windows.appointments(address, has_spares) if from_s < at_s else ():
                if period_s > self._round_s and (spans := self._spans.get(address)):
                    first_s += self._dice.roll() * spans * windows.span_s
                next_s = from_s + (first_s - self.time.offset_s - from_s) % period_s
                next_s += period_s * (next_s < at_s and due_s > -math.inf and self._dice.roll() < dawdling)
                if address in failing or self.appointed not in failing or next_s < at_s - notice_s - self._guard_s:
                    at_s, self.appointed = min((at_s, self.appointed), (next_s, address))
        self._appointment_s = at_s + (self._dice.roll() - 0.5) * self._guard_s if self.appointed >= 0 else math.inf

    def _next_phase_s(self, from_s: float, around: Surroundings) -> float:
        """For a wake in the round from that time of the mesh's."""
        round_s, lot = self._round_s, self._dice.roll()
        if windows := self._windows:
            self._is_visit = self._visits > 0
            if self._is_visit:
                return windows.start_s(lot) - self._visited_s
            if not self._is_busy:  # the window has turns for the peers alone, and few of them send in any one round
                tags = {*map(tag_of, around.neighbours.peers), *[self._tag] * (not self._is_listener)}
                free = self._choices(tags, math.ceil(from_s / round_s), windows.turns)
                return windows.start_s(free[int(lot * len(free))] / (windows.turns - 1))
            is_due = self._tellings or self._round % RETELL_ROUNDS == 0
            if is_due and self._has_sleepers:
                return windows.start_s(lot) if self.time.is_shared or self._round % 2 else lot * round_s
        turns, part = self._turns[self._survey_s < RUSH_S], part_of(self._tag)
        number = math.ceil(from_s / round_s - (part + 0.5) / PARTS)
        free = self._choices(self._contenders(around), number, turns) if self._is_busy else range(turns)
        which, half = divmod(int(2 * lot * len(free)), 2)  # a listener's frames are short, so two fit in a turn
        return (part + (free[which] + half * self._is_listener / 2) / turns) * round_s / PARTS

    def _choices(self, tags: set[int], round_number: int, turns: int) -> Sequence[int]:
        holders = turns_of(tags, round_number, turns)
        own = [turn for turn, tag in holders.items() if tag == self._tag]
        return own or [turn for turn in range(turns) if turn not in holders] or range(turns)

    def _contenders(self, around: Surroundings) -> set[int]:
        """A crowd's listeners are too many to keep clear of, so they share the turns that are left."""
        self._rivals = {tag: heard for tag, heard in self._rivals.items() if heard > self._round - RIVAL_ROUNDS}
        tags = {tag for tag in around.tags_near() if part_of(tag) == part_of(self._tag)}
        if self._is_listener:
            return tags - {self._tag}
        return tags.union(self._rivals if len(self._rivals) < MOST_RIVALS else (), [self._tag])
