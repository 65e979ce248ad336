"""How many readings a link can have, so that neither end holds more than it could give back after a lost disk."""

import math
import zlib

import numpy as np

from icestake.stake.ledger.backlog import CROWD_SHARE
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.records import FIRST_NOTICED
from icestake.stake.ports import ADDRESS_BYTES, DAY_S
from icestake.stake.radio.backbone import TURN_ROUNDS
from icestake.stake.radio.budget import Supply
from icestake.stake.radio.neighbours import MAX_PEERS, MODES, Neighbours, Peer

LEAST_LINKS, MOST_LINKS = 6, 10  # of a listener; and where frames collide, of one whose links leave its place in doubt
FIRST_TURNS, LAST_TURN = 2, 5  # it asks for no more in its first turns. After the last, it ranges in any round
GROWING = 1.07  # a crowd that seems this much larger than a round ago has not been counted yet
STARTS_IN_ROUND = 6  # so many listeners in earshot begin to range in each round
BACKBONE_ROUNDS = 20  # the longest that a listener waits for it
STARTING_ROUNDS = 60  # of a life, at least, in which only a result that leaves its link's trend is a reading at once
POINT_BYTES = 2.2  # of a normal point in a log
SEASON_S = 120 * DAY_S  # intervals lengthen, up to a day, so that the room that is left would last this long ...
RESERVE_S = 25 * DAY_S  # ... and if daily readings would use it up sooner than this, days are left out
MONTH_S, LEAST_RESERVE_S = 31 * DAY_S, 3 * DAY_S  # until a monthly collection is overdue, it need last only to that


class Ration:
    def __init__(self, neighbours: Neighbours, ledger: Ledger) -> None:
        self._neighbours, self._load, self._senders = neighbours, ledger.load, ledger.senders
        self._can_be_refused = ledger.means.supply is not Supply.AMPLE
        self._counted, self._counted_round, self._growing = 0, -1, False
        self._turn_round = math.inf

    @property
    def _collides(self) -> bool:
        return self._neighbours.backbone.is_declared

    @property
    def wanted_links(self) -> int:
        """Of a listener."""
        neighbours = self._neighbours
        has_begun = neighbours.round >= self._turn_round + FIRST_TURNS * TURN_ROUNDS
        return MOST_LINKS if has_begun and neighbours.is_loosely_held else LEAST_LINKS

    def gap_s(self, peer: Peer) -> float:
        """From one routine reading of a link to the next. Infinite if either end is full."""
        load = self._load
        fill = load.fill_with(peer.address)
        if fill >= 1.0:
            return math.inf
        fill = max(fill, CROWD_SHARE * min(1.0 / load.share(1), 1.0))  # a hub says nothing until it is near full
        wave_share = POINT_BYTES * max(load.census, 1) / ((1.0 - fill) * load.lasting_limit_bytes)
        left_s = MONTH_S - load.uncollected_s
        reserve_s = min(max(left_s, LEAST_RESERVE_S), RESERVE_S) if left_s > 0 else RESERVE_S
        return max(min(wave_share * SEASON_S, DAY_S), wave_share * reserve_s)

    def affords_single(self, peer: Peer) -> bool:
        """Whether a young link may have one more result as a reading of its own.

        Where frames collide, one costs as much as a step of the mesh, and a cold start has too few of those.
        Each link waits a time of its own, or all their readings would come together.
        """
        load, neighbours = self._load, self._neighbours
        if (
            self._collides
            and neighbours.round < STARTING_ROUNDS + (neighbours.address ^ peer.address) % STARTING_ROUNDS
        ):
            return False
        return load.fill_with(peer.address) < FIRST_NOTICED and load.share(min(len(peer.readings), 2) + 1) >= 1.0

    def first_readings(self, new: list[Peer], now_s: float, has_gps: bool) -> list[Peer]:
        """Those of the links without a reading which are worth their place on two disks."""
        neighbours = self._neighbours
        if self._is_too_early():
            return []
        for peer in new if neighbours.backbone.is_listener else ():
            peer.is_full = self._load.fill_with(peer.address) >= 1.0
        new = [peer for peer in new if self.gap_s(peer) < math.inf]
        return self._choose_links(new, now_s) if new and neighbours.listens and not has_gps else new

    def wants_links(self) -> bool:
        """Whether it is worth seeking more stakes that can be ranged."""
        neighbours, load = self._neighbours, self._load
        if self._is_too_early() or load.fill >= 1.0:
            return False
        peers = neighbours.peers.values()
        links = sum(peer.is_proven for peer in peers)
        if self._collides:  # a listener first tries the peers that it has
            links = sum(bool(peer.link) or not (peer.is_beyond or peer.is_full) for peer in peers)
        return not neighbours.listens or links < max(self.wanted_links, MAX_PEERS * load.share(1))

    def _is_too_early(self) -> bool:
        """To know how many links are due, or with whom."""
        neighbours, load = self._neighbours, self._load
        if neighbours.round != self._counted_round:
            self._growing = load.census > GROWING * self._counted
            self._counted, self._counted_round = load.census, neighbours.round
        if self._collides:
            return neighbours.backbone.is_counting or (neighbours.listens and not self._has_turn())
        return neighbours.crowded and self._growing and (load.share(1) < 1.0 or load.jammed)

    def _has_turn(self) -> bool:
        """The backbone needs the air first, and its beliefs show that it has had it. Listeners then go in turn."""
        neighbours = self._neighbours
        is_placed = np.count_nonzero(neighbours.table[:, MODES]) >= LEAST_LINKS
        if is_placed or neighbours.round >= BACKBONE_ROUNDS:
            lot = (neighbours.address >> 8 & 0xFF) / 256
            self._turn_round = min(self._turn_round, neighbours.round + int(lot * self._load.census / STARTS_IN_ROUND))
        since = neighbours.round - self._turn_round
        return since > LAST_TURN * TURN_ROUNDS or (since >= 0 and since % TURN_ROUNDS <= neighbours.skipped)

    def _choose_links(self, new: list[Peer], now_s: float) -> list[Peer]:
        """Each listener ranks the backbone in an order of its own, so that their links spread evenly.

        Unless they can be refused, it takes links beyond its share one at a time, so that a hub can say it is full.
        """
        neighbours, load = self._neighbours, self._load
        present = [peer for peer in neighbours.present(now_s) if peer.link or load.fill_with(peer.address) < 1.0]
        ranks = self._aloofness(present) if self._collides else {peer: float(self._rank(peer)) for peer in present}
        present.sort(key=lambda peer: (peer.link is None and peer.tries > 3, ranks[peer]))
        roomy = [peer for peer in present if self._senders.fill_of(peer.address) < FIRST_NOTICED]
        first = present[: int(MAX_PEERS * min(load.share(1), 1.0))]
        chosen = {peer for peer in present if peer.link or (peer in first and peer in roomy)}
        others = sorted((peer for peer in present if peer not in chosen), key=lambda peer: peer not in roomy)
        most = LEAST_LINKS if self._can_be_refused else int(not any(peer in chosen for peer in new))
        chosen.update(others[: min(max(LEAST_LINKS - len(chosen), 0), most)])
        spare = [peer for peer in others if peer in roomy and peer not in chosen]  # a full hub's own links would age
        chosen.update(spare[: max(self.wanted_links - len(chosen), 0) * self._collides])
        return [peer for peer in new if peer in chosen]

    def _aloofness(self, peers: list[Peer]) -> dict[Peer, float]:
        """How far each is from the middle of those that are heard, which is near the stake. Near ones can be ranged."""
        table, clouds = self._neighbours.table, self._neighbours.clouds
        places = {peer: clouds.item(peer.slot, 0, 0) for peer in peers if table[peer.slot, MODES] == 1}
        middle = sum(places.values()) / max(len(places), 1)
        return {peer: 0.0 if peer.is_proven else abs(places.get(peer, math.inf) - middle) for peer in peers}

    def _rank(self, peer: Peer) -> int:
        return zlib.crc32((self._neighbours.address + peer.address).to_bytes(ADDRESS_BYTES + 1, "little"))
