"""A stake's part in the map: it gives its word, draws the ground around it, marks its hazards, and may relay."""

import math
from collections.abc import Sequence

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map import drawing, frames, kept_bars, lease, tiles, vicinity
from icestake.stake.hazard_map.alert import FIRST_COPIES, ONE, Alerts
from icestake.stake.hazard_map.budget import MapBudget
from icestake.stake.hazard_map.calendar import DRAW, MENDS, RELEASE, SECOND_CALL, SECOND_RELEASE, Calendar
from icestake.stake.hazard_map.cracks import CrackWatch
from icestake.stake.hazard_map.doubts import Doubt, doubts_about
from icestake.stake.hazard_map.frames import (
    ALERT,
    ASK,
    FIRST,
    MEND,
    PULSE,
    RECANT,
    RECRUIT,
    RUMOUR,
    TILES,
    WORD,
    Editions,
)
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.rest import Rest
from icestake.stake.hazard_map.sheet import BASE_BYTES, Sheet, has_new_bars
from icestake.stake.hazard_map.vicinity import NO_PLACE, PAD_M, TAG, VOUCHES, Vicinity
from icestake.stake.hazard_map.witness import Witness
from icestake.stake.ledger.disk import Disk
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, Frame, Pattern, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.neighbours import Neighbours

SPARE_M = 0.15  # a word is given with this much reach to spare, or every wobble would have to be recanted
RECANTS, RECANT_ROUNDS = 2, 4  # at once, then so often while the word is out, the stake unusable and no alert heard
WARNING_ROUNDS = 20  # a recant needs this long to spread. Sent any sooner, it is mostly for a wobble that passes
RETELLS, RETELL_ROUNDS = 3, 2.5  # of its open links: when one is new, or its far end may have lost its disk
MOST_REPORTS = 6
HEIR_EDITIONS = 2  # a bar is inherited so shortly before a new disk's mark ends, when any reminder has long come
APRON_M = 4.0  # stakes vouch for this much ground beside their links; the central map allows 6
HAZARD_CELLS = 0.4 * RANGE_CELLS  # round a lost stake, as on the central map
_HAZARDS = {"lost": tiles.LOST, "cut": tiles.LOST, "opening": tiles.OPENING}
_ALARMS = RECANT, ALERT, RUMOUR, PULSE
_FOR_A_LEASE = (lease.URGENT_PULSE,)  # frames that are passed on between wakes ...
_FOR_A_LAPSE = *_FOR_A_LEASE, frames.ALERTS  # ... under a lease ...
_FOR_ANY_NEWS = *_FOR_A_LAPSE, frames.RECANTS  # ... and where news is due soon
_NEVER = -math.inf
_NOTHING: list[bytes] = []


def _reach_m(estimate: Estimate) -> float:
    first = estimate.region[0]
    if len(estimate.region) == 1 and first.x == estimate.x and first.y == estimate.y:
        return first.a
    return max(math.hypot(lobe.x - estimate.x, lobe.y - estimate.y) + lobe.a for lobe in estimate.region)


class Mapper:
    """In each wake: `sift`, and `speak` once the estimate is out. Nothing here shapes an estimate."""

    # Beyond 30 attributes, CPython gives each instance a dictionary of its own, which is slower to read.
    __slots__ = (
        "_alerts",
        "_began_s",
        "_bound_m_per_s",
        "_broken_s",
        "_calendar",
        "_call_s",
        "_cracks",
        "_due_s",
        "_edition",
        "_editions",
        "_ends_s",
        "_estimate",
        "_first_wanted",
        "_frame_cost",
        "_frame_room",
        "_grid",
        "_has_heard_of_gap",
        "_has_vouched",
        "_idle_relay_on",
        "_inbox",
        "_inherited",
        "_is_mapped",
        "_is_on",
        "_is_relay",
        "_kept",
        "_lapse_s",
        "_last_place",
        "_least",
        "_map_budget",
        "_marked",
        "_mends_s",
        "_new_disk_until_s",
        "_out",
        "_owes",
        "_recant_s",
        "_recants",
        "_recruited",
        "_relayed",
        "_release_s",
        "_rest",
        "_restarted",
        "_retell_s",
        "_retells",
        "_round_s",
        "_sheets",
        "_stale_s",
        "_standing",
        "_starved",
        "_step",
        "_survey",
        "_vicinity",
        "_witness",
        "_word",
        "_word_s",
        "lease",
        "relay_on",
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
    ) -> None:
        self._new_disk_until_s = new_disk_until_s
        self._standing, self._survey, self._is_on = alarms.standing, survey, is_on
        self._grid, self._calendar, self._round_s = Grid(model), Calendar(model), model.round_s
        self._vicinity = Vicinity(neighbours.address, neighbours, self._grid, model)
        self._cracks = CrackWatch(neighbours, self._vicinity, alarms, disk, model)
        self._witness = Witness(self._vicinity, disk)
        self._kept: kept_bars.KeptBars | None = None
        self._inherited, self._has_heard_of_gap = kept_bars.InheritedBar(disk), False
        self._alerts, self._rest = Alerts(model.round_s), Rest(self._calendar, model.round_s)
        radio = model.sheet.radio
        self._frame_cost = radio.frame_overhead_bytes + frames.FRAMING_BYTES
        self._frame_room = min(radio.max_frame_bytes, 255) - self._frame_cost
        self._map_budget = MapBudget(budget, is_on * (self._frame_cost + vicinity.WORD.size))
        self._map_budget.reserve(True)
        self.lease = lease.Lease(neighbours, model)
        self._bound_m_per_s = model.bound_m_per_s
        self._edition, self._editions = -1, Editions(survey, -1)
        self._sheets: dict[int, Sheet] = {}  # by edition
        self._inbox: list[Frame] = []
        self._relayed: tuple[bytes, ...] = ()  # frames that were read since the last wake
        self._idle_relay_on: tuple[Pattern, ...] = _FOR_A_LEASE * (is_on and model.sheet.power is None)
        self.relay_on = self._idle_relay_on
        self._out: list[bytes] = []
        self._step = DRAW + 1  # the round of the edition whose work comes next
        self._due_s = self._began_s = self._ends_s = _NEVER  # when there is next any work; this edition's span
        self._release_s = self._stale_s = self._lapse_s = _NEVER  # two of this edition, and one of that before
        self._word_s = _NEVER  # until when the stake's word is out
        self._last_place: dict[int, complex] = {}  # of its last word that had one, by the editions for which it serves
        self._word, self._retells, self._retell_s = b"", 0, math.inf  # its last in this edition, to repeat with gaps
        self._broken_s, self._recant_s = _NEVER, math.inf  # the same of a word that failed; when to say so again
        self._call_s = math.inf  # this edition's second call, while the stake has given no word in it
        self._mends_s = [math.inf]  # the next is last
        self._recants, self._owes = 0, False
        self._is_mapped = self._has_vouched = False  # whether there may be a map; this life has given its word
        self._least = tiles.FAR  # how near a tile must be to be sent: until its release, it only gathers its pieces
        self._is_relay, self._recruited = False, -9
        self._restarted = -9  # the edition in which this life began, unless it is the first
        self._starved = -9  # the last edition in which it gave no word only for want of bytes
        self._first_wanted = FIRST
        self._estimate: Estimate
        self._marked: set[tuple[int, str]] = set()  # the alarms that have been looked at

    @property
    def due_s(self) -> float:
        """When it next needs a wake, unless a frame fits `wake_on`. A resting stake turns its pages at any wake."""
        if not self._is_on:
            return math.inf
        if self._owes or self._recants or self._map_budget.is_wanted or self.lease.asks_check:
            return _NEVER
        if not self._rest.is_resting:
            return self._due_s
        next_s = self._ends_s if self._rest.draws(self._edition + 1) else math.inf
        return min(next_s, self._recant_s, self._retell_s, self._cracks.due_s, self._alerts.due_s)

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        return frames.FOR_RELAYS if self._first_wanted == FIRST else frames.FOR_ALL

    def sift(self, heard: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the map's frames, and returns the rest. Near a handheld, every stake passes on new bars."""
        rest = []
        if heard:
            self._rest.hear(self._edition, heard[0][0], heard[-1][0])
        for frame in heard:
            if (data := frame[1]) < FIRST:
                rest.append(frame)
            elif data >= self._first_wanted or (self._map_budget.is_wanted and has_new_bars(data)):
                self._inbox.append(frame)
        return rest

    def take(self, readings: Sequence[Reading], now_s: float) -> None:
        """Takes the stake's readings, in which it looks for cracks."""
        self._cracks.take(readings, now_s)
        self._due_s = min(self._due_s, self._cracks.due_s)

    def speak(self, now_s: float, estimate: Estimate, spoken: int = 0) -> list[bytes]:
        """The frames to send, which are paid for. Those that the stake has `spoken` in this wake serve as pulses."""
        ahead_s = min(self._word_s - now_s, WARNING_ROUNDS * self._round_s)
        if ahead_s > 0 and _reach_m(estimate) + estimate.grown_m(ahead_s, self._bound_m_per_s) > USABLE_REACH_M:
            self._recant(now_s, self._word_s)
        has_chores = now_s >= self._due_s or self._standing != self._marked
        is_pulsing = self.lease.is_held(now_s) or self.lease.asks_check or self._map_budget.is_wanted
        if not ((has_chores or self._inbox or self._owes or is_pulsing) and self._is_on):
            return _NOTHING
        self._out, self._estimate = [], estimate
        if has_chores:
            self._turn_pages(now_s)
        if self._inbox:
            self._hear(now_s, [frame for frame in self._inbox if frame.payload not in self._relayed])
            self._inbox, self._relayed = [], ()
        is_leased = self._follow_lease(now_s)
        if is_leased and self._starved == self._edition and self._step > DRAW:  # it makes up its part now
            self._starved, self._step, has_chores = -9, 0, True
        if is_leased and now_s >= self._call_s:
            has_chores |= self._answer_second_call(now_s)
        if is_leased:
            self._take_back_lapsed_words(now_s, *self.lease.lapsed(now_s))
        if self._standing != self._marked and self._whereabouts() is not None:
            self._take_alarms(now_s)
        if self._alerts.held or self._alerts.rumour:
            self._send_alerts(now_s)
        if has_chores or self._recants:
            self._do_chores(now_s)
        if self._alerts.held or self._alerts.rumour:
            self._due_s = min(self._due_s, self._alerts.due_s)
        if is_leased or self.lease.asks_check:
            self._pulse(now_s, spoken)
        if self._owes:
            self._send_tiles(now_s)
        return self._out

    def relay(self, now_s: float, heard: Sequence[Frame]) -> list[bytes]:
        """Between wakes, it passes on a new lease, and news that a handheld needs at once."""
        news = {each.payload: each for each in heard if each.payload >= FIRST and each.payload not in self._relayed}
        self._out, self._relayed = [], (*self._relayed, *news)
        was_urgent, self.lease.is_urgent = self.lease.is_urgent, False
        self._hear(now_s, list(news.values()))
        if self._follow_lease(now_s):
            if any(alert.is_new for alert in self._alerts.held.values()):
                self._send_alerts(now_s)
            for _ in range(FIRST_COPIES * self.lease.is_urgent):
                self._send(PULSE, self._edition, self.lease.body(now_s, self._pulse_room, reports=False))
        self.lease.is_urgent |= was_urgent
        return self._out

    def _follow_lease(self, now_s: float) -> bool:
        held = self.lease
        if is_leased := held.is_held(now_s):
            oldest_edition = self._edition - (self._lapse_s < math.inf)
            held.review(now_s, self._vicinity.known, oldest_edition, self._map_budget.is_calm)
        self._map_budget.want(is_leased, max(held.frames, 1) * held.pulse_bytes)
        self.relay_on = (_FOR_ANY_NEWS if held.frames else _FOR_A_LAPSE) if is_leased else self._idle_relay_on
        return is_leased

    def _answer_second_call(self, now_s: float) -> bool:
        """Begins the edition's work again, if it is that time and the stake can vouch."""
        calendar, edition, self._call_s = self._calendar, self._edition, math.inf
        is_time = calendar.time_s(edition, SECOND_CALL - 1) <= now_s < calendar.time_s(edition, SECOND_CALL + DRAW)
        is_able = self._last_reach_m(calendar.expiry_s(edition), now_s) + SPARE_M <= USABLE_REACH_M
        if not (is_time and is_able and edition >= 0 and self._step > DRAW and edition not in self._alerts.held):
            return False
        self._step, self._least, self._first_wanted, self._due_s = 0, tiles.HOME, FIRST, now_s
        self._release_s, self._stale_s = calendar.time_s(edition, SECOND_RELEASE), self._ends_s
        return True

    def _join_second_call(self, now_s: float) -> None:
        """A neighbour's late word opens ground that this stake draws, and that neighbour may have missed its word."""
        if now_s >= self._calendar.time_s(self._edition, SECOND_CALL - 1):
            self._call_s = now_s

    @property
    def _pulse_room(self) -> int:
        return min(self._frame_room, self._map_budget.alarm_bytes - self._frame_cost)

    def _pulse(self, now_s: float, spoken: int) -> None:
        for later in reversed(range(self.lease.owed(now_s, spoken))):
            room = self._pulse_room - later * (self.lease.pulse_bytes + 1)
            if self._send(PULSE, self._edition, self.lease.body(now_s, room)):
                self.lease.note_sent(now_s)

    def _take_back_lapsed_words(self, now_s: float, tags: list[int], may_hide_others: bool) -> None:
        if not tags or self._edition < 0:
            return
        silent = [known for tag in tags if (known := self._vicinity.known.get(tag))]
        if may_hide_others and (own := self._whereabouts()) is not None:
            places = [known.place for known in silent if known.place is not None]
            origin = min(places, key=lambda place: abs(Vicinity.offset(place, own)), default=own)
            self._alerts.take(self._edition, origin, self._standpoint)
            for known in silent:
                known.is_standing = False
            return
        for known in silent:
            self._bar_word(now_s, known, is_late=True)

    def _bar_word(self, now_s: float, known: vicinity.Known, is_late: bool = False) -> None:
        known.is_standing = False
        place = known.vouched_at if now_s < self._calendar.expiry_s(known.vouched) else None
        if place is None or not (sheet := self._sheet(self._edition)):
            return
        if not self.lease.is_held(now_s):
            sheet.bar(tiles.DOUBT, place, PAD_M / self._grid.cell_m, is_new=True)
            return
        for doubt in filter(sheet.take_doubt, doubts_about(place, PAD_M / self._grid.cell_m)):
            self.lease.pass_on(doubt, is_late)

    def _hear_doubts(self, now_s: float, doubts: list[Doubt], is_late: bool) -> None:
        """Where the lease ends, they go on in tiles."""
        is_leased = self.lease.is_held(now_s)
        if doubts and (sheet := self._sheet(self._edition)):
            for doubt in doubts:
                if sheet.take_doubt(doubt, is_owed=not is_leased) and is_leased:
                    self.lease.pass_on(doubt, is_late)
                self.lease.doubts.count_copy(doubt)

    def _recant(self, now_s: float, until_s: float) -> None:
        self._word_s, self._recants, self._due_s = _NEVER, RECANTS, now_s
        self._rest.stir(self._calendar.edition(now_s))
        self._broken_s, self._recant_s = until_s, now_s + RECANT_ROUNDS * self._round_s

    def _alert_again(self) -> None:
        """Alerts name the rim of a patch that has restarted, since nobody inside it remembers who had vouched."""
        if (own := self._place) is not None:
            for edition in [each for each in self._alerts.held if each <= self._restarted]:
                self._alerts.take(edition, own, own)
        self._alerts.answer()

    def _recant_again(self, now_s: float) -> None:
        """Whoever asks may have missed it. The alert that this stake holds may name a stake much further off."""
        if now_s < self._broken_s and _reach_m(self._estimate) > USABLE_REACH_M:
            self._recants, self._due_s = max(self._recants, 1), now_s

    def _turn_pages(self, now_s: float) -> None:
        if now_s >= self._ends_s:
            if self._lapse_s < math.inf and self._rest.is_resting:  # it has slept through that
                self._close_last_edition(now_s)
            self._begin(now_s)
        if now_s >= self._release_s:
            self._release_s, self._least, self._owes = math.inf, tiles.FAR, True
            if self._first_wanted == FIRST and (sheet := self._sheets.get(self._edition)):
                sheet.release()
        if now_s >= self._lapse_s:
            self._close_last_edition(now_s)

    def _close_last_edition(self, now_s: float) -> None:
        self._lapse_s, edition = math.inf, self._edition
        self._editions.close(edition - 1)
        expired = self._sheets.pop(edition - 1, None)
        is_sound = self._first_wanted == FIRST and edition - 1 not in self._alerts.held
        if expired and is_sound and self._rest.carries(edition, now_s):
            if sheet := self._sheets.get(edition):
                sheet.carry(expired)
            self._sheets[edition], self._stale_s = sheet or expired, _NEVER
        else:
            self._keep_bars(now_s, expired)
        self._alerts.forget(edition)

    def _keep_bars(self, now_s: float, expired: Sheet | None) -> None:
        if not expired or not (self._kept or expired.tiles[:, kept_bars.OPENING].any()):
            return
        kept, sheet = self._kept or kept_bars.KeptBars(), self._sheets.get(self._edition)
        kept.turn_page(kept_bars.without_guesses(expired.tiles), now_s, sheet.tiles if sheet else None)
        self._kept = kept if kept.drawn_s < math.inf else None
        self._restore_bars()
        is_due = now_s < self._new_disk_until_s <= self._calendar.expiry_s(self._edition + HEIR_EDITIONS)
        is_forgotten = is_due and not (self._has_heard_of_gap or self._cracks.has_open_link)
        if is_forgotten and (place := self._place) is not None and kept_bars.is_barred(expired.tiles, place):
            self._inherited.inherit()

    def _restore_bars(self) -> None:
        if self._kept and (sheet := self._sheets.get(self._edition)):
            sheet.bar_again(self._kept.to_restore(sheet.tiles))
            self._owes = True

    def _do_chores(self, now_s: float) -> None:
        if now_s >= self._recant_s:
            is_broken = now_s < self._broken_s and _reach_m(self._estimate) > USABLE_REACH_M
            self._recant_s = now_s + RECANT_ROUNDS * self._round_s if is_broken else math.inf
            self._recants = max(self._recants, is_broken and self._is_mapped and not self._alerts.held)
        if 0 < self._step <= DRAW:
            self._cracks.hurry(now_s)
        if self._step <= DRAW or self._recants:
            self._introduce_or_draw(now_s)
        if now_s >= self._mends_s[-1]:
            self._mends_s.pop()
            self._mend()
        if now_s >= self._retell_s and self._word and not self._recants:
            self._retell(now_s)
        if now_s >= self._cracks.due_s:
            speed = math.hypot(self._estimate.vx, self._estimate.vy) or self._estimate.growth_m_per_s / 2
            slipped = self._cracks.slipped
            if self._cracks.look(now_s, self._place, speed):
                self._owe_gaps(now_s)
            self._mark_hazards({(each, "opening") for each in self._cracks.slipped - slipped}, is_new=True)
        if self._standing != self._marked and self._whereabouts() is not None:
            self._take_alarms(now_s)
        next_s = min(self._ends_s, self._release_s, self._lapse_s, self._recant_s, self._cracks.due_s)
        next_s = min(next_s, self._mends_s[-1], self._retell_s)
        self._due_s = now_s if self._step <= DRAW or self._recants else next_s

    def _take_alarms(self, now_s: float) -> None:
        news, self._marked = self._standing - self._marked, set(self._standing)
        self._mark_hazards(news, is_new=True)
        kinds = {kind for _, kind in news}
        if kinds & _HAZARDS.keys():
            self._rest.stir(self._edition, has_hazard=True)
        if "opening" in kinds:
            self._owe_gaps(now_s)
        if "cut" in kinds:
            self._take_back_cut_words(now_s)

    def _take_back_cut_words(self, now_s: float) -> None:
        """A stake that nobody hears cannot recant. Two may be the rim of any number, so they raise an alert."""
        cut = [self._vicinity.known.get(about & TAG) for about, kind in sorted(self._marked) if kind == "cut"]
        words = [
            (known, known.vouched_at)
            for known in cut
            if known and known.vouched_at is not None and now_s < self._calendar.expiry_s(known.vouched)
        ]
        for known, origin in words:
            known.is_standing = False
            if len(words) > 1:
                self._alerts.take(known.vouched, origin, self._standpoint)
            else:
                self._suspect(now_s, known.vouched, origin)

    def _owe_gaps(self, now_s: float) -> None:
        self._retells, self._retell_s = RETELLS, min(self._retell_s, now_s + RETELL_ROUNDS * self._round_s)
        self._due_s = min(self._due_s, self._retell_s)

    def _retell(self, now_s: float) -> None:
        """It waits until it can be paid for, since the far end's refill comes first."""
        gaps = self._gaps(min(MOST_REPORTS, self._frame_room // len(self._word) - 1))
        if not gaps or self._send(WORD, self._edition, self._word + gaps):
            self._retells -= 1
            self._retell_s = now_s + RETELL_ROUNDS * self._round_s if self._retells > 0 else math.inf

    def _gaps(self, most: int) -> bytes:
        own = self._cracks.gaps(most)
        return own + self._witness.reminders(max(most - len(own) // vicinity.WORD.size, 0))

    def _begin(self, now_s: float) -> None:
        calendar, estimate, lead_s = self._calendar, self._estimate, self._round_s / 8  # a neighbour's clock may lead
        edition, passed_s = calendar.edition(now_s + 2 * lead_s), now_s - self._began_s
        if passed_s < math.inf:
            moved = complex(estimate.vx, estimate.vy) * passed_s / self._grid.cell_m
            self._vicinity.begin_edition(edition, moved, passed_s)
            self._witness.end_edition(self._edition)
            if not calendar.is_general(edition):
                self._renew_words(now_s, edition)
        elif now_s > calendar.time_s(0, 1):  # an earlier life may have given its word
            self._recant(now_s, calendar.expiry_s(edition))
            self._restarted = edition
        self._is_mapped |= not calendar.is_general(edition)  # relays may carry a map that gives no sign of itself
        self._edition, self._editions, self._began_s = (
            edition,
            Editions(self._survey, edition, self._vicinity.tag),
            now_s,
        )
        self._ends_s = calendar.time_s(edition + 1) - lead_s
        self._release_s, self._lapse_s = calendar.time_s(edition, RELEASE), calendar.expiry_s(edition - 1)
        self._word, self._call_s = b"", calendar.time_s(edition, SECOND_CALL)
        self._sheets = {each: sheet for each, sheet in self._sheets.items() if each == edition - 1}
        self._alerts.forget(edition - 1)
        self._map_budget.reserve(edition >= 0)
        if self._cracks.has_gaps:
            self._rest.stir(edition)
        self._rest.begin(edition, self.lease.is_held(now_s))
        if self._rest.is_resting:
            self._step, self._least, self._mends_s = DRAW + 1, tiles.FAR, [math.inf]
            self._release_s, self._stale_s = math.inf, _NEVER
            self._word = vicinity.word(self._vicinity.tag, *self._own_doubt(now_s < self._word_s))
        else:
            self._prepare_to_draw(now_s)

    def _renew_words(self, now_s: float, edition: int) -> None:
        """Radios far off may carry the stake's word forward, so it must hold for this edition or be taken back."""
        self._vicinity.renew_words(edition)
        if now_s < self._word_s:
            if self._last_reach_m(expiry_s := self._calendar.expiry_s(edition), now_s) <= USABLE_REACH_M:
                self._word_s = expiry_s
            else:
                self._recant(now_s, expiry_s)

    def _last_reach_m(self, until_s: float, now_s: float) -> float:
        """If it hears nothing more."""
        return _reach_m(self._estimate) + self._estimate.grown_m(until_s - now_s, self._bound_m_per_s)

    @property
    def _own_radius(self) -> float:
        reach_m = _reach_m(self._estimate)
        return (reach_m + 1 if reach_m <= USABLE_REACH_M else 1.5 * reach_m + PAD_M) / self._grid.cell_m

    def _own_doubt(self, vouches: bool) -> tuple[int, complex]:
        """And its place, as a word gives them."""
        if (place := self._place) is None:
            return NO_PLACE, 0j
        return VOUCHES if vouches else vicinity.doubt_of(self._own_radius), place

    def _prepare_to_draw(self, now_s: float) -> None:
        calendar, edition = self._calendar, self._edition
        self._stale_s = self._ends_s if self.lease.is_held(now_s) else calendar.stale_s(edition)
        self._mends_s = [math.inf, *(calendar.time_s(edition, rounds) for rounds in reversed(MENDS))]
        self._step = 0 if edition >= 0 and now_s < calendar.time_s(edition, DRAW) else DRAW + 1
        self._is_relay |= self._step > DRAW  # too late to learn whether others will
        self._first_wanted = FIRST
        self._least = tiles.HOME + (self._step == 0)
        if self._step == 0:
            self._map_budget.widen()

    @property
    def _place(self) -> complex | None:
        """The stake's own, unless it is too vague to be of use."""
        is_placed = _reach_m(self._estimate) < RANGE_CELLS / 2 * self._grid.cell_m
        return self._grid.place(self._estimate.x, self._estimate.y) if is_placed else None

    @property
    def _standpoint(self) -> complex | None:
        """Its place, or else the last that it gave, which is where handhelds still show it."""
        return self._place or self._last_place.get(self._edition)

    def _whereabouts(self) -> complex | None:
        return self._place or self._vicinity.anywhere_near(self._edition)

    def _sheet(self, edition: int) -> Sheet | None:
        """For writing on."""
        self._owes = True
        if edition not in self._sheets and edition >= 0 and (centre := self._whereabouts()) is not None:
            self._sheets[edition] = Sheet(centre)
        return self._sheets.get(edition)

    def _hear(self, now_s: float, heard: list[Frame]) -> None:
        tiled: tuple[list[bytes], list[bytes]] = [], []  # by the edition's lowest bit
        for arrived_s, frame in heard:
            if not self._editions.is_sound(frame):
                continue
            kind, edition = frames.kind_and_edition(frame, self._edition)
            if kind == TILES:
                tiled[edition % 2].append(frame)
                self._is_mapped = True
            elif kind == PULSE:
                self._is_mapped = True
                doubts = self.lease.hear(now_s, arrived_s, frame[frames.BODY])
                self._hear_doubts(now_s, doubts, bool(doubts) and lease.URGENT_PULSE.fits(frame))
            elif kind >= ALERT:
                self._hear_alarm(now_s, kind, edition, frame[frames.BODY])
            elif kind == MEND:
                if sheet := self._sheets.get(edition):
                    self._owes |= sheet.mend(frame[frames.BODY])
            elif kind >= ASK:
                self._alert_again()
                self._recant_again(now_s)
                self._answer(edition, frame[frames.BODY], kind == RECRUIT and not self._is_relay)
            elif len(body := frame[frames.BODY]) % vicinity.WORD.size == 0 and body:
                self.lease.hear_word(now_s, arrived_s, body)
                self._hear_words(now_s, kind, edition, body)
        for edition in (self._edition, self._edition - 1):
            if tiled[edition % 2] and (sheet := self._sheets.get(edition) or self._sheet(edition)):
                sheet.hear(tiled[edition % 2])
                self._restore_bars()
                self._owes = True

    def _suspect(self, now_s: float, edition: int, origin: complex, count: int = ONE) -> None:
        self._alerts.suspect(edition, origin, count, self._standpoint, now_s)

    def _hear_alarm(self, now_s: float, kind: int, edition: int, body: bytes) -> None:
        if len(body) != vicinity.PLACE.size + (kind == RUMOUR):
            return
        origin = vicinity.unpack_place(body)
        if kind == RUMOUR:
            self._suspect(now_s, edition, origin, body[-1])
        elif self._alerts.take(edition, origin, self._standpoint):
            self._alerts.count_copy(edition, now_s)

    def _send_alerts(self, now_s: float) -> None:
        for edition, alert in self._alerts.held.items():
            self._rest.stir(edition)
            copies = FIRST_COPIES if alert.is_new and self._map_budget.is_wanted else int(now_s >= alert.due_s)
            alert.is_new = False
            for _ in range(copies):
                if self._send(ALERT, edition, vicinity.pack_place(alert.origin)):
                    self._alerts.count_copy(edition, now_s)
        if rumour := self._alerts.rumour:
            is_over = now_s >= rumour.until_s or rumour.edition in self._alerts.held
            rumour.owed -= rumour.owed if is_over else self._send(RUMOUR, rumour.edition, rumour.body)
            self._alerts.rumour = rumour if rumour.owed else None

    def _hear_words(self, now_s: float, kind: int, edition: int, body: bytes) -> None:
        """Bars the place for which a stake that recants had vouched."""
        had_vouched = self._vicinity.has_vouched(tag := vicinity.tag_in(body), edition)
        known = self._vicinity.hear(edition, body)
        if not had_vouched and self._vicinity.has_vouched(tag, edition) and self.lease.is_held(now_s):
            self._join_second_call(now_s)
        if len(body) > vicinity.WORD.size:
            self._cracks.hear(now_s, body)
            self._witness.hear(body)
            if now_s < self._new_disk_until_s:
                self._cracks.hear_reminders(now_s, body)
                self._has_heard_of_gap |= vicinity.names_open_link(body)
            self._due_s = min(self._due_s, self._cracks.due_s)
            links = len(self._vicinity.open_links)
            self._vicinity.hear_gaps(edition, body)
            if vicinity.names_open_link(body):
                self._rest.stir(self._edition, has_hazard=len(self._vicinity.open_links) > links)
        if kind == RECANT:
            self._rest.stir(self._edition)
            if known:
                known.is_standing = False
        if kind == RECANT and (self._witness.hear_recant(tag) or self._cracks.is_open_to(tag)):
            self._owe_gaps(now_s)
        if kind == WORD or not known or known.vouched_at is None or now_s >= self._calendar.expiry_s(known.vouched):
            return
        if known.doubt == NO_PLACE and not known.is_rumoured:
            known.is_rumoured = True
            self._suspect(now_s, known.vouched, known.vouched_at)
        is_void = known.doubt == NO_PLACE and known.vouched in self._alerts.held
        carries_bars = self._first_wanted == FIRST or self._map_budget.is_wanted
        if not is_void and carries_bars:
            self._bar_word(now_s, known)

    def _answer(self, edition: int, request: bytes, is_recruited: bool) -> None:
        """A handheld with no relay in range has the stakes beside it ask theirs, and relay for it."""
        sheet = self._sheet(edition) if is_recruited else self._sheets.get(edition)
        self._owes = True
        if sheet and sheet.answer(request) and is_recruited:
            self._recruited, self._first_wanted = self._edition, FIRST
            self._send(ASK, edition, sheet.request())

    def _mend(self) -> None:
        """Where one link joins two groups of relays, a few lost frames stop a tile."""
        sheet, before = self._sheets.get(self._edition), self._sheets.get(self._edition - 1)
        is_able = self._first_wanted == FIRST and self._map_budget.spare_bytes()[1] > 0
        if sheet and before and is_able and (body := sheet.complaint(before, self._frame_room)):
            self._send(MEND, self._edition, body)

    def _introduce_or_draw(self, now_s: float) -> None:
        edition, place, step, around = self._edition, self._place, self._step, self._vicinity
        last_m = self._last_reach_m(expiry_s := self._calendar.expiry_s(edition), now_s)
        vouches = step <= DRAW and not self._recants and last_m + SPARE_M * (self._word_s < expiry_s) <= USABLE_REACH_M
        if vouches and self._word_s < expiry_s and self._map_budget.is_starved:
            vouches, self._starved = False, edition
        if vouches:
            self._word_s, self._is_mapped, self._has_vouched, self._call_s = expiry_s, True, True, math.inf
        if place is not None:
            self._last_place = dict.fromkeys((edition, edition + 1), place)
        if step < DRAW or self._recants:
            body = self._word = vicinity.word(around.tag, *self._own_doubt(vouches))
            room = min(self._frame_room, self._map_budget.spare_bytes()[0] - self._frame_cost)
            most = min(MOST_REPORTS, max(room // len(body) - 1, 0))
            if step == 0:
                body += self._gaps(most)
            elif step == DRAW - 1 and place is not None:
                body += around.reports(edition, place, now_s, most)
            if self._recants:
                self._recants -= self._send(RECANT, edition, body)
            elif vouches or around.has_voucher(edition):  # or nobody here will draw anything
                self._send(WORD, edition, body)
        if step == DRAW:
            origin = around.silent_side(edition, place, now_s)
            if origin is not None and self._calendar.is_general(edition):
                self._suspect(now_s, edition - 1, origin)
            self._draw(now_s, place, 0.0 if vouches else self._own_radius)
            hazards = self._marked | {(each, "opening") for each in self._cracks.slipped}
            self._mark_hazards(hazards, is_new=self._rest.has_news(edition))
        self._step += step <= DRAW

    def _draw(self, now_s: float, place: complex | None, own_radius: float) -> None:
        self._is_relay, self._least = True, min(self._least, tiles.HOME)
        if place is None or not (sheet := self._sheet(self._edition)):
            return
        around = self._vicinity.around(self._edition, place, own_radius, int(now_s // DAY_S))
        self._is_relay = drawing.must_relay(around)
        if not self._is_relay and self._recruited < self._edition - 1:
            self._first_wanted = frames.FIRST_FOR_ALL
            sheet.forgive()
        self._mark_triangles(place, sheet)
        if now_s < self._new_disk_until_s:
            sheet.bar(tiles.NEW_DISKS, place, RANGE_CELLS, is_new=False)
        if self._inherited.stands:
            sheet.bar(tiles.OPENING, place, RANGE_CELLS, is_new=False)
        if not self._vicinity.overflowed:
            apron, copies = APRON_M / self._grid.cell_m, tiles.COPIES - 1 if self._is_relay else 1
            drawing.draw(around, place.real, place.imag, apron, sheet.tiles, sheet.marks, copies)
            sheet.may_owe = True

    def _mark_hazards(self, alarms: set[tuple[int, str]], is_new: bool) -> None:
        """An open or cut link bars all its length. A stake with no known place may be anywhere in range.

        Handhelds remember openings, so a stake that does not know its own place bars them as it would a lost stake.
        """
        near_end, cell_m = self._standpoint, self._grid.cell_m
        for about, kind in alarms:
            if (
                kind not in _HAZARDS
                or (own := self._whereabouts()) is None
                or not (sheet := self._sheet(self._edition))
            ):
                continue
            known, plane = self._vicinity.known.get(about & TAG), _HAZARDS[kind]
            if known is None or known.place is None:
                if kind == "opening" and near_end is not None:
                    length = self._cracks.closed_m(about) / cell_m or RANGE_CELLS
                    sheet.bar(tiles.LOST, near_end, length, is_new)
                    for each in tiles.GUESS:  # this half is remembered. The far end marks the other
                        sheet.bar(each, near_end, length / 2, is_new)
                else:
                    sheet.bar(tiles.LOST, own, RANGE_CELLS, is_new)
            elif kind == "lost":
                sheet.bar(plane, known.place, known.radius + HAZARD_CELLS - PAD_M / cell_m, is_new)
            elif near_end is None:
                sheet.bar(tiles.LOST, known.place, RANGE_CELLS, is_new)
            else:
                half = Vicinity.offset(known.place, near_end) / 2
                sheet.bar(plane, near_end + half, abs(half), is_new)

    def _mark_triangles(self, own: complex, sheet: Sheet) -> None:
        """A crack that enters a triangle of links leaves it too, though slip may hide that from both other sides."""
        for link in () if self._cracks.has_open_link else self._vicinity.open_links:
            if disc := self._vicinity.triangle(link, own):
                sheet.bar(tiles.OPENING, *disc, is_new=self._rest.has_news(self._edition))

    def _send_tiles(self, now_s: float) -> None:
        self._owes, is_relay = False, self._first_wanted == FIRST
        for edition, sheet in self._sheets.items():
            if sheet.may_owe:
                is_old = edition < self._edition  # near a handheld it spreads on, until the new one is released
                least = tiles.FAR if is_old else self._least
                is_over = is_old and not (self._map_budget.is_wanted and self._least > tiles.FAR)
                if is_over or now_s >= self._stale_s or not (is_relay or least > tiles.FAR):
                    sheet.forgive()
                for body in sheet.compose(least, *self._map_budget.tile_bytes(), self._frame_cost, self._frame_room):
                    self._map_budget.spend(self._frame_cost + len(body))
                    self._out.append(self._editions.seal(TILES, edition, body))
                self._owes |= sheet.may_owe
        is_late = any(sheet.owes_hazard for sheet in self._sheets.values())
        self._map_budget.hold(is_late * (self._frame_cost + BASE_BYTES + tiles.LONGEST_BYTES))
        if not (self._owes or is_relay or self._map_budget.is_wanted):
            self._sheets.pop(self._edition, None)

    def _send(self, kind: int, edition: int, body: bytes) -> bool:
        cost = self._frame_cost + len(body)
        if kind == RECANT and self._has_vouched:
            room = self._map_budget.recant_bytes
        else:
            room = self._map_budget.alarm_bytes if kind in _ALARMS else self._map_budget.spare_bytes()[0]
        if cost > room:
            return False
        self._map_budget.spend(cost)
        self._out.append(self._editions.seal(kind, edition, body))
        return True
