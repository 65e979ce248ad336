"""A group that is carried out of everyone's earshot keeps all its own links, so no range shows the move.

It sees just what a partition without GPS sees: some peers fall silent together, and news of the anchors ends with
them. So its regions must hold both accounts. Only its rim has lost peers, so the rim's word is flooded inwards. The
belief is kept, and is published again with the first news.

Word of the anchors is their news, or the calls of a quorum. Without it one lost link is enough. A rim of many links
does not wait for calls that may be on their way, and only those of all anchors outweigh it. So a rim that forms in the
middle of an outage, as one anchor's calls end, closes both sides: neither can tell which was carried off.
"""

import math

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.integrity.roll_call import RollCall
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import CHECKED, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from icestake.stake.schedule.stride import Stride

SILENT, TOGETHER, NO_NEWS = 0.3, 0.4, 0.5  # of the time that makes a peer absent. The last is two stamps of an anchor
LEAST_LOST, LOST_SHARE = 2, 0.25  # of its links: outages take fewer
RANGED_SHARE = 0.75  # of the links that are left. A group's own work well, where heavy loss spoils all alike
LEAST_TRIES = 2  # failed rangings of a silent peer, before it counts as lost: it may only be short of bytes
LONE_TRIES = 3  # the same, if that one link is to close the group
CUT_LINKS = 5  # lost by a stake and its peers together. Fewer can be outages, and one such place would close a survey
CUT_OFF = 0x80  # beside that count: a link was lost somewhere, as word of the anchors ended
SEVERED = 0x40  # beside that: word had crossed the link for a while, so the wait is SILENT and not NO_NEWS


class IsolationMonitor:
    """Its record counts the links that the stake has lost at the rim, or is CUT_LINKS once it knows of so many."""

    def __init__(self, neighbours: Neighbours, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._neighbours, self._outbox, self._stride = neighbours, outbox, Stride(model.round_s)
        self._beacons, self.roll_call = beacons, RollCall(beacons, model, neighbours.absent_s)
        self._heard_s = self._news_s = self._word_s = -math.inf  # of any peer; of an anchor; that, or of a quorum
        self._round_s = model.round_s
        self._company_s = math.inf  # since when it has heard peers. Silence or a pause is no sign of a move
        self._woke = 0, math.inf  # the round and the time of the last full wake
        self._all_s = -math.inf  # since when every anchor has been heard
        self._news_until_s = self._word_until_s = self._all_until_s = -math.inf  # a link that ends by then ends with it
        self._told: dict[Peer, int] = {}  # the peers' counts, since the last news
        self._cut = self._cut_off = 0  # the second has the flags, by anyone's account since the last word
        self._said = bytes(1)
        self.wants_ranges = False  # a peer has fallen silent, and only ranging all links can show why

    @property
    def is_calling(self) -> bool:
        """Whether its record has yet to go out. That must wake the peers, or each hop would take a beat."""
        return any(self._said) and not self._outbox.was_sent(wire.ADRIFT, None)

    def hear(self, peer: Peer, body: bytes) -> None:
        if body:
            self._told[peer] = body[0] & ~(CUT_OFF | SEVERED)
            self._cut_off |= body[0] & (CUT_OFF | SEVERED)
            self.roll_call.hear(self._neighbours.heard_s, body[1:])

    def may_be_adrift(self, now_s: float) -> bool:
        """Call it in every full wake, before the stake speaks."""
        neighbours, news_s = self._neighbours, self._beacons.news_s
        self._stride.note(neighbours.round, now_s)  # stakes that skip wakes speak and hear that much less
        heard_s, absent_s = neighbours.heard_s, neighbours.absent_s * self._stride.rounds
        if heard_s > self._heard_s + NO_NEWS * absent_s:
            self._company_s = heard_s
        self.roll_call.update(now_s)
        word_s = max(news_s, self.roll_call.heard_s)
        self._skip_time_away(now_s, absent_s)
        if news_s > self._news_s:
            self._told, self._cut, self._news_until_s = {}, 0, news_s + TOGETHER * absent_s
        if word_s > self._word_s:
            self._cut_off, self._word_until_s = 0, word_s + TOGETHER * absent_s
        if (all_s := self.roll_call.all_heard_s) > self._all_s:
            self._all_until_s = all_s + TOGETHER * absent_s
        self._heard_s, self._news_s, self._word_s, self._all_s = heard_s, news_s, word_s, all_s
        is_at_rim = now_s - news_s >= NO_NEWS * absent_s and self._review_rim(now_s, absent_s)
        is_cut_off = self._review_cut_off(now_s - word_s - self.roll_call.delay_s, absent_s)
        self._say(bytes((self._cut | self._cut_off * is_cut_off,)) + self.roll_call.record())
        return is_at_rim or is_cut_off or self._cut == CUT_LINKS

    def _skip_time_away(self, now_s: float, absent_s: float) -> None:
        """News that ended with a pause or a silence, and a link that ends just after it, have ended together."""
        neighbours, (woke_round, woke_s) = self._neighbours, self._woke
        paused_s = now_s - woke_s - (neighbours.round - woke_round + 1) * self._round_s
        unheard_s = neighbours.heard_s - self._heard_s
        away_s = unheard_s if unheard_s > SILENT * absent_s else max(paused_s, 0.0)
        self._news_until_s, self._word_until_s, self._all_until_s = (
            min(until_s + away_s, now_s + TOGETHER * absent_s) if self._heard_s < until_s else until_s
            for until_s in (self._news_until_s, self._word_until_s, self._all_until_s)
        )
        self._woke = neighbours.round, now_s

    def _review_rim(self, now_s: float, absent_s: float) -> bool:
        """Counts the links that were lost as the news, or an anchor's calls, ended. Returns whether it has any."""
        lost, misses_one = self._rim(self._news_s, self._news_until_s, absent_s), self.roll_call.misses_one(now_s)
        if misses_one and self._all_s > self._news_s:
            lost = max(lost, self._rim(self._all_s, self._all_until_s, absent_s))
        if misses_one or not self.roll_call.has_quorum:
            cut = max(self._cut, lost)
            self._cut = CUT_LINKS if cut + sum(self._told.values()) >= CUT_LINKS else cut
        return bool(lost)

    def _rim(self, since_s: float, until_s: float, absent_s: float) -> int:
        """How many links the stake lost at about that time, if they are too many for outages."""
        lost, kept = self._parted(since_s, until_s, absent_s)
        if len(lost) < max(LEAST_LOST, LOST_SHARE * len(lost + kept)) or not self._are_ranged(kept, lost):
            return 0
        return sum(peer.tries >= LEAST_TRIES for peer in lost)

    def _review_cut_off(self, wordless_s: float, absent_s: float) -> bool:
        """Whether there is no word of the anchors, and some link was lost as that began."""
        self.wants_ranges = False
        is_severed = wordless_s >= SILENT * absent_s and any(
            each.is_severed for each in self._neighbours.peers.values()
        )
        if not self._cut_off and (is_severed or wordless_s >= TOGETHER * absent_s):
            lost, kept = self._parted(self._word_s, self._word_until_s, absent_s)
            if any(peer.tries >= LONE_TRIES for peer in lost) and self._are_ranged(kept, lost):
                self._cut_off = CUT_OFF | SEVERED * is_severed
            self.wants_ranges = bool(lost) and not self._cut_off
        return bool(self._cut_off) and wordless_s >= (SILENT if self._cut_off & SEVERED else NO_NEWS) * absent_s

    def _parted(self, since_s: float, until_s: float, absent_s: float) -> tuple[list[Peer], list[Peer]]:
        """The peers whose frames and ranges ended, or whose links were severed, at about that time; and the others.

        A stake that has heard nobody since can tell nothing: its own radio may be silent.
        """
        neighbours, span_s = self._neighbours, TOGETHER * absent_s
        if neighbours.heard_s < max(self._company_s + NO_NEWS * absent_s, since_s + SILENT * absent_s):
            return [], []
        peers = [peer for peer in neighbours.peers.values() if peer.link and peer.heard_s > since_s - span_s]
        last_s = min(neighbours.heard_s - SILENT * absent_s, until_s)
        lost = [peer for peer in peers if max(peer.heard_s, neighbours.table.item(peer.slot, CHECKED)) < last_s]
        lost += [peer for peer in peers if peer.severed_s > since_s - span_s and peer not in lost]
        return lost, [peer for peer in peers if peer not in lost]

    def _are_ranged(self, kept: list[Peer], lost: list[Peer]) -> bool:
        """Whether the links that are left have worked since. If not, loss could explain the silence."""
        checked_s = self._neighbours.table[:, CHECKED].tolist()
        cut_s = max(checked_s[peer.slot] if peer.is_severed else peer.heard_s for peer in lost)
        ranged = sum(checked_s[peer.slot] > cut_s for peer in kept)
        return ranged >= max(RANGED_SHARE * len(kept), 1)

    def _say(self, record: bytes) -> None:
        if record != self._said:
            eager = 3 if record[0] != self._said[0] else 1 + self._neighbours.sparse  # many peers pass a call on
            self._said = record
            if any(record):
                self._outbox.post(wire.ADRIFT, None, record, eager)
            else:
                self._outbox.withdraw(wire.ADRIFT, None)
