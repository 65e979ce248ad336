"""The retirements that a host has seen through to their end, when all living hosts had made up their copies."""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.files import write_whole

FILE = "retirements.json"  # for each, all the retirements that had begun by then
ROSTER_FILE = "roster.json"

Retirement = tuple[int, int]  # a host, and the generation of that change among its others


def note_complete(run: Path, retirements: Iterable[Retirement]) -> None:
    """A failure is passed over: without the note, `readings` only doubts more."""
    if (done := frozenset(retirements)) not in (known := _complete(run)):
        with suppress(OSError):
            write_whole(run / FILE, json.dumps(sorted(map(sorted, known | {done}))).encode())


def retired_alone(runs: Sequence[Path]) -> set[int]:
    """The hosts that left nothing behind: each reading had a second machine, and none but these was given up with it.

    Hosts that were retired together may have been cut off together, and have kept each other's only copies. One whose
    place was taken again has new readings.
    """
    complete = {frozenset[Retirement]()}.union(*map(_complete, runs))
    alone = {each for done in complete for each in done if done - {each} in complete}
    changes = set().union(*map(_changes, runs))
    return {host for host, generation in alone if (host, generation + 1) not in changes}


def _complete(run: Path) -> set[frozenset[Retirement]]:
    with suppress(OSError, ValueError, TypeError):
        return {
            frozenset((host, generation) for host, generation in done) for done in json.loads((run / FILE).read_bytes())
        }
    return set()


def _changes(run: Path) -> set[tuple[int, int]]:
    with suppress(OSError, ValueError, TypeError, KeyError):
        return {(host, generation) for host, generation, *_ in json.loads((run / ROSTER_FILE).read_bytes())["changes"]}
    return set()
