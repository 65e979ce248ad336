"""A group that is carried out of everyone's earshot keeps all its own links, so no range shows the move.

It sees just what a partition without GPS sees: some peers fall silent together, and news of the anchors ends with
them. So its regions must hold both accounts. Only its rim has lost peers, and the others would take the silence for an
outage of GPS, so the rim's word is flooded inwards. The belief is kept, and is published again with the first news.
"""

import math

from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import CHECKED, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from icestake.stake.schedule.stride import Stride

SILENT, TOGETHER, NO_NEWS = 0.3, 0.4, 0.5  # of the time that makes a peer absent. The last is two stamps of an anchor
LEAST_LOST, LOST_SHARE = 2, 0.25  # of its links: outages take fewer
RANGED_SHARE = 0.75  # of the links that are left. A group's own work well, where heavy loss spoils all alike
LEAST_TRIES = 2  # failed rangings of a silent peer, before others are told of it: one lost heartbeat is common
CUT_LINKS = 5  # lost by a stake and its peers together. Fewer can be outages, and one such place would close a survey


class Castaway:
    """Its record counts the links that the stake has lost at the rim, or is CUT_LINKS once it knows of so many."""

    def __init__(self, neighbours: Neighbours, outbox: Outbox, round_s: float) -> None:
        self._neighbours, self._outbox, self._stride = neighbours, outbox, Stride(round_s)
        self._heard_s = self._news_s = -math.inf
        self._company_s = math.inf  # since when it has heard peers. Silence or a pause is no sign of a move
        self._told: dict[Peer, int] = {}  # the peers' records, since the last news
        self._said = 0

    @property
    def is_calling(self) -> bool:
        """Whether its record has yet to go out. That must wake the peers, or each hop would take a beat."""
        return self._said > 0 and not self._outbox.was_sent(wire.ADRIFT, None)

    def hear(self, peer: Peer, body: bytes) -> None:
        self._told[peer] = max(body[:1], default=0)

    def may_be_adrift(self, now_s: float, news_s: float) -> bool:
        """`news_s` is when it last heard from any anchor. Call it in every full wake, before the stake speaks."""
        neighbours = self._neighbours
        self._stride.note(neighbours.round, now_s)  # stakes that skip wakes speak and hear that much less
        heard_s, absent_s = neighbours.heard_s, neighbours.absent_s * self._stride.rounds
        if heard_s > self._heard_s + NO_NEWS * absent_s:
            self._company_s = heard_s
        if news_s > self._news_s:
            self._told.clear()
            self._say(0)
        self._heard_s, self._news_s = heard_s, news_s
        if now_s - news_s < NO_NEWS * absent_s:
            return False
        lost = self._lost_at_rim(news_s, absent_s) if heard_s - self._company_s >= NO_NEWS * absent_s else set()
        cut = max(self._said, sum(peer.tries >= LEAST_TRIES for peer in lost))
        self._say(CUT_LINKS if cut + sum(self._told.values()) >= CUT_LINKS else cut)
        return bool(lost) or self._said == CUT_LINKS

    def _lost_at_rim(self, news_s: float, absent_s: float) -> set[Peer]:
        """The peers that fell silent as the news ended, or none if outages or loss could explain them."""
        neighbours, span_s = self._neighbours, TOGETHER * absent_s
        peers = [peer for peer in neighbours.peers.values() if peer.link and peer.heard_s > news_s - span_s]
        lost = {peer for peer in peers if peer.heard_s < min(neighbours.heard_s - SILENT * absent_s, news_s + span_s)}
        if len(lost) < max(LEAST_LOST, LOST_SHARE * len(peers)):
            return set()
        cut_s = max(peer.heard_s for peer in lost)
        ranged = [neighbours.table.item(peer.slot, CHECKED) > cut_s for peer in peers if peer not in lost]
        return lost if sum(ranged) >= max(RANGED_SHARE * len(ranged), 1) else set()

    def _say(self, links: int) -> None:
        if links > self._said:
            self._outbox.post(wire.ADRIFT, None, bytes((links,)), eager=3)
        elif links < self._said:
            self._outbox.withdraw(wire.ADRIFT, None)
        self._said = links
