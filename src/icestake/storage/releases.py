"""How much of a host's logs the record in its folder holds, at least."""

import json
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

FILE = "released.json"

Name = tuple[int, int]  # of a log: host and life
Span = tuple[int, int]  # of its bytes


class Releases(NamedTuple):
    ends: dict[Name, int]  # where each log is to be taken up again. Gaps before that were passed over
    recorded: dict[Name, list[Span]]  # every acknowledgement in these has a row ...
    rows: int  # ... if the record still has this many. A copy's journal may be older than the file, or damaged


def load_releases(run: Path) -> Releases:
    releases = Releases({}, {}, 0)
    try:
        for host, life, end, *more in json.loads((run / FILE).read_bytes()):
            releases.ends[host, life] = int(end)
            releases.recorded[host, life] = [(int(start), int(stop)) for start, stop in more[1:]]
            releases = releases._replace(rows=max([releases.rows, *map(int, more[:1])]))
    except (OSError, ValueError, TypeError):
        return Releases({}, {}, 0)
    return releases


def save_releases(run: Path, releases: Releases) -> None:
    """It is not synced: without it, acknowledgements are only recorded a second time."""
    places = [(*name, end, releases.rows, *releases.recorded.get(name, ())) for name, end in releases.ends.items()]
    with suppress(OSError):
        (run / f".{FILE}").write_text(json.dumps(places))
        (run / f".{FILE}").replace(run / FILE)


def holes(spans: list[Span], end: int) -> list[Span]:
    """What lies before `end` and in none of the spans."""
    edges = [0, *chain.from_iterable(joined(spans)), end]
    return [
        (start, min(stop, end)) for start, stop in zip(edges[::2], edges[1::2], strict=True) if start < min(stop, end)
    ]


def joined(spans: list[Span]) -> list[Span]:
    """In order, with those that touch as one."""
    whole: list[Span] = []
    for start, stop in sorted(spans):
        if whole and start <= whole[-1][1]:
            whole[-1] = whole[-1][0], max(whole[-1][1], stop)
        else:
            whole.append((start, stop))
    return whole
