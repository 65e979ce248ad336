"""Tells the steps that may not be the ice's from those that are. Their ground is barred either way."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.opening_rate import Banks
from icestake.field.crevasses.sudden import blocks, events, is_block
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts, find_holes
from icestake.field.links.leaps import find_leaps
from icestake.field.links.rates import Ranging
from icestake.field.links.steps import WIDE_M, Steps

_CRUSHED = 0.2  # of the steps. A gap that shuts may shorten fewer, where a stake is taken to be on the wrong bank


class Sorted(NamedTuple):
    cuts: Cuts
    blocks: list[Steps]  # whose steps are among the cuts
    steps: Steps  # that are left, the narrow ones too


def find_cuts(ranging: Ranging, t_s: float, xy: np.ndarray, range_m: float) -> Sorted:
    """At new holes, and round blocks."""
    leaps = find_leaps(ranging)
    holes, narrow = find_holes(leaps, xy), leaps.steps()
    every = Steps.joined(ranging.steps, uncut(narrow, _at(ranging.steps)))
    steps, missed, scattered = uncut(every, holes), [], Cuts(holes.link[:0], holes.t_s[:0])
    for visit, _ in events(ranging._replace(steps=every), t_s, xy, range_m, slack_s=1.0):
        left = uncut(visit, holes)
        if 0 < len(left.link) < len(visit.link) / 2:  # these are of further holes, which were not found one by one
            scattered = Cuts.joined(scattered, rim(left, ranging.links))
        elif is_block(left, ranging.links, xy):
            missed.append(left)
    moved = blocks(ranging._replace(steps=uncut(steps, scattered)), t_s, xy, range_m)
    rims = (rim(each, ranging.links) for each in (*moved, *missed))
    cuts = round_means(Cuts.joined(holes, scattered, *rims), ranging.links)
    return Sorted(cuts, moved, uncut(steps, cuts))


def crushing(changes: Sequence[Steps], banks: Banks, links: Histories) -> list[Cuts]:
    """Round those sudden changes that shortened links within either bank. This crevasse did not do that."""
    found = []
    for steps in changes:
        steps = steps.take(banks.holds(links.a[steps.link], links.b[steps.link]))
        is_crushed = (steps.after_m < steps.before_m) & ~banks.crossed_by(links.a[steps.link], links.b[steps.link])
        if len(steps.link) > 1 and is_crushed.mean() >= _CRUSHED:
            found.append(round_means(rim(steps, links), links))
    return found


def rim(block: Steps, links: Histories) -> Cuts:
    """Also the other links between the stakes of these steps, which changed by less."""
    ends = np.append(links.a[block.link], links.b[block.link])
    others = np.setdiff1d(np.flatnonzero(np.isin(links.a, ends) & np.isin(links.b, ends)), block.link)
    return Cuts.joined(_at(block), Cuts(others, np.full(len(others), block.to_s.min() - 0.5)))


def round_means(cuts: Cuts, links: Histories) -> Cuts:
    """A mean on either side of a cut may hold results from both holes, so it is cut off from both."""
    last, first, stop = links.last_by(cuts.link, cuts.t_s), links.offsets[cuts.link], links.offsets[cuts.link + 1]
    more = []
    for rows, by_s in ((last, -0.5), (last + 1, 0.5)):
        is_held = (first <= rows) & (rows < stop)
        rows = rows[is_held]
        more.append(Cuts(cuts.link[is_held], links.t_s[rows] + by_s).take(links.results[rows] > 1))
    return Cuts.joined(cuts, *more)


def overshoots(ranging: Ranging) -> Cuts:
    """Where a link fell far below any length that it has had. No crevasse closes by more than it is wide."""
    links, steps = ranging.links, ranging.steps
    fell = steps.take(steps.after_m < steps.before_m)
    spans = zip(links.offsets[fell.link], links.last_by(fell.link, fell.from_s) + 1, strict=True)
    least_m = np.fmin([links.range_m[first:stop].min(initial=np.inf) for first, stop in spans], fell.before_m)
    return _at(fell.take(fell.after_m < least_m - WIDE_M))


def uncut(steps: Steps, cuts: Cuts) -> Steps:
    return steps.take(cuts.count_before(steps.link, steps.from_s) == cuts.count_before(steps.link, steps.to_s))


def _at(steps: Steps) -> Cuts:
    return Cuts(steps.link, steps.to_s - 0.5)
