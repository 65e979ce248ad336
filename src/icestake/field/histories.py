"""Each link's acknowledged readings, in time order."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.record.reader import Record
from icestake.stake.disk import DERIVED_ID

_TIME_IN_ID = len("r-aaaaaaaaaaaa-bbbbbbbbbbbb-")


@dataclass(frozen=True)
class Histories:
    """Link i joins stakes `a[i]` < `b[i]`, and its readings are rows `offsets[i]` to `offsets[i + 1]`."""

    a: np.ndarray
    b: np.ndarray
    offsets: np.ndarray
    t_s: np.ndarray
    range_m: np.ndarray

    def __len__(self) -> int:
        return len(self.a)

    def link_of(self, readings: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.offsets, readings, side="right") - 1

    def counts_until(self, t_s: float) -> np.ndarray:
        """How many readings each link had by then."""
        counts, sizes = np.zeros(len(self), np.int64), np.diff(self.offsets)
        for bit in reversed(range(int(sizes.max(initial=0)).bit_length())):  # a binary search in every link at once
            more = np.minimum(counts + 2**bit, sizes)
            counts = np.where(self.t_s[self.offsets[:-1] + more - 1] <= t_s, more, counts)
        return counts

    def keep(self, readings: np.ndarray) -> "Histories":
        """Only the readings under this mask. Links stay, even if that empties them."""
        offsets = np.concatenate([[0], np.cumsum(readings)])[self.offsets]
        return Histories(self.a, self.b, offsets, self.t_s[readings], self.range_m[readings])


def gather(a: np.ndarray, b: np.ndarray, t_s: np.ndarray, range_m: np.ndarray, by_radio: np.ndarray) -> Histories:
    """Sorts readings into links. One that both ends acknowledged counts once.

    A radio's readings all carry the link's bias and a tape's do not, so a link keeps only its commoner kind.
    """
    size = int(max(a.max(initial=0), b.max(initial=0))) + 1
    pair = np.minimum(a, b).astype(np.int64) * size + np.maximum(a, b)
    order = np.lexsort((range_m, t_s, pair))
    pair, t_s, range_m, by_radio = pair[order], t_s[order], range_m[order], by_radio[order]
    first = np.diff(pair, prepend=-1) != 0
    fresh = first | (np.diff(t_s, prepend=0) != 0) | (np.diff(range_m, prepend=0) != 0)
    link = np.cumsum(first) - 1
    radio_leads = np.bincount(link, fresh * (by_radio - 0.5)) >= 0
    low, high = np.divmod(pair[first], size)
    everything = Histories(low, high, np.append(np.flatnonzero(first), len(pair)), t_s, range_m)
    return everything.keep(fresh & (by_radio == radio_leads[link]))


def read_histories(record: Record, batches: Iterable[pa.Table]) -> Histories:
    """From the `acks` table: every reading in it is on the disks at both ends of its link."""
    parts = [(np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros(0), np.zeros(0), np.zeros(0, bool))]
    submitted: list[pa.Table] = []
    for acks in batches:
        by_radio = pc.match_substring_regex(acks["reading"], f"^{DERIVED_ID.pattern}$")
        submitted.append(acks.filter(pc.invert(by_radio)))
        acks = acks.filter(by_radio)
        # An acknowledgement may come days late, but a radio reading's id ends with when it was taken.
        taken_s = pc.utf8_slice_codeunits(acks["reading"], _TIME_IN_ID).cast(pa.float64())
        parts.append(_columns(record, acks, taken_s, by_radio=True))
    if submitted:
        acks = pa.concat_tables(submitted).group_by(["reading", "a", "b", "range_m"]).aggregate([("t_s", "min")])
        parts.append(_columns(record, acks, acks["t_s_min"], by_radio=False))
    return gather(*(np.concatenate(column) for column in zip(*parts, strict=True)))


def _columns(
    record: Record, acks: pa.Table, t_s: pa.ChunkedArray, by_radio: bool
) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    a, b = (record.places(acks[end]).astype(np.int32) for end in "ab")
    range_m = acks["range_m"].to_numpy()
    sound = np.isfinite(range_m) & (a != b)
    return a[sound], b[sound], t_s.to_numpy()[sound], range_m[sound], np.full(sound.sum(), by_radio)
