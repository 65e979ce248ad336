"""The map's own frames: a kind, a body, a serial and a checksum. docs/wire.md gives the layout.

They name no sender, so they cost less on the air than a stake's other frames and are set aside by their first byte.
"""

import struct
import zlib

from icestake.stake.ports import Pattern
from icestake.stake.radio import wire

TILES, MEND, WORD, RECANT, ASK, RECRUIT, ALERT, RUMOUR = range(0xF0, 0x100, 2)  # the lowest bit is that of the edition
PULSE = RECANT + 1  # neither belongs to an edition
_TIMELESS = RECANT, PULSE
FIRST = bytes((TILES,))  # frames from this upward are the map's ...
FIRST_FOR_ALL = bytes((WORD,))  # ... and from this they concern more than its relays
FOR_RELAYS = (Pattern(0, b"\xf0", FIRST),)  # these rouse a sleeping stake: any of the map's ...
FOR_ALL = Pattern(0, b"\xfe", bytes((RECANT,))), Pattern(0, b"\xf8", bytes((ASK,)))  # ... or from a recant upward
ALERTS, RECANTS = Pattern(0, b"\xfe", bytes((ALERT,))), Pattern(0, b"\xff", bytes((RECANT,)))
FRAMING_BYTES, BODY = 6, slice(1, -5)
_BYTES = [bytes((n,)) for n in range(256)]


def _seed(survey: int, edition: int) -> int:
    return zlib.crc32(struct.pack("<Bq", wire.VERSION, edition), survey)


def kind_and_edition(frame: bytes, newest: int) -> tuple[int, int]:
    """Of a sound frame. A recant or a pulse counts as of the newest edition."""
    first = frame[0]
    return (first, newest) if first in _TIMELESS else (first & ~1, newest - (newest - first) % 2)


class Editions:
    """The checksums of one edition and the one before it. The frames of any other fail them.

    A recant belongs to no edition, since a stake may restart with a wrong clock.
    """

    def __init__(self, survey: int, newest: int, serial: int = 0) -> None:
        """Radios count from different serials, or one that says the same would pass for a duplicate."""
        self._serial = serial
        self._timeless = _seed(survey, -3)
        self.seeds = [_seed(survey, newest - (newest - odd) % 2) for odd in (0, 1)]  # by the edition's lowest bit

    def close(self, edition: int) -> None:
        """Its frames fail too from now on."""
        self.seeds[edition % 2] ^= 1

    def seal(self, kind: int, edition: int, body: bytes) -> bytes:
        self._serial += 1
        first, seed = (kind, self._timeless) if kind in _TIMELESS else (kind | edition % 2, self.seeds[edition % 2])
        data = _BYTES[first] + body + _BYTES[self._serial % 256]
        return data + zlib.crc32(data, seed).to_bytes(4, "little")

    def is_sound(self, frame: bytes) -> bool:
        return zlib.crc32(frame, self._timeless if frame[0] in _TIMELESS else self.seeds[frame[0] & 1]) == wire.RESIDUE
