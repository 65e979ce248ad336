"""Finds the files of a run's folders that hold stakes' readings, and reads all that is sound in them."""

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

from icestake.stake.ledger.disk import DiskError, each_once
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.sqlite import SUFFIX, owner_of, read_disk, sound_entries
from icestake.storage.wal import hides_commits

DISKS, LOGS = "disks", "mirror"
POINTER = ".folder"
_DISK = f"[!.]*-{'[0-9a-f]' * 12}{SUFFIX}"


class Found(NamedTuple):
    """In one run folder, and the `--data` folders that it names."""

    disks: list[Path]
    damaged: list[Path]  # set aside by their stakes
    logs: list[Path]
    problems: list[str]  # of folders that could not be listed


def pointed_to(pointer: Path) -> Path:
    return Path(os.fsdecode(pointer.read_bytes()))


def find_files(run: Path) -> Found:
    found, inside = Found([], [], [], []), run / DISKS
    folders = [inside, *map(pointed_to, sorted(inside.glob(f"[!.]*{POINTER}")))] if inside.exists() else []
    for folder in dict.fromkeys(folders):
        try:
            names = sorted(os.listdir(folder))
        except OSError as error:
            found.problems.append(f"{folder}, the folder of {run}'s disks: {error.strerror}")
            continue
        found.disks.extend(folder / name for name in names if fnmatch(name, _DISK))
        found.damaged.extend(folder / name for name in names if fnmatch(name, f"{_DISK}.*damaged"))
        found.logs.extend(ack_log.log_files(folder / LOGS))
    return found


def read_file(path: Path) -> tuple[int, list[Reading], str | None]:
    """A disk's owner, its readings as far as they are sound, and why some may be missing."""
    owner = owner_of(path.name.partition(SUFFIX)[0])
    if path.suffix != SUFFIX:
        return owner, each_once(sound_entries(path, owner), owner), None
    try:
        problem = f"{path}-wal is damaged before its last commits" if hides_commits(path) else None
        return owner, read_disk(path), problem
    except (DiskError, OSError) as error:
        return owner, each_once(sound_entries(path, owner), owner), str(error)


def logged(
    folders: Sequence[tuple[int | None, Found]], is_all: bool, problems: list[str]
) -> Iterator[tuple[ack_log.Ack, bool]]:
    """Each entry of the mirrors' logs, and whether its host's own folder lacks it. Folders come with their hosts.

    Without `is_all`, only the entries that the own folder lacks.
    """
    copies = defaultdict(list)
    for host, found in folders:
        for path in found.logs:
            copies[path.name].append((path.name.startswith(f"{host}-"), path))
    for paths in copies.values():
        read = [(*ack_log.read_whole(path), is_own, path) for is_own, path in paths]
        data, is_damaged, _, path = max(read, key=lambda copy: (len(copy[0]), not copy[1]))
        if is_damaged:
            problems.append(f"{path} is damaged after {len(data):,} bytes")
        own = max((len(each) for each, _, is_own, _ in read if is_own), default=0)
        start = 0 if is_all else own
        yield from ((ack, start + end > own) for end, ack in ack_log.decode(data[start:]))
