"""What the ledger has to say, and when: records that are repeated until they are answered, and the answers it owes.

Each peer has two lanes, one for new readings and one for repairs. From a lane's `ride_s` it joins any frame that goes,
and from its `due_s` it is worth a frame of its own.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import LEAST_ROOM, REFILL_ROUNDS, Means
from icestake.stake.ledger.disk import Entry
from icestake.stake.ledger.log import LOG_BYTES
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.records import Cargo, Reply
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Supply

NEVER = -math.inf
NOTHING, RIDE_ALONG, OWN_FRAME = 0, 1, 2

ANSWER_HOLD_ROUNDS = 2  # an answer waits this long for a frame to ride in
PATIENT_ROUNDS = ANSWER_HOLD_ROUNDS + 2  # the wait for an answer that may be held
# (tries since the peer was last heard, rounds until the next). 14 tries in 30 rounds leave 5e-8 at 30% loss.
RETRY_ROUNDS = ((14, 2), (75, 4), (math.inf, 9))
GIVE_UP_TRIES = 200  # about a day. From then on a record only rides along, until the peer is heard
OVERDUE_ROUNDS = 5  # of the 30 in which a reading must be acknowledged
YIELD_ROUNDS = 10  # of those 30, in which a new reading gives way to repairs; after that they take turns
FIRST_ROUNDS = 12, 30  # a submission of this age goes before repairs, if several peers wait
LONG_BATCHES = 3  # a history of more is long
HASTE_ROUNDS = 24  # of the 50 for a repair, after which a short one goes in every round
SINGLE_ROUNDS = 8, 32  # so does an offer of a single result of this age, if the supply is ample
LEISURE_ROUNDS = 4  # between batches of the cargoes that can wait
ECHO_ROUNDS = 6  # an echo waits until its asker has had no queue for so long, since it needs an answer
STALLED_TRIES, SILENT_TRIES = 4, 10
STALLED_SNUBS = 24  # a peer that talks but never answers has a failing disk ...
SNUBBED_ROUNDS = 8  # ... and is asked this seldom
QUOTES = 2  # sendings of an answer that quote its offer; any further ones give only the code
SLOW_ROUNDS = 3  # a repeat waits so long at most for a slow answer, or 50 rounds would hold too few tries
COLLIDING_REPEATS = 2  # of an answer, which is far cheaper than the repeats that its loss would bring
LATE_FLIGHTS = 16  # records of a link that are given up for lost, but whose answer would still count
_LEISURELY = Cargo.ECHO, Cargo.RELEASE, Cargo.COLLECTED
_PRESSING = Cargo.PROMPT_ECHO, Cargo.REFILL, Cargo.COPY
_ORDER = *_PRESSING, *_LEISURELY
_MOST_IN_BATCH = 300
_EARLY_ROUNDS = 0.5  # wakes are not exactly a round apart
_CROSSING_TRIPS = 1.5  # a frame heard within this many longest one-way trips of mine probably left before mine arrived


class Flight(NamedTuple):
    """A record that awaits its answer. A cursor has no readings."""

    readings: list[Reading]
    size: int
    cargo: Cargo | None


class Lane:
    """Readings that a peer is not known to hold, each with the cargo that it travels as, in the order of sending."""

    __slots__ = ("due_s", "flights", "owed", "ride_s", "sent_s", "size")

    def __init__(self) -> None:
        self.owed: dict[Reading, Cargo] = {}
        self.size = 0.0  # about, in bytes, of all that cannot wait
        self.flights: dict[bytes, Flight] = {}  # by code
        self.ride_s = self.due_s = self.sent_s = -math.inf

    def put(self, reading: Reading, cargo: Cargo) -> None:
        """Takes one that it does not have."""
        self.size += rough_bytes(reading) * (cargo not in _LEISURELY)
        self.owed[reading] = cargo

    def remove(self, reading: Reading) -> None:
        if self.owed.pop(reading, Cargo.COLLECTED) not in _LEISURELY:
            self.size = max(round(self.size - rough_bytes(reading), 3), 0.0)


class Link:
    """All that is pending for one peer."""

    __slots__ = (
        "asking",
        "doubted_s",
        "echo_s",
        "echoes_singly",
        "forked",
        "late",
        "offered_s",
        "offers",
        "peer",
        "repairs",
        "single_s",
        "snubs",
        "tries",
        "unknown_s",
    )

    def __init__(self, peer: int) -> None:
        self.peer, self.offers, self.repairs = peer, Lane(), Lane()
        self.asking = b""  # my cursor, until it is answered
        self.forked = False  # the cursors found no match, so everything is being sent
        self.late: dict[bytes, Flight] = {}
        self.doubted_s = NEVER  # when the peer was found to have restarted, or was given copies to keep
        self.unknown_s = 0.0  # for how long before that its restart had gone unheard
        self.offered_s: dict[Reading, float] = {}  # since when each offer has waited
        self.single_s = -math.inf  # when the last of them that is a single result was taken
        self.echo_s = -math.inf  # no echo goes before this
        self.echoes_singly = False  # the peer has refused one of several
        self.tries = 0  # since the peer was last heard
        self.snubs = 0  # times in a row that it was heard without an answer

    @property
    def stalled(self) -> bool:
        return self.tries > STALLED_TRIES or self.snubs > STALLED_SNUBS

    @property
    def silent(self) -> bool:
        return self.tries > SILENT_TRIES

    @property
    def repair_bytes(self) -> float:
        """An offer to a peer that has restarted counts too: it may have been acknowledged."""
        if self.doubted_s == NEVER:
            return 0.0
        return len(self.asking) + sum(lane.size + LOG_BYTES for lane in (self.offers, self.repairs) if lane.size)

    @property
    def refill(self) -> Iterator[Reading]:
        """The acknowledged readings that the peer is known to lack."""
        return (reading for reading, cargo in self.repairs.owed.items() if cargo is Cargo.REFILL)

    def is_behind(self, now_s: float, round_s: float) -> bool:
        """Whether a peer that may well answer has waited long for a repair."""
        if self.is_leisurely or self.stalled or self.doubted_s == NEVER:
            return False
        return now_s - self.doubted_s + self.unknown_s > YIELD_ROUNDS * round_s

    def is_late(self, now_s: float, round_s: float) -> bool:
        rounds = (now_s - self.doubted_s) / round_s
        return HASTE_ROUNDS - self.unknown_s / round_s < rounds < REFILL_ROUNDS and self.repair_bytes > 0

    @property
    def is_leisurely(self) -> bool:
        return not (self.asking or self.repairs.size)


_Part = tuple[Link, Lane, list[Reading]]  # what one record could carry


@dataclass(slots=True)
class _Answer:
    reply: Reply
    due_s: float
    repeats: int
    quote: bytes = b""
    quotes: int = QUOTES

    @property
    def size(self) -> int:
        return 1 + (len(self.quote) or wire.CODE_BYTES)


class Outbox:
    def __init__(self, own_address: int, round_s: float, means: Means) -> None:
        self.links: dict[int, Link] = {}  # only those with something pending
        self.is_answer_urgent = False  # so it must not wait for a full frame
        self.answered: list[bytes] = []  # the codes of the answers that `compose` has said, until they are taken
        self.quiet_until_s = math.inf  # nothing is ready before this
        self._own, self._round_s, self._means = own_address, round_s, means
        self._answers: dict[bytes, _Answer] = {}  # by code, oldest first
        self._repeats: dict[bytes, _Answer] = {}  # answers of the last frames, for any room that is left in the next
        self._times: list[tuple[Link, Lane, float, float]] | None = None  # of the lanes; None after a change
        self._is_repairs_turn = self._is_hushed = self._has_submissions = False
        self._leisure_s = -math.inf
        self._window_bytes = max(means.round_bytes, LEAST_ROOM)  # a lane sends more while less than this is unanswered
        self._scrap_bytes = min(2 * LEAST_ROOM, means.batch_room // 2)  # so that small frames can spare it too
        self._crossing_s = _CROSSING_TRIPS * means.trip_s

    def hush(self, is_hushed: bool) -> None:
        """Has new readings wait, unless their peer has restarted."""
        self._is_hushed = is_hushed
        self._changed()

    def link(self, peer: int) -> Link:
        """For a caller that will change it."""
        self._changed()
        return self.links.get(peer) or self.links.setdefault(peer, Link(peer))

    def offer(self, entry: Entry, cargo: Cargo, now_s: float, is_stranger: bool) -> None:
        """A stranger counts as silent until it is heard."""
        link = self.link(entry.peer)
        link.tries = max(link.tries, (SILENT_TRIES + 1) * is_stranger)
        link.offers.remove(entry.reading)
        link.offers.put(entry.reading, cargo)
        link.offered_s[entry.reading] = now_s
        self._has_submissions |= bool(entry.reading.key)
        if entry.reading.count == 1 and not entry.reading.key and self._means.supply is Supply.AMPLE:
            link.single_s = now_s

    def owe(self, peer: int, new: dict[Reading, Cargo], now_s: float, instead: bool = False) -> None:
        """They go after those of their cargo that are owed already, or `instead` of them. Releases stand."""
        lane = (link := self.link(peer)).repairs
        releases = {reading: cargo for reading, cargo in lane.owed.items() if cargo is Cargo.RELEASE}
        owed = (new if instead else lane.owed | new) | releases
        if not link.repair_bytes and any(cargo in _PRESSING for cargo in new.values()):
            link.doubted_s = now_s
        if Cargo.ECHO in new.values():
            self.put_off_echoes(link, now_s)
        lane.owed, lane.size = {}, 0.0
        for reading, cargo in sorted(owed.items(), key=lambda item: _ORDER.index(item[1])):
            if not reading.key or self._record(peer, cargo, reading):  # one that no message holds would block the rest
                lane.put(reading, cargo)
        lane.flights = {code: flight for code, flight in lane.flights.items() if flight.readings or link.asking}
        if not lane.flights:
            lane.ride_s = lane.due_s = -math.inf
        self.tidy(link)

    def put_off_echoes(self, link: Link, now_s: float) -> None:
        link.echo_s = self._after(now_s, ECHO_ROUNDS)

    def release(self, peer: int, copies: dict[Reading, Cargo], now_s: float) -> None:
        """Takes all that the peer is to be released from, in place of any before."""
        owed = self.links[peer].repairs.owed if peer in self.links else {}
        needed = [reading for reading, cargo in owed.items() if cargo is Cargo.RELEASE and reading not in copies]
        owed.update(dict.fromkeys(needed, Cargo.COPY))
        if needed or any(owed.get(reading) is not Cargo.RELEASE for reading in copies):
            self.owe(peer, dict.fromkeys(needed, Cargo.COPY) | copies, now_s)

    def relax(self, collected: Iterable[Entry]) -> None:
        """These need no longer be given back in a hurry."""
        peers = set()
        for peer, reading, _, _ in collected:
            if (link := self.links.get(peer)) and link.repairs.owed.get(reading) in (Cargo.REFILL, Cargo.COPY):
                link.repairs.owed[reading] = Cargo.COLLECTED
                peers.add(peer)
        for peer in sorted(peers):
            self.owe(peer, {}, self.links[peer].doubted_s)

    def doubt(self, link: Link, now_s: float, unknown_s: float) -> None:
        """A refill that is under way keeps its age. Where frames collide, the crowd's hush begins again instead."""
        self._changed()
        if link.doubted_s > NEVER and not self._means.shared_bps and any(link.refill):
            unknown_s = max(unknown_s, now_s - link.doubted_s + link.unknown_s)
        link.doubted_s, link.unknown_s = now_s, unknown_s

    def restart(self, peer: int, now_s: float) -> None:
        """All is sent again, and the peer's earlier life may have acknowledged what was offered."""
        if link := self.links.get(peer):
            self.doubt(link, now_s, link.unknown_s)
            link.forked, link.tries, link.snubs = False, 0, 0
            flights = link.late | link.offers.flights | link.repairs.flights
            link.late = {code: each for code, each in flights.items() if each.readings and each.readings[0].key}
            for lane in (link.offers, link.repairs):
                lane.flights.clear()
                lane.ride_s = lane.due_s = -math.inf
            link.offers.owed.update({reading: Cargo.REOFFER for reading in link.offers.owed if not reading.key})

    def settle(self, link: Link, code: bytes) -> Flight | None:
        """The record that this code answers, if any. Its readings are owed no more."""
        flight = link.offers.flights.pop(code, None) or link.repairs.flights.pop(code, None)
        if flight := link.late.pop(code, flight):
            link.snubs = 0
            self.withdraw(link, flight.readings)
        return flight

    def withdraw(self, link: Link, readings: Iterable[Reading]) -> None:
        self._changed()
        for reading in readings:
            link.offers.remove(reading)
            link.repairs.remove(reading)
            link.offered_s.pop(reading, None)
        for lane in (link.offers, link.repairs):
            if not lane.flights:
                lane.ride_s = lane.due_s = -math.inf

    def tidy(self, link: Link) -> None:
        if not (link.offers.owed or link.repairs.owed or link.asking):
            self.links.pop(link.peer, None)
            self._has_submissions &= bool(self.links)
            self._changed()

    def answer(self, reply: Reply, code: bytes, now_s: float, hurry: bool, repeats: int, quote: bytes = b"") -> None:
        """Queues an answer. One that saves a long resend is worth `repeats` in the following frames."""
        self._changed()
        due_s = -math.inf if hurry else self._after(now_s, ANSWER_HOLD_ROUNDS)
        repeats = max(repeats, COLLIDING_REPEATS) if self._means.shared_bps else repeats
        self._answers[code] = _Answer(reply, due_s, repeats, quote)

    def heard(self, link: Link, heard_s: float, busy: bool) -> None:
        """The peer spoke without answering all. Unless it is busy, the records or their answers were lost."""
        self._changed()
        for lane in (link.offers, link.repairs):
            if heard_s < lane.sent_s + self._crossing_s:
                continue
            link.tries = 0
            if not lane.flights:
                continue
            if (busy or link.snubs > STALLED_SNUBS) and not link.is_late(heard_s, self._round_s):
                lane.ride_s = lane.due_s = self._after(lane.sent_s, PATIENT_ROUNDS if busy else SNUBBED_ROUNDS)
            elif lane.ride_s > -math.inf:
                link.snubs += 1
                lane.ride_s, lane.due_s = -math.inf, min(lane.due_s, heard_s + self._round_s)

    def urgency(self, now_s: float) -> int:
        if now_s < self.quiet_until_s:
            return NOTHING
        for answer in (*self._answers.values(), *self._repeats.values()):
            if answer.due_s <= now_s:
                return OWN_FRAME
        first_ride_s = math.inf
        for _, _, ride_s, due_s in self._lanes():
            if due_s <= now_s:
                return OWN_FRAME
            first_ride_s = min(first_ride_s, ride_s)
        if not (self._answers or self._repeats):
            self.quiet_until_s = first_ride_s
        return RIDE_ALONG if now_s >= self.quiet_until_s else NOTHING

    @property
    def due_s(self) -> float:
        """When anything is next worth a frame of its own."""
        answers = (each.due_s for each in (*self._answers.values(), *self._repeats.values()))
        return min((*answers, *(due_s for *_, due_s in self._lanes())), default=math.inf)

    def overdue(self, now_s: float) -> bool:
        """Whether a new reading is late, and its peer may well answer."""
        begun_by_s = now_s - OVERDUE_ROUNDS * self._round_s
        return now_s >= self.quiet_until_s and any(
            lane is link.offers and due_s <= now_s and not link.stalled and min(link.offered_s.values()) <= begun_by_s
            for link, lane, _, due_s in self._lanes()
        )

    def submission_rounds(self, now_s: float) -> float:
        """How long the oldest of a queue of submissions has waited, plus how long they would take with every byte."""
        if not self._has_submissions:
            return 0.0
        waits = (link.offered_s.items() for link in self.links.values() if not link.stalled)
        queue = [(since_s, LOG_BYTES + rough_bytes(each)) for wait in waits for each, since_s in wait if each.key]
        if len(queue) < 2:
            return 0.0
        return (now_s - min(queue)[0]) / self._round_s + sum(size for _, size in queue) / self._means.delivered_bytes

    @property
    def is_routine(self) -> bool:
        """Whether no peer needs a repair, and no submission has come."""
        return not (self._has_submissions or any(link.doubted_s > NEVER or link.asking for link in self.links.values()))

    @property
    def has_new(self) -> bool:
        """Whether a section may have an offer, a quote or an echo."""
        firsts = (next(iter(link.repairs.owed.values()), None) for link in self.links.values())
        return (
            any(link.offers.owed for link in self.links.values())
            or any(each.quote for each in (*self._answers.values(), *self._repeats.values()))
            or any(cargo in (Cargo.ECHO, Cargo.PROMPT_ECHO) for cargo in firsts)
        )

    @property
    def only_offers(self) -> bool:
        return self.is_routine and not self._answers

    @property
    def is_spread(self) -> bool:
        """Whether submissions wait for several peers."""
        links = self.links.values()
        return self._has_submissions and sum(any(each.key for each in link.offers.owed) for link in links) > 1

    def least_room(self, now_s: float, most: int | None) -> int:
        """The room in which every ready lane can make progress. With `most`, one for them all, up to that."""
        if now_s < self.quiet_until_s:
            return 0
        answers = (*self._answers.values(), *self._repeats.values())
        room, size = LEAST_ROOM, sum(each.size if each.quote else wire.CODE_BYTES + 0.25 for each in answers)
        for link, lane, ride_s, _ in self._lanes():
            if ride_s <= now_s and (first := next(self._unsent(link, lane, now_s), None)):
                room = max(room, self._room_for(link, first))
                size += 2 * LOG_BYTES + (min(lane.size, LEAST_ROOM) if link.stalled else lane.size)
            size += len(link.asking) * (lane is link.repairs and ride_s <= now_s)
        return room if most is None else max(min(int(size) + 1, most), room * (room > LEAST_ROOM))

    @property
    def prompt_bytes(self) -> int:
        size = sum(
            len(link.asking) + link.offers.size + LOG_BYTES * len(link.offers.owed) for link in self.links.values()
        )
        return int(size) + sum(each.size for each in (*self._answers.values(), *self._repeats.values())) + LOG_BYTES

    def compose(self, now_s: float, room: int) -> bytes:
        """Answers first, as each one stops a resend; then the lanes in their turn; then the last answers again.

        In a crowd the answers may never end, so they leave up to half the room to the lanes.
        """
        if now_s < self.quiet_until_s:
            return b""
        ready = [(link, lane) for link, lane, ride_s, _ in self._lanes() if ride_s <= now_s]
        repeats = {code: answer for code, answer in self._repeats.items() if code not in self._answers}
        section, self._repeats = b"", {}
        if self._answers:
            kept = min(sum(LOG_BYTES + int(lane.size) + wire.CURSOR_BYTES for _, lane in ready), room // 2)
            first = next(iter(self._answers.values()))
            section = self._pack_answers(self._answers, now_s, max(room - kept, min(first.size, room)))
        self.is_answer_urgent &= bool(self._answers)
        self._is_repairs_turn ^= True
        old_s = -math.inf if self._is_repairs_turn else now_s - YIELD_ROUNDS * self._round_s
        young_s = now_s - YIELD_ROUNDS * self._round_s
        if self._has_submissions and all(link.doubted_s > young_s for link, lane in ready if lane is link.repairs):
            old_s = now_s  # a queue that was taken before the loss was known has less time than the refill
        parts = [(link, lane, each) for link, lane in ready for each in self._parts(link, lane, now_s)]
        parts.sort(key=lambda part: _turn(part, self._own, old_s))
        parts.sort(key=lambda part: -self._need(part, now_s))
        if self.is_spread:
            lost_s = (link.doubted_s - link.unknown_s for link, lane in ready if lane is link.repairs and lane.size)
            refilled_s = min((each for each in lost_s if each > NEVER), default=now_s) + REFILL_ROUNDS * self._round_s
            parts.sort(key=lambda part: not self._goes_first(part, now_s, refilled_s))
        for link, lane, readings in parts:
            if room - len(section) > wire.BATCH_BYTES + 2:
                record, readings = self._pack(link, lane, readings, room - len(section), is_first=not section)
                if record:
                    section, cargo = section + record, lane.owed[readings[0]] if readings else None
                    self._sent(link, lane, Flight(readings, len(record), cargo), record, now_s)
        return section + self._pack_answers(repeats, now_s, room - len(section)) if repeats else section

    def _need(self, part: _Part, now_s: float) -> int:
        """1 if acknowledged readings may have been down to one copy for long, and 2 if some are known to be missing."""
        link, lane, readings = part
        if lane is not link.repairs or link.is_leisurely or link.stalled or link.doubted_s == NEVER:
            return 0
        is_lacking = not readings and wire.is_reply(link.asking)
        if not (is_lacking or link.is_behind(now_s, self._round_s)):
            return 0
        return 2 if (is_lacking or readings) and not self._means.shared_bps else 1

    def _goes_first(self, part: _Part, now_s: float, refilled_s: float) -> bool:
        """Whether it is a submission that needs a try in every frame, and is due before the refills are."""
        link, lane, readings = part
        if lane is not link.offers or not readings[0].key or link.stalled:
            return False
        from_s, due_s = (link.offered_s[readings[0]] + rounds * self._round_s for rounds in FIRST_ROUNDS)
        return from_s <= now_s < due_s <= refilled_s

    def _changed(self) -> None:
        self.quiet_until_s, self._times = -math.inf, None

    def _lanes(self) -> list[tuple[Link, Lane, float, float]]:
        """Those with something to send, each with the times from which it may ride and is due."""
        if self._times is None:
            self._times = list(self._time_lanes())
        return self._times

    def _time_lanes(self) -> Iterator[tuple[Link, Lane, float, float]]:
        for link in self.links.values():
            if (lane := link.offers).owed and not (self._is_hushed and link.doubted_s == NEVER):
                is_open = not link.stalled and len(lane.owed) > 1 and any(self._unsent(link, lane, -math.inf))
                yield (link, lane, -math.inf, -math.inf) if is_open else (link, lane, lane.ride_s, lane.due_s)
            if (lane := link.repairs).owed or link.asking:
                is_echo = next(iter(lane.owed.values()), None) is Cargo.ECHO and not link.asking
                start_s = max(self._leisure_s, link.echo_s if is_echo else NEVER) if link.is_leisurely else NEVER
                flying = sum(flight.size for flight in lane.flights.values())
                is_open = flying + self._means.batch_room <= self._window_bytes and not link.asking and not link.stalled
                if is_open and any(self._unsent(link, lane, -math.inf)):
                    yield link, lane, start_s, start_s
                else:
                    yield link, lane, max(lane.ride_s, start_s), max(lane.due_s, start_s)

    def _offerable(self, link: Link) -> Iterator[Reading]:
        """Measured readings, then as many of the oldest submissions as may be under way."""
        yield from (reading for reading in link.offers.owed if not reading.key)
        left = 2.0 * max(self._window_bytes, self._means.batch_room)
        for count, reading in enumerate(reading for reading in link.offers.owed if reading.key):
            if (left := left - LOG_BYTES - rough_bytes(reading)) < 0 and count:
                return
            yield reading

    def _unsent(self, link: Link, lane: Lane, now_s: float) -> Iterator[Reading]:
        """What the lane would send now. From its `ride_s` on, that includes what is in flight."""
        owed = self._offerable(link) if lane is link.offers and self._has_submissions else iter(lane.owed)
        if not lane.flights or lane.ride_s <= now_s > -math.inf:
            return owed
        flying = {reading for flight in lane.flights.values() for reading in flight.readings}
        return (reading for reading in owed if reading not in flying)

    def _room_for(self, link: Link, reading: Reading) -> int:
        if not reading.key and link.peer in reading[:2] and self._own in reading[:2]:
            return LEAST_ROOM
        return len(self._record(link.peer, Cargo.RELEASE, reading)) + 1

    def _record(self, peer: int, cargo: Cargo, reading: Reading) -> bytes:
        """Empty if no message holds it."""
        return wire.pack_batch(self._own, peer, cargo, [reading], self._means.max_room - wire.HEAD_BYTES)[0]

    def _pack_answers(self, answers: dict[bytes, _Answer], now_s: float, room: int) -> bytes:
        quotes = {code: answer.quote for code, answer in answers.items() if answer.quote}
        section, sent = wire.pack_answers({code: answer.reply for code, answer in answers.items()}, room, quotes)
        self.answered += sent
        for code, answer in [(code, answers.pop(code)) for code in sent]:
            if answer.repeats and (self._means.shared_bps or not self._answers):
                due_s = self._after(now_s, 1) if answer.repeats > 1 and not self._means.shared_bps else math.inf
                quote = answer.quote * (answer.quotes > 1)
                self._repeats[code] = _Answer(answer.reply, due_s, answer.repeats - 1, quote, answer.quotes - 1)
        return section

    def _parts(self, link: Link, lane: Lane, now_s: float) -> list[list[Reading]]:
        """The readings for each record that the lane could send. An offer goes alone, as it may be refused."""
        readings = list(islice(self._unsent(link, lane, now_s), _MOST_IN_BATCH))
        if lane is link.repairs:
            alike = [reading for reading in readings if lane.owed[reading] is lane.owed[readings[0]]]
            if link.echoes_singly and alike and lane.owed[alike[0]] in (Cargo.ECHO, Cargo.PROMPT_ECHO):
                del alike[1:]
            is_asking = link.asking and (lane.ride_s <= now_s or not lane.flights)
            is_waiting = not alike or (link.asking and (link.stalled or not lane.size))
            return [[]] * bool(is_asking) + [alike] * (not is_waiting)
        return [[each] for place, each in enumerate(readings) if not (place and link.stalled and each.key)]

    def _pack(
        self, link: Link, lane: Lane, readings: list[Reading], room: int, is_first: bool
    ) -> tuple[bytes, list[Reading]]:
        """A record and the readings in it. A silent peer gets a short one, and a scrap waits for a roomier frame."""
        if not readings:
            return link.asking if len(link.asking) <= room else b"", []
        room = min(room, self._room_for(link, readings[0])) if link.stalled else room
        record, count = wire.pack_batch(self._own, link.peer, lane.owed[readings[0]], readings, room)
        is_worth_it = is_first or count == len(readings) or room >= self._scrap_bytes or link.stalled
        return record * is_worth_it, readings[:count]

    def _sent(self, link: Link, lane: Lane, flight: Flight, record: bytes, now_s: float) -> None:
        is_first = lane.sent_s == -math.inf and (link.doubted_s == NEVER or not flight.readings)
        self._changed()
        is_fresh_start = not lane.flights or lane.ride_s <= now_s
        if is_fresh_start:
            link.late = dict(list((link.late | lane.flights).items())[-LATE_FLIGHTS:])
            lane.flights = {}
            link.tries += max(link.offers.sent_s, link.repairs.sent_s) < now_s
        lane.flights[wire.code(record, self._own, link.peer)] = flight
        lane.sent_s, size = now_s, flight.size
        if lane is link.repairs and link.is_leisurely:
            self._leisure_s = self._after(now_s, LEISURE_ROUNDS * min(size / self._means.round_bytes, 4.0))
        if not flight.readings and link.doubted_s == NEVER and link.silent:  # a comparison can wait for its next turn
            link.asking = b""
            self.tidy(link)
        is_hasty = self._is_hasty(link, flight, now_s)
        if is_hasty and next(reversed(lane.owed.values())) is flight.cargo:  # it may be the answer that was lost
            lane.owed.update([(reading, lane.owed.pop(reading)) for reading in flight.readings])
        if not is_fresh_start:
            return
        rounds = float(next(rounds for tries, rounds in RETRY_ROUNDS if link.tries <= tries))
        if is_first and not any(reading.key for reading in flight.readings):
            rounds = float(PATIENT_ROUNDS)
        is_short = size < LEAST_ROOM and link.tries <= 2 * self._means.tries
        if is_hasty or (is_short and link.is_late(now_s, self._round_s)):
            rounds = 1.0  # the last few need every chance
        if lane is link.offers and SINGLE_ROUNDS[0] <= (now_s - link.single_s) / self._round_s < SINGLE_ROUNDS[1]:
            rounds = 1.0
        if lane is link.offers and link.silent and flight.readings[0].key:  # silent peers share one try in two rounds
            rounds = max(rounds, 2 * sum(each.silent for each in self.links.values() if each.offers.owed))
        if size > LEAST_ROOM or lane is link.repairs:  # a needless repeat would be long, so it waits for a slow answer
            rounds += min(self._crossing_s // self._round_s, SLOW_ROUNDS)
        if not self._means.shared_bps and self._need((link, lane, flight.readings), now_s):
            rounds = 1.0  # each leg of a comparison may be cut short by another restart, so none waits for its answer
        if self._is_hushed and self._means.is_slow and link.doubted_s > NEVER and link.tries <= 2 * self._means.tries:
            rounds = 1.0  # in each of its turns
        is_snubbed = link.snubs > STALLED_SNUBS and not link.is_late(now_s, self._round_s)
        lane.ride_s = self._after(now_s, max(rounds, SNUBBED_ROUNDS) if is_snubbed else rounds)
        lane.due_s = lane.ride_s if link.tries < GIVE_UP_TRIES else math.inf

    def _is_hasty(self, link: Link, flight: Flight, now_s: float) -> bool:
        """A late or long history waits for no answer: its batches go in turn, one a round, unless frames collide."""
        is_history = flight.cargo in (Cargo.REFILL, Cargo.COPY) and not self._means.shared_bps
        is_long = link.repairs.size > LONG_BATCHES * self._means.batch_room
        is_old = link.is_late(now_s, self._round_s) or link.is_behind(now_s, self._round_s)
        return is_history and not link.stalled and (is_long or is_old)

    def _after(self, start_s: float, rounds: float) -> float:
        return start_s + (rounds - _EARLY_ROUNDS) * self._round_s


def _turn(part: _Part, own: int, old_s: float) -> tuple[int, bool, float]:
    """Repairs go before new readings, but for those from before `old_s`. Among equals, the longest unsent leads.

    Copies come after the link's own readings. Submissions come after measured readings, and oldest first, so one
    that was lost need not wait for all the others; but last if their peer is silent.
    """
    link, lane, readings = part
    if lane is link.repairs:
        is_copy = bool(readings) and not {own, link.peer}.issuperset(readings[0][:2])
        return 3 if link.is_leisurely else 1, is_copy, lane.sent_s
    since_s, is_submitted = link.offered_s[readings[0]], bool(readings[0].key)
    rank = 3 if is_submitted and link.silent else 0 if since_s <= old_s else 2
    return rank, is_submitted, since_s if is_submitted else lane.sent_s
