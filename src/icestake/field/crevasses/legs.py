"""The spans of time in which a crevasse was measured. Between them, most of the links across it changed their holes."""

from typing import NamedTuple

import numpy as np

from icestake.field.links.histories import Histories

Span = tuple[float, float]

_USUAL = 0.25  # the share of a move's links that may have stopped before it begins, or go on only after it has ended
_FEW = 1 / 3  # of the links that held. Beside more that changed, some changed by too little to show


class Nudge(NamedTuple):
    """A move too small for any one link to show."""

    t_s: float
    step_m: float  # by which the links across grew then. A slab that slid would have made that a true change


def moves_across(parts: Histories, link: np.ndarray, is_across: np.ndarray, visit_s: float) -> list[Span]:
    """From the last readings before each move to the first after it, or to infinity. The oldest is first.

    Each of the `parts` is a stretch of its `link`'s history in one pair of holes. Those that end within `visit_s` of
    each other end by one move. One that changes only a few of the links across is no break in the measure.
    """
    sizes = np.diff(parts.offsets)
    rows = np.flatnonzero(is_across & (sizes > 1))
    first_s, last_s = parts.t_s[parts.offsets[rows]], parts.t_s[parts.offsets[rows + 1] - 1]
    has_ended = np.append((np.diff(link) == 0) & (sizes[1:] > 0), False)[rows]
    ends = np.flatnonzero(has_ended)[np.argsort(last_s[has_ended])]
    moves: list[Span] = []
    for own in np.split(ends, np.flatnonzero(np.diff(last_s[ends]) > visit_s) + 1) if len(ends) else ():
        from_s = float(np.quantile(last_s[own], _USUAL, method="lower"))
        kept = (first_s < from_s) & (last_s > last_s[own].max())
        if len(np.unique(link[rows[own]])) > _FEW * kept.sum():
            later = np.flatnonzero((first_s > from_s) & (last_s > last_s[own].max()))
            later_s = np.sort(first_s[later])[: len(np.unique(link[rows[own]]))]
            is_resumed = len(later_s) >= _USUAL * len(own)
            moves.append((from_s, float(np.quantile(later_s, 0.5, method="higher")) if is_resumed else np.inf))
    return moves


def legs_between(moves: list[Span], from_s: float, to_s: float) -> list[Span]:
    """What the moves leave of that span."""
    legs = []
    for start_s, end_s in [*moves, (np.inf, np.inf)]:
        if from_s < min(start_s, to_s):
            legs.append((from_s, min(start_s, to_s)))
        from_s = max(from_s, end_s)
    return legs
