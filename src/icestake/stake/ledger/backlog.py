"""How much a stake owes its neighbours against what it could give back, and what it tells them about that."""

import math
import random
from collections.abc import Collection

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import (
    BULK_ROUNDS,
    COUNTING_ROUNDS,
    FIRST_HOUR_S,
    FIRST_HOUR_SHARE,
    LAST_QUARTER_S,
    LAST_QUARTER_SHARE,
    LEARNING_ROUNDS,
    REFILL_ROUNDS,
    WORST_LOSS,
    Means,
)
from icestake.stake.ledger.delivery import Delivery
from icestake.stake.ledger.log import LOG_BYTES, Log, refill_bytes
from icestake.stake.ledger.pending import STALLED_SNUBS, STALLED_TRIES, Outbox
from icestake.stake.ledger.senders import Senders

CROWD = 20  # with fewer links, a stake's neighbours fill up as it does; with fewer in earshot, the air has room
CROWD_SHARE = 0.65  # of a hub's limit, for its crowd's first readings; the rest is for changes
HUSH_ROUNDS = 5  # where a crowd's frames collide, new readings wait so long after word of a refill, or twice as long
EASED_ROUNDS = 15  # from the last restart in a crowd, by which nearly all its refills are over
PRESSED_ROUNDS = 25  # repairs that would end later than this take all the bytes. Until then, beliefs go first
STRETCHED_ROUNDS = 10  # the same for a hub or a scarce radio, whose last links take long
JAMMED_ROUNDS = 12, 44  # in a crowd whose frames collide, any repair of this age does, and hushes the crowd
SLOW_JAMMED_ROUNDS = 0, REFILL_ROUNDS  # on a slow channel, where little else gets through
SAVING_ROUNDS = 6  # the same for a queue of submissions
SPREAD_ROUNDS = 2  # ... and for one that several peers wait for, which goes in full frames
JAMMED_BYTES = 25  # ... and so do any more than this that are younger
REFILLER_ROUNDS = 8  # a stake that was refilling counts as such for this long after it was heard
QUEUE_TURN, GIVER_TURN, TAKER_TURN = 2, 4, 6  # on a slow channel a stake speaks in one of so many rounds
SINGLE_BYTES = 3.7  # of one result in a log
FILLING = "holds three quarters of the uncollected readings that it can protect, and now takes fewer: collect them"
FULL = "holds all the uncollected readings that it can protect, and takes no more until they are collected"
TOO_SCARCE = "has too few bytes in a round to protect any reading, and takes none: lengthen the rounds"
TOO_CROWDED = (
    "shares a slow channel with too many stakes to protect any reading, and takes none: "
    "lengthen the rounds, raise the bandwidth, or thin the stakes"
)


def obstacle_of(means: Means, own_address: int, heard: Collection[int], round_s: float) -> str:
    """Why a stake among these can take no reading at all, if so."""
    if not means.gets_through(len(heard), round_s):
        return TOO_CROWDED
    most_bytes = means.bulk_rounds * means.delivered_bytes
    if means.is_slow:
        most_bytes = means.limit_bytes(own_address, heard, round_s)
    return TOO_SCARCE if most_bytes < LOG_BYTES + SINGLE_BYTES else ""


class Load:
    """Everything here is as of the last `review`."""

    def __init__(self, own_address: int, means: Means, senders: Senders, round_s: float, now_s: float) -> None:
        self.delivery = Delivery(means.loss)
        self.fill = 0.0  # the debt as a share of the limit
        self.rises_s = math.inf  # when the limit next does
        self.pressed = False  # refills need all the stake's bytes
        self.behind = False  # they do, or one has taken long: new readings go one at a time
        self.queued = False  # submissions for several peers do
        self.saving = False  # either does, or late submissions do, or a crowd is hushed
        self.hushed = False  # a crowd's refills need the air
        self.is_eased = False  # only their last tries are left, so the backbone speaks, and listeners check their links
        self.late = False  # in such a crowd, a refill needs a try in every round
        self.needs_air = False  # the map must wait
        self.is_hub = False  # it needs a backbone stake's share of that air
        self.is_backbone = self.is_listener = False  # of a crowd whose frames collide; the stake keeps these current
        self.refillers = 0  # on a slow channel: the stakes in earshot that are pressed, if this one is
        self.keeps_quiet = False  # it can take no readings, and leaves the air to those that stakes took before
        self.uncollected_s = 0.0  # the age of its oldest uncollected reading
        self.notice = b""
        self.is_counting = means.is_cramped  # its limit is not known yet
        self._counted_s = now_s + COUNTING_ROUNDS * round_s
        self._own, self._means, self._senders, self._round_s = own_address, means, senders, round_s
        self._hush_s = HUSH_ROUNDS * (1 + own_address % 16 / 16) * round_s  # or all the full buckets would go at once
        self._booted_s, self._began_empty, self._turn_rounds = -math.inf, False, QUEUE_TURN
        self._links = 0  # that have a log
        self._warned = self._own_bytes = self._hub_bytes = 0.0
        self._take_census()
        self.limit_bytes = self.lasting_limit_bytes = self._own_bytes  # now, and after the first hour
        self.rated_limit_bytes = self._own_bytes  # the lasting one, on links as good as the data sheet

    def note_boot(self, now_s: float, empty: bool) -> None:
        self._booted_s, self._began_empty = now_s, empty

    def review(self, book: Log, outbox: Outbox, now_s: float) -> list[str]:
        """Returns any notes for the log."""
        if len(self._senders.lives) != self.census:
            self._take_census()
        self._links, self.uncollected_s = len(book.tallies), max(now_s - book.oldest_s, 0.0)
        has_many = len(book.tallies) > CROWD or self.is_backbone
        self.rated_limit_bytes = self._hub_bytes if has_many else self._own_bytes
        self.lasting_limit_bytes = self.rated_limit_bytes * self._delivered_share(book)
        share, self.rises_s = 1.0, math.inf
        if now_s < FIRST_HOUR_S:
            share, self.rises_s = FIRST_HOUR_SHARE, FIRST_HOUR_S
            if len(book.tallies) > CROWD:  # only a hub fills so soon
                share, self.rises_s = (
                    (share, LAST_QUARTER_S) if now_s < LAST_QUARTER_S else (LAST_QUARTER_SHARE, FIRST_HOUR_S)
                )
        self.is_counting &= now_s < self._counted_s
        if self.is_counting:
            self.rises_s = min(self.rises_s, self._counted_s)
        self.keeps_quiet = self.obstacle == TOO_CROWDED and not self.is_counting
        self.limit_bytes = self.lasting_limit_bytes * share
        self.fill = max(book.debt_bytes / max(self.limit_bytes, 1.0), bool(self.obstacle))
        is_stretched = self.jammed or len(book.tallies) > CROWD or self._means.last_tries_rounds > STRETCHED_ROUNDS / 2
        self.pressed = bool(outbox.links) and self._is_pressed(outbox, now_s, is_stretched)
        waits = (link.is_behind(now_s, self._round_s) for link in outbox.links.values())
        self.behind = self.pressed or (not self._means.shared_bps and any(waits))
        queue_rounds = outbox.submission_rounds(now_s)
        self.queued = queue_rounds > SPREAD_ROUNDS and outbox.is_spread
        self.saving = self.pressed or self.queued or queue_rounds > SAVING_ROUNDS
        hushed = self.jammed and (self.pressed or now_s < self._senders.refilling_s + self._hush_s)
        since_s = now_s - max(self._senders.newest_boot_s, self._booted_s)
        is_late = EASED_ROUNDS * self._round_s < since_s < math.inf  # one that saw no restart cannot tell
        self.is_eased = hushed and self._means.is_brisk and not self.pressed and is_late
        hushed &= self.is_listener or not self.is_eased
        if hushed != self.hushed:
            self.hushed = hushed
            outbox.hush(hushed)
        self.late = self.jammed and any(link.is_late(now_s, self._round_s) for link in outbox.links.values())
        self.saving |= self.late or hushed
        self.is_hub = self.late or (hushed and has_many) or (self.pressed and self._takes_turns)
        if self._takes_turns:
            is_refill = (self.late or hushed) and not self.has_air_for_all
            self._turn_rounds = (TAKER_TURN if self._is_taker(now_s) else GIVER_TURN) if is_refill else QUEUE_TURN
        self.refillers = 0
        if self.obstacle == TOO_CROWDED and self.has_air_for_all:
            self.refillers = 1 + self._links
        elif self.pressed and self._takes_turns and self.census <= CROWD:  # more would go unheard, and fill the air
            self.refillers = 1 + self._senders.refillers(now_s - REFILLER_ROUNDS * self._round_s)
        self.needs_air = self.saving or self.keeps_quiet or (self.jammed and bool(outbox.links))
        self.notice = wire.pack_notice(self.fill, self.pressed and is_stretched)
        level = 1.0 if self.fill >= 1.0 else wire.FIRST_NOTICED * (self.fill >= wire.FIRST_NOTICED)
        if level > self._warned:
            self._warned = level
            return [self.obstacle or (FULL if level == 1.0 else FILLING)]
        self._warned *= self.fill > wire.FIRST_NOTICED / 2
        return []

    def sits_out(self, now_s: float) -> bool:
        """On a slow channel it speaks in one round of a few, at random. The rest are for stakes that wake with it."""
        turn, place = divmod(int(now_s // self._round_s), self._turn_rounds)
        return self._takes_turns and random.Random(self._own + turn).randrange(self._turn_rounds) != place

    def share(self, readings: int) -> float:
        """The part of the stakes in earshot that a backbone stake could refill, with this many readings each."""
        return CROWD_SHARE * self._hub_bytes / refill_bytes(LOG_BYTES + readings * SINGLE_BYTES) / max(self.census, 1)

    def fill_with(self, peer: int) -> float:
        """Of the fuller end of a link."""
        return max(self.fill, self._senders.fill_of(peer))

    @property
    def link_limit_bytes(self) -> float:
        """Up to which one link takes submissions. One message's worth needs no more tries than one reading does."""
        return max(self.rated_limit_bytes * (1.0 - WORST_LOSS) / (1.0 - self._means.loss), self._means.max_room)

    @property
    def submitted_limit_bytes(self) -> float:
        """The same for the submissions on all links. Their last tries overlap, so the bulk has all but the learning."""
        return self.link_limit_bytes * (REFILL_ROUNDS - LEARNING_ROUNDS) / BULK_ROUNDS

    @property
    def has_air_for_all(self) -> bool:
        """Whether it was for so few stakes, all speaking freely, that it took its readings.

        A crowd that was planted later keeps quiet, so only the stakes that it has logs with count.
        """
        if self.obstacle == TOO_CROWDED:
            return self._links > 0 and self._means.gets_through(self._links, self._round_s)
        return self._means.is_cramped

    @property
    def _takes_turns(self) -> bool:
        """Even two that wake together would jam each other. Among few, one that has nothing yet asks in any round."""
        return self._means.is_slow and self.saving and (self._links > 0 or not self.has_air_for_all)

    def _delivered_share(self, book: Log) -> float:
        """Of the rated limit: the harmonic mean of the links' shares, weighted by what each is owed."""
        if not (self.delivery.is_poor and book.debt_bytes):
            return self.delivery.common_share
        debts = book.debts()
        dearer_bytes = sum(size / self.delivery.share_of(peer) for peer, size in debts.items())
        return sum(debts.values()) / dearer_bytes if dearer_bytes else 1.0

    def _is_taker(self, now_s: float) -> bool:
        """Whether it has restarted, and others are likelier to hold what it lacks than to lack what it holds."""
        if now_s >= self._booted_s + REFILL_ROUNDS * self._round_s:
            return False
        senders = self._senders
        return self._began_empty or (senders.is_much(senders.unbroken(now_s)) and not senders.emptied(now_s))

    def _is_pressed(self, outbox: Outbox, now_s: float, is_stretched: bool) -> bool:
        emptied = self._senders.emptied(now_s) if self.jammed else set()
        are_all_dire = not (self.jammed and self._means.is_brisk) or self._senders.is_much(emptied)
        owed = []
        for link in outbox.links.values():
            # A peer that kept its disk seldom lacks anything. If its link is out, the crowd must not wait for it.
            is_dire = are_all_dire or link.peer in emptied
            is_tried = link.tries >= (self._means.tries if is_dire else STALLED_TRIES + 1)
            if not is_tried and link.snubs <= STALLED_SNUBS and (size := link.repair_bytes):
                owed.append((size, link.doubted_s - link.unknown_s, is_dire))
        if not owed:
            return False
        owed_bytes = sum(size for size, _, _ in owed)
        if self.jammed:
            ages = SLOW_JAMMED_ROUNDS if self._means.is_slow else JAMMED_ROUNDS
            first, last = (now_s - rounds * self._round_s for rounds in ages)
            sizes = (math.inf if is_dire and at_s <= first else size for size, at_s, is_dire in owed if at_s > last)
            return sum(sizes) > JAMMED_BYTES
        spent_rounds = (now_s - min(since_s for _, since_s, _ in owed)) / self._round_s
        ends_after = spent_rounds + owed_bytes / self._means.delivered_bytes + self._means.last_tries_rounds
        return ends_after > (STRETCHED_ROUNDS if is_stretched else PRESSED_ROUNDS)

    def _take_census(self) -> None:
        """Where frames collide, a stake's limit depends on its share of the air. The backbone's is the largest."""
        heard, limit = self._senders.lives, self._means.limit_bytes
        self.census = len(heard)
        if self._means.shared_bps or not self._hub_bytes:
            self._own_bytes, self._hub_bytes = (limit(each, heard, self._round_s) for each in (self._own, 0))
        means = self._means
        self.obstacle = obstacle_of(means, self._own, heard, self._round_s)
        is_crowd = self.census > CROWD or self._hub_bytes < limit(0, (), self._round_s) or means.is_slow
        self.jammed = is_crowd and self._means.shared_bps > 0  # it is in a crowd whose frames collide
