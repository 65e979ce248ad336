"""Carries parcels to a gateway, a hop at a time, and their receipts back. docs/wire.md has the frames.

A parcel goes to one parent, and stays in the stake's custody until that parent has answered. A stake with little to
carry uses the wakes that it has anyway. One with a full frame or an urgent parcel wakes, and rouses the parent.
"""

import math
import struct
import zlib
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import accumulate

from icestake.stake.model import Model
from icestake.stake.ports import Frame, Pattern
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Action, Demand, Priority
from icestake.stake.uplink import parcels, seals
from icestake.stake.uplink.frames import LEAST_PAYLOAD_BYTES
from icestake.stake.uplink.receipts import HURRIED_ROUNDS, LEISURE_ROUNDS, SHORT_BYTES, Trail, shortened

# journal/office/daily-records-as-cargo.md has the figures behind these.
PATIENCE = 3  # frames without an answer before another parent is tried. Each change may double a parcel
MOST_DOUBLINGS = 3  # of the wait, while no parent answers
FULL_BYTES, MOST_BYTES = 640, 4096  # children then hold back all but urgent parcels; and it takes none
ASIDE_BYTES = 320  # by which a stake beside it must be emptier, to be given what no parent has room for
FULL_ROUNDS = 20  # a parent's word of its load counts for so long
CHEAP_WAKE_S = 300.0  # with rounds so long, a stake can afford to wake in each
WORTHWHILE_SHARE = 0.25  # of the bucket: a frame that is cut short by the budget is at least this large
FULL_SHARE = 0.45  # ... or this, for routine cargo where frames do not collide
SHORT_ROUNDS = 3  # the wait for bytes, or for room at a parent
FUNNEL_HOPS, SOUGHT_ROUNDS = 2, 5  # what is near a gateway; and for how long one expects more urgent parcels
RELEASES, RELEASE_ROUNDS = 3, 5  # the sendings of word that readings are in the office, and the gap between them

MARK, _HURRY, _ASIDE = b"\xd1", 0x80, 0x80
_HEADER = struct.Struct(
    "<c3s3sBB"
)  # the mark, the sender, the addressee, a serial with _HURRY, and the load with _ASIDE
_NAME_BYTES, _ANSWER_BYTES, _CHECKSUM_BYTES, _LOAD_UNIT_BYTES = 3, 2, 4, 40
_NOBODY = b"\xff" * _NAME_BYTES
_FRAMING_BYTES = _HEADER.size + _CHECKSUM_BYTES
_KEPT_FLIGHTS = 16


class _Kind(IntEnum):
    URGENT = 0  # a parcel, as is ...
    ROUTINE = 1
    ANSWERS = 2
    RECEIPTS = 3
    SEALED = 4  # receipts with their seals
    RELEASE = 5  # readings that are in the office


_RECEIPT_BYTES = {_Kind.RECEIPTS: SHORT_BYTES, _Kind.SEALED: SHORT_BYTES + seals.SEAL_BYTES}
_Sections = list[tuple[int, bytes]]


@dataclass(slots=True)
class _Held:
    is_urgent: bool
    is_aside: bool = False  # it came from a stake that is no further out, so it must now go inwards
    due_s: float = -math.inf  # from when it may be sent, or sent again
    to: bytes = _NOBODY  # who was last sent it


@dataclass(slots=True)
class _Parent:
    load_bytes: int = 0  # as it last said, and what it has been sent since
    heard_s: float = -math.inf
    unanswered: int = 0
    is_beside: bool = False  # it is no nearer than this stake


class Carrier:
    """In each wake: `sift` and `hear`; once the survey has spoken, any `post`; then `speak`, if neighbours listen."""

    def __init__(self, number: int, model: Model, budget: Budget, seed: int) -> None:
        radio = model.sheet.radio
        self._name, self._budget, self._seed, self._round_s = _name_of(number), budget, seed, model.round_s
        self._frame_cost = radio.frame_overhead_bytes + _FRAMING_BYTES
        self._room = min(radio.max_frame_bytes - self._frame_cost, 255)
        paid_bytes = max(int(WORTHWHILE_SHARE * budget.depth), radio.frame_overhead_bytes + LEAST_PAYLOAD_BYTES)
        self.parcel_bytes = min(self._room, paid_bytes - self._frame_cost) - wire.SECTION_BYTES  # any stake can pay
        self.arrived: list[bytes] = []  # at this gateway, until the caller takes them
        self.released: list[bytes] = []  # parcels of readings that neighbours say are in the office, likewise
        self._trail, self._are_wakes_cheap = Trail(model.round_s), model.round_s >= CHEAP_WAKE_S
        self._heard: list[bytes] = []
        self._receipts: list[bytes] = []  # from the office, until the next wake
        self._least_bytes = wire.SECTION_BYTES + self.parcel_bytes  # of a frame, if so much waits
        if not radio.collisions:
            self._least_bytes = max(
                min(self._room, int(FULL_SHARE * budget.depth) - self._frame_cost), self._least_bytes
            )
        self._held: dict[bytes, _Held] = {}
        self._parents: dict[bytes, _Parent] = {}
        self._flights: deque[tuple[bytes, bytes, list[bytes]]] = deque(maxlen=_KEPT_FLIGHTS)  # to whom, answer, parcels
        self._answers: Counter[bytes] = Counter()  # with the sendings that are left ...
        self._releases: Counter[bytes] = Counter()  # ... likewise
        self._is_sink = self._is_roused = False
        self._now_s = self._release_s = self._short_s = -math.inf
        self._urged_s = -math.inf  # when it was last brought an urgent parcel
        self._serial = number

    @property
    def load_bytes(self) -> int:
        return sum(map(len, self._held))

    def is_behind(self, distance: int) -> bool:
        """Whether it holds more urgent parcels than a frame can take, or any near a gateway, where all must pass."""
        urgent_bytes = sum(len(parcel) for parcel, each in self._held.items() if each.is_urgent)
        is_sought = self._is_sink and self._now_s < self._urged_s + SOUGHT_ROUNDS * self._round_s
        return is_sought or urgent_bytes > self.parcel_bytes * (distance > FUNNEL_HOPS)

    @property
    def due_s(self) -> float:
        """When it needs a wake, or infinity."""
        urgent_s = [each.due_s for each in self._held.values() if each.is_urgent and self._parents]
        urgent_s += [each.due_s for each in self._trail.owed.values() if each.is_hurried]
        soonest_s = -math.inf if self._is_roused else min([*urgent_s, max(self._routine_s, self._short_s)])
        return max(soonest_s, self._now_s + self._round_s)

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        hurry, anyone = bytes((_HURRY,)), bytes(_NAME_BYTES)
        return (Pattern(0, b"\xff" + anyone + _NOBODY + hurry, MARK + anyone + self._name + hurry),)

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps its own frames, and returns the rest."""
        own = [payload for _, payload in frames if payload[:1] == MARK]
        self._heard += own
        return [frame for frame in frames if frame[1][:1] != MARK] if own else frames

    def hear(self, now_s: float) -> list[bytes]:
        """Returns the receipts that were heard."""
        if now_s < self._now_s:  # the stake has taken its neighbours' time
            self.hasten()
        heard, self._heard, self._now_s, receipts, self._receipts = self._heard, [], now_s, self._receipts, []
        for frame in heard:
            if len(frame) >= _FRAMING_BYTES and zlib.crc32(frame, self._seed) == wire.RESIDUE:
                receipts += self._read(frame)
        self._demand()
        return receipts

    def hasten(self) -> None:
        """Ends every wait, as when the way to a gateway has returned."""
        self._held = {parcel: _Held(each.is_urgent) for parcel, each in self._held.items()}
        self._parents, self._release_s, self._short_s, self._urged_s = {}, -math.inf, -math.inf, -math.inf
        self._trail.hasten()

    def post(self, parcel: bytes, is_urgent: bool = False) -> None:
        """It is dropped if too many wait. Its origin sends it again until its receipt comes."""
        self._trail.note_own(parcels.code_of(parcel))
        if self.load_bytes < 2 * MOST_BYTES:
            self._hold(parcel, _Held(is_urgent))

    def holds(self, parcel: bytes) -> bool:
        return parcel in self._held

    def withdraw(self, parcel: bytes) -> None:
        self._held.pop(parcel, None)

    def take_receipts(self, receipts: Iterable[bytes]) -> None:
        """From the office, at a gateway."""
        for receipt in map(shortened, receipts):
            self._trail.hear_receipt(receipt, None)
            self._receipts.append(receipt)

    def release(self, readings: Iterable[bytes]) -> None:
        """Tells the neighbours, who hold the other ends and copies, that these parcels' readings are in the office."""
        self._releases.update(dict.fromkeys(readings, RELEASES))

    def speak(self, parents: Sequence[int], is_sink: bool, beside: Sequence[int] = ()) -> list[bytes]:
        """The frames to send, which are paid for. `parents` are numbers, the best first, as are those `beside` it.

        One that is no longer among them still gets the repeats, since it may have taken those parcels.
        """
        self._is_sink = is_sink
        tried = {each.to for each in self._held.values()} - set(names := list(map(_name_of, (*parents, *beside))))
        names += [name for name, each in self._parents.items() if name in tried and each.unanswered < PATIENCE]
        self._parents = {name: self._parents.get(name, _Parent()) for name in names}
        for place, name in enumerate(names[: len(parents) + len(beside)]):
            self._parents[name].is_beside = place >= len(parents)
        if is_sink:
            self.arrived += self._held
            self._held = {}
        sent: list[bytes] = []
        while frame := self._next_frame(is_first=not sent):
            sent.append(frame)
        if not sent and self._routine_s <= self._now_s:
            self._short_s = self._now_s + SHORT_ROUNDS * self._round_s
        self._demand()
        return sent

    def _read(self, frame: bytes) -> list[bytes]:
        _, sender, to, serial, load = _HEADER.unpack_from(frame)
        if parent := self._parents.get(sender):
            parent.load_bytes, parent.heard_s = load % _ASIDE * _LOAD_UNIT_BYTES, self._now_s
        self._trail.hear(sender)
        receipts, takes = [], to == self._name and self.load_bytes < MOST_BYTES
        for kind, body in wire.sections(frame[_HEADER.size : -_CHECKSUM_BYTES]):
            if kind <= _Kind.ROUTINE and takes and 0 < len(body) <= self.parcel_bytes:
                self._answers[frame[-_ANSWER_BYTES:]] = 2
                self._is_roused |= serial >= _HURRY
                self._urged_s = self._now_s if kind == _Kind.URGENT else self._urged_s
                is_hurried = kind == _Kind.URGENT or self._are_wakes_cheap
                if self._trail.note(parcels.code_of(body), sender, self._now_s, is_hurried):
                    self._hold(body, _Held(kind == _Kind.URGENT, is_aside=load >= _ASIDE))
            elif (
                kind <= _Kind.ROUTINE and parent and not parent.is_beside and to != self._name
            ):  # which answers for any copy that is still here
                self._pass(body, sender)
            elif kind == _Kind.ANSWERS:
                self._take_answers(sender, _split(body, _ANSWER_BYTES))
            elif kind in _RECEIPT_BYTES:
                for receipt in _split(body, _RECEIPT_BYTES[_Kind(kind)]):
                    if self._trail.hear_receipt(receipt, sender):
                        self._answers[frame[-_ANSWER_BYTES:]] = 2
                    receipts.append(receipt)
            elif kind == _Kind.RELEASE:
                self.released.append(body)
        return receipts

    def _hold(self, parcel: bytes, held: _Held) -> None:
        if self._is_sink:
            self.arrived.append(parcel)
        else:
            self._held.setdefault(parcel, held)

    def _take_answers(self, sender: bytes, answers: Sequence[bytes]) -> None:
        self._trail.take_answers(sender, answers)
        for flight in [each for each in self._flights if each[0] == sender and each[1] in answers]:
            self._flights.remove(flight)
            self._parents.get(sender, _Parent()).unanswered = 0
            for parcel in flight[2]:
                self._pass(parcel, sender)

    def _pass(self, parcel: bytes, taker: bytes) -> None:
        if self._held.pop(parcel, None):
            self._trail.note_passed(parcels.code_of(parcel), taker)

    @property
    def _first(self) -> dict[bytes, _Held]:
        """While any is urgent the others wait, or they would take the bytes for its repeat."""
        return {parcel: each for parcel, each in self._held.items() if each.is_urgent} or self._held

    @property
    def _is_loaded(self) -> bool:
        """Whether its cargo is worth a wake, here and at the parent."""
        return self._are_wakes_cheap or self.load_bytes >= self.parcel_bytes

    @property
    def _routine_s(self) -> float:
        """When it has that much to send."""
        dues_s = [each.due_s for each in self._first.values()] if self._parents and self._is_loaded else []
        if len(self._trail.owed) * SHORT_BYTES >= self.parcel_bytes // 2:
            dues_s.append(sorted(each.due_s for each in self._trail.owed.values())[len(self._trail.owed) // 2])
        return min(dues_s, default=math.inf)

    def _offered(self) -> tuple[bytes, _Sections]:
        """A parent, and the parcels that it may be sent now: the oldest first.

        A repeat goes to the same parent. New cargo goes to the emptiest, which spreads the load near a gateway.
        If all are full, it steps aside once, since the shortest ways from afar all end in a few stakes.
        So does a parcel that no parent has answered, as over a link that carries one way.
        """
        due = [(parcel, each) for parcel, each in self._first.items() if each.due_s <= self._now_s]
        if not (due and self._parents):
            return _NOBODY, []
        since_s, tried = self._now_s - FULL_ROUNDS * self._round_s, {each.to for _, each in due}
        loads = {name: each.load_bytes * (each.heard_s > since_s) for name, each in self._parents.items()}
        failures = {name: each.unanswered // PATIENCE for name, each in self._parents.items()}
        is_full = {name: load_bytes >= FULL_BYTES for name, load_bytes in loads.items()}
        may_go_aside = not all(each.is_urgent or each.is_aside for _, each in due)
        nearer = {name: failures[name] for name, each in self._parents.items() if not each.is_beside}
        is_stuck = min(nearer.values(), default=0) > 1 and any(e.to in nearer and not e.is_aside for _, e in due)
        choices = [
            (
                failures[name],
                name not in tried,
                is_full[name],
                parent.is_beside,
                loads[name] // self.parcel_bytes,
                place,
                name,
            )
            for place, (name, parent) in enumerate(self._parents.items())
            if name in tried
            or is_stuck
            or not parent.is_beside
            or (may_go_aside and loads[name] + ASIDE_BYTES <= min(self.load_bytes, FULL_BYTES))
        ]
        if not choices:
            return _NOBODY, []
        is_beside = self._parents[to := min(choices)[-1]].is_beside

        def may_go(held: _Held) -> bool:
            has_room = loads[to] < MOST_BYTES if held.is_urgent else not is_full[to]
            is_free = failures.get(held.to, math.inf) > failures[to] and not (is_beside and held.is_aside)
            return held.to == to or (has_room and is_free)

        return to, [(_Kind.URGENT if each.is_urgent else _Kind.ROUTINE, parcel) for parcel, each in due if may_go(each)]

    def _due_receipts(self) -> _Sections:
        due = self._trail.due(self._now_s)
        return [
            (kind, b"".join([each for each in due if len(each) == size][: self.parcel_bytes // 2 // size]))
            for kind, size in _RECEIPT_BYTES.items()
            if due and len(due[0]) == size
        ]

    def _demand(self, is_first: bool = True) -> tuple[bytes, _Sections, Demand | None]:
        """Asks for the bytes of a frame that is worth its framing, or a busy mesh would take every one.

        Returns its addressee, all that waits for it, and the demand.
        """
        if not (self._held or self._answers or self._trail.owed or self._releases):
            self._budget.agenda.post("cargo", None)
            return _NOBODY, [], None
        to, cargo = self._offered()
        answers = b"".join(self._answers)[: self.parcel_bytes // _ANSWER_BYTES * _ANSWER_BYTES] if is_first else b""
        pressing: _Sections = [(_Kind.ANSWERS, answers)] if answers else []
        releases = [(_Kind.RELEASE, each) for each in self._releases if self._now_s >= self._release_s]
        is_urgent, waiting = bool(cargo) and cargo[0][0] == _Kind.URGENT, pressing + self._due_receipts()
        waiting += [*cargo, *releases] if is_urgent else [*releases, *cargo]
        size_bytes = sum(wire.SECTION_BYTES + len(body) for _, body in waiting)
        size_bytes = self._frame_cost + min(
            size_bytes, wire.SECTION_BYTES + self.parcel_bytes if is_urgent else self._least_bytes
        )
        demand = Demand(Action.SEND, Priority.REPORT if pressing or is_urgent else Priority.BULK, size_bytes=size_bytes)
        self._budget.agenda.post("cargo", demand if waiting else None)
        return to, waiting, demand if waiting else None

    def _next_frame(self, is_first: bool) -> bytes | None:
        """A new answer goes as soon as it can be paid for. Its repeat only rides along, except at a gateway."""
        to, waiting, demand = self._demand(is_first)
        if not demand:
            return None
        sections: _Sections = []
        limit_bytes = self._budget.limit(demand.priority)
        is_answer_due = is_first and max(self._answers.values(), default=0) > (not self._is_sink)
        if is_answer_due or (limit_bytes >= demand.size_bytes and waiting[-1][0] != _Kind.ANSWERS):
            sections = _fitting(waiting, min(limit_bytes - self._frame_cost, self._room))
        elif waiting[-1][0] == _Kind.ANSWERS:
            self._answers.clear()
        if not sections:
            return None
        frame = self._send(to, sections)
        self._budget.spend(len(frame) - _FRAMING_BYTES + self._frame_cost, demand.priority)
        return frame

    def _send(self, to: bytes, sections: _Sections) -> bytes:
        """Makes the frame, and notes all that is in it as sent."""
        cargo = [body for kind, body in sections if kind <= _Kind.ROUTINE]
        receipts = [
            each
            for kind, body in sections
            if kind in _RECEIPT_BYTES
            for each in _split(body, _RECEIPT_BYTES[_Kind(kind)])
        ]
        if cargo:
            is_hurried = self._is_loaded or any(self._held[each].is_urgent for each in cargo)
        else:
            to = self._trail.owed[receipts[0]].to if receipts else _NOBODY
            is_hurried = bool(receipts) and self._trail.owed[receipts[0]].is_hurried
        self._serial = (self._serial + 1) % _HURRY
        load = min(self.load_bytes // _LOAD_UNIT_BYTES, _ASIDE - 1) | _ASIDE * bool(
            cargo and self._parents[to].is_beside
        )
        data = _HEADER.pack(MARK, self._name, to, self._serial | _HURRY * is_hurried, load)
        data += b"".join(wire.section(*each) for each in sections)
        frame = data + zlib.crc32(data, self._seed).to_bytes(_CHECKSUM_BYTES, "little")
        if cargo:
            self._note_flight(to, frame[-_ANSWER_BYTES:], cargo, HURRIED_ROUNDS if is_hurried else LEISURE_ROUNDS)
        self._trail.note_sent(receipts, frame[-_ANSWER_BYTES:], self._now_s)
        for kind, body in sections:
            if kind == _Kind.ANSWERS:
                self._answers -= Counter(_split(body, _ANSWER_BYTES))
                self._is_roused = False
            elif kind == _Kind.RELEASE:
                self._releases -= Counter((body,))
                self._release_s = self._now_s + RELEASE_ROUNDS * self._round_s
        return frame

    def _note_flight(self, to: bytes, answer: bytes, cargo: list[bytes], wait_rounds: float) -> None:
        parent = self._parents[to]
        wait_rounds *= 1 << min(parent.unanswered // PATIENCE, 1 if self._held[cargo[0]].is_urgent else MOST_DOUBLINGS)
        parent.unanswered += any(self._held[each].to == to for each in cargo)
        parent.load_bytes += sum(map(len, cargo))
        self._flights.append((to, answer, cargo))
        for parcel in cargo:
            self._held[parcel].due_s, self._held[parcel].to = self._now_s + wait_rounds * self._round_s, to


def _name_of(number: int) -> bytes:
    return number.to_bytes(_NAME_BYTES, "little")


def _split(body: bytes, size: int) -> list[bytes]:
    return [body[at : at + size] for at in range(0, len(body) - size + 1, size)]


def _fitting(offered: _Sections, room: int) -> _Sections:
    """From the front, up to the first that does not fit. Small parcels thus never starve a large one."""
    return offered[: sum(size <= room for size in accumulate(wire.SECTION_BYTES + len(body) for _, body in offered))]
