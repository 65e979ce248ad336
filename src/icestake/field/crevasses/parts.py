"""The links beside a crevasse, in parts between which no stake changed its hole. The opening is added up over them."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.spatial import cKDTree

from icestake.field.crevasses.drift import Drift
from icestake.field.crevasses.opening_rate import Banks, band_bounds, banks_with, is_beside
from icestake.field.links.histories import Histories
from icestake.field.links.holes import Cuts, in_order

_MOVED_M = 5.0  # for the errors of two places
_FAR_M = 15.0  # one bank may move so far by itself, and shear may part a later stake so far from the nearest earlier


class Stands(NamedTuple):
    """Each hole that a stake has had beside a crevasse, where it lay at the sighting. The banks' own come first."""

    stake: np.ndarray
    xy: np.ndarray
    from_s: np.ndarray
    until_s: np.ndarray
    seen_s: np.ndarray  # when its stake last had a place

    @staticmethod
    def of(banks: Banks) -> "Stands":
        return Stands(banks.stakes, banks.xy, *np.outer((-np.inf, np.inf, -np.inf), np.ones(len(banks.stakes))))

    def after(self, banks: Banks, drift: Drift, xy: np.ndarray, seen_s: np.ndarray, t_s: float) -> "Stands":
        """Every stake stands at `xy` at `t_s`, and last had a place at `seen_s`. In between it was in either hole."""
        low, high = band_bounds(banks) + np.array([drift.ice_m.min(axis=0), drift.ice_m.max(axis=0)])
        placed = np.union1d(np.flatnonzero(((low <= xy) & (xy <= high)).all(axis=1)), self.stake)
        placed = placed[np.isfinite(xy[placed, 0])]
        nearest = cKDTree(banks.xy + drift.ice_m).query(xy[placed])[1]
        is_own = np.isin(placed, banks.stakes)
        nearest[is_own] = np.searchsorted(banks.stakes, placed[is_own])
        here = np.full(xy.shape, np.nan)
        here[placed] = xy[placed] - drift.ice_m[nearest]
        moved_m = np.where(np.isinf(self.until_s), np.hypot(*(here[self.stake] - self.xy).T), 0.0)
        has_moved = np.isin(self.stake, banks.stakes) & (moved_m > _MOVED_M)
        sides = banks.sides[np.searchsorted(banks.stakes, self.stake[has_moved])]
        has_left = (moved_m > _FAR_M) | (has_moved & (np.bincount(sides, minlength=2).min() > 1))
        last_s = np.maximum(seen_s[self.stake], self.seen_s)
        until_s = np.where(has_left, last_s, self.until_s)
        old = self._replace(until_s=until_s, seen_s=np.where(np.isfinite(xy[self.stake, 0]), t_s, last_s))
        new = np.setdiff1d(placed, self.stake[np.isinf(until_s)])
        new = new[is_beside(banks, here[new], len(self.stake))]
        more = (
            new,
            here[new],
            np.where(np.isfinite(seen_s[new]), t_s, -np.inf),
            *np.outer((np.inf, t_s), np.ones(len(new))),
        )
        return Stands(*map(np.concatenate, zip(old, more, strict=True)))

    def at(self, stake: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """The row of each stake's hole at each time, or -1."""
        order = np.argsort(in_order(self.stake, self.from_s))
        rows = order[np.searchsorted(in_order(self.stake, self.from_s)[order], in_order(stake, t_s), "right") - 1]
        return np.where(
            (self.stake[rows] == stake) & (self.from_s[rows] <= t_s) & (t_s <= self.until_s[rows]), rows, -1
        )


class Parts(NamedTuple):
    """Each hole counts as a stake of `banks`, and each part of a link's history as a link between two of them."""

    banks: Banks
    links: Histories
    link: np.ndarray  # the row of each part's whole link
    rider: np.ndarray  # the stake of each hole, if it was in it at the sighting and still is; else -1


def in_parts(banks: Banks, stands: Stands, links: Histories, cuts: Cuts) -> Parts:
    rows = np.flatnonzero(np.isin(links.a, stands.stake) & np.isin(links.b, stands.stake))
    own = links.take(rows)
    link = np.repeat(rows, np.diff(own.offsets))
    a, b = (stands.at(end[link], own.t_s) for end in (links.a, links.b))
    keys = np.stack([link, a, b, cuts.count_before(link, own.t_s)])
    is_held = (a >= 0) & (b >= 0)
    # After a cut, a link's ends are in their new holes, though it may take them days to find their places.
    starts = np.flatnonzero(np.diff(keys[[0, 3]], prepend=-1).any(axis=0))
    start = np.repeat(starts, np.diff(starts, append=len(link)))
    held = np.append(np.flatnonzero(is_held), len(link))
    first = held[held.searchsorted(start)]
    early = np.flatnonzero(
        (start > 0) & (link[start - 1] == link) & (np.arange(len(link)) < first) & (first < len(link))
    )
    early = early[start[first[early]] == start[early]]
    keys[:, early], is_held[early] = keys[:, first[early]], True
    own, keys = own.without(~is_held), keys[:, is_held]
    firsts = np.flatnonzero(np.diff(keys, prepend=-1).any(axis=0))
    link, a, b, _ = keys[:, firsts]
    parts = replace(own, a=a, b=b, offsets=np.append(firsts, len(own.t_s)))
    count = len(banks.stakes)
    rider = np.where(np.isinf(stands.until_s) & (np.arange(len(stands.stake)) < count), stands.stake, -1)
    return Parts(banks_with(banks, stands.stake[count:], stands.xy[count:]), parts, link, rider)
