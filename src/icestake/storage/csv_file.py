"""CSV that programs read back exactly and that a spreadsheet never runs."""

from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import csv

from icestake.errors import UserError

_READINGS = b"stake,reading,a,b,"
_FORMULA = r"^'*\s*[=@+\-]"  # text that only looks guarded is guarded too, so that the guard can always be undone
_SIGNED_NUMBER = r"^[+\-](([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+\-]?[0-9]+)?|\.?)$"


def write_csv(table: pa.Table, path: Path) -> None:
    """Writes UTF-8 with all text quoted. Text that a spreadsheet would take for a formula gets an apostrophe first."""
    columns = [_as_text(column) if pa.types.is_string(column.type) else column for column in table.columns]
    try:
        with path.open("wb") as file:
            file.write(f"{','.join(table.column_names)}\n".encode())
            csv.write_csv(pa.table(columns, table.column_names), file, csv.WriteOptions(include_header=False))
    except OSError as error:
        raise UserError(f"cannot write {path}: {error.strerror or error}") from error


def refuse_other_table(path: Path, is_partial: bool) -> None:
    """A list of readings may replace only an earlier one, and only if it is whole itself."""
    with suppress(OSError):
        if path.is_file() and path.stat().st_size:
            with path.open("rb") as file:
                is_list = file.read(len(_READINGS)) == _READINGS
            if is_partial or not is_list:
                why = "may hold readings that cannot be read now" if is_list else "is no list of readings from icestake"
                raise UserError(f"{path} {why}, so it is left as it is; choose another name")


def _as_text(column: pa.ChunkedArray) -> pa.ChunkedArray:
    is_formula = pc.match_substring_regex(column, _FORMULA)
    if not pc.any(is_formula).as_py():
        return column
    is_formula = pc.and_not(is_formula, pc.match_substring_regex(column, _SIGNED_NUMBER))
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", column, ""), column)
