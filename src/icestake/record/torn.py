"""Finds a copy of a running folder whose estimates are newer than its readings or alarms."""

import re
import sys
from collections.abc import Container, Iterable, Iterator, Sequence
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed
from icestake.record.machines import reports_in
from icestake.record.parts import (
    COUNTED,
    FOLDER,
    REDONE,
    Claim,
    PartList,
    claims,
    lacks,
    outrun,
    settled_writers,
    torn_parts,
)
from icestake.record.reader import Record
from icestake.record.tallies import Tally, expected, saved_tallies
from icestake.record.writer import SAME_ROWS

_HOSTS_WRITER, _EMULATORS_PART = re.compile(r"host\d+-[0-9a-f]{10}"), re.compile(r"host\d+-\d+-[0-9a-f]{10}-")


def refuse_torn(runs: Sequence[Path], tables: Container[str]) -> None:
    """For a reader to whom even the newest rows matter: without them, old news would pass for the present's."""
    for _, table, part in torn_parts(runs, tables):
        raise lacks(table, part)
    for writer in outrun(runs):
        raise UserError(
            f"{FOLDER}/{writer}.txt is older than the estimates, so readings may be missing too; copy the folder "
            "again, whole. If the machine lost power and this is its own folder, remove that list"
        )
    for run in runs:
        _refuse_unlisted(run)
    for writer, table, count in _short(runs, tables, [*expected(runs), *_journalled(runs)]):
        raise UserError(
            f"the record lacks {count:,} rows of {table}/ that {writer} wrote before the newest estimates; "
            "copy the folder again, whole"
        )


def torn_lists(run: Path) -> list[PartList]:
    """Of the writers whose rows a host that rejoins must make up for."""
    tallies = [*expected([run]), *_journalled([run]), *((writer, synced) for writer, _, synced in saved_tallies(run))]
    found = [*torn_parts([run], REDONE), *_short([run], COUNTED, tallies)]
    short = (claim.writer for claim in short_parts(Record(run), claims([run], COUNTED)))
    return [PartList(run, writer) for writer in {writer for writer, _, _ in found}.union(outrun([run]), short)]


def short_parts(record: Record, written: Iterable[Claim]) -> Iterator[Claim]:
    """Those that are here, but hold less than their writer says."""
    for claim in written:
        if (held := record.extent(claim.table, claim.part)) and (held[0] < claim.rows or held[1] < claim.last_s):
            yield claim


def _journalled(runs: Sequence[Path]) -> Iterator[tuple[str, Tally]]:
    """What each writer's list counts, which includes the first rows of its journal."""
    tallies: dict[str, list[int]] = {}
    for claim in claims(runs, COUNTED):
        tally = tallies.setdefault(claim.writer, [sys.maxsize] + [0] * len(COUNTED))
        tally[1 + COUNTED.index(claim.table)] += claim.rows
    yield from tallies.items()


def _refuse_unlisted(run: Path) -> None:
    """Without the list of a host's acknowledgements, nothing would show that they are missing."""
    names = (path.name for folder in ("journal", "estimates") for path in listed(run / folder, "host*"))
    if not (lists_of_acks(run) or is_from_before_lists(run)) and any(map(_EMULATORS_PART.match, names)):
        raise UserError(f"{run / FOLDER} lacks the list of the host's readings; copy the folder again, whole")


def lists_of_acks(run: Path) -> set[str]:
    """A host begins one in each life."""
    names = (path.stem for path in listed(run / FOLDER, "*.txt"))
    return {name for name in names if _HOSTS_WRITER.fullmatch(name) and not name.endswith(SAME_ROWS)}


def is_from_before_lists(run: Path) -> bool:
    """Release 0.6.0 kept none, and its reports cannot be told from those of releases up to 0.9.0."""
    reports = reports_in(run)
    return bool(reports) and not any("life" in report for report in reports)


def _short(
    runs: Sequence[Path], tables: Container[str], tallies: Iterable[tuple[str, Tally]]
) -> Iterator[tuple[str, str, int]]:
    """Each writer and table with fewer rows than were counted, and how many fewer."""
    settled = settled_writers(runs)
    if not (tallies := [(writer, tally) for writer, tally in tallies if writer not in settled]):
        return
    record = Record(runs)  # after the counts were read, so that a running writer has at least those
    for place, table in enumerate(COUNTED):
        if table not in tables:
            continue
        held = record.rows_by_writer(table)
        for writer, (parts, *counts) in tallies:
            missing = counts[place] - sum(rows for number, rows in held[writer].items() if number < parts)
            if missing > 0:
                yield writer, table, missing
