"""A table of text cells, read from a CSV file as a spreadsheet saves it.

The header is the first line that names the required columns, whatever their letter case and whichever of comma,
semicolon and tab separates them. Lines above it and blank rows are skipped. A table has one decimal mark.
"""

import codecs
import csv
import io
import re
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np

from icestake.errors import UserError

SEPARATORS = ",;\t"
HEADER_SEARCH_LINES = 50
_NUMBER = re.compile(r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?")
_THOUSANDS = re.compile(r"[+-]?[1-9]\d{0,2}([.,]\d{3})+")
_FLAGS = {"1": True, "true": True, "yes": True, "0": False, "false": False, "no": False, "": False}


@dataclass(frozen=True)
class Sheet:
    path: Path
    separator: str
    lines: list[int]  # the line on which each row starts
    cells: dict[str, list[str]]  # by column; an optional column that the file lacks is all empty
    ignored: Sequence[str] = ()  # the names of the file's other columns

    def refusal(self, row: int, cause: str) -> UserError:
        return UserError(f"{self.path}, line {self.lines[row]}: {cause}")

    def texts(self, column: str) -> list[str]:
        """The column's cells exactly as written, none of them empty."""
        for row, cell in enumerate(self.cells[column]):
            if not cell.strip():
                raise self.refusal(row, f"{column} is empty")
        return self.cells[column]

    def flags(self, column: str) -> np.ndarray:
        values = [_FLAGS.get(re.sub(r"[.,]0+$", "", cell.strip().lower())) for cell in self.cells[column]]
        if None in values:
            row = values.index(None)
            raise self.refusal(row, f"{column} is {self.cells[column][row]!r}, but must be 1 or 0")
        return np.array(values, dtype=bool)

    def numbers(self, **blanks: float | None) -> list[np.ndarray]:
        """The named columns as floats. Each keyword gives the value of an empty cell, or None to refuse one."""
        self._check_decimal_mark(list(blanks))
        return [self._parse(column, blank) for column, blank in blanks.items()]

    def _parse(self, column: str, blank: float | None) -> np.ndarray:
        values = []
        for row, cell in enumerate(self.cells[column]):
            text = cell.strip().replace(",", ".").replace("\N{MINUS SIGN}", "-")
            if _NUMBER.fullmatch(text):
                values.append(float(text))
            elif text:
                raise self.refusal(row, f"{column} is {cell!r}, not a plain number (no units or thousands separators)")
            elif blank is None:
                raise self.refusal(row, f"{column} is empty")
            else:
                values.append(blank)
        array = np.array(values, dtype=float)
        for row in np.flatnonzero(np.isinf(array)).tolist():
            raise self.refusal(row, f"{column} is {self.cells[column][row]!r}, which is too large")
        return array

    def _check_decimal_mark(self, columns: list[str]) -> None:
        """Refuse a table in which 1,234 or 1.234 might mean over a thousand."""
        usual, other = ",." if self.separator == ";" else ".,"
        odd = self._cells_with(other, columns)
        if not odd:
            return
        row, column, cell = odd[0]
        if mixed := self._cells_with(usual, columns):
            elsewhere = "" if usual in cell else f", but line {self.lines[mixed[0][0]]} has {mixed[0][2]!r}"
            raise self.refusal(
                row, f"{column} is {cell!r}{elsewhere}; use one decimal mark throughout and no thousands separators"
            )
        if all(_THOUSANDS.fullmatch(text) for _, _, text in odd):
            raise self.refusal(
                row,
                f"{column} is {cell!r}, where {other!r} could mark decimals or thousands; "
                f"write decimals with {usual!r} and no thousands separators",
            )

    def _cells_with(self, mark: str, columns: list[str]) -> list[tuple[int, str, str]]:
        return [
            (row, column, cell.strip())
            for column in columns
            for row, cell in enumerate(self.cells[column])
            if mark in cell
        ]


def read_sheet(path: Path, required: Sequence[str], optional: Sequence[str] = (), exact: Sequence[str] = ()) -> Sheet:
    """Read the named columns of a CSV file. Others are ignored, unless they nearly have a name that is not `exact`."""
    stream = io.StringIO(_read_text(path), newline="")
    skipped, separator = _find_header(path, stream, required)
    stream.seek(0)
    reader = csv.reader(islice(stream, skipped, None), delimiter=separator, strict=True)
    lines, rows, line = [], [], skipped + 1
    try:
        for row in reader:
            if "".join(row).strip():
                lines.append(line)
                rows.append(row)
            line = skipped + reader.line_num + 1
    except csv.Error as error:
        raise UserError(f"{path}, line {line}: the row is not valid CSV ({error}); check its quotes") from error
    header = rows.pop(0)
    places = _place_columns(f"{path}, line {lines.pop(0)}", header, [*required, *optional], exact)
    if not rows:
        raise UserError(f"{path}: there are no rows below the header")
    for line, row in zip(lines, rows, strict=True):
        if len(row) > len(header) and "".join(row[len(header) :]).strip():
            raise UserError(
                f"{path}, line {line}: the row has {len(row)} cells but the header has {len(header)}; "
                f"put quotes around any cell that contains {separator!r}"
            )
        if len(row) <= max(places[name] for name in required):
            raise UserError(f"{path}, line {line}: the row ends after {len(row)} of the header's {len(header)} columns")
        row.extend([""] * (len(header) - len(row)))
    if all(name != name.strip() for name in header[1:]) and len(header) > 1:  # typed as "id, x, y": spaces are layout
        rows = [[cell.strip() for cell in row] for row in rows]
    cells = {name: [row[place] for row in rows] for name, place in places.items()}
    ignored = [name for name in map(_column_name, header) if name not in places]
    return Sheet(path, separator, lines, {name: [""] * len(rows) for name in (*optional, *exact)} | cells, ignored)


def with_column(path: Path, required: Sequence[str], name: str, cells: Sequence[str]) -> bytes:
    """A table that `read_sheet` takes, with this column filled in or added. Every other cell stays as it is."""
    stream = io.StringIO(_read_text(path), newline="")
    skipped, separator = _find_header(path, stream, required)
    stream.seek(0)
    (out := io.StringIO(newline="")).writelines(islice(stream, skipped))
    table = list(csv.reader(stream, delimiter=separator))
    header, *rows = (row for row in table if "".join(row).strip())
    names = [*map(_column_name, header), name]
    place = names.index(name)
    layout = " " * (len(header) > 1 and all(cell != cell.strip() for cell in header[1:]))
    for row, cell in zip((header, *rows), (name, *cells), strict=True):
        row.extend([""] * (place + 1 - len(row)))
        row[place] = layout + cell
    csv.writer(out, delimiter=separator).writerows(table)
    return out.getvalue().encode("utf-8-sig" if path.read_bytes().startswith(codecs.BOM_UTF8) else "utf-8")


def _read_text(path: Path) -> str:
    try:
        return path.read_bytes().decode("utf-8-sig")
    except OSError as error:
        raise UserError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise UserError(f'{path}, line {line}: the file is not UTF-8 text; save it as "CSV UTF-8"') from error


def _column_name(cell: str) -> str:
    return re.sub(r"[\s-]+", "_", cell.strip().strip("\"'").lower())


def _find_header(path: Path, stream: io.StringIO, required: Sequence[str]) -> tuple[int, str]:
    """The number of lines above the header, and its separator."""
    lines = list(islice(stream, HEADER_SEARCH_LINES))
    candidates = [
        ([_column_name(cell) for cell in line.split(separator)], index, separator)
        for index, line in enumerate(lines)
        for separator in SEPARATORS
    ]
    names, index, separator = max(candidates, key=lambda c: len(set(required) & set(c[0])), default=([], 0, ""))
    missing = [name for name in required if name not in names]
    if len(missing) == len(required):
        raise UserError(
            f"{path}: none of the first {HEADER_SEARCH_LINES} lines is a header with the columns "
            f"{', '.join(required)}, separated by commas, semicolons or tabs"
        )
    if missing:
        raise UserError(f"{path}, line {index + 1}: the header has no column {', '.join(missing)}")
    # A one-column header shows no separator. Any comma below it is then a decimal mark.
    return index, separator if len(names) > 1 or len(required) > 1 else "\t"


def _place_columns(where: str, header: list[str], wanted: Sequence[str], exact: Sequence[str]) -> dict[str, int]:
    names = [_column_name(cell) for cell in header]
    wanted = [*wanted, *exact]
    for name in wanted:
        if names.count(name) > 1:
            raise UserError(f"{where}: the header has the column {name} twice")
        if name in names or name in exact:
            continue
        # Ignoring "vx" or "z (m)" as somebody else's column would silently drop the user's data.
        stem = name.split("_")[0]
        for cell, found in zip(header, names, strict=True):
            if found not in wanted and re.split(r"[_(\[]", found)[0] in (stem, f"{stem}s", name.replace("_", "")):
                raise UserError(f"{where}: the column {cell.strip()!r} is unknown; name it {name} or remove it")
    return {name: names.index(name) for name in wanted if name in names}
