"""The CSV tables that a scenario names: stakes, field readings and measured ranging errors."""

import csv
import io
import re
import unicodedata
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property
from itertools import compress
from pathlib import Path

import numpy as np

from icestake.errors import UserError
from icestake.stake.sweep.runs import MOST_NUMBERS
from icestake.times import iso_date
from icestake.world.numbering import numbered
from icestake.world.sheet import Sheet, read_sheet

STAKE_COLUMNS = ("id", "x", "y", "gps")
OPTIONAL_STAKE_COLUMNS = ("z", "vx_m_per_day", "vy_m_per_day", "group", "planted_s")
CLIMB, GATEWAY, NUMBER = "vz_m_per_day", "gateway", "sweep_number"
UNIX_FROM_S = 5e8  # 1985 as a Unix time, and longer than any survey
_NO_RANGE = {"", "na", "n/a", "#n/a", "nan", "null"}  # how loggers and spreadsheets write a failed exchange
_DATE = re.compile(r"\d[-/:]\d")


@dataclass(frozen=True, eq=False)
class Stakes:
    """One entry per stake in every field, in file order. `x` and `y` are NaN where the truth is unknown."""

    ids: list[str]
    x: np.ndarray
    y: np.ndarray
    z: np.ndarray
    gps: np.ndarray
    vx_m_per_day: np.ndarray
    vy_m_per_day: np.ndarray
    planted_s: np.ndarray
    groups: list[tuple[str, ...]]
    lines: Sequence[int] = ()  # in the file, if there is one
    ignored: Sequence[str] = ()  # the file's other columns
    vz_m_per_day: np.ndarray | None = None  # None if it is 0 for all
    gateway: np.ndarray | None = None  # whether each has an uplink to the office; None if none has
    sweep_number: np.ndarray | None = None  # None until a fleet has fixed them; NaN in a row that was added since

    def __len__(self) -> int:
        return len(self.ids)

    @property
    def xy(self) -> np.ndarray:
        return np.column_stack([self.x, self.y])

    @cached_property
    def index(self) -> dict[str, int]:
        """Each id's place."""
        return {stake: place for place, stake in enumerate(self.ids)}

    @cached_property
    def group_names(self) -> list[str]:
        return sorted({name for names in self.groups for name in names})

    @cached_property
    def numbers(self) -> np.ndarray:
        """What each stake is told as its `number`."""
        return numbered(self.ids, self.xy, self.sweep_number)

    def with_fixed_numbers(self) -> "Stakes":
        """So that no later change of the table renumbers a stake."""
        return replace(self, sweep_number=self.numbers.astype(float))

    def is_gateway(self, row: int) -> bool:
        return self.gateway is not None and bool(self.gateway[row])

    def in_group(self, name: str) -> np.ndarray:
        return np.array([name in names for names in self.groups], dtype=bool)


@dataclass(frozen=True, eq=False)
class Readings:
    """Ranges measured in the field, in file order."""

    t_s: np.ndarray
    a: list[str]
    b: list[str]
    range_m: np.ndarray
    lines: Sequence[int]

    def __len__(self) -> int:
        return len(self.a)


def read_stakes(path: Path | str, as_run: bool = False) -> Stakes:
    """With `as_run` it is a run's copy, which may be from when `CLIMB` and `GATEWAY` were ignored and held anything."""
    sheet = read_sheet(Path(path), STAKE_COLUMNS, OPTIONAL_STAKE_COLUMNS, exact=[CLIMB, GATEWAY, NUMBER])
    ids = sheet.texts("id")
    _refuse_repeats(sheet.path, sheet.lines, ids)
    x, y, z, vx, vy, planted_s = sheet.numbers(
        x=np.nan, y=np.nan, z=np.nan, vx_m_per_day=0.0, vy_m_per_day=0.0, planted_s=0.0
    )
    gps = sheet.flags("gps")
    _refuse_any(sheet, np.isnan(x) != np.isnan(y), "give both x and y, or neither")
    _refuse_any(sheet, np.isnan(x) & gps, "a stake with GPS needs x and y")
    _refuse_any(sheet, np.isnan(z) & np.nan_to_num(z).any(), "z is empty, but other stakes have an altitude")
    _refuse_any(sheet, planted_s < 0, "planted_s is negative")
    groups = [tuple(dict.fromkeys(filter(None, map(str.strip, cell.split("|"))))) for cell in sheet.cells["group"]]
    vz = gateway = np.zeros(len(ids))
    ignored = [UserError] * as_run
    with suppress(*ignored):
        (vz,) = sheet.numbers(vz_m_per_day=0.0)
    with suppress(*ignored):
        gateway = sheet.flags(GATEWAY)
    rare = [column if column.any() else None for column in (vz, gateway)] + [_sweep_numbers(sheet)]
    return Stakes(ids, x, y, np.nan_to_num(z), gps, vx, vy, planted_s, groups, sheet.lines, sheet.ignored, *rare)


def _sweep_numbers(sheet: Sheet) -> np.ndarray | None:
    (given,) = sheet.numbers(sweep_number=np.nan)
    is_given, most = ~np.isnan(given), MOST_NUMBERS - len(given)
    is_unsound = (given < 0) | (given >= most) | (given != given.round())
    _refuse_any(sheet, is_given & is_unsound, f"{NUMBER} must be a whole number from 0, and under {most}")
    is_given[np.unique(given, return_index=True)[1]] = False
    _refuse_any(sheet, is_given, f"another stake has this {NUMBER}; leave it empty in a new row")
    return None if np.isnan(given).all() else given


def without_padding(stakes: Stakes, path: Path) -> Stakes:
    """Spaces around an id are invisible in a spreadsheet, and would make it another stake."""
    ids = [stake.strip() for stake in stakes.ids]
    _refuse_repeats(path, stakes.lines, ids)
    return stakes if ids == stakes.ids else replace(stakes, ids=ids)


def stakes_csv(stakes: Stakes) -> bytes:
    """A table that `read_stakes` reads back exactly."""
    numbers = (stakes.x, stakes.y, stakes.z, stakes.vx_m_per_day, stakes.vy_m_per_day, stakes.planted_s)
    x, y, z, vx, vy, planted_s = ([v if v == v else "" for v in column.tolist()] for column in numbers)
    groups = ["|".join(names) for names in stakes.groups]
    writer = csv.writer(text := io.StringIO(newline=""))
    rare = {} if stakes.vz_m_per_day is None else {CLIMB: stakes.vz_m_per_day.tolist()}
    rare |= {} if stakes.gateway is None else {GATEWAY: stakes.gateway.astype(int).tolist()}
    rare |= {} if stakes.sweep_number is None else {NUMBER: stakes.numbers.tolist()}
    writer.writerow([*STAKE_COLUMNS, *OPTIONAL_STAKE_COLUMNS, *rare])
    writer.writerows(
        zip(stakes.ids, x, y, stakes.gps.astype(int), z, vx, vy, groups, planted_s, *rare.values(), strict=True)
    )
    return text.getvalue().encode()


def write_stakes(path: Path | str, stakes: Stakes) -> None:
    Path(path).write_bytes(stakes_csv(stakes))


def read_readings(path: Path | str, ids: Collection[str] | None = None, start: datetime | None = None) -> Readings:
    """Read `t_s,a,b,range_m`. With `ids`, a reading of any other stake is refused. Dates count from `start`."""
    sheet = read_sheet(Path(path), ("t_s", "a", "b", "range_m"))
    ranged = [cell.strip().lower() not in _NO_RANGE for cell in sheet.cells["range_m"]]
    if not any(ranged):
        raise UserError(f"{path}: range_m is empty in every row")
    cells = {name: list(compress(column, ranged)) for name, column in sheet.cells.items()}
    sheet = replace(sheet, lines=list(compress(sheet.lines, ranged)), cells=cells)
    known = set(ids or ())
    spelled = {_plain(stake): stake for stake in sorted(known)}
    a, b = ([c if c in known else spelled.get(_plain(c), c.strip()) for c in sheet.texts(end)] for end in "ab")
    for row, pair in enumerate(zip(a, b, strict=True)):
        if pair[0] == pair[1]:
            raise sheet.refusal(row, f"a and b are both {pair[0]!r}; a reading needs two stakes")
        for stake in pair:
            if known and stake not in known:
                raise sheet.refusal(row, f"stake {stake!r} is not in the table of stakes{_near_miss(stake, known)}")
    dated = {row: _unix_s(sheet, row, start) for row, cell in enumerate(cells["t_s"]) if _DATE.search(cell)}
    undated = ["0" if row in dated else cell for row, cell in enumerate(cells["t_s"])]
    t_s, range_m = replace(sheet, cells=cells | {"t_s": undated}).numbers(t_s=None, range_m=None)
    t_s[list(dated)] = list(dated.values())
    if start is not None:
        unix = t_s >= UNIX_FROM_S
        unix[list(dated)] = True
        t_s[unix] -= start.timestamp()
        _refuse_any(sheet, unix & (t_s < 0), f"the reading is older than the scenario's start, {start.isoformat()}")
    return Readings(t_s, a, b, range_m, sheet.lines)


def _unix_s(sheet: Sheet, row: int, start: datetime | None) -> float:
    """A time without a zone is in that of `start`."""
    cell = sheet.cells["t_s"][row].strip()
    try:
        when = iso_date(cell.replace("/", "-"))
    except ValueError:
        raise sheet.refusal(row, f"t_s is {cell!r}; give seconds, or a time such as 2024-07-03T09:30:00Z") from None
    if start is None:
        cause = f"t_s is a date. Say when the survey began, at the top of the scenario: start = {when.isoformat()}"
        raise sheet.refusal(row, cause)
    return (when if when.tzinfo else when.replace(tzinfo=start.tzinfo)).timestamp()


def _plain(stake: str) -> str:
    """An id as it looks. Programs differ in how they store accents."""
    return unicodedata.normalize("NFC", stake.strip())


def _near_miss(stake: str, known: Collection[str]) -> str:
    """Spreadsheets drop leading zeros."""
    alike = sorted(other for other in known if other.lower().lstrip("0") == stake.lower().lstrip("0"))
    return f", which has {alike[0]!r}; write an id the same way in both" if alike else ""


def read_errors(path: Path | str) -> np.ndarray:
    """Read the column `error_m`: measured minus true range."""
    return read_sheet(Path(path), ("error_m",)).numbers(error_m=None)[0]


def _refuse_repeats(path: Path, lines: Sequence[int], ids: list[str]) -> None:
    first: dict[str, int] = {}
    for line, stake in zip(lines, ids, strict=True):
        if first.setdefault(stake, line) != line:
            raise UserError(f"{path}, line {line}: the id {stake!r} is already used on line {first[stake]}")


def _refuse_any(sheet: Sheet, bad: np.ndarray, cause: str) -> None:
    if bad.any():
        raise sheet.refusal(int(bad.argmax()), cause)
