"""A group that is carried out of everyone's earshot keeps all its own links, so no range shows the move.

It sees just what a partition without GPS sees: some peers fall silent, and no news of the anchors comes. So its regions
must hold both accounts. Only its rim has lost peers, so the rim's word is flooded through the stakes that have no news.
They publish the survey's circle, keep their beliefs, and open again with the first news.

In an outage of all GPS, the stakes that stay hear just what the carried ones do, however many each side has. So one
lost link then closes both sides.
"""

import math
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import CHECKED, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from icestake.stake.schedule.stride import Stride

SILENT, TOGETHER, NO_NEWS = 0.3, 0.4, 0.5  # of the time that makes a peer absent. The last is two stamps of an anchor
BEAT = 0.25  # of the same: between heartbeats
REPEAT_BYTES = 150  # of the budget, for each repeat of the news under heavy loss: a round's worth by default
RANGED_SHARE = 0.75  # of the links that are left. A group's own work well, where heavy loss spoils all alike
LONE_TRIES = 3  # failed rangings of a silent peer, before it counts as lost: it may only be short of bytes
RIM_TRIES, RIM_LINKS, RIM_SHARE = 2, 2, 0.25  # the same where so many links, and such a share, are silent together
CUT_OFF = 0x80  # a link was lost somewhere, with no news since
SEVERED = 0x40  # beside that: news had crossed the link for a while, so the wait is SILENT and not NO_NEWS
TOPIC = Topic(wire.ADRIFT, life_rounds=math.inf, sendings=3)


class Loss(NamedTuple):
    """By anyone's account since the last news of an anchor."""

    version: int  # CUT_OFF, or the graver word with SEVERED too
    key: None = None
    hops: int = 0

    def pack(self) -> bytes:
        return bytes((self.version,))


class IsolationMonitor:
    def __init__(self, neighbours: Neighbours, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._neighbours, self._beacons = neighbours, beacons
        self._stride, self._repeat_s = Stride(model.round_s), -math.inf
        self._repeat_gap_s = 3600 * REPEAT_BYTES / max(model.sheet.radio.budget_bytes_per_hour, 1) - model.round_s / 2
        self._heard_s = self._news_s = -math.inf  # of any peer, and of an anchor
        self._company_s = math.inf  # since when it has heard peers. Silence or a pause is no sign of a move
        self._is_adrift = False
        self._is_seconded = False  # a peer has waited in full. This stake may only have had the last news late
        self._flood: Flood[Loss] = Flood(TOPIC, outbox, self._is_in_scope)
        self.wants_ranges = False  # a peer has fallen silent, and only ranging all links can show why

    def hear(self, _: Peer, body: bytes) -> None:
        if body and body[0] & CUT_OFF:
            self._is_seconded = not self._neighbours.rangeability.is_lossy
            self._flood.take(Loss(body[0] & (CUT_OFF | SEVERED)))

    def may_be_adrift(self, now_s: float) -> bool:
        """Call it in every full wake, before the stake speaks."""
        neighbours, news_s = self._neighbours, self._beacons.news_s
        self._stride.note(neighbours.round, now_s)  # stakes that skip wakes speak and hear that much less
        heard_s, absent_s = neighbours.heard_s, neighbours.absent_s * self._stride.rounds
        if heard_s > self._heard_s + NO_NEWS * absent_s:
            self._company_s = heard_s
        if news_s > self._news_s:
            self._flood.forget(None)
            self._is_seconded = False
        self._heard_s, self._news_s, self.wants_ranges = heard_s, news_s, False
        if now_s - news_s < NO_NEWS * absent_s:
            self._repeat_news(now_s)
        if not self._flood and now_s - news_s >= SILENT * absent_s:
            self._review_links(now_s, absent_s)
        usual = TOGETHER if self._is_seconded else NO_NEWS
        waits = (SILENT if loss.version & SEVERED else usual for loss in self._flood)
        self._is_adrift = any(now_s - news_s >= wait * absent_s for wait in waits)
        self._flood.review()
        return self._is_adrift

    def _is_in_scope(self, _: Loss) -> bool:
        return self._is_adrift

    def _repeat_news(self, now_s: float) -> None:
        """Under heavy loss links always seem lost, so a district that the news did not reach would close."""
        if self._neighbours.rangeability.is_lossy and not self._neighbours.crowded and now_s >= self._repeat_s:
            self._beacons.repeat_newest()
            self._repeat_s = now_s + self._repeat_gap_s

    def _review_links(self, now_s: float, absent_s: float) -> None:
        is_severed = any(each.is_severed for each in self._neighbours.peers.values())
        if is_severed or now_s - self._news_s >= TOGETHER * absent_s:
            lost, kept = self._parted(absent_s)
            is_rim = len(lost) >= max(RIM_LINKS, RIM_SHARE * len(lost + kept))
            tried = [peer for peer in lost if peer.tries >= (RIM_TRIES if is_rim else LONE_TRIES)]
            if len(tried) >= (RIM_LINKS if is_rim else 1) and self._are_ranged(kept, lost):
                self._flood.take(Loss(CUT_OFF | SEVERED * is_severed))
            self.wants_ranges = bool(lost) and not self._flood

    def _parted(self, absent_s: float) -> tuple[list[Peer], list[Peer]]:
        """The peers whose frames and ranges ended, or whose links were severed, with the news or since; and the others.

        A stake that has heard nobody since can tell nothing: its own radio may be silent.
        """
        neighbours, since_s = self._neighbours, self._news_s - TOGETHER * absent_s
        if neighbours.heard_s < max(self._company_s + NO_NEWS * absent_s, self._news_s + SILENT * absent_s):
            return [], []
        peers = [peer for peer in neighbours.peers.values() if peer.link and peer.heard_s > since_s]
        last_s = neighbours.heard_s - SILENT * absent_s
        lost = [peer for peer in peers if max(peer.heard_s, neighbours.table.item(peer.slot, CHECKED)) < last_s]
        lost += [peer for peer in peers if peer.severed_s > since_s and peer not in lost]
        return lost, [peer for peer in peers if peer not in lost]

    def _are_ranged(self, kept: list[Peer], lost: list[Peer]) -> bool:
        """Whether the links that are left have worked since. If not, loss could explain the silence.

        A silence may have begun as late as the heartbeat that did not come.
        """
        checked_s, beat_s = self._neighbours.table[:, CHECKED].tolist(), BEAT * self._neighbours.absent_s
        cut_s = max(checked_s[peer.slot] if peer.is_severed else peer.heard_s + beat_s for peer in lost)
        ranged = sum(checked_s[peer.slot] > cut_s for peer in kept)
        return ranged >= max(RANGED_SHARE * len(kept), 1)
