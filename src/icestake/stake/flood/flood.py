"""A replicated table of short items. Each stake keeps the newest version under each key, and passes it on.

The flood owns versions, expiry, repeats and suppression. As in Trickle (RFC 6206), repeats thin out while nothing
changes, and a neighbour that is heard to be behind is answered. An item is withdrawn by a newer version that says so.
"""

from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, NamedTuple, Protocol, TypeVar

from icestake.stake.radio.outbox import Outbox

ENOUGH_COPIES = 7  # from others, after which a stake does not relay an urgent item. It still says it at its next wake


class Topic(NamedTuple):
    section: int  # of a message
    life_rounds: float  # an item is forgotten so long after it was made
    sendings: int  # of news, that are worth a frame. Later ones only ride along
    said_rounds: float | None = None  # an item is passed on only for so long. None: for all its life
    most_held: int = 8
    is_urgent: bool = False  # news is also relayed on arrival, without waiting for a wake


class Item(Protocol):
    @property
    def key(self) -> Hashable: ...

    @property
    def version(self) -> int: ...

    @property
    def hops(self) -> int:
        """How much further it goes. Of two copies of one version, the one with more is kept."""

    def pack(self) -> bytes: ...


_I = TypeVar("_I", bound=Item)


@dataclass(slots=True)
class _Held(Generic[_I]):
    item: _I
    made: int  # the round
    is_news: bool
    is_posted: bool = False
    is_owed: bool = False  # to the relay
    copies: int = 1


class Flood(Generic[_I]):
    """One topic's items. Rounds are the outbox's."""

    def __init__(self, topic: Topic, outbox: Outbox, is_in_scope: Callable[[_I], bool] = lambda _: True) -> None:
        """It holds items that are out of scope too, but does not pass them on."""
        self.topic, self._outbox, self._is_in_scope = topic, outbox, is_in_scope
        self._held: dict[Hashable, _Held[_I]] = {}

    def __iter__(self) -> Iterator[_I]:
        return iter([each.item for each in self._held.values()])

    def __bool__(self) -> bool:
        return bool(self._held)

    def get(self, key: Hashable) -> _I | None:
        return held.item if (held := self._held.get(key)) else None

    def take(self, item: _I, age_rounds: int = 0, is_news: bool = True) -> bool:
        """Publishes an item, or takes one that was heard. Returns whether it replaces what was held.

        A version that only renews the last is no news: it is sent once, and wakes nobody.
        """
        if age_rounds >= self.topic.life_rounds:
            return False
        held = self._held.get(item.key)
        if held and not self._is_over(held) and (item.version, item.hops) <= (held.item.version, held.item.hops):
            if item.version == held.item.version:
                held.copies += 1
            else:
                self._outbox.repeat(self.topic.section, item.key)
            return False
        is_told = held and held.is_posted and (not held.is_news or self._outbox.was_sent(self.topic.section, item.key))
        self._held[item.key] = _Held(item, self._outbox.round - age_rounds, is_news or not is_told)
        self._outbox.withdraw(self.topic.section, item.key)
        if len(self._held) > self.topic.most_held:
            self.forget(min(self._held.values(), key=lambda each: (self._is_in_scope(each.item), each.made)).item.key)
        self.review()
        return True

    def amend(self, item: _I) -> None:
        """Replaces an item here alone, and says nothing of it. Its version is then refused if it comes again."""
        held = self._held[item.key]
        held.item, held.is_posted, held.is_owed = item, False, False
        self._outbox.withdraw(self.topic.section, item.key)

    def forget(self, key: Hashable) -> None:
        self._held.pop(key, None)
        self._outbox.withdraw(self.topic.section, key)

    def review(self) -> None:
        """Call it in each wake that may speak, and when the scope has changed."""
        topic, outbox = self.topic, self._outbox
        for key in [key for key, held in self._held.items() if self._is_over(held)]:
            self.forget(key)
        for key, held in self._held.items():
            is_said = topic.said_rounds is None or outbox.round <= held.made + topic.said_rounds
            if (is_due := is_said and self._is_in_scope(held.item)) == held.is_posted:
                continue
            held.is_posted, held.is_owed = is_due, is_due and held.is_news and topic.is_urgent
            if not is_due:
                held.is_news = True  # should it come into scope again
                outbox.withdraw(topic.section, key)
                continue
            outbox.post(topic.section, key, held.item.pack(), topic.sendings if held.is_news else 1)
            if held.is_news:
                outbox.hurry(topic.section, key)

    def to_relay(self, room_bytes: int) -> bytes:
        """The urgent news that fits, each item once. What is left out or lost goes at the next wake all the same."""
        body = b""
        for held in self._held.values():
            if held.is_owed and held.copies < ENOUGH_COPIES and len(body + held.item.pack()) <= room_bytes:
                body += held.item.pack()
            held.is_owed = False
        return body

    def _is_over(self, held: _Held[_I]) -> bool:
        return self._outbox.round >= held.made + self.topic.life_rounds
