"""A stake's part in the map. It follows its neighbours' places and its links' gaps, and sweeps when it is booked."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from operator import add

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map import frames, word
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.herald import Herald
from icestake.stake.hazard_map.marks import Marks
from icestake.stake.hazard_map.necks import Necks
from icestake.stake.hazard_map.spot_checks import SpotChecks
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.sweeper import Sweeper
from icestake.stake.hazard_map.vicinity import NO_PLACE, VOUCHES, Vicinity
from icestake.stake.hazard_map.witness import TELLING_ROUNDS, Witness
from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import TAG, WORD, tag_in
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.ledger.disk import Disk
from icestake.stake.model import Model
from icestake.stake.ports import Estimate, Frame, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Action, Demand, Priority
from icestake.stake.radio.neighbours import Neighbours

WATCHED_SWEEPS = 6  # a stake vouches for so long after a range that fits
SUSPICION_ROUNDS = 2 * TELLING_ROUNDS
BOOKING_BYTES = 36  # are held back, so that a booking need not wait for its bytes at each hop
YOUNG_ROUNDS = 50  # but not so soon after a boot, when the survey has a use for every byte
HELD_SHARE = 1 / 6  # nor over that share of the bucket, or the survey could never fill a frame
WARNED_CELLS, WARNED_ROUNDS = 8.0, 10  # round a link that has grown, until the others along a gap have been ranged
LATE_ROUNDS = 5  # the neighbours of a stake that is planted after so many have told their places already
HEARD_ROUNDS = 2  # an older word does not show that its sweep goes on


class Mapper:
    """In each wake: `sift`, `speak` once the estimate is out, and `demand`. Nothing here shapes an estimate."""

    def __init__(
        self,
        neighbours: Neighbours,
        alarms: Alarms,
        budget: Budget,
        disk: Disk,
        model: Model,
        survey: int,
        is_on: bool = True,
        unheard: Callable[[], dict[int, float]] = dict,
        was_moved: bool = False,
        now_s: float = 0.0,
        is_blank: bool = False,
        is_new: bool = False,
        range_lists: Callable[[], bytes] = bytes,
    ) -> None:
        self._neighbours, self._budget, self._model, self._survey = neighbours, budget, model, survey
        self._is_on, self._is_new, self._standing = is_on, is_new, alarms.standing
        self.vicinity = around = Vicinity(neighbours, model, unheard, Bearings(disk, Grid(model).cell_m, was_moved))
        self._own, self._sender = Standpoint(around, model), frames.Sender(budget, model, survey)
        suspicions = Suspicions(partial(add, SUSPICION_ROUNDS * model.round_s))
        self._cracks = CrackWatch(neighbours, suspicions, alarms, disk, model)
        self._amnesia = Amnesia(neighbours, disk, now_s, is_blank, is_new, self._cracks.has_lost_gaps)
        self._witness, self.spot_checks = Witness(around, disk, model.round_s), SpotChecks(neighbours, around, model)
        necks = Necks(neighbours, range_lists) if model.sheet.power else None
        self._marks = Marks(self._own, around, self._cracks, self._amnesia, self._witness, necks, alarms, model)
        self.herald = Herald(self._own, self._cracks, self._amnesia, self._witness, self._sender, model)
        self.sweeper = Sweeper(self._own, around, self._marks, self._sender, neighbours, budget.agenda, model)
        self.is_unproven: Callable[[], bool] = bool  # whether it rests on receivers that no mark has proven
        self.is_check_asked = False  # of its links, by a neighbour
        self._inbox: list[Frame] = []
        self._reviewed_s = math.inf
        self._open: set[int] = set()  # the links whose alarms the herald knows of
        self._placed = 0  # peers whose places it had, when it last looked for cracks on duty
        self._was_on_duty = False  # in the survey's last wake

    @property
    def is_on_duty(self) -> bool:
        return bool(self.sweeper.duties)

    @property
    def has_unknown_past(self) -> bool:
        return self._amnesia.has_unknown_past

    def note_wipe(self, now_s: float) -> None:
        self._amnesia.note_wipe(now_s)

    def wipes_s(self, now_s: float) -> tuple[float, ...]:
        return self._amnesia.wipes_s(now_s)

    def sift(self, heard: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the map's frames, and returns the rest."""
        if not (own := [frame for frame in heard if frames.is_of_the_map(frame[1])]):
            return heard
        self._inbox += own * self._is_on
        return [frame for frame in heard if not frames.is_of_the_map(frame[1])]

    def take(self, readings: Sequence[Reading], now_s: float) -> None:
        """Takes the stake's readings, in which it looks for cracks."""
        self._cracks.take(readings, now_s)
        self._amnesia.take(readings)

    def take_undated(self, results: Sequence[Reading], now_s: float) -> None:
        """The same for results that are in no log, since the time is not proven or the disk fails."""
        self._cracks.take_undated(results, now_s)

    def note_watch(self, now_s: float, has_result: bool, is_in_doubt: bool) -> None:
        """After a wake's exchanges. The doubt is whether the stake has been moved."""
        self._own.is_in_doubt = is_in_doubt
        if has_result:
            self._own.watched_until_s = now_s + WATCHED_SWEEPS * self.sweeper.period_s

    def read(self, now_s: float) -> None:
        """Reads the frames that were sifted, unless it has already."""
        inbox, self._inbox = self._inbox, []
        for arrived_s, frame in inbox:
            if (kind := frames.kind_of(frame)) == frames.SWEPT:
                self._hear_word(now_s, min(arrived_s, now_s), frame)
            elif frames.is_sound(frame, self._survey) and len(body := frame[frames.BODY]) >= WORD.size:
                self._hear(now_s, min(arrived_s, now_s), kind, body)

    def speak(self, now_s: float, estimate: Estimate, is_brief: bool = False) -> list[bytes]:
        """The frames to send, which are paid for. In a wake that `is_brief`, only stakes on duty may be listening."""
        if not self._is_on:
            return []
        own, herald, sweeper, was_on_duty = self._own, self.herald, self.sweeper, self.is_on_duty
        own.review(now_s, estimate)
        if self._reviewed_s == math.inf:
            self._reviewed_s = now_s
            herald.begin(now_s, is_late=not self._is_new or now_s > LATE_ROUNDS * self._model.round_s)
        self.read(now_s)
        if now_s >= self._reviewed_s + TELLING_ROUNDS * self._model.round_s:
            self._review(now_s, estimate)
        if self.spot_checks:
            checks = self.spot_checks
            self._marks.doubt(now_s, checks.doubted(now_s, own.place) + checks.torn(now_s, own.place))
        if was_on_duty and own.place is not None and self.spot_checks.fears_gap(now_s):
            self._marks.doubt(now_s, [(own.place, WARNED_CELLS)], WARNED_ROUNDS)
        if was_on_duty or now_s >= self._cracks.due_s:
            self.vicinity.take_beliefs()
        if was_on_duty and (placed := len(self.vicinity.offsets(own.place))) != self._placed:
            self._placed = placed
            self._cracks.hurry(now_s)
        if now_s >= self._cracks.due_s:
            self._look(now_s, estimate)
        if own.is_usable:
            self._amnesia.look(now_s, lambda among: self.vicinity.offsets(own.place, among))
        is_sent = bool(sweeper.flood or was_on_duty) and self._sweep(now_s)
        if is_sent:
            herald.note_sent(now_s)
        if not is_brief and herald.speak(now_s, self._budget.is_map_hushed):
            herald.note_sent(now_s)
            self._keep_bearings()
        self._was_on_duty = self._was_on_duty if is_brief else was_on_duty
        sent = self._sender.take()
        if any(frames.kind_of(each) != frames.PLAIN for each in sent):
            self._neighbours.spares_s = now_s
        return sent

    def demand(self) -> None:
        """Before a sleep. The survey must wake to learn that a duty has begun or ended, or of a check."""
        if self._is_on:
            held_bytes = self._sender.frame_cost + BOOKING_BYTES
            is_ready = self._own.is_usable and self._neighbours.round > YOUNG_ROUNDS
            is_held = is_ready and not self.is_on_duty and held_bytes <= HELD_SHARE * self._budget.depth
            self._budget.agenda.post_bytes(Priority.ALERT, held_bytes * is_held)
            is_news = self._was_on_duty != self.is_on_duty or self.is_check_asked
            due_s = -math.inf if is_news else min(self.herald.due_s, self._look_s)
            self._budget.agenda.post("map", Demand(Action.SEND, Priority.WORD, math.inf, due_s, frames.ROUSING))

    @property
    def _look_s(self) -> float:
        """On duty it looks in the wakes of its words."""
        return math.inf if self.is_on_duty else self._cracks.due_s

    def _sweep(self, now_s: float) -> bool:
        return self.sweeper.speak(now_s, self.is_unproven(), self.spot_checks.is_startled(now_s))

    def _review(self, now_s: float, estimate: Estimate) -> None:
        since_s, self._reviewed_s = self._reviewed_s, now_s
        self.vicinity.drift(now_s, complex(estimate.vx, estimate.vy) / Grid(self._model).cell_m, now_s - since_s)
        self.vicinity.take_beliefs()
        self._witness.review(since_s)
        self._keep_bearings()
        self._cracks.hurry(now_s)

    def _keep_bearings(self) -> None:
        if self._own.is_usable and self._own.place is not None:
            self.vicinity.keep_bearings(self._own.place, {about & TAG for about, _ in self._standing})

    def _look(self, now_s: float, estimate: Estimate) -> None:
        speed = math.hypot(estimate.vx, estimate.vy) or estimate.growth_m_per_s / 2
        if self._cracks.look(now_s, self.vicinity.offsets(self._own.place), speed):
            self.herald.owe_gaps(now_s)
        known, self._open = self._open, {about for about, kind in self._standing if kind == "opening"}
        if self._open - known:
            self.herald.owe_gaps(now_s, 0.0)

    def _hear_word(self, now_s: float, arrived_s: float, frame: bytes) -> None:
        names = (each.area.name for each in self.sweeper.flood)
        if (name := next((each for each in names if frames.is_sound(frame, self._survey, each)), None)) is None:
            is_fresh = arrived_s > now_s - HEARD_ROUNDS * self._model.round_s
            if is_fresh and frames.is_sound(frame, self._survey, None) and not self._neighbours.listens:
                self.herald.ask_for_bookings(now_s)
        elif heard := word.unpack(frame[frames.BODY]):
            self.sweeper.hear(name, now_s - arrived_s, heard, len(frame))
            if heard.is_startled:
                self.spot_checks.hear_startled(arrived_s)
            if len(heard.standing) == WORD.size:
                self._hear(now_s, arrived_s, frames.SWEPT, heard.standing)
                self.vicinity.hear_roll(arrived_s, tag_in(heard.standing), heard.roll)
            else:
                self._note_pulse(self.vicinity.hear_tag(arrived_s, heard.standing), arrived_s)

    def _owes_reminder(self, tag: int) -> bool:
        """To a stake that has restarted, and may have lost its disk."""
        return self._witness.hear_recant(tag) or self._cracks.is_open_to(tag) or self._amnesia.is_blind

    def _note_pulse(self, tag: int | None, arrived_s: float, has_spares: bool = True) -> None:
        for address, peer in self._neighbours.peers.items():
            if address & TAG == tag:
                peer.pulsed_s, peer.spares_s = arrived_s, arrived_s if has_spares else peer.spares_s

    def _hear(self, now_s: float, arrived_s: float, kind: int, body: bytes) -> None:
        tag, around = tag_in(body), self.vicinity
        was_placed = tag not in around.known or around.known[tag].doubt != NO_PLACE
        if body[0] == NO_PLACE and self.is_on_duty and (kind == frames.RECANT or was_placed):
            self.spot_checks.seek(now_s, tag)
        if (known := around.hear(arrived_s, body)) and known.doubt == VOUCHES:
            self.spot_checks.note_word(tag, known)
        self._note_pulse(tag, arrived_s, kind != frames.PLAIN)
        if kind == frames.GAPS and len(body) % WORD.size == 0:
            self._cracks.hear(now_s, body)
            self._witness.hear(now_s, body)
            if self._amnesia.hear(now_s, body):
                self.herald.owe_gaps(now_s)
            if now_s < self._amnesia.reminded_until_s:
                self._cracks.hear_reminders(now_s, body)
        elif kind == frames.CHECK:  # its sender needs to know which of the links that fail still carry frames
            self.is_check_asked = True
            self.herald.owes_answer |= not self._neighbours.listens
        elif kind == frames.RECANT and self._owes_reminder(tag):
            self.herald.owe_gaps(now_s)
        if kind in (frames.ASK, frames.RECANT):
            self.sweeper.repeat_bookings(now_s)
