"""RUN/parts/: each writer's list of the parts that it has written, by which a missing one is known.

A line is a table, a part and the time of its last row. One with no part says only how far the writer has come, and
the line `closed` ends the list. Lists are not synced, and a
line follows its part, so a list may be short but never names what was not written.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from icestake.errors import UserError
from icestake.record.tables import part_path

FOLDER = "parts"
_CLOSED = "closed"


class PartList:
    """A failure to write it is passed over, since the record is whole without it."""

    def __init__(self, run: Path, writer: str) -> None:
        self._path = run / FOLDER / f"{writer}.txt"
        with suppress(OSError):
            self._path.parent.mkdir(exist_ok=True)
            self._path.write_text("")

    def add(self, table: str, part: str, last_s: float) -> None:
        self._append(f"{table}\t{part}\t{last_s!r}")

    def close(self) -> None:
        self._append(_CLOSED)

    def _append(self, line: str) -> None:
        with suppress(OSError), self._path.open("a", encoding="utf-8") as file:
            file.write(line + "\n")


class _Listed(NamedTuple):
    parts: list[tuple[str, str, float]]
    is_closed: bool


def refuse_missing_parts(runs: Sequence[Path]) -> None:
    """A copy of a running folder may lack its writers' newest parts, but none before those that it has."""
    for listed in _lists(runs):
        is_due: dict[str, bool] = {}
        for table, part, _ in (each for each in reversed(listed.parts) if each[1]):
            if any(part_path(run, table, part).exists() for run in runs):
                is_due[table] = True
            elif is_due.get(table, listed.is_closed):
                raise UserError(
                    f"the record lacks {table}/{part}.parquet, which the run wrote; copy the folder again, whole"
                )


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
        lines = path.read_text(encoding="utf-8", errors="replace").split("\n")[:-1]
        parts = []
        for line in lines:
            with suppress(ValueError):  # the closing line, or one that a full disk cut short
                table, part, last_s = line.split("\t")
                parts.append((table, part, float(last_s)))
        yield _Listed(parts, _CLOSED in lines)
