"""The stakes around one stake, by their own word or by a neighbour's, and where those that do not vouch may stand."""

import struct
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.integrity.gaps.records import TAG, WORD, gaps_in, tag_in
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import Neighbours

# A word: a stake's tag above its doubt, then its place. The doubt is a radius, in the place's units.
PLACE = struct.Struct("<HH")
VOUCHES, NO_PLACE = 0, 255
UNITS, _WRAP = 16, 1 << 16  # to a cell
PAD_M = 6.0  # round where a stake was last known to stand
MOST_KNOWN = 1024
_FEWEST_SILENT, _SILENT_ROUNDS = 5, 5
_SHEAR = 0.1  # of the speed bound: how fast a silent neighbour may stray from this stake's own motion
_SLANT, _BLOCKED_M = 0.8, 10.0  # a range may be this much longer than the level distance


def word(tag: int, doubt: int, place: complex) -> bytes:
    return (tag << 8 | doubt).to_bytes(4, "little") + pack_place(place)


def has_no_place(body: bytes) -> bool:
    """Whether it begins with such a word."""
    return len(body) >= WORD.size and body[0] == NO_PLACE


def pack_place(place: complex) -> bytes:
    return PLACE.pack(round(place.real * UNITS) % _WRAP, round(place.imag * UNITS) % _WRAP)


def unpack_place(body: bytes) -> complex:
    return complex(*PLACE.unpack_from(body)) / UNITS


def doubt_of(radius: float) -> int:
    """For a radius in cells, rounded up."""
    return min(int(radius * UNITS) + 1, NO_PLACE)


def rank_of(tag: int, day: int) -> int:
    """Relays spend more of their batteries, so the ranks are shuffled every day."""
    return 1 + (tag * (2 * day * 0x9E3779 + 1) & TAG)


@dataclass(slots=True)
class Known:
    edition: int = -9  # in which it was last heard, and gave `doubt`
    doubt: int = NO_PLACE
    place: complex | None = None  # the last that it gave, modulo the wrap, moved along with this stake since
    radius: float = 0.0  # about `place`
    vouched: int = -9  # the last edition for which it gave its word ...
    vouched_at: complex | None = None  # ... and where it stood then
    is_rumoured: bool = False  # to have lost that place
    is_standing: bool = False  # that word has not been taken back
    vouched_m: float = 0.0  # its range when it gave that word, if it had one


class Vicinity:
    def __init__(
        self,
        own_address: int,
        neighbours: Neighbours,
        grid: Grid,
        model: Model,
        unheard: Callable[[], dict[int, float]] = dict,
        bearings: Bearings | None = None,
    ) -> None:
        """`unheard` gives the ranges to the stakes that only an earlier life has heard."""
        self._unheard, self._bearings = unheard, bearings
        self.tag, self._neighbours, self._cell_m, self._model = own_address & TAG, neighbours, grid.cell_m, model
        self.known: dict[int, Known] = {}  # this and the next are by tag
        self._reported: dict[int, tuple[complex, float]] = {}  # discs, by others' word in this edition
        self.open_links: dict[tuple[int, int], int] = {}  # of neighbours, by their tags: the edition of the last word
        self.unranged: set[int] = (
            set()
        )  # stakes that came or restarted with no place, and have answered no exchange since
        self.overflowed = False

    @property
    def ranges_m(self) -> dict[int, float]:
        """To each peer, by tag; or 0."""
        peers = self._neighbours.peers.items()
        return {address & TAG: peer.flat_m * (address & TAG not in self.unranged) for address, peer in peers}

    def offsets(self, own: complex | None) -> dict[int, complex]:
        """To those peers that have given a place, by address."""
        known = {address: self.known.get(address & TAG) for address in self._neighbours.peers}
        return {
            address: offset
            for address, each in known.items()
            if own is not None and each and each.place and (offset := self.offset(each.place, own))
        }

    def keep_bearings(self, own: complex, missed: set[int]) -> None:
        """Of its peers, and of the stakes that it misses."""
        if self._bearings:
            tags = missed.union(self._unheard(), self.ranges_m)
            known = ((tag, self.known[tag]) for tag in tags & self.known.keys())
            heard = {tag: (self.offset(each.place, own), each.radius) for tag, each in known if each.place is not None}
            self._bearings.keep(heard, tags)

    def last_known(self, tag: int, own: complex | None, own_radius: float) -> Known | None:
        """By an earlier life, if this one has not heard that stake."""
        if tag in self.known or own is None or not (self._bearings and (disc := self._bearings.disc(tag))):
            return self.known.get(tag)
        return Known(place=own + disc[0], radius=disc[1] + own_radius)

    def begin_edition(self, edition: int, moved: complex, passed_s: float) -> None:
        """Stakes that have been silent for a whole edition are taken to have `moved` as this one did."""
        self._reported, self.overflowed = {}, False
        self.open_links = {link: told for link, told in self.open_links.items() if told >= edition - 1}
        strayed = _SHEAR * self._model.bound_m_per_s * passed_s / self._cell_m
        for known in self.known.values():
            if known.place is not None:
                known.place += moved
                known.radius = min(known.radius + strayed, max(known.radius, RANGE_CELLS / 2))
        if len(self.known) >= MOST_KNOWN:
            self.known = {tag: known for tag, known in self.known.items() if known.edition >= edition - 2}

    def renew_words(self, edition: int) -> None:
        """Those that stand serve for this edition too."""
        for known in self.known.values():
            known.vouched += known.is_standing and known.vouched == edition - 1

    def hear(self, edition: int, body: bytes) -> Known | None:
        """The sender's own word, and then its reports of others. Returns what is now known of the sender."""
        head, x, y = WORD.unpack_from(body)
        if (known := self.known.get(head >> 8)) is None:
            if len(self.known) >= MOST_KNOWN or head >> 8 == self.tag:
                self.overflowed = True
                return None
            known = self.known[head >> 8] = Known()
        known.edition, known.doubt = edition, head & 0xFF
        if known.doubt != NO_PLACE:
            known.place, known.radius = complex(x, y) / UNITS, known.doubt / UNITS or PAD_M / self._cell_m
        if known.doubt == VOUCHES:
            known.vouched, known.vouched_at, known.is_rumoured = edition, known.place, False
            known.is_standing = True
            self.unranged.discard(head >> 8)
        if len(body) > WORD.size:
            for head, x, y in WORD.iter_unpack(body[WORD.size :]):
                radius = (head & 0xFF) / UNITS
                if radius and ((old := self._reported.get(head >> 8)) is None or radius < old[1]):
                    self._reported[head >> 8] = complex(x, y) / UNITS, radius
        return known

    def hear_gaps(self, edition: int, body: bytes) -> None:
        """Takes the open links that follow a neighbour's word."""
        sender = tag_in(body)
        for tag, closed in gaps_in(body).items():
            link = min(sender, tag), max(sender, tag)
            if not closed:
                self.open_links.pop(link, None)
            elif tag in self.known and sender in self.known:
                self.open_links[link] = edition

    def open_discs(self, body: bytes, own: complex) -> list[tuple[complex, float]]:
        """Round each open link that follows a word, by the last places of its ends."""
        return self.discs(((tag_in(body), far) for far, closed in gaps_in(body).items() if closed), own)

    def discs(self, links: Iterable[tuple[int, int]], own: complex) -> list[tuple[complex, float]]:
        """Round each of those links whose ends have given places."""
        ends = (offsets for link in links if len(offsets := self._ends(link, own)) == 2)
        return [(own + (near + far) / 2, abs(near - far) / 2) for near, far in ends]

    def _ends(self, link: tuple[int, int], own: complex) -> list[complex]:
        places = [known.place for tag in link if (known := self.known.get(tag)) and known.place is not None]
        return [self.offset(place, own) for place in places]

    def triangle(self, link: tuple[int, int], own: complex) -> tuple[complex, float] | None:
        """The middle of the triangle that this stake makes with a link, and its distance. None if it makes none."""
        offsets = self._ends(link, own)
        if len(offsets) < 2 or max(map(abs, offsets)) > RANGE_CELLS:
            return None
        return own + sum(offsets) / 3, abs(sum(offsets)) / 3

    def reports(self, edition: int, own: complex, now_s: float, most: int) -> bytes:
        """Where the stakes that do not vouch or have gone quiet may stand, for those whose link to them is dead."""
        peers = {address & TAG: peer for address, peer in self._neighbours.peers.items()}
        quiet_s, ranges_m, found = now_s - self._neighbours.absent_s / 3, self.ranges_m, []
        for tag in self.known.keys() | peers.keys():
            known, peer = self.known.get(tag), peers.get(tag)
            if known and known.edition == edition:
                is_news = known.doubt != VOUCHES
            else:
                is_news = peer.heard_s < quiet_s if peer else known is not None and known.edition < edition - 1
            if is_news:
                offset, _, radius = self._ring(tag, known, ranges_m.get(tag, 0.0), edition, own)
                if abs(offset) + radius < 0.9 * RANGE_CELLS or not offset:
                    found.append((abs(offset) + radius, word(tag, doubt_of(radius), own + offset)))
        return b"".join(report for _, report in sorted(found)[:most])

    def around(self, edition: int, own: complex, own_radius: float, day: int) -> np.ndarray:
        """The rows that `drawing` takes. `own_radius` is 0 if this stake vouches."""
        ranges_m = (unheard := self._unheard()) | self.ranges_m
        rows: list[tuple[float, complex, float, float, int]] = []
        for tag in self.known.keys() | ranges_m.keys() | self._reported.keys():
            known, rank = self.last_known(tag, own, own_radius) if tag in unheard else self.known.get(tag), 0
            if known and known.edition == edition and known.doubt != NO_PLACE:
                rank = rank_of(tag, day)
            if rank and known and known.doubt == VOUCHES:
                offset, inner, outer = self.offset(known.place or 0j, own), 0.0, 0.0
            elif tag == self.tag:
                continue
            elif not rank and tag in self._reported and not (known and known.place) and not ranges_m.get(tag):
                offset, inner, outer = self.offset(self._reported[tag][0], own), 0.0, self._reported[tag][1]
            else:
                offset, inner, outer = self._ring(tag, known, ranges_m.get(tag, 0.0), edition, own)
            if abs(offset) > 1.2 * RANGE_CELLS + outer and rank:  # one of the two is not where it thinks it is
                offset, inner, outer, rank = 0j, 0.0, RANGE_CELLS, 0
            rows.append((abs(offset), offset, inner, outer, rank))
        rows.sort(key=lambda row: row[0])
        own_row = 0.0, 0.0, 0.0, own_radius, rank_of(self.tag, day)
        return np.array([own_row, *((at.real, at.imag, inner, outer, rank) for _, at, inner, outer, rank in rows)])

    def has_vouched(self, tag: int, edition: int) -> bool:
        """Whether that stake's word has been heard in this very edition."""
        return (known := self.known.get(tag)) is not None and (known.edition, known.doubt) == (edition, VOUCHES)

    def has_voucher(self, edition: int) -> bool:
        """Whether some neighbour has given its word for this edition or the one before."""
        return any(known.vouched >= edition - 1 for known in self.known.values())

    def silent_side(self, edition: int, own: complex | None, now_s: float) -> complex | None:
        """Where the nearest of them vouched, if more peers have fallen silent than lost frames can explain."""
        since_s, places = now_s - _SILENT_ROUNDS * self._model.round_s, []
        for address, peer in self._neighbours.peers.items():
            known = self.known.get(address & TAG) if peer.heard_s < since_s else None
            if known and known.vouched_at is not None and known.edition == known.vouched == edition - 1:
                places.append(known.vouched_at)
        if own is None or len(places) < _FEWEST_SILENT:
            return None
        return min(places, key=lambda place: abs(self.offset(place, own)))

    def anywhere_near(self, edition: int) -> complex | None:
        """The place of some neighbour, for a stake that has none."""
        heard = (known for known in self.known.values() if known.edition == edition and known.doubt != NO_PLACE)
        return next((known.place for known in heard), None)

    @staticmethod
    def offset(place: complex, own: complex) -> complex:
        apart, wrap = place - own, _WRAP // UNITS
        return complex((apart.real + wrap / 2) % wrap - wrap / 2, (apart.imag + wrap / 2) % wrap - wrap / 2)

    def _ring(
        self, tag: int, known: Known | None, flat_m: float, edition: int, own: complex
    ) -> tuple[complex, float, float]:
        """Its centre from this stake, and its two radii. A stake that says it is lost may have been moved."""
        is_only_silent = known and known.edition < edition and tag not in self.unranged
        if known and known.place is not None and (is_only_silent or known.doubt != NO_PLACE):
            return self.offset(known.place, own), 0.0, known.radius
        if not flat_m:
            return 0j, 0.0, RANGE_CELLS
        return 0j, max(_SLANT * (flat_m - _BLOCKED_M) - PAD_M, 0.0) / self._cell_m, (flat_m + PAD_M) / self._cell_m
