"""When the record is searched for crevasses, and what one search finds. Neither depends on anything recorded later."""

from collections.abc import Callable
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.crevasses.brinks import Travel, may_be_a_brink
from icestake.field.crevasses.cuts import find_cuts, rim, uncut
from icestake.field.crevasses.detect import Sighting, find_crevasses
from icestake.field.crevasses.drift import eves_of_replanting_s, eves_of_straying_s
from icestake.field.crevasses.nudges import find_nudges
from icestake.field.crevasses.sudden import behind, breaks, events, find_gaps
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts
from icestake.field.links.link_fit import MONTH_DAYS
from icestake.field.links.rates import Ranging, link_rates
from icestake.field.links.steps import WIDE_M, Steps
from icestake.field.places import fill_places
from icestake.stake.ports import DAY_S

_EARLY_DAYS = (0.25, 1.0, 2.5, 5.0)
_EVERY_DAYS = 10.0
SEARCH_EVERY_S = _EVERY_DAYS * DAY_S  # a stake that has died since the last search has readings to show
_START_HOURS = (0.25, 0.5, 1.0, 2.0, 4.0)  # stakes are placed at some time in these, before the first search
_FEWEST_NARROW = 6  # steps of under 5 m that list a gap by themselves
_FEWEST_HOLES, _HOLES_STRENGTH = 3, 4.0  # see journal/crevasses/holes-that-lined-up.md
_FURTHER = 0.5  # in radio ranges: a line through steps runs so far past the outermost, at both ends together
_OUTRAN_M = 15.0  # beyond the speed bound. After a shorter move, a line drawn at the new places is still in its strip


class Published(NamedTuple):
    """Every stake at one time. Places are NaN where there is none."""

    xy: np.ndarray
    searched_xy: np.ndarray  # also for those that have widened in a silence of up to `SEARCH_EVERY_S`
    age_s: np.ndarray


class Search(NamedTuple):
    since_s: float  # of the search before it
    t_s: float
    xy: np.ndarray
    known_xy: np.ndarray  # also for those that have lost their place since then, as a stake does when it is moved
    replanted_s: np.ndarray  # for each stake, the last search before it outran the ice; or minus infinity
    travel: Travel


def search_times(until_s: float) -> list[float]:
    """The fixed ones."""
    later = takewhile(lambda day: day * DAY_S <= until_s, count(_EVERY_DAYS, _EVERY_DAYS))
    return [day * DAY_S for day in (*_EARLY_DAYS, *later) if day * DAY_S <= until_s]


def start_times(until_s: float) -> list[float]:
    """At which the places of the first hours are compared."""
    return [3600 * hour for hour in _START_HOURS if 3600 * hour < until_s]


def searches_up_to(
    t_s: float, last: Search | None, published: Callable[[float], Published], m_per_day: float
) -> list[Search]:
    """After the `last` fixed search before `t_s`: the eve of each replanting, and then `t_s`.

    Any later search would put what the older readings show where the stakes now stand.
    """
    fixed_s = [each for each in search_times(t_s) if each < t_s]

    def places_at(at_s: float) -> np.ndarray:
        return published(at_s).xy

    def span(*ends_s: float) -> dict[float, np.ndarray]:
        return {at_s: published(at_s).searched_xy for at_s in ends_s}

    eves_s: list[float] = []
    for first_s in fixed_s[-1:] or start_times(t_s):
        if first_s > max(eves_s, default=0):
            eves_s += eves_of_replanting_s(places_at, span(first_s, t_s), m_per_day)
    if len(fixed_s) > 1 and not eves_s:
        eves_s = eves_of_straying_s(places_at, span(fixed_s[-1], t_s), span(*fixed_s[-2:]))
    searches = []
    for at_s in (*(each for each in eves_s if each < t_s), t_s):
        last = _following(last, at_s, published(at_s).searched_xy, m_per_day)
        searches.append(last)
    return searches


def _following(last: Search | None, t_s: float, xy: np.ndarray, m_per_day: float) -> Search:
    if last is None:
        return Search(0.0, t_s, xy, xy, np.full(len(xy), -np.inf), Travel(np.zeros_like(xy), np.zeros(len(xy))))
    known_xy = xy.copy()
    fill_places(known_xy, last.known_xy)
    has_outrun = np.hypot(*(xy - last.xy).T) > m_per_day * (t_s - last.t_s) / DAY_S + _OUTRAN_M
    travel = last.travel.after(xy - last.xy, (t_s - last.t_s) / DAY_S, ~has_outrun)
    return Search(last.t_s, t_s, xy, known_xy, np.where(has_outrun, last.t_s, last.replanted_s), travel)


def sight(ranging: Ranging, search: Search, range_m: float, around: np.ndarray | None = None) -> list[list[Sighting]]:
    """What each way of looking shows. `around` narrows those by rates to the surroundings of these links."""
    (since_s, t_s, xy, known_xy, *_), links = search, ranging.links
    cuts, moved, steps = find_cuts(ranging, t_s, known_xy, range_m)
    ranging = ranging._replace(steps=uncut(ranging.steps, cuts))
    by_rates = _through_nudges(ranging, cuts, steps, search, range_m, around)
    is_holed = _holed(cuts.take(cuts.t_s > t_s - MONTH_DAYS * DAY_S), links, len(xy))
    by_rates = [[_doubted_among(each, is_holed) for each in found] for found in by_rates]
    by_rates = [[_doubted_on_a_brink(each, ranging, search) for each in found] for found in by_rates]
    sighted = [each for found in by_rates for each in found]
    gaps = find_gaps(ranging, since_s, t_s, xy, range_m, sighted)

    disturbed = cuts.link[cuts.t_s > since_s - SEARCH_EVERY_S]  # among new holes, some steps line up by chance
    disturbed = np.append(links.a[disturbed], links.b[disturbed])
    steps = steps.take(~np.isin(links.a[steps.link], disturbed) | ~np.isin(links.b[steps.link], disturbed))
    barred = shapely.union_all([each.hazard for each in (*sighted, *gaps)])
    narrow = [  # the last resort
        each
        for each in find_gaps(ranging._replace(steps=steps), since_s, t_s, xy, range_m)
        if len(each.links) >= _FEWEST_NARROW and each.line.difference(barred).length > _FURTHER * range_m
    ]
    slid = [behind(block, links, known_xy, range_m) for block in moved if block.known_s.max() > since_s]
    return [*by_rates, gaps, narrow, slid]


def _holed(cuts: Cuts, links: Histories, stakes: int) -> np.ndarray:
    """A mask of the stakes all of whose links are cut."""
    is_holed, whole = np.zeros(stakes, bool), np.setdiff1d(np.arange(len(links)), cuts.link)
    is_holed[np.append(links.a[cuts.link], links.b[cuts.link])] = True
    is_holed[np.append(links.a[whole], links.b[whole])] = False
    return is_holed


def _doubted_among(sighting: Sighting, is_holed: np.ndarray) -> Sighting:
    has_holes = is_holed[sighting.banks.stakes].sum() >= _FEWEST_HOLES
    return sighting._replace(is_faint=True) if has_holes and sighting.strength < _HOLES_STRENGTH else sighting


def _doubted_on_a_brink(sighting: Sighting, ranging: Ranging, search: Search) -> Sighting:
    is_explained = may_be_a_brink(sighting, ranging, search.travel, search.t_s)
    return sighting._replace(is_faint=True) if is_explained else sighting


def _through_nudges(
    ranging: Ranging, cuts: Cuts, steps: Steps, search: Search, range_m: float, around: np.ndarray | None
) -> list[list[Sighting]]:
    """A line whose stakes were nudged may run along the wrong lane. So it is only suspected, and sought again."""
    sure, doubted, nudged = list[list[Sighting]](), list[list[Sighting]](), list[Cuts]()
    for found in _in_each_part(ranging, cuts, steps, search, range_m, around):
        own = [(each, find_nudges(each.banks, ranging.links, ranging.sigma_m)[1]) for each in found]
        sure.append([each for each, its in own if not len(its.link)])
        doubted.append([each._replace(is_faint=True, strength=0.0) for each, its in own if len(its.link)])
        nudged += [its for _, its in own if len(its.link)]
    if not nudged:
        return sure
    across = np.concatenate([each.links for found in doubted for each in found])
    return [*sure, *_in_each_part(ranging, Cuts.joined(cuts, *nudged), steps, search, range_m, across), *doubted]


def _in_each_part(
    ranging: Ranging, cuts: Cuts, steps: Steps, search: Search, range_m: float, around: np.ndarray | None
) -> list[list[Sighting]]:
    """By the rates since each link's last cut or wide step, up to its first new one, and through the steps of gaps.

    A slope through a wide step shows how far its gap runs, but casts echoes beside it.
    """
    (since_s, t_s, xy, *_), links, wide = search, ranging.links, ranging.steps
    # Stakes that were replanted together keep their links, but what those showed before lies elsewhere.
    replanted_s = np.minimum(search.replanted_s[links.a], search.replanted_s[links.b])
    carried = Cuts(np.arange(len(links)), replanted_s).take(np.isfinite(replanted_s))
    sudden = (each for each, _ in events(ranging._replace(steps=steps), t_s, xy, range_m))
    every = Cuts.joined(cuts, *(rim(each, links) for each in sudden if _is_wide(each)))
    found = [_by_rates(ranging, Cuts.joined(every, carried), None, search, range_m, around)]
    new = every.take((every.t_s > since_s) & (True if around is None else np.isin(every.link, around)))
    if len(new.link):
        old = Cuts.joined(every.take(every.t_s <= since_s), carried)
        found.append(_by_rates(ranging, old, new, search, range_m, new.link))
    lately = breaks(ranging._replace(steps=wide.take(wide.known_s > since_s - SEARCH_EVERY_S)), t_s, xy, range_m)
    if len(stepped := np.concatenate([wide.link[:0], *(each.link for each in lately)])):
        through = _by_rates(ranging, cuts, None, search, range_m, stepped)
        found.append([each for each in through if np.isin(each.links, stepped).any()])
    return found


def _is_wide(steps: Steps) -> bool:
    return bool(np.abs(steps.after_m - steps.before_m).max() > WIDE_M)


def _by_rates(
    ranging: Ranging, after: Cuts, before: Cuts | None, search: Search, range_m: float, around: np.ndarray | None
) -> list[Sighting]:
    """In each link's readings `after` the last of some cuts, and `before` the first of others."""
    links = ranging.links
    from_s, to_s = np.full(len(links), -np.inf), np.full(len(links), np.inf)
    np.maximum.at(from_s, after.link, after.t_s)
    if before:
        np.minimum.at(to_s, before.link, before.t_s)
    return find_crevasses(link_rates(ranging, search.t_s, within_s=(from_s, to_s)), search.xy, range_m, around)
