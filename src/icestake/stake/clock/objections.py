"""What receivers say of the survey's time. Clocks can all be wrong alike, since one crew sets them.

A receiver that agrees says nothing. One that does not floods an objection, and two that object alike win.
"""

import math
import struct
from itertools import pairwise
from typing import NamedTuple

_RECORD = struct.Struct("<IBd")  # the receiver's name, a serial, and its time
MOST_HELD = 3
SIZES = tuple(_RECORD.size * count for count in range(1, MOST_HELD + 1))
LATEST_S = 10 * 365 * 86400.0  # a receiver whose count of weeks has gone round is 19.6 years off
TELLINGS, TELLING_ROUNDS = 3, 2  # each stake passes an objection on so often, and so far apart
FIRST_GAP_ROUNDS, LONGEST_GAP_ROUNDS = 8, 1024  # between a receiver's own
WAIT_ROUNDS = 10  # readings wait so long for a second receiver


class _Objection(NamedTuple):
    serial: int
    origin_s: float


class Objections:
    """Against one time. Times are given by their origins, as in a `Poll`."""

    def __init__(self, own_address: int, tolerance_s: float) -> None:
        self._name, self._tolerance_s = own_address & 0xFFFFFFFF, tolerance_s
        self._held: dict[int, _Objection] = {}  # by name
        self._tellings = self._tell_round = self._own_round = self._serial = 0
        self._gap_rounds = FIRST_GAP_ROUNDS
        self._first_round = math.inf

    def raise_own(self, origin_s: float, round_number: int) -> None:
        if round_number >= self._own_round:
            self._own_round, self._serial = round_number + self._gap_rounds, (self._serial + 1) % 256
            self._gap_rounds = min(2 * self._gap_rounds, LONGEST_GAP_ROUNDS)
            self._take(self._name, _Objection(self._serial, origin_s), round_number)

    def hear(self, body: bytes, sent_s: float, round_number: int, kept_s: float, far_s: float) -> None:
        """`sent_s` is by this stake's timer. It passes over a time that is not `far_s` from the one that it keeps."""
        for name, serial, time_s in _RECORD.iter_unpack(body) if len(body) in SIZES else ():
            held = self._held.get(name)
            is_new = held is None or 0 < (serial - held.serial) % 256 < 128
            if is_new and abs(time_s) < LATEST_S and abs(time_s - sent_s - kept_s) >= far_s:
                self._take(name, _Objection(serial, time_s - sent_s), round_number)

    def is_due(self, round_number: int) -> bool:
        return self._tellings > 0 and round_number >= self._tell_round

    def say(self, timer_s: float, round_number: int) -> bytes:
        self._tellings, self._tell_round = self._tellings - 1, round_number + TELLING_ROUNDS
        return b"".join(_RECORD.pack(name, each.serial, each.origin_s + timer_s) for name, each in self._held.items())

    def is_open(self, round_number: int) -> bool:
        """Whether a second receiver may yet be heard of."""
        return 0 <= round_number - self._first_round < WAIT_ROUNDS

    def seconded_s(self) -> float | None:
        """The origin of a time that two receivers show."""
        origins_s = sorted(each.origin_s for each in self._held.values())
        return next(((a + b) / 2 for a, b in pairwise(origins_s) if b - a <= self._tolerance_s), None)

    def _take(self, name: int, objection: _Objection, round_number: int) -> None:
        """Of too many, all stakes keep the same ones, so that the flood ends."""
        self._held[name] = objection
        if len(self._held) > MOST_HELD:
            del self._held[max(self._held)]
        if name in self._held:
            self._tellings, self._tell_round = TELLINGS, round_number
            self._first_round = min(self._first_round, round_number)
