"""Times at which stakes beside a crevasse moved against their own bank, by too little for any one link to show.

A row that is set back by a metre lengthens the links across, and shortens as many behind it. No gap does both.
See journal/crevasses/a-small-move-stayed-in-the-width.md.
"""

import numpy as np

from icestake.field.crevasses.cuts import round_means
from icestake.field.crevasses.legs import Nudge
from icestake.field.crevasses.opening_rate import Banks
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts
from icestake.stake.ports import DAY_S

_EVERY_S, _NEAR_S = DAY_S / 4, 4 * DAY_S  # between the times that are tried, and to each side of one
_RATE_M_PER_DAY = 0.3  # the standard deviation of a rate that no readings show
_MODEL_ERROR_M = 0.06  # a change of pace bends a link's line
_STEP_SIGMAS, _LEAST_M, _MOST_M = 2.5, 0.25, 2.5  # wider moves are found link by link
_FEWEST, _LEAST_SHARE = 4, 0.05  # of the links within a bank, besides those of the two stakes with most
_FEWEST_IF_NARROWED = 1  # since a gap seldom narrows at once
_WIDEST = 0.9  # the quantile of some steps that stands for the widest


def find_nudges(banks: Banks, links: Histories, sigma_m: float) -> tuple[list[Nudge], Cuts]:
    """And cuts on each side of them, in all the links of the banks."""
    held = np.flatnonzero(banks.holds(links.a, links.b) & (np.diff(links.offsets) > 0))
    is_across = banks.crossed_by(links.a[held], links.b[held])
    front = np.append(links.a[held[is_across]], links.b[held[is_across]])
    is_near = np.isin(links.a[held], front) | np.isin(links.b[held], front)
    own, is_across, nudges = links.take(held[is_near]), is_across[is_near], list[Nudge]()
    if is_across.any():
        times_s = _EVERY_S * np.arange(own.t_s.min() // _EVERY_S + 1, own.t_s.max() / _EVERY_S)
        step_m, error_m = _steps(own, times_s, sigma_m)
        sigmas = step_m / error_m
        has_stepped = (np.abs(sigmas) > _STEP_SIGMAS) & (np.abs(step_m) > _LEAST_M)
        # What goes the way of the links across may be a gap beside this one, or this one's own, if it is misdrawn.
        way = np.sign(sigmas[:, is_across].sum(axis=1, keepdims=True))
        is_against = has_stepped & ~is_across & (np.sign(step_m) != way)
        clearness = np.where(is_against.sum(axis=1) > 2, (sigmas**2 * has_stepped).sum(axis=1), 0.0)
        while clearness.any():
            at = clearness.argmax()
            clearness[np.abs(times_s - times_s[at]) < _NEAR_S] = 0
            least = max(_FEWEST, _LEAST_SHARE * (np.isfinite(error_m[at]) & ~is_across).sum())
            is_small = np.quantile(np.abs(step_m[at, has_stepped[at]]), _WIDEST) < _MOST_M
            if way[at, 0] < 0 and (has_stepped[at] & is_across).sum() >= _FEWEST:
                least = _FEWEST_IF_NARROWED
            if is_small and _less_two_stakes(own.a[is_against[at]], own.b[is_against[at]]) >= least:
                size_m = np.quantile(way[at] * step_m[at, is_across], _WIDEST)
                nudges.append(Nudge(float(times_s[at]), float(way[at, 0] * max(size_m, 0))))
    cuts = Cuts(np.tile(held, len(nudges)), np.repeat([each.t_s for each in nudges], len(held)))
    beside = (cuts._replace(t_s=cuts.t_s + by_s) for by_s in (-_EVERY_S, _EVERY_S))
    return nudges, Cuts.joined(round_means(cuts, links), *beside)


def _steps(links: Histories, times_s: np.ndarray, sigma_m: float) -> tuple[np.ndarray, np.ndarray]:
    """For each time and link: the step between two lines of one slope, and its error. That is infinite if unread."""
    days, weight = links.t_s / DAY_S, links.results / sigma_m**2
    grown_m = links.range_m - np.repeat(links.range_m[links.offsets[:-1]], np.diff(links.offsets))
    terms = weight * np.stack([np.ones(len(days)), days, grown_m, days**2, days * grown_m])
    sums, every = np.pad(terms.cumsum(axis=1), ((0, 0), (1, 0))), np.tile(np.arange(len(links)), len(times_s))
    ends_s = -_NEAR_S, -_EVERY_S / 2, _EVERY_S / 2, _NEAR_S  # a mean from between may hold results from both holes
    stops = np.array([links.last_by(every, np.repeat(times_s + by_s, len(links))) + 1 for by_s in ends_s])
    total, on_days, on_m, on_days2, on_both = sums[:, stops[1::2]] - sums[:, stops[::2]]  # before, and after
    is_read = (total > 0).all(axis=0)
    total = np.where(is_read, total, 1.0)
    spread = (on_days2 - on_days**2 / total).sum(axis=0) * is_read + _RATE_M_PER_DAY**-2
    m_per_day = (on_both - on_days * on_m / total).sum(axis=0) / spread
    apart_days, apart_m = (np.diff(each / total, axis=0)[0] for each in (on_days, on_m))
    error_m = np.sqrt((1 / total).sum(axis=0) + apart_days**2 / spread + _MODEL_ERROR_M**2)
    step_m, shape = (apart_m - m_per_day * apart_days) * is_read, (len(times_s), len(links))
    return step_m.reshape(shape), np.where(is_read, error_m, np.inf).reshape(shape)


def _less_two_stakes(a: np.ndarray, b: np.ndarray) -> int:
    """How many of these links are left without the two stakes that have most. Those may be on the wrong bank."""
    for _ in range(2):
        busiest = np.bincount(np.append(a, b), minlength=1).argmax()
        a, b = a[is_left := (a != busiest) & (b != busiest)], b[is_left]
    return len(a)
