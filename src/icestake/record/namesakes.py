"""Readings that share an id: a replaced machine ran on beside its replacement, or all who knew a key were lost."""

from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.stake.ledger.disk import DERIVED_ID
from icestake.storage.holdings import not_in

_MEANING = ["reading", "range_m"]


def keys_granted_twice(tables: Sequence[pa.Table]) -> list[str]:
    rows = pa.concat_tables(tables)
    keyed = rows.filter(pc.invert(pc.match_substring_regex(rows["reading"], f"^(?:{DERIVED_ID.pattern})$")))
    firsts = keyed.take(pc.index_in(pc.unique(keyed["reading"]), keyed["reading"].combine_chunks()))
    return sorted(set(not_in(keyed, firsts)["reading"].to_pylist()))


def name_apart(tables: Sequence[pa.Table], standing: Callable[[], pa.Table]) -> tuple[list[pa.Table], int]:
    """Adds `@` and the range to such ids, and counts the readings so named.

    One keeps the plain id if it is the only one of them among the `standing` acknowledgements.
    """
    meanings = pa.concat_tables([rows.select(_MEANING) for rows in tables]).group_by(_MEANING).aggregate([])
    counts = meanings.group_by("reading").aggregate([([], "count_all")])
    shared = counts["reading"].filter(pc.greater(counts["count_all"], 1)).to_pylist()
    if not len(ids := pa.array(filter(DERIVED_ID.fullmatch, shared), pa.string())):
        return list(tables), 0
    acks = standing()
    ranges = acks.filter(pc.is_in(acks["reading"], ids)).group_by("reading").aggregate([("range_m", "distinct")])
    kept = {row["reading"]: row["range_m_distinct"] for row in ranges.to_pylist()}
    named, new_ids = [], set[str]()
    for rows in tables:
        is_shared = pa.array(np.asarray(pc.is_in(rows["reading"], ids), bool))
        names = [
            row["reading"] if kept.get(row["reading"]) == [row["range_m"]] else f"{row['reading']}@{row['range_m']}"
            for row in rows.filter(is_shared).select(_MEANING).to_pylist()
        ]
        new_ids.update(name for name in names if "@" in name)
        column = pc.replace_with_mask(rows["reading"], is_shared, pa.array(names, pa.string()))
        named.append(rows.set_column(rows.column_names.index("reading"), "reading", column))
    return named, len(new_ids)
