"""A group that is carried out of everyone's earshot keeps all its own links, so no range shows the move.

It sees just what a partition without GPS sees: some peers fall silent together, and news of the anchors ends with
them. So its regions must hold both accounts. The belief is kept, and is published again with the first news.
"""

import math

from icestake.stake.radio.neighbours import CHECKED, Neighbours
from icestake.stake.schedule.stride import Stride

SILENT, TOGETHER, NO_NEWS = 0.3, 0.4, 0.5  # of the time that makes a peer absent. The last is two stamps of an anchor
LEAST_LOST, LOST_SHARE = 2, 0.25  # of its links: outages take fewer
RANGED_SHARE = 0.75  # of the links that are left. A group's own work well, where heavy loss spoils all alike


class Castaway:
    def __init__(self, neighbours: Neighbours, round_s: float) -> None:
        self._neighbours, self._stride = neighbours, Stride(round_s)
        self._heard_s = -math.inf
        self._company_s = math.inf  # since when it has heard peers. Silence or a pause is no sign of a move

    def may_be_adrift(self, now_s: float, news_s: float) -> bool:
        """`news_s` is when it last heard from any anchor. Call it in every full wake."""
        neighbours = self._neighbours
        self._stride.note(neighbours.round, now_s)  # stakes that skip wakes speak and hear that much less
        heard_s, absent_s = neighbours.heard_s, neighbours.absent_s * self._stride.rounds
        if heard_s > self._heard_s + NO_NEWS * absent_s:
            self._company_s = heard_s
        self._heard_s = heard_s
        if min(now_s - news_s, heard_s - self._company_s) < NO_NEWS * absent_s:
            return False
        span_s = TOGETHER * absent_s
        peers = [peer for peer in neighbours.peers.values() if peer.link and peer.heard_s > news_s - span_s]
        lost = {peer for peer in peers if peer.heard_s < min(heard_s - SILENT * absent_s, news_s + span_s)}
        if len(lost) < max(LEAST_LOST, LOST_SHARE * len(peers)):
            return False
        cut_s = max(peer.heard_s for peer in lost)
        ranged = [neighbours.table.item(peer.slot, CHECKED) > cut_s for peer in peers if peer not in lost]
        return sum(ranged) >= max(RANGED_SHARE * len(ranged), 1)
