"""CSV that programs read back exactly and that a spreadsheet never runs."""

import itertools
import os
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from icestake.errors import UserError
from icestake.files import replacing
from icestake.storage.reading_ids import stems

_READINGS = b"stake,reading,a,b,"
_DEVICES = Path("/dev")
_FORMULA = r"^'*\s*[=@+\-]"  # text that only looks guarded is guarded too, so that the guard can always be undone
_SIGNED_NUMBER = r"^[+\-](([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+\-]?[0-9]+)?|\.?)$"


def write_csv(table: pa.Table, path: Path) -> None:
    """Writes UTF-8 with all text quoted. Text that a spreadsheet would take for a formula gets an apostrophe first."""
    columns = [_as_text(column) if pa.types.is_string(column.type) else column for column in table.columns]
    whole = pa.table(columns, table.column_names)
    batches = [batch for batch in whole.to_batches() if len(batch)]  # for an empty one, PyArrow 17 repeats the last
    try:
        is_file = path.is_file() or not os.path.lexists(path)  # or a pipe, such as /dev/stdout
        with replacing(path.resolve()) if is_file and path.parent != _DEVICES else path.open("wb") as file:
            file.write(f"{','.join(table.column_names)}\n".encode())
            csv.write_csv(pa.Table.from_batches(batches, whole.schema), file, csv.WriteOptions(include_header=False))
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror or error}") from error


def refuse_other_table(path: Path) -> None:
    """A list of readings may replace only an earlier one."""
    with suppress(OSError):
        if _has_content(path):
            with path.open("rb") as file:
                if file.read(len(_READINGS)) != _READINGS:
                    raise UserError(f"{path} is no list of readings from icestake, so it is left; choose another name")


def count_lacking(path: Path, readings: pa.Table) -> int:
    """How many readings of an earlier list these lack, or have with another value."""
    if not _has_content(path):
        return 0
    types = {"reading": pa.string(), "range_m": pa.float64()}
    only = csv.ConvertOptions(include_columns=list(types), column_types=types)
    try:
        earlier = csv.read_csv(path, parse_options=csv.ParseOptions(newlines_in_values=True), convert_options=only)
    except (OSError, pa.ArrowInvalid, pa.ArrowKeyError) as error:
        raise UserError(f"{path} cannot be read ({error}), so it is left; choose another name") from error
    old = pa.table([stems(earlier["reading"]), earlier["range_m"]], list(types))
    new = pa.table([stems(_as_text(readings["reading"])), readings["range_m"]], list(types))
    return len(old.join(new, list(types), join_type="left anti").group_by(list(types)).aggregate([]))


def keep_earlier(path: Path) -> Path | None:
    """Renames a file that is about to be replaced by one that may hold less, and gives its new name."""
    if not _has_content(path):
        return None
    path = path.resolve() if path.is_symlink() else path
    names = (path.with_stem(f"{path.stem}.earlier-{number}") for number in itertools.count(1))
    try:
        return path.rename(next(name for name in names if not name.exists()))
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror}") from error


def _has_content(path: Path) -> bool:
    return path.parent != _DEVICES and path.is_file() and path.stat().st_size > 0


def _as_text(column: pa.ChunkedArray) -> pa.ChunkedArray:
    is_formula = pc.match_substring_regex(column, _FORMULA)
    if not pc.any(is_formula).as_py():
        return column
    is_formula = pc.and_not(is_formula, pc.match_substring_regex(column, _SIGNED_NUMBER))
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", column, ""), column)
