"""What a stake has to say. It queues state, not messages: a newer record replaces the one that waits."""

from collections.abc import Container, Hashable
from itertools import accumulate

from icestake.stake.radio import wire

REPEAT_GAPS = (1, 3, 9, 240, 480)  # in rounds; as in Trickle (RFC 6206), repeats thin out while nothing changes
FOR_A_NEWCOMER = wire.BELIEF, wire.BEACONS, wire.TIE_POINT
_QUICK_REPEATS = 2
_RANK = {
    wire.MOVED: -9.0,  # two bytes, and worth repeating ahead of anything
    wire.ADRIFT: -9.0,
    wire.DISPUTE: -9.0,
    wire.SLIP: -9.0,
    wire.INVITATION: -1.0,
    wire.RANGES: 0.0,
    wire.PATCH: 1.0,
    wire.STRETCH: 1.0,
    wire.HAND: 1.5,
    wire.BEACONS: 2.0,
    wire.BASELINES: 2.5,
    wire.POSE: 2.5,
    wire.MISSING: 1.0,
    wire.BELIEF: 4.0,
    wire.TIE_POINT: 4.0,
}
_RANK_PER_REPEAT = 2.5
_RANK_PER_ROUND_WAITED = 0.5
_RANK_OF_RIDERS, _RIDERS_PER_ROUND_WAITED = 10.0, 0.1  # when bytes are short, late repeats must not hold up news
_BEACONS_AHEAD = 20.0  # a beacon that queued at each hop would come so late that stakes took themselves to be adrift
_WELCOME_AHEAD = 8.0
_RETRACTION_BYTES = 4  # shorter records mostly take others back, and cost next to nothing
_STARVED_ROUNDS = 20  # news that has waited so long goes before a step of the mesh
_NO_BEACON_ROUNDS = 15  # after so long without sending one, a waiting beacon goes ahead of readings too
_START_ROUNDS = 15  # until then, range lists and patches matter more


class Item:
    __slots__ = ("body", "call", "due", "eager", "is_owed", "is_urgent", "kind", "posted", "rank", "sends")

    def __init__(self, kind: int, body: bytes, due: int, eager: int, rank: float, posted: int) -> None:
        self.posted, self.call, self.is_urgent, self.is_owed = posted, b"", False, False
        self.kind, self.body, self.due, self.eager, self.rank, self.sends = kind, body, due, eager, rank, 0


class Outbox:
    """Spends each round's bytes on the most useful records. Rounds are counted by the caller."""

    def __init__(self, is_strained: bool = False) -> None:
        """On a radio that `is_strained` by loss or a poor budget, records queue for many rounds."""
        self._is_strained = is_strained
        self.is_shared = False  # they do so too while the map takes a share of the bytes
        self.is_missed = False  # neighbours ask after the stake, so it owes a frame even if its records must wait
        # In a sprint, repeats would ride along eight times as often, and use up what later news needs. So none does.
        self.is_sprinting = False
        self.is_welcoming = False  # a newcomer, which needs its peers' beliefs and their anchors before all else
        self.is_bystander = (
            False  # on shared air it has greeted one, and leaves the rest to those that have links to it
        )
        self.is_linking = False  # each of its wakes is then worth a frame, which draws the offers that were lost
        self._items: dict[tuple[int, Hashable], Item] = {}
        self.round = 0
        self.era = b""  # names the stake's mesh in every message that has coordinates in it, unless it is the first
        self._next_due = self._repeated = 0
        self._beacon_round = 0  # when one was last sent

    def post(self, kind: int, key: Hashable, body: bytes, eager: int, rank: float = 0.0) -> None:
        """The first `eager` sendings are worth a frame of their own; later ones only ride along."""
        old = self._items.get((kind, key))
        due = min(old.due, self.round) if old and not old.sends else self.round
        self._items[kind, key] = Item(kind, body, due, eager, _RANK[kind] + rank, self.round)
        self._next_due = min(self._next_due, due)

    def address(self, kind: int, key: Hashable, address: int | None) -> None:
        """Has a record rouse that stake, or else all."""
        self._items[kind, key].call = wire.call(address)

    def hurry(self, kind: int, key: Hashable) -> None:
        """Whoever hears this record's first sending works on it at once, so it waits for no beat or pulse."""
        if item := self._items.get((kind, key)):
            item.is_urgent = True

    def owe(self, kind: int, key: Hashable) -> None:
        """A beacon that cannot wait for the readings of a refill. See `starved_beacon`."""
        self._items[kind, key].is_owed = True

    @property
    def has_news(self) -> bool:
        """Whether a record that is worth a frame has not been sent at all."""
        return any(item.eager and not item.sends for item in self._items.values())

    def renew(self, kind: int, key: Hashable, body: bytes) -> None:
        """Posts a record whose former version still serves a peer that misses it, so it skips the quick repeats."""
        self.post(kind, key, body, eager=_QUICK_REPEATS + 1)
        self._items[kind, key].sends = _QUICK_REPEATS

    def reword(self, kind: int, key: Hashable, body: bytes) -> None:
        """Brings a record up to date without making it any more urgent."""
        if item := self._items.get((kind, key)):
            item.body = body

    def withdraw(self, kind: int, key: Hashable) -> None:
        self._items.pop((kind, key), None)

    def suppress(self, kind: int, key: Hashable) -> None:
        """Others have said it: wait for a late repeat."""
        item = self._items.get((kind, key))
        if item and item.eager <= 1 and item.sends < 3:
            item.sends, item.due = 3, self.round + REPEAT_GAPS[3]

    def repeat(self, kind: int, key: Hashable) -> None:
        """Has a record ride along once more."""
        if item := self._items.get((kind, key)):
            item.due = min(item.due, self.round)
            self._next_due = min(self._next_due, item.due)

    def repeat_since(self, missed: int) -> None:
        """For a neighbour that has missed everything from that round on."""
        self._repeated = self.round
        for item in self._items.values():
            if item.sends and item.posted >= missed:
                item.sends, item.due, item.eager = 1, min(item.due, self.round), 2
        self._next_due = 0

    def waiting(self) -> tuple[list[Item], bool]:
        """The records that are due, most useful first, and whether any is worth a frame."""
        now = self.round
        if now < self._next_due:
            return [], False
        due = [item for item in self._items.values() if item.due <= now]
        if not due:
            self._next_due = min((item.due for item in self._items.values()), default=now + 1)
        if self.is_sprinting:
            due = [item for item in due if item.sends < max(item.eager, 1)]
        due.sort(key=self._urgency)
        return due, any(item.sends < item.eager for item in due)

    def around_step(self, items: list[Item]) -> list[Item]:
        """For a stake that is short of bytes: its belief, and the news that should share that frame. No long repeats.

        Only beacons and long delayed news go first. It is empty if no belief is due, an alarm waits, or a neighbour has
        lately come back and needs the standing records.
        """
        news = [item for item in items if item.sends < item.eager or len(item.body) < _RETRACTION_BYTES]
        step = [item for item in news if item.kind == wire.BELIEF and item.body]
        is_owed = _STARVED_ROUNDS < self._repeated > self.round - _STARVED_ROUNDS
        if not step or is_owed or any(_RANK[item.kind] < 0 for item in news):
            return []
        starved = [item for item in news if self.round - item.due >= _STARVED_ROUNDS and item not in step]
        first = [item for item in news if (item.kind == wire.BEACONS and not item.sends) or item in starved]
        return [*first, *step, *(item for item in news if item not in step and item not in first)]

    def _urgency(self, item: Item) -> float:
        rank, waited = item.rank + _RANK_PER_REPEAT * item.sends, self.round - item.due
        if item.sends >= max(item.eager, 1):
            return rank + _RANK_OF_RIDERS - _RIDERS_PER_ROUND_WAITED * waited
        if self.is_welcoming and item.kind in FOR_A_NEWCOMER:
            rank -= _WELCOME_AHEAD
        is_strained = self._is_strained or self.is_shared
        if is_strained and item.kind == wire.BEACONS and waited and not item.sends and self.round > _START_ROUNDS:
            rank -= _BEACONS_AHEAD
        return rank - _RANK_PER_ROUND_WAITED * waited

    def size(self, item: Item, taken: Container[int] = ()) -> int:
        """What a record adds to a message that has sections of these kinds."""
        is_named = self.era and item.kind in wire.OF_A_MESH and wire.ERA not in taken
        name_bytes = len(self.era) + wire.SECTION_BYTES if is_named else 0
        return len(item.body) + (0 if item.kind in taken else wire.SECTION_BYTES) + name_bytes

    def starved_beacon(self) -> Item | None:
        """One that has waited, at a stake that has long sent none. Its peers would soon think themselves adrift.

        In a life's first rounds, it is one that is owed.
        """
        if self._is_strained:
            return None
        items = self._items.values()
        if self.round >= self._beacon_round + _NO_BEACON_ROUNDS:
            news = [each for each in items if each.kind == wire.BEACONS and each.eager and not each.sends]
        elif self.round <= _NO_BEACON_ROUNDS:
            news = [each for each in items if each.is_owed and each.sends < each.eager]
        else:
            return None
        return min((item for item in news if item.due < self.round), key=lambda item: item.rank, default=None)

    def within(self, items: list[Item], room: int) -> list[Item]:
        """As many from the front as fit, and any belief, without which a newcomer's links would be of no use."""
        totals = accumulate(map(self.size, items))
        return [item for item, total in zip(items, totals, strict=True) if total <= room or item.kind == wire.BELIEF]

    def take(self, items: list[Item], room: int) -> tuple[bytes, list[Item]]:
        """Sections that fit in `room`, from the front of `items`, and the items left over."""
        bodies: dict[int, bytes] = {}
        left = []
        for item in items:
            size = self.size(item, bodies)
            if size > room:
                left.append(item)
                continue
            room -= size
            bodies[item.kind] = bodies.get(item.kind, b"") + item.body
            if self.era and item.kind in wire.OF_A_MESH:
                bodies[wire.ERA] = self.era
            item.due = self.round + REPEAT_GAPS[min(item.sends, len(REPEAT_GAPS) - 1)]
            item.sends += 1
            self._beacon_round = self.round if item.kind == wire.BEACONS else self._beacon_round
        return b"".join([wire.section(kind, bodies[kind]) for kind in sorted(bodies)]), left

    def was_sent(self, kind: int, key: Hashable) -> bool:
        item = self._items.get((kind, key))
        return item is not None and item.sends > 0
