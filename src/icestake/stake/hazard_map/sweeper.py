"""The bookings that a stake holds, and its words in the sweeps of those that it is on duty for."""

import math
import struct

from icestake.stake.core.dice import Dice
from icestake.stake.flood.flood import Flood
from icestake.stake.hazard_map import frames, roll
from icestake.stake.hazard_map.booking import PARTS, TOPIC, WORD_BYTES, Booking, Shift, bookings_in, sweep_of
from icestake.stake.hazard_map.duty import CORNER_SWEEPS, Duty
from icestake.stake.hazard_map.frames import Sender
from icestake.stake.hazard_map.marks import Marks
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.vicinity import Vicinity
from icestake.stake.hazard_map.word import CLEAR, HEAD_BYTES, TAG_BYTES, Word
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Window
from icestake.stake.radio.demands import PUNCTUAL_S, Agenda, Meeting, Priority
from icestake.stake.radio.neighbours import Neighbours

MOST_BYTES = 128  # of a word's frame, since a longer one would often collide
SAVED_WORDS, SAVING_SWEEPS = 4, 12  # its share is held back for so many, from so long before its duty
KEPT_WORDS = 0.5, 2.0  # in a corridor, and in a disc, which lasts: it shortens its words so as to keep so many in hand
SHORT_BYTES = 8  # less than a usual word
MOST_DUTIES = 3  # at once. More would leave bytes for no whole sweep
PASSING_ROUNDS = 30  # of unbroken duty in corridors. A team that stays longer is parked, and comes after the office
EARLY_ROUNDS = 3  # by which a handheld's clock may lead
FIRST_WORDS, TELLING_WORDS = 3, 8  # its place and roll go in its first few words, and then in one of so many
MOVED_CELLS = 0.1  # after which it begins again
ANSWERS = 3  # about so many stakes repeat their bookings for a neighbour that asks
STRAYED_CELLS = 1.0


class Sweeper:
    def __init__(
        self,
        own: Standpoint,
        around: Vicinity,
        marks: Marks,
        sender: Sender,
        neighbours: Neighbours,
        agenda: Agenda,
        model: Model,
    ) -> None:
        self._own, self._vicinity, self._marks, self._sender = own, around, marks, sender
        self._neighbours, self._agenda, self._model = neighbours, agenda, model
        self.period_s, self._usual_bytes = sweep_of(model).period_s, WORD_BYTES + model.sheet.radio.frame_overhead_bytes
        self._dice = Dice(struct.pack("<Q", neighbours.address))
        self.flood = Flood[Booking](TOPIC, None, self._is_in_scope)
        self.duties: dict[int, Duty] = {}  # by the area's name
        self._shifts: dict[Booking, Shift] = {}  # its own ...
        self._place: complex | None = None  # ... if it stands about there
        self._corridor_s = math.inf  # since when it has been on such duty
        self._told, self._words = 0j, 0  # the place that its words give, and how many have
        self._named: set[int] = set()  # the tags that its rolls have had in that time

    def hear_bookings(self, body: bytes, now_s: float) -> None:
        for booking in bookings_in(body):
            if (age := now_s / self._model.round_s - booking.version / PARTS) > -EARLY_ROUNDS:
                self.flood.take(booking, max(int(age), 0))

    def repeat_bookings(self, now_s: float) -> None:
        if self.duties and self._dice.roll() * len(self._neighbours.peers) < ANSWERS and not self._neighbours.listens:
            for booking in [each for each in self.flood if each.area.name in self.duties]:
                self.flood.forget(booking.key)
                self.hear_bookings(booking.pack(), now_s)

    def hear(self, name: int, age_s: float, heard: Word, size: int) -> None:
        """Takes a word of that area, in a frame of that size which arrived so long ago."""
        if duty := self.duties.get(name):
            radio = self._model.sheet.radio
            trip_s = radio.delay_s + radio.jitter_s / 2 + 8 * (size + radio.frame_overhead_bytes) / radio.bandwidth_bps
            duty.hear(self._agenda.mesh_s - age_s - trip_s, heard)

    def speak(self, now_s: float, is_unproven: bool, is_startled: bool) -> bool:
        """Call it in any wake while it holds a booking. Returns whether it has sent a word."""
        agenda, round_s, is_sent = self._agenda, self._model.round_s, False
        next_s = self._review(now_s) + agenda.mesh_s - now_s
        for duty in self.duties.values():
            if (late_s := agenda.mesh_s + PUNCTUAL_S - duty.at_s) >= 0:
                is_sent |= late_s < self.period_s / 2 and self._say(now_s, duty, is_unproven, is_startled)
            if not -2 * self.period_s < late_s < 0:
                duty.plan(agenda.mesh_s + NOTICE_ROUNDS * round_s, self._dice.roll())
            next_s = min(next_s, duty.at_s)
        self._words *= bool(self.duties)
        saving_s = SAVING_SWEEPS * self.period_s
        listen = (Window(agenda.mesh_s, 3 * self.period_s),) * bool(self.duties)
        agenda.meet("booking", Meeting(next_s, listen) if next_s < math.inf else None)
        agenda.post_bytes(Priority.WORD, SAVED_WORDS * self._usual_bytes * (next_s < agenda.mesh_s + saving_s))
        return is_sent

    def _is_in_scope(self, booking: Booking) -> bool:
        return self._shift(booking).last_s > -math.inf

    def _shift(self, booking: Booking) -> Shift:
        if self._place is None:
            self._place = self._own.whereabouts()
        if booking not in self._shifts and self._place is not None:
            self._shifts[booking] = booking.shift(self._place, self._model)
        return self._shifts.get(booking, Shift())

    def _review(self, now_s: float) -> float:
        """Begins and ends its duties. Returns when the next begins."""
        place, soon_s = self._own.whereabouts(), now_s + NOTICE_ROUNDS * self._model.round_s
        if place is not None and self._place is not None and abs(place - self._place) > STRAYED_CELLS:
            self._place, self._shifts = place, {}
            for duty in self.duties.values():
                duty.move_to(place)
        shifts = {booking: self._shift(booking) for booking in self.flood}
        self._shifts, old, self.duties = {each: shifts[each] for each in shifts.keys() & self._shifts}, self.duties, {}
        for booking, shift in sorted(shifts.items(), key=lambda each: self._rank(each[0])):
            name = booking.area.name
            if shift.first_s <= soon_s < shift.last_s and (len(self.duties) < MOST_DUTIES or name in self.duties):
                duty = old.get(name) or Duty(booking, self._place or 0j, self._model)
                is_needed = now_s >= shift.carrying_s or (name in self.duties and self.duties[name].passes_on)
                self.duties[name], duty.passes_on = duty, is_needed and not self._neighbours.listens
        is_in_corridor = any(not each.area.is_disc for each in self.duties.values())
        self._corridor_s = min(self._corridor_s, now_s) if is_in_corridor else math.inf
        is_awaited = any(each.speed and shift.last_s > now_s for each, shift in shifts.items())
        self._agenda.is_passing = is_awaited and now_s < self._corridor_s + PASSING_ROUNDS * self._model.round_s
        return min([each.first_s for each in shifts.values() if each.first_s > soon_s], default=math.inf)

    def _rank(self, booking: Booking) -> tuple[bool, float, int]:
        """Corridors come first, and then the nearest discs. So all the stakes on a word's way rank it alike."""
        area = booking.area
        return area.is_disc, abs(area.points[0] - (self._place or 0j)) * area.is_disc, area.name

    def _say(self, now_s: float, duty: Duty, is_unproven: bool, is_startled: bool) -> bool:
        own, around, mesh_s = self._own, self._vicinity, self._agenda.mesh_s
        since_s, here = now_s - CORNER_SWEEPS * self.period_s, own.place or duty.place
        if abs(here - self._told) > MOVED_CELLS:
            self._told, self._words = here, 0
        named, tags = self._roll(here)
        is_telling = named or not own.vouches
        standing = own.standing if is_telling else (around.tag % 256**TAG_BYTES).to_bytes(TAG_BYTES, "little")
        if (room := self._room(duty, len(named)) - HEAD_BYTES - len(standing + named)) < 0:
            return False
        sets = list(map(duty.touched, self._marks.discs(now_s, here)))
        if own.place is not None and not around.overflowed:
            sets[CLEAR] = duty.drawn(mesh_s, around.around(now_s, since_s, here, own.radius * (not own.vouches)), here)
        if (said := duty.merged(sets, room)) is None:
            return False
        self._words, self._named = self._words + 1, self._named | tags
        doubts = duty.doubts(is_unproven, self._marks.forgotten_s)
        body = Word(standing, duty.due(mesh_s), said, *doubts, named, is_startled)
        return self._sender.send(frames.SWEPT, body.pack(), Priority.WORD, duty.area.name)

    def _roll(self, here: complex) -> tuple[bytes, set[int]]:
        """With its tags, if one is due or has news. The unplaced take turns, and only the first of them is news."""
        if not self._words:
            self._named = set()
        if not self._own.vouches:
            return b"", set()
        placed, unplaced = self._vicinity.roll_call(here)
        is_news = not self._named.issuperset(placed) or (unplaced and self._named.isdisjoint(unplaced))
        if not (is_news or self._words < FIRST_WORDS or self._words % TELLING_WORDS == 0):
            return b"", set()
        unplaced = sorted(unplaced, key=self._named.__contains__)[: roll.MOST_UNPLACED]
        return roll.pack(self._vicinity.tag, placed, unplaced), {*placed, *unplaced}

    def _room(self, duty: Duty, roll_bytes: int) -> int:
        """For a body. It leaves a word's bytes for each duty that ranks higher."""
        spare = self._sender.spare(Priority.WORD) - list(self.duties.values()).index(duty) * self._usual_bytes
        wanted = spare - KEPT_WORDS[duty.area.is_disc] * self._usual_bytes
        least = self._usual_bytes - SHORT_BYTES + roll_bytes
        return self._sender.room(Priority.WORD, min(spare, max(wanted, least), MOST_BYTES))
