"""Each link's acknowledged readings, in time order."""

import hashlib
from dataclasses import KW_ONLY, dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from icestake.field.cores import over_links
from icestake.field.links.collation import Columns, add_readings, digest_links, mark_repeats

_STAKES = 1 << 32  # more than any survey has
GROWN_M = 1.0  # the least step that closes ground
_BIASES_M = (-GROWN_M, 15.0)  # a blocked path reads long. A longer tape shows growth, and a shorter is mistyped


@dataclass(frozen=True)
class Histories:
    """Link i joins stakes `a[i]` < `b[i]`, and its readings are rows `offsets[i]` to `offsets[i + 1]`."""

    a: np.ndarray
    b: np.ndarray
    offsets: np.ndarray
    t_s: np.ndarray
    range_m: np.ndarray
    results: np.ndarray  # how many ranging results each reading is the mean of
    known_s: np.ndarray  # when it, or a later reading of its link, was acknowledged
    late_s: np.ndarray  # how long after that its own acknowledgement came
    _: KW_ONLY
    taped: frozenset[tuple[int, float]] = frozenset()  # the pair and time of each tape that follows the radio's last

    @classmethod
    def unread(cls, a: np.ndarray, b: np.ndarray) -> "Histories":
        return cls(a, b, np.zeros(len(a) + 1, int), *[np.empty(0)] * 5)

    def __len__(self) -> int:
        return len(self.a)

    @property
    def pairs(self) -> np.ndarray:
        """A rising number for each link, which does not depend on the others."""
        return self.a * _STAKES + self.b

    def digest(self, t_s: float) -> bytes:
        """Of all that was known by then."""
        if t_s not in self._digests:
            self._digests[t_s] = self._digest(t_s)
        return self._digests[t_s]

    @cached_property
    def _digests(self) -> dict[float, bytes]:
        return {}

    def _digest(self, t_s: float) -> bytes:
        known = self.without(self.unknown_at(t_s) & (self.known_s <= t_s)) if self.late_s.any() else self
        counts, digests = known.counts_until(t_s), self.pairs.astype(np.uint64)
        bits = tuple(column.view(f"u{column.itemsize}") for column in known._readings(slice(None))[:4])
        over_links(lambda own: digest_links(known.offsets[own], counts[own], bits, digests[own]), len(self))
        return hashlib.sha256(digests[counts > 0].data).digest()

    def compacted(self) -> tuple["Histories", np.ndarray]:
        """Without the links that have no readings; and the rows of those that are left."""
        rows = np.flatnonzero(np.diff(self.offsets))
        return replace(self, a=self.a[rows], b=self.b[rows], offsets=self.offsets[np.append(rows, len(self))]), rows

    def bounds(self, links: slice) -> np.ndarray:
        """The offsets of a run of links."""
        return self.offsets[links.start : links.stop + 1]

    def link_of(self, readings: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.offsets, readings, side="right") - 1

    def counts_until(self, t_s: float) -> np.ndarray:
        """How many readings each link had acknowledged by then."""
        return _counts(self.known_s, self.offsets[:-1], np.diff(self.offsets), t_s)

    def last_by(self, links: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """The row of each of these links' last reading by its own time; with none, the row before its first."""
        starts = self.offsets[links]
        return starts + _counts(self.t_s, starts, self.offsets[links + 1] - starts, t_s) - 1

    def newest_s(self, t_s: float) -> np.ndarray:
        """When each link was last read, as known by then; minus infinity if it never was."""
        counts = self.counts_until(t_s)
        newest_s = np.full(len(self), -np.inf)
        newest_s[counts > 0] = self.t_s[(self.offsets[:-1] + counts - 1)[counts > 0]]
        return newest_s

    def has_news(self, since_s: float, t_s: float) -> np.ndarray:
        """Whether each link had a reading acknowledged between these times."""
        return self.counts_until(since_s) < self.counts_until(t_s)

    def last_gap_s(self, t_s: float) -> float:
        """The time between a link's two newest readings by then, that three in four keep within."""
        counts = self.counts_until(t_s)
        rows = (self.offsets[:-1] + counts - 1)[counts > 1]
        return float(np.quantile(self.t_s[rows] - self.t_s[rows - 1], 0.75)) if len(rows) else 0.0

    def without(self, readings: np.ndarray) -> "Histories":
        """Less the readings under this mask. Links stay, even if that empties them."""
        if not readings.any():
            return self
        offsets = self.offsets - np.searchsorted(np.flatnonzero(readings), self.offsets)
        return Histories(self.a, self.b, offsets, *self._readings(~readings), taped=self.taped)

    def unknown_at(self, t_s: float) -> np.ndarray:
        """A mask of the readings that were acknowledged later."""
        is_unknown, late = self.known_s > t_s, np.flatnonzero(self.late_s)
        is_unknown[late] = self.known_s[late] + self.late_s[late] > t_s
        return is_unknown

    def until(self, t_s: float) -> "Histories":
        return self.without(self.unknown_at(t_s))

    def take(self, links: np.ndarray) -> "Histories":
        sizes = np.diff(self.offsets)[links]
        offsets = np.concatenate([[0], np.cumsum(sizes)])
        rows = np.repeat(self.offsets[links] - offsets[:-1], sizes) + np.arange(offsets[-1])
        return Histories(self.a[links], self.b[links], offsets, *self._readings(rows), taped=self.taped)

    def _readings(self, rows: np.ndarray | slice) -> list[np.ndarray]:
        return [column[rows] for column in (self.t_s, self.range_m, self.results, self.known_s, self.late_s)]


def _counts(times_s: np.ndarray, starts: np.ndarray, sizes: np.ndarray, t_s: float | np.ndarray) -> np.ndarray:
    """A binary search in every run of rising times at once."""
    counts = np.zeros(len(sizes), np.int64)
    for bit in reversed(range(int(sizes.max(initial=0)).bit_length())):
        more = np.minimum(counts + 2**bit, sizes)
        counts = np.where(times_s[starts + more - 1] <= t_s, more, counts)
    return counts


class Batch(NamedTuple):
    """Readings in runs of one link each."""

    pairs: np.ndarray
    bounds: np.ndarray
    columns: Columns


def sort_batch(
    a: np.ndarray,
    b: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    by_radio: np.ndarray,
    results: np.ndarray | None = None,
    acked_s: np.ndarray | None = None,
) -> Batch:
    pair = np.minimum(a, b).astype(np.int64) * _STAKES + np.maximum(a, b)
    order = np.lexsort((t_s, pair))
    firsts = np.flatnonzero(np.diff(pair[order], prepend=-1))
    results, known_s = np.ones(len(a)) if results is None else results, t_s if acked_s is None else np.ceil(acked_s)
    t_s, range_m, known_s = (column[order].astype(float) for column in (t_s, range_m, known_s))
    columns = t_s, range_m, results[order].astype(np.float32), known_s, by_radio[order]
    return Batch(pair[order[firsts]], np.append(firsts, len(a)), columns)


def gather(*columns: np.ndarray) -> Histories:
    """From the arguments of `sort_batch`."""
    return collate([sort_batch(*columns)])


def collate(batches: list[Batch]) -> Histories:
    """Sorts readings into links, and empties the list. One that was acknowledged twice counts once.

    A radio's readings all carry the link's bias and a tape's do not, so the two are never mixed. A tape's only go on
    from the ends of the radio's, and only if they are the commoner kind or show that the link has since grown.
    """
    pairs = np.sort(np.concatenate([np.empty(0, np.int64), *(batch.pairs for batch in batches)]))
    pairs = pairs[np.diff(pairs, prepend=-1) > 0]
    owners, counts = [np.searchsorted(pairs, batch.pairs) for batch in batches], np.zeros(len(pairs), np.int64)
    for links, batch in zip(owners, batches, strict=True):
        counts[links] += np.diff(batch.bounds)
    offsets = np.append(0, np.cumsum(counts))
    t_s, range_m, results, known_s, by_radio = (np.empty(offsets[-1], kind) for kind in "ddfd?")
    stops, unwanted = offsets[:-1].copy(), np.zeros(len(t_s), bool)
    late_s = np.zeros(len(t_s), np.float32)

    def fill(own: slice) -> None:
        for links, batch in zip(owners, batches, strict=True):
            first, stop = links.searchsorted([own.start, own.stop])
            held = t_s, range_m, results, known_s, by_radio
            add_readings(links[first:stop], batch.bounds[first:], batch.columns, offsets, stops, held)
        mark_repeats(offsets[own.start : own.stop + 1], t_s, range_m, known_s, late_s, unwanted)

    over_links(fill, len(pairs))
    batches.clear()
    taped: set[tuple[int, float]] = set()
    if not by_radio.all():
        radioed = np.add.reduceat(by_radio, offsets[:-1], dtype=np.int64)
        for link in np.flatnonzero((radioed > 0) & (radioed < counts)):
            rows = np.arange(offsets[link], offsets[link + 1])
            is_mistyped = ~by_radio[rows] & (range_m[rows] < _shortest_m(range_m[rows[by_radio[rows]]]) - _BIASES_M[1])
            unwanted[rows[is_mistyped]], rows = True, rows[~is_mistyped]
            if not by_radio[rows].all():
                unwanted[rows] |= _splice(t_s[rows], spliced_m := range_m[rows], by_radio[rows])
                range_m[rows] = spliced_m
                taped |= {(int(pairs[link]), each) for each in t_s[rows[rows > rows[by_radio[rows]].max()]].tolist()}
    readings = t_s, range_m, results, known_s, late_s
    return Histories(pairs // _STAKES, pairs % _STAKES, offsets, *readings, taped=frozenset(taped)).without(unwanted)


def _shortest_m(radioed_m: np.ndarray) -> float:
    """Of a link's readings, but for a lone wild one."""
    return float(median_filter(radioed_m, 3, mode="mirror").min())


def _splice(t_s: np.ndarray, range_m: np.ndarray, by_radio: np.ndarray) -> np.ndarray:
    """Gives one link's taped ranges the radio's bias, in place. Returns those that are not to be used."""
    taped, (first, last) = np.flatnonzero(~by_radio), np.flatnonzero(by_radio)[[0, -1]]
    before_m, after_m = (range_m[end] - range_m[taped[np.abs(t_s[taped] - t_s[end]).argmin()]] for end in (first, last))
    if len(biases_m := _biases_m(t_s, range_m, by_radio)):
        before_m = after_m = np.median(biases_m)
    range_m[:first] += np.clip(before_m, *_BIASES_M)
    range_m[last + 1 :] += min(after_m, _BIASES_M[1]) if after_m >= _BIASES_M[0] else 0.0  # most links have none
    rows = np.arange(len(t_s))
    if 2 * len(taped) > len(t_s):
        return ~by_radio & (first < rows) & (rows < last)
    return ~by_radio & ((rows < last) | (range_m[last:].max() - range_m[last] < GROWN_M))


def _biases_m(t_s: np.ndarray, range_m: np.ndarray, by_radio: np.ndarray) -> np.ndarray:
    """By each taped range between two of the radio's that agree. No gap that opened meanwhile can be in those."""
    radioed, taped = np.flatnonzero(by_radio), np.flatnonzero(~by_radio)
    is_steady = np.concatenate([[False], np.abs(np.diff(range_m[radioed])) < GROWN_M, [False]])
    taped = taped[is_steady[np.searchsorted(radioed, taped)]]
    return np.interp(t_s[taped], t_s[radioed], range_m[radioed]) - range_m[taped]
