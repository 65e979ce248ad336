"""Frames: a versioned header, typed sections and a checksum. docs/wire.md gives the layout."""

import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.ports import ADDRESS_BYTES, Frame, Pattern

VERSION = 10
_WHOLE = VERSION % 8 << 1  # a fourth bit would let a format byte pass for one of the map's kinds
_FRAGMENT = _WHOLE | 1
_VERSION_BITS, _SPACING_AT, _HAS_GPS = 0x1E, 5, 0x80  # in the format byte
SERIALS, _CALM = 0x40, 0x80  # the serial byte counts up to the first, which is also the spacing's top bit
_HEADER = struct.Struct("<BIHBBHH")  # format, address (low, high), boot, serial, altitude, tick
TICKS, TURNS = 0x5555, 1024  # the header's count of ticks goes round in so many, and the checksum counts its turns
ALL_TICKS = TICKS * TURNS  # a tick runs from 1 to this, plus this if the sender's time is proven; 0 claims no time
_TURN_CODE, _WORD = 0x9E3779B1, 0xFFFFFFFF  # multiples of the first differ in many bits, so damage is no other turn
_TURN_DECODE = pow(_TURN_CODE, -1, _WORD + 1)
_CHECKSUM_BYTES = 4
RESIDUE = 0x2144DF1C  # the CRC-32 of any data followed by its own CRC-32
BODY_AT, _SERIAL_AT = _HEADER.size, 8
_BODY = slice(BODY_AT, -_CHECKSUM_BYTES)
_new = tuple.__new__  # a named tuple's own constructor costs as much as the rest of a frame
FRAMING_BYTES = _HEADER.size + _CHECKSUM_BYTES
SECTION_BYTES = 2  # kind and length
CALL_BYTES = SECTION_BYTES + 1
MAX_SECTION_BODY = 255
MIN_MESSAGE_BYTES = 120  # a message of this size can always be sent, in fragments if frames are smaller
ALTITUDE_UNIT_M = 0.25
_MAX_PARTIAL = 32
assert ADDRESS_BYTES == 6

LEDGER, RANGES, PATCH, BEACONS, BASELINES, TIE_POINT, BELIEF, POSE, HAND, MOVED, INVITATION, ERA = range(12)
STRETCH, ADRIFT, TIME, MISSING = range(12, 16)
DISPUTE, SLIP = 17, 23
BOOKING = 0x30
CALL, TIMETABLE = 0x40, 0x41  # these sections come before all others, where a radio can see them
EVERYONE = 0xFF  # in a call
OF_A_MESH = TIE_POINT, BELIEF, INVITATION  # these mean nothing in a mesh of another ERA


class Message(NamedTuple):
    sender: int
    boot: int
    t_s: float
    altitude: int
    body: bytes
    has_gps: bool = False
    tick: int = 0
    calm: bool = False  # it need not wake a stake that sleeps
    spacing: int = 0  # see `spacing`
    serial: int = 0  # counts the sender's messages, modulo SERIALS
    timetable: bytes = b""  # see `without_head`
    call: bytes = b""  # likewise, as a whole section


def call(address: int | None) -> bytes:
    """The section that rouses one sleeping stake, and one in 255 of the others. Or all of them."""
    return section(CALL, bytes((EVERYONE if address is None else address % EVERYONE,)))


def rousing(own_address: int, has_fragments: bool) -> tuple[Pattern, ...]:
    """The frames that must not wait for a sleeping stake's next wake."""

    def pattern(bits: int, form: int, at: int, mask: bytes, value: bytes) -> Pattern:
        return Pattern(0, bytes((bits,)).ljust(at, b"\0") + mask, bytes((form,)).ljust(at, b"\0") + value)

    calls = [
        pattern(_VERSION_BITS | 1, _WHOLE, BODY_AT, b"\xff" * CALL_BYTES, call(each)) for each in (own_address, None)
    ]
    fragments = [pattern(_VERSION_BITS | 1, _FRAGMENT, BODY_AT + 1, b"\xff", bytes((CALL,)))] * has_fragments
    return pattern(_VERSION_BITS, _WHOLE, _SERIAL_AT, bytes((_CALM,)), b"\0"), *calls, *fragments


ANY_FRAME = (Pattern(0, bytes((_VERSION_BITS,)), bytes((_WHOLE,))),)


def altitude_code(altitude_m: float) -> int:
    return round(altitude_m / ALTITUDE_UNIT_M) & 0xFFFF


def height_between(code_a: int, code_b: int) -> float:
    """The height difference of two altitude codes, which wrap around."""
    return (((code_a - code_b + 0x8000) & 0xFFFF) - 0x8000) * ALTITUDE_UNIT_M


def section(kind: int, body: bytes) -> bytes:
    return bytes((kind, len(body))) + body


def sections(body: bytes) -> list[tuple[int, bytes]]:
    """The (kind, body) pairs of a message, up to the first that is cut short."""
    out, at, size = [], 0, len(body)
    while at + SECTION_BYTES <= size:
        end = at + SECTION_BYTES + body[at + 1]
        if end > size:
            break
        out.append((body[at], body[at + SECTION_BYTES : end]))
        at = end
    return out


def without_head(message: Message) -> Message:
    """The same with its call and timetable set apart, so that the body begins with any section of the ledger's."""
    body = message.body
    if not body or body[0] < CALL:
        return message
    start = CALL_BYTES * (body[0] == CALL)
    end = start + (SECTION_BYTES + body[start + 1] if len(body) > start + 1 and body[start] == TIMETABLE else 0)
    return _new(Message, (*message[:4], body[end:], *message[5:-2], body[start + SECTION_BYTES : end], body[:start]))


def plain_format(spacing: int) -> bytes:
    """How every whole frame of a stake without GPS begins."""
    return bytes((_WHOLE | spacing % 4 << _SPACING_AT,))


def marks_of(form: int) -> tuple[bool, int]:
    """What a frame's first byte says of its sender: whether it has GPS, and its spacing."""
    return form >= _HAS_GPS, form >> _SPACING_AT & 3


def survey_seed(model: Model, survey: str = "") -> int:
    """Seeds the checksum, so that frames of another survey, or in other units, count as damaged.

    The map's scale is left out, since real stakes differ in it.
    """
    place = model.centre.real, model.centre.imag, model.box_radius_m
    units = struct.pack("<B3d3f", VERSION, *place, model.round_s, model.bound_m_per_s, model.sheet.link_range_m)
    return zlib.crc32(units + survey.encode())


def _turn_of(payload: bytes, seed: int) -> int:
    """`TURNS` or more if it is damaged or foreign."""
    code = zlib.crc32(payload[:-_CHECKSUM_BYTES], seed) ^ int.from_bytes(payload[-_CHECKSUM_BYTES:], "little")
    return code * _TURN_DECODE & _WORD


def is_sound(payload: bytes, seed: int) -> bool:
    """Whether a frame has the checksum of the survey with this seed, at any time."""
    return len(payload) > _CHECKSUM_BYTES and _turn_of(payload, seed) < TURNS


class Framer:
    """Turns one stake's message bodies into frames."""

    def __init__(self, sender: int, boot: int, altitude: int, seed: int, max_payload: int, overhead: int) -> None:
        self._sender, self._boot, self.altitude, self._seed = sender, boot, altitude, seed
        self._room = self.whole_body = max_payload - FRAMING_BYTES  # a longer one goes in fragments
        self._frame_cost = FRAMING_BYTES + overhead
        self._serial = 0
        self.has_gps, self.calm, self.tick, self.spacing = False, False, 0, 0
        self.max_body = max(min(self._room, MAX_SECTION_BODY), MIN_MESSAGE_BYTES)

    def cost(self, body_bytes: int) -> int:
        """What a body of this size takes from the budget."""
        if body_bytes <= self._room:
            return body_bytes + self._frame_cost
        return body_bytes + -(-body_bytes // (self._room - 1)) * (self._frame_cost + 1)

    def room(self, budget_bytes: int) -> int:
        """The largest body that this many bytes pay for; negative if not even an empty one."""
        body = min(budget_bytes - self._frame_cost, self.max_body)
        while body > self._room and self.cost(body) > budget_bytes:
            body -= 1
        return body

    def frames(self, body: bytes) -> list[bytes]:
        self._serial = (self._serial + 1) % SERIALS | SERIALS * (self.spacing // 4) | _CALM * self.calm
        if len(body) <= self._room:
            return [self._seal(_WHOLE, body)]
        step = self._room - 1
        parts = [body[at : at + step] for at in range(0, len(body), step)]
        return [self._seal(_FRAGMENT, bytes((i << 4 | len(parts),)) + part) for i, part in enumerate(parts)]

    def _seal(self, form: int, body: bytes) -> bytes:
        low, high = self._sender & 0xFFFFFFFF, self._sender >> 32
        form |= _HAS_GPS * self.has_gps | self.spacing % 4 << _SPACING_AT
        standing, count = divmod(max(self.tick - 1, 0), ALL_TICKS)
        tick = self.tick and 1 + count % TICKS + TICKS * standing
        data = _HEADER.pack(form, low, high, self._boot, self._serial, self.altitude, tick) + body
        checksum = zlib.crc32(data, self._seed) ^ (count // TICKS * _TURN_CODE & _WORD)
        return data + checksum.to_bytes(_CHECKSUM_BYTES, "little")


class Deframer:
    """Turns frames into messages. Drops and counts damaged or foreign frames."""

    def __init__(self, own_address: int, seed: int, memory_s: float) -> None:
        """No fragment of a message arrives more than `memory_s` after another."""
        self._memory_s = memory_s
        self._own, self._seed = own_address, seed
        self._partial: dict[tuple[int, int, int], tuple[float, dict[int, bytes]]] = {}
        self.dropped = 0

    def messages(self, frames: Sequence[Frame]) -> list[Message]:
        seed = self._seed
        out: list[Message] = []
        for t_s, payload in frames:
            is_ours = len(payload) >= FRAMING_BYTES and payload[0] & _VERSION_BITS == _WHOLE
            if not is_ours or (turn := _turn_of(payload, seed)) >= TURNS:
                self.dropped += 1
                continue
            form, low, high, boot, serial, altitude, tick = _HEADER.unpack_from(payload)
            if (sender := high << 32 | low) == self._own:
                continue
            if tick:
                tick += turn * TICKS + (tick - 1) // TICKS * (ALL_TICKS - TICKS)
            body: bytes | None = payload[_BODY]
            if form & 1:
                body = self._join((sender, boot, serial), t_s, payload[_BODY])
            if body is not None:
                (has_gps, spacing), calm = marks_of(form), serial >= _CALM
                spacing += 4 * bool(serial & SERIALS)
                fields = sender, boot, t_s, altitude, body, has_gps, tick, calm, spacing, serial % SERIALS, b"", b""
                out.append(_new(Message, fields))
        return out

    def _join(self, key: tuple[int, int, int], t_s: float, fragment: bytes) -> bytes | None:
        if not fragment or fragment[0] >> 4 >= fragment[0] & 0xF:
            self.dropped += 1
            return None
        index, count = fragment[0] >> 4, fragment[0] & 0xF
        # Serials wrap and restart, so a stale fragment must be gone before it can join a later message.
        self._partial = {k: held for k, held in self._partial.items() if t_s - held[0] <= self._memory_s}
        _, parts = self._partial.setdefault(key, (t_s, {}))
        parts[index] = fragment[1:]
        if all(i in parts for i in range(count)):
            del self._partial[key]
            return b"".join(parts[i] for i in range(count))
        if len(self._partial) > _MAX_PARTIAL:
            del self._partial[next(iter(self._partial))]
        return None


class Fields:
    """A record of unsigned bit fields, packed from the lowest bit up. Values are clipped to their field."""

    def __init__(self, *bits: int) -> None:
        self._fields = [(sum(bits[:i]), (1 << width) - 1) for i, width in enumerate(bits)]
        self.size = (sum(bits) + 7) // 8

    def pack(self, *values: float) -> bytes:
        word = 0
        for value, (shift, mask) in zip(values, self._fields, strict=True):
            word |= (0 if value < 0 else mask if value > mask else round(value)) << shift
        return word.to_bytes(self.size, "little")

    def unpack(self, data: bytes) -> list[int]:
        word = int.from_bytes(data[: self.size], "little")
        return [word >> shift & mask for shift, mask in self._fields]

    def records(self, data: bytes) -> list[bytes]:
        return [data[at : at + self.size] for at in range(0, len(data) - self.size + 1, self.size)]
