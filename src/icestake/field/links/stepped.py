"""Links whose length has changed at once, and has not come back.

A gap, a sliding slab, a stake that was replanted or has sunk, and a faulty radio all do that. Their readings can be
alike, so the ground round each such link is closed whatever the cause, and whether or not a crevasse is listed.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from icestake.field.links.histories import Histories
from icestake.field.links.pauses import uneven_steps
from icestake.field.links.steps import Steps, find_steps
from icestake.stake.ports import DAY_S, DataSheet
from icestake.stake.uplink.departures import FAINT_SIGMAS, PAUSE_S, SHEAR, STEP_SIGMAS

_SURGE = 3.0  # times its own rate: how fast a link may change where the ice surges
_TREND_READINGS, _TREND_SIGMAS = 8, 3.0
_LEVEL_READINGS = 3
_MOST_STATED_M = 1 / STEP_SIGMAS  # more noise would hide a metre, so it counts only if the readings show it
_LONGEST = 1.5  # in radio ranges: any longer reading is wild

Outran = Callable[[np.ndarray, np.ndarray], np.ndarray]  # whether each stake went further than ice can, at each time


class Suspects(NamedTuple):
    """Links that a gap may cross."""

    link: np.ndarray
    sound_s: np.ndarray  # when each was last seen sound
    since_s: np.ndarray  # of the newest evidence against it

    @classmethod
    def none(cls) -> "Suspects":
        return cls(np.empty(0, int), np.empty(0), np.empty(0))

    def take(self, rows: np.ndarray) -> "Suspects":
        return Suspects(*(column[rows] for column in self))


def stepped_links(
    links: Histories, t_s: float, sigma_m: float, sheet: DataSheet, outran: Outran, xy: np.ndarray
) -> Suspects:
    """By the readings known at `t_s`. `links` still hold their wild ones, and `sigma_m` is their measured noise.

    `xy` has a rough place for each stake, or NaN.
    A crew that sets both stakes back to their grid restores the link's length, and leaves the gap open.
    """
    sigma_m, longest_m = max(sigma_m, min(sheet.ranging.sigma_m, _MOST_STATED_M)), _LONGEST * sheet.radio.range_m
    fastest_m_per_s = 2 * sheet.terrain.max_speed_m_per_day / DAY_S
    leaps = np.flatnonzero(np.abs(np.diff(links.range_m)) > FAINT_SIGMAS * sigma_m)
    leaps = leaps[~np.isin(leaps + 1, links.offsets)]
    paused = links.link_of(leaps[links.t_s[leaps + 1] - links.t_s[leaps] >= PAUSE_S])
    rows = np.union1d(links.link_of(leaps), _beside(links, paused))
    links = links.take(rows).until(t_s)
    links = links.without(~((links.range_m > 0) & (links.range_m < longest_m)))
    steps = find_steps(links, FAINT_SIGMAS * sigma_m, SHEAR * fastest_m_per_s, longest_m)
    is_clear = _beyond_their_trends(steps, links, sigma_m, fastest_m_per_s)
    uneven, left_m = uneven_steps(links, xy, PAUSE_S, FAINT_SIGMAS * sigma_m)
    clear = np.append(steps.readings[is_clear, 1], uneven.readings[left_m > STEP_SIGMAS * sigma_m, 1])
    steps = Steps.joined(steps, uneven.take(~np.isin(uneven.readings[:, 1], steps.readings[:, 1])))
    is_clear = np.isin(steps.readings[:, 1], clear)
    is_clear[is_clear] = _are_confirmed(steps.take(is_clear), links, STEP_SIGMAS * sigma_m)
    suspects, change_m, is_back = _changes(steps.take(_along(steps, links, is_clear)), links, FAINT_SIGMAS * sigma_m)
    if is_back.any():
        back = suspects.take(is_back)
        is_back[is_back] = ~(outran(links.a[back.link], back.since_s) & outran(links.b[back.link], back.since_s))
    suspects, change_m = suspects.take(~is_back), change_m[~is_back]
    suspects = suspects.take(_beside_a_longer_one(links.a[suspects.link], links.b[suspects.link], change_m > 0))
    return suspects._replace(link=rows[suspects.link])


def _beside(links: Histories, rows: np.ndarray) -> np.ndarray:
    """The links that have an end within one hop of these."""
    for _ in range(2):
        ends = np.append(links.a[rows], links.b[rows])
        rows = np.flatnonzero(np.isin(links.a, ends) | np.isin(links.b, ends))
    return rows


def level_m(
    links: Histories, stop: np.ndarray, start: np.ndarray, sigma_m: float = np.inf
) -> tuple[np.ndarray, np.ndarray]:
    """The mean of the last few readings from each row `start` up to `stop`, or NaN; and the results in that mean.

    Given their noise, those that lie a step from the last are left out.
    """
    rows = stop[:, None] - np.arange(1, _LEVEL_READINGS + 1)
    is_read, (weights, ranges_m) = rows >= start[:, None], np.zeros((2, *rows.shape))
    weights[is_read], ranges_m[is_read] = links.results[rows[is_read]], links.range_m[rows[is_read]]
    weights *= np.abs(ranges_m - ranges_m[:, :1]) < STEP_SIGMAS * sigma_m
    results = np.where(weights.any(axis=1), weights.sum(axis=1), np.nan)
    return (weights * ranges_m).sum(axis=1) / results, results


def _beyond_their_trends(steps: Steps, links: Histories, sigma_m: float, fastest_m_per_s: float) -> np.ndarray:
    """Readings may be a day apart, in which shear changes a link by metres. Its earlier readings show that."""
    last = steps.readings[:, 1]
    first = np.maximum(last - _TREND_READINGS, links.offsets[steps.link])
    span_s = np.maximum(links.t_s[last] - links.t_s[first], 1.0)
    trend_m = _SURGE * np.abs(links.range_m[last] - links.range_m[first]) + _TREND_SIGMAS * 2**0.5 * sigma_m
    flow_m = np.minimum(trend_m / span_s, fastest_m_per_s) * (steps.to_s - steps.from_s)
    return np.abs(steps.after_m - steps.before_m) > STEP_SIGMAS * sigma_m + flow_m


def _are_confirmed(steps: Steps, links: Histories, least_m: float) -> np.ndarray:
    """By a second reading on each side, or by another link of one of its stakes that stepped with it.

    That is asked since radios glitch. A tape that shows growth needs neither: a crew seldom measures twice.
    """
    earlier_m, _, _, later_m = links.range_m[steps.readings].T
    is_repeated = steps.is_sure & (np.sign(steps.after_m - steps.before_m) * (later_m - earlier_m) > least_m)
    newest = zip(links.pairs[steps.link].tolist(), steps.to_s.tolist(), strict=True)
    is_taped = np.array([each in links.taped for each in newest], bool) & (steps.after_m > steps.before_m)
    return is_repeated | is_taped | np.isin(steps.readings[:, 1], steps.in_company(links).readings[:, 1])


def _along(steps: Steps, links: Histories, is_clear: np.ndarray) -> np.ndarray:
    """The steps that a chain of others at the same time joins to a clear one, stake by stake."""
    step = np.tile(np.arange(len(is_clear)), 2)
    stake = np.append(links.a[steps.link], links.b[steps.link])
    ends = coo_array((np.ones(len(step)), (step, stake)), (len(is_clear), stake.max(initial=0) + 1))
    one, other = (ends @ ends.T).nonzero()
    at_once = (steps.from_s[one] < steps.to_s[other]) & (steps.from_s[other] < steps.to_s[one])
    return _joined(one[at_once], other[at_once], is_clear)


def _joined(one: np.ndarray, other: np.ndarray, is_marked: np.ndarray) -> np.ndarray:
    """The nodes that these edges join to a marked one."""
    _, group = connected_components(coo_array((np.ones(len(one)), (one, other)), (len(is_marked),) * 2), directed=False)
    return np.isin(group, group[is_marked])


def _changes(steps: Steps, links: Histories, slack_m: float) -> tuple[Suspects, np.ndarray, np.ndarray]:
    """Each link that has stepped, what its first step or all of them added, if more, and whether it is back.

    It is once later steps undo its first, or its newest readings have its length from before that.
    """
    link, first, owner = np.unique(steps.link, return_index=True, return_inverse=True)
    change_m = np.bincount(owner, steps.after_m - steps.before_m, len(link))
    before_m = level_m(links, steps.readings[first, 1] + 1, links.offsets[link])[0]
    newest_m = links.range_m[links.offsets[link + 1, None] - (1, 2)]
    is_back = (np.abs(change_m) < slack_m) | (np.abs(newest_m - before_m[:, None]) < slack_m).all(axis=1)
    since_s = np.full(len(link), -np.inf)
    np.maximum.at(since_s, owner, steps.to_s)
    first_m = (steps.after_m - steps.before_m)[first]
    return Suspects(link, steps.from_s[first], since_s), np.maximum(change_m, first_m), is_back


def _beside_a_longer_one(a: np.ndarray, b: np.ndarray, is_longer: np.ndarray) -> np.ndarray:
    """A gap that slips shortens some links. Where all have shortened, a gap has shut or a radio has come right."""
    return _joined(a, b, np.isin(np.arange(b.max(initial=0) + 1), a[is_longer]))[a]
