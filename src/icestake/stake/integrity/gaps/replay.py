"""Goes through a stake's logs as a stake that had been running would have, from where the last time left off.

A reading that comes late is seldom more than a few days old, so the histories as they stood before those days are
kept. They are used again only if the logs up to there are what they were.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterator, Mapping
from itertools import groupby
from typing import NamedTuple

import numpy as np

from icestake.stake.integrity.gaps.history import History, Rate
from icestake.stake.integrity.gaps.opening import FEWEST_ACROSS, LINK_SIGMAS
from icestake.stake.ledger.disk import Entry
from icestake.stake.ports import DAY_S, Reading

LOOK_S = 7200.0
LEAST_M_PER_S = 0.02 / DAY_S
LATE_S = 4 * DAY_S  # 52 of 54 late readings came within this, with rounds of six hours
MOST_VIEWS = 128  # that are kept, of about 4 kB each

Histories = dict[int, History]  # by address
View = dict[int, tuple[list[Rate], float]]  # by address: a link's rates, and the shortest range that it has had


def view_of(histories: Histories) -> View:
    return {address: (history.rates(), history.least_m) for address, history in histories.items()}


def stretching(view: View, offsets: Mapping[int, complex], least: float) -> Iterator[tuple[int, list[np.ndarray]]]:
    """For the latest rates and the trends, if any is fast: how many grow; addresses, offsets, rates, errors."""
    spans: tuple[list, list] = [], []
    for address, (rates, _) in view.items():
        if address in offsets:
            for links, (rate, sigma) in zip(spans, rates, strict=False):
                links.append((address, offsets[address], rate, math.hypot(sigma, least / 10)))
    for links in spans:
        if fast := [rate for _, _, rate, sigma in links if abs(rate) > max(least / 2, LINK_SIGMAS * sigma)]:
            yield sum(rate > 0 for rate in fast), list(map(np.array, zip(*links, strict=True)))


def _may_widen(view: View) -> bool:
    """Whether enough links grow for a crack, whatever their bearings and the ice's speed."""
    growing = [0, 0]
    for rates, _ in view.values():
        for span, (rate, sigma) in enumerate(rates):
            growing[span] += rate > LEAST_M_PER_S / 2 and rate > LINK_SIGMAS * sigma
    return max(growing) >= FEWEST_ACROSS


class _Stage(NamedTuple):
    """How things stood after so many entries."""

    entries: int
    digest: int
    histories: Histories
    views: list[View]


class Replay:
    def __init__(self) -> None:
        self._stage = _Stage(0, 0, {}, [])

    def run(
        self, past: list[Entry], undated_m: dict[int, float], add: Callable[[Histories, int, Reading], bool]
    ) -> tuple[Histories, list[View]]:
        """`past` is oldest first, and `add` goes by `undated_m`. Also returns the looks that may have shown a crack."""
        done, digest, histories, views = self._stage
        is_whole = not 0 < done < len(past) or _look_of(past[done - 1]) < _look_of(past[done])
        if not (is_whole and digest == _digest(past[:done], undated_m)):
            self._stage = done, _, histories, views = _Stage(0, 0, {}, [])
        histories, views = _copy(histories), list(views)
        settled = bisect_left(past, _look_of(past[-1]) - LATE_S // LOOK_S, key=_look_of) if past else 0
        for _, batch in groupby(past[done:], _look_of):
            for entry in batch:
                add(histories, entry.peer, entry.reading)
                done += 1
            is_kept = _may_widen(view := view_of(histories))
            views += [view] * is_kept
            if done <= settled and len(views) <= MOST_VIEWS and (done == settled or len(views) * is_kept == MOST_VIEWS):
                self._stage = _Stage(done, _digest(past[:done], undated_m), _copy(histories), list(views))
        return histories, views


def _look_of(entry: Entry) -> float:
    return entry.reading.t_s // LOOK_S


def _digest(entries: list[Entry], undated_m: dict[int, float]) -> int:
    """In another process it may differ, which only costs time."""
    return hash((*[each.reading for each in entries], *undated_m.items()))


def _copy(histories: Histories) -> Histories:
    return {address: history.copy() for address, history in histories.items()}
