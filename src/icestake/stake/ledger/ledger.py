"""Gets each reading onto the disks at both ends of its link, once, and keeps it there.

The asker syncs a reading and then offers it until it is answered. The other end syncs it, acknowledges it, and answers.
A stake that may have lost something stamps its sections with its boot time, and on any change of stamp each
neighbour makes sure that it still holds their log. docs/readings.md outlines the protocol.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from icestake.errors import UserError
from icestake.stake.ledger import delivery, packing, untold
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.admission import Admission
from icestake.stake.ledger.backlog import CROWD, Load
from icestake.stake.ledger.broadcast_replicas import YIELD_ROUNDS, Spares
from icestake.stake.ledger.capacity import LEAST_ROOM, Means
from icestake.stake.ledger.cursor import hash_of
from icestake.stake.ledger.disk import (
    ALL_TIME_S,
    DERIVED_ID,
    Disk,
    DiskDamagedError,
    DiskError,
    Entry,
    each_once,
    peer_of,
)
from icestake.stake.ledger.exchange import Exchange, Synced
from icestake.stake.ledger.log import Revised
from icestake.stake.ledger.overhearing import THIN, Overhearer
from icestake.stake.ledger.pending import NOTHING, OWN_FRAME, RIDE_ALONG, Link
from icestake.stake.ledger.replicas import MISSING_ROUNDS, Copies
from icestake.stake.ledger.senders import MAX_SENDERS, News, RollCall, Rota, Senders
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Supply

ANNOUNCE_ROUNDS = 2.5  # after it boots or meets someone, a stamped stake sends a frame this often, `Means.tries` times
HUSHED_ROUNDS = 6  # ... or this seldom, once a crowd knows of a loss
MAX_BACKLOG = 20  # of readings that await an answer; with more, ranging waits. A poor stake allows none
KEY_OVERHEAD_BYTES = 22  # of a section with one submitted reading, for times under four years
LEAST_RANGE_M = -1.0  # of a submission; a radio can read slightly negative
SLOW_ROOM = 56  # few frames get through on a slow channel, so each carries the repairs of about four links
_MARK_BYTES = 8  # for each reading that a collection takes

_T = TypeVar("_T")


class Ledger:
    """In each wake: `hear` every frame, `sync`; then `measured` and `sync` if there are new readings; then `compose`,
    and `take_said`.

    While `now_s` is below `idle_until_s`, `sync` would do nothing, and neither would `compose` but for the `head`.
    No method raises because of the disk or of what was heard. `sync` reports such trouble in its notes.
    """

    def __init__(
        self,
        own_address: int,
        disk: Disk,
        round_s: float,
        now_s: float,
        means: Means | None = None,
        is_restart: bool = False,
    ) -> None:
        """It `is_restart` if an earlier life may have stored anything, on this disk or on a neighbour's."""
        self.evidence_s: float | None = None  # the stake keeps it current; it is saved along with other commits
        self.malformed = 0  # sections dropped
        self.idle_until_s = -math.inf
        self.head = b""  # of every section: the stamp and the notice
        self.usual: dict[int, tuple[int, bytes]] = {}  # by sender: a boot number and section that `hear` can do without
        self.means = means = means or Means()
        self.senders = Senders(round_s)
        self.load = Load(own_address, means, self.senders, round_s, now_s)
        self.copies = Copies(own_address, self.senders, self.load, means, round_s, now_s)
        self.admission = Admission(self.load, self.senders, means, round_s)
        self.overhearer = Overhearer(own_address, round_s, means.max_room)
        self._roll_call = RollCall(self.senders, round_s, means.is_slow, means.is_cramped)
        self._rota = Rota(own_address, self.senders, round_s, now_s)
        self._own, self._tag = own_address, wire.tag(own_address)
        self._disk, self._round_s, self._now_s, self._booted_s = disk, round_s, now_s, now_s
        self._max_key_bytes = min(packing.MAX_KEY_BYTES, means.max_room - wire.STAMP_BYTES - KEY_OVERHEAD_BYTES)
        self._exchange: Exchange | None = None  # None until the disk has been opened
        self._links: dict[int, Link] = {}  # the exchange's
        self._inbox: list[tuple[int, bytes, float, News | None]] = []
        self._doubts: dict[int, bool] = {}  # peers whose logs are yet to be checked, and whether they began empty
        self._result = Synced([], [], [])
        self._lone: Sequence[Reading] = ()
        self._untold = untold.Untold(own_address)
        self._failing = self._has_met = False
        self._saved_delivery = b""
        self._taken = True  # something may be waiting for a commit
        self._fresh_from_s = self._unsure_before_s = self._composed_s = -math.inf
        self._stamp, self._announcements, self._composed = b"", 0, 0
        if is_restart:
            self._begin_life(empty=False)
        if self._attempt(lambda exchange: not exchange.book.tallies) and self._stamp:
            self._begin_life(empty=True)
        self._review()

    def measured(self, peer: int, now_s: float, range_m: float) -> None:
        """Takes one ranging result as a reading."""
        self.record(Reading(self._own, peer, float(round(now_s)), range_m))

    def record(self, reading: Reading) -> None:
        """Takes a measured reading, rounded to a centimetre. It counts once `sync` returns it.

        That is when it is answered. No radio can promise to deliver it in time, so it is not used on trust.
        While refills are behind, it takes one at a time, but for a field log's rows, which come once.
        """
        if self.load.behind and self.backlog and not self.means.twins:
            return
        if reading.a != reading.b and 0 <= reading.range_m <= packing.MAX_RANGE_M:
            self._taken, self.idle_until_s = True, -math.inf
            rounded = reading._replace(range_m=round(reading.range_m * 100) / 100)
            self._attempt(lambda exchange: exchange.measured(rounded))

    def submit(self, now_s: float, key: str, peer: int, range_m: float, may_date: bool = True) -> bool:
        """Takes a reading from outside, to be synced in the next wake. True once it is acknowledged.

        A new one is passed over unless the time is sure enough to date it.
        """
        if not packing.is_key(key) or len(key.encode()) > self._max_key_bytes:
            raise UserError(f"a reading's key must be 1 to {self._max_key_bytes} bytes of printable text")
        if DERIVED_ID.fullmatch(key):
            raise UserError(f"the key {key!r} has the form kept for the ids of measured readings")
        if peer == self._own or not LEAST_RANGE_M < range_m <= packing.MAX_RANGE_M:
            raise UserError("a reading needs two different stakes and a possible range")
        reading = Reading(self._own, peer, float(round(now_s)), range_m + 0.0, key)  # SQLite has no minus zero
        self._taken, self.idle_until_s = True, -math.inf
        return bool(self._attempt(lambda exchange: exchange.submit(reading, now_s, may_date)))

    def restore(self, readings: Sequence[Reading]) -> bool:
        """Takes acknowledged readings from a backup, between wakes. They are not fresh. True once they are synced."""

        def act(exchange: Exchange) -> bool:
            for reading in readings:
                exchange.restore(reading)
            self._doubt(filter(self.senders.stamp_of, {peer_of(reading, self._own) for reading in readings}))
            self._commit(exchange)
            self._pay_doubts(exchange)
            return True

        return self._between_wakes(act)

    def uncollected(self, overheard: bool = True) -> tuple[list[Reading], bytes]:
        """The readings that a crew has yet to take, and a mark that names them. One that may be refused is left."""

        def act(exchange: Exchange) -> list[Entry]:
            return (exchange.spares.entries() if overheard else exchange.spares.lasting()) + self._collectable(exchange)

        entries = self._attempt(act)
        if entries is None:
            raise DiskError("the stake cannot read its disk")
        return each_once(entries, self._own), b"".join({mark_of(entry.reading) for entry in entries})

    def collected(self, mark: bytes, span_s: tuple[int, int] = ALL_TIME_S) -> bool:
        """Takes word that the readings of a mark, all within that span, are safe elsewhere. True once it is synced."""
        marks = {mark[at : at + _MARK_BYTES] for at in range(0, len(mark), _MARK_BYTES)}

        def act(exchange: Exchange) -> bool:
            self._commit(exchange)
            held = exchange.spares.entries(*span_s) + self._collectable(exchange, span_s)
            entries = [entry for entry in held if mark_of(entry.reading) in marks]
            exchange.book.collect([entry for entry in entries if entry.peer != self._own])
            exchange.shed()
            self._commit(exchange)
            exchange.outbox.relax(entries)
            exchange.spares.drop(entries)
            self._untold.waiting = [each for each in self._untold.waiting if mark_of(each) not in marks]
            self.admission.note_collection()
            self.copies.note_collection()
            return True

        return self._between_wakes(act)

    def forget(self, readings: Sequence[Reading]) -> None:
        """Takes a neighbour's word that these are safe elsewhere, which is enough to free overheard copies."""
        self._attempt(lambda exchange: exchange.spares.forget(readings))

    def hear(self, sender: int, section: bytes, now_s: float, boot: int = 0) -> bool:
        """Takes the section of any valid frame, even an empty one, with the time at which the frame arrived.

        Returns whether the sender, or its life, is new.
        """
        usual, is_awaited = self.usual.get(sender), sender in self._links
        if usual == (boot, section) and not is_awaited:
            return False
        is_named = len(section) > wire.BATCH_BYTES and (self._tag in section or wire.EVERYONE in section)
        is_named = is_named or (len(section) > wire.HEAD_BYTES and self.overhearer.follows(sender))
        if usual and usual[0] == boot and usual[1] == wire.head_of(section) and not (is_awaited or is_named):
            return False
        if len(self.usual) >= MAX_SENDERS - 1:
            self.usual.clear()
        news = self.senders.hear(sender, boot, section, now_s)
        self.copies.note_frame(now_s)
        if news in (News.MET, News.RESTARTED):
            self._doubts[sender] = news is News.RESTARTED and wire.began_empty(wire.stamp_of(section))
            self.copies.note_restart(sender, now_s)
        self._has_met |= news is not None
        if news and self._stamp:
            self._announcements = self.means.tries  # the sender has not seen my stamp yet, or has forgotten it
        if self.senders.is_refilling(sender):
            self.usual.pop(sender, None)
        else:
            self.usual[sender] = boot, wire.head_of(section)
        if is_awaited or is_named or news in (News.MET, News.RESTARTED):
            self._inbox.append((sender, section, now_s, news))
        self.idle_until_s = -math.inf
        return news is not None

    @property
    def awaited(self) -> Iterable[int]:
        """The stakes that owe an answer. A frame from any other matters only for its head or by naming this stake."""
        return self._links.keys()

    def sync(self, now_s: float) -> Synced:
        """Acts on everything taken since the last call, in at most one commit."""
        self._now_s = now_s
        if self._taken or self._failing or self._inbox or self._doubts:
            self._taken = False
            self._attempt(self._sync)
            self._attempt(Exchange.save_refills)
            self._inbox.clear()
        if now_s >= self._roll_call.due_s:
            self._attempt(self._repair_unheard)
        if now_s >= self._rota.due_s and not self.load.saving:
            self._attempt(self._compare)
        if now_s >= self.copies.due_s:
            self.usual.clear()  # so that each sender is noted as heard now and then
            self._attempt(self._copy)
            self._has_met = True
        is_strained = self.means.is_scarce or self.load.delivery.is_poor  # there it would keep a stake from its place
        is_yielding = self._stamp and now_s < self._booted_s + YIELD_ROUNDS * self._round_s  # to its refill
        if self._untold.waiting and not (is_yielding or (is_strained and self.admission.is_busy)):
            self._attempt(lambda exchange: self._untold.tell(exchange.spares, self.load.census, now_s))
        if self._has_met:
            self._has_met = False
            self.overhearer.choose(self.senders.heard_s, now_s - MISSING_ROUNDS * self._round_s)
        self._review()
        return self.take_said()

    @property
    def due_s(self) -> float:
        """When it needs a wake. A peer that has stopped answering is worth one only for each try."""
        return self._due_s(all(link.stalled for link in self._links.values()))

    @property
    def patient_due_s(self) -> float:
        """The same on a battery, where the answer to a measured reading is not worth a wake either."""
        return self._due_s(True) if self._exchange and self._exchange.outbox.is_routine else self.due_s

    def _due_s(self, is_waiting: bool) -> float:
        exchange, is_busy = self._exchange, self._announcements or self._failing or self._taken or self._doubts
        if not exchange or is_busy or self.load.saving or not is_waiting:
            return -math.inf
        says_s = min(exchange.outbox.due_s, exchange.spares.due_s, self.overhearer.due_s)
        return min(says_s, self.copies.due_s, self._roll_call.due_s)

    @property
    def only_offers(self) -> bool:
        """Whether all that it has to say is new measured readings, which nothing uses until they are answered."""
        exchange = self._exchange
        return bool(exchange and exchange.outbox.only_offers and not (self._announcements or self.load.saving))

    @property
    def announcing(self) -> bool:
        """Whether some neighbour may not have seen the stamp yet."""
        return self._announcements > 0

    def urgency(self, now_s: float) -> int:
        """0: nothing to say. 1: call `compose` if a frame goes anyway. 2: worth a frame of its own."""
        if self.load.sits_out(now_s):
            return RIDE_ALONG
        is_rare = self.load.hushed and not self.load.has_air_for_all
        if self._announcements and self._is_rested(now_s, HUSHED_ROUNDS if is_rare else ANNOUNCE_ROUNDS):
            return OWN_FRAME
        urgency = self._exchange.outbox.urgency(now_s) if self._exchange else NOTHING
        if self._due_spares(now_s) or (now_s >= self.overhearer.due_s and not self.load.saving):
            return OWN_FRAME
        if self.load.hushed and not (self._is_rested(now_s) or self.load.pressed or self.load.is_hub):
            urgency = min(urgency, RIDE_ALONG)
        return urgency or (RIDE_ALONG if self.head or self.overhearer.codes or self.overhearer.least_room else NOTHING)

    def overdue(self, now_s: float) -> bool:
        """True if a new reading is running late: stop ranging, and give `compose` a whole frame without delay."""
        return self._exchange is not None and bool(self._links) and self._exchange.outbox.overdue(now_s)

    def hurried(self, now_s: float) -> bool:
        """Whether a frame for the ledger must not wait until other records can be paid for too."""
        unannounced = bool(self._stamp) and self._composed < self.means.tries and self._is_rested(now_s)
        is_awaited = self._exchange is not None and self._exchange.outbox.is_answer_urgent
        is_loaded = self.load.pressed or self.load.queued or self.load.late
        return unannounced or is_awaited or is_loaded or self.overdue(now_s)

    def least_room(self, now_s: float) -> int:
        """The smallest `room` that is worth composing: everything that is waiting can make progress in it."""
        head, most = len(self.head), None
        if self.load.pressed and self.means.is_slow:
            most = SLOW_ROOM - head
        elif self.load.pressed or self.load.queued or self.overdue(now_s):
            most = self.means.batch_room - head
        elif self.hurried(now_s):
            most = LEAST_ROOM
        room = self._exchange.outbox.least_room(now_s, most) if self._exchange else 0
        if spares := self._due_spares(now_s):
            room = max(room, spares.least_room)
        if not self.load.saving:
            room = max(room, self.overhearer.least_room)
        return min(head + len(self._plea) + room, self.means.max_room)

    @property
    def prompt_bytes(self) -> int:
        """About the room that everything but refills would take."""
        return len(self.head + self._plea) + (self._exchange.outbox.prompt_bytes if self._exchange else 0)

    def compose(self, now_s: float, room: int, is_hauling: bool = False) -> bytes:
        """The section for a frame that will be sent now: at most `room` bytes. `is_hauling` is the agenda's."""
        if room < len(self.head):
            return b""
        self._composed_s, self._announcements = now_s, max(self._announcements - 1, 0)
        self._composed += 1
        section = self.head
        if exchange := self._exchange:
            plea = self._plea
            records = exchange.outbox.compose(now_s, room - len(section + plea))
            section += records and plea + records
            self._note(exchange.take_said(now_s))
        if self.load.saving:
            return section
        if spares := self._due_spares(now_s):
            section += spares.compose(now_s, room - len(section), is_hauling)
        section += self.overhearer.pass_on(room - len(section))  # after its own, since any neighbour can say these
        return section + self.overhearer.compose(room - len(section))

    def take_said(self) -> Synced:
        """The readings whose answers `compose` has just said. If they are not taken, the next `sync` returns them."""
        result, self._result = self._result, Synced([], [], [])
        return result

    @property
    def backlog(self) -> int:
        """My readings that await an answer, leaving out those whose peer has stopped answering."""
        return sum(len(link.offers.owed) for link in self._links.values() if not link.stalled)

    def unconfirmed_with(self, peer: int) -> int:
        """My readings that await this peer's answer."""
        return len(link.offers.owed) if (link := self._links.get(peer)) else 0

    def may_range(self, peers: Iterable[int], now_s: float) -> set[int]:
        """Those of the peers with which a new reading would hold up no acknowledgement and no refill."""
        supply, senders = self.means.supply, self.senders
        if self.load.is_counting:
            return set()
        most = 0 if supply is Supply.POOR or self.load.behind else MAX_BACKLOG
        if self.load.saving or self.backlog > most or (self.overdue(now_s) and not self.load.is_listener):
            return set()
        return {each for each in peers if not (self.unconfirmed_with(each) or senders.is_refilling(each))}

    def recall(self, per_link: int) -> list[Reading]:
        """The newest readings of each link on the disk, oldest first, for an estimator that has just booted."""

        def act(exchange: Exchange) -> list[Reading]:
            book, newest = exchange.book, []
            for peer in sorted(book.tallies):
                own = (entry for entry in book.log(peer) if not entry.is_copy(self._own))
                usable = [entry.reading for entry in own if book.is_confirmed(entry)]
                newest += usable[max(len(usable) - per_link, 0) :]
            return sorted(newest, key=lambda reading: reading.t_s)

        return self._attempt(act) or []

    def take_lone(self) -> Sequence[Reading]:
        """The logs of peers found out of reach since the last call. Their copies may share this stake's machine."""
        lone, self._lone = self._lone, ()
        return lone

    @property
    def absent(self) -> frozenset[int]:
        """The peers that have been unheard for so long that their logs have another copy."""
        return self._exchange.book.covered | self.copies.missing if self._exchange else frozenset()

    @property
    def revised_s(self) -> Revised | None:
        """What has been collected or dropped since its reader last cleared it. Each opening of the disk has its own."""
        return self._exchange.book.revised_s if self._exchange else None

    @property
    def is_short_of_room(self) -> bool:
        """Whether it has turned nearby stakes' spares away, or dropped some, since the last collection."""
        return self._exchange is not None and self._exchange.spares.is_short

    @property
    def is_failing(self) -> bool:
        """Whether its disk keeps it from taking readings."""
        return self._failing and (self._exchange is None or self._exchange.is_stuck)

    def is_unanswered(self, reading: Reading) -> bool:
        link = self._links.get(peer_of(reading, self._own))
        return link is not None and reading in link.offers.owed

    @property
    def _plea(self) -> bytes:
        """What goes ahead of its records. With one neighbour, only the other end would hear it."""
        return wire.PASS_ON if 1 < self.load.census < THIN and self._exchange and self._exchange.outbox.has_new else b""

    def _is_rested(self, now_s: float, rounds: float = ANNOUNCE_ROUNDS) -> bool:
        return now_s >= self._composed_s + rounds * self._round_s

    def _due_spares(self, now_s: float) -> Spares | None:
        if self._exchange and now_s >= self._exchange.spares.due_s and not self.load.saving:
            return self._exchange.spares
        return None

    def _begin_life(self, empty: bool) -> None:
        self._stamp = wire.stamp(self._now_s, self._round_s, empty)
        self._announcements, self._composed = self.means.tries, 0
        self._unsure_before_s = self._now_s + self._round_s
        self.admission.note_boot(self._now_s, empty)
        self.load.note_boot(self._now_s, empty)

    def _review(self) -> None:
        """Brings the load and the head up to date, and says how long the ledger can be left alone."""
        exchange, load, now_s = self._exchange, self.load, self._now_s
        if exchange:
            self.copies.note_copies(exchange.book, now_s)
            self._result.notes.extend(load.review(exchange.book, exchange.outbox, now_s))
        if self.means.is_scarce and wire.began_empty(self._stamp) and self._composed < self.means.tries:
            load.needs_air = True  # or the map would take half of the frames that ask for the refill and answer it
        self.head, self.idle_until_s = self._stamp + load.notice, -math.inf
        is_busy = self._announcements or self._failing or self._taken or self._doubts or load.saving
        is_busy = is_busy or any(link.tries <= self.means.tries for link in self._links.values())
        if exchange and not is_busy and exchange.outbox.urgency(now_s) == NOTHING:
            quiet_s = min(exchange.outbox.quiet_until_s, exchange.spares.due_s, self._rota.due_s)
            self.idle_until_s = min(
                quiet_s, self.overhearer.due_s, self.copies.due_s, self._roll_call.due_s, load.rises_s
            )

    def _between_wakes(self, act: Callable[[Exchange], bool]) -> bool:
        done = bool(self._attempt(act))
        self._review()
        self.idle_until_s = -math.inf
        return done

    def _collectable(self, exchange: Exchange, span_s: tuple[int, int] = ALL_TIME_S) -> list[Entry]:
        """All but the spares."""
        book = exchange.book
        entries = (entry for peer in sorted(book.tallies) for entry in book.uncollected(peer, *span_s))
        return [entry for entry in entries if not book.is_open(entry)]

    def _sync(self, exchange: Exchange) -> None:
        """Readings and answers go into one commit. Repairs are then planned from the disk, in the order heard."""
        cursors: dict[int, wire.Cursor] = {}
        spares: list[wire.Spare] = []
        overheard: list[Reading] = []
        exchange.is_crowded = self.load.census > CROWD
        if exchange.is_stuck:
            self._attempt(self._commit)
            if exchange is not self._exchange:
                return
        try:
            for sender, section, heard_s, news in self._inbox:
                if news in (News.MET, News.RESTARTED):
                    self._call_roll(exchange, sender, news)
                    exchange.outbox.restart(sender, self._now_s)
                    if exchange.book.knows(sender):
                        self._doubts.setdefault(sender, False)
                    else:  # all that it sends from here on is from this life
                        self._doubts.pop(sender, None)
                    cursors.pop(sender, None)
                elif sender in self._roll_call.presumed:
                    exchange.acquit(sender, self._now_s)
                self._roll_call.presumed.discard(sender)
                records = self._take(exchange, sender, section, heard_s)
                cursors.update((sender, record) for record in records if isinstance(record, wire.Cursor))
                is_followed = self.overhearer.follows(sender)
                spares += [
                    each for each in records if isinstance(each, wire.Spare) and (is_followed or not each.is_local)
                ]
                overheard += self.overhearer.hear(sender, records, self._now_s) if is_followed else ()
            if any(news in (News.MET, News.RESTARTED) for *_, news in self._inbox):
                exchange.spares.say_again(self._now_s)
            if not exchange.is_stuck:
                self._commit(exchange)
                self.overhearer.codes += exchange.take_answered()
                self._result.notes.extend(exchange.spares.hear(spares, overheard, self._now_s))
        finally:  # a disk that takes no writes may still be read
            self._pay_doubts(exchange)
            for peer, theirs in cursors.items():
                exchange.take_cursor(peer, theirs, self._now_s)

    def _doubt(self, peers: Iterable[int]) -> None:
        self._doubts = dict.fromkeys(sorted(peers), False) | self._doubts

    def _pay_doubts(self, exchange: Exchange) -> None:
        """Each stays until its log has been read."""
        for peer, emptied in list(self._doubts.items()):
            self._roll_call.presumed.discard(peer)
            if exchange.book.knows(peer):
                exchange.doubt(peer, self._now_s, emptied, self.senders.restarted_s(peer, self._now_s))
            del self._doubts[peer]

    def _take(self, exchange: Exchange, sender: int, section: bytes, heard_s: float) -> list[wire.Record]:
        """Acts on a section's batches and answers. Returns all its records."""
        if sender == self._own:
            return []
        try:
            records = wire.unpack(section, sender, self._own, self.overhearer.follows(sender))
        except ValueError:
            self.malformed += 1
            return []
        link, busy = self._links.get(sender), False
        for record in records:
            if isinstance(record, wire.Batch):
                exchange.take_batch(sender, record, heard_s)
            elif link and isinstance(record, wire.Answers):
                exchange.take_answers(link, record, self._now_s)
                busy |= record.busy
        if link := self._links.get(sender):
            if len(section) > 2 * LEAST_ROOM:
                exchange.outbox.put_off_echoes(link, heard_s)
            exchange.outbox.heard(link, heard_s, busy)
            exchange.outbox.tidy(link)
        return records

    def _call_roll(self, exchange: Exchange, sender: int, news: News) -> None:
        restarted_s = self.senders.restarted_s(sender, self._now_s)
        if (self.load.jammed or self.means.is_cramped) and (news is News.RESTARTED or restarted_s is not None):
            if self._roll_call.due_s == math.inf:
                self.usual.clear()
            peers = {sender for sender, _, _, news in self._inbox if news in (News.MET, News.RESTARTED)}
            self._roll_call.count(exchange.book.tallies.keys() - peers, self._now_s, restarted_s)

    def _repair_unheard(self, exchange: Exchange) -> None:
        unheard = [peer for peer in self._roll_call.close() if peer not in self._doubts]
        self._doubt(unheard)
        for peer in unheard:
            is_owed = (link := self._links.get(peer)) and (link.repair_bytes or link.repairs.owed)
            exchange.outbox.restart(peer, self._roll_call.begun_s)
            exchange.doubt(peer, self._roll_call.begun_s)
            del self._doubts[peer]
            if not is_owed:
                self._roll_call.presumed.add(peer)

    def _compare(self, exchange: Exchange) -> None:
        if (peer := self._rota.take_turn(exchange.book.tallies, self._now_s)) is not None:
            exchange.compare(peer)

    def _copy(self, exchange: Exchange) -> None:
        book, now_s = exchange.book, self._now_s
        if exchange.is_stuck:
            return
        away = self.copies.review(book, exchange.outbox, now_s)
        for peer in sorted(self.copies.missing):
            own = (each for each in book.uncollected(peer) if not each.is_copy(self._own))
            exchange.spares.spread_locally([each.reading for each in own if not book.is_open(each)], now_s)
        if away is None:
            return
        keepers = {entry.peer for entry in book.waiting}
        self._commit(exchange)
        for keeper in keepers & self._links.keys():
            self._links[keeper].unknown_s = max(self._links[keeper].unknown_s, self.copies.late_by_s(now_s))
        entries = [entry for peer in sorted(away - book.covered) for entry in book.log(peer) if not book.is_open(entry)]
        exchange.spares.spread([entry.reading for entry in entries if not entry.collected], now_s)
        self._lone = (*self._lone, *(each.reading for each in entries if each.reading.key or book.is_confirmed(each)))
        book.cover(away)

    def _commit(self, exchange: Exchange) -> None:
        is_write, late = exchange.book.is_due, {entry.peer for entry in exchange.book.waiting if exchange.is_stuck}
        if is_write and (state := self.load.delivery.state()) != self._saved_delivery:
            exchange.slots[delivery.SLOT] = self._saved_delivery = state
        new = self._untold.wanted(exchange.newly_firm, self.load.census)
        if is_write:
            exchange.slots |= self._untold.slots(new, exchange.spares)
        self._note(exchange.commit(self._now_s, self.evidence_s))
        self._untold.waiting += new
        if self._failing and is_write:
            self._failing = False
            self._result.notes.append("the disk works again")
        if late:  # they may have lost their disks while this commit was failing
            self._doubt(filter(self.senders.stamp_of, late))
        exchange.book.recount()

    def _note(self, synced: Synced) -> None:
        self._result.fresh.extend(reading for reading in synced.fresh if reading.last_s >= self._fresh_from_s)
        self._result.acks.extend(synced.acks)
        self._result.notes.extend(synced.notes)

    def _attempt(self, act: Callable[[Exchange], _T]) -> _T | None:
        """Acts on the exchange. If the disk fails, nothing that waited for it is acknowledged, and None is returned."""
        try:
            if self._exchange is None:
                self._saved_delivery = self._disk.slot(delivery.SLOT)
                self.load.delivery.resume(self._saved_delivery)
                spares = Spares(self._own, self._disk, self.senders, self.means, self._round_s)
                parts = self.means, self.admission, self.copies, spares
                self._exchange = Exchange(self._own, self._disk, self._round_s, *parts, self._unsure_before_s)
                self._doubt(filter(self.senders.stamp_of, self._exchange.book.tallies))
                self._links = self._exchange.outbox.links
                self._untold.resume(self._disk.slot(untold.SLOT), self._exchange.book)
                if self.evidence_s is None:
                    self.evidence_s = self._disk.evidence_s()
            return act(self._exchange)
        except DiskDamagedError as error:
            self._replace_disk(error)
        except DiskError as error:
            self._fail(error)
        self.idle_until_s = -math.inf
        return None

    def _replace_disk(self, damage: DiskError) -> None:
        if self._exchange is not None:
            self._fresh_from_s = self._now_s  # the estimator has had the readings that will come back
        self._exchange, self._links, self._taken = None, {}, True
        self.load.pressed = self.load.behind = self.load.saving = self.load.hushed = False
        try:
            self._disk.set_aside()
        except DiskError as error:
            self._fail(error)
            return
        self._result.notes.append(f"the disk is damaged ({damage}); it was set aside and neighbours will refill it")
        self._begin_life(empty=self._is_empty())
        self.head = self._stamp

    def _is_empty(self) -> bool:
        try:
            return not set(self._disk.peers()) - {self._own}
        except DiskError:
            return True

    def _fail(self, error: DiskError) -> None:
        if not self._failing:
            self._result.notes.append(f"the disk failed ({error}); no reading is stored or acknowledged until it works")
        self._failing = True


def mark_of(reading: Reading) -> bytes:
    """Its part of a mark for `Ledger.collected`."""
    return hash_of(reading, _MARK_BYTES).to_bytes(_MARK_BYTES)
