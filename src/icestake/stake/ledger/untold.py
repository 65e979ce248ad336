"""The submissions that were offered to this stake, until it has said each once more, since nobody can measure one anew.

Each is marked in the commit that makes it firm. A stale mark costs one telling.
See journal/readings/the-answer-quotes-the-offer.md.
"""

from collections.abc import Iterable

from icestake.stake.ledger.backlog import CROWD
from icestake.stake.ledger.broadcast_replicas import Spares
from icestake.stake.ledger.cursor import name_of, names_in
from icestake.stake.ledger.log import Log
from icestake.stake.ledger.overhearing import THIN
from icestake.stake.ports import Reading

SLOT, MOST_MARKS = "untold", 256


class Untold:
    def __init__(self, own_address: int) -> None:
        self.waiting: list[Reading] = []
        self._own, self._saved = own_address, b""
        self._begun: list[Reading] = []  # handed to the spares, which may not have said them yet

    def resume(self, state: bytes, book: Log) -> None:
        names, self._saved, self._begun = set(names_in(state)), state, []
        entries = (entry for peer in sorted(book.tallies) for entry in book.log(peer)) if names else ()
        own = (entry.reading for entry in entries if not (entry.collected or entry.is_copy(self._own)))
        self.waiting = [reading for reading in own if name_of(reading) in names]

    def wanted(self, readings: Iterable[Reading], census: int) -> list[Reading]:
        """In a crowd, the asker's dozen followers are enough."""
        return [each for each in readings if census <= CROWD and each.key and each.b == self._own]

    def slots(self, new: list[Reading], spares: Spares) -> dict[str, bytes]:
        """For the commit that makes the new ones firm. Empty if the marks have not changed."""
        self._begun = list(filter(spares.is_untold, self._begun))
        marked = [*self._begun, *self.waiting, *new]
        was, self._saved = self._saved, b"".join(map(name_of, marked[-MOST_MARKS:]))
        return {SLOT: self._saved} if self._saved != was else {}

    def tell(self, spares: Spares, census: int, now_s: float) -> None:
        readings, self.waiting = self.wanted(self.waiting, census) * (census > 1), []
        self._begun = [*filter(spares.is_untold, self._begun), *readings]
        spares.retell(readings, int(census < THIN), now_s)
