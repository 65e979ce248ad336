"""What a stake says when its own ranges show that a group was moved, and what its neighbours make of that.

Inside a group that was moved whole no link breaks, so only its rim can tell. But the rim may be mistaken, so its word
is never evidence: it restarts nobody, raises no alarm, and goes a fixed number of hops from the stake that ranged.

- A *warning* closes the ground of the nearest stakes, which may have been moved too.
- The *news* goes further. All round a moved group, stakes keep ranges to peers that are now out of earshot, and any
  one of those gives the group its old place back. The news has them drop such ranges.
"""

from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

# journal/faults/only-its-own-ranges-restart-a-stake.md has the measurements behind these.
WARNING, NEWS = range(2)
WARNING_HOPS, NEWS_HOPS = 2, 7
CLOSED_ROUNDS = 24  # after a warning. By then the old baselines have been taken back, or the place was right
TOPIC = Topic(wire.MOVED, life_rounds=15, sendings=3, said_rounds=6)
RECORD = wire.Fields(1, 7)


class Notice(NamedTuple):
    """It names no author, so a whole rim's word costs no more than one stake's."""

    key: int  # a warning, or the news
    hops: int
    version: int = 0

    def pack(self) -> bytes:
        return RECORD.pack(self.key, self.hops)


def hops_in(body: bytes, key: int) -> int:
    return max((hops for kind, hops in map(RECORD.unpack, RECORD.records(body)) if kind == key), default=0)


class MoveNotice:
    def __init__(self, outbox: Outbox, warning_hops: int | None) -> None:
        """`warning_hops` is None unless a move has ended the stake's last life."""
        self._outbox = outbox
        self.flood: Flood[Notice] = Flood(TOPIC, outbox)
        self._closed_until = 0  # a round
        if warning_hops is not None:
            self.flood.take(Notice(WARNING, warning_hops))
            self.flood.take(Notice(NEWS, NEWS_HOPS if warning_hops else 0))

    @property
    def is_warned(self) -> bool:
        """Whether this stake may have been moved with a group near by."""
        return self._outbox.round < self._closed_until

    def close(self) -> None:
        self._closed_until = self._outbox.round + CLOSED_ROUNDS

    def warn(self) -> None:
        """For a stake whose own link has broken. It closes too."""
        self.close()
        self.flood.take(Notice(WARNING, WARNING_HOPS))

    def hear(self, body: bytes, is_companion: bool) -> bool:
        """Returns whether it is a new warning. That counts only from a companion, whose old link is whole."""
        self._pass_on(body, NEWS, NEWS_HOPS)
        if is_warning := is_companion and self._pass_on(body, WARNING, WARNING_HOPS):
            self.close()
        return is_warning

    def _pass_on(self, body: bytes, key: int, most_hops: int) -> bool:
        hops = min(hops_in(body, key), most_hops)
        return hops > 0 and self.flood.take(Notice(key, hops - 1))
