"""Which readings that can still be refused a stake takes, at either end of their link.

The end that is asked decides for itself as each offer arrives, so no number of neighbours can overfill it.
"""

import math
from collections.abc import Iterable
from itertools import accumulate

from icestake.errors import CollectFirstError, LaterError, OpenOutcomeError, UserError
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.capacity import FIRST_HOUR_S, REFILL_ROUNDS, Means
from icestake.stake.ledger.disk import Entry, log_order
from icestake.stake.ledger.log import LOG_BYTES, Log
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.pending import Outbox
from icestake.stake.ledger.records import Reply
from icestake.stake.ledger.senders import CLOSED, Senders
from icestake.stake.ports import ADDRESS_BYTES, Reading

QUEUE_ROUNDS = 11  # of the 30 for an acknowledgement; the rest is for repeats
REFILL_SHARE = 0.8  # of those during a refill, which brings cursors and answers that no queue shows yet
FIRST_HOUR_DEARER = 1.5  # its later rounds have only two thirds of the usual bytes
LEAST_CHARGE_BYTES = 56  # for each submission to the same peer: short ones are held up by their answers instead
CATCH_UP_ROUNDS = 10  # after a boot or the last part of a refill, more of its history may yet come back
STRANDED_SHARE = 0.3  # of the room for submissions, at most, for those whose other ends do not answer
REFUSAL_ROUNDS = 10  # for which a client can still learn that the other end refused
BUSY_SHARE, BUSY_ROUNDS = 0.25, 6  # of its bytes, that submissions get while its place is unsettled; a burst's worth
MAX_REMEMBERED = 1024

_REASONS = {
    Reply.FULL: (CollectFirstError, "holds all the uncollected readings that it can protect; collect them first"),
    Reply.LATER: (LaterError, "is giving or getting back a lost disk's readings; submit it again later"),
    Reply.TAKEN: (UserError, "already holds that key, for another pair of stakes"),
}


class Admission:
    def __init__(self, load: Load, senders: Senders, means: Means, round_s: float) -> None:
        self._load, self._senders, self._means, self._round_s = load, senders, means, round_s
        self.is_busy = False  # with finding its place, which submissions must leave bytes for
        self._paid_s = -math.inf  # when its share has paid for those that were delivered meanwhile
        self._catching_up_until_s = -math.inf  # until then the stake does not know its own debt ...
        self._taken_bytes = 0.0  # ... and has taken this much on trust
        self._refilled_s = -math.inf  # when a lost or old disk should have all its readings back
        self._refused_there: dict[str, tuple[int, Reply, float]] = {}  # by key: the peer, its reply, and when
        self._refused_here: dict[bytes, Reply] = {}  # by code: the asker may have dropped it, so a late copy gets this
        self._unsettled: dict[str, tuple[Reading, bytes | None]] = {}  # by key: an offer, and the peer's life then
        self._in_doubt: dict[str, None] = {}  # keys that an earlier life of the peer may hold, on another disk
        self._maybe_collected: set[int] = set()  # peers whose word that they are full may be older than a crew's visit
        self._offered_before: set[str] = set()  # keys that were on their way at that visit, so their answers may be too

    def note_boot(self, now_s: float, empty: bool) -> None:
        self._catch_up(now_s, REFILL_ROUNDS / 2 if empty else CATCH_UP_ROUNDS)
        self._refilled_s = now_s + REFILL_ROUNDS * self._round_s

    def note_refill(self, entry: Entry, now_s: float) -> None:
        if now_s < self._refilled_s:
            self._refilled_s = max(self._refilled_s, now_s + CATCH_UP_ROUNDS * self._round_s)
        if not entry.collected:
            self._catch_up(now_s, CATCH_UP_ROUNDS)

    def note_delivery(self, submission: Reading, now_s: float) -> None:
        """At either end, since each sends it once and answers it once. A new survey has no map to keep up yet."""
        self._unsettled.pop(submission.key, None)
        if self.is_busy and now_s >= FIRST_HOUR_S:
            size = self._means.frame_bytes + 2 * LOG_BYTES + rough_bytes(submission)
            rounds = size / self._means.delivered_bytes
            self._paid_s = max(self._paid_s, now_s) + rounds / BUSY_SHARE * self._round_s

    def note_collection(self) -> None:
        """The crew may have been to the peers too, so each is asked again."""
        self._maybe_collected, self._offered_before = set(self._senders.lives), set(self._unsettled)
        self._refused_there = {key: held for key, held in self._refused_there.items() if held[1] is not Reply.FULL}

    def note_offer(self, submission: Reading, is_new: bool) -> None:
        """One from an earlier life may have reached any life of the peer."""
        if submission.key not in self._unsettled:
            life = self._senders.lives.get(submission.b) if is_new else None
            _remember(self._unsettled, submission.key, (submission, life))

    def note_absence(self, submission: Reading) -> bool:
        """The peer does not hold it. Returns whether an earlier life of the peer may have, on another disk."""
        offered, life = self._unsettled.get(submission.key, (None, None))
        if offered == submission:
            del self._unsettled[submission.key]
        if may_hold := bool(self._senders.stamp_of(submission.b)) and life != self._senders.lives[submission.b]:
            _remember(self._in_doubt, submission.key, None)
        return may_hold

    def note_refusal(self, reading: Reading, reply: Reply, now_s: float) -> None:
        """Only its refusal of a submission from after the crew's visit shows that a peer is still full."""
        if reply is Reply.FULL and reading.key in self._offered_before:
            self._offered_before.remove(reading.key)
        elif reading.key and reply in _REASONS:
            _remember(self._refused_there, reading.key, (reading.b, reply, now_s))
            if reply is Reply.FULL:
                self._maybe_collected.discard(reading.b)

    def take_submission(self, reading: Reading, book: Log, outbox: Outbox, now_s: float) -> None:
        """Raises a `UserError` unless the stake that is handed the reading may offer it.

        No refusal is final while an earlier offer of the key is unanswered, as the other end may hold that.
        """
        try:
            self._judge_submission(reading, book, outbox, now_s)
        except UserError as error:
            if reading.key in self._unsettled and not isinstance(error, LaterError):
                raise LaterError(f"{error}; an earlier offer of it may still be stored, so keep its key") from error
            if reading.key in self._in_doubt and isinstance(error, CollectFirstError):
                raise OpenOutcomeError(
                    "collect first; the outcome of an earlier offer is open, since the other stake restarted while it "
                    "was on its way. Repeat this reading only under the same key"
                ) from error
            raise
        self._taken_bytes += rough_bytes(reading)

    def take_offer(self, entry: Entry, code: bytes, book: Log, now_s: float, may_be_acked: bool) -> Reply:
        """HELD if the stake that is asked may store it. It cannot refuse what an earlier life may have promised."""
        reply = self._refused_here.get(code, self._judge(entry, book, now_s))
        if reply is Reply.HELD or may_be_acked:
            if entry.reading.key:
                self._taken_bytes += rough_bytes(entry.reading)
                self.note_delivery(entry.reading, now_s)
            return Reply.HELD
        _remember(self._refused_here, code, reply)
        return reply

    def has_room_for_copies(self, readings: list[Reading], book: Log) -> bool:
        """They leave the room that submissions leave, for following the ice."""
        size = LOG_BYTES + 2 * ADDRESS_BYTES + sum(map(rough_bytes, readings))
        return book.debt_bytes + book.waiting_bytes + size <= CLOSED * self._load.lasting_limit_bytes

    def is_stranger(self, entry: Entry) -> bool:
        """Whether it is a submission for a stake that this life has not heard, which may be far out of range."""
        return bool(entry.reading.key) and entry.peer not in self._senders.lives

    def stranded(self, outbox: Outbox, new: Iterable[Reading] = ()) -> list[Reading]:
        """The oldest submissions for peers that do not answer, as far as they take more than their share."""
        owed = (each for link in outbox.links.values() if link.stalled for each in link.offers.owed if each.key)
        readings = sorted((*owed, *new), key=log_order, reverse=True)
        most_bytes = STRANDED_SHARE * CLOSED * self._load.lasting_limit_bytes
        sizes = accumulate(map(rough_bytes, readings))
        return [reading for reading, size in zip(readings, sizes, strict=True) if size > most_bytes]

    def _judge_submission(self, reading: Reading, book: Log, outbox: Outbox, now_s: float) -> None:
        peer, reply, refused_s = self._refused_there.get(reading.key, (None, Reply.HELD, now_s))
        if peer == reading.b and reply is Reply.TAKEN:
            raise _refusal(reading, "the other stake", reply)
        self._refused_there.pop(reading.key, None)
        if peer == reading.b and now_s < refused_s + REFUSAL_ROUNDS * self._round_s:
            raise _refusal(reading, "the other stake", reply)
        if self._load.obstacle:  # until it is refilled, the key may be on its way back
            kind = UserError if now_s >= self._refilled_s else LaterError
            raise kind(f"reading {reading.key!r} was not taken: this stake {self._load.obstacle}")
        is_too_large = LOG_BYTES + rough_bytes(reading) > CLOSED * self._load.rated_limit_bytes
        if is_too_large or not self._means.carries(reading):
            raise UserError(f"reading {reading.key!r} was not taken: this radio could not protect so long a key")
        # Until it is refilled, the other end may have this very reading to give back.
        if (reply := self._judge(Entry(reading.b, reading), book, now_s)) is not Reply.HELD:
            raise _refusal(reading, "this stake", reply if now_s >= self._refilled_s else Reply.LATER)
        if self._senders.fill_of(reading.b) >= CLOSED and reading.b not in self._maybe_collected:
            raise _refusal(reading, "the other stake", Reply.FULL if now_s >= self._refilled_s else Reply.LATER)
        if self._senders.was_closed(reading.b, now_s):
            raise _refusal(reading, "the other stake", Reply.LATER)
        if self.is_busy and self._paid_s > now_s + BUSY_ROUNDS / BUSY_SHARE * self._round_s:
            raise LaterError(
                f"reading {reading.key!r} was not taken: this stake needs its radio to find its place; "
                "submit it again later"
            )
        self._refuse_if_late(reading, book, outbox, now_s)
        link = outbox.links.get(reading.b)
        is_silent = link.stalled if link else reading.b not in self._senders.lives
        if is_silent and self.stranded(outbox, [entry.reading for entry in book.waiting if self.is_stranger(entry)]):
            raise LaterError(
                f"reading {reading.key!r} was not taken: the other stake does not answer, and too many readings "
                "are waiting for stakes that do not; submit it again later"
            )

    def _judge(self, entry: Entry, book: Log, now_s: float) -> Reply:
        size, limit = rough_bytes(entry.reading), self._load.limit_bytes
        if self._load.is_counting:
            return Reply.LATER
        if self._load.obstacle:
            return Reply.FULL
        after = book.debt_bytes + book.waiting_bytes + size
        if not entry.reading.key:
            has_room = after - size < limit and self._load.fill < 1.0
            return Reply.HELD if has_room else Reply.FULL  # it then says so
        if book.submitted_bytes + size > self._load.submitted_limit_bytes:
            return Reply.FULL
        if book.owed_bytes(entry.peer) + size > self._load.link_limit_bytes:
            return Reply.FULL
        if after > CLOSED * limit:
            return Reply.FULL if after > CLOSED * self._load.lasting_limit_bytes else Reply.LATER
        is_over = self._taken_bytes and self._taken_bytes + size > (1 - CLOSED) * limit
        return Reply.LATER if is_over and now_s < self._catching_up_until_s else Reply.HELD

    def _catch_up(self, now_s: float, rounds: float) -> None:
        if now_s >= self._catching_up_until_s:
            self._taken_bytes = 0.0
        self._catching_up_until_s = max(self._catching_up_until_s, now_s + rounds * self._round_s)

    def _refuse_if_late(self, reading: Reading, book: Log, outbox: Outbox, now_s: float) -> None:
        """Everything that the stake has to deliver may go first. One submission at a time is taken on any radio."""
        links = [link for link in outbox.links.values() if link.peer == reading.b or not link.stalled]
        ahead = [entry.reading for entry in book.waiting] + [each for link in links for each in link.offers.owed]
        dearer = FIRST_HOUR_DEARER if now_s < FIRST_HOUR_S else 1.0
        queue_bytes = sum(dearer * (link.repairs.size + LOG_BYTES) for link in links if link.repairs.size) + sum(
            max(dearer * (LOG_BYTES + rough_bytes(each)), LEAST_CHARGE_BYTES * bool(each.key and each.b == reading.b))
            for each in (*ahead, reading)
        )
        rounds = QUEUE_ROUNDS * (REFILL_SHARE if any(link.repair_bytes for link in links) else 1.0)
        if queue_bytes > rounds * self._means.delivered_bytes and any(each.key for each in ahead):
            raise LaterError(
                f"reading {reading.key!r} was not taken: {len(ahead)} readings are waiting for their other ends, "
                "and the radio could not deliver more in time; submit it again later"
            )


def _refusal(reading: Reading, who: str, reply: Reply) -> UserError:
    kind, reason = _REASONS[reply]
    return kind(f"reading {reading.key!r} was not taken: {who} {reason}")


def _remember(memory: dict, key: object, value: object) -> None:
    if len(memory) >= MAX_REMEMBERED:
        del memory[next(iter(memory))]
    memory[key] = value
