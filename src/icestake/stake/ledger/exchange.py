"""What a stake does with each record. Nothing is said or reported before its commit.

A measured reading is acknowledged by the end that is offered it, as that end's answer goes out. The answer quotes the
offer, so the stakes round both ends can keep a copy. That end never refuses one that an earlier life may have stored.
A submitted one is acknowledged by its asker, once the answer is synced. The other end
echoes it, and neither uses it nor calls it saved until the echo is answered. So a submission that its asker holds
unconfirmed was promised to nobody, and no other reading is ever refused or given up. One that is found on the disk at
a boot may have been refused since that disk was copied. So it is only asked about, unless a client hands it in again.
The other end's backup may hold a refused one too, so the asker remembers those and refuses their echoes.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from icestake.errors import UserError
from icestake.stake.ledger import cursor
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.admission import Admission
from icestake.stake.ledger.broadcast_replicas import Spares
from icestake.stake.ledger.capacity import LEAST_ROOM, Means
from icestake.stake.ledger.disk import Disk, DiskError, Entry, log_order, peer_of
from icestake.stake.ledger.log import UNASKED_BYTES, Log
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.pending import NEVER, Flight, Link, Outbox
from icestake.stake.ledger.records import Answers, Batch, Cargo, Cursor, Reply
from icestake.stake.ledger.replicas import Copies
from icestake.stake.ledger.unfinished import Unfinished
from icestake.stake.ledger.unreported import Unreported
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Supply

MAX_UNCONFIRMED_PER_PEER = 8  # measured readings; more are not taken
FULL_BATCH_BYTES, FULL_BATCH_REPEATS = 120, 4  # such a batch costs more to send again than its answer does, so often
JUMP_M = 0.6  # from a link's last reading: twice the noise of the difference of two results, on the default radio
_ECHOES = Cargo.ECHO, Cargo.PROMPT_ECHO
_REFUSED_SLOT, _MOST_REFUSED = "refused", 256  # only those in flight at a restart are listed


class Synced(NamedTuple):
    fresh: list[Reading]  # for the estimator, each once; those recovered from neighbours can be old
    acks: list[Reading]  # now synced at both ends
    notes: list[str]


class _Answer(NamedTuple):
    """It waits for the next commit."""

    reply: Reply
    code: bytes
    hurry: bool
    repeats: int
    quote: bytes = b""
    reading: Reading | None = None  # the measured one that it accepts


class Exchange:
    """Every method may raise `DiskError`. What waits for a commit then goes on waiting, and `is_stuck` may be set."""

    def __init__(
        self,
        own: int,
        disk: Disk,
        round_s: float,
        means: Means,
        admission: Admission,
        copies: Copies,
        spares: Spares,
        unsure_s: float,
    ):
        """An earlier life may have synced readings from before `unsure_s` and died before acknowledging them."""
        self.book = book = Log(own, disk, means)
        self.outbox, self.spares = Outbox(own, round_s, means), spares
        self.is_stuck = not book.is_synced  # a commit has failed and may yet show: take nothing until it is made again
        self._own, self._round_s, self._means, self._admission, self._copies = own, round_s, means, admission, copies
        self._unsure_before_s, self._unreported = unsure_s, Unreported(disk, round_s)
        self._booted_s, self._unfinished = unsure_s - round_s, Unfinished(disk, round_s)
        self._refused = cursor.names_in(disk.slot(_REFUSED_SLOT))  # my submissions that a peer's backup may hold
        self.slots: dict[str, bytes] = {}  # for the next commit
        self._acked_early: set[Reading] = set()
        self._withheld: set[Reading] = set()  # from the estimator, until they are acknowledged
        self._waiting = Synced([], [reading for reading in book.submitted() if reading in self._unreported], [])
        self._answers: list[_Answer] = []
        self._unsaid: dict[bytes, Reading] = {}  # by the code of its offer: acknowledged once its answer has gone
        self._refilled: set[Reading] = set()  # since the last commit
        self.is_crowded = False  # so many stakes hear each offer that no answer need quote it
        self._answered: dict[bytes, Entry] = {}  # offers, by code
        if book.is_synced:
            self._resume()
        else:  # the disk may never take a write again, and the other ends may have acknowledged these and lost them
            synced = {entry[:2] for entry in disk.kept_elsewhere() if not (entry.is_copy(own) or entry.reading.key)}
            self._send_new([each for each in self._unconfirmed() if each[:2] in synced], self._booted_s, Cargo.REOFFER)

    def measured(self, reading: Reading) -> None:
        entry = Entry(peer_of(reading, self._own), reading, unconfirmed=True)
        link = self.outbox.links.get(entry.peer)
        offers = sum(not each.key for each in link.offers.owed) if link else 0
        if offers < MAX_UNCONFIRMED_PER_PEER and not self.is_stuck and self._is_new(entry):
            self.book.add(entry)

    def submit(self, reading: Reading, now_s: float, may_date: bool) -> bool:
        held = self.book.find(reading.key)
        if held is None:
            if may_date and not self.is_stuck:
                self._admission.take_submission(reading, self.book, self.outbox, now_s)
                self.book.add(Entry(reading.b, reading, unconfirmed=True))
            return False
        if peer_of(held, self._own) != reading.b:
            raise UserError(f"reading {reading.key!r} already exists, for another pair of stakes")
        if held.range_m != reading.range_m:
            raise UserError(f"reading {reading.key!r} already exists, with range {held.range_m!r} m")
        if link := self.outbox.links.get(reading.b):
            if link.repairs.owed.get(held) is Cargo.ECHO:
                self.outbox.owe(reading.b, {held: Cargo.PROMPT_ECHO}, now_s)
            elif link.offers.owed.get(held) is Cargo.REOFFER:
                link.offers.owed[held] = Cargo.OFFER
        entry = Entry(reading.b, held)
        return self.book.is_confirmed(entry) and not self.book.is_waiting(entry) and self.book.is_synced

    def restore(self, reading: Reading) -> None:
        self._take_acknowledged(Entry(peer_of(reading, self._own), reading))

    def shed(self) -> None:
        """Gives up the oldest submissions that wait for silent peers, if they take more than their share."""
        for reading in self._admission.stranded(self.outbox):
            if self.book.is_open(entry := Entry(reading.b, reading)):
                self.book.drop(entry)

    def take_batch(self, sender: int, batch: Batch, heard_s: float) -> None:
        if self.is_stuck:
            return
        if batch.cargo in (Cargo.OFFER, Cargo.REOFFER):
            for reading in batch.readings[:1]:
                self._take_offer(Entry(sender, reading, unconfirmed=bool(reading.key)), batch, heard_s)
            return
        entries = [Entry(sender, each, collected=batch.cargo is Cargo.COLLECTED) for each in reversed(batch.readings)]
        reply = Reply.HELD
        if batch.cargo is Cargo.RELEASE:
            self._release(entries)
        elif batch.cargo is Cargo.COPY and not self._has_room(entries):
            self.spares.keep(batch.readings)
            reply = Reply.FULL
        else:
            is_echo = batch.cargo in _ECHOES
            wanted = [entry for entry in entries if not (is_echo and self._was_refused(entry))]
            if not all([self._take_back(entry, heard_s, is_echo) for entry in wanted]):
                return
            reply = Reply.HELD if len(wanted) == len(entries) else Reply.LATER
        if batch.cargo is Cargo.REFILL and (link := self.outbox.links.get(sender)):  # it has no need of mine, then
            held = [each for each in batch.readings if link.repairs.owed.get(each) is Cargo.REFILL]
            if held:
                self.outbox.withdraw(link, held)
                self._take_answer(link, Flight(held, 0, Cargo.REFILL), Reply.HELD, heard_s)
        size = sum(map(rough_bytes, batch.readings)) * (batch.cargo is not Cargo.ECHO)
        repeats = FULL_BATCH_REPEATS if size > FULL_BATCH_BYTES else 1 + (size > LEAST_ROOM)
        self._answers.append(_Answer(reply, batch.code, True, repeats))

    def take_answers(self, link: Link, answers: Answers, now_s: float) -> None:
        """Answers name no addressee, and most are for other stakes."""
        for code in answers.each:
            if flight := self.outbox.settle(link, code):
                self._take_answer(link, flight, answers.reply, now_s)
                if answers.reply is Reply.HELD and flight.cargo in (Cargo.OFFER, Cargo.REOFFER):
                    self._answered[code] = Entry(link.peer, flight.readings[0])
                elif answers.reply is Reply.HELD and flight.cargo in _ECHOES and not self.is_crowded:
                    self._answers.append(_Answer(Reply.HELD, code, False, 1))  # those that heard the echo may keep it

    def take_said(self, now_s: float) -> Synced:
        """After the outbox has composed a section: the readings that its answers acknowledge."""
        codes, self.outbox.answered = self.outbox.answered, []
        acks = self._acknowledge([self._unsaid[code] for code in codes if code in self._unsaid], now_s)
        fresh = [reading for reading in acks if reading in self._withheld]
        self._withheld.difference_update(fresh)
        return Synced(fresh, acks, [])

    def take_answered(self) -> list[bytes]:
        """After a commit: the codes of this stake's offers that it has made firm."""
        answered, self._answered = self._answered, {}
        book = self.book
        return [code for code, each in answered.items() if book.is_firm(each) and book.version_of(each) == each.reading]

    def doubt(self, peer: int, now_s: float, emptied: bool = False, restarted_s: float | None = None) -> None:
        """Makes sure that the peer holds what is on this disk of its log."""
        entries = self._shared_log(peer)
        link = self.outbox.link(peer)
        self.outbox.doubt(link, now_s, 0.0 if restarted_s is None else now_s - restarted_s)
        link.asking = b""
        if emptied or wire.BATCH_BYTES + sum(rough_bytes(entry.reading) for entry in entries) <= UNASKED_BYTES:
            self._owe_only(link, entries, now_s)
        elif self._means.is_cramped:  # a cursor and its reply would take two more legs than the readings do
            uncollected, lacking = (entry for entry in entries if not entry.collected), set(link.refill)
            self._owe_only(link, sorted(uncollected, key=lambda entry: entry.reading in lacking), now_s)
            if any(entry.collected for entry in entries):
                self._ask(link, entries, is_reply=False)
        else:
            self._ask(link, entries, is_reply=False)

    def acquit(self, peer: int, now_s: float) -> None:
        """Takes back a doubt, since the peer has not restarted after all."""
        if link := self.outbox.links.get(peer):
            link.asking, link.doubted_s, link.unknown_s = b"", NEVER, 0.0
            self._owe_only(link, [], now_s)

    def compare(self, peer: int) -> None:
        """The same in no hurry, when nothing is known to be amiss."""
        if peer not in self.outbox.links and (entries := self._shared_log(peer)):
            self._ask(self.outbox.link(peer), entries, is_reply=False)

    def take_cursor(self, peer: int, theirs: Cursor, now_s: float) -> None:
        shared = list(filter(self._may_share, log := self.book.log(peer)))
        lacking = cursor.lacking([entry.reading for entry in log], theirs.length, theirs.total)
        if lacking is None and len(shared) < len(log):
            lacking = cursor.lacking([entry.reading for entry in shared], theirs.length, theirs.total)
        link = self.outbox.link(peer)
        if lacking is not None:
            missing, link.asking = set(lacking), b""
            owed = [entry for entry in shared if entry.reading in missing]
            self._owe_only(link, owed, now_s)
            self.outbox.answer(Reply.HELD, theirs.code, now_s, hurry=bool(owed), repeats=1)
        elif theirs.is_reply:
            self._send_all(link, now_s)
            self.outbox.answer(Reply.FORKED, theirs.code, now_s, hurry=True, repeats=1)
        else:
            link.doubted_s = link.doubted_s if link.repair_bytes else now_s
            self._ask(link, shared, is_reply=True)

    def commit(self, now_s: float, evidence_s: float | None) -> Synced:
        result, was_synced = self._waiting, self.book.is_synced
        has_acks = self.is_stuck or (result.acks and self.book.is_due)
        slots = [self._unreported.slot(result.acks, now_s)] if has_acks else []
        try:
            changes = self.book.commit(evidence_s, [*slots, *self.slots.items()])
        except DiskError:
            # By the time that this commit is made, their askers may have lost them. Those will offer them again.
            self._withheld.update(each for each in result.acks if not each.key and each in result.fresh)
            result.fresh[:] = [reading for reading in result.fresh if reading not in self._withheld]
            result.acks[:] = [reading for reading in result.acks if reading.key]
            self.is_stuck, self._answers = True, []
            raise
        if changes:
            self.slots = {}
            for entry in (*changes.drop, *(each for each in changes.confirmed if each.reading.key)):
                if link := self.outbox.links.get(entry.peer):
                    self.outbox.withdraw(link, [entry.reading])
                    self.outbox.tidy(link)
            if was_synced:
                self._send_new([entry for entry in changes.enter if entry.unconfirmed], now_s)
            else:
                self._resume()
        for reply, code, hurry, repeats, quote, reading in self._answers:
            self.outbox.answer(reply, code, now_s, hurry, repeats, quote)
            if reading in result.acks:
                self._unsaid[code] = reading
        unsaid, self._refilled = {answer.reading for answer in self._answers}, set()
        self._waiting, self._answers, self.is_stuck = Synced([], [], []), [], False
        self._withheld.update(each for each in result.fresh if each in unsaid)
        acks = self._acknowledge([each for each in result.acks if each not in unsaid], now_s)
        return Synced([each for each in result.fresh if each not in unsaid], acks, result.notes)

    @property
    def newly_firm(self) -> list[Reading]:
        """The fresh readings of the next commit, but for those that a refill has brought back."""
        return [
            each for each in self._waiting.fresh if each not in self._refilled and each not in self._unsaid.values()
        ]

    def _acknowledge(self, readings: list[Reading], now_s: float) -> list[Reading]:
        if readings := list(dict.fromkeys(readings)):
            self._unsaid = {code: each for code, each in self._unsaid.items() if each not in readings}
            self._acked_early.update(reading for reading in readings if reading.t_s < self._unsure_before_s)
            self._unreported.reported(readings, now_s)
        return readings

    def save_refills(self) -> None:
        if not self.is_stuck:
            self._unfinished.save(self.outbox.links.values())

    def _resume(self) -> None:
        """Takes up what an earlier life had yet to deliver. Where frames collide, the crowd's hush begins again."""
        self._send_new(self._unconfirmed(), self._booted_s, Cargo.REOFFER)
        for peer, waited_s, names in self._unfinished.found(self._booted_s):
            if lacking := [entry for entry in self._shared_log(peer) if cursor.name_of(entry.reading) in names]:
                self.outbox.doubt(self.outbox.link(peer), self._booted_s, 0.0 if self._means.shared_bps else waited_s)
                self.outbox.owe(peer, self._cargoes(lacking), self._booted_s)

    def _unconfirmed(self, peer: int | None = None) -> list[Entry]:
        entries = [Entry(*each, unconfirmed=True) for each in self.book.unconfirmed if peer in (None, each[0])]
        return sorted(entries, key=lambda entry: (log_order(entry.reading), entry.peer))

    def _send_new(self, entries: Iterable[Entry], now_s: float, offer: Cargo = Cargo.OFFER) -> None:
        others: dict[int, list[Entry]] = {}
        for entry in entries:
            if entry.is_offered_by(self._own):
                may_be_saved = entry.reading.key and self.book.is_inherited(entry.reading)
                cargo = Cargo.PROMPT_ECHO if may_be_saved else offer
                if entry.reading.key:
                    self._admission.note_offer(entry.reading, is_new=offer is Cargo.OFFER)
                self.outbox.offer(entry, cargo, now_s, self._admission.is_stranger(entry))
            else:
                others.setdefault(entry.peer, []).append(entry)
        for peer, new in others.items():
            self.outbox.owe(peer, self._cargoes(sorted(new, key=lambda each: sorted(each.reading[:2]))), now_s)

    def _cargoes(self, entries: list[Entry], offered: Cargo = Cargo.ECHO) -> dict[Reading, Cargo]:
        """How entries in the order of the log travel, newest first. `offered` is for submissions offered to me."""

        def cargo(entry: Entry) -> Cargo:
            if entry.collected:
                return Cargo.COLLECTED
            if entry[:2] not in self.book.unconfirmed:
                return Cargo.REFILL
            return Cargo.COPY if entry.is_copy(self._own) else offered

        return {entry.reading: cargo(entry) for entry in reversed(entries)}

    def _owe_only(self, link: Link, lacking: list[Entry], now_s: float) -> None:
        """Takes all that the peer lacks. What it has never confirmed stays owed."""
        unconfirmed = [entry for entry in self._unconfirmed(link.peer) if self._may_share(entry)]
        unconfirmed.sort(key=lambda entry: sorted(entry.reading[:2]))
        owed = self._cargoes(unconfirmed) | self._cargoes(lacking, Cargo.PROMPT_ECHO)
        self.outbox.owe(link.peer, owed, now_s, instead=True)

    def _shared_log(self, peer: int) -> list[Entry]:
        return [entry for entry in self.book.log(peer) if self._may_share(entry)]

    def _may_share(self, entry: Entry) -> bool:
        """My offers go by themselves. And an echo brings an acknowledgement, so it must be of a synced reading."""
        book = self.book
        return book.is_confirmed(entry) or not (
            entry.is_offered_by(self._own) or book.is_waiting(entry) or not book.is_synced
        )

    def _ask(self, link: Link, entries: list[Entry], is_reply: bool) -> None:
        total = cursor.total_of([entry.reading for entry in entries])
        link.asking = wire.pack_cursor(link.peer, len(entries), total, is_reply)
        link.repairs.flights.clear()
        link.repairs.ride_s = link.repairs.due_s = -math.inf

    def _send_all(self, link: Link, now_s: float) -> None:
        if link.asking or not link.forked:
            owed = self._cargoes(self._shared_log(link.peer), Cargo.PROMPT_ECHO)
            link.asking, link.forked = b"", True
            self.outbox.owe(link.peer, owed, now_s)  # what was known to be missing goes first

    def _take_offer(self, entry: Entry, batch: Batch, heard_s: float) -> None:
        reading, held = entry.reading, self.book.version_of(entry)
        reply: Reply | None = Reply.HELD
        if held is None and reading.key and batch.cargo is Cargo.REOFFER:
            reply = Reply.LATER
        elif held is None and reading.key and self._may_have_crossed_a_refusal(heard_s):
            return
        elif held is None:
            may_be_acked = batch.cargo is Cargo.REOFFER and reading.t_s < self._unsure_before_s + self._round_s
            twin = self.book.twin_of(entry)
            if not twin and any(map(self.book.is_inherited, self.book.later_twins(entry))):
                reply = Reply.TAKEN
            elif twin and (self.book.is_firm(twin) or twin.reading < reading):
                reply = Reply.HELD if may_be_acked else Reply.TAKEN
            else:
                self._give_up(twin)
                reply = self._admission.take_offer(entry, batch.code, self.book, heard_s, may_be_acked)
        is_crossed = held == reading and not (reading.key or self.book.is_confirmed(entry))  # both were handed a row
        gives_way = held is not None and held.a == self._own and self._gives_way(held, entry, False)
        if reply is Reply.HELD and (held is None or is_crossed or gives_way):
            self._store(entry, instead_of=held)
            if not reading.key:
                self._waiting.fresh.append(reading)
                self._waiting.acks.append(reading)
        elif held is not None and held != reading:
            reply = self._contest(entry.peer, held, heard_s)
        elif held == reading and not (reading.key or self.book.is_waiting(entry)):
            self._ack_again(reading, reading.t_s < self._unsure_before_s and reading not in self._acked_early)
        if reply is not None:
            # Only the answer to a first offer can wait for a ride. Other senders are about to repeat themselves.
            self.outbox.is_answer_urgent |= bool(reading.key)
            hurry = bool(reading.key) or reading.last_s < heard_s - self._round_s / 2 or self._is_news(entry)
            repeats = 2 if reading.key else int(self._means.supply is not Supply.POOR)
            accepted = reading if reply is Reply.HELD and not reading.key else None
            quote = wire.pack_quote(entry.peer, self._own, batch) if accepted and not self.is_crowded else b""
            self._answers.append(_Answer(reply, batch.code, hurry, repeats, quote, accepted))

    def _is_news(self, entry: Entry) -> bool:
        """Whether it is a jump, or a link's first where bytes are not scarce. Neither end uses it before its answer."""
        if entry.reading.count > 1:
            return False
        last = self.book.newest(entry.peer)
        return abs(last.range_m - entry.reading.range_m) > JUMP_M if last else not self._means.is_scarce

    def _may_have_crossed_a_refusal(self, heard_s: float) -> bool:
        """Whether an offer may have been sent before its asker heard the last words of my earlier life."""
        return 0 <= heard_s - self._booted_s < 2 * self._means.trip_s

    def _was_refused(self, entry: Entry) -> bool:
        return cursor.name_of(entry.reading) in self._refused and self.book.version_of(entry) != entry.reading

    def _take_back(self, entry: Entry, heard_s: float, is_echo: bool) -> bool:
        """Takes a reading that the peer holds. False if it echoes a submission that has lost its key to another."""
        reading, held = entry.reading, self.book.version_of(entry) if is_echo else None
        if held and held != reading and peer_of(held, self._own) == entry.peer:
            is_open = self.book.is_open(Entry(entry.peer, held))
            if not self._gives_way(held, entry, confirmed=is_open):
                self._contest(entry.peer, held, heard_s)
                return False
        if self._take_acknowledged(entry) and not entry.is_copy(self._own):
            self._waiting.fresh.append(reading)
            self._refilled.add(reading)
            self._admission.note_refill(entry, heard_s)
            if reading.key and reading.a == self._own:  # I may have lost it before I could acknowledge it
                self._waiting.acks.append(reading)
        return True

    def _take_acknowledged(self, entry: Entry) -> bool:
        """Returns whether it is new."""
        held = self.book.version_of(entry)
        if held is None or self._gives_way(held, entry, confirmed=True):
            self._give_up(self.book.twin_of(entry))
            self._store(entry, instead_of=held)
            return True
        if held.key and held != entry.reading:
            self._waiting.notes.append(f"refused a second, different reading with the key {held.key!r}")
        elif held.key:
            self._confirm(entry)
        return False

    def _confirm(self, entry: Entry) -> None:
        if self.book.confirm(entry) and not entry.is_copy(self._own):
            self._waiting.fresh.append(entry.reading)
            if entry.reading.key and entry.reading.a == self._own:
                self._waiting.acks.append(entry.reading)

    def _ack_again(self, reading: Reading, is_unsure: bool = False) -> None:
        """Takes a measured reading that is now known to be at both ends."""
        if (is_unsure or reading in self._unreported) and reading not in self._waiting.acks:
            self._waiting.acks.append(reading)
            self._waiting.fresh.extend(self._withheld & {reading})
            self._withheld.discard(reading)

    def _has_room(self, copies: list[Entry]) -> bool:
        new = [entry.reading for entry in copies if self.book.version_of(entry) is None]
        return not new or self._admission.has_room_for_copies(new, self.book)

    def _release(self, entries: list[Entry]) -> None:
        for entry in entries:
            if entry.is_copy(self._own) and self.book.version_of(entry) == entry.reading:
                self.book.drop(entry)
                self._copies.note_release(entry)

    def _gives_way(self, held: Reading, other: Entry, confirmed: bool) -> bool:
        """Of two readings of one name on one link, an acknowledged one stands, or else the earlier submission."""
        if held == other.reading or other.is_copy(self._own) or peer_of(held, self._own) != other.peer:
            return False
        is_earlier = (other.reading.t_s, other.reading.a) < (held.t_s, held.a)
        return not self.book.is_firm(Entry(other.peer, held)) and (confirmed or is_earlier)

    def _store(self, entry: Entry, instead_of: Reading | None) -> None:
        if instead_of:
            self.book.drop(Entry(entry.peer, instead_of))
        self.book.add(entry)

    def _is_new(self, entry: Entry) -> bool:
        return self.book.version_of(entry) is None and not (self.book.twin_of(entry) or self.book.later_twins(entry))

    def _give_up(self, twin: Entry | None) -> None:
        """Drops my reading of a row, which the peer will refuse. After a restart, it may have been acknowledged."""
        link = self.outbox.links.get(twin.peer) if twin else None
        if twin and link and link.offers.owed.get(twin.reading) is Cargo.OFFER and not self.book.is_firm(twin):
            self.book.drop(twin)

    def _contest(self, sender: int, held: Reading, now_s: float) -> Reply | None:
        """The sender offers something else under a name that I am keeping. On our own link, it will give way."""
        if peer_of(held, self._own) != sender:
            self._waiting.notes.append(f"refused a second, different reading with the key {held.key!r}")
            return Reply.TAKEN
        entry, link = Entry(sender, held), self.outbox.links.get(sender)
        owed = self._cargoes([entry], Cargo.PROMPT_ECHO)
        if self._may_share(entry) and not (
            self.book.is_waiting(entry) or (link and owed.items() <= link.repairs.owed.items())
        ):
            self.outbox.owe(sender, owed, now_s)
        return None

    def _take_answer(self, link: Link, flight: Flight, reply: Reply, now_s: float) -> None:
        if not flight.readings and link.asking:
            if reply is Reply.FORKED:
                self._send_all(link, now_s)
            else:
                link.asking = b""
                self._owe_only(link, [], now_s)
        if flight.cargo is Cargo.COPY and reply is Reply.FULL:
            self._take_refused_copies(link, flight.readings, now_s)
            return
        if flight.cargo in _ECHOES and reply is not Reply.HELD and len(flight.readings) > 1:
            link.echoes_singly = True  # to learn which of them it is
            self.outbox.owe(link.peer, dict.fromkeys(flight.readings, Cargo.PROMPT_ECHO), now_s)
            return
        for reading in flight.readings:
            entry = Entry(link.peer, reading)
            if reply is not Reply.HELD:
                self._take_refusal(entry, flight.cargo, reply, now_s)
            elif flight.cargo is Cargo.RELEASE:
                self.book.drop(entry)
            elif entry[:2] in self.book.unconfirmed:
                if self.book.is_open(entry):
                    self._admission.note_delivery(reading, now_s)
                self._confirm(entry)
            elif not (reading.key or entry.is_copy(self._own)):
                self._ack_again(reading)  # a peer that lost its disk will not repeat its offers

    def _take_refusal(self, entry: Entry, cargo: Cargo | None, reply: Reply, now_s: float) -> None:
        reading, is_mine = entry.reading, entry.is_offered_by(self._own)
        if self.book.is_firm(entry) or not (is_mine or cargo in _ECHOES):
            return
        self.book.drop(entry)
        if is_mine and reading.key and self._admission.note_absence(reading):
            self._refused = [*self._refused, cursor.name_of(reading)][-_MOST_REFUSED:]
            self.slots[_REFUSED_SLOT] = b"".join(self._refused)
        if is_mine and not (reading.key and cargo is Cargo.REOFFER):
            self._admission.note_refusal(reading, reply, now_s)

    def _take_refused_copies(self, link: Link, spared: list[Reading], now_s: float) -> None:
        """The keeper has these as spares. The rest are taken back too, if another may have room."""
        goes_on = self._copies.note_refusal(link.peer, spared, now_s)
        rest = [reading for reading, cargo in link.repairs.owed.items() if cargo is Cargo.COPY and goes_on]
        for reading in (*spared, *rest):
            if (link.peer, reading) in self.book.unconfirmed:
                self.book.drop(Entry(link.peer, reading))
