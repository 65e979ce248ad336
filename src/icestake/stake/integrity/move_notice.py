"""What a stake says of a move: its own warning, and the news that a group has moved, which it passes on.

A warning makes peers begin again, so it cannot go far. But all round a moved group, stakes keep ranges to peers that
are now out of earshot, and any one of those gives the group its old place back. The news has them drop such ranges.
"""

from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

NEWS_HOPS = 7
SAID_ROUNDS, KNOWN_ROUNDS = 6, 15  # for which a record is sent, and news of the same reach is not passed on again


class MoveNotice:
    def __init__(self, outbox: Outbox, warning_hops: int | None) -> None:
        """`warning_hops` is None unless a move has ended the stake's last life."""
        self._outbox, self._warning_hops = outbox, warning_hops or 0
        self._hops, self._posted, self._is_posted = 0, -KNOWN_ROUNDS, False
        if warning_hops is not None:
            self._post(NEWS_HOPS if warning_hops else 0)

    def _post(self, hops: int) -> None:
        self._hops, self._posted, self._is_posted = hops, self._outbox.round, True
        self._outbox.post(wire.MOVED, None, bytes((self._warning_hops, hops)), eager=3)

    def hear(self, body: bytes) -> None:
        hops = min(max(body[1:2], default=0), NEWS_HOPS) - 1
        if hops > (self._hops if self._outbox.round < self._posted + KNOWN_ROUNDS else -1):
            self._post(hops)

    def review(self) -> None:
        if self._warning_hops and self._outbox.round > SAID_ROUNDS:
            self._warning_hops = 0
            self._outbox.reword(wire.MOVED, None, bytes((0, self._hops)))
        if self._is_posted and self._outbox.round > self._posted + SAID_ROUNDS:
            self._is_posted = False
            self._outbox.withdraw(wire.MOVED, None)
