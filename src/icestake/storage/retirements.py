"""The retirements that a host has seen through to their end, when all living hosts had made up their copies."""

import json
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from icestake.files import write_whole

FILE = "retirements.json"  # for each, all the hosts that were retired by then


def note_complete(run: Path, retired: frozenset[int]) -> None:
    """A failure is passed over: without the note, `readings` only doubts more."""
    if retired not in (known := _complete(run)):
        with suppress(OSError):
            write_whole(run / FILE, json.dumps(sorted(map(sorted, known | {retired}))).encode())


def retired_alone(runs: Iterable[Path]) -> set[int]:
    """The hosts that left nothing behind: each reading had a second machine, and none but these was given up with it.

    Hosts that were retired together may have been cut off together, and have kept each other's only copies.
    """
    complete = {frozenset[int]()}.union(*map(_complete, runs))
    return {host for retired in complete for host in retired if retired - {host} in complete}


def _complete(run: Path) -> set[frozenset[int]]:
    with suppress(OSError, ValueError, TypeError):
        return set(map(frozenset, json.loads((run / FILE).read_bytes())))
    return set()
