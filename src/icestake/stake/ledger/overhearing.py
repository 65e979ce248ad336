"""Radio is a broadcast, so a reading can have more than two copies from the start: whoever hears it keeps one.

An offer may yet be refused. So a bystander keeps it only once it has also heard the answer's code, from either end.
The asker says that code once more, for those of its neighbours that are out of the other end's earshot.
Only the asker's neighbours hear the offer, so the other end's answer quotes it. A submission may be refused even
after its answer, so that end's neighbours keep it from its echo, once that has been answered.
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
_RING = 256**ADDRESS_BYTES
_ECHOES = Cargo.ECHO, Cargo.PROMPT_ECHO
_UNSETTLED = Cargo.OFFER, Cargo.REOFFER, *_ECHOES


class Overhearer:
    """It follows the senders whose addresses come next after its own, so a crowd shares the work without a word."""

    def __init__(self, own_address: int) -> None:
        self.followed: list[int] = []
        self.codes: list[bytes] = []  # of this stake's offers that are acknowledged, until it has said them
        self._own, self._arc = own_address, math.inf
        self._awaited: dict[bytes, wire.Overheard] = {}  # by code, oldest first

    def follows(self, sender: int) -> bool:
        return self._ahead(sender) <= self._arc

    def choose(self, heard_s: Mapping[int, float], since_s: float) -> None:
        heard = (sender for sender, at_s in heard_s.items() if at_s >= since_s)
        self.followed = heapq.nsmallest(FOLLOWED, heard, key=self._ahead)
        self._arc = self._ahead(self.followed[-1]) if len(self.followed) == FOLLOWED else math.inf

    def hear(self, sender: int, records: Iterable[wire.Record]) -> Iterator[Reading]:
        """The readings that these show to be acknowledged. An answer to its offer does not, for a submission."""
        for record in records:
            if isinstance(record, wire.Overheard) and record.cargo is Cargo.REFILL:
                yield from record.readings()
            elif isinstance(record, wire.Overheard) and record.cargo in _UNSETTLED:
                self._awaited[record.code] = record
                if len(self._awaited) > MOST_AWAITED:
                    del self._awaited[next(iter(self._awaited))]
            elif isinstance(record, wire.Answers) and record.reply is Reply.HELD and self._awaited:
                for code in filter(self._awaited.__contains__, record.each):
                    readings, is_echo = self._awaited[code].readings(), self._awaited[code].cargo in _ECHOES
                    if is_echo or all(reading.a == sender or not reading.key for reading in readings):
                        del self._awaited[code]
                        yield from readings

    def compose(self, room: int) -> bytes:
        """The newest codes that fit. They are worth no frame of their own, and no room that others want."""
        count = min(max((room - 1) // wire.CODE_BYTES, 0), wire.MAX_GROUP)
        section, sent = wire.pack_answers(dict.fromkeys(self.codes[::-1][:count], Reply.HELD), room)
        self.codes[:] = [code for code in self.codes[-wire.MAX_GROUP :] if code not in sent]
        return section

    def _ahead(self, sender: int) -> int:
        return (sender - self._own) % _RING
