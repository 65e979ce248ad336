"""A replicated table of short items. Each stake keeps the newest version under each key, and passes it on.

The flood owns versions, expiry, repeats and suppression. As in Trickle (RFC 6206), repeats thin out while nothing
changes, and a neighbour that is heard to be behind is answered. An item is withdrawn by a newer version that says so.
"""

import math
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, NamedTuple, Protocol, TypeVar

from icestake.stake.core.defaults import always
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.outbox import Outbox

ENOUGH_COPIES, ENOUGH_FOR_REPEATS = 7, 4  # from others, after which a stake does not relay an urgent item, or repeat it
MOST_DELAYS = 6  # of a relay that finds no room


class Topic(NamedTuple):
    section: int  # of a message
    life_rounds: float  # an item is forgotten so long after it was made
    sendings: int  # of news, that are worth a frame. Later ones only ride along. 0: only the relay carries it
    said_rounds: float | None = None  # an item is passed on only for so long. None: for all its life
    most_held: int = 8
    is_urgent: bool = False  # news is also relayed on arrival, without waiting for a wake
    repeats: int = 0  # by the relay, at doubling gaps
    priority: Priority = Priority.SURVEY  # that pays for the relay
    is_serial: bool = False  # versions count up together, and a copy of the newest is not worth a wake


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
    is_own: bool = False
    relay_s: float = math.inf  # by the mesh's time: from when it is owed to the relay
    relays: int = 0
    delays: int = 0
    copies: int = 1


class Flood(Generic[_I]):
    """One topic's items. Rounds are the outbox's, or else those that the relay counts."""

    def __init__(self, topic: Topic, outbox: Outbox | None, is_in_scope: Callable[[_I], bool] = always) -> None:
        """It holds items that are out of scope too, but does not pass them on."""
        self.topic, self._outbox, self._is_in_scope = topic, outbox or Outbox(), is_in_scope
        self._is_relayed_only = not topic.sendings
        self.round = 0
        self._held: dict[Hashable, _Held[_I]] = {}

    def __iter__(self) -> Iterator[_I]:
        return iter([each.item for each in self._held.values()])

    def __bool__(self) -> bool:
        return bool(self._held)

    @property
    def serial(self) -> int:
        """The version that was taken last."""
        return max(self._held.values(), key=lambda each: (each.made, each.item.version)).item.version

    def get(self, key: Hashable) -> _I | None:
        return held.item if (held := self._held.get(key)) else None

    def take(self, item: _I, age_rounds: int = 0, is_news: bool = True, is_own: bool = False) -> bool:
        """Publishes an item, or takes one that was heard. Returns whether it replaces what was held.

        A version that only renews the last is no news: it is sent once, and wakes nobody. No copies and no crowd
        keep the relay from sending an item that `is_own`.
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
        self._held[item.key] = _Held(item, self._round - age_rounds, is_news or not is_told, is_own=is_own)
        self._outbox.withdraw(self.topic.section, item.key)
        if len(self._held) > self.topic.most_held:
            self.forget(min(self._held.values(), key=lambda each: (self._is_in_scope(each.item), each.made)).item.key)
        self.review()
        return True

    def amend(self, item: _I) -> None:
        """Replaces an item here alone, and says nothing of it. Its version is then refused if it comes again."""
        held = self._held[item.key]
        held.item, held.is_posted, held.relay_s = item, False, math.inf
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
            is_said = topic.said_rounds is None or self._round <= held.made + topic.said_rounds
            if (is_due := is_said and self._is_in_scope(held.item)) == held.is_posted:
                continue
            is_owed = is_due and held.is_news and (topic.is_urgent or self._is_relayed_only)
            held.is_posted, held.relay_s, held.relays = is_due, -math.inf if is_owed else math.inf, 0
            if not is_due:
                held.is_news = True  # should it come into scope again
                outbox.withdraw(topic.section, key)
            elif topic.sendings:
                outbox.post(topic.section, key, held.item.pack(), topic.sendings if held.is_news else 1)
                if held.is_news:
                    outbox.hurry(topic.section, key)

    def to_relay(
        self, air_bytes: int, paid_bytes: int, mesh_s: float, gap_s: float, is_listener: bool = False
    ) -> bytes:
        """The urgent items that are due, as far as the air has room and the budget pays. The rest wait."""
        body = b""
        for held in self._owed(is_listener):
            if held.relay_s > mesh_s:
                continue
            if len(body) + len(packed := held.item.pack()) <= min(air_bytes, paid_bytes):
                body, held.relays = body + packed, held.relays + 1
                steps, is_done = 2**held.relays, held.relays > self.topic.repeats
            else:
                held.delays += 1
                steps, is_done = 2**held.delays if len(packed) > paid_bytes else 1, held.delays > MOST_DELAYS
            held.relay_s = math.inf if is_done else mesh_s + (steps - 0.5) * gap_s
        return body

    def next_relay(self, is_listener: bool = False) -> tuple[float, int]:
        """When the first item is due, and its size."""
        return min([(held.relay_s, len(held.item.pack())) for held in self._owed(is_listener)], default=(math.inf, 0))

    def _owed(self, is_listener: bool) -> list[_Held[_I]]:
        for held in self._held.values():
            is_known = held.copies >= (ENOUGH_FOR_REPEATS if held.relays else ENOUGH_COPIES)
            if (is_known and (held.relays or not held.is_own)) or (is_listener and not held.is_own):
                held.relay_s = math.inf
        return [held for held in self._held.values() if held.relay_s < math.inf]

    @property
    def _round(self) -> int:
        return self.round if self._is_relayed_only else self._outbox.round

    def _is_over(self, held: _Held[_I]) -> bool:
        return self._round >= held.made + self.topic.life_rounds
