"""A stake's part in the map: edition by edition, it gives its word and draws the ground around it."""

import math
from collections.abc import Callable, Sequence

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map import drawing, frames, kept_bars, lease, tiles, vicinity
from icestake.stake.hazard_map.atlas import HAZARDS, MARGIN_CELLS, Atlas
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.calendar import DRAW, SECOND_CALL, Calendar
from icestake.stake.hazard_map.frames import (
    ALERT,
    ASK,
    FIRST,
    MEND,
    PULSE,
    RECANT,
    RECRUIT,
    TILES,
    WORD,
    Editions,
)
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.lookout import Lookout
from icestake.stake.hazard_map.rest import Rest
from icestake.stake.hazard_map.sender import Sender
from icestake.stake.hazard_map.sheet import Sheet, has_new_bars
from icestake.stake.hazard_map.spot_checks import SpotChecks
from icestake.stake.hazard_map.standpoint import Standpoint, reach_of
from icestake.stake.hazard_map.vicinity import Vicinity
from icestake.stake.hazard_map.witness import Witness
from icestake.stake.integrity.gaps import records
from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.ledger.disk import Disk
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, Frame, Pattern, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.neighbours import Neighbours, Peer

SPARE_M = 0.15  # a word is given with this much reach to spare, or every wobble would have to be recanted
RECANTS, RECANT_ROUNDS = 2, 4  # at once, then so often while the word is out, the stake unusable and no alert heard
WARNING_ROUNDS = 20  # a recant needs this long to spread. Sent any sooner, it is mostly for a wobble that passes
RETELLS, RETELL_ROUNDS = 3, 2.5  # of its open links: when one is new, or its far end may have lost its disk
MOST_REPORTS = 6
HEIR_EDITIONS = 2  # a bar is inherited so shortly before a new disk's mark ends, when any reminder has long come
APRON_M = 4.0  # stakes vouch for this much ground beside their links; the central map allows 6
_NEVER = -math.inf
_NOTHING: list[bytes] = []


class Mapper:
    """In each wake: `sift`, and `speak` once the estimate is out. Nothing here shapes an estimate."""

    # Beyond 30 attributes, CPython gives each instance a dictionary of its own, which is slower to read.
    __slots__ = (
        "_alerts", "_amnesia", "_atlas", "_began_s", "_bound_m_per_s", "_broken_s", "_calendar", "_call_s", "_cracks",
        "_due_s", "_ends_s", "_grid", "_has_all_clear", "_has_heard_of_gap", "_inbox", "_inherited", "_is_mapped",
        "_is_on", "_lapse_s", "_lookout", "_marked", "_new_disk_until_s", "_own", "_recant_s",
        "_recants", "_relayed", "_rest", "_restarted", "_retell_s", "_retells", "_round_s", "_sender", "_standing",
        "_starved", "_step", "_survey", "_vicinity", "_witness", "_word", "_word_s", "lease", "spot_checks",
    )  # fmt: skip

    def __init__(
        self,
        neighbours: Neighbours,
        alarms: Alarms,
        budget: Budget,
        disk: Disk,
        model: Model,
        survey: int,
        is_on: bool = True,
        new_disk_until_s: float = _NEVER,
        unheard: Callable[[], dict[int, float]] = dict,
        was_moved: bool = False,
        wiped_s: float | None = None,
        is_new: bool = False,
    ) -> None:
        self._new_disk_until_s, self._amnesia = new_disk_until_s, Amnesia(neighbours, disk, wiped_s, is_new)
        self._standing, self._survey, self._is_on = alarms.standing, survey, is_on
        self._grid, self._calendar, self._round_s = Grid(model), Calendar(model), model.round_s
        bearings = Bearings(disk, self._grid.cell_m, was_moved)
        self._vicinity = Vicinity(neighbours.address, neighbours, self._grid, model, unheard, bearings)
        self.spot_checks = SpotChecks(neighbours, self._vicinity, model)
        suspicions = Suspicions(lambda now_s: self._calendar.expiry_s(self._calendar.edition(now_s)))
        self._cracks = CrackWatch(neighbours, suspicions, alarms, disk, model)
        self._witness = Witness(self._vicinity, disk)
        self._inherited, self._has_heard_of_gap = kept_bars.InheritedBar(disk), False
        self._has_all_clear = False  # from a neighbour whose disk is new too
        self._own, self._sender = Standpoint(self._vicinity, model), Sender(budget, model, survey, is_on)
        stored = kept_bars.StoredBars(disk, model)
        self._atlas = Atlas(self._own, self._vicinity, self._cracks, self._sender, stored, model)
        self.lease = lease.Lease(neighbours, model)
        self._rest = Rest(self._calendar, model.round_s)
        self._lookout = Lookout(self._own, self._vicinity, self._atlas, self._sender, self.lease, self._rest, model)
        self._alerts = self._lookout.alerts
        self._bound_m_per_s = model.bound_m_per_s
        self._inbox: list[Frame] = []
        self._relayed: tuple[bytes, ...] = ()  # frames that were read since the last wake
        self._step = DRAW + 1  # the round of the edition whose work comes next
        self._due_s = self._began_s = self._ends_s = _NEVER  # when there is next any work; this edition's span
        self._lapse_s = _NEVER  # of the edition before
        self._word_s = _NEVER  # until when the stake's word is out
        self._word, self._retells, self._retell_s = b"", 0, math.inf  # its last in this edition, to repeat with gaps
        self._broken_s, self._recant_s = _NEVER, math.inf  # the same of a word that failed; when to say so again
        self._call_s = math.inf  # this edition's second call, while the stake has given no word in it
        self._recants, self._is_mapped = 0, False  # the second is whether there may be a map
        self._restarted = -9  # the edition in which this life began, unless it is the first
        self._starved = -9  # the last edition in which it gave no word only for want of bytes
        self._marked: set[tuple[int, str]] = set()  # the alarms that have been looked at

    @property
    def due_s(self) -> float:
        """When it next needs a wake, unless a frame fits `wake_on`. A resting stake turns its pages at any wake."""
        if not self._is_on:
            return math.inf
        if self._atlas.owes or self._recants or self._sender.is_leased or self.lease.must_pulse:
            return _NEVER
        if not self._rest.is_resting:
            return self._due_s
        next_s = self._ends_s if self._rest.draws(self._own.edition + 1) else math.inf
        return min(next_s, self._recant_s, self._retell_s, self._cracks.due_s, self._alerts.due_s)

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        return frames.FOR_RELAYS if self._atlas.relays else frames.FOR_ALL

    @property
    def relay_on(self) -> tuple[Pattern, ...]:
        return self._lookout.relay_on if self._is_on else ()

    def sift(self, heard: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the map's frames, and returns the rest. Near a handheld, every stake passes on new bars."""
        rest, first_wanted = [], FIRST if self._atlas.relays else frames.FIRST_FOR_ALL
        if heard:
            self._rest.hear(self._own.edition, heard[0][0], heard[-1][0])
        for frame in heard:
            if (data := frame[1]) < FIRST:
                rest.append(frame)
            elif data >= first_wanted or (self._sender.is_leased and has_new_bars(data)):
                self._inbox.append(frame)
        return rest

    def take(self, readings: Sequence[Reading], now_s: float) -> None:
        """Takes the stake's readings, in which it looks for cracks."""
        self._cracks.take(readings, now_s)
        self._amnesia.take(readings)
        self._due_s = min(self._due_s, self._cracks.due_s)

    def take_undated(self, results: Sequence[Reading], now_s: float) -> None:
        """The same for results by a time that is not proven."""
        self._cracks.take_undated(results, now_s)
        self._due_s = min(self._due_s, self._cracks.due_s)

    def to_range(self, now_s: float) -> list[Peer]:
        """While a handheld is near: the peers that cannot wait for their turn."""
        for _, frame in self._inbox:
            if frame[0] == RECANT and self._sender.editions.is_sound(frame):
                self._seek(now_s, frame[frames.BODY])
        return self.spot_checks.to_range()

    def _seek(self, now_s: float, recant: bytes) -> None:
        if vicinity.has_no_place(recant) and self._vicinity.has_voucher(self._own.edition):
            self.spot_checks.seek(now_s, records.tag_in(recant))

    def speak(self, now_s: float, estimate: Estimate, spoken: int = 0) -> list[bytes]:
        """The frames to send, which are paid for. Those that the stake has `spoken` in this wake serve as pulses."""
        ahead_s = min(self._word_s - now_s, WARNING_ROUNDS * self._round_s)
        if ahead_s > 0 and reach_of(estimate) + estimate.grown_m(ahead_s, self._bound_m_per_s) > USABLE_REACH_M:
            self._recant(now_s, self._word_s)
        has_chores = now_s >= self._due_s or self._standing != self._marked
        is_pulsing = self.lease.is_held(now_s) or self.lease.must_pulse or self._sender.is_leased
        if not ((has_chores or self._inbox or self._atlas.owes or is_pulsing) and self._is_on):
            return _NOTHING
        self._own.estimate = estimate
        if has_chores:
            self._turn_pages(now_s)
        if self._inbox:
            self._hear(now_s, [frame for frame in self._inbox if frame.payload not in self._relayed])
            self._inbox, self._relayed = [], ()
        is_leased = self._lookout.follow_lease(now_s)
        self._sender.demand(True)
        if is_leased and self._starved == self._own.edition and self._step > DRAW:  # it makes up its part now
            self._starved, self._step, has_chores = -9, 0, True
        if is_leased and now_s >= self._call_s:
            has_chores |= self._answer_second_call(now_s)
        if is_leased:
            self._lookout.take_back_lapsed_words(now_s)
            self._lookout.doubt_own_ground(now_s)
        if self.spot_checks:
            self._bar_checked_ground(now_s)
        if self._standing != self._marked and self._own.whereabouts() is not None:
            self._take_alarms(now_s)
        if self._alerts.held or self._alerts.rumour:
            self._lookout.send_alerts(now_s)
        if has_chores or self._recants:
            self._do_chores(now_s)
        if self._alerts.held or self._alerts.rumour:
            self._due_s = min(self._due_s, self._alerts.due_s)
        if is_leased or self.lease.must_pulse:
            self._lookout.pulse(now_s, spoken)
        if self._atlas.owes:
            self._atlas.send_tiles(now_s)
        self._sender.demand(self._atlas.owes or self._step <= DRAW)
        return self._sender.take()

    def relay(self, now_s: float, heard: Sequence[Frame]) -> list[bytes]:
        """Between wakes, it passes on a new lease, and news that a handheld needs at once."""
        news = {each.payload: each for each in heard if each.payload >= FIRST and each.payload not in self._relayed}
        self._relayed += tuple(news)
        was_urgent, self.lease.is_urgent = self.lease.is_urgent, False
        self._hear(now_s, list(news.values()))
        if self._lookout.follow_lease(now_s):
            self._lookout.pass_on_at_once(now_s)
        self.lease.is_urgent |= was_urgent
        return self._sender.take()

    def _bar_checked_ground(self, now_s: float) -> None:
        for place, radius in self.spot_checks.doubted(now_s, self._own.place):
            self._lookout.bar(now_s, place, radius, is_late=True)
        for disc in self.spot_checks.torn(now_s, self._own.place):
            self._atlas.guess(*disc)

    def _answer_second_call(self, now_s: float) -> bool:
        """Begins the edition's work again, if it is that time and the stake can vouch."""
        calendar, edition, self._call_s = self._calendar, self._own.edition, math.inf
        is_time = calendar.time_s(edition, SECOND_CALL - 1) <= now_s < calendar.time_s(edition, SECOND_CALL + DRAW)
        is_able = self._own.last_reach_m(calendar.expiry_s(edition), now_s) + SPARE_M <= USABLE_REACH_M
        if not (is_time and is_able and edition >= 0 and self._step > DRAW and edition not in self._alerts.held):
            return False
        self._step, self._due_s = 0, now_s
        self._atlas.gather_again(self._ends_s)
        return True

    def _join_second_call(self, now_s: float) -> None:
        """A neighbour's late word opens ground that this stake draws, and that neighbour may have missed its word."""
        if now_s >= self._calendar.time_s(self._own.edition, SECOND_CALL - 1):
            self._call_s = now_s

    def _recant(self, now_s: float, until_s: float) -> None:
        self._word_s, self._recants, self._due_s = _NEVER, RECANTS, now_s
        self._rest.stir(self._calendar.edition(now_s))
        self._broken_s, self._recant_s = until_s, now_s + RECANT_ROUNDS * self._round_s

    def _recant_again(self, now_s: float) -> None:
        """Whoever asks may have missed it. The alert that this stake holds may name a stake much further off."""
        if now_s < self._broken_s and self._own.reach_m > USABLE_REACH_M:
            self._recants, self._due_s = max(self._recants, 1), now_s

    def _turn_pages(self, now_s: float) -> None:
        if now_s >= self._ends_s:
            if self._lapse_s < math.inf and self._rest.is_resting:  # it has slept through that
                self._close_last_edition(now_s)
            self._begin(now_s)
        self._atlas.release_if_due(now_s)
        if now_s >= self._lapse_s:
            self._close_last_edition(now_s)

    def _close_last_edition(self, now_s: float) -> None:
        self._lapse_s, edition = math.inf, self._own.edition
        self._sender.editions.close(edition - 1)
        carries = edition - 1 not in self._alerts.held and self._rest.carries(edition, now_s)
        if expired := self._atlas.close_last(carries, now_s):
            self._inherit_forgotten_bar(now_s, expired)
        self._alerts.forget(edition)

    def _inherit_forgotten_bar(self, now_s: float, expired: Sheet) -> None:
        is_due = now_s < self._new_disk_until_s <= self._calendar.expiry_s(self._own.edition + HEIR_EDITIONS)
        is_forgotten = is_due and not (self._has_heard_of_gap or self._cracks.has_open_link)
        if is_forgotten and (place := self._own.place) is not None and kept_bars.is_barred(expired.tiles, place):
            self._inherited.inherit()

    def _do_chores(self, now_s: float) -> None:
        if now_s >= self._recant_s:
            is_broken = now_s < self._broken_s and self._own.reach_m > USABLE_REACH_M
            self._recant_s = now_s + RECANT_ROUNDS * self._round_s if is_broken else math.inf
            self._recants = max(self._recants, is_broken and self._is_mapped and not self._alerts.held)
        if 0 < self._step <= DRAW:
            self._cracks.hurry(now_s)
        if self._step <= DRAW or self._recants:
            self._introduce_or_draw(now_s)
        self._atlas.mend_if_due(now_s)
        if now_s >= self._retell_s and self._word and not self._recants:
            self._retell(now_s)
        if now_s >= self._cracks.due_s:
            speed = math.hypot(self._own.estimate.vx, self._own.estimate.vy) or self._own.estimate.growth_m_per_s / 2
            slipped = self._cracks.slipped
            if self._cracks.look(now_s, self._vicinity.offsets(self._own.place), speed):
                self._owe_gaps(now_s)
            self._atlas.mark_hazards({(each, "opening") for each in self._cracks.slipped - slipped}, is_new=True)
        if self._standing != self._marked and self._own.whereabouts() is not None:
            self._take_alarms(now_s)
        next_s = min(self._ends_s, self._lapse_s, self._recant_s, self._cracks.due_s)
        next_s = min(next_s, self._atlas.due_s, self._retell_s)
        self._due_s = now_s if self._step <= DRAW or self._recants else next_s

    def _take_alarms(self, now_s: float) -> None:
        news, self._marked = self._standing - self._marked, set(self._standing)
        self._atlas.mark_hazards(news, is_new=True)
        kinds = {kind for _, kind in news}
        if kinds & HAZARDS.keys():
            self._rest.stir(self._own.edition, has_hazard=True)
        if "opening" in kinds:
            self._owe_gaps(now_s, 0.5)
        if "cut" in kinds:
            self._lookout.take_back_cut_words(now_s, self._marked)

    def _owe_gaps(self, now_s: float, rounds: float = RETELL_ROUNDS) -> None:
        self._retells, self._retell_s = RETELLS, min(self._retell_s, now_s + rounds * self._round_s)
        self._due_s = min(self._due_s, self._retell_s)

    def _retell(self, now_s: float) -> None:
        """It waits until it can be paid for, since the far end's refill comes first."""
        gaps = self._gaps(min(MOST_REPORTS, self._sender.frame_room // len(self._word) - 1))
        if not gaps or self._sender.send(WORD, self._own.edition, self._word + gaps):
            self._retells -= 1
            self._retell_s = now_s + RETELL_ROUNDS * self._round_s if self._retells > 0 else math.inf

    def _gaps(self, most: int) -> bytes:
        own = self._cracks.gaps(most)
        if most > 0 and self._cracks.has_found_closed and self._began_s < self._new_disk_until_s:
            own = own or records.all_clear(self._vicinity.tag)
        own += self._amnesia.record() * (len(own) < most * records.WORD.size)
        return own + self._witness.reminders(max(most - len(own) // records.WORD.size, 0))

    def _begin(self, now_s: float) -> None:
        calendar, estimate, lead_s = (
            self._calendar,
            self._own.estimate,
            self._round_s / 8,
        )  # a neighbour's clock may lead
        edition, passed_s = calendar.edition(now_s + 2 * lead_s), now_s - self._began_s
        if passed_s < math.inf:
            moved = complex(estimate.vx, estimate.vy) * passed_s / self._grid.cell_m
            self._vicinity.begin_edition(edition, moved, passed_s)
            self._witness.end_edition(self._own.edition)
            if not calendar.is_general(edition):
                self._renew_words(now_s, edition)
        elif now_s > calendar.time_s(0, 1):  # an earlier life may have given its word
            self._recant(now_s, calendar.expiry_s(edition))
            self._restarted = edition
        self._is_mapped |= not calendar.is_general(edition)  # relays may carry a map that gives no sign of itself
        self._own.edition, self._began_s = edition, now_s
        self._sender.editions = Editions(self._survey, edition, self._vicinity.tag)
        self._ends_s = calendar.time_s(edition + 1) - lead_s
        self._lapse_s = calendar.expiry_s(edition - 1)
        self._word, self._call_s = b"", calendar.time_s(edition, SECOND_CALL)
        self._atlas.begin(now_s, now_s < self._new_disk_until_s)
        self._alerts.forget(edition - 1)
        if self._cracks.has_gaps:
            self._rest.stir(edition)
        self._rest.begin(edition, self.lease.is_held(now_s))
        if self._rest.is_resting:
            self._step = DRAW + 1
            self._word = vicinity.word(self._vicinity.tag, *self._own.doubt(now_s < self._word_s))
        else:
            self._prepare_to_draw(now_s)

    def _renew_words(self, now_s: float, edition: int) -> None:
        """Radios far off may carry the stake's word forward, so it must hold for this edition or be taken back."""
        self._vicinity.renew_words(edition)
        if now_s < self._word_s:
            if self._own.last_reach_m(expiry_s := self._calendar.expiry_s(edition), now_s) <= USABLE_REACH_M:
                self._word_s = expiry_s
            else:
                self._recant(now_s, expiry_s)

    def _prepare_to_draw(self, now_s: float) -> None:
        calendar, edition = self._calendar, self._own.edition
        self._step = 0 if edition >= 0 and now_s < calendar.time_s(edition, DRAW) else DRAW + 1
        self._atlas.prepare(self._ends_s if self.lease.is_held(now_s) else calendar.stale_s(edition), self._step == 0)

    def _hear(self, now_s: float, heard: list[Frame]) -> None:
        tiled: tuple[list[bytes], list[bytes]] = [], []  # by the edition's lowest bit
        for arrived_s, frame in heard:
            if not self._sender.editions.is_sound(frame):
                continue
            kind, edition = frames.kind_and_edition(frame, self._own.edition)
            if kind == TILES:
                tiled[edition % 2].append(frame)
                self._is_mapped = True
            elif kind == PULSE:
                self._is_mapped = True
                self._lookout.hear_pulse(now_s, arrived_s, frame)
            elif kind >= ALERT:
                self._lookout.hear_alarm(now_s, kind, edition, frame[frames.BODY])
            elif kind == MEND:
                self._atlas.hear_complaint(edition, frame[frames.BODY])
            elif kind >= ASK:
                self._lookout.alert_again(self._restarted)
                self._recant_again(now_s)
                self._atlas.answer(edition, frame[frames.BODY], kind == RECRUIT)
            elif len(body := frame[frames.BODY]) % records.WORD.size == 0 and body:
                self.lease.hear_word(now_s, arrived_s, body)
                self._hear_words(now_s, kind, edition, body)
        for edition in (self._own.edition, self._own.edition - 1):
            self._atlas.hear_tiles(edition, tiled[edition % 2])

    def _hear_words(self, now_s: float, kind: int, edition: int, body: bytes) -> None:
        had_vouched = self._vicinity.has_vouched(tag := records.tag_in(body), edition)
        if kind == RECANT:
            self._seek(now_s, body)
        known = self._vicinity.hear(edition, body)
        if known and known.doubt == vicinity.VOUCHES:
            self.spot_checks.note_word(tag, known)
        if not had_vouched and self._vicinity.has_vouched(tag, edition) and self.lease.is_held(now_s):
            self._join_second_call(now_s)
        if len(body) > records.WORD.size:
            joined = self._cracks.suspicions.mutual(now_s)
            self._cracks.hear(now_s, body)
            if self._cracks.suspicions.mutual(now_s) - joined:
                self._mark_suspected_links(now_s)
            self._witness.hear(body)
            self._amnesia.hear(body)
            if now_s < self._new_disk_until_s:
                self._cracks.hear_reminders(now_s, body)
                self._has_heard_of_gap |= records.names_open_link(body)
                self._has_all_clear |= records.has_all_clear(body)
            self._due_s = min(self._due_s, self._cracks.due_s)
            links = len(self._vicinity.open_links)
            self._vicinity.hear_gaps(edition, body)
            if vicinity.has_no_place(body) and (own := self._own.place) is not None:  # so it can bar none of them
                for disc in self._vicinity.open_discs(body, own):
                    self._atlas.guess(*disc)
            if records.names_open_link(body):
                self._rest.stir(self._own.edition, has_hazard=len(self._vicinity.open_links) > links)
        if kind == RECANT:
            self._rest.stir(self._own.edition)
            if known:
                known.is_standing = False
        if kind == RECANT and (self._witness.hear_recant(tag) or self._cracks.is_open_to(tag)):
            self._owe_gaps(now_s)
        if kind == RECANT and known:
            self._lookout.hear_recant(now_s, known)

    def _introduce_or_draw(self, now_s: float) -> None:
        edition, place, step, around = self._own.edition, self._own.place, self._step, self._vicinity
        last_m = self._own.last_reach_m(expiry_s := self._calendar.expiry_s(edition), now_s)
        vouches = step <= DRAW and not self._recants and last_m + SPARE_M * (self._word_s < expiry_s) <= USABLE_REACH_M
        vouches = vouches and (self._word_s >= expiry_s or not self._amnesia.could_hide_gap(now_s))
        if vouches and self._word_s < expiry_s and self._sender.is_starved:
            vouches, self._starved = False, edition
        if vouches:
            self._word_s, self._is_mapped, self._sender.has_vouched, self._call_s = expiry_s, True, True, math.inf
        self._own.note_word()
        if step < DRAW or self._recants:
            body = self._word = vicinity.word(around.tag, *self._own.doubt(vouches))
            room = min(self._sender.frame_room, self._sender.budget.limit(Priority.WORD) - self._sender.frame_cost)
            most = min(MOST_REPORTS, max(room // len(body) - 1, 0))
            if step == 0:
                body += self._gaps(most)
            elif step == DRAW - 1 and place is not None:
                body += around.reports(edition, place, now_s, most)
            if self._recants:
                self._recants -= self._sender.send(RECANT, edition, body)
            elif vouches or around.has_voucher(edition) or self._cracks.has_open_link:  # or nobody has a use for it
                is_sent = self._sender.send(WORD, edition, body)
                if vouches and not is_sent and self._sender.is_leased and self._sender.is_calm:
                    # A survey that has just spoken reserves all its bucket. No word would close this ground for long.
                    self._sender.send(WORD, edition, self._word, Priority.SURVEY)
        if step == DRAW:
            self._lookout.note_drawing(self._sender.worded == edition)
            origin = around.silent_side(edition, place, now_s)
            if origin is not None and self._calendar.is_general(edition):
                self._lookout.suspect(now_s, edition - 1, origin)
            self._draw(now_s, place, 0.0 if vouches else self._own.radius)
            if place is not None and self._own.reach_m <= USABLE_REACH_M:
                around.keep_bearings(place, {about & records.TAG for about, _ in self._standing})
            hazards = self._marked | {(each, "opening") for each in self._cracks.slipped}
            self._atlas.mark_hazards(hazards, is_new=self._rest.has_news(edition))
        self._step += step <= DRAW

    def _draw(self, now_s: float, place: complex | None, own_radius: float) -> None:
        if place is None or not (sheet := self._atlas.sheet(self._own.edition)):
            self._atlas.note_drawing(must_relay=True)
            return
        around = self._vicinity.around(self._own.edition, place, own_radius, int(now_s // DAY_S))
        self._atlas.note_drawing(must_relay := drawing.must_relay(around))
        self._mark_triangles(place, sheet)
        self._mark_suspected_links(now_s)
        for offset in self._cracks.unexplained(self._vicinity.offsets(place)):
            sheet.bar(tiles.DOUBT, place + offset / 2, MARGIN_CELLS, is_new=False)
        if now_s < self._new_disk_until_s and not self._has_gap_closed:
            sheet.bar(tiles.NEW_DISKS, place, RANGE_CELLS, is_new=False)
        if self._inherited.stands:
            sheet.bar(tiles.OPENING, place, RANGE_CELLS, is_new=False)
        if not self._vicinity.overflowed:
            apron, copies = APRON_M / self._grid.cell_m, tiles.COPIES - 1 if must_relay else 1
            drawing.draw(around, place.real, place.imag, apron, sheet.tiles, sheet.marks, copies)
            sheet.may_owe = True

    @property
    def _has_gap_closed(self) -> bool:
        """Whether the crevasse that its last disk knew of has been ranged since, and no link is open any more."""
        is_open = self._cracks.has_open_link or self._vicinity.open_links
        return (self._has_all_clear or self._cracks.has_found_closed) and not is_open

    def _mark_suspected_links(self, now_s: float) -> None:
        """Those whose ends agree, but may not hear each other."""
        links, own = self._cracks.suspicions.mutual(now_s), self._own.whereabouts()
        if links and own is not None and (sheet := self._atlas.sheet(self._own.edition)):
            self._rest.stir(self._own.edition)
            for disc in self._vicinity.discs(links, own):
                sheet.bar(tiles.OPENING, *disc, is_new=True)

    def _mark_triangles(self, own: complex, sheet: Sheet) -> None:
        """A crack that enters a triangle of links leaves it too, though slip may hide that from both other sides."""
        for link in () if self._cracks.has_open_link else self._vicinity.open_links:
            if disc := self._vicinity.triangle(link, own):
                sheet.bar(tiles.OPENING, *disc, is_new=self._rest.has_news(self._own.edition))
