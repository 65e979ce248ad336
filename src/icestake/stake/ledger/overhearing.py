"""Radio is a broadcast, so a reading can have more than two copies from the start: whoever hears it keeps one.

An offer may yet be refused. So a bystander keeps it only once it has also heard the answer's code, from either end.
The asker says that code once more, for those of its neighbours that are out of the other end's earshot.
Only the asker's neighbours hear the offer, so the other end's answer quotes it. A submission may be refused even
after its answer, so that end's neighbours keep it from its echo, once that has been answered.

An end with few neighbours says so ahead of its offers, quotes and echoes, and those that keep one pass it on. So the
frame that acknowledges a reading also asks for all its copies. See journal/readings/the-offer-asks-to-be-passed-on.md.
"""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.records import Cargo, Reply
from icestake.stake.ports import ADDRESS_BYTES, Reading

# journal/readings/overheard-copies.md has the figures behind these.
FOLLOWED = 12  # senders that a stake overhears, and so about the most bystanders that keep one reading
MOST_AWAITED = 64  # offers whose answers a bystander listens for: several for each sender that it follows
THIN = 6  # a stake that hears fewer others has its readings passed on by them
HOLD_ROUNDS = 1.5  # for which one waits for a frame to ride in, as an answer does
_RING = 256**ADDRESS_BYTES
_ECHOES = Cargo.ECHO, Cargo.PROMPT_ECHO
_UNSETTLED = Cargo.OFFER, Cargo.REOFFER, *_ECHOES


class Overhearer:
    """It follows the senders whose addresses come next after its own, so a crowd shares the work without a word."""

    def __init__(self, own_address: int, round_s: float, max_room: int) -> None:
        self.followed: list[int] = []
        self.codes: list[bytes] = []  # of this stake's offers that are acknowledged, until it has said them
        self._own, self._arc = own_address, math.inf
        self._awaited: dict[bytes, wire.Overheard] = {}  # by code, oldest first
        self._hold_s, self._most_bytes = HOLD_ROUNDS * round_s, max_room - wire.HEAD_BYTES
        self._onward: dict[Reading, float] = {}  # to pass on, and from when each is worth a frame; oldest first
        self._passed: dict[Reading, None] = {}  # on lately, by anyone in earshot

    @property
    def due_s(self) -> float:
        return next(iter(self._onward.values()), math.inf)

    @property
    def least_room(self) -> int:
        """For the first reading that it has to pass on; 0 if there are none."""
        return len(_as_spare(next(iter(self._onward)))) if self._onward else 0

    def follows(self, sender: int) -> bool:
        return self._ahead(sender) <= self._arc

    def choose(self, heard_s: Mapping[int, float], since_s: float) -> None:
        heard = (sender for sender, at_s in heard_s.items() if at_s >= since_s)
        self.followed = heapq.nsmallest(FOLLOWED, heard, key=self._ahead)
        self._arc = self._ahead(self.followed[-1]) if len(self.followed) == FOLLOWED else math.inf

    def hear(self, sender: int, records: Iterable[wire.Record], now_s: float) -> Iterator[Reading]:
        """The readings that these show to be acknowledged. An answer to its offer does not, for a submission."""
        for record in records:
            if isinstance(record, wire.Overheard) and record.cargo is Cargo.REFILL:
                yield from record.readings()
            elif isinstance(record, wire.Overheard) and record.cargo in _UNSETTLED:
                held = self._awaited.get(record.code)
                self._awaited[record.code] = held if held and held.is_thin else record
                _trim(self._awaited)
            elif isinstance(record, wire.Spare) and record.is_local:
                self._note_passed(record.readings)
            elif isinstance(record, wire.Answers) and record.reply is Reply.HELD and self._awaited:
                for code in filter(self._awaited.__contains__, record.each):
                    readings, is_echo = self._awaited[code].readings(), self._awaited[code].cargo in _ECHOES
                    if is_echo or all(reading.a == sender or not reading.key for reading in readings):
                        if self._awaited.pop(code).is_thin:
                            self._plan(readings, now_s)
                        yield from readings

    def pass_on(self, room: int) -> bytes:
        """As many as fit, as spares. One saying in earshot will do."""
        section = b""
        for reading in list(self._onward):
            if len(section) + len(record := _as_spare(reading)) <= room:
                section += record
                self._note_passed([reading])
        return section

    def compose(self, room: int) -> bytes:
        """The newest codes that fit. They are worth no frame of their own, and no room that others want."""
        count = min(max((room - 1) // wire.CODE_BYTES, 0), wire.MAX_GROUP)
        section, sent = wire.pack_answers(dict.fromkeys(self.codes[::-1][:count], Reply.HELD), room)
        self.codes[:] = [code for code in self.codes[-wire.MAX_GROUP :] if code not in sent]
        return section

    def _ahead(self, sender: int) -> int:
        return (sender - self._own) % _RING

    def _plan(self, readings: list[Reading], now_s: float) -> None:
        for reading in readings:
            if reading not in self._passed and 0 < len(_as_spare(reading)) <= self._most_bytes:
                self._onward.setdefault(reading, now_s + self._hold_s)
        _trim(self._onward)

    def _note_passed(self, readings: list[Reading]) -> None:
        for reading in readings:
            self._onward.pop(reading, None)
            self._passed[reading] = None
        _trim(self._passed)


def _as_spare(reading: Reading) -> bytes:
    return wire.pack_spare(0, [reading], 255, is_local=True)[0]


def _trim(memory: dict) -> None:
    while len(memory) > MOST_AWAITED:
        del memory[next(iter(memory))]
