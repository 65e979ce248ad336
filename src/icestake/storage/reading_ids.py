"""Readings' ids, a column at a time.

A measured reading's id ends with `@` and its range. Up to release 0.10.0 it had only the *stem* before that. Rows that
were written then keep their ids, so two rows are of one reading if they agree in stem and range.
"""

import pyarrow as pa
import pyarrow.compute as pc

from icestake.stake.ledger.disk import DERIVED_ID


def is_measured(ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """False for the keys of submitted readings."""
    return pc.match_substring_regex(ids, f"^{DERIVED_ID.pattern}$")


def stems(ids: pa.ChunkedArray) -> pa.ChunkedArray:
    """A key is its own stem."""
    return pc.if_else(is_measured(ids), pc.list_element(pc.split_pattern(ids, "@", max_splits=1), 0), ids)


def with_range(ids: pa.ChunkedArray, range_m: pa.ChunkedArray) -> pa.ChunkedArray:
    """Ends each of these stems as `reading_id` does."""
    values = pc.unique(range_m)
    texts = pa.array(map(repr, values.to_pylist()), pa.string())
    return pc.binary_join_element_wise(ids, texts.take(pc.index_in(range_m, values)), "@")


def bare_before(rows: pa.Table, upgraded_s: float) -> pa.Table:
    """Gives the readings from before that time the ids that they had then."""
    ids = pc.if_else(pc.less(rows["t_s"], upgraded_s), stems(rows["reading"]), rows["reading"])
    return rows.set_column(rows.column_names.index("reading"), "reading", ids)


def bare_rows(rows: pa.Table) -> pa.Table:
    """The id and the range of each measured reading whose id has no range."""
    rows = rows.select(["reading", "range_m"]).filter(pc.invert(pc.match_substring(rows["reading"], "@")))
    return rows.filter(is_measured(rows["reading"]))


def as_recorded(rows: pa.Table, *recorded: pa.Table) -> pa.Table:
    """Gives each reading the id of its first row in `recorded`, and any other the id that it would get today.

    Where two readings had one id, the first keeps it.
    """
    if not any(len(bare_rows(each)) for each in (rows, *recorded)):
        return rows
    known = pa.concat_tables([each.select(["reading", "range_m"]) for each in (rows[:0], *recorded)]).combine_chunks()
    names, meanings, wanted = known["reading"].combine_chunks(), _full_ids(known).combine_chunks(), _full_ids(rows)
    names = pc.if_else(pc.equal(meanings.take(pc.index_in(names, names)), meanings), names, meanings)
    ids = pc.coalesce(names.take(pc.index_in(wanted, meanings)), wanted)
    return rows.set_column(rows.column_names.index("reading"), "reading", ids)


def _full_ids(rows: pa.Table) -> pa.ChunkedArray:
    ids = rows["reading"]
    return pc.if_else(is_measured(ids), with_range(stems(ids), rows["range_m"]), ids)
