"""Links that a gap has taken out of ranging's reach, while frames still cross it.

No range shows such a move, and no peer falls silent. So the old ranges would go on joining the banks, and give the far
one its old place. A severed link carries no position and no news of anchors, and its peer votes as a silent one.
The data sheet may overstate ranging's reach, so an outage of ranging at the far end severs the link too.
"""

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.core.alarms import Alarms
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.slot import Slot
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import CHECKED, DEAF_SHARE, VAIN_TRIES, WATCHED_LINKS, Neighbours, Peer

_SLOT = Slot("severed links", "<Qd")  # the peer's address, and when its link was severed


class SeveredLinks:
    """They are kept on disk, as their old readings are.

    Where the data sheet says that frames carry further than ranging, a new life begins with all old links severed.
    """

    def __init__(
        self, neighbours: Neighbours, frame: LocalFrame, alarms: Alarms, disk: Disk, model: Model, now_s: float
    ) -> None:
        self._neighbours, self._alarms, self._disk, self._is_listed = neighbours, alarms, disk, frame.is_listed
        self._born_s, self._is_outreached = now_s, model.sheet.link_range_m < model.sheet.radio.range_m
        self._stored_s: dict[int, float] = dict(_SLOT.load(disk))
        self._unmet_s = dict(self._stored_s)
        self._unheard_tries: dict[int, int] = {}  # by address: the rangings that failed while its frames did too

    def review(self) -> None:
        """Call it when a wake's senders have been met, and before their messages are read."""
        neighbours, peers = self._neighbours, self._neighbours.peers
        for address in self._unmet_s.keys() & peers.keys():
            if (link := peers[address].link) and link.t_s <= self._unmet_s[address]:
                neighbours.sever(peers[address], link)
            del self._unmet_s[address]
        for peer in peers.values() if self._is_outreached else ():
            if peer.link and not peer.is_severed and neighbours.table.item(peer.slot, CHECKED) < self._born_s:
                neighbours.sever(peer, peer.link)
        since_s = neighbours.heard_s - DEAF_SHARE * neighbours.absent_s
        failing = [peer for peer in peers.values() if peer.tries >= VAIN_TRIES and peer.link and peer.heard_s > since_s]
        self._note_unheard(since_s)
        if failing and not (odds := neighbours.rangeability).is_doubted:  # then loss is the likelier cause
            least = odds.tries_worth(VAIN_TRIES)
            failing = [peer for peer in failing if peer.is_severed or self._heard_tries(peer) >= least]
        if failing and self._is_given_up(failing):
            for peer in failing:
                if peer.link and peer.heard_s > peer.asked_s and not peer.is_severed:
                    neighbours.sever(peer, peer.link)
        if failing or self._stored_s:
            kept = (each for each in peers.values() if each in failing or each.address in self._stored_s)
            self._store(self._unmet_s | {peer.address: peer.severed_s for peer in kept if peer.is_severed})

    def _note_unheard(self, since_s: float) -> None:
        """A peer that is back from a storm has failed many rangings, and none of them while its frames crossed."""
        tries, peers = self._unheard_tries, self._neighbours.peers
        self._unheard_tries = {
            address: peer.tries if peer.heard_s <= since_s else min(tries.get(address, 0), peer.tries)
            for address, peer in peers.items()
            if peer.tries
        }

    def _heard_tries(self, peer: Peer) -> int:
        return peer.tries - self._unheard_tries.get(peer.address, 0)

    def _is_given_up(self, failing: list[Peer]) -> bool:
        """Whether either end has given up one of these links, and the own radio works or need not reach so far."""
        neighbours = self._neighbours
        is_cut = any((peer.address, "cut") in self._alarms.standing for peer in failing)
        if is_cut and neighbours.rangeability.is_doubted:
            return True
        is_listed = all(self._is_listed(peer.address, neighbours.address) for peer in failing)
        if not is_cut and (neighbours.crowded or is_listed):
            return False
        checked_s = neighbours.table[:, CHECKED].tolist()
        failed_s = max(checked_s[peer.slot] for peer in failing)
        sound = [peer for peer in neighbours.peers.values() if not peer.tries and checked_s[peer.slot] > failed_s]
        return len(sound) >= WATCHED_LINKS

    def _store(self, severed_s: dict[int, float]) -> None:
        if severed_s.keys() != self._stored_s.keys() and _SLOT.store(self._disk, severed_s.items()):
            self._stored_s = severed_s
