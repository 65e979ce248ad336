"""What the ledger has to say, and when: errands that are repeated until answered, and the answers it owes.

Everything has two times. From `ride_s` it joins any frame that goes; from `due_s` it is worth a frame of its own.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from icestake.stake import ledger_wire as wire
from icestake.stake.ledger_book import Book
from icestake.stake.ledger_wire import Kind
from icestake.stake.ports import Reading
from icestake.stake.wire import MAX_SECTION_BODY

NOTHING, RIDE_ALONG, OWN_FRAME = 0, 1, 2
LEAST_ROOM = 32  # holds any record but a submitted reading with a long key

ANSWER_HOLD_ROUNDS = 2  # an answer waits this long for a frame to ride in
PATIENT_ROUNDS = ANSWER_HOLD_ROUNDS + 2  # the wait for an answer that may be held
BUSY_REPAIR_ROUNDS = 10  # a busy peer may have missed a repair, and stay busy for longer than that can wait
# (tries since the peer was last heard, rounds until the next). 14 tries in 30 rounds leave 5e-8 at 30% loss.
RETRY_ROUNDS = ((14, 2), (75, 4), (math.inf, 9))
OVERDUE_ROUNDS = 5  # of the 30 in which a reading must be acknowledged, or the 50 for a repair
REPAIR_TRIES = 6  # repairs are large, so after this many they wait until the peer is heard
STALLED_TRIES = 4
STALLED_SNUBS = 24  # a peer that talks but never answers has a failing disk ...
SNUBBED_ROUNDS = 8  # ... and is asked this seldom
SWAMPED_PEERS = 16  # with errands for more, as in a crowd after a mass restart, small frames waste too much
SMALLEST_PART = 8  # readings; a smaller part of a history waits for a roomier frame
_EARLY_ROUNDS = 0.5  # wakes are not exactly a round apart
_CROSSING_TRIPS = 1.5  # a frame heard within this many longest one-way trips of mine probably left before mine arrived


@dataclass(slots=True, eq=False)
class Errand:
    kind: Kind
    peer: int
    code: bytes  # what the answer will quote; for a history, that of the last part sent
    reading: Reading | None = None
    span_s: tuple[int, int] = (0, 0)
    is_repair: bool = False  # it concerns readings that were acknowledged before
    since_s: float = 0.0  # when the work that it is part of began
    ride_s: float = -math.inf
    due_s: float = -math.inf
    sent_s: float = math.inf
    tries: int = 0  # since the peer was last heard
    snubs: int = 0  # times that the peer was heard without the answer

    @property
    def turn(self) -> tuple[bool, float]:
        """Sorts new readings before repairs, and the longest waiting first."""
        return self.is_repair, self.sent_s if self.sent_s < math.inf else -math.inf

    @property
    def stalled(self) -> bool:
        return self.tries > STALLED_TRIES or self.snubs > STALLED_SNUBS


@dataclass(slots=True)
class _Answer:
    kind: Kind
    due_s: float
    repeat: bool


class Outbox:
    def __init__(self, round_s: float, trip_s: float, book: Book) -> None:
        self.errands: dict[int, list[Errand]] = {}  # by peer; no empty lists
        self._answers: dict[bytes, _Answer] = {}  # by code, oldest first
        self._round_s = round_s
        self._crossing_s = _CROSSING_TRIPS * trip_s
        self._book = book  # histories stay on disk until they are sent

    def __iter__(self) -> Iterator[Errand]:
        for errands in self.errands.values():
            yield from errands

    @property
    def swamped(self) -> bool:
        return len(self.errands) > SWAMPED_PEERS

    def add(self, errands: Iterable[Errand], since_s: float) -> None:
        for errand in errands:
            errand.since_s = since_s
            self.errands.setdefault(errand.peer, []).append(errand)

    def finish(self, errand: Errand) -> None:
        self.remove(errand.peer, lambda other: other is errand)

    def remove(self, peer: int, which: Callable[[Errand], bool]) -> None:
        if kept := [errand for errand in self.errands.get(peer, ()) if not which(errand)]:
            self.errands[peer] = kept
        else:
            self.errands.pop(peer, None)

    def answer(self, kind: Kind, code: bytes, now_s: float, hurry: bool, repeat: bool) -> None:
        """Queues an answer. One that saves a long resend is worth a `repeat` in the following frame."""
        self._answers[code] = _Answer(kind, -math.inf if hurry else self._after(now_s, ANSWER_HOLD_ROUNDS), repeat)

    def heard(self, peer: int, heard_s: float, busy: bool) -> None:
        """The peer spoke without answering these errands. Unless it is busy, they or the answers were lost."""
        for errand in self.errands.get(peer, ()):
            if heard_s < errand.sent_s + self._crossing_s:
                continue
            errand.tries = 0
            if busy:
                latest_s = self._after(errand.sent_s, BUSY_REPAIR_ROUNDS if errand.is_repair else PATIENT_ROUNDS)
                errand.ride_s = errand.due_s = min(self._after(heard_s, PATIENT_ROUNDS), latest_s)
            elif errand.snubs > STALLED_SNUBS:
                errand.ride_s = errand.due_s = self._after(errand.sent_s, SNUBBED_ROUNDS)
            elif errand.ride_s > -math.inf:
                errand.snubs += 1
                errand.ride_s, errand.due_s = -math.inf, min(errand.due_s, heard_s + self._round_s)

    def urgency(self, now_s: float) -> int:
        if not (self._answers or self.errands):
            return NOTHING
        if any(answer.due_s <= now_s for answer in self._answers.values()):
            return OWN_FRAME
        ready = [errand.due_s <= now_s for errand in self if errand.ride_s <= now_s]
        return OWN_FRAME if any(ready) else RIDE_ALONG if ready or self._answers else NOTHING

    def overdue(self, now_s: float) -> bool:
        return any(self._late(now_s))

    def _late(self, now_s: float) -> Iterator[Errand]:
        begun_by_s = now_s - OVERDUE_ROUNDS * self._round_s
        return (each for each in self if each.since_s <= begun_by_s and each.due_s <= now_s and not each.stalled)

    def least_room(self, now_s: float) -> int:
        """The room in which every waiting errand can make progress, or a full frame if very many are late."""
        ready = [errand for errand in self if errand.ride_s <= now_s]
        if len({errand.peer for errand in ready}) > SWAMPED_PEERS and self.overdue(now_s):
            return MAX_SECTION_BODY
        keys = [errand.reading.key for errand in ready if errand.reading]
        return max([LEAST_ROOM, *(len(key.encode()) + wire.SUBMITTED_OVERHEAD_BYTES for key in keys)])

    def compose(self, now_s: float, room: int) -> bytes:
        """Answers first, as each one stops a resend; then new readings; then repairs. The longest waiting lead.

        In a crowd the answers may never end, so readings that have waited long for their turn go ahead of them.
        """
        section = b""
        if len(self._answers) > SWAMPED_PEERS:
            rested_s = now_s - OVERDUE_ROUNDS * self._round_s
            late = [e for e in self._late(now_s) if e.kind is Kind.OFFER and not rested_s < e.sent_s < math.inf]
            late.sort(key=lambda errand: errand.turn)
            section = self._pack_offers(late, now_s, room // 2)
        section += self._pack_answers(room - len(section)) if self._answers else b""
        ready = [errand for errand in self if errand.ride_s <= now_s]
        ready.sort(key=lambda errand: errand.turn)
        offers = [errand for errand in ready if errand.kind is Kind.OFFER]
        if offers:
            section += self._pack_offers(offers, now_s, room - len(section))
        for errand in ready:
            if errand.kind is not Kind.OFFER and room - len(section) > wire.TAG_BYTES + wire.CODE_BYTES:
                record = self._pack(errand, room - len(section), is_first=not section)
                if 0 < len(record) <= room - len(section):
                    section += record
                    self._sent(errand, now_s)
        return section

    def _pack_answers(self, room: int) -> bytes:
        section, sent = b"", []
        for kind in wire.ANSWERS:
            codes = [code for code, answer in self._answers.items() if answer.kind is kind]
            while codes:
                record, count = wire.pack_answers(kind, codes, room - len(section) - 1)  # a byte is kept for BUSY
                if not count:
                    break
                section += record
                sent += codes[:count]
                del codes[:count]
        if room > 0 and len(sent) < len(self._answers):
            section += wire.pack_busy()
        for code in sent:
            answer = self._answers.pop(code)
            if answer.repeat:
                self._answers[code] = _Answer(answer.kind, math.inf, repeat=False)
        return section

    def _pack_offers(self, offers: list[Errand], now_s: float, room: int) -> bytes:
        section = b""
        while offers:
            readings = [errand.reading for errand in offers[: wire.MAX_GROUP] if errand.reading]
            record, count = wire.pack_offers(readings, room - len(section))
            if not count:
                break
            section += record
            for errand in offers[:count]:
                self._sent(errand, now_s)
            del offers[:count]
        return section

    def _pack(self, errand: Errand, room: int, is_first: bool) -> bytes:
        if errand.reading:
            return wire.pack_submitted(errand.peer, errand.reading, errand.is_repair)
        if errand.kind is Kind.CHECK:
            return wire.pack_check(errand.peer, errand.span_s, errand.code)
        readings = [reading for reading in self._book.confirmed(errand.peer, errand.span_s) if not reading.key]
        if not readings:
            self.finish(errand)
            return b""
        record, count = wire.pack_history(errand.peer, readings, room)
        if count < (1 if is_first else min(len(readings), SMALLEST_PART)):
            return b""
        if count < len(readings):
            rest_s = int(readings[count].t_s), errand.span_s[1]
            self.add([Errand(Kind.HISTORY, errand.peer, b"", span_s=rest_s, is_repair=True)], errand.since_s)
            errand.span_s = errand.span_s[0], rest_s[0] - 1
        errand.code = wire.code(readings[:count])
        return record

    def _sent(self, errand: Errand, now_s: float) -> None:
        errand.tries += 1
        rounds: float = next(rounds for tries, rounds in RETRY_ROUNDS if errand.tries <= tries)
        if errand.sent_s == math.inf and (errand.kind is Kind.OFFER or errand.kind is Kind.CHECK):
            rounds = PATIENT_ROUNDS
        errand.sent_s = now_s
        if errand.is_repair:  # a needless repeat would be long, so it also waits for a slow answer
            rounds += self._crossing_s // self._round_s
        if errand.snubs > STALLED_SNUBS:
            rounds = max(rounds, SNUBBED_ROUNDS)
        if errand.is_repair and errand.tries >= REPAIR_TRIES:
            rounds = math.inf
        errand.ride_s = errand.due_s = self._after(now_s, rounds)

    def _after(self, start_s: float, rounds: float) -> float:
        return start_s + (rounds - _EARLY_ROUNDS) * self._round_s
