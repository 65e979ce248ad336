"""The record's tables: their columns, rows held in memory, and the writing of one Parquet part."""

import math
from array import array
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa

from icestake.stake.ports import Ellipse
from icestake.storage import parquet
from icestake.world.energy import PARTS

ROW_GROUP_ROWS = 32_768  # a reader holds about one row group of every writer at a time

ELLIPSE = pa.struct([(name, pa.float64()) for name in Ellipse._fields])
_TIME, _STAKE = ("t_s", pa.float64()), ("stake", pa.string())
PARTS_WH = [f"{part}_wh" for part in PARTS]
SCHEMAS = {
    "estimates": pa.schema(
        [
            _TIME,
            _STAKE,
            ("epoch", pa.int64()),
            *((name, pa.float64()) for name in ("age_s", "x", "y", "vx", "vy", "growth_m_per_s")),
            ("region", pa.list_(ELLIPSE)),
            ("slack_m", pa.float64()),
            ("next_s", pa.float64()),  # null if the stake will publish in the next round
            ("cause", pa.string()),
        ]
    ),
    "traffic": pa.schema([_TIME, _STAKE, ("bytes", pa.int64())]),
    "acks": pa.schema(
        [
            _TIME,
            _STAKE,
            *((name, pa.string()) for name in ("reading", "a", "b")),
            ("range_m", pa.float64()),
            ("count", pa.int64()),
            *((name, pa.float64()) for name in ("first_s", "last_s")),  # by a's clock
        ]
    ),
    "alarms": pa.schema([_TIME, _STAKE, ("about", pa.string()), ("kind", pa.string()), ("raised", pa.bool_())]),
    "used": pa.schema([_TIME, _STAKE, *((name, pa.string()) for name in ("reading", "b"))]),
    "uncollected": pa.schema([_TIME, _STAKE, ("share", pa.float64())]),
    "energy": pa.schema([_TIME, _STAKE, *((name, pa.float64()) for name in ("wh", "listened_s", *PARTS_WH))]),
    "faults": pa.schema([("fault", pa.int64()), _STAKE]),
}
# For a record without these columns.
DEFAULTS = {"count": 1, "first_s": math.nan, "last_s": math.nan, "slack_m": 0.0, "next_s": None, "cause": None}


@dataclass
class Rows:
    """Rows of one table, flat and row by row. Each value sits with the others of its type, in column order."""

    floats: array = field(default_factory=lambda: array("d"))
    ints: array = field(default_factory=lambda: array("q"))
    texts: list[str] = field(default_factory=list)
    lobes: array = field(default_factory=lambda: array("q"))  # ellipses in each region
    ellipses: array = field(default_factory=lambda: array("d"))

    def numbers(self) -> tuple[array, ...]:
        return self.floats, self.ints, self.lobes, self.ellipses

    def count(self, table: str) -> int:
        return len(self.texts) // SCHEMAS[table].types.count(pa.string())

    def to_table(self, table: str) -> pa.Table:
        schema = SCHEMAS[table]
        columns = {}
        for kinds, flat in (
            ([pa.float64()], np.array(self.floats)),
            ([pa.int64(), pa.bool_()], np.array(self.ints)),
            ([pa.string()], self.texts),
        ):
            held = [column for column in schema if column.type in kinds]
            for place, column in enumerate(held):
                values = pa.array(flat[place :: len(held)], kinds[0], from_pandas=column.name == "next_s")
                columns[column.name] = values.cast(column.type)
        if "region" in schema.names:
            offsets = np.concatenate([[0], np.cumsum(self.lobes)]).astype(np.int32)
            parts = np.array(self.ellipses).reshape(-1, len(ELLIPSE)).T
            ellipses = pa.StructArray.from_arrays(list(parts), fields=list(ELLIPSE))
            columns["region"] = pa.ListArray.from_arrays(offsets, ellipses)
        return pa.table([columns[name] for name in schema.names], schema=schema)


def by_stake(rows: pa.Table) -> pa.Table:
    """Sorts each row group of a large part, since a stake's estimate differs from its last in few bits."""
    groups = [rows.slice(first, ROW_GROUP_ROWS) for first in range(0, len(rows), ROW_GROUP_ROWS)]
    return pa.concat_tables([each.sort_by("stake") for each in groups]) if len(groups) > 1 else rows


def part_path(run: Path, table: str, part: str) -> Path:
    return run / table / f"{part}.parquet"


def write_part(path: Path, table: pa.Table, footer: dict[str, str] | None = None) -> None:
    """Values are stored bit for bit, as any rounding could undo a region's containment of the one before it.

    Splitting floats into byte streams lets the compressor drop the bits that a publisher leaves at zero.
    The times of traffic are left whole, as all of a wake's rows repeat one.
    """
    floats = [
        column.name for column in table.schema if column.type == pa.float64() and table.schema != SCHEMAS["traffic"]
    ]
    floats += [f"region.list.element.{name}" for name in Ellipse._fields]
    with parquet.writing(
        path,
        table.schema,
        use_dictionary=["stake", "a", "b", "bytes", "fault", "epoch", "count", "cause"],
        use_byte_stream_split=floats,
        write_statistics=["t_s"],
        store_schema=False,
    ) as writer:
        writer.write_table(table, ROW_GROUP_ROWS)
        if footer:
            writer.add_key_value_metadata(footer)
