"""Keys that name two readings, as when all machines that knew them were lost."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from icestake.storage.holdings import not_in
from icestake.storage.reading_ids import is_measured


def keys_granted_twice(tables: Sequence[pa.Table]) -> list[str]:
    rows = pa.concat_tables(tables)
    keyed = rows.filter(pc.invert(is_measured(rows["reading"])))
    firsts = keyed.take(pc.index_in(pc.unique(keyed["reading"]), keyed["reading"].combine_chunks()))
    return sorted(set(not_in(keyed, firsts)["reading"].to_pylist()))
