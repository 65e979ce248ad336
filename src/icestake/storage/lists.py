"""Lists of readings in CSV. Each row names its survey and has a checksum, and the first also counts the rows.

The checksum is of the values, not of their spelling, so it outlasts a spreadsheet that changes none.
"""

import csv
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from icestake.errors import UserError
from icestake.files import readable_bytes
from icestake.storage.holdings import HELD

_GUARD = re.compile(r"^'(?='*\s*[=@+-])")  # see `write_csv`
_TEXTS, _NUMBERS = ("survey", "reading", "a", "b"), ("t_s", "range_m", "count", "first_s", "last_s")
_COLUMNS = [*HELD.names, "survey", "check"]
_NO_ROWS = "check/0"
_LAYOUTS = {len(each): each for each in (_COLUMNS, [*_COLUMNS[:6], "source", *_COLUMNS[6:]])}
_MOST_LINES = 32  # of one row, whose ids may have line ends in them
_LARGEST = 2.0**53


class Listed(NamedTuple):
    rows: list[dict[str, Any]]  # the sound ones. Those of an earlier release may lack `survey`
    unsound: int  # lines
    is_whole: bool  # as far as can be told: the lists of earlier releases do not count their rows


def as_list(held: pa.Table, survey: str) -> pa.Table:
    """Adds the columns `survey` and `check`."""
    table = held.append_column("survey", pa.repeat(survey, len(held)))
    batches = table.select([*_TEXTS, *_NUMBERS]).to_batches(100_000)
    checks = [_checksum(row) for batch in batches for row in batch.to_pylist()]
    checks[:1] = [f"{each}/{len(checks)}" for each in checks[:1]]
    return table.append_column("check", pa.array(checks, pa.string()))


def marked_if_empty(table: pa.Table) -> pa.Table:
    """A header alone may be a list that was cut off there, unless it says otherwise."""
    return table if len(table) else table.rename_columns({"check": _NO_ROWS})


def read_list(path: Path) -> Listed:
    """Line by line, so that a damaged quote spoils no other row."""
    first, *lines = readable_bytes(path).decode("utf-8-sig", "replace").split("\n")
    is_empty = _NO_ROWS in first
    header = cells if {*HELD.names} <= {*(cells := _cells(first))} else []
    has_checks = "check" in header or any(re.search(r',"c[0-9a-f]{8}(/\d+)?"$', line) for line in lines[:2])
    if has_checks and not {*_COLUMNS} <= {*header}:
        header = []  # it is damaged. Rows that pass their checksums need none
    is_plain = bool(lines) and not has_checks
    is_cut = bool(header and is_plain and lines.pop())
    found = list(_rows(lines, header))
    rows = [row for row in found if row]
    if not (header or rows):
        raise UserError(
            f"{path} is no list of readings as icestake writes them. Give the file that it wrote, which is in UTF-8, "
            f"and has commas, plain numbers and the columns {','.join(HELD.names)} in its first line"
        )
    counted = {row["check"]: int(count) for row in rows if (count := row.get("check", "")[10:]).isdecimal()}
    is_whole = 0 < sum(counted.values()) <= len(rows) if rows and "check" in rows[0] else is_empty or is_plain
    return Listed(rows, len(found) - len(rows) + is_cut + (not header), is_whole)


def _rows(lines: Sequence[str], header: list[str]) -> Iterator[dict[str, Any] | None]:
    at = 0
    while at < len(lines):
        text, end = lines[at], at + 1
        while text.count('"') % 2 and end < min(at + _MOST_LINES, len(lines)):
            text, end = f"{text}\n{lines[end]}", end + 1
        row = _row(cells := _cells(text), header)
        if text.strip(",\r") and not (header and cells == header):  # lists may have been joined
            yield row
        at = end if row else at + 1


def _cells(text: str) -> list[str]:
    with suppress(csv.Error):
        cells = next(csv.reader([text]), [])
        return [*cells[:-1], "check"] if cells[-1:] == [_NO_ROWS] else cells
    return []


def _row(cells: list[str], header: list[str]) -> dict[str, Any] | None:
    with suppress(ValueError, KeyError):
        row: dict[str, Any] = dict(zip(header or _LAYOUTS[len(cells)], cells, strict=True))
        row |= {name: _GUARD.sub("", row[name]) for name in _TEXTS if name in row}
        row |= {name: float(row[name]) for name in _NUMBERS}
        is_sound = all(abs(row[name]) < _LARGEST for name in _NUMBERS)
        if is_sound and ("check" not in row or row["check"].partition("/")[0] == _checksum(row)):
            return row
    return None


def _checksum(row: dict[str, Any]) -> str:
    """With a letter first, so that no spreadsheet takes it for a number."""
    values = [row[name] for name in _TEXTS] + [f"{row[name] + 0.0:.6f}" for name in _NUMBERS]
    return f"c{zlib.crc32(','.join(values).encode()):08x}"
