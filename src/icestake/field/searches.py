"""When the record is searched for crevasses, and what one search finds. Neither depends on anything recorded later."""

from collections.abc import Callable
from itertools import count, takewhile
from typing import NamedTuple

import numpy as np

from icestake.field.breaks import find_gaps
from icestake.field.crevasses import Sighting, find_crevasses
from icestake.field.drift import eves_of_replanting_s, eves_of_straying_s
from icestake.field.rates import Ranging, link_rates
from icestake.stake.ports import DAY_S

_EARLY_DAYS = (0.25, 1.0, 2.5, 5.0)
_EVERY_DAYS = 10.0
SEARCH_EVERY_S = _EVERY_DAYS * DAY_S  # a stake that has died since the last search has readings to show
_START_HOURS = (0.25, 0.5, 1.0, 2.0, 4.0)  # stakes are placed at some time in these, before the first search


class Published(NamedTuple):
    """Every stake at one time. Places are NaN where there is none."""

    xy: np.ndarray
    searched_xy: np.ndarray  # also for those that have widened in a silence of up to `SEARCH_EVERY_S`
    age_s: np.ndarray


class Search(NamedTuple):
    since_s: float  # of the search before it
    t_s: float
    xy: np.ndarray


def search_times(until_s: float) -> list[float]:
    """The fixed ones."""
    later = takewhile(lambda day: day * DAY_S <= until_s, count(_EVERY_DAYS, _EVERY_DAYS))
    return [day * DAY_S for day in (*_EARLY_DAYS, *later) if day * DAY_S <= until_s]


def start_times(until_s: float) -> list[float]:
    """At which the places of the first hours are compared."""
    return [3600 * hour for hour in _START_HOURS if 3600 * hour < until_s]


def searches_up_to(t_s: float, published: Callable[[float], Published], m_per_day: float) -> list[Search]:
    """After the last fixed search before `t_s`: the eve of each replanting, and then `t_s`.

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
    times_s = [*(each for each in eves_s if each < t_s), t_s]
    before_s = [max(fixed_s, default=0.0), *times_s[:-1]]
    return [Search(since_s, at_s, published(at_s).searched_xy) for since_s, at_s in zip(before_s, times_s, strict=True)]


def sight(
    ranging: Ranging, search: Search, range_m: float, around: np.ndarray | None = None
) -> tuple[list[Sighting], list[Sighting]]:
    """What the rates show, and the sudden gaps. `around` narrows the first to the surroundings of these links."""
    since_s, t_s, xy = search
    found = find_crevasses(link_rates(ranging, t_s), xy, range_m, around)
    return found, find_gaps(ranging, since_s, t_s, xy, range_m, found)
