"""One link's readings as a string of bits, each told as its difference from the one before.

Every bit saved here lengthens the history that a stake can protect. A day's normal point takes about two bytes.
Numbers are in exponential Golomb codes, whose order suits each field's usual size.
"""

import math
import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from functools import lru_cache

from icestake.stake.ports import DAY_S, Reading

TICK_S = 300  # a normal point whose times are multiples of this is told in these units
MAX_KEY_BYTES = 128
MAX_RANGE_M = 2**32 / 100
MAX_TIME_S = 2**39
_SECONDS_ORDER = 12
_STEADY_CM = 20  # a step this large is not noise, and is expected again
_ALPHABETS = b"0123456789abcdef-", bytes(range(32, 127)), bytes(range(256))  # of keys; the first suits a UUID
_FLOAT = struct.Struct(">d")


class _Form(IntEnum):
    SINGLE = 0
    TICKED = 1  # a normal point
    EXACT = 2  # a normal point, to the second
    SUBMITTED = 3


class Bits:
    """Reads what `number` and `fixed` wrote. Raises ValueError past the end."""

    __slots__ = ("_at", "_text")

    def __init__(self, data: bytes) -> None:
        self._text, self._at = fixed(int.from_bytes(data), 8 * len(data)) if data else "", 0

    @property
    def spent(self) -> bool:
        """Whether only padding is left."""
        return self._text.find("1", self._at) < 0

    def fixed(self, width: int) -> int:
        self._at += width
        if self._at > len(self._text):
            raise ValueError("the readings end early")
        return int(self._text[self._at - width : self._at], 2)

    def number(self, order: int) -> int:
        first = self._text.index("1", self._at)
        zeros, self._at = first - self._at, first
        return self.fixed(zeros + order + 1) - (1 << order)

    def signed(self, order: int) -> int:
        half, negative = divmod(self.number(order), 2)
        return -half - 1 if negative else half


def fixed(value: int, width: int) -> str:
    return format(value, f"0{width}b")


def number(value: int, order: int) -> str:
    value += 1 << order
    return fixed(value, 2 * value.bit_length() - order - 1)


def signed(value: int, order: int) -> str:
    return number(2 * value if value >= 0 else -2 * value - 1, order)


def to_bytes(bits: str) -> bytes:
    return (int(bits, 2) << -len(bits) % 8).to_bytes((len(bits) + 7) // 8)


def is_key(key: str) -> bool:
    return key.isprintable() and 0 < len(key.encode()) <= MAX_KEY_BYTES


def rough_bytes(reading: Reading) -> float:
    """About what it takes among others."""
    if reading.key:
        return len(_key_bits(reading.key)) // 8 + (6 if _millimetres(reading.range_m) else 12)
    return (3.7, 2.0, 8.0)[_form_of(reading)]


def pack(readings: Iterable[Reading], first_end: int) -> Iterator[str]:
    """The bits of each reading in turn. They are fewest if the newest comes first."""
    context = _Context()
    for reading in readings:
        yield context.write(reading, reading.a != first_end)


def unpack(bits: Bits, ends: tuple[int, int]) -> list[Reading]:
    """Raises ValueError unless the bits hold sound readings."""
    context, readings = _Context(), []
    while not bits.spent:
        readings.append(reading := context.read(bits, ends))
        is_sound = is_key(reading.key) and math.isfinite(reading.range_m) if context.is_submitted else True
        if not (is_sound and abs(reading.t_s) < MAX_TIME_S):
            raise ValueError("not a reading")
    return readings


def pack_links(readings: Iterable[Reading], now_s: int, tag_bits: int) -> Iterator[str]:
    """The same for one stake's measured readings, link by link. Other ends go by the last bits of their addresses."""
    context, peer = _Context.daily(), None
    for reading in readings:
        is_first, peer = reading.b != peer, reading.b
        bits = "1" + fixed(peer % (1 << tag_bits), tag_bits) if is_first else "0"
        context.turn(is_first, now_s)
        yield bits + context.write(reading, False)


def unpack_links(bits: Bits, own: int, now_s: int, tag_bits: int) -> list[Reading]:
    """Each has a tag in place of its other end. Raises ValueError unless the bits hold sound readings."""
    context, readings = _Context.daily(), list[Reading]()
    while not bits.spent:
        if not ((is_first := bool(bits.fixed(1))) or readings):
            raise ValueError("a reading has no link")
        tag = bits.fixed(tag_bits) if is_first else readings[-1].b
        context.turn(is_first, now_s)
        readings.append(reading := context.read(bits, (own, tag)))
        if context.is_submitted or reading.a != own or abs(reading.t_s) >= MAX_TIME_S:
            raise ValueError("not a reading of this stake's")
    return readings


def _form_of(reading: Reading) -> _Form:
    if reading.key:
        return _Form.SUBMITTED
    if reading.count == 1:
        return _Form.SINGLE
    return _Form.EXACT if reading.t_s % TICK_S or reading.lead_s % TICK_S or reading.lag_s % TICK_S else _Form.TICKED


def _millimetres(range_m: float) -> int:
    """0 unless they are the exact value."""
    return mm if 0 < range_m < 1e6 and (mm := round(range_m * 1000)) / 1000 == range_m else 0


@lru_cache(maxsize=64)
def _key_bits(key: str) -> str:
    """The key as one number, whose digits are from the smallest alphabet that has them all."""
    data, value = key.encode(), 0
    choice, alphabet = next(each for each in enumerate(_ALPHABETS) if not data.translate(None, each[1]))
    for byte in data:
        value = value * len(alphabet) + alphabet.index(byte)
    return fixed(choice, 2) + fixed(len(data) - 1, 7) + fixed(value, (len(alphabet) ** len(data) - 1).bit_length())


def _read_key(bits: Bits) -> str:
    alphabet, size = _ALPHABETS[min(bits.fixed(2), 2)], bits.fixed(7) + 1
    value, data = bits.fixed((len(alphabet) ** size - 1).bit_length()), bytearray(size)
    for at in reversed(range(size)):
        value, digit = divmod(value, len(alphabet))
        data[at] = alphabet[digit]
    return data.decode()


class _Context:
    """What the readings so far lead both ends to expect of the next."""

    def __init__(self) -> None:
        self._form, self._reversed = _Form.SINGLE, False
        self._order = _SECONDS_ORDER
        self._cm: int | None = None
        self._first_s: int | None = None
        self._t_s = self._gap = self._span = self._count = self._step_cm = self._step_s = 0

    @classmethod
    def daily(cls) -> "_Context":
        """It expects a day's normal point of hourly results."""
        context = cls()
        context._form, context._span, context._count = _Form.TICKED, 23 * 3600 // TICK_S, 24
        return context

    def turn(self, is_new_link: bool, now_s: int) -> None:
        """Before each of several links' readings. The last link still tells what span and count to expect."""
        self._gap = 0
        if is_new_link:
            self._cm, self._first_s, self._step_cm, self._order = None, now_s, 0, _SECONDS_ORDER

    @property
    def is_submitted(self) -> bool:
        return self._form is _Form.SUBMITTED

    def write(self, reading: Reading, is_reversed: bool) -> str:
        form, t_s = _form_of(reading), int(reading.t_s)
        bits = (
            f"00{is_reversed:d}{form:02b}" if form is not self._form else "01" if is_reversed != self._reversed else "1"
        )
        self._begin(form, is_reversed)
        if reading.count == 1:
            bits += signed((self._first_s or 0) - t_s - self._gap, self._order)
            self._note_moment(t_s)
        else:
            unit_s, order, gap_order = self._units()
            first, last = int(reading.first_s) // unit_s, int(reading.last_s) // unit_s
            gap, span = (self._first_s or 0) // unit_s - last, last - first
            bits += signed(gap - self._gap, gap_order) + signed(span - self._span, order)
            bits += signed(reading.count - self._count, 0) + signed(t_s // unit_s - first - span // 2, order)
            self._note_interval(first * unit_s, gap, span, reading.count)
        if reading.key:
            mm = _millimetres(reading.range_m)
            bits += "1" + number(mm, 16) if mm else "0" + fixed(int.from_bytes(_FLOAT.pack(reading.range_m)), 64)
            return bits + _key_bits(reading.key)
        cm = round(reading.range_m * 100)
        bits += number(cm, 13) if self._cm is None else signed(cm - self._expected_cm(self._cm, t_s), self._cm_order())
        self._note_range(t_s, cm)
        return bits

    def read(self, bits: Bits, ends: tuple[int, int]) -> Reading:
        if not bits.fixed(1):
            is_turn = bits.fixed(1)
            is_reversed = not self._reversed if is_turn else bool(bits.fixed(1))
            self._begin(self._form if is_turn else _Form(bits.fixed(2)), is_reversed)
        a, b = ends[::-1] if self._reversed else ends
        count, lead_s, lag_s = 1, 0, 0
        if self._form is _Form.SINGLE or self.is_submitted:
            t_s = (self._first_s or 0) - self._gap - bits.signed(self._order)
            self._note_moment(t_s)
        else:
            unit_s, order, gap_order = self._units()
            gap, span = self._gap + bits.signed(gap_order), self._span + bits.signed(order)
            count, lead = self._count + bits.signed(0), bits.signed(order) + span // 2
            if not (1 < count < 2**16 and 0 <= lead <= span < 2**17 / unit_s):
                raise ValueError("not a normal point")
            first_s = ((self._first_s or 0) // unit_s - gap - span) * unit_s
            t_s, lead_s, lag_s = first_s + lead * unit_s, lead * unit_s, (span - lead) * unit_s
            self._note_interval(first_s, gap, span, count)
        if self.is_submitted:
            range_m = bits.number(16) / 1000 if bits.fixed(1) else _FLOAT.unpack(bits.fixed(64).to_bytes(8))[0]
            return Reading(a, b, float(t_s), range_m + 0.0, _read_key(bits))
        cm = bits.number(13) if self._cm is None else self._expected_cm(self._cm, t_s) + bits.signed(self._cm_order())
        if not 0 <= cm <= 100 * MAX_RANGE_M:
            raise ValueError("not a range")
        self._note_range(t_s, cm)
        return Reading(a, b, float(t_s), cm / 100, "", count, float(lead_s), float(lag_s))

    def _begin(self, form: _Form, is_reversed: bool) -> None:
        if form is not self._form:
            self._gap, self._span, self._order = 0, 0, _SECONDS_ORDER
        self._form, self._reversed = form, is_reversed

    def _units(self) -> tuple[int, int, int]:
        """Of a normal point's times: seconds in a unit, the order of their codes, and that of its gap."""
        if self._form is _Form.TICKED:
            return TICK_S, 0 if self._span else 8, 14 if self._first_s is None else 0 if self._gap else 5
        return 1, 11, 12

    def _note_moment(self, t_s: int) -> None:
        """Field logs are often taken at fixed times, so a gap that has just repeated itself is expected again."""
        gap = 0 if self._first_s is None else self._first_s - t_s
        self._order = min((gap - self._gap).bit_length() + 1, _SECONDS_ORDER) if self._gap else _SECONDS_ORDER
        self._first_s, self._gap = t_s, gap * (abs(gap) < 2 * DAY_S)

    def _note_interval(self, first_s: int, gap: int, span: int, count: int) -> None:
        self._gap = 0 if self._first_s is None else gap
        self._first_s, self._span, self._count = first_s, span, count

    def _expected_cm(self, last_cm: int, t_s: int) -> int:
        if abs(self._step_cm) < _STEADY_CM or not 0 < (self._t_s - t_s) <= 2 * self._step_s:
            return last_cm
        return last_cm + self._step_cm * (self._t_s - t_s) // self._step_s

    def _cm_order(self) -> int:
        return 4 if self._form is _Form.TICKED else 6

    def _note_range(self, t_s: int, cm: int) -> None:
        is_step = self._cm is not None and self._form is not _Form.SINGLE
        self._step_cm, self._step_s = cm - (self._cm or 0) if is_step else 0, self._t_s - t_s
        self._t_s, self._cm = t_s, cm
