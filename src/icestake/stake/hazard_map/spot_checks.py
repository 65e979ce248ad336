"""Finds, by ranging, the ground where a stake may stand without a word for that place.

A stake that is new, or has lost its place, may be anywhere in earshot until a fresh range says how far off it is. One
that is moved while it runs knows nothing of that, and only its links show it.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from icestake.stake.hazard_map.grid import RANGE_CELLS, Disc, Grid
from icestake.stake.hazard_map.vicinity import NO_PLACE, PAD_M, Known, Vicinity, offset
from icestake.stake.integrity.gaps.records import TAG
from icestake.stake.integrity.gaps.tears import FEWEST_TORN
from icestake.stake.integrity.gaps.unranged import DEADLINE_ROUNDS
from icestake.stake.model import Model
from icestake.stake.radio.link import WILD_SIGMAS, LinkRange, noise_m
from icestake.stake.radio.neighbours import Neighbours, Peer

NEAREST_CELLS = 0.6 * RANGE_CELLS  # any clear ground has a stake so near
RANGING_ROUNDS = 3.5  # by then a new stake has ranged its nearest neighbours, if it can
VAIN_TRIES, VAIN_WAKES = 3, 8  # a stake that has restarted cannot be ranged: after so many failures, or so long a wait
YOUNG_ROUNDS = 12  # a link that is no older may have been made since that stake came
GROWN_SIGMAS, STARTLED_ROUNDS = 4.0, 3  # a result that is so much too long is remembered for so long
BACK_SIGMAS = 1.0  # a link that seemed to have grown has not, if a result is no longer than this
MISFIT_ROUNDS = 6  # one result may be wild, so a second must follow within this time


@dataclass(slots=True)
class _Search:
    came_s: float
    was_m: float  # its range from the place that handhelds know of; 0 if they know of none
    range_m: float = 0.0
    tries: int = 0
    wakes: int = 0  # in which it was to be ranged


class _Misfit(NamedTuple):
    t_s: float
    due_m: float
    off_m: float
    is_repeated: bool


class SpotChecks:
    """In each wake: `to_range` and `take` if a handheld is near, and then `doubted` and `torn`."""

    def __init__(self, neighbours: Neighbours, around: Vicinity, model: Model) -> None:
        self._neighbours, self._vicinity, self._round_s = neighbours, around, model.round_s
        self._cell_m, self._noise_m2 = Grid(model).cell_m, noise_m(model) ** 2
        self._searches: dict[int, _Search] = {}  # this and the next are by tag
        self._misfits: dict[int, _Misfit] = {}
        self._changed: dict[int, _Misfit] = {}  # those that have lately been doubted
        self._failing: list[int] = []
        self._unstored: dict[int, tuple[float, float]] = {}  # by address: when a full log's link grew, and to what
        self._grown_s: dict[int, float] = {}  # when each link last seemed to have, by tag ...
        self._startled_s = -math.inf  # ... and when a neighbour last said so of one of its own

    def __bool__(self) -> bool:
        return bool(self._searches or self._misfits or self._failing)

    def seek(self, now_s: float, tag: int) -> None:
        """That stake has recanted, with no place. Call it before the vicinity hears so."""
        known, peer = self._vicinity.known.get(tag), self._peer(tag)
        was_m = known.vouched_m if known else 0.0
        if peer and peer.readings and peer.readings[0].t_s < now_s - YOUNG_ROUNDS * self._round_s:
            was_m = was_m or peer.slant_m
        if was_m or known is None or tag in self._vicinity.unranged:
            self._searches.setdefault(tag, _Search(now_s, was_m))

    def note_word(self, tag: int, known: Known) -> None:
        """That stake has vouched."""
        known.vouched_m = peer.slant_m if (peer := self._peer(tag)) else 0.0

    def to_range(self) -> list[Peer]:
        for search in self._searches.values():
            search.wakes += 1
        return list(filter(None, map(self._peer, self._searches | self._misfits)))

    def take(
        self, now_s: float, asked: Sequence[Peer], results: Sequence[tuple[Peer, float]], failing: Sequence[Peer]
    ) -> None:
        """Call it before the results have changed the links. A gap may cross those that keep `failing`."""
        self._failing = [peer.address & TAG for peer in failing]
        for peer in asked:
            if search := self._searches.get(peer.address & TAG):
                search.tries += 1
        for peer, range_m in results:
            self._vicinity.unranged.discard(tag := peer.address & TAG)
            if search := self._searches.get(tag):
                search.range_m = range_m
            elif peer.link:
                is_news = self._is_news(now_s, peer, range_m, self._compare(now_s, tag, peer.link, range_m))
                self._grown_s[tag] = now_s if is_news else -math.inf
        for address, peer in self._neighbours.peers.items():  # the far end may have had such a result
            if peer.link and peer.link.disputed and address & TAG not in self._misfits | self._changed:
                newest = peer.readings[-1]
                if newest.a == address and not newest.key and newest.t_s > now_s - MISFIT_ROUNDS * self._round_s:
                    self._compare(now_s, address & TAG, peer.link, newest.range_m)

    def _is_news(self, now_s: float, peer: Peer, range_m: float, sigmas: float) -> bool:
        """Whether the link has just grown. With a full log it never takes its new length, and would do so for good."""
        known = self._unstored.pop(peer.address, None)
        if not peer.is_full or sigmas < BACK_SIGMAS:
            return sigmas > GROWN_SIGMAS
        if sigmas > GROWN_SIGMAS and (not known or range_m > known[1] + GROWN_SIGMAS * math.sqrt(2 * self._noise_m2)):
            known = now_s, range_m
        if known:
            self._unstored[peer.address] = known
        return known is not None and sigmas > GROWN_SIGMAS and now_s < known[0] + DEADLINE_ROUNDS * self._round_s

    def _compare(self, now_s: float, tag: int, link: LinkRange, range_m: float) -> float:
        """Returns by how many deviations it is too long."""
        last = self._misfits.pop(tag, None)
        due_m = last.due_m if last else link.at(now_s)
        sigma_m = math.sqrt(self._noise_m2 + link.variance_m2(now_s))
        if abs(range_m - due_m) > WILD_SIGMAS * sigma_m:
            self._misfits[tag] = _Misfit(now_s, due_m, range_m - due_m, last is not None)
        return (range_m - due_m) / sigma_m

    def is_startled(self, now_s: float) -> bool:
        """Whether a link has just seemed to grow. One result may be wild, so that alone closes nothing."""
        since_s = now_s - STARTLED_ROUNDS * self._round_s
        self._grown_s = {tag: t_s for tag, t_s in self._grown_s.items() if t_s > since_s}
        return bool(self._grown_s)

    def hear_startled(self, arrived_s: float) -> None:
        self._startled_s = arrived_s

    def fears_gap(self, now_s: float) -> bool:
        """Whether two links have, of which one may be a neighbour's. A gap's links are ranged by many stakes."""
        is_seconded = self._startled_s > now_s - STARTLED_ROUNDS * self._round_s
        return self.is_startled(now_s) and len(self._grown_s) + is_seconded > 1

    def doubted(self, now_s: float, own: complex | None) -> list[Disc]:
        """Each is given once."""
        since_s = now_s - MISFIT_ROUNDS * self._round_s
        self._misfits = {tag: each for tag, each in self._misfits.items() if each.t_s > since_s}
        failing, self._failing = self._failing, []
        if own is None:
            self._searches, self._misfits = {}, {}
            return []
        found = {tag: self._whereabouts(now_s, own, tag, search) for tag, search in self._searches.items()}
        self._searches = {tag: search for tag, search in self._searches.items() if found[tag] is None}
        links = [self._link(tag, own) for tag in failing]
        return [disc for discs in found.values() for disc in discs or ()] + self._changed_links(own) + links

    def torn(self, now_s: float, own: complex | None) -> list[Disc]:
        """Links that have grown together, while none shrank. The stake may give up its place before it is sure."""
        since_s = now_s - MISFIT_ROUNDS * self._round_s
        self._changed = changed = {tag: each for tag, each in self._changed.items() if each.t_s > since_s}
        if own is None or len(changed) < FEWEST_TORN or any(each.off_m < 0 for each in changed.values()):
            return []
        return [self._link(tag, own) for tag in changed]

    def _link(self, tag: int, own: complex) -> Disc:
        half = self._offset(tag, own) / 2
        return own + half, abs(half)

    def _whereabouts(self, now_s: float, own: complex, tag: int, search: _Search) -> list[Disc] | None:
        """None while that is open. Its old place is barred anyway, and nearer stakes answer for ground further off."""
        known, peer = self._vicinity.known.get(tag), self._peer(tag)
        if known and known.doubt != NO_PLACE and known.place is not None and known.radius <= NEAREST_CELLS:
            strayed = math.inf if known.vouched_at is None else abs(offset(known.place, known.vouched_at))
            is_elsewhere = known.radius + PAD_M / self._cell_m < strayed < math.inf or not search.was_m
            return [(own + offset(known.place, own), known.radius)] * is_elsewhere
        if peer and peer.readings and not search.was_m:
            search.range_m = peer.readings[-1].range_m
        if cells := search.range_m / self._cell_m:
            self._vicinity.unranged.discard(tag)
            has_stayed = search.was_m and abs(search.range_m - search.was_m) < PAD_M / 2
            return [] if has_stayed or cells > NEAREST_CELLS else [(own, cells)]
        is_overdue = not search.was_m and now_s >= search.came_s + RANGING_ROUNDS * self._round_s
        if is_overdue or search.tries >= VAIN_TRIES or search.wakes >= VAIN_WAKES:
            self._vicinity.unranged.add(tag)
            return [(own, NEAREST_CELLS)]
        return None

    def _changed_links(self, own: complex) -> list[Disc]:
        """If one link has changed, its far end has moved, and if more have, this one. A gap may cross any of them."""
        misfits, discs = self._misfits, []
        if sum(1 + each.is_repeated for each in misfits.values()) < 2:
            return []
        self._misfits, self._changed = {}, self._changed | misfits
        for tag, misfit in misfits.items():
            apart = self._offset(tag, own)
            radius = min((abs(misfit.off_m) + PAD_M) / self._cell_m, NEAREST_CELLS)
            discs += [(own + apart * (len(misfits) == 1), radius), (own + apart / 2, 0.0)]
        return discs

    def _offset(self, tag: int, own: complex) -> complex:
        known = self._vicinity.known.get(tag)
        return offset(known.place, own) if known and known.place is not None else 0j

    def _peer(self, tag: int) -> Peer | None:
        return next((peer for address, peer in self._neighbours.peers.items() if address & TAG == tag), None)
