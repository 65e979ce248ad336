"""Every crevasse that the survey has seen, kept until it has closed again.

Stock is taken at fixed times, each from the stock before it and the record up to its own time. The inventory at any
other time is one more such step, on which no other builds. So it does not depend on what else was asked, or recorded
later.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, cached_property, reduce
from itertools import pairwise
from typing import Any, NamedTuple, TypeVar

import numpy as np
import shapely
from tqdm import tqdm

from icestake.field.cores import on_cores
from icestake.field.crevasses.cuts import crushing, find_cuts, overshoots
from icestake.field.crevasses.detect import MIN_RATE_M_PER_DAY, Sighting, find_crevasses
from icestake.field.crevasses.drift import Drift, last_flow
from icestake.field.crevasses.entries import Entry, are_unsure, carried_shape, is_same, joined
from icestake.field.crevasses.nudges import find_nudges
from icestake.field.crevasses.opening import Gauge, Interval, Jump
from icestake.field.crevasses.parts import Stands, in_parts
from icestake.field.crevasses.searches import SEARCH_EVERY_S, Published, Search, search_times, searches_up_to, sight
from icestake.field.crevasses.sudden import events
from icestake.field.kept import MOST_FILES, NOTHING_KEPT
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts
from icestake.field.links.rates import Ranging, link_rates, tame
from icestake.field.links.steps import Steps
from icestake.field.past import Past
from icestake.field.places import fill_places
from icestake.stake.ports import DAY_S, DataSheet

SHUT_M = 0.5  # a closed crevasse is surely narrower than this, and may have no width at all
_DATING_STEPS = 10  # between two searches, in which a new crevasse's first day is sought
_DRIFT_STEPS = 10  # likewise, to tell a replanting from a surge
_MANY_LOST = 0.25  # of a crevasse's stakes. If more have lost their places, the day on which they did is sought
_HISTORY_POINTS = 12
_FEWEST_NEW_LINKS = 3  # between other stakes, for a repeated search to have shown more than is known
_LINK_S, _DATING_S, _MEASURE_S = 1 / 8000, 1.0, 0.1  # rough times: of a search for each link, and for one crevasse
_MANY_LINKS = 20_000
_READING_BYTES = 70  # that a search takes for each
_MOST_LATEST = 3  # stocks that are kept of times other than the fixed ones

_Found = list[list[Sighting]]
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class Crevasse(NamedTuple):
    """Its opening and rate are those at its widest."""

    id: str
    first_seen_s: float
    state: str  # suspected, opening, open, closing or closed
    line: shapely.LineString
    hazard: shapely.Geometry
    opening_m: Interval  # since the first readings across it
    m_per_day: Interval
    links: np.ndarray  # across it, as rows of the rates
    history: list[tuple[float, Interval]]  # of `opening_m`
    has_rate: bool = True  # or else `m_per_day` is 0, give or take all that the speed bound allows
    unmeasured_s: float = 0.0  # in which its stakes were moved. Whatever it opened by then is missing from its value
    includes: tuple[str, ...] = ()  # the ids of younger crevasses that have grown together with it


class Stock(NamedTuple):
    """All that a later search needs of the earlier ones."""

    searches: list[Search]  # their places are filled in as stakes that had none come to be placed
    entries: list[Entry]  # oldest first
    numbered: int  # how many numbers have been given


class _Measures(NamedTuple):
    state: str
    opening_m: Interval
    m_per_day: Interval
    history: list[tuple[float, Interval]]
    has_rate: bool
    unmeasured_s: float


class _Listing(NamedTuple):
    entries: list[Entry]
    xy: np.ndarray
    measures: list[_Measures]


_Held = TypeVar("_Held", Stock, _Listing)


class Inventory:
    def __init__(
        self,
        links: Histories,
        sheet: DataSheet,
        range_m: float,
        published: Callable[[float], Published],
        past: Past | None = None,
        m_per_day: float = 0.0,
    ) -> None:
        """Given the `past` that was `published`, it keeps its work with that. `m_per_day` is a raised speed bound."""
        self._links, self._sheet, self._range_m, self._published = links, sheet, range_m, cache(published)
        self._m_per_day, self._pairs = max(sheet.terrain.max_speed_m_per_day, m_per_day), links.pairs
        self._kept = past.kept if past else NOTHING_KEPT
        self._sources = cache(lambda t_s: past and (past.mark(t_s), links.digest(t_s), m_per_day))
        self._stocks: dict[float, Stock] = {}  # at the fixed searches
        self._listings: dict[tuple[float, int], _Listing] = {}
        self._earlier: dict[float, Ranging] = {}  # one at a time, since each may be a copy of most readings

    @cached_property
    def ranging(self) -> Ranging:
        """Of the whole record."""
        return tame(self._links, self._sheet)

    def at(self, t_s: float, carried: np.ndarray | None = None, with_history: bool = True) -> list[Crevasse]:
        """Oldest first, closed ones too. They are drawn where the stakes have been `carried` since, if given."""
        entries, xy, measures = self._listing(float(t_s), _HISTORY_POINTS if with_history else 1)
        drawn, links = xy if carried is None else carried, self._links
        read = np.flatnonzero(links.counts_until(t_s))

        def across(entry: Entry) -> np.ndarray:
            """Shear brings new links across after a sighting."""
            banks = [each.banks for each in entry.sightings if not each.jump]
            return reduce(np.union1d, (read[each.across(links.a[read], links.b[read])] for each in banks), entry.links)

        def listed(entry: Entry, measured: _Measures) -> Crevasse:
            shapes = {"line": entry.line(drawn), "hazard": entry.hazard(drawn), "links": across(entry)}
            return Crevasse(entry.id, entry.first_seen_s, **shapes, **measured._asdict(), includes=entry.includes)

        return list(map(listed, entries, measures))

    def replay(self, times_s: Sequence[float], carried: Sequence[np.ndarray | None]) -> list[list[Crevasse]]:
        """What `at` gives at each of these rising times. Only the last has their history."""
        newest = self.at(times_s[-1], carried[-1])

        def frame(at: int) -> list[Crevasse]:
            return self.at(times_s[at], carried[at], with_history=False)

        return [*self._each_search(frame, range(len(times_s) - 1)), newest]

    def _each_search(self, work: Callable[[_Item], _Result], items: Sequence[_Item]) -> Iterator[_Result]:
        """Small searches run side by side. A large one uses all cores by itself, and is kept before the next begins."""
        if len(self._links) < _MANY_LINKS:
            return iter(
                on_cores(work, items, _MEASURE_S + _LINK_S * len(self._links), _READING_BYTES * len(self._links.t_s))
            )
        return map(work, tqdm(items, "searching earlier days", leave=False, disable=len(items) < 2 or None, delay=5))

    def _ranging_at(self, t_s: float) -> Ranging:
        if t_s not in self._earlier:
            self._earlier.clear()
            is_whole = not self._links.unknown_at(t_s).any()
            self._earlier[t_s] = self.ranging if is_whole else tame(self._links.until(t_s), self._sheet)
        return self._earlier[t_s]

    def _recall(self, kind: str, t_s: float) -> Any:
        """A link's row changes as others are added, so what is kept names it by its ends."""
        held = self._kept.get(kind, t_s, self._sources(t_s))
        return held and held._replace(entries=[entry.relinked(self._pairs.searchsorted) for entry in held.entries])

    def _keep(self, kind: str, t_s: float, held: _Held, most: int = MOST_FILES) -> _Held:
        entries = [entry.relinked(self._pairs.take) for entry in held.entries]
        self._kept.put(kind, t_s, self._sources(t_s), held._replace(entries=entries), most)
        return held

    def _listing(self, t_s: float, points: int) -> _Listing:
        """With so many points in each history."""
        if listing := self._listings.get((t_s, points)) or self._recall(f"crevasses-{points}", t_s):
            return listing
        whole = self._described(self._stock_at(t_s), points)
        for count in {points, 1}:
            measures = [each._replace(history=each.history[-count:]) for each in whole.measures]
            self._listings[t_s, count] = self._keep(f"crevasses-{count}", t_s, whole._replace(measures=measures))
        return whole

    def _stock_at(self, t_s: float) -> Stock:
        fixed_s, stock = search_times(t_s), Stock([], [], 0)
        if t_s not in fixed_s and (recalled := self._recall("latest", t_s)):
            return recalled
        for end_s in reversed(fixed_s):
            if recalled := self._stocks.get(end_s) or self._recall("searches", end_s):
                self._stocks[end_s] = stock = recalled
                break
        spans, last = {}, stock.searches[-1] if stock.searches else None
        for end_s in sorted(each for each in {*fixed_s, t_s} if not last or each > last.t_s):
            *_, last = spans[end_s] = searches_up_to(end_s, last, self._published, self._m_per_day)
        found = self._each_search(self._sight, [search for span in spans.values() for search in span])
        for end_s, span in spans.items():
            for search in span:
                stock = self._after(stock, search, next(found))
            if end_s in fixed_s:
                self._stocks[end_s] = stock = self._keep("searches", end_s, _numbered(stock))
        return stock if t_s in fixed_s else self._keep("latest", t_s, stock, _MOST_LATEST)

    def _sight(self, search: Search, around: np.ndarray | None = None) -> _Found:
        """Links that were first read later are left out, so that they can change nothing."""
        ranging, rows = self._ranging_at(search.t_s).compacted()
        found = sight(ranging, search, self._range_m, None if around is None else np.flatnonzero(np.isin(rows, around)))
        return [[each.relinked(rows.take) for each in sightings] for sightings in found]

    def _after(self, stock: Stock, search: Search, found: _Found) -> Stock:
        searches, late = self._caught_up(stock, search)
        entries = [self._drifted(entry, searches) for entry in stock.entries]
        for entry in late:
            for sighting in entry.sightings:
                entries = self._entered(entries, [sighting], search, entry.first_seen_s)
        for sightings in found:
            entries = self._entered(entries, sightings, search)
        return Stock(searches, entries, stock.numbered)

    def _caught_up(self, stock: Stock, search: Search) -> tuple[list[Search], list[Entry]]:
        """Repeats each earlier search round the stakes that had new readings but no place then, and have one now.

        A storm may have hidden their places, or their machine's estimates were lost with it.
        """
        links, searches = self._links, []
        entries: list[Entry] = []
        for then in stock.searches:
            is_late = np.isnan(then.xy[:, 0]) & np.isfinite(search.xy[:, 0])
            own = np.flatnonzero(is_late[links.a] | is_late[links.b])
            own = own[links.take(own).has_news(then.since_s, then.t_s)]
            searches.append(then._replace(xy=then.xy.copy(), known_xy=then.known_xy.copy()) if len(own) else then)
            entries = [self._drifted(entry, searches) for entry in entries]
            if len(own):
                fill_places(searches[-1].xy, search.xy)
                fill_places(searches[-1].known_xy, search.xy)
                known = np.concatenate([own[:0], *(entry.links for entry in (*stock.entries, *entries))])
                beside = np.append(links.a[known], links.b[known])
                is_new = ~np.isin(links.a, beside) & ~np.isin(links.b, beside)
                for sightings in self._sight(searches[-1], own):
                    new = [each for each in sightings if is_new[each.links].sum() >= _FEWEST_NEW_LINKS]
                    entries = self._entered(
                        entries, [self._doubted(each, searches, search) for each in new], searches[-1]
                    )
        searches.append(search)
        return searches, [self._drifted(entry, searches) for entry in entries]

    def _doubted(self, late: Sighting, searches: list[Search], now: Search) -> Sighting:
        """It is drawn where its stakes came back. A crew may have moved them, so the ice is followed too."""
        stakes, earlier = late.banks.stakes, {each.t_s: self._published(each.t_s).xy for each in searches}
        placed_s = [t_s for t_s, xy in earlier.items() if np.isfinite(xy[stakes]).any()]
        if not placed_s or placed_s[-1] == searches[-1].t_s:
            return late
        xy, days = earlier[placed_s[-1]][stakes], (now.t_s - placed_s[-1]) / DAY_S
        flow = last_flow(earlier, late.banks, self._m_per_day, [])
        back = Drift.none(xy).after(days, np.nan * xy, self._m_per_day, flow)
        back = back.after(0.0, now.xy[stakes] - xy, self._m_per_day, flow)
        if not back.doubts_m and not back.slips_m:
            return late
        drift, doubt_m = Drift.none(np.nan * xy), (back.doubt_m - np.nanmedian(back.replanted_m, axis=0),)
        return late._replace(
            drift=drift._replace(doubts_m=doubt_m) if back.doubts_m else drift._replace(slips_m=doubt_m)
        )

    def _drifted(self, entry: Entry, searches: list[Search]) -> Entry:
        """From the last search but one to the last. Only published places count: filled ones show no motion."""
        last_s, t_s, *_ = searches[-1]
        is_whole = t_s - last_s == SEARCH_EVERY_S
        earlier = {each.t_s: self._published(each.t_s).xy for each in searches[:-1]}
        last_seen_s = np.max([np.where(np.isfinite(xy[:, 0]), at_s, -np.inf) for at_s, xy in earlier.items()], axis=0)

        def drifted(sighting: Sighting) -> Sighting:
            banks, drift = sighting.banks, sighting.drift or Drift.none(earlier[last_s][sighting.banks.stakes])
            flow = last_flow(earlier, banks, self._m_per_day, [jump.t_s for jump in entry.jumps])

            def shift_m(at_s: float) -> np.ndarray:
                xy, _, age_s = self._published(at_s)
                return np.where(age_s[banks.stakes, None] < DAY_S, xy[banks.stakes] - banks.xy, np.nan)

            is_due = is_whole  # moves that are alike in every span pass for its flow
            is_due |= (np.isfinite(earlier[last_s][banks.stakes, 0]) & np.isnan(shift_m(t_s)[:, 0])).mean() > _MANY_LOST
            steps = _DRIFT_STEPS if is_due or drift.strays((t_s - last_s) / DAY_S, shift_m(t_s), flow) else 1
            between_s = np.linspace(last_s, t_s, steps + 1)[1:-1].round().tolist()
            stands, seen_s = sighting.stands or Stands.of(banks), last_seen_s.copy()
            for from_s, to_s in pairwise(sorted({last_s, *between_s, t_s})):
                drift = drift.silent_for(self._published(from_s).age_s[banks.stakes] / DAY_S)
                drift = drift.after((to_s - from_s) / DAY_S, shift_m(to_s), self._m_per_day, flow)
                stands = stands.after(banks, drift, xy := self._published(to_s).xy, seen_s, to_s)
                seen_s[np.isfinite(xy[:, 0])] = to_s
            drift = drift.silent_for(self._published(t_s).age_s[banks.stakes] / DAY_S)
            return sighting._replace(drift=drift, stands=stands)

        return entry._replace(sightings=list(map(drifted, entry.sightings)))

    def _entered(
        self, entries: list[Entry], found: list[Sighting], search: Search, seen_s: float | None = None
    ) -> list[Entry]:
        """`seen_s` is given for sightings from earlier searches."""
        (last_s, t_s, xy, *_), new = search, []
        for sighting in found:
            same = [entry for entry in entries if is_same(sighting, entry.sightings, xy)]
            if not same:
                new.append(sighting)
                continue
            is_old = not self._links.take(sighting.links).has_news(last_s, t_s).any()
            if is_old and seen_s is None and same[0].last_seen_s < t_s:
                continue  # it shows nothing new, and its places may be from another season
            now = {entry.id: entry for entry in joined(same, sighting, t_s, xy, self._links)}
            for was in same:
                if seen_s is not None and (own := now.get(was.id)):
                    now[was.id] = own._replace(first_seen_s=min(own.first_seen_s, seen_s), last_seen_s=was.last_seen_s)
            included = {entry.id for entry in same} - now.keys()
            entries = [now.get(entry.id, entry) for entry in entries if entry.id not in included]
        dates_s = on_cores(lambda sighting: seen_s or self._first_seen_s(sighting, search), new, _DATING_S)
        entries = entries.copy()
        for first_s, each in sorted(
            zip(dates_s, new, strict=True), key=lambda seen: (seen[0], seen[1].line.centroid.x)
        ):
            name = self._provisional(each, last_s, {entry.provisional for entry in entries})
            entries.append(Entry({}, name, first_s, t_s, [each], [each.jump] if each.jump else []))
        return entries

    def _provisional(self, sighting: Sighting, since_s: float, taken: set[str]) -> str:
        """The day of the search before, and two stakes that it runs between. No other crevasse can have that name.

        A number could pass to another: whether this one is listed at the next fixed search is not yet known.
        """
        ends = zip(self._links.a[sighting.links] + 1, self._links.b[sighting.links] + 1, strict=True)
        names = [f"{round(since_s / DAY_S, 2):g}d-{a}-{b}" for a, b in ends]
        return next((name for name in names if name not in taken), f"{round(since_s / DAY_S, 2):g}d-{len(taken)}")

    def _first_seen_s(self, sighting: Sighting, search: Search) -> float:
        """Looks around it at even steps since the last search."""
        if sighting.jump:
            return sighting.jump.known_s
        (last_s, t_s, xy, *_), (ranging, rows) = search, self._ranging_at(search.t_s).compacted()
        links, around = ranging.links, np.flatnonzero(np.isin(rows, sighting.links))
        placed = np.isfinite(xy[:, 0])
        near = placed & shapely.dwithin(sighting.line, shapely.points(np.nan_to_num(xy)), 4 * sighting.banks.scale_m)
        wanted = near[links.a] & near[links.b]
        next_s = next(search_s for search_s in search_times(t_s + SEARCH_EVERY_S) if search_s > last_s)
        steps_s = np.linspace(last_s, next_s, _DATING_STEPS + 1)[1:].round()
        for step_s in steps_s[steps_s < t_s].tolist():
            found = find_crevasses(link_rates(ranging, step_s, wanted=wanted), xy, self._range_m, around)
            if any(is_same(each.relinked(rows.take), [sighting], xy) for each in found):
                return step_s
        return t_s

    def gauges(self, t_s: float) -> tuple[list[Entry], Callable[[Entry], Gauge]]:
        """The crevasses in the order of `at`, and what gives the gauge that measures each."""
        entries, gauges_of = self._gauges(self._stock_at(float(t_s)))
        return entries, lambda entry: (own := gauges_of(entry))[_widest([each.total_m(t_s) for each in own])]

    def _gauges(self, stock: Stock) -> tuple[list[Entry], Callable[[Entry], list[Gauge]]]:
        """An entry has one for each of its stretches."""
        _, t_s, _, known_xy, *_ = stock.searches[-1]
        if not stock.entries:
            return [], lambda _: []
        ranging = self._ranging_at(t_s)
        places = {search.t_s: search.xy for search in stock.searches}
        cuts, _, steps = find_cuts(ranging, t_s, known_xy, self._range_m)
        cuts = Cuts.joined(cuts, overshoots(ranging))
        left = [each for each, _ in events(ranging._replace(steps=steps), t_s, known_xy, self._range_m, slack_s=1.0)]
        entries = [each.in_hindsight(cuts) for each in stock.entries]

        def gauges_of(entry: Entry) -> list[Gauge]:
            is_sure = not entry.sightings[0].is_suspected
            own = [each for each in entry.sightings if not (is_sure and each.is_suspected)]
            others = [other.sightings[0] for other in entries if other is not entry]
            others = [each for each in others if not (is_sure and each.is_suspected)]
            return [_gauge(sighting, others, ranging, cuts, left, places, entry.jumps) for sighting in own]

        return entries, gauges_of

    def _described(self, stock: Stock, history_points: int) -> _Listing:
        (_, t_s, xy, *_), (entries, gauges_of) = stock.searches[-1], self._gauges(stock)

        def describe(entry: Entry) -> _Measures:
            gauges = gauges_of(entry)
            measured = [(gauge.total_m(t_s), gauge.rate_m_per_day(t_s) or gauge.any_rate) for gauge in gauges]
            widest = _widest([total for total, _ in measured])
            (opening_m, m_per_day), gauge = measured[widest], gauges[widest]
            times_s = np.linspace(gauge.first_s, t_s, history_points + 1)[1:-1].round().tolist()
            history = [*((then_s, gauge.total_m(then_s)) for then_s in times_s), (t_s, opening_m)]
            if are_unsure(entry.sightings):
                history = [(then_s, width_m._replace(low=0.0)) for then_s, width_m in history]
            more = gauge.rate_m_per_day(t_s) is not None, gauge.unmeasured_s(t_s)
            return _Measures(_state(entry, measured, m_per_day, t_s), history[-1][1], m_per_day, history, *more)

        return _Listing(entries, xy, on_cores(describe, entries, _MEASURE_S * (history_points + 4)))


def _widest(totals_m: list[Interval]) -> int:
    """The first stretch is the clearest, so another counts only if it is surely wider."""
    return int(np.argmax([totals_m[0].value, *(total.low for total in totals_m[1:])]))


def _numbered(stock: Stock) -> Stock:
    entries, numbered = [], stock.numbered
    for entry in stock.entries:
        numbered += not entry.numbers
        entries.append(entry._replace(numbers=entry.numbers or {numbered: entry.sightings[0].links}))
    return Stock(stock.searches, entries, numbered)


def _gauge(
    sighting: Sighting,
    others: list[Sighting],
    ranging: Ranging,
    cuts: Cuts,
    changes: list[Steps],
    places: Mapping[float, np.ndarray],
    jumps: list[Jump],
) -> Gauge:
    times_s = list(places)

    def places_at(then_s: float) -> np.ndarray:
        after = min(bisect_right(times_s, then_s), len(times_s) - 1)
        before_s, after_s = times_s[max(after - 1, 0)], times_s[after]
        late = np.clip((then_s - before_s) / max(after_s - before_s, 1), 0, 1)
        return places[before_s] + late * (places[after_s] - places[before_s])

    then = np.full(places[times_s[-1]].shape, np.nan)
    then[sighting.banks.stakes] = sighting.banks.xy
    beside = [other for other in others if np.isin(other.banks.stakes, sighting.banks.stakes).any()]
    lines = [carried_shape(other.line, other._replace(drift=None), then) for other in beside]
    nudges, nudged = find_nudges(sighting.banks, ranging.links, ranging.sigma_m)
    cuts = Cuts.joined(cuts, nudged, *crushing(changes, sighting.banks, ranging.links))
    parts = in_parts(sighting.banks, sighting.stands or Stands.of(sighting.banks), ranging.links, cuts)
    return Gauge(parts, lines, ranging, times_s[-1], places_at, jumps, strength=sighting.strength, nudges=nudges)


def _state(entry: Entry, measured: list[tuple[Interval, Interval]], rate: Interval, t_s: float) -> str:
    """From the opening and the rate of each of its stretches. It is closed only if all of them are."""
    may_close = entry.last_seen_s != t_s and not entry.is_in_doubt
    is_still = all(own.low <= 0 or own.value < MIN_RATE_M_PER_DAY for _, own in measured)
    if may_close and is_still and all(total.low == 0 and total.high < SHUT_M for total, _ in measured):
        return "closed"
    if are_unsure(entry.sightings):
        return "suspected"
    return "opening" if rate.low > 0 else "closing" if rate.high < 0 else "open"
