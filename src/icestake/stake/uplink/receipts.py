"""Where each parcel came from, so that a repeat is taken once and its receipt can retrace its way."""

import math
from collections.abc import Container, Sequence
from dataclasses import dataclass

from icestake.stake.uplink.parcels import CODE_BYTES, NAME_BYTES

SHORT_BYTES = NAME_BYTES + 1  # of a code on air. A stake by a gateway mistakes one for its own once in 10,000 years
MOST_PARCELS = 4096  # a day's at a gateway of 2,000 stakes, in under 1 MB
MOST_RECENT, MOST_OWED = 512, 1024
REPEAT_S = 6000.0  # the same parcel is new after this long, since its origin has sent it again ...
LEAST_ROUNDS, MOST_ROUNDS = 12, 100  # ... but within these
TRIES = 5  # at a loss of 0.3, a receipt then fails at one hop in 400
HURRIED_ROUNDS, LEISURE_ROUNDS = 2.5, 9.5  # the wait for an answer: from a stake that is roused, and one that is not


def shortened(receipt: bytes) -> bytes:
    """As it goes on air: the parcel's name, the byte that tells of a shortfall, and any seal."""
    return receipt[:NAME_BYTES] + receipt[CODE_BYTES - 1 :]


@dataclass(slots=True)
class _Owed:
    to: bytes
    tries: int
    is_hurried: bool = False
    due_s: float = -math.inf
    answers: tuple[bytes, ...] = ()  # of the frames that it was sent in
    is_stranded: bool = False  # it has had all its tries once


class Trail:
    """A receipt is repeated until the stake that it is owed to answers, or is heard passing it on.

    If all the tries fail, as in a storm, they begin once more when that stake is next heard.
    """

    def __init__(self, round_s: float) -> None:
        self.owed: dict[bytes, _Owed] = {}  # by receipt
        self._round_s, self._repeat_s = round_s, min(max(REPEAT_S, LEAST_ROUNDS * round_s), MOST_ROUNDS * round_s)
        self._came_from: dict[bytes, tuple[bytes, bool]] = {}  # by name: who is owed its receipt, and in a hurry
        self._recent: dict[bytes, tuple[float, bytes]] = {}  # when each first came, and who last brought it
        self._taker: dict[bytes, bytes] = {}  # who it was passed to
        self._stranded: dict[bytes, bytes] = {}  # receipts that wait for a stake to be heard again

    def note(self, code: bytes, sender: bytes, now_s: float, is_hurried: bool) -> bool:
        """Takes a parcel's arrival. False if that stake has brought it lately, and so has missed the answer.

        It may also come back, from the stake that took it or round a ring, when the way inwards has turned.
        """
        name = code[:NAME_BYTES]
        came_s, brought_by = self._recent.get(name, (math.inf, b""))
        if is_new := abs(now_s - came_s) >= self._repeat_s:
            self._came_from[name], came_s = (sender, is_hurried), now_s
        self._recent[name] = came_s, sender
        _bound(self._recent, MOST_RECENT)
        _bound(self._came_from, MOST_PARCELS)
        return (self._taker.get(name) == sender and bool(self._taker.pop(name))) or is_new or sender != brought_by

    def note_own(self, code: bytes) -> None:
        self._came_from[code[:NAME_BYTES]] = b"", False
        _bound(self._came_from, MOST_PARCELS)

    def note_passed(self, code: bytes, taker: bytes) -> None:
        self._taker[code[:NAME_BYTES]] = taker
        _bound(self._taker, MOST_PARCELS)

    def hear(self, sender: bytes) -> None:
        for receipt in [receipt for receipt, to in self._stranded.items() if to == sender]:
            self.owed[receipt] = _Owed(self._stranded.pop(receipt), TRIES, is_stranded=True)

    def hear_receipt(self, receipt: bytes, sender: bytes | None) -> bool:
        """Returns whether its parcel passed this stake. It has no sender if it comes by a gateway's uplink."""
        name = receipt[:NAME_BYTES]
        if receipt in self.owed and self.owed[receipt].to == sender:
            del self.owed[receipt]
            return False
        if (came := self._came_from.get(name)) and came[0] and len(self.owed) < MOST_OWED:
            self.owed[receipt], self._came_from[name] = _Owed(came[0], TRIES, came[1]), (b"", False)
        return came is not None and self._taker.get(name, sender) == sender

    def take_answers(self, sender: bytes, answers: Container[bytes]) -> None:
        for receipt, owed in list(self.owed.items()):
            if owed.to == sender and any(each in answers for each in owed.answers):
                del self.owed[receipt]

    def hasten(self) -> None:
        for owed in self.owed.values():
            owed.due_s = -math.inf

    def due(self, now_s: float) -> list[bytes]:
        due = [receipt for receipt, owed in self.owed.items() if owed.due_s <= now_s]
        return sorted(due, key=lambda receipt: (not self.owed[receipt].is_hurried, -self.owed[receipt].tries))

    def note_sent(self, receipts: Sequence[bytes], answer: bytes, now_s: float) -> None:
        for receipt in receipts:
            owed = self.owed[receipt]
            owed.tries, owed.answers = owed.tries - 1, (*owed.answers, answer)
            owed.due_s = now_s + (HURRIED_ROUNDS if owed.is_hurried else LEISURE_ROUNDS) * self._round_s
            if not owed.tries:
                del self.owed[receipt]
                if not owed.is_stranded:
                    self._stranded[receipt] = owed.to
                    _bound(self._stranded, MOST_OWED)


def _bound(memory: dict, most: int) -> None:
    if len(memory) > most:
        del memory[next(iter(memory))]
