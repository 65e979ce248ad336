"""Takes back the words of neighbours that have recanted or fallen silent, and passes such news on to handhelds."""

from icestake.stake.hazard_map import frames, lease, tiles, vicinity
from icestake.stake.hazard_map.alert import FIRST_COPIES, ONE, Alerts
from icestake.stake.hazard_map.atlas import Atlas
from icestake.stake.hazard_map.calendar import Calendar
from icestake.stake.hazard_map.doubts import doubts_about
from icestake.stake.hazard_map.frames import (
    ALERT,
    PULSE,
    RUMOUR,
)
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.hazard_map.rest import Rest
from icestake.stake.hazard_map.sender import Sender
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.vicinity import NO_PLACE, PAD_M, Vicinity
from icestake.stake.integrity.gaps.records import TAG
from icestake.stake.model import Model
from icestake.stake.ports import USABLE_REACH_M, Pattern
from icestake.stake.radio.demands import Priority

LIVE_EDITIONS = 2
_FOR_A_LEASE = (lease.URGENT_PULSE,)  # frames that are passed on between wakes ...
_FOR_A_LAPSE = *_FOR_A_LEASE, frames.ALERTS  # ... under a lease ...
_FOR_ANY_NEWS = *_FOR_A_LAPSE, frames.RECANTS  # ... and where news is due soon


class Lookout:
    def __init__(
        self,
        own: Standpoint,
        around: Vicinity,
        atlas: Atlas,
        sender: Sender,
        held: lease.Lease,
        rest: Rest,
        model: Model,
    ) -> None:
        self._own, self._vicinity, self._atlas = own, around, atlas
        self._sender = sender
        self._grid, self._calendar, self._rest = Grid(model), Calendar(model), rest
        self._unspoken, self._doubted = 0, -1  # live editions that lack any word of its own; the last that it doubted
        self.lease, self.alerts = held, Alerts(model.round_s)
        # On batteries, no neighbour would be listening for a new lease that was relayed at once.
        self._idle_relay_on = () if model.sheet.power else _FOR_A_LEASE
        self.relay_on: tuple[Pattern, ...] = self._idle_relay_on

    def follow_lease(self, now_s: float) -> bool:
        """Returns whether one is held."""
        held = self.lease
        if is_leased := held.is_held(now_s):
            oldest_edition = self._own.edition - (now_s < self._calendar.expiry_s(self._own.edition - 1))
            held.review(now_s, self._vicinity.known, oldest_edition, self._sender.is_calm)
        self._sender.follow_lease(is_leased, max(held.frames, 1) * held.pulse_bytes)
        self.relay_on = (_FOR_ANY_NEWS if held.frames else _FOR_A_LAPSE) if is_leased else self._idle_relay_on
        return is_leased

    @property
    def _pulse_room(self) -> int:
        return min(self._sender.frame_room, self._sender.budget.limit(Priority.ALERT) - self._sender.frame_cost)

    def pulse(self, now_s: float, spoken: int) -> None:
        for later in reversed(range(self.lease.owed(now_s, spoken))):
            room = self._pulse_room - later * (self.lease.pulse_bytes + 1)
            if self._sender.send(PULSE, self._own.edition, self.lease.body(now_s, room)):
                self.lease.note_sent(now_s)

    def take_back_lapsed_words(self, now_s: float) -> None:
        tags, may_hide_others = self.lease.lapsed(now_s)
        if not tags or self._own.edition < 0:
            return
        silent = [known for tag in tags if (known := self._vicinity.known.get(tag))]
        if may_hide_others and (own := self._own.whereabouts()) is not None:
            places = [known.place for known in silent if known.place is not None]
            origin = min(places, key=lambda place: abs(Vicinity.offset(place, own)), default=own)
            self.alerts.take(self._own.edition, origin, self._own.shown_at)
            for known in silent:
                known.is_standing = False
            return
        for known in silent:
            self._bar_word(now_s, known, is_late=True)

    def take_back_cut_words(self, now_s: float, alarms: set[tuple[int, str]]) -> None:
        """A stake that nobody hears cannot recant. Two may be the rim of any number, so they raise an alert."""
        cut = [self._vicinity.known.get(about & TAG) for about, kind in sorted(alarms) if kind == "cut"]
        words = [
            (known, known.vouched_at)
            for known in cut
            if known and known.vouched_at is not None and now_s < self._calendar.expiry_s(known.vouched)
        ]
        for known, origin in words:
            known.is_standing = False
            if len(words) > 1:
                self.alerts.take(known.vouched, origin, self._own.shown_at)
            else:
                self.suspect(now_s, known.vouched, origin)

    def _bar_word(self, now_s: float, known: vicinity.Known, is_late: bool = False) -> None:
        known.is_standing = False
        if known.vouched_at is not None and now_s < self._calendar.expiry_s(known.vouched):
            self.bar(now_s, known.vouched_at, PAD_M / self._grid.cell_m, is_late)

    def bar(self, now_s: float, place: complex, radius: float, is_late: bool) -> None:
        if not (sheet := self._atlas.sheet(self._own.edition)):
            return
        if not self.lease.is_held(now_s):
            sheet.bar(tiles.DOUBT, place, radius, is_new=True)
            return
        for doubt in filter(sheet.take_doubt, doubts_about(place, radius)):
            self.lease.pass_on(doubt, is_late)

    def note_drawing(self, has_spoken: bool) -> None:
        """Neighbours pass on only the words that they hear. One with a dead link draws over a stake that gave none."""
        is_missed = not has_spoken and self._vicinity.has_voucher(self._own.edition)
        self._unspoken = LIVE_EDITIONS if is_missed else max(self._unspoken - 1, 0)

    def doubt_own_ground(self, now_s: float) -> None:
        """Such a stake has no word to take back when it becomes unusable. Nor has one that is not watched."""
        own = self._own
        is_unwatched = self._sender.has_vouched and (self.lease.is_unranged or not self.lease.can_promise)
        is_due = is_unwatched or (self._unspoken and own.reach_m > USABLE_REACH_M)
        if is_due and self._doubted < own.edition and (place := own.shown_at) is not None:
            self._doubted = own.edition
            self.bar(now_s, place, min(own.reach_m / self._grid.cell_m, RANGE_CELLS / 2), is_late=True)

    def hear_pulse(self, now_s: float, arrived_s: float, frame: bytes) -> None:
        """Where the lease ends, its doubts go on in tiles."""
        doubts = self.lease.hear(now_s, arrived_s, frame[frames.BODY])
        is_leased = self.lease.is_held(now_s)
        if doubts and (sheet := self._atlas.sheet(self._own.edition)):
            for doubt in doubts:
                if sheet.take_doubt(doubt, is_owed=not is_leased) and is_leased:
                    self.lease.pass_on(doubt, lease.URGENT_PULSE.fits(frame))
                self.lease.doubts.count_copy(doubt)

    def suspect(self, now_s: float, edition: int, origin: complex, count: int = ONE) -> None:
        self.alerts.suspect(edition, origin, count, self._own.shown_at, now_s)

    def hear_alarm(self, now_s: float, kind: int, edition: int, body: bytes) -> None:
        if len(body) != vicinity.PLACE.size + (kind == RUMOUR):
            return
        origin = vicinity.unpack_place(body)
        if kind == RUMOUR:
            self.suspect(now_s, edition, origin, body[-1])
        elif self.alerts.take(edition, origin, self._own.shown_at):
            self.alerts.count_copy(edition, now_s)

    def alert_again(self, restarted: int) -> None:
        """Alerts name the rim of a patch that has restarted, since nobody inside it remembers who had vouched."""
        if (own := self._own.place) is not None:
            for edition in [each for each in self.alerts.held if each <= restarted]:
                self.alerts.take(edition, own, own)
        self.alerts.answer()

    def send_alerts(self, now_s: float) -> None:
        for edition, alert in self.alerts.held.items():
            self._rest.stir(edition)
            copies = FIRST_COPIES if alert.is_new and self._sender.is_leased else int(now_s >= alert.due_s)
            alert.is_new = False
            for _ in range(copies):
                if self._sender.send(ALERT, edition, vicinity.pack_place(alert.origin)):
                    self.alerts.count_copy(edition, now_s)
        if rumour := self.alerts.rumour:
            is_over = now_s >= rumour.until_s or rumour.edition in self.alerts.held
            rumour.owed -= rumour.owed if is_over else self._sender.send(RUMOUR, rumour.edition, rumour.body)
            self.alerts.rumour = rumour if rumour.owed else None

    def hear_recant(self, now_s: float, known: vicinity.Known) -> None:
        """Bars the place for which that stake had vouched."""
        if known.vouched_at is None or now_s >= self._calendar.expiry_s(known.vouched):
            return
        if known.doubt == NO_PLACE and not known.is_rumoured:
            known.is_rumoured = True
            self.suspect(now_s, known.vouched, known.vouched_at)
        is_void = known.doubt == NO_PLACE and known.vouched in self.alerts.held
        carries_bars = self._atlas.relays or self._sender.is_leased
        if not is_void and carries_bars:
            self._bar_word(now_s, known)

    def pass_on_at_once(self, now_s: float) -> None:
        """Between wakes."""
        if any(alert.is_new for alert in self.alerts.held.values()):
            self.send_alerts(now_s)
        for _ in range(FIRST_COPIES * self.lease.is_urgent):
            self._sender.send(PULSE, self._own.edition, self.lease.body(now_s, self._pulse_room, reports=False))
