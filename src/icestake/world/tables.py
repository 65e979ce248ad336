"""The CSV tables that a scenario names: stakes, field readings and measured ranging errors."""

import csv
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from icestake.world.sheet import Sheet, read_sheet

STAKE_COLUMNS = ("id", "x", "y", "gps")
OPTIONAL_STAKE_COLUMNS = ("z", "vx_m_per_day", "vy_m_per_day", "group", "planted_s")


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

    def in_group(self, name: str) -> np.ndarray:
        return np.array([name in names for names in self.groups], dtype=bool)


@dataclass(frozen=True, eq=False)
class Readings:
    """Ranges measured in the field, in file order."""

    t_s: np.ndarray
    a: list[str]
    b: list[str]
    range_m: np.ndarray

    def __len__(self) -> int:
        return len(self.a)


def read_stakes(path: Path | str) -> Stakes:
    sheet = read_sheet(Path(path), STAKE_COLUMNS, OPTIONAL_STAKE_COLUMNS)
    ids = _unique_ids(sheet)
    x, y, z, vx, vy, planted_s = sheet.numbers(
        x=np.nan, y=np.nan, z=np.nan, vx_m_per_day=0.0, vy_m_per_day=0.0, planted_s=0.0
    )
    gps = sheet.flags("gps")
    _refuse_any(sheet, np.isnan(x) != np.isnan(y), "give both x and y, or neither")
    _refuse_any(sheet, np.isnan(x) & gps, "a stake with GPS needs x and y")
    _refuse_any(sheet, np.isnan(z) & np.nan_to_num(z).any(), "z is empty, but other stakes have an altitude")
    _refuse_any(sheet, planted_s < 0, "planted_s is negative")
    groups = [tuple(dict.fromkeys(filter(None, map(str.strip, cell.split("|"))))) for cell in sheet.cells["group"]]
    return Stakes(ids, x, y, np.nan_to_num(z), gps, vx, vy, planted_s, groups)


def write_stakes(path: Path | str, stakes: Stakes) -> None:
    """Write a table that `read_stakes` reads back exactly."""
    numbers = (stakes.x, stakes.y, stakes.z, stakes.vx_m_per_day, stakes.vy_m_per_day, stakes.planted_s)
    x, y, z, vx, vy, planted_s = ([v if v == v else "" for v in column.tolist()] for column in numbers)
    groups = ["|".join(names) for names in stakes.groups]
    with Path(path).open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file)
        writer.writerow([*STAKE_COLUMNS, *OPTIONAL_STAKE_COLUMNS])
        writer.writerows(zip(stakes.ids, x, y, stakes.gps.astype(int), z, vx, vy, groups, planted_s, strict=True))


def read_readings(path: Path | str, ids: Collection[str] | None = None) -> Readings:
    """Read `t_s,a,b,range_m`. With `ids`, a reading of any other stake is refused."""
    sheet = read_sheet(Path(path), ("t_s", "a", "b", "range_m"))
    a, b = sheet.texts("a"), sheet.texts("b")
    t_s, range_m = sheet.numbers(t_s=None, range_m=None)
    known = {*a, *b} if ids is None else set(ids)
    for row, pair in enumerate(zip(a, b, strict=True)):
        if pair[0] == pair[1]:
            raise sheet.refusal(row, f"a and b are both {pair[0]!r}; a reading needs two stakes")
        for stake in pair:
            if stake not in known:
                raise sheet.refusal(row, f"stake {stake!r} is not in the table of stakes")
    return Readings(t_s, a, b, range_m)


def read_errors(path: Path | str) -> np.ndarray:
    """Read the column `error_m`: measured minus true range."""
    return read_sheet(Path(path), ("error_m",)).numbers(error_m=None)[0]


def _unique_ids(sheet: Sheet) -> list[str]:
    ids = sheet.texts("id")
    first: dict[str, int] = {}
    for row, stake in enumerate(ids):
        if first.setdefault(stake, row) != row:
            raise sheet.refusal(row, f"the id {stake!r} is already used on line {sheet.lines[first[stake]]}")
    return ids


def _refuse_any(sheet: Sheet, bad: np.ndarray, cause: str) -> None:
    if bad.any():
        raise sheet.refusal(int(bad.argmax()), cause)
