"""Passes parcels down the gradient and receipts back up it, with the bytes that the survey and the map leave over."""

import math
from collections.abc import Sequence

from icestake.stake.model import Model
from icestake.stake.ports import Pattern
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.wire import SECTION_BYTES
from icestake.stake.uplink import frames, renewals
from icestake.stake.uplink.frames import ACKS, BULK, HURRY, PROMPT, RANKS, RECEIPT_BYTES, RELEASE, URGENT, Header
from icestake.stake.uplink.gradient import PATIENCE, Gradient
from icestake.stake.uplink.parcels import code_of, needs_receipt
from icestake.stake.uplink.queue import Queue, fullness, order_of
from icestake.stake.uplink.rounds import Rounds
from icestake.stake.uplink.trail import Trail

WORTHWHILE_SHARE = 0.25  # of the bucket: a frame that is cut short by the budget is at least this large
GATHER_ROUNDS = 2  # between frames that are neither urgent nor full: framing would take half of a loaded relay's bytes
URGENT_RETRY_ROUNDS, RETRY_ROUNDS, MOST_RETRY_ROUNDS = 2, GATHER_ROUNDS + 2, 24
DEAR_BYTES = 100  # a larger frame is answered twice, which costs less than its repeat
RELEASES, RELEASE_GAP_ROUNDS = 3, 5
_AMPLE_BYTES = 2 * 257  # two of the longest sections
_PRUNE_ROUNDS = 10

Sections = list[tuple[int, bytes]]


class Relay:
    """In each wake: `hear` and `demand`; once the survey has spoken, any `post`, then `speak`."""

    def __init__(self, own_address: int, is_gateway: bool, model: Model, budget: Budget, seed: int) -> None:
        radio = model.sheet.radio
        self._tag = own_address.to_bytes(8, "little")[: frames.TAG_BYTES]
        self._budget, self._seed, self._round_s, self._rounds = budget, seed, model.round_s, Rounds(model.round_s)
        self._patterns = [(frames.addressed_to(self._tag, only_urgent),) for only_urgent in (False, True)]
        self._frame_cost = radio.frame_overhead_bytes + frames.FRAMING_BYTES
        spare_bytes = max(int(WORTHWHILE_SHARE * budget.depth), radio.frame_overhead_bytes + frames.LEAST_PAYLOAD_BYTES)
        self._room = min(radio.max_frame_bytes - self._frame_cost, 255)
        self.parcel_bytes = min(self._room, spare_bytes - self._frame_cost) - SECTION_BYTES  # any relay can pay for it
        self.gradient, self.queue, self.trail = Gradient(model.round_s, is_gateway), Queue(), Trail()
        self.arrived: list[bytes] = []  # at this gateway
        self._acks: dict[bytes, int] = {}  # with the sendings that are left ...
        self._releases: dict[bytes, int] = {}  # ... likewise
        self._round = self._serial = self._told_load = self._release_round = self._pruned = 0
        self._is_stuck = False  # it had something to send in the last wake, but no bytes or no taker
        self._is_ack_urgent = self._is_ack_new = False
        self._is_loaded = False  # parcels keep coming, so it wakes when it has gathered them, and not for each
        self._paused = 0  # no neighbour answers, as in a storm, so only urgent parcels go until this round
        self._gathered = 0  # the round from which a frame need not be full

    @property
    def due_s(self) -> float:
        """When it next needs a wake. Adverts, repeats that are not urgent and most receipts wait for any."""
        if not self.gradient.height:
            return math.inf
        urgent = self._round if self._is_ack_urgent else self.queue.next_urgent()
        other = self._round if self._due() or self._is_ack_new or self._is_loaded else self.trail.next_pressing()
        soonest = self._round + (RETRY_ROUNDS if self._is_stuck else 1)
        return self._rounds.time_s(max(min(urgent, max(other, self._gathered)), soonest))

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        """Frames that bring it parcels; or only urgent ones, if it will wake soon anyway."""
        return (
            self._patterns[self.due_s <= self._rounds.time_s(self._round + GATHER_ROUNDS)]
            if self.gradient.height
            else ()
        )

    def hear(self, now_s: float, heard: Sequence[bytes], has_uplink: bool = True) -> tuple[list[bytes], list[bytes]]:
        """Returns the receipts that were heard, and the parcels that neighbours say are in the office."""
        self._rounds.wake(now_s)
        self._round = self._rounds.number
        self.gradient.wake(self._round, now_s, has_uplink)
        if self._round >= self._pruned + _PRUNE_ROUNDS:
            self._pruned = self._round
            for parcel in self.queue:
                if renewals.is_stale(parcel, now_s, self._round_s):
                    self.queue.remove(parcel)
        receipts, released, height = [], [], self.gradient.height
        for frame in heard:
            if not (opened := frames.unseal(frame, self._seed)):
                continue
            header, sections = opened
            self.gradient.hear(header)
            self.trail.hear(header.sender)
            is_ahead = self.queue and self.gradient.is_lower(header.sender)
            for kind, body in sections:
                if kind in RANKS and header.to == self._tag and body:
                    self._acks[frames.ack_of(frame)] = 1 + (len(frame) > DEAR_BYTES) + self.gradient.is_sink
                    self._is_ack_urgent |= kind == URGENT
                    self._is_ack_new = True
                    for parcel in renewals.split(body):
                        self._take(parcel, kind, header.sender)
                elif kind in RANKS and is_ahead and body:  # which answers for any copy that is still here
                    for parcel in filter(self.queue.__contains__, renewals.split(body)):
                        self.queue.note_passed(header.sender, parcel)
                elif kind == ACKS:
                    for ack in frames.split(body, frames.ACK_BYTES):
                        if self.queue.take_ack(header.sender, ack):
                            self.gradient.note_answer(header.sender)
                            self._paused = 0
                elif kind in RECEIPT_BYTES:
                    for code in frames.split(body, RECEIPT_BYTES[kind]):
                        self.trail.hear_receipt(code, header.sender)
                        receipts.append(code)
                elif kind == RELEASE:
                    released.append(body)
        if self.gradient.height and not (height and height[0] <= self.gradient.height[0] + 1):  # a lost route is back
            self._paused = 0
            self.queue.hasten()
        return receipts, released

    def _take(self, parcel: bytes, rank: int, sender: bytes) -> None:
        is_new = self.trail.note(code_of(parcel), sender, self._round, needs_receipt(parcel), rank <= PROMPT)
        if len(parcel) <= self.parcel_bytes and (is_new or self.queue.takes_back(sender, parcel)):
            self.post(parcel, rank)

    def post(self, parcel: bytes, rank: int) -> None:
        if self.gradient.is_sink:
            self.arrived.append(parcel)
        else:
            self.queue.add(parcel, rank)

    def release(self, parcel: bytes) -> None:
        """Tells the neighbours, who hold the other ends, that these readings are in the office."""
        self._releases[parcel] = RELEASES

    def demand(self) -> None:
        """The bytes of its next frame. A busy mesh would take every one, and a silent relay is reported `cut`."""
        size_bytes, is_urgent = 0, False
        if self.gradient.height and (self.queue or self._acks or self.gradient.adverts):
            due = _but_bulk(self._due())
            urgent, acks = [each for each in due if each[0] == URGENT], [(ACKS, b"".join(self._acks))]
            is_urgent = bool(urgent or self._is_ack_urgent)
            if due or self._acks or self.gradient.adverts:
                sections = acks + (urgent or self._due_notices() + due)
                size_bytes = self._frame_cost + min(_size(sections), self.parcel_bytes + SECTION_BYTES)
        self._budget.agenda.post_bytes(Priority.ALARM, size_bytes * is_urgent)
        self._budget.agenda.post_bytes(Priority.REPORT, size_bytes * (not is_urgent))

    def speak(self) -> list[bytes]:
        """The frames to send, which are paid for."""
        self.demand()
        self._is_loaded = self._is_loaded and self._round < self._gathered
        for parcel in self.queue if self.queue and self.gradient.is_sink else ():  # its uplink is back
            self.queue.remove(parcel)
            self.arrived.append(parcel)
        sent: list[bytes] = []
        is_idle = not (self.queue or self._acks or self.trail.owed or self._releases or self._owes_advert())
        while self.gradient.height and not is_idle and (frame := self._next_frame(is_first=not sent)):
            self._budget.spend(len(frame) + self._frame_cost - frames.FRAMING_BYTES, Priority.ALARM)
            sent.append(frame)
            self.demand()
        self._is_stuck = not (sent or is_idle) and self._round >= self._gathered
        return sent

    @property
    def _load(self) -> int:
        """A stake that has no bytes to spare passes for half full, so that parcels go round it."""
        is_short = any(map(self._budget.is_demanded, (Priority.SURVEY, Priority.SETTLING)))
        return self.queue.load(0.5 * (is_short and not self.gradient.is_sink))

    def _due(self) -> Sections:
        return [each for each in self.queue.due(self._round) if each[0] == URGENT or self._round >= self._paused]

    def _owes_advert(self) -> bool:
        """For a new height, or for room in a queue that was full."""
        told = self._told_load
        has_room = told and any(fullness(told, rank) >= 1 > 2 * fullness(self._load, rank) for rank in RANKS)
        return bool(self.gradient.adverts or has_room)

    def _room_at(self, priority: Priority) -> int:
        """The bytes of sections that a frame may have. Below 0, there is no frame."""
        return min(self._budget.limit(priority) - self._frame_cost, self._room)

    def _next_frame(self, is_first: bool) -> bytes | None:
        urgent_room, room = self._room_at(Priority.ALARM), self._room_at(Priority.REPORT)
        acks = list(self._acks)[: max(urgent_room - SECTION_BYTES, 0) // frames.ACK_BYTES * is_first]
        sections: Sections = [(ACKS, b"".join(acks))] if acks else []
        due = self._due()
        if due and due[-1][0] == BULK:
            others = _but_bulk(due)
            left = self._budget.limit(Priority.BULK) - self._frame_cost * (not (others or acks))
            bulk: Sections = []
            _fill(bulk, due[len(others) :], left if left > 0 and not self.gradient.is_congested() else 0)
            due = others + bulk
        to = self.gradient.next_hop(due[0][0], self._load, order_of(*due[0]) < 0) if due else None
        due = [each for each in due if to and (self.gradient.has_room(to, each[0]) or order_of(*each) < 0)]
        urgent, full_bytes = [each for each in due if each[0] == URGENT], self.parcel_bytes + SECTION_BYTES
        if urgent and (urgent_room >= min(_size(urgent), full_bytes) or order_of(*urgent[0]) < 0):
            _fill(sections, urgent, urgent_room)

        rest = self._due_notices() + [each for each in due if each[0] != URGENT]
        is_gathered = self._round >= self._gathered
        is_urgent = len(sections) > bool(acks) or (is_first and urgent_room >= 0 and self.gradient.adverts)
        is_owed = acks and (is_gathered or (self._is_ack_urgent and not due))
        is_owed = is_owed or (is_first and is_gathered and room >= 0 and self._owes_advert())
        is_worthwhile = rest and room >= min(_size(rest), full_bytes) and (is_gathered or _size(rest) >= self._room)
        if not (is_urgent or is_owed or is_worthwhile):
            return None
        _fill(sections, rest, room)
        self._is_loaded |= is_first and self._is_ack_new and self._round <= self._gathered + 1
        self._gathered = self._round + GATHER_ROUNDS
        return self._seal(sections, to)

    def _due_notices(self) -> Sections:
        """Receipts, and then word of the readings that are in the office."""
        due = self.trail.due(self._round)
        return [
            (kind, b"".join([each for each in due if len(each) == size][: self.parcel_bytes // 2 // size]))
            for kind, size in RECEIPT_BYTES.items()
            if due and len(due[0]) == size
        ] + [(RELEASE, parcel) for parcel in self._releases if self._round >= self._release_round]

    def _awaiting(self, sections: Sections) -> bytes:
        """The stake that a frame without parcels rouses: the one that its first receipt is for, if that presses."""
        firsts = [self.trail.owed[body[: RECEIPT_BYTES[kind]]] for kind, body in sections if kind in RECEIPT_BYTES]
        return firsts[0].to if firsts and firsts[0].is_pressing else frames.NOBODY

    def _seal(self, sections: Sections, to: bytes | None) -> bytes:
        """Makes the frame, and notes all that is in it as sent."""
        gradient, cargo = self.gradient, [each for each in sections if each[0] in RANKS]
        assert gradient.height
        self._serial, self._told_load = (self._serial + 1) % HURRY, self._load
        gradient.adverts = max(gradient.adverts - 1, 0)
        way = -gradient.height[0] % 256, gradient.height[1], self._told_load
        serial = self._serial | HURRY * any(rank == URGENT for rank, _ in cargo)
        header = Header(self._tag, to if to and cargo else self._awaiting(sections), serial, *way)
        frame = frames.seal(header, sections, self._seed)
        if to and cargo:
            is_prompt = cargo[0][0] == URGENT and gradient.is_idle(to)  # a loaded relay is slow to answer
            wait = URGENT_RETRY_ROUNDS if is_prompt else RETRY_ROUNDS
            failures = gradient.note_sent(to) // PATIENCE
            wait = min(wait << failures, MOST_RETRY_ROUNDS)
            self._paused = self._round + wait * bool(failures)
            sent = (parcel for _, body in cargo for parcel in renewals.split(body))
            self.queue.note_sent(to, frames.ack_of(frame), sent, self._round + wait)
        for kind, body in sections:
            if kind == ACKS:
                self._is_ack_urgent = self._is_ack_new = False
                for ack in frames.split(body, frames.ACK_BYTES):
                    _count_down(self._acks, ack)
            elif kind in RECEIPT_BYTES:
                for code in frames.split(body, RECEIPT_BYTES[kind]):
                    self.trail.note_sent(code, self._round)
            elif kind == RELEASE:
                self._release_round = self._round + RELEASE_GAP_ROUNDS
                _count_down(self._releases, body)
        return frame


def _but_bulk(sections: Sections) -> Sections:
    return [each for each in sections if each[0] != BULK]


def _size(offered: Sections) -> int:
    """In a frame, or somewhat over a frame's if they would not fit."""
    return _AMPLE_BYTES - _fill([], offered, _AMPLE_BYTES)


def _fill(sections: Sections, offered: Sections, room: int) -> int:
    """Adds from the front, up to the first that does not fit. Small parcels thus never starve a large one.

    Renewals of one time and rank share a section. Returns the room that is left.
    """
    room -= sum(SECTION_BYTES + len(body) for _, body in sections)
    places: dict[bytes, int] = {}  # of the sections of renewals, by their ranks and heads
    for kind, body in offered:
        is_shared = kind in RANKS and body[0] in renewals.ENTRY_BYTES
        head = bytes((kind,)) + body[: renewals.HEAD_BYTES] if is_shared else b""
        size = renewals.weight(body) if head in places else SECTION_BYTES + len(body)
        if size > room:
            break
        room -= size
        if head in places:
            sections[places[head]] = kind, sections[places[head]][1] + body[renewals.HEAD_BYTES :]
        else:
            places |= {head: len(sections)} if head else {}
            sections.append((kind, body))
    return room


def _count_down(left: dict[bytes, int], key: bytes) -> None:
    left[key] -= 1
    if not left[key]:
        del left[key]
