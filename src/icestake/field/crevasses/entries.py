"""What the searches have seen of one crevasse, and how a new sighting is matched with it.

A number belongs to the links that crossed the crevasse when it was given. Barred ground proves no identity, since one
sighting may bar the ground of several crevasses. See journal/crevasses/a-bar-was-taken-for-a-crevasse.md.
"""

from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree
from shapely.ops import substring

from icestake.field.crevasses.cuts import uncut
from icestake.field.crevasses.detect import Sighting
from icestake.field.crevasses.opening import Jump, Relink
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts
from icestake.stake.ports import DAY_S

_AS_CLEAR = 0.5  # of a line's strength: a longer one with less takes in ground that does not open
_CARRIERS = 5  # a point moves with the median of its nearest stakes
_EARLIER_S = DAY_S  # a sighting whose links were read so much sooner measures what the others missed
_MOST_LINKS = 2 / 3  # of those that grew behind a block: with so many across a sudden gap, that may be the same
_TAKEN_IN = 0.5  # of the links of each: a line across more shows that two numbered crevasses are one
_NEW_SHARE = 0.3  # of a sighting's line: with so much outside the known strip, it adds to the crevasse


class Entry(NamedTuple):
    numbers: dict[int, np.ndarray]  # and their links. Its own is given at the first fixed search that holds it
    provisional: str  # its name until then
    first_seen_s: float
    last_seen_s: float
    sightings: list[Sighting]  # the one that it is drawn by, then those that reach other ground
    jumps: list[Jump]  # oldest first

    @property
    def id(self) -> str:
        return f"crevasse {min(self.numbers, default=self.provisional)}"

    @property
    def includes(self) -> tuple[str, ...]:
        """The ids of those that have grown together with it."""
        return tuple(f"crevasse {number}" for number in sorted(self.numbers)[1:])

    @property
    def links(self) -> np.ndarray:
        return np.unique(np.concatenate([each.links for each in self.sightings]))

    @property
    def is_in_doubt(self) -> bool:
        """Whether its stakes may no longer stand beside it."""
        return any(each.drift and each.drift.doubts_m for each in self.sightings)

    def relinked(self, new: Relink) -> "Entry":
        sightings = [each.relinked(new) for each in self.sightings]
        numbers = {number: new(links) for number, links in self.numbers.items()}
        return self._replace(numbers=numbers, sightings=sightings, jumps=[each.relinked(new) for each in self.jumps])

    def may_be_drawn_by(self, sighting: Sighting, share: float) -> bool:
        """Once it has a number, only by a line that crosses over this share of its links, and is not much fainter."""
        is_clear = sighting.strength >= _AS_CLEAR * self.sightings[0].strength
        own = self.numbers.values()
        return all(is_clear and np.isin(links, sighting.links).sum() > share * len(links) for links in own)

    def in_hindsight(self, cuts: Cuts) -> "Entry":
        """A jump is only suspected once later readings have shown it to be a move. Sure evidence then comes first."""

        def judged(jump: Jump) -> Jump:
            is_move = 2 * len(uncut(jump.steps, cuts).link) < len(jump.steps.link)
            return jump._replace(width_m=jump.width_m._replace(low=0.0), is_sure=False) if is_move else jump

        sightings = [each._replace(jump=each.jump and judged(each.jump)) for each in self.sightings]
        sightings.sort(key=lambda each: each.is_suspected)
        jumps = [each for each in map(judged, self.jumps) if each.is_sure or sightings[0].is_suspected]
        return self._replace(sightings=sightings, jumps=jumps)

    def hazard(self, xy: np.ndarray) -> shapely.Geometry:
        strips = [(each.drift, _strip([each], xy)) for each in self.sightings]
        return shapely.union_all([drift.swept(strip) if drift else strip for drift, strip in strips])

    def line(self, xy: np.ndarray) -> shapely.LineString:
        """No longer than its banks: a short crack that is fitted among few stakes may run on far past them."""
        best = self.sightings[0]
        line, at_m = best.line, shapely.line_locate_point(best.line, shapely.points(best.banks.xy))
        if len(at_m) and 0 < np.ptp(at_m) < line.length:
            line = substring(line, at_m.min(), at_m.max())
        return carried_shape(line, best, xy)


def joined(same: list[Entry], sighting: Sighting, t_s: float, xy: np.ndarray, links: Histories) -> list[Entry]:
    """The entries that a sighting matches become one, if the clearest line of all runs along each.

    Otherwise each keeps its line: a faint one that runs through two crevasses does not show that they have met.
    """
    clearest = max([*(entry.sightings[0] for entry in same), sighting], key=_rank)
    share = _TAKEN_IN if sum(len(entry.numbers) for entry in same) > 1 else 0.0
    if all(entry.may_be_drawn_by(clearest, share) for entry in same):
        return [_as_one(same, sighting, clearest, t_s, xy, links)]
    return [_as_one([entry], sighting, entry.sightings[0], t_s, xy, links) for entry in same]


def _as_one(same: list[Entry], new: Sighting, drawn: Sighting, t_s: float, xy: np.ndarray, links: Histories) -> Entry:
    every = [*(each for entry in same for each in entry.sightings), new]
    every.sort(key=lambda each: (each is drawn, _rank(each)), reverse=True)
    if not are_unsure(every):
        every = [each._replace(is_faint=False) for each in every]
    jumps = _successive([new.jump, *(jump for entry in same for jump in entry.jumps)])
    first_seen_s = min(same[0].first_seen_s, jumps[0].known_s if jumps else t_s)
    numbers = {number: own for entry in same for number, own in entry.numbers.items()}
    return Entry(numbers, same[0].provisional, first_seen_s, t_s, _telling(every, xy, links, t_s), jumps)


def _rank(sighting: Sighting) -> tuple[bool, float]:
    """One from before a replanting comes first, since later ones put the old readings at the stakes' new places."""
    return bool(sighting.drift and sighting.drift.was_replanted), sighting.strength * sighting.line.length


def are_unsure(sightings: list[Sighting]) -> bool:
    """Whether a crew, or rough flow, could have made them all."""
    return all(each.is_suspected or each.is_faint for each in sightings)


def is_same(new: Sighting, known: list[Sighting], xy: np.ndarray) -> bool:
    """`known` begins with the one that the crevasse is drawn by."""
    return any(_is_same(new, old, known[0], xy) for old in known)


def _is_same(new: Sighting, old: Sighting, drawn: Sighting, xy: np.ndarray) -> bool:
    """Whether the steps of one explain the other, or most of the shorter of the two lies in the other's strip.

    A strip counts only within a link of the line that is `drawn`.
    """
    if new.is_suspected != old.is_suspected:  # what may be a crew's work is never added to what was measured
        rim, other = (new, old) if new.is_suspected else (old, new)
        return bool(other.jump and np.isin(rim.links, other.links).mean() >= _MOST_LINKS)
    if (new.jump or old.jump) and np.isin(new.links, old.links).any():
        return True
    is_in_strip = (
        new.line.intersection(_strip([old], xy)).length > new.line.length / 2
        or carried_shape(old.line, old, xy).intersection(new.hazard).length > old.line.length / 2
    )
    return bool(is_in_strip and new.line.dwithin(carried_shape(drawn.line, drawn, xy), drawn.banks.scale_m))


def carried_shape(shape: shapely.Geometry, sighting: Sighting, xy: np.ndarray) -> shapely.Geometry:
    """A shape of the sighting's time, moved with the ice. Its stakes now stand at `xy`."""
    banks, drift = sighting.banks, sighting.drift
    shift = xy[banks.stakes] - banks.xy - (drift.replanted_m if drift else 0.0)
    placed = np.isfinite(shift[:, 0])
    if not placed.any():
        if not drift:
            return shape
        shift, placed = drift.ice_m, ~placed
    tree, ranks = cKDTree(banks.xy[placed]), range(1, min(_CARRIERS, placed.sum()) + 1)
    shape = shapely.segmentize(shape, banks.scale_m)
    return shapely.transform(shape, lambda at: at + np.median(shift[placed][tree.query(at, ranks)[1]], axis=1))


def _strip(sightings: list[Sighting], xy: np.ndarray) -> shapely.Geometry:
    strips = [carried_shape(sighting.hazard, sighting, xy) for sighting in sightings]
    return shapely.union_all(shapely.make_valid(strips, method="structure"))


def _successive(jumps: list[Jump | None]) -> list[Jump]:
    """Of those that may have happened at one time, the one with the newest readings."""
    kept: list[Jump] = []
    for jump in sorted(filter(None, jumps), key=lambda jump: (-jump.steps.known_s.max(), -len(jump.steps.link))):
        if all(jump.precedes(other) or other.precedes(jump) for other in kept):
            kept.append(jump)
    return sorted(kept, key=lambda jump: jump.t_s)


def _telling(sightings: list[Sighting], xy: np.ndarray, links: Histories, t_s: float) -> list[Sighting]:
    """The first, and those that add to the ones before them."""

    def first_s(sighting: Sighting) -> float:
        return float(links.take(sighting.links).until(t_s).t_s.min(initial=np.inf))

    kept: list[Sighting] = []
    for sighting in sightings:
        line = carried_shape(sighting.line, sighting, xy)
        alike = [each for each in kept if bool(each.jump) == bool(sighting.jump)]  # steps do not show a gap's tips
        is_first = all(first_s(sighting) + _EARLIER_S < first_s(each) for each in alike)
        new_m = min(_NEW_SHARE * line.length, sighting.banks.scale_m)
        is_in_doubt = bool(sighting.drift and sighting.drift.doubts_m)
        if is_first or is_in_doubt or line.difference(_strip(alike, xy)).length > new_m:
            kept.append(sighting)
    return kept
