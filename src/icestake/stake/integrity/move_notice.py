"""What a stake says when its own ranges show that a group was moved, and what its neighbours make of that.

Inside a group that was moved whole no link breaks, so only its rim can tell. But the rim may be mistaken, so its word
is never evidence: it restarts nobody, raises no alarm, and goes a fixed number of hops from the stake that ranged.

- A *warning* closes the ground of the nearest stakes, which may have been moved too.
- The *news* goes further. All round a moved group, stakes keep ranges to peers that are now out of earshot, and any
  one of those gives the group its old place back. The news has them drop such ranges.
"""

from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

# journal/faults/only-its-own-ranges-restart-a-stake.md has the measurements behind these.
WARNING_HOPS, NEWS_HOPS = 2, 7
CLOSED_ROUNDS = 24  # after a warning. By then the old baselines have been taken back, or the place was right
SAID_ROUNDS, KNOWN_ROUNDS = 6, 15  # for which a record is sent, and word of the same reach is not passed on again


class _Flood:
    """A word whose hops fall as it is passed on."""

    def __init__(self) -> None:
        self._hops, self._round = -1, -KNOWN_ROUNDS

    def take(self, hops: int, now: int) -> bool:
        """Returns whether it is news, with so many hops left to go."""
        if is_news := hops > (self._hops if now < self._round + KNOWN_ROUNDS else -1):
            self._hops, self._round = hops, now
        return is_news

    def to_say(self, now: int) -> int:
        return self._hops if now <= self._round + SAID_ROUNDS else -1


class MoveNotice:
    def __init__(self, outbox: Outbox, warning_hops: int | None) -> None:
        """`warning_hops` is None unless a move has ended the stake's last life."""
        self._outbox, self._warning, self._news = outbox, _Flood(), _Flood()
        self._closed_until = 0  # a round
        self._is_posted = False
        if warning_hops is not None:
            self._warning.take(warning_hops, outbox.round)
            self._news.take(NEWS_HOPS if warning_hops else 0, outbox.round)
            self._post()

    @property
    def is_warned(self) -> bool:
        """Whether this stake may have been moved with a group near by."""
        return self._outbox.round < self._closed_until

    def close(self) -> None:
        self._closed_until = self._outbox.round + CLOSED_ROUNDS

    def warn(self) -> None:
        """For a stake whose own link has broken. It closes too."""
        self.close()
        if self._warning.take(WARNING_HOPS, self._outbox.round):
            self._post()

    def hear(self, body: bytes, is_companion: bool) -> bool:
        """Returns whether it is a new warning. That counts only from a companion, whose old link is whole."""
        now, (warning_hops, news_hops) = self._outbox.round, body.ljust(2, b"\0")[:2]
        is_warning = is_companion and self._warning.take(min(warning_hops, WARNING_HOPS) - 1, now)
        if is_warning:
            self.close()
        if self._news.take(min(news_hops, NEWS_HOPS) - 1, now) or is_warning:
            self._post()
        return is_warning

    def review(self) -> None:
        if self._is_posted and (record := self._record()):
            self._outbox.reword(wire.MOVED, None, record)
        elif self._is_posted:
            self._is_posted = False
            self._outbox.withdraw(wire.MOVED, None)

    def _post(self) -> None:
        self._is_posted = True
        self._outbox.post(wire.MOVED, None, self._record(), eager=3)
        self._outbox.hurry(wire.MOVED, None)

    def _record(self) -> bytes:
        hops = [each.to_say(self._outbox.round) for each in (self._warning, self._news)]
        return bytes(max(each, 0) for each in hops) if max(hops) >= 0 else b""
