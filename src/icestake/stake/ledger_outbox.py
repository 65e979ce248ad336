"""What the ledger has to say, and when: errands that are repeated until answered, and the answers it owes.

Everything has two times. From `ride_s` it joins any frame that goes; from `due_s` it is worth a frame of its own.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import groupby

from icestake.stake import ledger_wire as wire
from icestake.stake.ledger_book import Book
from icestake.stake.ledger_means import LEAST_ROOM, REFILL_ROUNDS, Means
from icestake.stake.ledger_wire import Kind
from icestake.stake.ports import Reading

NOTHING, RIDE_ALONG, OWN_FRAME = 0, 1, 2

ANSWER_HOLD_ROUNDS = 2  # an answer waits this long for a frame to ride in
PATIENT_ROUNDS = ANSWER_HOLD_ROUNDS + 2  # the wait for an answer that may be held
# (tries since the peer was last heard, rounds until the next). 14 tries in 30 rounds leave 5e-8 at 30% loss.
RETRY_ROUNDS = ((14, 2), (75, 4), (math.inf, 9))
OVERDUE_ROUNDS = 5  # of the 30 in which a reading must be acknowledged, or the 50 for a repair
YIELD_ROUNDS = 10  # of those 30, in which a new reading gives way to repairs
HASTE_ROUNDS = 20  # of those 50, after which a short repair goes in every round
REPAIR_TRIES = 6  # histories can be long, so after this many only a short part goes until the peer is heard
STALLED_TRIES = 4
STALLED_SNUBS = 24  # a peer that talks but never answers has a failing disk ...
SNUBBED_ROUNDS = 8  # ... and is asked this seldom
PRESSED_ROUNDS = 10  # repairs that may need the bytes of more rounds than this leave none for anything else
SMALLEST_PART = 8  # readings; a smaller part of a history waits for a roomier frame
JAMMED_BYTES = 25  # in a crowd whose frames collide, so does more than this
_SLACK_BYTES = 8  # by which a record can be longer than is typical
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
    owed_s: float = -math.inf  # when the peer was found to have restarted, and so may have lost what this carries
    count: int = 1  # of the readings in a history
    since_s: float = 0.0  # when the work that it is part of began
    ride_s: float = -math.inf
    due_s: float = -math.inf
    sent_s: float = math.inf
    tries: int = 0  # since the peer was last heard
    snubs: int = 0  # times that the peer was heard without the answer

    @property
    def size(self) -> float:
        """About that of its record."""
        if self.kind is Kind.CHECK:
            return wire.CHECK_BYTES
        if self.reading and self.reading.key:
            return wire.size_of(self.reading)
        return wire.HISTORY_BYTES + self.count * wire.READING_BYTES

    @property
    def stalled(self) -> bool:
        return self.tries > STALLED_TRIES or self.snubs > STALLED_SNUBS


@dataclass(slots=True)
class _Answer:
    kind: Kind
    due_s: float
    repeat: bool


class Outbox:
    def __init__(self, round_s: float, means: Means, book: Book) -> None:
        self.errands: dict[int, list[Errand]] = {}  # by peer; no empty lists
        self._answers: dict[bytes, _Answer] = {}  # by code, oldest first
        self._round_s, self._means = round_s, means
        self._crossing_s = _CROSSING_TRIPS * means.trip_s
        self._book = book  # histories stay on disk until they are sent

    def __iter__(self) -> Iterator[Errand]:
        for errands in self.errands.values():
            yield from errands

    def add(self, errands: Iterable[Errand], since_s: float) -> None:
        for errand in errands:
            errand.since_s, errand.owed_s = since_s, since_s if errand.is_repair else -math.inf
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
                errand.ride_s = errand.due_s = self._after(errand.sent_s, PATIENT_ROUNDS)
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

    def start_afresh(self, peer: int, repairs: Iterable[Errand], now_s: float) -> None:
        """The peer has restarted. An offer to it is now as pressing as a repair: it may have been acknowledged."""
        self.remove(peer, lambda errand: errand.is_repair)
        for errand in self.errands.get(peer, ()):
            errand.owed_s, errand.tries, errand.snubs = now_s, 0, 0
        self.add(repairs, now_s)

    def postpone_offers(self, until_s: float) -> None:
        for errand in self:
            if errand.kind is Kind.OFFER and errand.owed_s == -math.inf:
                errand.due_s = max(errand.due_s, until_s)
                errand.ride_s = max(errand.ride_s, until_s)

    def pressed(self, now_s: float, jammed: bool) -> bool:
        """Whether the repairs under way may need all the stake's bytes to end in time."""
        means, begun_s = self._means, now_s - REFILL_ROUNDS * self._round_s
        repairs = [each for each in self if each.owed_s > begun_s and each.due_s < math.inf]
        if not repairs:
            return False
        tries = means.tries
        owed = sum(each.size for each in repairs if each.tries < tries and each.snubs <= STALLED_SNUBS)
        last_tries = tries * (means.frame_bytes + wire.CHECK_BYTES) / means.round_bytes
        return owed > (JAMMED_BYTES if jammed else max(PRESSED_ROUNDS - last_tries, 0.0) * means.delivered_bytes)

    def least_room(self, now_s: float, most: int | None) -> int:
        """The room in which every waiting errand can make progress. With `most`, one for them all, up to that."""
        ready, room = [errand for errand in self if errand.ride_s <= now_s], LEAST_ROOM
        if most is not None:
            size = sum(each.size for each in ready) + sum(wire.ANSWERS[each.kind] for each in self._answers.values())
            room = min(int(size) + _SLACK_BYTES * (size > 0), most)
        return max([room, *(int(errand.size) for errand in ready if errand.kind is Kind.SUBMITTED)])

    def compose(self, now_s: float, room: int) -> bytes:
        """Answers first, as each one stops a resend; then the errands in their turn.

        In a crowd the answers may never end, so they leave up to half the room to late errands.
        """
        late = sum(errand.size for errand in self._late(now_s))
        kept = min(int(late) + _SLACK_BYTES, room // 2) if late else 0
        section = self._pack_answers(room - kept) if self._answers else b""
        old_s = now_s - YIELD_ROUNDS * self._round_s
        behind = any(each.is_repair and each.since_s <= old_s and not each.stalled for each in self)
        ready = sorted((each for each in self if each.ride_s <= now_s), key=lambda e: self._turn(e, old_s, behind))
        for are_offers, errands in groupby(ready, lambda errand: errand.kind is Kind.OFFER):
            if are_offers:
                section += self._pack_offers(list(errands), now_s, room - len(section))
                continue
            for errand in errands:
                if room - len(section) > wire.TAG_BYTES + wire.CODE_BYTES:
                    record = self._pack(errand, room - len(section), is_first=not section)
                    if 0 < len(record) <= room - len(section):
                        section += record
                        self._sent(errand, now_s)
        return section

    def _turn(self, errand: Errand, old_s: float, behind: bool) -> tuple[int, float]:
        """Repairs go before new readings, until those have waited long. Among equals, the longest unsent lead.

        Clients can submit without end, so only a peer's oldest submission passes a repair. None does if the peer is
        silent, or if the repairs are `behind`.
        """
        if errand.is_repair:
            rank = 1
        elif errand.kind is Kind.SUBMITTED and (errand.stalled or errand is not self._oldest_submission(errand.peer)):
            rank = 3
        else:
            rank = 0 if errand.since_s <= old_s and not (behind and errand.kind is Kind.SUBMITTED) else 2
        return rank, errand.sent_s if errand.sent_s < math.inf else -math.inf

    def _oldest_submission(self, peer: int) -> Errand:
        return next(each for each in self.errands[peer] if each.kind is Kind.SUBMITTED and not each.is_repair)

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
        if busy := room > 0 and len(sent) < len(self._answers):
            section += wire.pack_busy()
        for code in sent:
            answer = self._answers.pop(code)
            if answer.repeat and not busy:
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
        unheard = errand.tries >= REPAIR_TRIES
        record, count = wire.pack_history(errand.peer, readings, min(room, LEAST_ROOM) if unheard else room)
        if count < (1 if is_first or unheard else min(len(readings), SMALLEST_PART)):
            return b""
        if count < len(readings):
            rest_s = int(readings[count].t_s), errand.span_s[1]
            rest = replace(errand, code=b"", span_s=rest_s, count=len(readings) - count)
            if unheard:
                rest.ride_s = rest.due_s = math.inf
            self.add([rest], errand.since_s)
            errand.span_s = errand.span_s[0], rest_s[0] - 1
        errand.code, errand.count = wire.code(readings[:count]), count
        return record

    def _sent(self, errand: Errand, now_s: float) -> None:
        errand.tries += 1
        rounds: float = next(rounds for tries, rounds in RETRY_ROUNDS if errand.tries <= tries)
        if errand.sent_s == math.inf and (errand.kind is Kind.OFFER or errand.kind is Kind.CHECK):
            rounds = PATIENT_ROUNDS
        errand.sent_s = now_s
        if errand.size < LEAST_ROOM and errand.tries <= self._means.tries:  # the last few need every chance
            rounds = 1 if HASTE_ROUNDS < (now_s - errand.owed_s) / self._round_s < REFILL_ROUNDS else rounds
        bulky = errand.is_repair or errand.kind is Kind.SUBMITTED
        if bulky:  # a needless repeat would be long, so it also waits for a slow answer
            rounds += self._crossing_s // self._round_s
        if errand.snubs > STALLED_SNUBS:
            rounds = max(rounds, SNUBBED_ROUNDS)
        if bulky and errand.tries >= REPAIR_TRIES and errand is not self.errands[errand.peer][0]:
            rounds = math.inf  # the first asks for all, until the peer is heard
        errand.ride_s = errand.due_s = self._after(now_s, rounds)

    def _after(self, start_s: float, rounds: float) -> float:
        return start_s + (rounds - _EARLY_ROUNDS) * self._round_s
