"""RUN/inherited/: a few estimates of lives that ran in another folder, which came back with the host's log.

They say where stakes stood, for the field tools. Promises are judged by estimates/ alone.
"""

import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from icestake.errors import UserError
from icestake.files import make_folder
from icestake.record.tables import DEFAULTS, SCHEMAS, part_path, write_part
from icestake.storage import parquet
from icestake.world.run_folder import INHERITED_FOLDER


def inherited_parts(run: Path) -> list[Path]:
    return sorted((run / INHERITED_FOLDER).glob("[!.]*.parquet"))


def save_inherited(run: Path, rows: Iterable[dict[str, object]]) -> None:
    make_folder(run / INHERITED_FOLDER)
    table = pa.Table.from_pylist(list(rows), SCHEMAS["estimates"]).sort_by("t_s")
    write_part(part_path(run, INHERITED_FOLDER, str(time.time_ns())), table)


def inherited_rows(run: Path) -> set[tuple[float, str]]:
    """Their times and stakes, for the folder's own host. It sets a damaged part aside, and inherits those again."""
    found: set[tuple[float, str]] = set()
    for path in inherited_parts(run):
        try:
            with parquet.reading(path) as file:
                rows = parquet.read_all(file, SCHEMAS["estimates"], DEFAULTS)
            found.update(zip(rows["t_s"].to_pylist(), rows["stake"].to_pylist(), strict=True))
        except UserError:
            with suppress(OSError):
                path.rename(path.with_name(f".{path.name}.damaged"))
    return found
