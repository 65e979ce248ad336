"""The table handhelds/: the ground that each handheld would show as clear, in each round and as it drives."""

import math
import operator
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa

from icestake.stake.hazard_map.grid import Chart
from icestake.storage import parquet

if TYPE_CHECKING:
    import shapely

    from icestake.stake.hazard_map.handheld import Handheld

TABLE = "handhelds"
SCHEMA = pa.schema(
    [
        ("t_s", pa.float64()),
        ("handheld", pa.string()),
        ("clear", pa.binary()),
        ("hazards", pa.binary()),
        ("bytes", pa.int64()),  # that it sent since its last row
        ("x", pa.float64()),
        ("y", pa.float64()),
        ("hedged", pa.binary()),  # clear but for its history, so that only the office's file could show it
    ]
)
_ADDED = {"x": None, "y": None, "hedged": None}  # since release 0.10.0
_FLUSH_ROUNDS = 10  # or a tenth of those so far, so that a long run makes few files
_MOST_ROWS = 10_000


def shape_of(chart: Chart, cells: np.ndarray) -> "shapely.MultiPolygon":
    """The ground of a mask over the chart's cells, in the survey's x and y."""
    import shapely  # a run without handhelds needs neither
    from rasterio import Affine, features

    place = Affine(chart.cell_m, 0.0, chart.corner.real, 0.0, chart.cell_m, chart.corner.imag)
    found = features.shapes(cells.view(np.uint8), cells, transform=place) if cells.any() else ()
    return shapely.MultiPolygon([shapely.geometry.shape(polygon) for polygon, _ in found])


def most_held_rounds(rounds: int) -> int:
    """That a log keeps back before it writes a part."""
    return max(_FLUSH_ROUNDS, rounds // 10)


class HandheldLog:
    def __init__(
        self, run: Path, name: str, attempt: Callable[..., object] = operator.call, is_live: bool = False
    ) -> None:
        """Each write goes through `attempt`, which may repeat it. A live host may be killed, so it holds no rows."""
        self._attempt, self._is_live = attempt, is_live
        self._folder, self._prefix = run / TABLE, f"{name}-{secrets.token_hex(5)}"
        self._rows: list[dict[str, Any]] = []
        self._parts = self._rounds = self._held_rounds = 0

    def take(self, t_s: float, name: str, handheld: "Handheld", xy: tuple[float, float], sent_bytes: int = 0) -> None:
        chart = handheld.chart()
        hazards = chart.lost | chart.opening
        masks = {"clear": (chart.until_s > t_s) & ~hazards, "hazards": hazards}
        masks["hedged"] = (chart.hedged_until_s > t_s) & ~hazards
        shapes = {key: shape_of(chart, cells).wkb for key, cells in masks.items()}
        self._rows.append({"t_s": t_s, "handheld": name, **shapes, "bytes": sent_bytes, "x": xy[0], "y": xy[1]})

    def end_round(self) -> None:
        self._rounds, self._held_rounds = self._rounds + bool(self._rows), self._held_rounds + bool(self._rows)
        if self._is_live or self._held_rounds >= most_held_rounds(self._rounds) or len(self._rows) >= _MOST_ROWS:
            self.flush()

    def flush(self) -> None:
        if self._rows:
            self._attempt(self._write)
            self._parts, self._held_rounds, self._rows = self._parts + 1, 0, []

    def _write(self) -> None:
        self._folder.mkdir(exist_ok=True)
        with parquet.writing(self._folder / f"{self._prefix}-{self._parts:06d}.parquet", SCHEMA) as writer:
            writer.write_table(pa.Table.from_pylist(self._rows, SCHEMA))


def read_handhelds(runs: Iterable[Path]) -> dict[str, list[dict[str, Any]]]:
    """Each handheld's rows, oldest first."""
    rows: dict[str, list[dict[str, Any]]] = {}
    for row in handheld_rows(runs):
        rows.setdefault(row["handheld"], []).append(row)
    return dict(sorted(rows.items()))


def handheld_rows(runs: Iterable[Path]) -> Iterator[dict[str, Any]]:
    """Oldest first, holding only the parts that overlap in time. A part that is in two folders is read once."""
    parts, waiting = [], list[dict[str, Any]]()
    for path in {path.name: path for run in runs for path in (run / TABLE).glob("[!.]*.parquet")}.values():
        with parquet.reading(path) as file:
            parts.append((file.read(["t_s"])["t_s"].to_numpy().min(initial=math.inf), path))
    for first_s, path in sorted(parts):
        yield from (row for row in waiting if row["t_s"] < first_s)
        with parquet.reading(path) as file:
            rows = parquet.read_all(file, SCHEMA, _ADDED).to_pylist()
        waiting = sorted([*(row for row in waiting if row["t_s"] >= first_s), *rows], key=lambda row: row["t_s"])
    yield from waiting
