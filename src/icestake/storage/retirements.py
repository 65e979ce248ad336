"""What a run's folders say of the machines that were retired or replaced, and of what those may have left behind."""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.files import write_whole

FILE = "retirements.json"  # for each that all living hosts have made up for, the retirements begun by then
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
    changes = _changes(runs, "changes")
    alone -= changes.keys() - _changes(runs, "alone").keys()  # as with a machine that was replaced meanwhile
    return {host for host, generation in alone if (host, generation + 1) not in changes}


def retired(runs: Sequence[Path]) -> dict[int, int]:
    """The generation of each retirement that stands, by its host."""
    latest = {host: (generation, is_retired) for (host, generation), is_retired in _changes(runs, "changes").items()}
    return {host: generation for host, (generation, is_retired) in latest.items() if is_retired}


def replaced_in_company(runs: Sequence[Path]) -> set[tuple[int, int]]:
    """The former machines that may have acknowledged readings with other silent ones, unknown to their replacements.

    Each is given as its host, and the generation of the change that gave it that place; 0 for the hosts file.
    """
    is_retirement, alone = _changes(runs, "changes"), _changes(runs, "alone")
    return {
        (host, generation - 1)
        for host, generation in is_retirement.keys() - alone.keys()
        if not is_retirement.get((host, generation - 1))
        and (not is_retirement[host, generation] or (host, generation + 1) in is_retirement)
    }


def _complete(run: Path) -> set[frozenset[Retirement]]:
    with suppress(OSError, ValueError, TypeError):
        return {
            frozenset((host, generation) for host, generation in done) for done in json.loads((run / FILE).read_bytes())
        }
    return set()


def _changes(runs: Sequence[Path], part: str) -> dict[tuple[int, int], bool]:
    """By host and generation, whether each change in this part of the rosters is a retirement."""
    changes = set()
    for run in runs:
        with suppress(OSError, ValueError, TypeError, KeyError):
            rows = json.loads((run / ROSTER_FILE).read_bytes())[part]
            changes |= {((int(host), int(generation)), bool(is_retired)) for host, generation, is_retired, *_ in rows}
    return dict(sorted(changes))
