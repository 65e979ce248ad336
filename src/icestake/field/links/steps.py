"""Links whose length changed at once by more than ice can flow. A slope through such a link means nothing."""

from typing import NamedTuple

import numpy as np

from icestake.field.links.histories import Histories
from icestake.kernel_cache import cached_kernel

WIDE_M = 5.0  # narrower gaps tear few links, and show in the rates
_LEFT_SHARE = 0.25  # of a rise: if the next reading leaves more, it may be a gap that narrows, and no glitch
_MOST_FLOW_M = 10.0  # however long the pause: ice that stretches a link by more has broken


class Steps(NamedTuple):
    """Each lies between two successive readings of its link."""

    link: np.ndarray
    from_s: np.ndarray
    to_s: np.ndarray
    known_s: np.ndarray
    before_m: np.ndarray
    after_m: np.ndarray
    is_sure: np.ndarray  # a second reading on each side agrees
    readings: np.ndarray  # (steps, 4): the rows of those on both sides

    @property
    def weight(self) -> int:
        """As evidence. A step that rests on a link's first or newest reading may be a glitch, and counts half."""
        return len(self.link) + int(self.is_sure.sum())

    def take(self, rows: np.ndarray) -> "Steps":
        return Steps(*(column[rows] for column in self))

    @staticmethod
    def joined(*steps: "Steps") -> "Steps":
        """In the order of their links, and then of time."""
        every = Steps(*map(np.concatenate, zip(*steps, strict=True)))
        return every.take(np.lexsort((every.to_s, every.link)))

    def by_link(self) -> "Steps":
        """Each link's steps as one."""
        first = np.unique(self.link, return_index=True)[1]
        last = self.take(np.append(first[1:], len(self.link)) - 1)
        return last._replace(from_s=self.from_s[first], before_m=self.before_m[first])

    def in_all(self) -> "Steps":
        """The same for the links that span them all; or if none does, the last."""
        whole = self.by_link()
        saw_last, saw_first = whole.to_s > self.from_s.max(), whole.from_s < self.to_s.min()
        return whole.take(saw_last & saw_first if (saw_last & saw_first).any() else whole.to_s >= self.from_s.max())

    def with_changes_of(self, others: np.ndarray, links: Histories, t_s: float) -> "Steps":
        """These, and however little the `others` changed meanwhile, as known by `t_s`."""
        links, found = links.take(others).until(t_s), []
        for link, first, end in zip(others, links.offsets[:-1], links.offsets[1:], strict=True):
            times_s = links.t_s[first:end]
            before = first + np.searchsorted(times_s, self.from_s.max(), side="right") - 1
            after = first + np.searchsorted(times_s, self.to_s.min())
            if first <= before < after < end:
                ends = [before, after]
                found.append((link, *links.t_s[ends], links.known_s[after], *links.range_m[ends], False, [-1] * 4))
        more = zip(self, zip(*found, strict=True), strict=True)
        return Steps(*(np.concatenate([own, added]) for own, added in more)) if found else self

    def in_company(self, links: Histories) -> "Steps":
        """Those with an end at which another link stepped at the same time, as glitches seldom do."""
        stake, step = np.append(links.a[self.link], links.b[self.link]), np.tile(np.arange(len(self.link)), 2)
        order = np.lexsort((self.from_s[step], stake))
        stake, step = stake[order], step[order]
        pairs = (stake[1:] == stake[:-1]) & (self.from_s[step[1:]] < self.to_s[step[:-1]])
        return self.take(np.union1d(step[1:][pairs], step[:-1][pairs]))


def find_steps(links: Histories, least_m: float, speed_m_per_s: float, longest_m: float) -> Steps:
    """`links` still hold their wild readings: a link's only reading before a step looks like one."""
    has_leapt = np.zeros(len(links), bool)
    _mark_leaping(links.offsets, links.t_s, links.range_m, least_m, speed_m_per_s, longest_m, has_leapt)
    rows = np.flatnonzero(has_leapt)
    steps = _steps(own := links.take(rows), least_m, speed_m_per_s, longest_m)
    shifts = links.offsets[rows] - own.offsets[:-1]
    return steps._replace(link=rows[steps.link], readings=steps.readings + shifts[steps.link, None])


@cached_kernel(nogil=True)
def _mark_leaping(
    offsets: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    least_m: float,
    speed_m_per_s: float,
    longest_m: float,
    has_leapt: np.ndarray,
) -> None:
    for link in range(len(has_leapt)):
        last_s = last_m = np.nan
        for row in range(offsets[link], offsets[link + 1]):
            if 0 < range_m[row] < longest_m:
                if abs(range_m[row] - last_m) > least_m + min(speed_m_per_s * (t_s[row] - last_s), _MOST_FLOW_M):
                    has_leapt[link] = True
                last_s, last_m = t_s[row], range_m[row]


def _steps(links: Histories, least_m: float, speed_m_per_s: float, longest_m: float) -> Steps:
    rows = np.flatnonzero((links.range_m > 0) & (links.range_m < longest_m))
    t_s, range_m = links.t_s[rows], links.range_m[rows]
    change_m = np.diff(range_m)
    leaps = np.sign(change_m) * (np.abs(change_m) > least_m + np.minimum(speed_m_per_s * np.diff(t_s), _MOST_FLOW_M))
    at = np.flatnonzero(leaps)
    around = rows[np.clip(at[:, None] + np.arange(-1, 3), 0, len(rows) - 1)]
    owners = links.link_of(around)
    has_before = (owners[:, 0] == owners[:, 1]) & (at > 0)
    has_after = (owners[:, 3] == owners[:, 2]) & (at < len(rows) - 2)
    before, after = leaps[at - 1] * has_before, leaps[(at + 1) % max(len(leaps), 1)] * has_after
    earlier_m, from_m, to_m, later_m = links.range_m[around].T
    is_back = after == -leaps[at]
    narrows = is_back & (to_m > from_m) & (later_m - from_m > _LEFT_SHARE * (to_m - from_m))
    is_spike = (before == -leaps[at]) | (is_back & ~narrows)
    # A return from glitches is no spike if there were two, or if flow could explain the way into one.
    earliest = rows[np.maximum(at - 2, 0)]
    earliest_m = np.where(links.link_of(earliest) == owners[:, 1], links.range_m[earliest], np.inf)
    is_undone = np.minimum(abs(later_m - earlier_m), abs(later_m - earliest_m)) < _LEFT_SHARE * abs(to_m - from_m)
    ends = t_s[at], t_s[at + 1], links.known_s[rows[at + 1]], range_m[at], range_m[at + 1]
    steps = Steps(
        owners[:, 1],
        *ends,
        has_before & has_after & ~narrows & ~is_undone,
        np.where(owners == owners[:, 1:2], around, around[:, 1:2]),
    )
    return steps.take((owners[:, 1] == owners[:, 2]) & ~is_spike)
