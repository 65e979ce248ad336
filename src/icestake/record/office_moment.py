"""Reads an office as it was at one moment, although each import replaces its parts one by one."""

import fcntl
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

from icestake.errors import LaterError, UserError
from icestake.record.office_parts import BUSY_FILE, LIST_FILE, is_office
from icestake.world.run_folder import RUN_FILE, SCENARIO_FOLDER

STALLED_S = 10.0  # a writer that changes no file for so long is not waited for
_FREE_TRIES, _TRIES = 3, 10
_POLL_S = 0.1
_WATCHED = RUN_FILE, LIST_FILE, f"{SCENARIO_FOLDER}/[!.]*", "*/[!.]*.parquet"

_Read = TypeVar("_Read")


def at_one_moment(runs: Sequence[Path], read: Callable[[], _Read]) -> _Read:
    """Calls `read` between two writers, and again if a file changed meanwhile. Other runs only grow, and need neither.

    The later tries ask the next writer to wait, which it does for a moment at most.
    """
    offices = [run for run in runs if is_office(run)]
    for tries in range(_TRIES):
        with ExitStack() as locks:
            for office in offices:
                with suppress(OSError):  # a copy may lack the file, or lie where nothing can be locked
                    _await_writer(office, locks.enter_context((office / BUSY_FILE).open("rb")))
            before = list(map(_stamps, offices))
            if tries < _FREE_TRIES:
                locks.close()
            try:
                found = read()
            except UserError:
                if list(map(_stamps, offices)) == before:
                    raise
            else:
                if list(map(_stamps, offices)) == before:
                    return found
    raise LaterError(f"{offices[0]} keeps changing, as while it is being copied; try again after that")


def _await_writer(office: Path, lock: BinaryIO) -> None:
    """One that is paused has left the folder as a kill would, which is safe to read."""
    seen, since_s = None, time.monotonic()
    while time.monotonic() < since_s + STALLED_S:
        with suppress(BlockingIOError):
            return fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        if seen != (seen := _stamps(office)):
            since_s = time.monotonic()
        time.sleep(_POLL_S)


def _stamps(office: Path) -> dict[Path, tuple[int, int, int]]:
    stamps = {}
    for path in (path for pattern in _WATCHED for path in office.glob(pattern)):
        with suppress(OSError):
            stamps[path] = (found := path.stat()).st_ino, found.st_size, found.st_mtime_ns
    return stamps
