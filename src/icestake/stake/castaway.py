"""A group that is carried out of everyone's earshot keeps all its own links, so no range shows the move.

It sees just what a partition without GPS sees: some peers fall silent together, and news of the anchors ends with
them. So its regions must hold both accounts. The belief is kept, and is published again with the first news.
"""

import math

from icestake.stake.radio.neighbours import Neighbours

NEWS_ROUNDS = 20  # two stamps of every anchor
SILENT, TOGETHER, DEAF = 0.3, 0.4, 0.5  # of the time that makes a peer absent
LEAST_LOST, LOST_SHARE = 2, 0.25  # of its links: outages take fewer


class Castaway:
    def __init__(self, neighbours: Neighbours, round_s: float) -> None:
        self._neighbours, self._news_s = neighbours, NEWS_ROUNDS * round_s
        self._heard_s = -math.inf
        self._company_s = math.inf  # since when it has heard peers. Silence or a pause is no sign of a move

    def may_be_adrift(self, now_s: float, news_s: float) -> bool:
        """`news_s` is when it last heard from any anchor. Call it in every full wake."""
        neighbours = self._neighbours
        heard_s, absent_s = neighbours.heard_s, neighbours.absent_s
        if heard_s > self._heard_s + DEAF * absent_s:
            self._company_s = heard_s
        self._heard_s = heard_s
        if now_s < news_s + self._news_s or heard_s < self._company_s + self._news_s:
            return False
        span_s = TOGETHER * absent_s
        last_s = [peer.heard_s for peer in neighbours.peers.values() if peer.link and peer.heard_s > news_s - span_s]
        lost = sum(t_s < min(heard_s - SILENT * absent_s, news_s + span_s) for t_s in last_s)
        return lost >= max(LEAST_LOST, LOST_SHARE * len(last_s))
