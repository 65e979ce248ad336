"""Where each parcel came from, so that a repeat is taken once and a receipt can retrace its way."""

import math
from dataclasses import dataclass

from icestake.stake.uplink.parcels import CODE_BYTES

MOST_PARCELS = 4096  # over a day's at a gateway of 2,000 stakes, in under 1 MB
MOST_RECENT = 512
MOST_OWED = 1024
REPEAT_ROUNDS = 40  # the same parcel is new after this long: its origin has sent it again
TRIES = 5  # at a loss of 0.3, a receipt then fails at one hop in 400
GAP_ROUNDS = 4  # the next stake may first gather others


@dataclass(slots=True)
class _Owed:
    to: bytes
    tries: int
    is_pressing: bool = False  # its origin's lease may depend on it
    due: int = 0
    is_in_reach: bool = False  # that stake has been heard since


class Trail:
    """Parcels go by their codes. A receipt is repeated until the stake that it is owed to is heard passing it on.

    If that stake is out of reach for all the tries, as in a storm, they begin again when it is next heard.
    """

    def __init__(self) -> None:
        self._came_from: dict[bytes, tuple[bytes, bool]] = {}  # and whether its receipt is pressing
        self._recent: dict[bytes, int] = {}  # the round in which each came
        self.owed: dict[bytes, _Owed] = {}
        self._stranded: dict[bytes, bytes] = {}  # receipts that wait for a stake to be heard again

    def note(self, code: bytes, sender: bytes, number: int, needs_receipt: bool, is_pressing: bool = False) -> bool:
        """Takes a parcel's arrival. False if it has come lately, as when a stake has missed an answer."""
        if number < self._recent.get(code, -REPEAT_ROUNDS) + REPEAT_ROUNDS:
            return False
        self._recent[code] = number
        if needs_receipt:
            self._came_from[code] = sender, is_pressing
        for memory, most in (self._recent, MOST_RECENT), (self._came_from, MOST_PARCELS):
            if len(memory) > most:
                del memory[next(iter(memory))]
        return True

    def hear(self, sender: bytes) -> None:
        for code in [code for code, to in self._stranded.items() if to == sender]:
            self.owed[code] = _Owed(self._stranded.pop(code), TRIES)
        for owed in self.owed.values():
            owed.is_in_reach |= owed.to == sender

    def hear_receipt(self, receipt: bytes, sender: bytes | None) -> None:
        """It is a code, and may have a seal."""
        if (came := self._came_from.pop(receipt[:CODE_BYTES], None)) and len(self.owed) < MOST_OWED:
            self.owed[receipt] = _Owed(came[0], TRIES, came[1])
        if receipt in self.owed and self.owed[receipt].to == sender:
            del self.owed[receipt]

    def echo(self, code: bytes) -> None:
        """The origin says its receipt once, so that the last relay stops."""
        self.owed.setdefault(code, _Owed(b"", 1, is_in_reach=True))

    def due(self, number: int) -> list[bytes]:
        due = [code for code, owed in self.owed.items() if owed.due <= number]
        return sorted(due, key=lambda code: (not self.owed[code].is_pressing, -self.owed[code].tries))

    def next_pressing(self) -> float:
        """The first round in which a pressing receipt may go."""
        return min((owed.due for owed in self.owed.values() if owed.is_pressing), default=math.inf)

    def note_sent(self, code: bytes, number: int) -> None:
        owed = self.owed[code]
        owed.tries, owed.due = owed.tries - 1, number + GAP_ROUNDS
        if not owed.tries:
            del self.owed[code]
            if not owed.is_in_reach:
                self._stranded[code] = owed.to
            if len(self._stranded) > MOST_OWED:
                del self._stranded[next(iter(self._stranded))]
