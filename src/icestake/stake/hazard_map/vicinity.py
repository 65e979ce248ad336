"""The stakes around one stake, by their own word or by a neighbour's, and where those that do not vouch may stand."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from icestake.stake.core.particles import new_clouds, unpack_cloud
from icestake.stake.hazard_map import roll
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.booking import sweep_of
from icestake.stake.hazard_map.grid import RANGE_CELLS, Disc, Grid
from icestake.stake.integrity.gaps.records import TAG, WORD
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MODES, WIDTH, Neighbours

# A standing: a stake's tag above its doubt, then its place. The doubt is a radius, in the place's units.
VOUCHES, NO_PLACE = 0, 255
UNITS, _WRAP = 16, 1 << 16  # to a cell
PAD_M = 6.0  # round where a stake was last known to stand
MOST_KNOWN, CROWDED_OUT_ROUNDS = 1024, 100  # with so many, those that have been silent for so long are forgotten
BELIEVED_ROUNDS, BELIEF_SIGMAS = 20, 3.0  # a place that is so much older than a peer's belief gives way to that
PLACED_SWEEPS = 20  # a stake's roll counts for so long, and so does its tag alone after it last gave its place
WITNESSES = 6  # so many of the nearest stakes hear much what this one should, so it heeds their word of the unplaced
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
    heard_s: float = -math.inf  # when it gave `doubt`. Never, if it is known only by its belief
    doubt: int = NO_PLACE
    placed_s: float = -math.inf  # when it gave its place, and not only its tag
    place: complex | None = None  # the last that it gave, modulo the wrap, moved along with this stake since
    radius: float = 0.0  # about `place`
    vouched_at: complex | None = None  # where it stood when it last vouched ...
    vouched_m: float = 0.0  # ... and its range then, if it had one


class _Row(NamedTuple):
    """See `drawing`."""

    apart: complex
    inner: float
    outer: float
    age_s: float
    spans: bool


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
        self._rolls: dict[int, tuple[float, roll.Roll]] = {}  # by their senders' tags, with when each came
        self._placed_s = PLACED_SWEEPS * sweep_of(model).period_s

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
        self._rolls = {tag: each for tag, each in self._rolls.items() if each[0] > now_s - self._placed_s}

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

    def hear_tag(self, arrived_s: float, short: bytes) -> int | None:
        """With so little of its tag, a stake vouches where it last stood. Returns all of it, if that is recent."""
        wanted, span, since_s = int.from_bytes(short, "little"), 256 ** len(short), arrived_s - self._placed_s
        tags = [tag for tag in self.known if tag % span == wanted]
        if len(tags) != 1 or (known := self.known[tags[0]]).placed_s < since_s or known.doubt == NO_PLACE:
            return None
        known.heard_s, known.doubt, known.vouched_at = arrived_s, VOUCHES, known.place
        return tags[0]

    def hear_roll(self, arrived_s: float, tag: int, body: bytes) -> None:
        """Call it once that stake's standing has been heard."""
        if body and tag in self.known:
            self._rolls[tag] = arrived_s, roll.unpack(body)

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

    def roll_call(self, own: complex) -> tuple[dict[int, Disc], list[int]]:
        """The stakes for its roll: the nearest all round, and those that have no known place and may be as near."""
        discs, unplaced = {}, []
        beyond = {address & TAG for address, peer in self._neighbours.peers.items() if peer.is_beyond}
        for tag, known, flat_m in self._all(own, 0.0):
            if known and known.place is not None:
                discs[tag] = offset(known.place, own), known.radius
            elif tag not in beyond and flat_m < roll.NAMED_CELLS * self._cell_m:
                unplaced.append(tag)
        return roll.nearest_by_sector(discs), sorted(unplaced)

    def around(self, now_s: float, since_s: float, own: complex, own_radius: float) -> np.ndarray:
        """The rows that `drawing` takes. Words count from `since_s` on, and `own_radius` is 0 if this stake vouches.

        A stake near by spans ground only once its roll has come, since that may name a stake on this ground.
        """
        rolls = {tag: each for tag, (t_s, each) in self._rolls.items() if t_s > now_s - self._placed_s}
        rows: dict[int, _Row] = {self.tag: _Row(0j, 0.0, own_radius, 0.0, not own_radius)}
        for tag, known, flat_m in self._all(own, own_radius):
            age_s = now_s - known.heard_s if known and known.heard_s > since_s else math.inf
            if known and known.doubt == VOUCHES and age_s < math.inf:
                apart, inner, outer = offset(known.place or 0j, own), 0.0, 0.0
            else:
                apart, inner, outer = self._ring(tag, known, flat_m, age_s < math.inf, own)
            if abs(apart) > 1.2 * self._earshot + outer and age_s < math.inf:  # one of the two is not where it thinks
                apart, inner, outer = 0j, 0.0, RANGE_CELLS
            rows[tag] = _Row(apart, inner, outer, age_s, not outer and (tag in rolls or abs(apart) > roll.NAMED_CELLS))
        strangers = (_Row(apart, 0.0, radius, math.inf, False) for apart, radius in self._strangers(rows, rolls))
        nearest = sorted([*rows.values(), *strangers], key=lambda row: abs(row.apart))
        return np.array([(apart.real, apart.imag, *rest) for apart, *rest in nearest])

    def _all(self, own: complex, own_radius: float) -> Iterator[tuple[int, Known | None, float]]:
        """Each stake that it has heard, in this life or an earlier one, with its range or 0."""
        ranges_m = (unheard := self._unheard()) | self.ranges_m
        crowd = {address & TAG for address in self._neighbours.backbone.crowd}  # a listener is no stake's peer
        for tag in (self.known.keys() | ranges_m.keys() | crowd) - {self.tag}:
            known = self.last_known(tag, own, own_radius) if tag in unheard else self.known.get(tag)
            yield tag, known, ranges_m.get(tag, 0.0)

    def _strangers(self, rows: dict[int, _Row], rolls: dict[int, roll.Roll]) -> list[Disc]:
        """Where the stakes that vouch name one that it has never heard."""
        senders = sorted(
            (tag for tag in rolls if tag in rows and not rows[tag].outer), key=lambda t: abs(rows[t].apart)
        )
        if any(tag not in rows for sender in senders[:WITNESSES] for tag in rolls[sender].unplaced):
            return [(0j, RANGE_CELLS)]
        known = {tag: (row.apart, max(row.outer, PAD_M / self._cell_m)) for tag, row in rows.items()}
        return list(roll.strangers(((tag, rows[tag].apart, rolls[tag]) for tag in senders), known))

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
