"""Holds stakes' counts of their collected readings against what an office has."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import noted_in
from icestake.files import listed
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink.parcels import Audit
from icestake.storage import parquet
from icestake.storage.reading_ids import as_recorded

_HELD = pa.schema(
    [("a", pa.string()), ("b", pa.string()), ("t_s", pa.float64()), ("reading", pa.string()), ("range_m", pa.float64())]
)


def unmet(audits: Sequence[Audit], office: Path, unwritten: Iterable[Reading], ids: Mapping[int, str]) -> list[Audit]:
    """Those for which the office has too few readings. A part that cannot be read counts as empty.

    A stake counts the readings that have receipts, so only those that came by radio count here, as `unwritten` did.
    A tape or a list's row would stand in for one that is lost.
    """
    takers = {ids[_taker(audit)] for audit in audits}
    rows = [
        {"a": ids[each.a], "b": ids[each.b], "t_s": each.t_s, "reading": reading_id(each), "range_m": each.range_m}
        for each in unwritten
        if ids[each.a] in takers
    ]
    parts = [pa.Table.from_pylist(rows, _HELD)]
    first, last = min(each.first_s for each in audits) // DAY_S, max(each.last_s for each in audits) // DAY_S
    for name in "collected", "conflicts":
        for path in listed(office / name, "day?????.parquet"):
            if f"day{first:05.0f}" <= path.stem <= f"day{last:05.0f}":
                with noted_in([]), parquet.reading(path) as file:
                    part = file.read([*_HELD.names, "collected_s"], use_threads=False)
                    part = part.filter(pc.field("a").isin(takers) & pc.field("collected_s").is_valid())
                    parts.append(part.select(_HELD.names).cast(_HELD))
    held = as_recorded(pa.concat_tables(parts)).group_by(_HELD.names, use_threads=False).aggregate([])
    by_taker = held.group_by("a", use_threads=False).aggregate([("b", "list"), ("t_s", "list")])
    places = {name: row for row, name in enumerate(by_taker["a"].to_pylist())}

    def count(audit: Audit) -> int:
        if (row := places.get(ids[_taker(audit)])) is None:
            return 0
        ends, times = by_taker["b_list"][row].values, by_taker["t_s_list"][row].values
        times_s = (times.filter(pc.equal(ends, ids[audit.link[1]])) if audit.link else times).to_numpy()
        return int(((audit.first_s <= times_s) & (times_s <= audit.last_s)).sum())

    return [audit for audit in audits if count(audit) < audit.readings]


def _taker(audit: Audit) -> int:
    return audit.link[0] if audit.link else audit.origin
