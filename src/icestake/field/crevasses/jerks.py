"""Sudden changes of a crevasse that are too narrow to turn its links. A line through one would measure nothing."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from icestake.field.links.histories import Histories
from icestake.field.links.steps import find_steps
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.departures import FAINT_SIGMAS, SHEAR

_FEWEST_STEPS = 3


class Jerk(NamedTuple):
    t_s: float
    change_m: np.ndarray  # of each link; NaN unless it was read before and after
    variance: np.ndarray


def without_jerks(
    links: Histories, is_across: np.ndarray, sigma_m: float, fastest_m_per_day: float
) -> tuple[Histories, list[Jerk]]:
    """Takes each time at which links across changed faster than ice flows out of all the links' later readings."""
    steps = find_steps(links, FAINT_SIGMAS * sigma_m, SHEAR * fastest_m_per_day / DAY_S, np.inf)
    steps, jerks, every = steps.take(is_across[steps.link]), [], np.arange(len(links))
    while len(steps.link) >= _FEWEST_STEPS:
        spans = (steps.from_s < steps.to_s[:, None]) & (steps.to_s[:, None] <= steps.to_s)
        is_own = spans[spans.sum(axis=1).argmax()]
        own, steps = steps.take(is_own), steps.take(~is_own)
        from_s, to_s, size_m = own.from_s.max(), own.to_s.min(), np.median(np.abs(own.after_m - own.before_m))
        if len(own.link) < _FEWEST_STEPS or size_m <= fastest_m_per_day * (to_s - from_s) / DAY_S:
            continue
        links = links.without((from_s < links.t_s) & (links.t_s < to_s))
        last, (change_m, variance) = links.last_by(every, np.full(len(links), from_s)), np.full((2, len(links)), np.nan)
        last = last[is_read := (links.offsets[:-1] <= last) & (last + 1 < links.offsets[1:])]
        change_m[is_read] = links.range_m[last + 1] - links.range_m[last]
        variance[is_read] = sigma_m**2 * (1 / links.results[last] + 1 / links.results[last + 1])
        taken_m = np.repeat(np.nan_to_num(change_m), np.diff(links.offsets)) * (links.t_s >= to_s)
        links = replace(links, range_m=links.range_m - taken_m)
        jerks.append(Jerk(float(to_s), change_m, variance))
    return links, jerks
