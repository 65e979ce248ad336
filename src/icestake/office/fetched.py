"""The readings in what crews bring back: a stake's disk, a list, or what a host or a sim has saved."""

import json
import re
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from icestake.errors import UserError
from icestake.files import readable_bytes
from icestake.office.belonging import Belonging
from icestake.record.origin import SIMULATED, Origin
from icestake.stake.ledger.disk import DERIVED_ID, reading_id, stem_of
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import stretches, without_notes
from icestake.storage.fetched_disk import is_begun, read_fetched
from icestake.storage.holdings import read_dump
from icestake.storage.lists import read_list
from icestake.world.scenario import Scenario
from icestake.world.settings import designation_of

_ADDRESS = re.compile(r"[0-9a-f]{12}")


def surveys_of(marks: Iterable[bytes], name_now: str | None) -> list[str]:
    """Of a disk's sound marks. One from before surveys had names may be of a survey that has one now."""
    surveys = []
    for mark in sorted(marks, key=len, reverse=True):
        with suppress(ValueError, TypeError, RuntimeError):
            start, crs, *name = json.loads(mark)
            surveys.append(designation_of(name[0] if name else name_now, datetime.fromisoformat(start), crs))
    return surveys


def read_stake_disk(
    path: Path, scenario: Scenario, belonging: Belonging, problems: list[str]
) -> tuple[list[Reading], list[Reading]]:
    """Of any format. Its readings, and the submissions that it was still offering."""
    readings, marks, problem, offers = read_fetched(path)
    for theirs in (surveys := surveys_of(marks, scenario.survey)):
        belonging.refuse_other(path, theirs)
    if not (surveys or readings or offers) and (problem or not is_begun(path)):
        raise UserError(f"{path} gives no readings and no survey ({problem or 'was its -wal file left behind?'})")
    if not surveys:
        belonging.refuse_unmarked(path, f" that can be read ({problem})" if problem else "")
    if problem:
        problems.append(f"{path} cannot be read whole ({problem}); its {len(readings):,} sound readings were taken")
    return readings, offers


def read_saved_disks(
    path: Path, scenario: Scenario, belonging: Belonging, problems: list[str]
) -> tuple[list[Reading], list[Reading]]:
    if any(found := read_dump(path, problems)):
        belonging.refuse_unmarked(path)
    return found


def read_host_log(path: Path, scenario: Scenario, belonging: Belonging, problems: list[str]) -> list[Reading]:
    content, end, readings = readable_bytes(path), 0, []
    is_whole = True
    for start, entries in stretches(content):
        is_whole, end = is_whole and start == end, start + (entries[-1][0] if entries else 0)
        readings += [each.reading for each in without_notes(entries)]
    if readings:
        belonging.refuse_unmarked(path)
    if not is_whole or any(content[end:]):
        problems.append(f"{path} is damaged or cut short; its {len(readings):,} sound readings were taken")
    return readings


def read_crew_list(
    path: Path, scenario: Scenario, belonging: Belonging, problems: list[str], admit: Callable[[Origin], None]
) -> tuple[list[Reading], bool]:
    """Its readings, and whether it has checksums. A measured one's id must agree with its ends, time and range.

    The user may vouch for a simulated run's, which can hold real ranges from a field log or from `submit`.
    """
    rows, unsound, is_whole = read_list(path)
    is_simulated = any(row.get("survey", "").endswith(SIMULATED) for row in rows)
    for row in rows if is_simulated else ():
        row["survey"] = row["survey"].removesuffix(SIMULATED)
    if rows and "survey" not in rows[0]:
        belonging.refuse_unmarked(path)
    ours = [row for row in rows if belonging.takes(row.get("survey", scenario.designation))]
    if rows and not ours:
        belonging.refuse_other(path, rows[0]["survey"])
    if is_simulated and not belonging.is_vouched:
        admit(Origin(is_simulated=True))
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
    return readings, all("check" in row for row in rows)


def _reading(row: dict[str, Any], ids: Container[str]) -> Reading | None:
    key = "" if DERIVED_ID.fullmatch(name := row["reading"]) else name
    t_s, count = row["t_s"], int(row["count"])
    ends, span_s = (_address_of(row["a"], ids), _address_of(row["b"], ids)), (t_s - row["first_s"], row["last_s"] - t_s)
    reading = Reading(*ends, t_s, row["range_m"], key, count, *span_s)
    is_named = name in (reading_id(reading), stem_of(reading_id(reading)))
    return reading if is_named and min(span_s) >= 0 and 1 <= count == row["count"] else None


def _address_of(end: str, ids: Container[str]) -> int:
    """A stake that is given no scenario lists its neighbours by their addresses."""
    return int(end, 16) if end not in ids and _ADDRESS.fullmatch(end) else address(end)
