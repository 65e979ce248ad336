"""Reads all that can be trusted of a stake's file, sound, damaged or set aside, and says what is wrong with it."""

import re
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed, readable_bytes
from icestake.stake.ledger.disk import DiskDamagedError, DiskError, Entry, each_once
from icestake.stake.ports import Reading
from icestake.storage import twin, wal
from icestake.storage.sqlite import (
    COMMITS_SLOT,
    DAMAGED,
    REPLACED,
    SUFFIX,
    owner_of,
    read_disk,
    read_entries,
    read_slot,
    sound_entries,
)

_WHY = "|".join(map(re.escape, (DAMAGED, REPLACED)))
DISK_NAME = re.compile(rf"(?P<disk>.*-[0-9a-f]{{12}}{re.escape(SUFFIX)})(?P<aside>(\.\d+)?(?P<why>{_WHY}))?")


def named_owner(path: Path) -> int | None:
    """The stake's address, if this is the name of a disk or of one that was set aside."""
    return owner_of(match["disk"]) if (match := DISK_NAME.fullmatch(path.name)) else None


def log_of(path: Path, ending: str = "-wal") -> Path:
    """The write-ahead log of a disk, or of one that was set aside or renamed. Its index has the ending `-shm`."""
    before, suffix, after = path.name.rpartition(SUFFIX)
    return path.with_name(before + suffix + ending + after if suffix else after + ending)


def entries_in(folder: Path) -> Iterator[tuple[int, list[Entry]]]:
    """For each disk in use, its stake's address and its sound entries."""
    for path in listed(folder, f"*{SUFFIX}"):
        if (owner := named_owner(path)) is not None:
            try:
                entries = read_entries(path)
            except (DiskError, UserError):
                entries = sound_entries(path, owner)
            yield owner, entries


def salvage(path: Path) -> tuple[list[Reading], str | None]:
    """The readings, and why there may have been more. A lone host's twin adds the commits that the file has lost."""
    readings, problem = _salvage(path)
    if (second := log_of(path, twin.ENDING)).exists():
        kept = twin.read_twin(second, -1 if problem else int.from_bytes(read_slot(path, COMMITS_SLOT)))
        if not kept.survey:  # a real stake's may be of another survey, which `fetched_disk` can tell
            readings = list(dict.fromkeys([*readings, *each_once(kept.held, named_owner(path) or 0)]))
    return readings, problem


def _salvage(path: Path) -> tuple[list[Reading], str | None]:
    match = DISK_NAME.fullmatch(path.name)
    assert match
    owner, log = owner_of(match["disk"]), log_of(path)
    try:
        if match["aside"]:
            raise DiskDamagedError(f"{path} was set aside")
        if wal.hides_commits(path, log):
            raise DiskDamagedError(f"{log} is damaged")
        with suppress(DiskError):  # its stake may have opened or closed it meanwhile
            return read_disk(path), None
        return read_disk(path), None
    except UserError as error:  # a newer format
        return [], str(error)
    except OSError as error:
        return [], f"{error.filename or path}: {error.strerror}"
    except DiskError as error:
        try:
            return _sound_rows(path, log, owner), str(error)
        except OSError as failure:
            return [], f"{error}, and no copy of it could be made in {tempfile.gettempdir()}: {failure.strerror}"


def _sound_rows(path: Path, log: Path, owner: int) -> list[Reading]:
    """From copies, since SQLite would rebuild the log's index: with the whole log, with its sound start, and alone."""
    entries: dict[object, Entry] = {}
    with tempfile.TemporaryDirectory(prefix="icestake-") as folder:
        whole, usual, alone = (Path(folder) / name for name in ("whole", "usual", "alone"))
        whole.write_bytes(wal.with_whole_log(path, log))
        for copy in (usual, alone):
            copy.write_bytes(readable_bytes(path))
        if log.exists():
            Path(f"{usual}-wal").write_bytes(readable_bytes(log))
        for copy in (alone, usual, whole):
            entries |= {(each.peer, each.reading.key or each.reading): each for each in sound_entries(copy, owner)}
    return each_once(entries.values(), owner)
