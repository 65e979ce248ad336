"""A second copy again: when a peer has been unheard for most of a day, its readings go into a neighbour's log too.

From then on the copies are kept like any others: whichever of the two loses its disk gets them back.
A keeper that hears the other end passes them on to it. Then there are three in a chain, and each can mend the next.
A keeper without room refuses them, and holds them only as spares. Copies that are no longer needed are released.
"""

import math
import zlib
from collections.abc import Callable, Iterable, Set
from functools import partial
from itertools import chain, groupby

from icestake.stake.core.defaults import never
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.capacity import LEARNING_ROUNDS, REFILL_ROUNDS, Means
from icestake.stake.ledger.disk import Entry
from icestake.stake.ledger.log import Log
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ledger.pending import STALLED_SNUBS, Outbox
from icestake.stake.ledger.records import Cargo
from icestake.stake.ledger.senders import CLOSED, Senders
from icestake.stake.ports import ADDRESS_BYTES, DAY_S, Reading

REVIEW_S = 3600.0
AWAY_S, AWAY_ROUNDS = DAY_S - 2 * REVIEW_S, 25  # unheard for both of these, a peer is out of reach
LOST_ROUNDS = 120  # ... or for this long, if it is reported lost. Most that are only restarted are back by then
WATCH_ROUNDS, SILENT_ROUNDS = 8, 32  # a keeper is watched, and replaced in time for a refill that it would miss
LOOK_ROUNDS, MISSING_ROUNDS = 30, 60  # every peer is listened for this often, and is missing if unheard for so long
SETTLE_ROUNDS = 2, 20  # a stake that has just booted, or has heard nobody for long, listens as long as it can afford
LODGING_DEARER = 1.5  # than a refill: copies name their link, and all wait for the answers of one keeper

_Logs = dict[int, list[Entry]]  # by peer, without the collected


class Copies:
    def __init__(self, own_address: int, senders: Senders, load: Load, means: Means, round_s: float, now_s: float):
        self.hears: Callable[[int, int], bool] = never  # whether one is known to hear another
        self.is_lost: Callable[[int], bool] = never  # by the failure detector, so it is no link's outage
        self._own, self._senders, self._load, self._means, self._round_s = own_address, senders, load, means, round_s
        self._away_s = max(AWAY_S, AWAY_ROUNDS * round_s)
        self._lately_s = max(2 * REVIEW_S, SETTLE_ROUNDS[1] * round_s)
        self._heard_s, self._listening_s = -math.inf, now_s  # the last frame, and the first after a silence
        self._near: list[int] = []  # as of the last review
        self._keepers: set[int] = set()  # of uncollected readings of this stake's own links
        self._partners: set[int] = set()  # the other ends of its uncollected submissions
        self.missing: frozenset[int] = frozenset()  # peers whose logs go to the stakes nearby until they are away
        self._unheard_s: dict[int, float] = {}  # by peer with uncollected readings: for how long, while others were not
        self.looked_s = now_s  # since then, a frame of each sender has been opened
        self._spared: dict[int, set[Reading]] = {}  # by keeper that has refused them in its present life
        self._released: set[tuple[int, Reading]] = set()  # so they are not passed on to that end again
        self._seen: tuple = frozenset(), frozenset(), 0  # at the last look through the logs
        self._all_shared: tuple[Log, int, dict[int, int]] | None = None  # when `_add_collected` found nothing to add
        self._is_unfinished = False  # the next review must look again regardless
        self.due_s = now_s + SETTLE_ROUNDS[1] * round_s

    def note_frame(self, heard_s: float) -> None:
        if heard_s > self._heard_s + self._lately_s:
            self._listening_s, self.due_s = heard_s, heard_s + SETTLE_ROUNDS[0] * self._round_s
        self._heard_s = heard_s

    def note_copies(self, book: Log, now_s: float) -> None:
        """Call it after commits."""
        if book.copies_changed != self._seen[2] and self._heard_s > -math.inf:
            self.due_s = min(self.due_s, now_s + WATCH_ROUNDS * self._round_s)

    def note_refusal(self, keeper: int, spared: Iterable[Reading], now_s: float) -> bool:
        """Returns whether the rest that is meant for that keeper should go to another."""
        is_first, self.due_s, self._is_unfinished = keeper not in self._spared, min(self.due_s, now_s), True
        self._spared.setdefault(keeper, set()).update(spared)
        return is_first and bool(self._roomy(self._near))

    def note_restart(self, keeper: int, now_s: float) -> None:
        if self._spared.pop(keeper, None):
            self.due_s, self._is_unfinished = min(self.due_s, now_s), True

    def note_release(self, entry: Entry) -> None:
        self._released.add(entry[:2])

    def note_collection(self) -> None:
        self._spared.clear()
        self._released.clear()
        self._is_unfinished = True

    def review(self, book: Log, outbox: Outbox, now_s: float) -> frozenset[int] | None:
        """Adds to the book whatever copies are missing. Returns the peers to `cover` once those are synced, if any."""
        heard_s, away = self._senders.heard_s, self._away(book, outbox, now_s)
        if now_s < (settled_s := self._settled_s(book, away)):
            self.due_s = settled_s
            return None
        silent_s = now_s - SILENT_ROUNDS * self._round_s
        silent = frozenset(each for each in self._keepers if heard_s.get(each, -math.inf) < silent_s)
        self.missing = self._missing(book, now_s) - away
        since_s = silent_s if self._keepers else now_s - self._lately_s
        self._near = near = [each for each, at_s in heard_s.items() if at_s >= since_s and each not in away]
        seen = away, silent, book.copies_changed
        is_news = self._is_unfinished or seen != self._seen or away != book.covered
        if is_news and near:
            logs = {
                peer: [each for each in book.uncollected(peer) if not book.is_open(each)]
                for peer in sorted(book.tallies)
            }
            is_releasing = self._release(book, outbox, logs, set(near) - silent, now_s)
            self._add_copies(book, logs, away, silent, near)
            self._add_collected(book, away, near)
            submitted = (each for each in chain(*logs.values()) if each.reading.key and not each.is_copy(self._own))
            self._partners = {each.peer for each in submitted} - away
            self._seen, self._is_unfinished = seen, is_releasing
        is_watching = self._keepers or self._partners or self._spared or self._is_unfinished
        idle_rounds = min(max(REVIEW_S / self._round_s, 4), LOOK_ROUNDS)
        self.due_s = now_s + (WATCH_ROUNDS if is_watching else idle_rounds) * self._round_s
        return away if is_news and near else None

    def _missing(self, book: Log, now_s: float) -> frozenset[int]:
        """A time in which nobody was heard does not count. A scarce or jammed radio cannot pay for each outage.

        A submitted reading cannot be measured again, so its other end is missed sooner, and on any radio.
        """
        since_s, self.looked_s = self.looked_s, now_s
        span_s = (now_s - since_s) * (self._heard_s >= min(since_s, now_s - SILENT_ROUNDS * self._round_s))
        self._unheard_s = {
            peer: self._unheard_s.get(peer, 0.0) + min(span_s, LOOK_ROUNDS * self._round_s)
            for peer, tally in book.tallies.items()
            if tally.size_bytes and self._senders.heard_s.get(peer, -math.inf) < since_s - self._round_s
        }
        missing: Iterable[int] = (
            peer for peer, for_s in self._unheard_s.items() if for_s >= MISSING_ROUNDS * self._round_s
        )
        missing = filter(self.is_lost, missing) if self._means.is_scarce or self._load.jammed else missing
        silent = (peer for peer in self._partners if self._unheard_s.get(peer, 0.0) >= SILENT_ROUNDS * self._round_s)
        return frozenset(chain(missing, silent))

    def late_by_s(self, now_s: float) -> float:
        """How much of the time for the copies that are made now has gone, if they are due since a silence."""
        spent_s = now_s - self._listening_s
        return spent_s + LEARNING_ROUNDS * self._round_s if spent_s < 2 * REFILL_ROUNDS * self._round_s else 0.0

    def _settled_s(self, book: Log, away: frozenset[int]) -> float:
        size_bytes = sum(book.tallies[peer].size_bytes for peer in away - book.covered)
        needed = LEARNING_ROUNDS + LODGING_DEARER * size_bytes / self._means.delivered_bytes
        rounds = min(max(REFILL_ROUNDS - self._means.last_tries_rounds - needed, SETTLE_ROUNDS[0]), SETTLE_ROUNDS[1])
        return self._listening_s + rounds * self._round_s

    def _add_copies(self, book: Log, logs: _Logs, away: Set[int], silent: Set[int], near: list[int]) -> None:
        own = self._own
        shared = {
            entry.reading
            for peer in logs.keys() - away
            for entry in logs[peer]
            if entry[:2] not in book.surplus and not (peer in silent and self._is_watched(entry))
        }
        new = self._to_pass_on(book, logs, near)
        shared.update(entry.reading for entry in new)
        spared = set().union(*(self._spared.get(keeper, ()) for keeper in near))
        roomy, unkept = self._roomy(near), set()
        for peer in sorted(logs.keys() & {*away, *silent}):
            bare = [each.reading for each in logs[peer] if each.reading not in shared]
            shared.update(bare)
            for pair, readings in groupby(bare, key=lambda reading: sorted(reading[:2])):
                other = sum(pair) - own if own in pair else peer
                keeper = min(roomy or near, key=partial(self._rank, peer=other, book=book))
                for reading in readings:
                    if self._means.carries(reading) and (roomy or reading not in spared):
                        new.append(Entry(keeper, reading, unconfirmed=True))
                    else:
                        unkept.add(peer)
        for entry in new:
            if book.version_of(entry) is None:
                book.add(entry)
        book.unkept = frozenset(unkept)
        keepers = {each.peer for each in chain(new, *logs.values()) if self._is_watched(each)}
        self._keepers = (keepers - away) | (self._spared.keys() & set(near))

    def _add_collected(self, book: Log, away: Set[int], near: list[int]) -> None:
        """The folder that has them may be lost. They go at leisure, and count against no limit."""
        own, state = self._own, (book, book.dropped, {peer: book.revisions[peer] for peer in away})
        if state == self._all_shared:
            return
        lone = [each for peer in sorted(away) for each in book.log(peer) if each.collected and own in each.reading[:2]]
        shared = {each.reading for peer in book.tallies.keys() - away for each in book.log(peer)} if lone else set()
        self._all_shared = state if all(each.reading in shared for each in lone) else None
        for peer, entries in groupby(lone, key=lambda each: each.peer):
            keeper = min(near, key=partial(self._rank, peer=peer, book=book))
            for entry in entries:
                copy = entry._replace(peer=keeper, unconfirmed=True)
                if entry.reading not in shared and self._means.carries(entry.reading) and book.version_of(copy) is None:
                    book.add(copy)

    def _is_watched(self, entry: Entry) -> bool:
        """Whether it needs another copy as soon as its holder falls silent."""
        return self._own in entry.reading[:2] and entry.is_copy(self._own)

    def _roomy(self, near: list[int]) -> list[int]:
        return [each for each in near if each not in self._spared and self._senders.fill_of(each) < CLOSED]

    def _to_pass_on(self, book: Log, logs: _Logs, near: list[int]) -> list[Entry]:
        """Copies for the other ends of their links, as far as this stake could give those back too."""
        room_bytes, new = CLOSED * self._load.lasting_limit_bytes - book.debt_bytes, []
        for peer, reading, _, _ in chain(*logs.values()):
            ends = reading[:2]
            if self._own not in ends and peer in ends and (other := sum(ends) - peer) in near:
                entry = Entry(other, reading, unconfirmed=True)
                is_declined = entry[:2] in self._released or other in self._spared
                if (
                    not is_declined
                    and book.version_of(entry) is None
                    and (room_bytes := room_bytes - rough_bytes(reading)) > 0
                ):
                    new.append(entry)
        return new

    def _release(self, book: Log, outbox: Outbox, logs: _Logs, near: set[int], now_s: float) -> bool:
        """Lets go of each copy whose reading a better placed neighbour is known to hold. Returns whether any are left.

        An end of the link is placed best. Only an end chooses among keepers, or they might all release each other.
        """
        holders: dict[Reading, list[int]] = {}
        for entry in chain(*(logs[peer] for peer in logs if peer in near)):
            holders.setdefault(entry.reading, []).append(entry.peer)
        surplus, released = set(), {}  # type: ignore[var-annotated]
        for reading, peers in holders.items():
            ends = reading[:2]
            held = [
                peer
                for peer in peers
                if book.is_confirmed(Entry(peer, reading)) and (peer, reading) not in book.surplus
            ]
            if self._own in ends and len(peers) > 1 and held:
                other = sum(ends) - self._own
                best = min(held, key=lambda peer: (peer != other, *self._rank(peer, other, book)[1:]))
            elif (best := next((peer for peer in held if peer in ends), -1)) < 0:
                continue
            is_verified = not ((link := outbox.links.get(best)) and (link.asking or reading in link.repairs.owed))
            for peer in peers:
                if peer != best and peer not in ends:
                    surplus.add((peer, reading))
                    if is_verified:
                        released.setdefault(peer, {})[reading] = Cargo.RELEASE
        book.set_surplus(surplus)
        for peer in sorted({*released, *outbox.links}):
            outbox.release(peer, dict(reversed(released.get(peer, {}).items())), now_s)
        return bool(surplus)

    def _away(self, book: Log, outbox: Outbox, now_s: float) -> frozenset[int]:
        """A log's date stands in for a peer that this life has not heard. One that stores nothing counts too."""
        heard_s, latest_s = self._senders.heard_s, now_s + self._lately_s
        lost_s = min(LOST_ROUNDS * self._round_s, self._away_s)
        unheard = (
            peer
            for peer, tally in book.tallies.items()
            if not now_s - (lost_s if self.is_lost(peer) else self._away_s)
            <= heard_s.get(peer, tally.newest_s)
            <= latest_s
        )
        deaf = (peer for peer, link in outbox.links.items() if link.snubs > STALLED_SNUBS and link.repairs.size)
        return frozenset(chain(unheard, (peer for peer in deaf if peer in book.tallies)))

    def _rank(self, keeper: int, peer: int, book: Log) -> tuple[float, bool, bool, int]:
        """Two ends that have drifted apart choose the same keeper if they can, which then mends either of them."""
        lot = zlib.crc32((keeper + self._own + peer).to_bytes(ADDRESS_BYTES + 1))
        return self._senders.fill_of(keeper), not self.hears(keeper, peer), keeper not in book.tallies, lot
