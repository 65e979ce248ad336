"""The hosts' logs of acknowledged readings, as a reader finds them: in several copies, some short and some damaged."""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from icestake.storage import ack_log
from icestake.storage.ack_log import Ack
from icestake.storage.lives import LoggedLife
from icestake.storage.releases import Name, Span, joined
from icestake.storage.seal import is_unfinished_copy

RecordedSpans = Callable[[], Mapping[Name, list[Span]]]  # of each log: all their acknowledgements have rows in acks/


class Logged(NamedTuple):
    host: int
    is_home: bool  # a copy is beside that host's own disks, so its stakes have been given it or are about to be
    ack: Ack


class Recorded(NamedTuple):
    t_s: float
    stake: int
    range_m: float
    entry_bytes: int


def read_logs(
    files: Iterable[Path],
    homes: Mapping[int, set[Path]],
    problems: list[str],
    recorded: Callable[[int], Iterable[Recorded]],
    spans: RecordedSpans,
    lives: dict[Name, LoggedLife],
) -> Iterator[Logged]:
    """Each entry once. `homes` has, for each host, the files that lie with its own disks.

    `recorded` gives the rows of `acks/` that came through a host's logs. `lives` gets what each log says of its own.
    """
    copies: dict[tuple[int, int], list[Path]] = defaultdict(list)
    for path in files:
        copies[ack_log.name_of(path)].append(path)
    begun = ((name, path) for name, paths in sorted(copies.items()) for path in paths if _size(path))
    newest = {(path.parent, host): life for (host, life), path in begun}
    holed: list[tuple[tuple[int, int], list[range], list[str]]] = []
    made_up: dict[Name, list[tuple[int, Span]]] = defaultdict(list)  # gaps, by the life that logged them again
    for (host, life), paths in copies.items():
        at_home = [path for path in paths if path in homes.get(host, ())]
        entries: dict[int, Ack] = {}
        flaws: list[str] = []
        sound = _unite(at_home, b"", entries, flaws)
        home_count = len(entries)
        _unite([path for path in paths if path not in at_home], sound, entries, flaws)
        if flaws:
            holed.append(((host, life), _holes(entries), flaws))
        lives[host, life] = LoggedLife(max(entries, default=0))
        untouched = [path for path in at_home if newest.get((path.parent, host)) == life]  # so not given back
        untouched = [path for path in untouched if not is_unfinished_copy(path.parent, ack_log.log_files(path.parent))]
        for place, (end, ack) in enumerate(entries.items()):
            if gap := ack_log.gap_made_up(ack):
                made_up[host, gap[0]].append((life, gap[1:]))
            elif ack_log.is_note(ack):
                lives[host, life].take(end, ack)
            else:
                yield Logged(host, place < home_count, ack)
        if end := lives[host, life].signed_bytes:
            lives[host, life].is_home = any(_has_entry(path, end, entries[end]) for path in untouched)
    lacking = set[Name]()  # these may have lost what they logged again, which has no rows
    for name, holes, flaws in sorted(holed, key=lambda each: each[0], reverse=True):
        covered = [gap for life, gap in made_up[name] if (name[0], life) not in lacking]
        if not _covers(covered, holes):
            lacking.add(name)
            own = {life: paths for (host, life), paths in copies.items() if host == name[0]}
            is_recorded = _covers(covered + spans().get(name, []), holes)
            if not (is_recorded or _is_accounted_for(own, name[1], recorded(name[0]))):
                problems += flaws  # no other copy, later entry or row makes up for them


def _size(path: Path) -> int:
    with suppress(OSError):
        return path.stat().st_size
    return 0


def _has_entry(path: Path, end: int, entry: Ack) -> bool:
    """It is read again, since a running host's own log may have been read before the copies had grown."""
    wanted = ack_log.encode(entry)
    with suppress(OSError), path.open("rb") as file:
        file.seek(end - len(wanted))
        return file.read(len(wanted)) == wanted
    return False


def _covers(spans: list[Span], holes: Iterable[range]) -> bool:
    whole = joined(spans)
    return all(any(start <= hole.start and hole.stop <= stop for start, stop in whole) for hole in holes)


def _is_accounted_for(lives: Mapping[int, Sequence[Path]], life: int, rows: Iterable[Recorded]) -> bool:
    """Whether the record has what the holes in this life's log held, so that it can be sought on the disks.

    It has if the rows that are in no entry, up to this log's end, would fill the holes so far to the byte.
    """
    logged, hole_bytes, end_s = set[tuple[float, int, float]](), 0, -math.inf
    for other, paths in lives.items():
        entries: dict[int, Ack] = {}
        _unite(paths, b"", entries, [])
        logged.update((t_s, stake, reading.range_m) for t_s, stake, reading in entries.values())
        if other == life or (other < life and entries):
            hole_bytes += sum(map(len, _holes(entries)))
            end_s = max([end_s, *(ack.t_s for ack in entries.values() if ack.stake)])
    return hole_bytes == sum(row.entry_bytes for row in set(rows) if row.t_s <= end_s and row[:3] not in logged)


def _holes(entries: Mapping[int, Ack]) -> list[range]:
    """The bytes between entries. With no entry, any may be missing."""
    ends = sorted(entries)
    spans = (range(last, end - len(ack_log.encode(entries[end]))) for last, end in pairwise([0, *ends]))
    return list(filter(None, spans)) if entries else [range(sys.maxsize)]


def _unite(paths: Sequence[Path], sound: bytes, entries: dict[int, Ack], problems: list[str]) -> bytes:
    """Adds entries by where they end. Takes and returns the longest start of the log that is known to be sound."""
    for path in paths:
        try:
            data = path.read_bytes()
        except OSError as error:
            problems.append(f"{path}: {error.strerror}")
            continue
        if sound.startswith(data.rstrip(b"\0")):
            continue
        start = len(sound) if data.startswith(sound) else 0
        for stretch, (first, acks) in enumerate(ack_log.stretches(data, start)):
            entries.update((first + end, ack) for end, ack in acks)
            if stretch == 1:
                problems.append(f"{path} is damaged")
            elif not stretch and acks:
                sound = max(sound, data[: first + acks[-1][0]], key=len)
    return sound
