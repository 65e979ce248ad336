"""Gets each reading onto the disks at both ends of its link, once, and keeps it there.

The asker syncs a reading and then offers it until it is answered. The other end syncs it, acknowledges it, and answers.
A stake that may have lost something stamps its sections with its boot time, and any change of stamp makes each
neighbour check that it still holds their link's readings. docs/readings.md has the whole protocol.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from icestake.errors import UserError
from icestake.stake import ledger_wire as wire
from icestake.stake.budget import Supply
from icestake.stake.disk import DERIVED_ID, Disk, DiskDamagedError, DiskError, peer_of
from icestake.stake.ledger_exchange import Exchange, Synced
from icestake.stake.ledger_outbox import LEAST_ROOM, NOTHING, OWN_FRAME, RIDE_ALONG, Errand
from icestake.stake.ports import Reading

FIRST_BOOT_ROUNDS = 1.25  # a stake that boots sooner than this has had no time to store anything in an earlier life
ANNOUNCEMENTS = 6  # frames that a stamped stake makes sure to send after it boots or meets someone ...
ANNOUNCE_ROUNDS = 2.5  # ... at least this often
MAX_SENDERS = 4096
MAX_BACKLOG = 20  # of readings that await an answer; with more, ranging waits. A poor stake allows none

_T = TypeVar("_T")


class Ledger:
    """In each wake: `hear` every frame, `sync`; then `measured` and `sync` if any ranging worked; then `compose`.

    No method raises because of the disk or of what was heard. `sync` reports such trouble in its notes.
    """

    def __init__(
        self,
        own_address: int,
        disk: Disk,
        round_s: float,
        now_s: float,
        max_room: int = 200,
        trip_s: float = 3.2,
        supply: Supply = Supply.AMPLE,
    ) -> None:
        """`max_room`, the most that `compose` is ever given, limits keys. `trip_s` is a frame's longest delay.

        Unless the `supply` is ample, a reading measured here is kept from the estimator until it is answered.
        """
        self.evidence_s: float | None = None  # the stake keeps it current; it is saved along with other commits
        self.malformed = 0  # sections dropped
        self._own, self._tag, self._supply = own_address, wire.tag(own_address), supply
        self._disk, self._round_s, self._trip_s, self._now_s = disk, round_s, trip_s, now_s
        self._max_room = max_room
        self._max_key_bytes = min(wire.MAX_KEY_BYTES, max_room - wire.STAMP_BYTES - wire.SUBMITTED_OVERHEAD_BYTES)
        self._exchange: Exchange | None = None  # None until the disk has been opened
        self._errands: dict[int, list[Errand]] = {}  # the exchange's, by peer
        self._inbox: list[tuple[int, bytes, float]] = []
        self._result = Synced([], [], [])
        self._stamps: dict[int, bytes] = {}  # of every sender heard
        self._suspects: set[int] = set()  # peers that may have lost readings
        self._failing = False
        self._fresh_from_s = self._unsure_before_s = self._composed_s = -math.inf
        self._stamp, self._announcements = b"", 0
        if now_s >= FIRST_BOOT_ROUNDS * round_s:
            self._begin_life()
        self._attempt(lambda exchange: None)

    def measured(self, peer: int, now_s: float, range_m: float) -> None:
        """Takes a ranging result, rounded to a centimetre and a second. It counts once `sync` returns it."""
        if peer != self._own and 0 <= range_m * 100 <= wire.MAX_RANGE_CM:
            reading = Reading(self._own, peer, float(round(now_s)), round(range_m * 100) / 100)
            self._attempt(lambda exchange: exchange.measured(reading))

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        """Takes a reading from outside, to be synced in the next wake. True once it is at both ends."""
        if not wire.is_key(key) or len(key.encode()) > self._max_key_bytes:
            raise UserError(f"a reading's key must be 1 to {self._max_key_bytes} bytes of printable text")
        if DERIVED_ID.fullmatch(key):
            raise UserError(f"the key {key!r} has the form kept for the ids of measured readings")
        if peer == self._own or not math.isfinite(range_m):
            raise UserError("a reading needs two different stakes and a finite range")
        reading = Reading(self._own, peer, float(round(now_s)), range_m + 0.0, key)  # SQLite has no minus zero
        return bool(self._attempt(lambda exchange: exchange.submit(reading)))

    def restore(self, readings: Sequence[Reading]) -> bool:
        """Takes acknowledged readings from a backup, between wakes. They are not fresh. True once they are synced."""

        def act(exchange: Exchange) -> bool:
            for reading in readings:
                if self._own in (reading.a, reading.b):
                    exchange.restore(reading)
                    if self._stamps.get(peer := peer_of(reading, self._own)):
                        self._suspects.add(peer)
            self._commit(exchange)
            return True

        return bool(self._attempt(act))

    def hear(self, sender: int, section: bytes, now_s: float) -> bool:
        """Takes the section of any valid frame, even an empty one, with the time at which the frame arrived.

        Returns whether a sender that was heard before has a new stamp.
        """
        known = self._stamps.get(sender)
        if new := known is None or (section != b"" and known != wire.stamp_of(section)):
            self._meet(sender, wire.stamp_of(section))
        if sender in self._errands or (section and section.find(self._tag) >= 0):
            self._inbox.append((sender, section, now_s))
        return new and known is not None

    def suspect(self, peer: int) -> None:
        """Takes other news of a restart. One at the very start of the survey shows no stamp."""
        self._suspects.add(peer)

    def stamp_of(self, sender: int) -> bytes:
        """The last stamp heard from a stake; empty if it has none."""
        return self._stamps.get(sender, b"")

    @property
    def awaited(self) -> Iterable[int]:
        """The stakes that owe an answer. A frame from any other matters only for its stamp or by naming this stake."""
        return self._errands.keys()

    def sync(self, now_s: float) -> Synced:
        """Acts on everything taken since the last call, in at most one commit."""
        self._now_s = now_s
        self._attempt(self._sync)
        self._inbox.clear()
        result, self._result = self._result, Synced([], [], [])
        return result

    @property
    def announcing(self) -> bool:
        """Whether some neighbour may not have seen the stamp yet."""
        return self._announcements > 0

    def urgency(self, now_s: float) -> int:
        """0: nothing to say. 1: call `compose` if a frame goes anyway. 2: worth a frame of its own."""
        if self._announcements and now_s >= self._composed_s + ANNOUNCE_ROUNDS * self._round_s:
            return OWN_FRAME
        urgency = self._exchange.outbox.urgency(now_s) if self._exchange else NOTHING
        return urgency or (RIDE_ALONG if self._stamp else NOTHING)

    def overdue(self, now_s: float) -> bool:
        """True if a promise is running late: stop ranging, and give `compose` a whole frame without delay."""
        return self._exchange is not None and bool(self._errands) and self._exchange.outbox.overdue(now_s)

    def least_room(self, now_s: float) -> int:
        """The smallest `room` in which everything that is waiting can make progress."""
        room = self._exchange.outbox.least_room(now_s) if self._exchange else LEAST_ROOM
        return min(len(self._stamp) + room, self._max_room)

    def compose(self, now_s: float, room: int) -> bytes:
        """The section for a frame that will be sent now: at most `room` bytes."""
        stamp = self._stamp
        if room < len(stamp):
            return b""
        self._composed_s, self._announcements = now_s, max(self._announcements - 1, 0)
        return stamp + (self._attempt(lambda exchange: exchange.outbox.compose(now_s, room - len(stamp))) or b"")

    @property
    def backlog(self) -> int:
        """My readings that await an answer, leaving out those whose peer has stopped answering."""
        return sum(not (each.is_repair or each.stalled) for errands in self._errands.values() for each in errands)

    def unconfirmed_with(self, peer: int) -> int:
        """My readings that await this peer's answer."""
        return sum(not errand.is_repair for errand in self._errands.get(peer, ()))

    def may_range(self, peers: Iterable[int], now_s: float) -> set[int]:
        """Those of the peers with which a new reading would not hold up the acknowledgement of earlier ones."""
        if self.backlog > (0 if self._supply is Supply.POOR else MAX_BACKLOG) or self.overdue(now_s):
            return set()
        most = 1 if self._supply is Supply.AMPLE else 0
        return {peer for peer in peers if self.unconfirmed_with(peer) <= most}

    def recall(self, per_link: int) -> list[Reading]:
        """The newest readings of each link on the disk, oldest first, for an estimator that has just booted."""
        return self._attempt(lambda exchange: exchange.book.newest(per_link, exchange.waits_for_answer)) or []

    def _begin_life(self) -> None:
        self._stamp, self._announcements = wire.stamp(self._now_s, self._round_s), ANNOUNCEMENTS
        self._unsure_before_s = self._now_s + self._round_s

    def _meet(self, sender: int, stamp: bytes) -> None:
        """A late frame from an earlier life counts as a change too: what it carries may be gone from the sender."""
        if stamp or sender in self._stamps:
            self._suspects.add(sender)
        if self._stamp:  # the sender has not seen my stamp yet, or has forgotten it
            self._announcements = ANNOUNCEMENTS
        if len(self._stamps) >= MAX_SENDERS:
            self._stamps.clear()
        self._stamps[sender] = stamp

    def _sync(self, exchange: Exchange) -> None:
        from_this_life = []
        for sender, section, heard_s in self._inbox:
            try:
                records = wire.unpack(section, sender, self._own)
            except ValueError:
                self.malformed += 1
                continue
            if sender != self._own:
                exchange.receive(sender, records, heard_s)
                if self._stamps.get(sender) == wire.stamp_of(section) != b"":
                    from_this_life.append((sender, records))
        try:
            self._commit(exchange)
        finally:  # a full disk can still be read
            for peer in sorted(self._suspects):
                exchange.repair(peer, self._now_s)
            self._suspects.clear()
        for sender, records in from_this_life:
            exchange.take_as_proof(sender, records)

    def _commit(self, exchange: Exchange) -> None:
        fresh, acks, notes = exchange.commit(self._now_s, self.evidence_s)
        if fresh:
            self._result.fresh.extend(reading for reading in fresh if reading.t_s >= self._fresh_from_s)
            if self._failing:
                self._failing = False
                notes.append("the disk works again")
        self._result.acks.extend(acks)
        self._result.notes.extend(notes)

    def _attempt(self, act: Callable[[Exchange], _T]) -> _T | None:
        """Acts on the exchange. If the disk fails, nothing that waited for it is acknowledged, and None is returned."""
        try:
            if self._exchange is None:
                self._exchange = Exchange(
                    self._own, self._disk, self._round_s, self._trip_s, self._unsure_before_s, self._supply
                )
                self._errands = self._exchange.outbox.errands
                if self.evidence_s is None:
                    self.evidence_s = self._disk.evidence_s()
            return act(self._exchange)
        except DiskDamagedError as error:
            self._replace_disk(error)
        except DiskError as error:
            self._fail(error)
        return None

    def _replace_disk(self, damage: DiskError) -> None:
        if self._exchange is not None:
            self._fresh_from_s = self._now_s  # the estimator has had the readings that will come back
        self._exchange, self._errands = None, {}
        try:
            self._disk.set_aside()
        except DiskError as error:
            self._fail(error)
            return
        self._result.notes.append(f"the disk is damaged ({damage}); it was set aside and neighbours will refill it")
        self._begin_life()

    def _fail(self, error: DiskError) -> None:
        if self._exchange is not None:
            self._exchange.abandon()
        if not self._failing:
            self._result.notes.append(f"the disk failed ({error}); no reading is stored or acknowledged until it works")
        self._failing = True
