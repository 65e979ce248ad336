"""The one way in which commands open a record: its rows are held against all that its writers say they wrote."""

from collections.abc import Container, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from icestake.errors import UserError
from icestake.files import FINISHED_FILE
from icestake.record.journal import refuse_damaged_journals
from icestake.record.office_parts import is_office, refuse_lost_parts
from icestake.record.parts import COUNTED, claims, missing_parts
from icestake.record.reader import Record
from icestake.record.torn import refuse_torn, short_parts
from icestake.stake.ports import DataSheet


class Opened(NamedTuple):
    record: Record
    missing: list[tuple[str, str]]  # the newest parts of a table, which a kill or a copy came just after


def open_record(
    runs: Sequence[Path],
    tables: Container[str],
    current: Container[str] = (),
    ids: Iterable[str] = (),
    sheet: DataSheet | None = None,
) -> Opened:
    """Refuses folders that have lost rows of these tables. Those in `current` may not lack even their newest rows."""
    refuse_damaged_journals(runs)
    missing, written = missing_parts(runs, tables), claims(runs, tables)  # first: a running record only grows
    if all((run / FINISHED_FILE).exists() for run in runs):
        current = [table for table in COUNTED if table in tables]
    if current:
        refuse_torn(runs, current)
    if is_office(runs[0]):
        for office in runs:
            refuse_lost_parts(office)
    record = Record(runs, ids, sheet)
    for claim in short_parts(record, written):
        raise UserError(
            f"{claim.table}/{claim.part}.parquet lacks rows that the run wrote to it, as when it was made in a copy "
            "of the running folder; copy the folder again, whole"
        )
    return Opened(record, missing)
