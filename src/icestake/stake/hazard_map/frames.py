"""The map's own frames: a kind, a body and a checksum. docs/wire.md gives the layout.

They cost less on the air than a stake's other frames, and are set aside by their first byte. A sweep's checksum carries
the name of its area, so only a radio that holds the booking can read it.
"""

import zlib

from icestake.stake.model import Model
from icestake.stake.ports import Pattern
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority

# Each begins with its sender's standing. GAPS adds links, and SWEPT cells. RECANT is from a new life.
# CHECK asks the neighbours to range their links, and ASK for the bookings that they sweep for.
PLAIN, ASK, GAPS, RECANT, CHECK, SWEPT = 0xE0, 0xEC, 0xF0, 0xF4, 0xF8, 0xE8
SERIALS = 4  # in the kind's lowest bits, or a repeat would pass for the radio's duplicate
_FIRSTS = frozenset(bytes((each,)) for each in range(PLAIN, 0x100)) - {b"\xe4", b"\xe5"}  # those are format bytes
ROUSING = (Pattern(0, b"\xf0", bytes((GAPS,))),)  # these end a sleep
_NAMES = 1 << 20  # of areas, on the air. The checksum's other bits show that a word is this survey's
FRAMING_BYTES, BODY = 5, slice(1, -4)


def _checksum(survey: int, data: bytes) -> int:
    return zlib.crc32(data, zlib.crc32(bytes((wire.VERSION,)), survey))


def is_of_the_map(frame: bytes) -> bool:
    return frame[:1] in _FIRSTS


def kind_of(frame: bytes) -> int:
    return frame[0] - frame[0] % SERIALS


def seal(survey: int, kind: int, body: bytes, serial: int = 0, area: int = 0) -> bytes:
    data = bytes((kind + serial % SERIALS,)) + body
    return data + (_checksum(survey, data) ^ area % _NAMES).to_bytes(4, "little")


def is_sound(frame: bytes, survey: int, area: int | None = 0) -> bool:
    """With None, it may be of any area."""
    if not is_of_the_map(frame) or len(frame) < FRAMING_BYTES:
        return False
    name = _checksum(survey, frame[:-4]) ^ int.from_bytes(frame[-4:], "little")
    return name < _NAMES if area is None else name == area % _NAMES


class Sender:
    """Seals a stake's frames of the map, and pays for them."""

    def __init__(self, budget: Budget, model: Model, survey: int) -> None:
        self._budget, self._survey = budget, survey
        self.frame_cost = model.sheet.radio.frame_overhead_bytes + FRAMING_BYTES
        self._frame_room = min(model.sheet.radio.max_frame_bytes, 255) - self.frame_cost
        self._serial, self._out = 0, list[bytes]()

    def spare(self, priority: Priority) -> int:
        return self._budget.limit(priority)

    def room(self, priority: Priority, most_bytes: float = 255) -> int:
        """For the body of a frame that costs at most so much."""
        return min(self._frame_room, int(min(self.spare(priority), most_bytes)) - self.frame_cost)

    def send(self, kind: int, body: bytes, priority: Priority, area: int = 0) -> bool:
        """Unless there are too few bytes."""
        if fits := len(body) <= self.room(priority):
            self._budget.spend(self.frame_cost + len(body), priority)
            self._serial += 1
            self._out.append(seal(self._survey, kind, body, self._serial, area))
        return fits

    def take(self) -> list[bytes]:
        out, self._out = self._out, []
        return out
