"""Holds stakes' counts of their collected readings against what an office has."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import pyarrow.compute as pc

from icestake.errors import noted_in
from icestake.files import listed
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink.parcels import Audit
from icestake.storage import parquet


def unmet(audits: Sequence[Audit], office: Path, unwritten: Iterable[Reading], ids: Mapping[int, str]) -> list[Audit]:
    """Those for which the office has too few readings. A part that cannot be read counts as empty."""
    held: dict[str, set[tuple[float, str, str]]] = defaultdict(set)
    origins = set(map(_taker, audits))
    for reading in unwritten:
        if reading.a in origins:
            held[ids[reading.a]].add((reading.t_s, ids[reading.b], reading_id(reading)))
    first, last = min(each.first_s for each in audits) // DAY_S, max(each.last_s for each in audits) // DAY_S
    for name in "collected", "conflicts":
        for path in listed(office / name, "day?????.parquet"):
            if f"day{first:05.0f}" <= path.stem <= f"day{last:05.0f}":
                with noted_in([]), parquet.reading(path) as file:
                    rows = file.read(["a", "b", "t_s", "reading"], use_threads=False)
                    for row in rows.filter(pc.field("a").isin([ids[each] for each in origins])).to_pylist():
                        held[row["a"]].add((row["t_s"], row["b"], row["reading"]))

    def count(audit: Audit) -> int:
        ends = [b for t_s, b, _ in held[ids[_taker(audit)]] if audit.first_s <= t_s <= audit.last_s]
        return ends.count(ids[audit.link[1]]) if audit.link else len(ends)

    return [audit for audit in audits if count(audit) < audit.readings]


def _taker(audit: Audit) -> int:
    return audit.link[0] if audit.link else audit.origin
