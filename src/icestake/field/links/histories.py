"""Each link's acknowledged readings, in time order."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.record.reader import Record
from icestake.stake.ledger.disk import DERIVED_ID

_TIME_IN_ID = len("r-aaaaaaaaaaaa-bbbbbbbbbbbb-")
_BIASES_M = (-1.5, 15.0)  # a blocked path reads long. Any other difference from a tape is a change of the link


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

    def __len__(self) -> int:
        return len(self.a)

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
        return Histories(self.a, self.b, offsets, *self._readings(~readings))

    def until(self, t_s: float) -> "Histories":
        return self.without(self.known_s > t_s)

    def take(self, links: np.ndarray) -> "Histories":
        sizes = np.diff(self.offsets)[links]
        offsets = np.concatenate([[0], np.cumsum(sizes)])
        rows = np.repeat(self.offsets[links] - offsets[:-1], sizes) + np.arange(offsets[-1])
        return Histories(self.a[links], self.b[links], offsets, *self._readings(rows))

    def _readings(self, rows: np.ndarray) -> list[np.ndarray]:
        return [column[rows] for column in (self.t_s, self.range_m, self.results, self.known_s)]


def _counts(times_s: np.ndarray, starts: np.ndarray, sizes: np.ndarray, t_s: float | np.ndarray) -> np.ndarray:
    """A binary search in every run of rising times at once."""
    counts = np.zeros(len(sizes), np.int64)
    for bit in reversed(range(int(sizes.max(initial=0)).bit_length())):
        more = np.minimum(counts + 2**bit, sizes)
        counts = np.where(times_s[starts + more - 1] <= t_s, more, counts)
    return counts


def gather(
    a: np.ndarray,
    b: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    by_radio: np.ndarray,
    results: np.ndarray | None = None,
    acked_s: np.ndarray | None = None,
) -> Histories:
    """Sorts readings into links. One that was acknowledged twice counts once.

    A radio's readings all carry the link's bias and a tape's do not, so the two are never mixed. A tape's only go on
    from the ends of the radio's, and only if they are the commoner kind.
    """
    size = int(max(a.max(initial=0), b.max(initial=0))) + 1
    pair = np.minimum(a, b).astype(np.int64) * size + np.maximum(a, b)
    ticks = 2**61 // size**2  # link and time share one key, which sorts many times faster than two
    key = (t_s * (ticks / 2 / (np.abs(t_s).max(initial=0) + 1))).astype(np.int64)
    key += pair * ticks
    order = np.argsort(key)
    pair, t_s, range_m = pair[order], t_s[order], range_m[order]
    first, unwanted = np.ones(len(pair), bool), np.zeros(len(pair), bool)
    first[1:] = pair[1:] != pair[:-1]
    unwanted[1:] = ~first[1:] & (t_s[1:] == t_s[:-1]) & (range_m[1:] == range_m[:-1])
    offsets = np.append(np.flatnonzero(first), len(pair))
    if not by_radio.all():
        by_radio, counts = by_radio[order], np.diff(offsets)
        radio_leads = 2 * np.add.reduceat(by_radio, offsets[:-1], dtype=np.int64) >= counts
        unwanted |= ~by_radio & np.repeat(radio_leads, counts)
        for link in np.flatnonzero(~radio_leads & np.logical_or.reduceat(by_radio, offsets[:-1])):
            rows = slice(offsets[link], offsets[link + 1])
            unwanted[rows] |= _splice(t_s[rows], range_m[rows], by_radio[rows])
    results = np.ones(len(pair), np.float32) if results is None else results[order].astype(np.float32)
    known_s = t_s if acked_s is None else _earliest_from_here_on(acked_s[order], first)
    return Histories(pair[first] // size, pair[first] % size, offsets, t_s, range_m, results, known_s).without(unwanted)


def _splice(t_s: np.ndarray, range_m: np.ndarray, by_radio: np.ndarray) -> np.ndarray:
    """Gives one link's taped ranges the radio's bias, in place. Returns those that lie among the radio's."""
    taped, (first, last) = np.flatnonzero(~by_radio), np.flatnonzero(by_radio)[[0, -1]]
    before_m, after_m = (
        np.clip(range_m[end] - range_m[taped[np.abs(t_s[taped] - t_s[end]).argmin()]], *_BIASES_M)
        for end in (first, last)
    )
    range_m[:first] += before_m
    range_m[last + 1 :] += after_m
    return ~by_radio & (first < np.arange(len(t_s))) & (np.arange(len(t_s)) < last)


def _earliest_from_here_on(times_s: np.ndarray, first: np.ndarray) -> np.ndarray:
    """Within each link, in whole seconds. Lifting each link above the one before lets one sweep serve them all."""
    whole = np.ceil(times_s).astype(np.int64)
    lift = np.cumsum(first) * (2 * np.abs(whole).max(initial=0) + 1)
    return (np.minimum.accumulate((whole + lift)[::-1])[::-1] - lift).astype(float)


def read_histories(record: Record, held: pa.Table | None = None) -> Histories:
    """From the `acks` table, and the radios' readings in `held`, a table of what disks hold, that it lacks."""
    parts = [[np.zeros(0, kind) for kind in (np.int32, np.int32, float, float, bool, np.float32, float)]]
    submitted: set[str] = set()
    with ThreadPoolExecutor(1) as pool:
        for acks in _with_held(record, held):
            timing = pool.submit(_times_taken, acks["reading"])
            a, b = (record.places(acks[end]).astype(np.int32) for end in "ab")
            t_s, range_m = timing.result(), acks["range_m"].to_numpy()
            by_radio, sound = ~np.isnan(t_s), np.isfinite(range_m) & (a != b)
            for row in np.flatnonzero(~by_radio).tolist():
                key = f"{a[row]} {b[row]} {acks['reading'][row]}"
                sound[row] &= key not in submitted
                submitted.add(key)
            acked_s, results = acks["t_s"].to_numpy(), acks["count"].to_numpy().astype(np.float32)
            t_s = np.fmin(t_s, acked_s)  # which dates submitted readings, and those of a clock that runs ahead
            parts.append([column[sound] for column in (a, b, t_s, range_m, by_radio, results, acked_s)])
    columns = [np.concatenate(column) for column in zip(*parts, strict=True)]
    parts.clear()
    return gather(*columns)


def _with_held(record: Record, held: pa.Table | None) -> Iterator[pa.Table]:
    for acks in record.batches("acks"):
        if held is not None:
            held = held.filter(pc.invert(pc.is_in(held["reading"], acks["reading"].combine_chunks())))
        yield acks
    if held is not None:
        is_known = [pc.is_in(held[end], pa.array(record.names, pa.string())).to_numpy() for end in "ab"]
        held = held.filter(~np.isnan(_times_taken(held["reading"])) & is_known[0] & is_known[1])
        yield held.drop_columns("t_s").rename_columns({"last_s": "t_s"})


def _times_taken(ids: pa.ChunkedArray) -> np.ndarray:
    """An acknowledgement may come days late, but a radio reading's id ends with its mean time. NaN for others."""
    by_radio = pc.match_substring_regex(ids, f"^{DERIVED_ID.pattern}$")
    return pc.if_else(by_radio, pc.utf8_slice_codeunits(ids, _TIME_IN_ID), None).cast(pa.float64()).to_numpy()
