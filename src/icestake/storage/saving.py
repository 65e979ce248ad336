"""Copies a host's disks between `--data` and its run. No stake may be running meanwhile.

Either side may be the older one, or damaged. A file that holds what its replacement lacks is set aside, and still read.
"""

import errno
import glob
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed, readable_bytes, write_whole
from icestake.stake.ledger.disk import DiskError, Entry
from icestake.storage import wal
from icestake.storage.salvage import DISK_NAME, log_of
from icestake.storage.sqlite import (
    DAMAGED,
    REPLACED,
    SUFFIX,
    free_ending,
    image_of,
    move_aside,
    owner_of,
    put_image,
    sound_entries,
)

_SAVED_FILE = "saved"  # in both folders: the time of the last save that their disks have come through


def save_disks(data: Path, run: Path) -> None:
    """Also those that are damaged or set aside, since `data` may be cleaned."""
    stamp = b"%d" % max(time.time_ns(), (_stamp(run) or 0) + 1, (_stamp(data) or 0) + 1)
    with suppress(OSError):  # it may be full. It then passes for the older of two equal copies
        write_whole(data / _SAVED_FILE, stamp)
    for path in listed(data, f"*{SUFFIX}*"):
        if (match := DISK_NAME.fullmatch(path.name)) and (match["aside"] or not _copy(path, run / path.name)):
            _copy_aside(path, run / match["disk"], match["why"] or DAMAGED)
    write_whole(run / _SAVED_FILE, stamp)


def take_back_disks(run: Path, data: Path) -> None:
    """All if `data` is known to be from before the last save, else those that it lacks, or has in an older state."""
    own, saved_at = _stamp(data), _stamp(run) or 0
    is_old = own is not None and own < saved_at
    for saved in listed(run, f"*{SUFFIX}"):
        if DISK_NAME.fullmatch(saved.name) and (is_old or _is_behind(data / saved.name, saved)):
            _copy(saved, data / saved.name)
    if is_old or own is None:
        write_whole(data / _SAVED_FILE, b"%d" % saved_at)


def keep_stamp(run: Path, data: Path) -> None:
    """For a running host. Disks that were removed and written again must not pass for older than the last save."""
    if not (data / _SAVED_FILE).exists() and (stamp := _stamp(run)):
        write_whole(data / _SAVED_FILE, b"%d" % stamp)


def _stamp(folder: Path) -> int | None:
    """0 if the folder has come through no save. None if its stamp is damaged."""
    try:
        return int((folder / _SAVED_FILE).read_bytes())
    except FileNotFoundError:
        return 0
    except ValueError:
        return None
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None


def _is_behind(path: Path, saved: Path) -> bool:
    """A stake never gives up a confirmed reading of its own."""
    owner = owner_of(path)
    return not path.exists() or any(not (each.unconfirmed or each.is_copy(owner)) for each in _lacking(saved, path))


def _copy(source: Path, target: Path) -> bool:
    """False, with nothing done, if the source cannot be read whole."""
    if (image := _whole(source)) is None:
        return False
    owner = owner_of(target)
    if target.exists():
        if _whole(target) is None:
            move_aside(target, DAMAGED)
        elif not all(_may_be_refused(entry, owner) for entry in _lacking(target, source)):
            move_aside(target, REPLACED)
    put_image(target, image)
    return True


def _copy_aside(source: Path, disk: Path, why: str) -> None:
    if not any(_is_same(source, each) for each in listed(disk.parent, f"{glob.escape(disk.name)}*{why}")):
        target = Path(f"{disk}{free_ending(disk, why)}")
        for part, copy in ((log_of(source), log_of(target)), (source, target)):
            if part.exists():
                write_whole(copy, readable_bytes(part))


def _is_same(one: Path, other: Path) -> bool:
    pairs = ((one, other), (log_of(one), log_of(other)))
    return all(not a.exists() or (b.exists() and readable_bytes(a) == readable_bytes(b)) for a, b in pairs)


def _whole(path: Path) -> bytes | None:
    with suppress(DiskError, UserError):
        return None if wal.hides_commits(path, log_of(path)) else image_of(path)
    return None


def _lacking(path: Path, other: Path) -> Iterator[Entry]:
    held = {entry.reading for entry in _entries(other)}
    return (entry for entry in _entries(path) if entry.reading not in held)


def _entries(path: Path) -> list[Entry]:
    return sound_entries(path, owner_of(path))


def _may_be_refused(entry: Entry, owner: int) -> bool:
    return bool(entry.reading.key) and entry.unconfirmed and entry.is_asked_by(owner)
