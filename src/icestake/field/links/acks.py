"""Reads the links' histories from the record, a few days at a time. Days that have not changed are not read again."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.field.kept import NOTHING_KEPT, Kept
from icestake.field.links.histories import Batch, Histories, collate, sort_batch
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S
from icestake.storage.reading_ids import as_recorded, is_measured, stems

_TIME_IN_ID = len("r-aaaaaaaaaaaa-bbbbbbbbbbbb-")
_SPAN_DAYS = 10  # are kept together once they are over, and singly until then

_Submitted = tuple[int, int, str, float, float, int]  # its ends, key, time, range and count


class _Parsed(NamedTuple):
    by_radio: Batch
    submitted: list[_Submitted]


def read_histories(record: Record, held: pa.Table | None = None, kept: Kept = NOTHING_KEPT) -> Histories:
    """From the `acks` table, and the radios' readings in `held`, a table of what disks hold, that it lacks."""
    spans, span_s = defaultdict(list), _SPAN_DAYS * DAY_S
    over = ((record.newest_s("acks") or 0.0) - DAY_S) // span_s
    for first_s, mark in record.marks("acks"):
        is_over = first_s // span_s < over
        spans[
            ("readings", first_s // span_s) if is_over else ("new-readings", first_s // DAY_S % (2 * _SPAN_DAYS))
        ].append(mark)

    def parsed(tables: Iterable[pa.Table]) -> list[_Parsed]:
        return [_parse(record, acks) for acks in tables]

    def of_span(span: tuple[str, float]) -> list[_Parsed]:
        marks = spans[span]
        return kept.value(*span, marks, lambda: parsed(record.marked_batches("acks", {*marks})))

    batches, submitted = [], dict[tuple[int, int, str], _Submitted]()
    for part in chain.from_iterable(map(of_span, spans)) if held is None else parsed(_with_held(record, held)):
        batches.append(part.by_radio)
        for row in part.submitted:
            submitted.setdefault(row[:3], row)
    if submitted:
        a, b, _, t_s, range_m, results = map(np.array, zip(*submitted.values(), strict=True))
        batches.append(sort_batch(a, b, t_s, range_m, np.zeros(len(a), bool), results, t_s))
    return collate(batches)


def acknowledged(record: Record, until_s: float) -> pa.Table:
    """Each reading that was acknowledged by then, once and unchanged, by link and time. A history has only some."""
    acks, same = record.table("acks").filter(pc.field("t_s") <= until_s), ["a", "b", "reading", "range_m", "count"]
    acks = as_recorded(acks, acks).group_by(same, use_threads=False).aggregate([("t_s", "min")])
    t_s = np.fmin(_times_taken(acks["reading"]), acks["t_s_min"].to_numpy())
    a, b = (record.places(acks[end]) for end in "ab")
    readings = acks.append_column("t_s", pa.array(t_s)).select(["a", "b", "t_s", "range_m", "count", "reading"])
    return readings.take(np.lexsort((t_s, np.maximum(a, b), np.minimum(a, b))))


def _parse(record: Record, acks: pa.Table) -> _Parsed:
    a, b = (record.places(acks[end]) for end in "ab")
    t_s, range_m = _times_taken(acks["reading"]), acks["range_m"].to_numpy()
    acked_s, results = acks["t_s"].to_numpy(), acks["count"].to_numpy()
    by_radio, sound = ~np.isnan(t_s), np.isfinite(range_m) & (a != b)
    t_s = np.fmin(t_s, acked_s)  # which dates submitted readings, and those of a clock that runs ahead
    rows = np.flatnonzero(sound & ~by_radio)
    taped = a[rows], b[rows], acks["reading"].take(rows).to_numpy(), t_s[rows], range_m[rows], results[rows]
    batch = sort_batch(*(column[sound & by_radio] for column in (a, b, t_s, range_m, by_radio, results, acked_s)))
    return _Parsed(batch, list(zip(*(column.tolist() for column in taped), strict=True)))


def _with_held(record: Record, held: pa.Table | None) -> Iterator[pa.Table]:
    for acks in record.batches("acks"):
        if held is not None:
            held = held.filter(
                pc.invert(pc.is_in(as_recorded(held, acks)["reading"], acks["reading"].combine_chunks()))
            )
        yield acks
    if held is not None:
        is_known = [pc.is_in(held[end], pa.array(record.names, pa.string())).to_numpy() for end in "ab"]
        held = held.filter(~np.isnan(_times_taken(held["reading"])) & is_known[0] & is_known[1])
        yield held.drop_columns("t_s").rename_columns({"last_s": "t_s"})


def _times_taken(ids: pa.ChunkedArray) -> np.ndarray:
    """An acknowledgement may come days late, but a radio reading's id has its mean time. NaN for others."""
    times = pc.utf8_slice_codeunits(stems(ids), _TIME_IN_ID)
    return pc.if_else(is_measured(ids), times, None).cast(pa.float64()).to_numpy()
