"""The readings in what crews bring back: a stake's disk, or a list from `icestake stake --collect`."""

import json
import re
from collections.abc import Container, Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from icestake.errors import UserError
from icestake.stake.ledger.disk import DERIVED_ID, reading_id
from icestake.stake.ports import Reading, address
from icestake.storage.fetched_disk import read_fetched
from icestake.storage.lists import read_list
from icestake.world.scenario import Scenario
from icestake.world.settings import designation_of

_ADDRESS = re.compile(r"[0-9a-f]{12}")
_MEASURED = re.compile(rf"({DERIVED_ID.pattern})(@[0-9.e+-]+)?")  # see `name_apart`


def refuse_other_survey(path: Path, theirs: str, scenario: Scenario) -> None:
    if theirs != scenario.designation:
        raise UserError(f"{path} is of the survey {theirs!r}, not {scenario.designation!r} (survey, start and crs)")


def surveys_of(marks: Iterable[bytes], name_now: str | None) -> list[str]:
    """Of a disk's sound marks. One from before surveys had names may be of a survey that has one now."""
    surveys = []
    for mark in sorted(marks, key=len, reverse=True):
        with suppress(ValueError, TypeError, RuntimeError):
            start, crs, *name = json.loads(mark)
            surveys.append(designation_of(name[0] if name else name_now, datetime.fromisoformat(start), crs))
    return surveys


def read_stake_disk(path: Path, scenario: Scenario, is_ours: bool, problems: list[str]) -> list[Reading]:
    """Of any format. `is_ours` is the user's word, which counts if the disk names no survey."""
    readings, marks, problem = read_fetched(path)
    for theirs in (surveys := surveys_of(marks, scenario.survey)):
        refuse_other_survey(path, theirs, scenario)
    if not (surveys or readings):
        raise UserError(f"{path} gives no readings and no survey ({problem or 'was its -wal file left behind?'})")
    if not (surveys or is_ours):
        raise _unnamed(path, f" that can be read ({problem})" if problem else "")
    if problem:
        problems.append(f"{path} cannot be read whole ({problem}); its {len(readings):,} sound readings were taken")
    return readings


def read_crew_list(path: Path, scenario: Scenario, is_ours: bool, problems: list[str]) -> list[Reading]:
    """Likewise. A measured reading's id must agree with its ends and its time."""
    rows, unsound, is_whole = read_list(path)
    if rows and "survey" not in rows[0] and not is_ours:
        raise _unnamed(path)
    ours = [row for row in rows if row.get("survey", scenario.designation) == scenario.designation]
    if rows and not ours:
        refuse_other_survey(path, rows[0]["survey"], scenario)
    if count := len(rows) - len(ours):
        problems.append(f"{path} has {count:,} rows of another survey; the others were taken")
    readings = [reading for row in ours if (reading := _reading(row, scenario.stakes.index))]
    if count := unsound + len(ours) - len(readings):
        problems.append(
            f"{path} has {count:,} rows that are cut short, damaged or edited, as when a spreadsheet rounds their "
            "numbers; the others were taken"
        )
    elif not (is_whole or rows):
        problems.append(f"{path} ends with its header, so it may be cut short; copy it again, or remove it")
    elif not is_whole:
        problems.append(f"{path} lacks some of the rows that it was written with; the others were taken")
    return readings


def _unnamed(path: Path, why: str = "") -> UserError:
    return UserError(f"{path} names no survey{why}. If it is of this one, give it or its folder as --of-this-survey")


def _reading(row: dict[str, Any], ids: Container[str]) -> Reading | None:
    name, key = (measured[1], "") if (measured := _MEASURED.fullmatch(row["reading"])) else (row["reading"],) * 2
    t_s, count = row["t_s"], int(row["count"])
    ends, span_s = (_address_of(row["a"], ids), _address_of(row["b"], ids)), (t_s - row["first_s"], row["last_s"] - t_s)
    reading = Reading(*ends, t_s, row["range_m"], key, count, *span_s)
    return reading if reading_id(reading) == name and min(span_s) >= 0 and 1 <= count == row["count"] else None


def _address_of(end: str, ids: Container[str]) -> int:
    """A stake that is given no scenario lists its neighbours by their addresses."""
    return int(end, 16) if end not in ids and _ADDRESS.fullmatch(end) else address(end)
