"""The readings in what crews bring back: a stake's disk, or a list from `icestake stake --collect`."""

import json
import math
import re
from collections.abc import Container
from datetime import datetime
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import csv

from icestake.errors import UserError
from icestake.stake.ledger.disk import DERIVED_ID, reading_id
from icestake.stake.ports import Reading, address
from icestake.storage.holdings import HELD
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import SURVEY_SLOT, read_slot
from icestake.world.scenario import Scenario
from icestake.world.settings import designation_of

_GUARD = re.compile(r"^'(?='*\s*[=@+-])")  # see `write_csv`
_ADDRESS = re.compile(r"[0-9a-f]{12}")
_LISTED = HELD.append(pa.field("survey", pa.string()))


def refuse_other_survey(path: Path, theirs: str, scenario: Scenario) -> None:
    if theirs != scenario.designation:
        raise UserError(f"{path} is of the survey {theirs!r}, not {scenario.designation!r} (survey, start and crs)")


def survey_of_disk(path: Path, name_now: str | None) -> str | None:
    """None if it does not say. A disk from before surveys had names may be of a survey that has one now."""
    if not (mark := read_slot(path, SURVEY_SLOT)):
        return None
    start, crs, *name = json.loads(mark)
    return designation_of(name[0] if name else name_now, datetime.fromisoformat(start), crs)


def read_stake_disk(path: Path, scenario: Scenario, problems: list[str]) -> list[Reading]:
    """Of any format."""
    if theirs := survey_of_disk(path, scenario.survey):
        refuse_other_survey(path, theirs, scenario)
    readings, problem = salvage(path)
    if problem:
        problems.append(f"{path} cannot be read whole ({problem}); its {len(readings):,} sound readings were taken")
    return readings


def read_crew_list(path: Path, scenario: Scenario, problems: list[str]) -> list[Reading]:
    """A list of release 0.8.0 names no survey. A measured reading's id must agree with its ends and its time."""
    unsound: list[object] = []
    content = path.read_bytes()

    def pass_over(row: object) -> str:
        unsound.append(row)
        return "skip"

    parsing = csv.ParseOptions(newlines_in_values=True, invalid_row_handler=pass_over)
    columns = csv.ConvertOptions(column_types=_LISTED)
    whole = content[: content.rfind(b"\n") + 1]
    try:
        table = csv.read_csv(pa.BufferReader(whole), parse_options=parsing, convert_options=columns)
        rows = table.select(HELD.names).to_pylist()
    except (pa.ArrowInvalid, KeyError, UnicodeDecodeError) as error:
        raise UserError(
            f"{path} is no list of readings as icestake writes them ({error}). Give the file that the stake wrote, "
            f"which has commas, plain numbers and the header {','.join(HELD.names)}"
        ) from error
    ours = rows
    if rows and "survey" in table.column_names:
        surveys = [_GUARD.sub("", each) for each in table["survey"].to_pylist()]
        if not (ours := [row for row, survey in zip(rows, surveys, strict=True) if survey == scenario.designation]):
            refuse_other_survey(path, surveys[0], scenario)
    readings = [reading for row in ours if (reading := _reading(row, scenario.stakes.index))]
    if count := len(unsound) + len(rows) - len(readings) + (whole != content):
        problems.append(f"{path} has {count:,} rows that are cut short, damaged or edited; the others were taken")
    return readings


def _reading(row: dict[str, Any], ids: Container[str]) -> Reading | None:
    if not all(isinstance(value, str) or (value is not None and math.isfinite(value)) for value in row.values()):
        return None
    name, a, b = (_GUARD.sub("", row[column]) for column in ("reading", "a", "b"))
    t_s, key = row["t_s"], "" if DERIVED_ID.fullmatch(name) else name
    span_s = t_s - row["first_s"], row["last_s"] - t_s
    reading = Reading(_address_of(a, ids), _address_of(b, ids), t_s, row["range_m"], key, row["count"], *span_s)
    return reading if reading_id(reading) == name and min(span_s) >= 0 else None


def _address_of(end: str, ids: Container[str]) -> int:
    """A stake that is given no scenario lists its neighbours by their addresses."""
    return int(end, 16) if end not in ids and _ADDRESS.fullmatch(end) else address(end)
