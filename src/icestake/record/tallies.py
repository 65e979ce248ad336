"""Counts of the readings and alarms that estimates came after, by which a copy that lacks some of them is known.

Each part of estimates/ names, in its footer, how many rows of acks/ and alarms/ each writer of its machine had saved.
A writer with a journal also keeps journal/.WRITER.tally: its counts as that journal began, and at its last sync.
"""

import json
import os
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.record.journal import FOLDER
from icestake.storage import parquet

TALLIED = "acks", "alarms"
Tally = Sequence[int]  # a number of parts, then the rows that those hold of each of `TALLIED`
_KEY = "icestake.follows"
_FILE = struct.Struct(f"<{2 * (1 + len(TALLIED))}Q")


def save_tally(run: Path, writer: str, begun: Tally, synced: Tally) -> None:
    """It is not synced, and a failure is passed over: a count that is too low refuses nothing."""
    with suppress(OSError):
        file = os.open(run / FOLDER / f".{writer}.tally", os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            os.pwrite(file, _FILE.pack(*begun, *synced), 0)
        finally:
            os.close(file)


def saved_tallies(run: Path, machine: str = "*") -> Iterator[tuple[str, Tally, Tally]]:
    """Each writer, with its counts as its journal began and at its last sync. `machine` starts the writers' names."""
    for path in (run / FOLDER).glob(f".{machine}-*.tally"):
        with suppress(OSError, struct.error):
            counts = _FILE.unpack(path.read_bytes())
            yield path.stem[1:], counts[: len(counts) // 2], counts[len(counts) // 2 :]


def footer(run: Path, writer: str, own: Tally) -> dict[str, str]:
    """For a part of estimates/ that this writer is about to write."""
    others = {name: synced for name, _, synced in saved_tallies(run, writer.partition("-")[0])}
    return {_KEY: json.dumps(others | {writer: own})}


def expected(runs: Iterable[Path]) -> Iterator[tuple[str, Tally]]:
    """Writers, and counts that the estimates in these folders came after. A writer may come more than once."""
    for run in runs:
        yield from ((writer, begun) for writer, begun, _ in saved_tallies(run))
        paths = sorted((run / "estimates").glob("[!.]*.parquet"))
        for newest in {path.stem.rpartition("-")[0]: path for path in paths}.values():
            with parquet.reading(newest) as file:
                about: Mapping[bytes, bytes] = file.metadata.metadata or {}
                follows = json.loads(about.get(_KEY.encode(), "{}"))
            yield from follows.items()
