"""Where each parcel came from, so that a repeat is taken once and its receipt can retrace its way."""

import math
from dataclasses import dataclass

from icestake.stake.uplink.parcels import NAME_BYTES

MOST_PARCELS = 4096  # a day's at a gateway of 2,000 stakes, in under 1 MB
MOST_RECENT, MOST_OWED = 512, 1024
REPEAT_ROUNDS = 100  # the same parcel is new after this long: its origin has sent it again
TRIES = 5  # at a loss of 0.3, a receipt then fails at one hop in 400
HURRIED_ROUNDS, LEISURE_ROUNDS = 2.5, 9.5  # the wait for an answer: from a stake that is roused, and one that is not


@dataclass(slots=True)
class _Owed:
    to: bytes
    tries: int
    is_hurried: bool = False
    due_s: float = -math.inf
    is_in_reach: bool = False  # that stake has been heard since


class Trail:
    """A receipt is repeated until the stake that it is owed to is heard passing it on.

    If that stake is out of reach for all the tries, as in a storm, they begin again when it is next heard.
    """

    def __init__(self, round_s: float) -> None:
        self.owed: dict[bytes, _Owed] = {}  # by receipt
        self._round_s = round_s
        self._came_from: dict[bytes, tuple[bytes, bool]] = {}  # by a parcel's name; and whether it was hurried
        self._recent: dict[bytes, tuple[float, bytes]] = {}  # when each came, and who has taken it since
        self._stranded: dict[bytes, bytes] = {}  # receipts that wait for a stake to be heard again

    def note(self, code: bytes, sender: bytes, now_s: float, is_hurried: bool) -> bool:
        """Takes a parcel's arrival. False if it has come lately, unless it is back from the stake that took it."""
        name = code[:NAME_BYTES]
        came_s, taker = self._recent.get(name, (math.inf, b""))
        if is_new := abs(now_s - came_s) >= REPEAT_ROUNDS * self._round_s:
            self._came_from[name] = sender, is_hurried
        if is_new or sender == taker:
            self._recent[name] = now_s, b""
        _bound(self._recent, MOST_RECENT)
        _bound(self._came_from, MOST_PARCELS)
        return is_new or sender == taker

    def note_passed(self, code: bytes, taker: bytes) -> None:
        if recent := self._recent.get(name := code[:NAME_BYTES]):
            self._recent[name] = recent[0], taker

    def hear(self, sender: bytes) -> None:
        for receipt in [receipt for receipt, to in self._stranded.items() if to == sender]:
            self.owed[receipt] = _Owed(self._stranded.pop(receipt), TRIES)
        for owed in self.owed.values():
            owed.is_in_reach |= owed.to == sender

    def hear_receipt(self, receipt: bytes, sender: bytes | None) -> None:
        """It is a code, and may have a seal. It has no sender if it comes by a gateway's uplink."""
        if (came := self._came_from.pop(receipt[:NAME_BYTES], None)) and len(self.owed) < MOST_OWED:
            self.owed[receipt] = _Owed(came[0], TRIES, came[1])
        if receipt in self.owed and self.owed[receipt].to == sender:
            del self.owed[receipt]

    def echo(self, receipt: bytes, nobody: bytes) -> None:
        """The origin says its receipt once, so that the last relay stops."""
        self.owed.setdefault(receipt, _Owed(nobody, 1, is_in_reach=True))

    def hasten(self) -> None:
        for owed in self.owed.values():
            owed.due_s = -math.inf

    def due(self, now_s: float) -> list[bytes]:
        due = [receipt for receipt, owed in self.owed.items() if owed.due_s <= now_s]
        return sorted(due, key=lambda receipt: (not self.owed[receipt].is_hurried, -self.owed[receipt].tries))

    def note_sent(self, receipt: bytes, now_s: float) -> None:
        owed = self.owed[receipt]
        owed.tries -= 1
        owed.due_s = now_s + (HURRIED_ROUNDS if owed.is_hurried else LEISURE_ROUNDS) * self._round_s
        if not owed.tries:
            del self.owed[receipt]
            if not owed.is_in_reach:
                self._stranded[receipt] = owed.to
                _bound(self._stranded, MOST_OWED)


def _bound(memory: dict, most: int) -> None:
    if len(memory) > most:
        del memory[next(iter(memory))]
