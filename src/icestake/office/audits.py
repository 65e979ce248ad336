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
    held: dict[str, set[tuple[float, str]]] = defaultdict(set)
    origins = {audit.origin for audit in audits}
    for reading in unwritten:
        if reading.a in origins:
            held[ids[reading.a]].add((reading.t_s, reading_id(reading)))
    first, last = min(each.first_s for each in audits) // DAY_S, max(each.last_s for each in audits) // DAY_S
    for name in "collected", "conflicts":
        for path in listed(office / name, "day?????.parquet"):
            if f"day{first:05.0f}" <= path.stem <= f"day{last:05.0f}":
                with noted_in([]), parquet.reading(path) as file:
                    rows = file.read(["a", "t_s", "reading"], use_threads=False)
                    for row in rows.filter(pc.field("a").isin([ids[each] for each in origins])).to_pylist():
                        held[row["a"]].add((row["t_s"], row["reading"]))
    return [
        audit
        for audit in audits
        if sum(audit.first_s <= t_s <= audit.last_s for t_s, _ in held[ids[audit.origin]]) < audit.readings
    ]
