"""The stakes around one stake, by their own word or by a neighbour's, and where those that do not vouch may stand."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from icestake.stake.core.particles import new_clouds, unpack_cloud
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.grid import RANGE_CELLS, Grid
from icestake.stake.integrity.gaps.records import TAG, WORD
from icestake.stake.model import Model
from icestake.stake.ports import USABLE_REACH_M
from icestake.stake.radio.neighbours import MODES, WIDTH, Neighbours

# A standing: a stake's tag above its doubt, then its place. The doubt is a radius, in the place's units.
VOUCHES, NO_PLACE = 0, 255
UNITS, _WRAP = 16, 1 << 16  # to a cell
PAD_M = 6.0  # round where a stake was last known to stand
MOST_KNOWN, CROWDED_OUT_ROUNDS = 1024, 100  # with so many, those that have been silent for so long are forgotten
BELIEVED_ROUNDS, BELIEF_SIGMAS = 20, 3.0  # a place that is so much older than a peer's belief gives way to that
REPORTED_CELLS = 0.8 * RANGE_CELLS  # a silent or unusable stake so near is reported
_SHEAR = 0.1  # of the speed bound: how fast a silent neighbour may stray from this stake's own motion
_SLANT, _BLOCKED_M = 0.8, 10.0  # a range may be this much longer than the level distance


def standing(tag: int, doubt: int, place: complex) -> bytes:
    return WORD.pack(tag << 8 | doubt, round(place.real * UNITS) % _WRAP, round(place.imag * UNITS) % _WRAP)


def doubt_of(radius: float) -> int:
    """For a radius in cells, rounded up."""
    return min(int(radius * UNITS) + 1, NO_PLACE)


def offset(place: complex, own: complex) -> complex:
    """Places wrap round on the air."""
    apart, wrap = place - own, _WRAP // UNITS
    return complex((apart.real + wrap / 2) % wrap - wrap / 2, (apart.imag + wrap / 2) % wrap - wrap / 2)


@dataclass(slots=True)
class Known:
    heard_s: float = -math.inf  # when it gave `doubt`. Never, if it is known only by report
    doubt: int = NO_PLACE
    placed_s: float = -math.inf  # when it gave its place, and not only its tag
    place: complex | None = None  # the last that it gave, modulo the wrap, moved along with this stake since
    radius: float = 0.0  # about `place`
    vouched_at: complex | None = None  # where it stood when it last vouched ...
    vouched_m: float = 0.0  # ... and its range then, if it had one


class Vicinity:
    def __init__(
        self,
        neighbours: Neighbours,
        model: Model,
        unheard: Callable[[], dict[int, float]] = dict,
        bearings: Bearings | None = None,
    ) -> None:
        """`unheard` gives the ranges to the stakes that only an earlier life has heard."""
        self._unheard, self._bearings, self._neighbours, self._model = unheard, bearings, neighbours, model
        self.tag, self._cell_m = neighbours.address & TAG, Grid(model).cell_m
        self._earshot = Grid(model).hop_cells
        self.known: dict[int, Known] = {}  # by tag
        self.unranged: set[int] = set()  # those that came or restarted with no place, and have answered no exchange
        self.overflowed = False
        self._reports = 0

    @property
    def ranges_m(self) -> dict[int, float]:
        """To each peer, by tag; or 0."""
        peers = self._neighbours.peers.items()
        return {address & TAG: peer.flat_m * (address & TAG not in self.unranged) for address, peer in peers}

    def offsets(self, own: complex | None, among: Iterable[int] | None = None) -> dict[int, complex]:
        """To those peers, or those `among` other stakes, that have given a place. By address."""
        known = {each: self.known.get(each & TAG) for each in (self._neighbours.peers if among is None else among)}
        return {
            address: apart
            for address, each in known.items()
            if own is not None and each and each.place and (apart := offset(each.place, own))
        }

    def has_heard(self, tag: int, since_s: float) -> bool:
        return tag in self.known and self.known[tag].heard_s > since_s

    def keep_bearings(self, own: complex, missed: set[int]) -> None:
        """Of its peers, and of the stakes that it misses."""
        if self._bearings:
            tags = missed.union(self._unheard(), self.ranges_m)
            known = ((tag, self.known[tag]) for tag in tags & self.known.keys())
            heard = {tag: (offset(each.place, own), each.radius) for tag, each in known if each.place is not None}
            self._bearings.keep(heard, tags)

    def last_known(self, tag: int, own: complex | None, own_radius: float) -> Known | None:
        """By an earlier life, if this one has not heard that stake."""
        if tag in self.known or own is None or not (self._bearings and (disc := self._bearings.disc(tag))):
            return self.known.get(tag)
        return Known(place=own + disc[0], radius=disc[1] + own_radius)

    def drift(self, now_s: float, cells_per_s: complex, passed_s: float) -> None:
        """Stakes that have been silent since are taken to have moved as this one did."""
        for known in self.known.values():
            if known.place is not None:
                silent_s = min(now_s - known.heard_s, passed_s)
                strayed = _SHEAR * self._model.bound_m_per_s * silent_s / self._cell_m
                known.place += cells_per_s * silent_s
                known.radius = min(known.radius + strayed, max(known.radius, RANGE_CELLS / 2))
        if len(self.known) >= MOST_KNOWN:
            since_s = now_s - CROWDED_OUT_ROUNDS * self._model.round_s
            self.known = {tag: known for tag, known in self.known.items() if known.heard_s > since_s}
        self.overflowed &= len(self.known) >= MOST_KNOWN

    def hear(self, arrived_s: float, body: bytes) -> Known | None:
        """Takes the standing with which a frame begins. Returns what is now known of its sender."""
        head, x, y = WORD.unpack_from(body)
        if known := self._entry(head >> 8):
            known.heard_s, known.placed_s, known.doubt = arrived_s, arrived_s, head & 0xFF
            if known.doubt != NO_PLACE:
                known.place, known.radius = complex(x, y) / UNITS, max(known.doubt / UNITS, PAD_M / self._cell_m)
            if known.doubt == VOUCHES:
                known.vouched_at = known.place
                self.unranged.discard(head >> 8)
        return known

    def hear_tag(self, arrived_s: float, short: bytes, since_s: float) -> int | None:
        """With so little of its tag, a stake vouches where it last stood. Returns all of it, if it said where since."""
        wanted, span = int.from_bytes(short, "little"), 256 ** len(short)
        tags = [tag for tag in self.known if tag % span == wanted]
        if len(tags) != 1 or (known := self.known[tags[0]]).placed_s < since_s or known.doubt == NO_PLACE:
            return None
        known.heard_s, known.doubt, known.vouched_at = arrived_s, VOUCHES, known.place
        return tags[0]

    def hear_report(self, report: bytes) -> None:
        """It counts only for a stake of which nothing else is known."""
        head, x, y = WORD.unpack(report)
        if (known := self._entry(head >> 8)) and known.place is None and known.heard_s == -math.inf:
            known.place, known.radius = complex(x, y) / UNITS, (head & 0xFF) / UNITS

    def take_beliefs(self) -> None:
        """A busy survey may leave a peer no bytes to say where it stands, but its belief says so too."""
        neighbours, model, cloud = self._neighbours, self._model, new_clouds()
        for address, peer in neighbours.peers.items():
            row, known = neighbours.table[peer.slot], self.known.get(address & TAG)
            if known and known.heard_s > peer.heard_s - BELIEVED_ROUNDS * model.round_s:
                continue
            radius = (BELIEF_SIGMAS * row.item(WIDTH) + PAD_M) / self._cell_m
            if row[MODES] == 1 and radius < RANGE_CELLS / 2 and (known := self._entry(address & TAG)):
                unpack_cloud(neighbours.raw[peer.slot, 0], 0j, model.position_unit_m / self._cell_m, cloud)
                known.place, known.radius = cloud.item(0), radius

    def _entry(self, tag: int) -> Known | None:
        if tag not in self.known and tag != self.tag:
            self.overflowed |= len(self.known) >= MOST_KNOWN
            if not self.overflowed:
                self.known[tag] = Known()
        return self.known.get(tag)

    def report(self, since_s: float, own: complex) -> bytes:
        """Of one with a known place, that it has not heard since then or that is not usable. They take turns.

        A stake beside it may never have heard it, over a link that carries one way, and would call its ground clear.
        """
        usable = (USABLE_REACH_M + PAD_M) / self._cell_m
        doubtful = [
            standing(tag, doubt_of(known.radius), known.place)
            for tag, known in self.known.items()
            if known.heard_s < since_s or known.radius > usable
            if known.place and abs(offset(known.place, own)) < REPORTED_CELLS
        ]
        self._reports += 1
        return doubtful[self._reports % len(doubtful)] if doubtful else b""

    def around(self, now_s: float, since_s: float, own: complex, own_radius: float) -> np.ndarray:
        """The rows that `drawing` takes. Words count from `since_s` on, and `own_radius` is 0 if this stake vouches."""
        ranges_m = (unheard := self._unheard()) | self.ranges_m
        rows: list[tuple[float, complex, float, float, float]] = []
        crowd = {address & TAG for address in self._neighbours.backbone.crowd}  # a listener is no stake's peer
        for tag in self.known.keys() | ranges_m.keys() | crowd:
            known = self.last_known(tag, own, own_radius) if tag in unheard else self.known.get(tag)
            age_s = now_s - known.heard_s if known and known.heard_s > since_s else math.inf
            if known and known.doubt == VOUCHES and age_s < math.inf:
                apart, inner, outer = offset(known.place or 0j, own), 0.0, 0.0
            else:
                apart, inner, outer = self._ring(tag, known, ranges_m.get(tag, 0.0), age_s < math.inf, own)
            if abs(apart) > 1.2 * self._earshot + outer and age_s < math.inf:  # one of the two is not where it thinks
                apart, inner, outer = 0j, 0.0, RANGE_CELLS
            rows.append((abs(apart), apart, inner, outer, age_s))
        rows.sort(key=lambda row: row[0])
        return np.array([(0.0, 0.0, 0.0, own_radius, 0.0), *((at.real, at.imag, *rest) for _, at, *rest in rows)])

    def anywhere_near(self, last: complex | None) -> complex | None:
        """The place of the neighbour that was last heard with one, for a stake that has none but perhaps a `last`."""
        placed = (known for known in self.known.values() if known.doubt != NO_PLACE)
        if not (known := max(placed, key=lambda known: known.heard_s, default=None)):
            return last
        near = last or Grid(self._model).place(self._model.centre.real, self._model.centre.imag)
        apart = offset(known.place or 0j, near)
        return last if last and abs(apart) < 2 * RANGE_CELLS else near + apart

    def _ring(
        self, tag: int, known: Known | None, flat_m: float, is_heard: bool, own: complex
    ) -> tuple[complex, float, float]:
        """Its centre from this stake, and its two radii. A stake that says it is lost may have been moved."""
        if known and known.place is not None and (known.doubt != NO_PLACE or not (is_heard or tag in self.unranged)):
            return offset(known.place, own), 0.0, known.radius
        if not flat_m:
            return 0j, 0.0, RANGE_CELLS
        return 0j, max(_SLANT * (flat_m - _BLOCKED_M) - PAD_M, 0.0) / self._cell_m, (flat_m + PAD_M) / self._cell_m
