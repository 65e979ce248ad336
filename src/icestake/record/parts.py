"""RUN/parts/: each writer's list of the parts that it has written, by which a missing one is known.

A line is a table, a part and the time of its last row. One with no part says only how far the writer has come, and
the line `closed` ends the list. `rows`, a part and a number count its readings or alarms. `redone` and a part say that
a later life made up for it, and `mended` that all its rows are in later parts. Lists are not
synced, and a line follows its part, so a list may be short but never names what was not written. Whoever turns a dead
writer's journal into parts lists those too.
"""

import math
import os
import re
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from icestake.errors import UserError
from icestake.files import make_folder, readable_bytes
from icestake.record.tables import part_path

FOLDER = "parts"
REDONE = "acks", "alarms", "estimates"  # a later life records readings again, and renews the others
COUNTED = "acks", "alarms"
_CLOSED, _REDONE_LINE, _MENDED = "closed", "redone", "mended"
_COUNT = re.compile(r"rows (\w+)/(.+) (\d+)")


class PartList:
    """A failure to write it is passed over, since the record is whole without it."""

    def __init__(self, run: Path, writer: str) -> None:
        self.path = run / FOLDER / f"{writer}.txt"

    def begin(self) -> None:
        with suppress(OSError):
            make_folder(self.path.parent)
            self.path.write_text("")

    def add(self, table: str, part: str, last_s: float) -> None:
        self._append(f"{table}\t{part}\t{last_s!r}")

    def add_rows(self, table: str, part: str, rows: pa.Table) -> None:
        self.add(table, part, rows["t_s"][-1].as_py() if "t_s" in rows.column_names else 0.0)
        if table in COUNTED:
            self.count(table, part, len(rows))

    def count(self, table: str, part: str, rows: int) -> None:
        """The part, or its journal, has synced so many."""
        self._append(f"rows {table}/{part} {rows}")

    def close(self) -> None:
        self._append(_CLOSED)

    def mark_redone(self) -> None:
        """For the parts that are missing now, and no others."""
        run, own = self.path.parents[1], self.path.stem
        self._append(_REDONE_LINE)
        for writer, table, part in list(torn_parts([run], REDONE)):
            if writer == own:
                self._append(f"{_REDONE_LINE} {table}/{part}")

    def mark_mended(self, table: str, part: str) -> None:
        self._append(f"{_MENDED} {table}/{part}")

    def _append(self, line: str) -> None:
        with suppress(OSError), self.path.open("a", encoding="utf-8") as file:
            file.write(line + "\n")


class _Listed(NamedTuple):
    writer: str
    parts: list[tuple[str, str, float]]
    is_closed: bool
    lines: frozenset[str]
    run: Path  # where the list is, and so nearly always its parts

    @property
    def counts(self) -> dict[tuple[str, str], int]:
        """Of rows, by table and part."""
        matches = filter(None, map(_COUNT.fullmatch, self.lines))
        counts = sorted(((each[1], each[2]), int(each[3])) for each in matches)
        return {name: rows for name, rows in counts if "{} {}/{}".format(_MENDED, *name) not in self.lines}

    def is_redone(self, table: str, part: str) -> bool:
        return f"{_REDONE_LINE} {table}/{part}" in self.lines


class Claim(NamedTuple):
    """What a writer says that one of its parts holds."""

    writer: str
    table: str
    part: str
    rows: int  # 0 if it did not count them
    last_s: float  # minus infinity while it is a journal


def claims(runs: Sequence[Path], tables: Container[str]) -> list[Claim]:
    """But for the rows that a later life has made up for."""
    found = []
    for listed in _lists(runs):
        counts = listed.counts
        times_s = dict.fromkeys(counts, -math.inf) | {each[:2]: each[2] for each in sorted(listed.parts)}
        found += [
            Claim(listed.writer, table, part, counts.get((table, part), 0), last_s)
            for (table, part), last_s in times_s.items()
            if table in tables and not (table in REDONE and _REDONE_LINE in listed.lines)
        ]
    return found


def lost_acks(run: Path) -> list[Claim]:
    """The parts of acks/ that are missing, and whose rows were counted."""
    found = []
    for listed in _lists([run]):
        counts, times_s = listed.counts, {each[:2]: each[2] for each in sorted(listed.parts)}
        lacking = (name for name in counts.keys() & _missing([run], listed) if name[0] == "acks")
        found += [Claim(listed.writer, *name, counts[name], times_s[name]) for name in lacking]
    return found


def close_lists(run: Path) -> None:
    """Ends each list whose parts are all there, so that any later loss is refused. No writer may be running."""
    behind = set(outrun([run]))
    for listed in _lists([run]):
        if not (listed.is_closed or _missing([run], listed) or listed.writer in behind):
            PartList(run, listed.writer).close()


def missing_parts(runs: Sequence[Path], tables: Container[str]) -> list[tuple[str, str]]:
    """The newest parts of writers that never ended, which a copy of a running folder may lack. Others are refused."""
    missing = []
    for listed in _lists(runs):
        lacking = [each for each in _missing(runs, listed) if each[0] in tables]
        newest = {table: part for table, part, _ in sorted(listed.parts) if (table, part) not in lacking}
        for table, part in lacking:
            was_newest = listed.is_redone(table, part)  # until its journal was made a part
            if listed.is_closed or (part < newest.get(table, "") and not was_newest):
                raise lacks(table, part)
        missing += lacking
    return missing


def settled_writers(runs: Sequence[Path]) -> set[str]:
    """Those whose lists are whole, and those that a later life has made up for."""
    return {listed.writer for listed in _lists(runs) if listed.is_closed or _REDONE_LINE in listed.lines}


def outrun(runs: Sequence[Path]) -> Iterator[str]:
    """Writers with estimates well beyond their lists. One part may be on its way into a list."""
    names = defaultdict(set)  # by writer. They are read before the lists
    for path in (path for run in runs for path in (run / "estimates").glob("[!.]*.parquet")):
        names[path.stem.rpartition("-")[0]].add(path.stem)
    for listed in _lists(runs):
        newest = max((part for _, part, _ in listed.parts), default="")
        beyond = sum(name > newest for name in names[listed.writer])
        if beyond > 1 and not (listed.is_closed or _REDONE_LINE in listed.lines):
            yield listed.writer


def torn_parts(runs: Sequence[Path], tables: Container[str]) -> Iterator[tuple[str, str, str]]:
    """The writer, table and name of each missing part that nobody has made up for."""
    for listed in _lists(runs):
        for table, part in _missing(runs, listed):
            if table in tables and not listed.is_redone(table, part):
                yield listed.writer, table, part


def lacks(table: str, part: str) -> UserError:
    return UserError(f"the record lacks {table}/{part}.parquet, which the run wrote; copy the folder again, whole")


def _missing(runs: Sequence[Path], listed: _Listed) -> list[tuple[str, str]]:
    beside = set[tuple[str, str]]()
    for table in {table for table, _, _ in listed.parts}:
        with suppress(OSError, ValueError):
            beside.update((table, name) for name in os.listdir(listed.run / table))
    return [
        (table, part)
        for table, part, _ in listed.parts
        if part and (table, f"{part}.parquet") not in beside
        if not any(part_path(run, table, part).exists() for run in runs)
    ]


def written_by_all_s(runs: Sequence[Path]) -> float:
    """The time up to which every writer that is still open has put its estimates in parts."""
    newest_s = (
        max((last_s for table, _, last_s in listed.parts if table == "estimates"), default=0.0)
        for listed in _lists(runs)
        if not listed.is_closed
    )
    return min(newest_s, default=math.inf)


def _lists(runs: Sequence[Path]) -> Iterator[_Listed]:
    """Of a list that is in several folders, the longest."""
    paths = sorted(
        (path for run in runs for path in (run / FOLDER).glob("[!.]*.txt")), key=lambda path: path.stat().st_size
    )
    for path in {path.name: path for path in paths}.values():
        text = readable_bytes(path).decode(errors="replace")
        lines = [line for line in text.rpartition("\n")[0].splitlines() if "\0" not in line]
        parts, said = [], frozenset(lines)
        for line in lines:
            with suppress(ValueError):  # the closing line, or one that a full disk cut short
                table, part, last_s = line.split("\t")
                if f"{_MENDED} {table}/{part}" not in said:
                    parts.append((table, part, float(last_s)))
        yield _Listed(path.stem, parts, _CLOSED in said, said, path.parents[1])
