"""What a stake makes of its peers' word that they were moved, and that it may have gone with them.

Inside a group that was moved whole no link breaks, so a warning must do in place of evidence. But if each one made
two rings of peers begin again, one mistaken stake would restart a whole crowd. A stake with many links is seldom alone
at a rim, since its neighbours stand at that rim too. So its warning closes their ground, and waits to be seconded.
"""

from collections.abc import Container
from typing import NamedTuple

from icestake.stake.radio.neighbours import FLAGS, LINKS, Neighbours, Peer

WARNING_HOPS = 2  # each reaches deeper into a group, and restarts another ring of stakes outside it
MANY_LINKS = 10
CHECKING_ROUNDS = 14  # until a peer that was carried out of earshot has been missed
PLACING_ROUNDS = 24  # a stake among sound peers has its place back by then


class _Warning(NamedTuple):
    hops: int
    round: int
    may_wait: bool
    is_followed: bool  # this stake knows where its author stood


class Warnings:
    def __init__(self, neighbours: Neighbours) -> None:
        self._neighbours = neighbours
        self._open: dict[Peer, _Warning] = {}
        self._stayed: set[Peer] = set()  # of their authors

    def __bool__(self) -> bool:
        return bool(self._open)

    def clear(self) -> None:
        self._open, self._stayed = {}, set()

    def hear(self, peer: Peer, hops: int, is_followed: bool) -> bool:
        """Returns whether it is news."""
        if is_news := peer not in self._open:
            may_wait = hops >= WARNING_HOPS and self._neighbours.table.item(peer.slot, FLAGS) // LINKS >= MANY_LINKS
            self._open[peer] = _Warning(min(hops, WARNING_HOPS), self._neighbours.round, may_wait, is_followed)
            self._stayed.discard(peer)
        return is_news

    def note_unmoved(self, peer: Peer) -> None:
        """A peer's new life is placed where the old one was."""
        if peer in self._open:
            self._stayed.add(peer)

    def stand(self, broken: Container[Peer]) -> bool:
        """A peer across a broken link speaks of a move that this stake had no part in."""
        return any(peer not in broken for peer in self._open)

    def hops_to_pass(self, broken: Container[Peer], is_at_rim: bool) -> int | None:
        """None unless the stake must begin again. Hops fall, or it would never end."""
        now = self._neighbours.round
        for peer in [peer for peer in self._stayed if now >= self._open[peer].round + CHECKING_ROUNDS]:
            self._stayed.remove(peer)
            del self._open[peer]
        standing = [each for peer, each in self._open.items() if peer not in broken]
        if not standing:
            return None
        gravest = max(standing)
        if is_at_rim or len(self._open) > 1 or not gravest.may_wait:
            return gravest.hops - 1
        return (gravest.hops - 1) * gravest.is_followed if now >= gravest.round + PLACING_ROUNDS else None
