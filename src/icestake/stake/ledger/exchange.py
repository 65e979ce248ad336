"""What a stake does with each record, on a disk that works. Nothing is said or reported before its commit.

A measured reading is acknowledged by the end that is offered it, which is sooner. A submitted one is acknowledged by
its asker, on the answer. So one that has no answer yet was promised to nobody, and the other end can always refuse it.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from icestake.errors import UserError
from icestake.stake.ledger import cursor
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.admission import Admission
from icestake.stake.ledger.capacity import LEAST_ROOM, Means
from icestake.stake.ledger.disk import Disk, Entry, log_order, peer_of
from icestake.stake.ledger.log import UNASKED_BYTES, Book
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.pending import Flight, Link, Outbox
from icestake.stake.ledger.records import Answers, Batch, Cargo, Cursor, Reply
from icestake.stake.ledger.spares import Spares
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Supply

MAX_UNCONFIRMED_PER_PEER = 8  # measured readings; more are not taken
ACK_ROUNDS = 30


class Synced(NamedTuple):
    fresh: list[Reading]  # for the estimator, each once; those recovered from neighbours can be old
    acks: list[Reading]  # now synced at both ends
    notes: list[str]


class Exchange:
    """Every method may raise `DiskError`, after which the caller calls `abandon`."""

    def __init__(
        self, own: int, disk: Disk, round_s: float, means: Means, admission: Admission, spares: Spares, unsure_s: float
    ):
        """An earlier life may have synced readings from before `unsure_s` and died before acknowledging them."""
        self.book = Book(own, disk, means)
        self.outbox, self.spares = Outbox(own, round_s, means), spares
        self._own, self._round_s, self._supply, self._admission = own, round_s, means.supply, admission
        self._unsure_before_s = unsure_s
        self._last_offers_s = min(disk.evidence_s() or math.inf, unsure_s) - ACK_ROUNDS * round_s
        self._acked_early: set[Reading] = set()
        self._released: list[Reading] = []  # mine, just confirmed, and kept from the estimator until now
        self.abandon()
        if unsure_s > -math.inf:  # the earlier life may have died between confirming one and acknowledging it
            self._waiting.acks.extend(self.book.submitted_since(self._last_offers_s))
        unconfirmed = sorted(self.book.unconfirmed, key=lambda each: log_order(each[1]))
        self._send_new([Entry(peer, reading, True) for peer, reading in unconfirmed], unsure_s - round_s)
        for link in self.outbox.links.values():
            self.outbox.insist(link)

    def abandon(self) -> None:
        """Forgets all that waited for a commit. Peers and clients will repeat themselves."""
        self.book.discard()
        self._waiting = Synced([], [], [])
        self._answers: list[tuple[Reply, bytes, bool, int]] = []

    def measured(self, reading: Reading) -> None:
        entry, link = Entry(reading.b, reading, unconfirmed=True), self.outbox.links.get(reading.b)
        offers = sum(not each.key for each in link.offers.owed) if link else 0
        if offers < MAX_UNCONFIRMED_PER_PEER and self.book.version_of(entry) is None:
            self.book.add(entry)

    def can_be_refused(self, reading: Reading) -> bool:
        return bool(reading.key) or self._supply is not Supply.AMPLE

    def submit(self, reading: Reading, now_s: float) -> bool:
        held = self.book.find(reading.key)
        if held is None:
            self._admission.take_submission(reading, self.book, self.outbox, now_s)
            self.book.add(Entry(reading.b, reading, unconfirmed=True))
            return False
        if peer_of(held, self._own) != reading.b:
            raise UserError(f"reading {reading.key!r} already exists, for another pair of stakes")
        if held.range_m != reading.range_m:
            raise UserError(f"reading {reading.key!r} already exists, with range {held.range_m!r} m")
        return self.book.is_confirmed(Entry(reading.b, held))

    def restore(self, reading: Reading) -> None:
        entry = Entry(peer_of(reading, self._own), reading)
        held = self.book.version_of(entry)
        if held is None or self._gives_way(held, entry, confirmed=True):
            self._store(entry, instead_of=held)

    def take_batch(self, sender: int, batch: Batch, heard_s: float) -> None:
        if batch.cargo in (Cargo.OFFER, Cargo.REOFFER):
            for reading in batch.readings[:1]:
                self._take_offer(Entry(sender, reading), batch, heard_s)
            return
        for reading in reversed(batch.readings):
            entry = Entry(sender, reading, collected=batch.cargo is Cargo.COLLECTED)
            held = self.book.version_of(entry)
            if held is None or self._gives_way(held, entry, confirmed=True):
                self._store(entry, instead_of=held)
                if not entry.is_copy(self._own):
                    self._waiting.fresh.append(reading)
                    self._admission.note_refill(entry, heard_s)
                    if reading.key and reading.a == self._own:  # I may have lost it before I could acknowledge it
                        self._waiting.acks.append(reading)
            elif held != reading and reading.key:
                self._waiting.notes.append(f"refused a second, different reading with the key {reading.key!r}")
        is_long = sum(map(rough_bytes, batch.readings)) > LEAST_ROOM
        self._answers.append((Reply.HELD, batch.code, True, 1 + is_long))

    def take_answers(self, link: Link, answers: Answers, now_s: float) -> None:
        """Answers name no addressee, and most are for other stakes."""
        for at in range(0, len(answers.codes), wire.CODE_BYTES):
            if flight := self.outbox.settle(link, answers.codes[at : at + wire.CODE_BYTES]):
                self._take_answer(link, flight, answers.reply, now_s)

    def doubt(self, peer: int, now_s: float, emptied: bool = False, restarted_s: float | None = None) -> None:
        """Makes sure that the peer holds its log. Call it only when nothing waits for a commit."""
        entries = self._confirmed_log(peer)
        link = self.outbox.link(peer)
        link.doubted_s, link.asking = now_s, b""
        link.unknown_s = 0.0 if restarted_s is None else now_s - restarted_s
        if emptied or wire.BATCH_BYTES + sum(rough_bytes(entry.reading) for entry in entries) <= UNASKED_BYTES:
            self.outbox.owe(peer, entries, now_s, instead=True)
        else:
            self._ask(link, entries, is_reply=False)

    def take_cursor(self, peer: int, theirs: Cursor, now_s: float) -> None:
        """Call it only when nothing waits for a commit."""
        log = self.book.log(peer)
        lacking = cursor.lacking([entry.reading for entry in log], theirs.length, theirs.total)
        link = self.outbox.link(peer)
        if lacking is not None:
            missing, link.asking = set(lacking), b""
            owed = [entry for entry in self._confirmed_log(peer) if entry.reading in missing]
            self.outbox.owe(peer, owed, now_s, instead=True)
            self.outbox.answer(Reply.HELD, theirs.code, now_s, hurry=bool(owed), repeats=1)
        elif theirs.is_reply:
            self._send_all(link, now_s)
            self.outbox.answer(Reply.FORKED, theirs.code, now_s, hurry=True, repeats=1)
        else:
            link.doubted_s = link.doubted_s if link.repair_bytes else now_s
            self._ask(link, self._confirmed_log(peer), is_reply=True)

    def commit(self, now_s: float, evidence_s: float | None) -> Synced:
        if changes := self.book.commit(evidence_s):
            for entry in changes.drop:
                link = self.outbox.link(entry.peer)
                self.outbox.withdraw(link, [entry.reading])
                self.outbox.tidy(link)
            self._send_new([entry for entry in changes.enter if entry.unconfirmed], now_s)
        for reply, code, hurry, repeats in self._answers:
            self.outbox.answer(reply, code, now_s, hurry, repeats)
        result = self._waiting
        if result.acks:
            self._acked_early.update(reading for reading in result.acks if reading.t_s < self._unsure_before_s)
        result.fresh.extend(self._released)
        result.acks.extend(reading for reading in self._released if reading.key)
        self._waiting, self._answers, self._released = Synced([], [], []), [], []
        return result

    def _send_new(self, entries: Iterable[Entry], now_s: float) -> None:
        copies: dict[int, list[Entry]] = {}
        for entry in entries:
            if entry.is_copy(self._own):
                copies.setdefault(entry.peer, []).append(entry)
            else:
                self.outbox.offer(entry, now_s)
        for peer, lodged in copies.items():
            self.outbox.owe(peer, sorted(lodged, key=lambda entry: sorted(entry.reading[:2])), now_s)

    def _confirmed_log(self, peer: int) -> list[Entry]:
        """All of the log but my offers, which go by themselves."""
        offers = link.offers.owed if (link := self.outbox.links.get(peer)) else {}
        return [entry for entry in self.book.log(peer) if entry.reading not in offers]

    def _ask(self, link: Link, entries: list[Entry], is_reply: bool) -> None:
        total = cursor.total_of([entry.reading for entry in entries])
        link.asking = wire.pack_cursor(link.peer, len(entries), total, is_reply)
        link.repairs.flights.clear()
        link.repairs.ride_s = link.repairs.due_s = -math.inf

    def _send_all(self, link: Link, now_s: float) -> None:
        was_asking, link.asking = link.asking, b""
        if was_asking or not link.forked:
            link.forked = True
            self.outbox.owe(link.peer, self._confirmed_log(link.peer), now_s)  # what was known to be missing goes first

    def _take_offer(self, entry: Entry, batch: Batch, heard_s: float) -> None:
        reading, held = entry.reading, self.book.version_of(entry)
        reply: Reply | None = Reply.HELD
        if held is None and self.can_be_refused(reading):
            may_be_acked = (
                batch.cargo is Cargo.REOFFER and not reading.key and reading.t_s < self._unsure_before_s + self._round_s
            )
            reply = self._admission.take_offer(entry, batch.code, self.book, heard_s, may_be_acked)
        if reply is Reply.HELD and (held is None or self._gives_way(held, entry, confirmed=False)):
            self._store(entry, instead_of=held)
            self._waiting.fresh.append(reading)
            self._waiting.acks.extend([reading] * (not reading.key))
        elif held is not None and held != reading and reading.key:
            reply = self._contest(entry.peer, held, heard_s)
        elif held == reading and not (reading.key or self.book.is_waiting(entry)):
            self._ack_if_unsure(reading)
        if reply is not None:
            # Only the answer to a first offer can wait for a ride. Other senders are about to repeat themselves.
            self.outbox.is_answer_urgent |= bool(reading.key)
            hurry = bool(reading.key) or reading.last_s < heard_s - self._round_s / 2
            self._answers.append((reply, batch.code, hurry, 2 if reading.key else int(self._supply is not Supply.POOR)))

    def _ack_if_unsure(self, reading: Reading) -> None:
        """Takes a reading that is now known to be at both ends."""
        unsure = reading.t_s < self._unsure_before_s and reading not in self._acked_early
        if unsure and reading not in self._waiting.acks:
            self._waiting.acks.append(reading)

    def _gives_way(self, held: Reading, other: Entry, confirmed: bool) -> bool:
        """Of two submissions of one key on one link, an acknowledged one stands, or else the earlier."""
        if held == other.reading or not held.key or held[:2] != (self._own, other.peer):
            return False
        is_earlier = (other.reading.t_s, other.reading.a) < (held.t_s, held.a)
        return not self.book.is_confirmed(Entry(other.peer, held)) and (confirmed or is_earlier)

    def _store(self, entry: Entry, instead_of: Reading | None) -> None:
        if instead_of:
            self.book.drop(Entry(entry.peer, instead_of))
        self.book.add(entry)

    def _contest(self, sender: int, held: Reading, now_s: float) -> Reply | None:
        """The sender offers something else under a key that I am keeping. On our own link, it will give way."""
        if peer_of(held, self._own) != sender:
            self._waiting.notes.append(f"refused a second, different reading with the key {held.key!r}")
            return Reply.TAKEN
        entry, link = Entry(sender, held), self.outbox.links.get(sender)
        if self.book.is_confirmed(entry) and not (self.book.is_waiting(entry) or (link and held in link.repairs.owed)):
            self.outbox.owe(sender, [entry], now_s)
        return None

    def _take_answer(self, link: Link, flight: Flight, reply: Reply, now_s: float) -> None:
        if not flight.readings and link.asking:
            if reply is Reply.FORKED:
                self._send_all(link, now_s)
            else:
                link.asking = b""
                self.outbox.owe(link.peer, (), now_s, instead=True)
        for reading in flight.readings:
            entry = Entry(link.peer, reading)
            if entry[:2] not in self.book.unconfirmed:
                # A peer that lost its disk will not repeat the offers that my earlier life may have died storing.
                if not reading.key and reading[:2] == (link.peer, self._own) and reading.last_s >= self._last_offers_s:
                    self._ack_if_unsure(reading)
            elif reply is Reply.HELD:
                self.book.confirm(entry)
                if not entry.is_copy(self._own):
                    self._released.append(reading)
            elif self.can_be_refused(reading) and not entry.is_copy(self._own):
                self.book.drop(entry)
                self._admission.note_refusal(reading, reply, now_s)
