"""Counts of the readings and alarms that estimates came after, by which a copy that lacks some of them is known.

Each part of estimates/ names, in its footer, how many rows of acks/ and alarms/ each writer of its machine had saved.
Beside a journal, PART.tally has its writer's counts as the journal began and at its last sync. When the journal has
become parts, that file moves to parts/WRITER.tally.
"""

import json
import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.record.parts import COUNTED, FOLDER
from icestake.storage import parquet

Tally = Sequence[int]  # a number of parts, then the rows that those hold of each of `COUNTED`
_KEY = "icestake.follows"
_SUFFIX = ".tally"
_FILE = struct.Struct(f"<{2 * (1 + len(COUNTED))}Q")


def save_tally(journal: Path, begun: Tally, synced: Tally) -> None:
    """It is not synced, and a failure is passed over: a count that is too low refuses nothing."""
    with suppress(OSError):
        file = os.open(journal.with_suffix(_SUFFIX), os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            os.pwrite(file, _FILE.pack(*begun, *synced), 0)
        finally:
            os.close(file)


def shelve_tally(journal: Path) -> None:
    """For a journal that is about to be deleted."""
    with suppress(OSError):
        journal.with_suffix(_SUFFIX).replace(journal.parents[1] / FOLDER / f"{_writer_of(journal)}{_SUFFIX}")


def saved_tallies(run: Path, machine: str = "*") -> list[tuple[str, Tally, Tally]]:
    """Writers of this machine, with their counts as a journal began and at its last sync, oldest first."""
    pattern = f"{machine}-*{_SUFFIX}"
    found = [(path, _writer_of(path)) for path in (run / "journal").glob(pattern)]
    found += [(path, path.stem) for path in (run / FOLDER).glob(pattern)]
    tallies = []
    for path, writer in found:
        with suppress(OSError, struct.error):
            counts = _FILE.unpack(path.read_bytes())
            tallies.append((writer, counts[: len(counts) // 2], counts[len(counts) // 2 :]))
    return sorted(tallies)


def footer(run: Path, writer: str, own: Tally) -> dict[str, str]:
    """For a part of estimates/ that this writer is about to write."""
    others = {name: synced for name, _, synced in saved_tallies(run, writer.partition("-")[0])}
    return {_KEY: json.dumps(others | {writer: own})}


def expected(runs: Iterable[Path]) -> Iterator[tuple[str, Tally]]:
    """Writers, and counts that the estimates in these folders came after. A writer may come more than once."""
    for run in runs:
        yield from ((writer, begun) for writer, begun, _ in saved_tallies(run))
        seen = set()
        for path in sorted((run / "estimates").glob("[!.]*.parquet"), reverse=True):
            if _writer_of(path) not in seen and (follows := _follows(path)):  # a part made from a journal has none
                seen.add(_writer_of(path))
                yield from follows.items()


def _follows(part: Path) -> dict[str, Tally]:
    with parquet.reading(part) as file:
        return json.loads((file.metadata.metadata or {}).get(_KEY.encode(), "{}"))


def _writer_of(part: Path) -> str:
    return part.stem.rpartition("-")[0]
