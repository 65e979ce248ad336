"""RUN/collected/: the readings that crews have taken from stakes, as Parquet parts that are only ever added.

Those that went by a gateway are in RUN/office/collected/, and are read with them.
"""

import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from icestake.errors import noted_in
from icestake.files import listed, make_folder
from icestake.storage import parquet
from icestake.storage.holdings import HELD
from icestake.storage.reading_ids import as_recorded

FOLDER, OFFICE = "collected", "office"
PART_ROWS = 200_000  # whoever collects writes a part once it has this many
_PART = HELD.append(pa.field("collected_s", pa.float64()))  # true time
_SAME = ["stake", "reading", "a", "b", "range_m"]


def save_collected(run: Path, writer: str, t_s: float, held: pa.Table) -> Path | None:
    """Adds a part, and returns it once it is synced. Only then may the stakes be told."""
    if not len(held):
        return None
    make_folder(run / FOLDER)
    path = run / FOLDER / f"{t_s:012.0f}-{writer}-{secrets.token_hex(5)}.parquet"
    with parquet.writing(path, _PART) as file:
        file.write_table(held.append_column(_PART.field(-1), pa.repeat(float(t_s), len(held))))
    return path


def collected_parts(runs: Sequence[Path], problems: list[str] | None = None) -> Iterator[pa.Table]:
    """As `HELD`, oldest first, with any repeats."""
    folders = (folder for run in runs for folder in (run / FOLDER, run / OFFICE / FOLDER))
    for path in sorted((path for each in folders for path in listed(each, "*.parquet")), key=lambda path: path.name):
        rows = HELD.empty_table()
        with noted_in(problems), parquet.reading(path) as file:
            rows = parquet.read_all(file, HELD, {})
        yield rows


def read_collected(runs: Sequence[Path], problems: list[str] | None = None) -> pa.Table:
    """As `HELD`, by stake and time. What a stake handed over again, as it does after a kill, counts once.

    A damaged part is refused, or else named in `problems`.
    """
    rows = pa.concat_tables([HELD.empty_table(), *collected_parts(runs, problems)])
    rows = as_recorded(rows, rows)
    firsts = rows.append_column("row", pa.array(np.arange(len(rows)))).group_by(_SAME).aggregate([("row", "min")])
    return rows.take(firsts["row_min"]).sort_by([(name, "ascending") for name in ("stake", "t_s", "reading")])
