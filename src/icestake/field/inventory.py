"""Every crevasse that the survey has seen, kept until it has closed again.

The record is searched at fixed times, each with the readings known by then, so later questions get the same past.
"""

from bisect import bisect_right
from collections.abc import Callable, Mapping, Sequence
from itertools import count, pairwise, takewhile
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.breaks import find_gaps
from icestake.field.cores import on_cores
from icestake.field.crevasses import Sighting, find_crevasses
from icestake.field.drift import Drift, eves_of_replanting_s, eves_of_straying_s, last_flow
from icestake.field.histories import Histories
from icestake.field.opening import Gauge, Interval, Jump
from icestake.field.rates import Ranging, link_rates
from icestake.stake.ports import DAY_S

SHUT_M = 0.5  # a closed crevasse is surely narrower than this, and may have no width at all
_EARLY_DAYS = (0.25, 1.0, 2.5, 5.0)
_EVERY_DAYS = 10.0
SEARCH_EVERY_S = _EVERY_DAYS * DAY_S  # a stake that has died since the last search has readings to show
_DATING_STEPS = 10  # between two searches, in which a new crevasse's first day is sought
_DRIFT_STEPS = 10  # likewise, to tell a replanting from a surge
_HISTORY_POINTS = 12
_LINK_S, _DATING_S, _MEASURE_S = 1 / 8000, 1.0, 0.1  # rough times: of a search for each link, and for one crevasse
_CARRIERS = 5  # a point moves with the median of its nearest stakes
_EARLIER_S = DAY_S  # a sighting whose links were read so much sooner measures what the others missed
_NEW_SHARE = 0.3  # of a sighting's line: with so much outside the known strip, it adds to the crevasse


class Crevasse(NamedTuple):
    """Its opening and rate are those at its widest."""

    id: str
    first_seen_s: float
    state: str  # opening, open, closing or closed
    line: shapely.LineString
    hazard: shapely.Geometry
    opening_m: Interval  # since the first readings across it
    m_per_day: Interval
    links: np.ndarray  # across it, as rows of the rates
    history: list[tuple[float, Interval]]  # of `opening_m`


class _Entry(NamedTuple):
    numbers: list[int]  # its own, then those of the crevasses that it has joined
    first_seen_s: float
    last_seen_s: float
    sightings: list[Sighting]  # the clearest and longest, then those that reach other ground
    jumps: list[Jump]  # oldest first

    @property
    def is_in_doubt(self) -> bool:
        """Whether its stakes may no longer stand beside it."""
        return any(each.drift and each.drift.doubts_m for each in self.sightings)

    def hazard(self, xy: np.ndarray) -> shapely.Geometry:
        strips = [(each.drift, _strip([each], xy)) for each in self.sightings]
        return shapely.union_all([drift.swept(strip) if drift else strip for drift, strip in strips])

    def line(self, xy: np.ndarray) -> shapely.LineString:
        return _carried(self.sightings[0].line, self.sightings[0], xy)


def search_times(until_s: float) -> list[float]:
    later = takewhile(lambda day: day * DAY_S <= until_s, count(_EVERY_DAYS, _EVERY_DAYS))
    return [day * DAY_S for day in (*_EARLY_DAYS, *later) if day * DAY_S <= until_s]


class Inventory:
    """`places` holds every stake's x and y, NaN if it is not placed, at each search time that will be needed.

    With `places_at`, which gives the same for any time, the eve of a replanting is searched too. Any later search
    would put what the older readings show where the stakes now stand. `ages_at` gives the age of each stake's evidence.
    """

    def __init__(
        self,
        ranging: Ranging,
        places: Mapping[float, np.ndarray],
        range_m: float,
        places_at: Callable[[float], np.ndarray] | None = None,
        ages_at: Callable[[float], np.ndarray] | None = None,
    ) -> None:
        self._ranging, self._places, self._range_m = ranging, places, range_m
        self._places_at, self._m_per_day = places_at, ranging.fastest_m_per_day / 2
        self._ages_at = ages_at
        self._entries: dict[float, list[_Entry]] = {}
        self._eves: dict[float, np.ndarray] = {}

    def at(self, t_s: float, xy: np.ndarray, carried: np.ndarray | None = None) -> list[Crevasse]:
        """Oldest first, closed ones too. They are drawn where the stakes have been `carried` since, if given."""
        self._find_eves(t_s, xy)
        entries = self._entries_at(t_s, xy)
        return self._described(entries, t_s, xy, xy if carried is None else carried, _HISTORY_POINTS)

    def replay(
        self, times_s: Sequence[float], places: Sequence[np.ndarray], carried: Sequence[np.ndarray] = ()
    ) -> list[list[Crevasse]]:
        """What `at` gives at each of these rising times. Only the last has their history."""
        carried = carried or places
        newest = self.at(times_s[-1], places[-1], carried[-1])

        def frame(at: int) -> list[Crevasse]:
            return self._described(self._entries_at(times_s[at], places[at]), times_s[at], places[at], carried[at], 1)

        return [*on_cores(frame, range(len(times_s) - 1), _MEASURE_S + _LINK_S * len(self._ranging.links)), newest]

    def _searches(self, t_s: float, xy: np.ndarray) -> dict[float, np.ndarray]:
        return {search_s: self._places[search_s] for search_s in search_times(t_s)} | {t_s: xy}

    def _find_eves(self, t_s: float, xy: np.ndarray) -> None:
        earlier = None
        for span in map(dict, pairwise(self._searches(t_s, xy).items())):
            is_new = max(span) not in self._entries and not any(min(span) < each < max(span) for each in self._eves)
            if (places_at := self._places_at) and is_new:
                eves_s = eves_of_replanting_s(places_at, span, self._m_per_day)
                if earlier and not eves_s:
                    eves_s = eves_of_straying_s(places_at, span, earlier)
                self._eves |= {eve_s: places_at(eve_s) for eve_s in eves_s if eve_s < max(span)}
            earlier = span

    def _entries_at(self, t_s: float, xy: np.ndarray) -> list[_Entry]:
        places = self._eves | self._searches(t_s, xy)
        places = {search_s: places[search_s] for search_s in sorted(places) if search_s <= t_s}
        due = [search_s for search_s in reversed(places) if search_s not in self._entries]  # the slowest first

        def search(search_s: float) -> list[Sighting]:
            return find_crevasses(link_rates(self._ranging, search_s), places[search_s], self._range_m)

        found = dict(zip(due, on_cores(search, due, _LINK_S * len(self._ranging.links)), strict=True))
        entries: list[_Entry] = []
        for last_s, search_s in pairwise([0.0, *places]):
            if search_s in found:
                entries = [self._drifted(entry, last_s, search_s, places) for entry in entries]
                gaps = find_gaps(self._ranging, last_s, search_s, places[search_s], self._range_m, found[search_s])
                for sightings in (found[search_s], gaps):
                    entries = self._entered(entries, sightings, last_s, search_s, places[search_s])
                self._entries[search_s] = entries
            entries = self._entries[search_s]
        return entries

    def _drifted(self, entry: _Entry, last_s: float, t_s: float, places: Mapping[float, np.ndarray]) -> _Entry:
        if self._places_at:  # `places` may have been filled in from later ones, which shows no motion
            places = {at_s: self._places_at(at_s) if at_s in self._places else xy for at_s, xy in places.items()}
        earlier = {then_s: xy for then_s, xy in places.items() if then_s < t_s}

        def drifted(sighting: Sighting) -> Sighting:
            banks, drift = sighting.banks, sighting.drift or Drift.none(places[last_s][sighting.banks.stakes])
            flow = last_flow(earlier, banks, self._m_per_day, [jump.t_s for jump in entry.jumps])
            stops = {last_s: places[last_s], t_s: places[t_s]}
            if self._places_at and drift.strays((t_s - last_s) / DAY_S, places[t_s][banks.stakes] - banks.xy, flow):
                between_s = np.linspace(last_s, t_s, _DRIFT_STEPS + 1)[1:-1].round().tolist()
                stops = {at_s: self._places_at(at_s) for at_s in between_s} | stops
            for from_s, to_s in pairwise(sorted(stops)):
                if self._ages_at:
                    drift = drift.silent_for(self._ages_at(from_s)[banks.stakes] / DAY_S)
                shift_m = stops[to_s][banks.stakes] - banks.xy
                drift = drift.after((to_s - from_s) / DAY_S, shift_m, self._m_per_day, flow)
            return sighting._replace(drift=drift)

        return entry._replace(sightings=list(map(drifted, entry.sightings)))

    def _entered(
        self, entries: list[_Entry], found: list[Sighting], last_s: float, t_s: float, xy: np.ndarray
    ) -> list[_Entry]:
        """Entries that one sighting shows to be the same crevasse become the oldest of them."""
        next_number, new = max((entry.numbers[-1] for entry in entries), default=0) + 1, []
        for sighting in found:
            same = [entry for entry in entries if _same(sighting, entry.sightings, xy)]
            if not same:
                new.append(sighting)
                continue
            links = self._ranging.links.take(sighting.links)
            if (links.counts_until(last_s) == links.counts_until(t_s)).all() and same[0].last_seen_s < t_s:
                continue  # it shows nothing new, and its places may be from another season
            numbers = sorted(number for entry in same for number in entry.numbers)
            sightings = _telling(
                [*(each for entry in same for each in entry.sightings), sighting], xy, self._ranging.links
            )
            entries = [entry for entry in entries if entry.numbers[0] not in numbers]
            jumps = _successive([sighting.jump, *(jump for entry in same for jump in entry.jumps)])
            first_seen_s = min(same[0].first_seen_s, jumps[0].known_s if jumps else t_s)
            entries.append(_Entry(numbers, first_seen_s, t_s, sightings, jumps))
            entries.sort(key=lambda entry: entry.numbers)
        dates_s = on_cores(lambda sighting: self._first_seen_s(sighting, last_s, t_s, xy), new, _DATING_S)
        dated = sorted(zip(dates_s, new, strict=True), key=lambda seen: (seen[0], seen[1].line.centroid.x))
        return entries + [
            _Entry([at], seen_s, t_s, [each], _successive([each.jump]))
            for at, (seen_s, each) in enumerate(dated, next_number)
        ]

    def _first_seen_s(self, sighting: Sighting, last_s: float, t_s: float, xy: np.ndarray) -> float:
        """Looks around it at even steps since the last search."""
        if sighting.jump:
            return sighting.jump.known_s
        links = self._ranging.links
        placed = np.isfinite(xy[:, 0])
        near = placed & shapely.dwithin(sighting.line, shapely.points(np.nan_to_num(xy)), 4 * sighting.banks.scale_m)
        wanted = near[links.a] & near[links.b]
        next_s = next(search_s for search_s in search_times(t_s + _EVERY_DAYS * DAY_S) if search_s > last_s)
        steps_s = np.linspace(last_s, next_s, _DATING_STEPS + 1)[1:].round()
        for step_s in steps_s[steps_s < t_s].tolist():
            found = find_crevasses(link_rates(self._ranging, step_s, wanted=wanted), xy, self._range_m, sighting.links)
            if any(_same(each, [sighting], xy) for each in found):
                return step_s
        return t_s

    def _described(
        self, entries: list[_Entry], t_s: float, xy: np.ndarray, carried: np.ndarray, history_points: int
    ) -> list[Crevasse]:
        def describe(entry: _Entry) -> Crevasse:
            others = [other.sightings[0] for other in entries if other is not entry]
            gauges = [self._gauge(sighting, others, t_s, xy, entry.jumps) for sighting in entry.sightings]
            measured = [(gauge.total_m(t_s), gauge.rate_m_per_day(t_s)) for gauge in gauges]
            (opening_m, m_per_day), gauge = measured[0], gauges[0]
            times_s = np.linspace(gauge.first_s, t_s, history_points + 1)[1:-1].round().tolist()
            return Crevasse(
                f"crevasse {entry.numbers[0]}",
                entry.first_seen_s,
                _state(measured, may_close=entry.last_seen_s != t_s and not entry.is_in_doubt),
                entry.line(carried),
                entry.hazard(carried),
                opening_m,
                m_per_day,
                np.unique(np.concatenate([sighting.links for sighting in entry.sightings])),
                [*((then_s, gauge.total_m(then_s)) for then_s in times_s), (t_s, opening_m)],
            )

        return on_cores(describe, entries, _MEASURE_S * (history_points + 1))

    def _gauge(
        self, sighting: Sighting, others: list[Sighting], t_s: float, xy: np.ndarray, jumps: list[Jump]
    ) -> Gauge:
        times_s = [*search_times(t_s), t_s]
        places = [*(self._places[search_s] for search_s in times_s[:-1]), xy]

        def places_at(then_s: float) -> np.ndarray:
            after = min(bisect_right(times_s, then_s), len(times_s) - 1)
            before = max(after - 1, 0)
            late = np.clip((then_s - times_s[before]) / max(times_s[after] - times_s[before], 1), 0, 1)
            return places[before] + late * (places[after] - places[before])

        then = np.full(xy.shape, np.nan)
        then[sighting.banks.stakes] = sighting.banks.xy
        beside = [other for other in others if np.isin(other.banks.stakes, sighting.banks.stakes).any()]
        lines = [_carried(other.line, other._replace(drift=None), then) for other in beside]
        return Gauge(sighting.banks, lines, _in_place(self._ranging, sighting, t_s), t_s, places_at, jumps)


def _in_place(ranging: Ranging, sighting: Sighting, t_s: float) -> Ranging:
    """Less the readings of its stakes since they were replanted, which say nothing of it."""
    if not sighting.drift or np.isnan(sighting.drift.away_days).all():
        return ranging
    links, stakes = ranging.links, sighting.banks.stakes
    left_s = np.full(max(links.b.max(), stakes.max()) + 1, np.nan)
    left_s[stakes] = t_s - sighting.drift.away_days * DAY_S
    until_s = np.repeat(np.fmin(left_s[links.a], left_s[links.b]), np.diff(links.offsets))
    return ranging._replace(links=links.without(links.t_s > until_s + 1))


def _successive(jumps: list[Jump | None]) -> list[Jump]:
    """Of those that may have happened at one time, the one with the newest readings."""
    kept: list[Jump] = []
    for jump in sorted(filter(None, jumps), key=lambda jump: (-jump.steps.known_s.max(), -len(jump.steps.link))):
        if all(jump.precedes(other) or other.precedes(jump) for other in kept):
            kept.append(jump)
    return sorted(kept, key=lambda jump: jump.t_s)


def _state(measured: list[tuple[Interval, Interval]], may_close: bool) -> str:
    """From the opening and the rate of each of its stretches. It is closed only if all of them are."""
    if all(total.low == 0 and total.high < SHUT_M and rate.low <= 0 for total, rate in measured) and may_close:
        return "closed"
    rate = measured[0][1]
    return "opening" if rate.low > 0 else "closing" if rate.high < 0 else "open"


def _carried(shape: shapely.Geometry, sighting: Sighting, xy: np.ndarray) -> shapely.Geometry:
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
    strips = [_carried(sighting.hazard, sighting, xy) for sighting in sightings]
    return shapely.union_all(shapely.make_valid(strips, method="structure"))


def _same(new: Sighting, known: list[Sighting], xy: np.ndarray) -> bool:
    """Whether most of the shorter of the two lies in the other's strip, or the steps of one explain the other."""
    return any(
        ((new.jump or old.jump) and np.isin(new.links, old.links).any())
        or new.line.intersection(_strip([old], xy)).length > new.line.length / 2
        or _carried(old.line, old, xy).intersection(new.hazard).length > old.line.length / 2
        for old in known
    )


def _telling(sightings: list[Sighting], xy: np.ndarray, links: Histories) -> list[Sighting]:
    """One from before a replanting comes first, since later ones put the old readings at the stakes' new places."""

    def first_s(sighting: Sighting) -> float:
        rows = sighting.links[links.offsets[sighting.links + 1] > links.offsets[sighting.links]]
        return float(links.t_s[links.offsets[rows]].min(initial=np.inf))

    def rank(sighting: Sighting) -> tuple[bool, float]:
        return bool(sighting.drift and sighting.drift.was_replanted), sighting.strength * sighting.line.length

    kept: list[Sighting] = []
    for sighting in sorted(sightings, key=rank, reverse=True):
        line = _carried(sighting.line, sighting, xy)
        alike = [each for each in kept if bool(each.jump) == bool(sighting.jump)]  # steps do not show a gap's tips
        is_first = all(first_s(sighting) + _EARLIER_S < first_s(each) for each in alike)
        new_m = min(_NEW_SHARE * line.length, sighting.banks.scale_m)
        is_in_doubt = bool(sighting.drift and sighting.drift.doubts_m)
        if is_first or is_in_doubt or line.difference(_strip(alike, xy)).length > new_m:
            kept.append(sighting)
    return kept
