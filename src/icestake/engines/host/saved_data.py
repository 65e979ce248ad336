"""What a host keeps in its run of a `--data` folder, which may be cleaned, or restored from a backup, between jobs."""

import logging
from contextlib import suppress
from functools import partial
from pathlib import Path

from icestake.engines.host.disk_full import with_room
from icestake.storage.ack_log import copy_logs
from icestake.storage.copies import DISKS, LOGS, find_copies, has_disks, mark_saved
from icestake.storage.saving import keep_stamp, save_disks, take_back_disks

log = logging.getLogger(__name__)


def take_back(out: Path, disks: Path) -> None:
    """What is in the run, or in folders that it used before, may be all that is left of what the stakes held."""
    for folder in {path.parent for path in find_copies(out, []).logs} - {disks / LOGS}:
        try:
            copy_logs(folder, disks / LOGS)
        except OSError as error:
            log.warning("the readings in %s cannot be given back to the stakes: %s", folder, error)
    if disks != out / DISKS:
        with_room.from_files(partial(mark_saved, out, False))
        with_room.from_files(partial(take_back_disks, out / DISKS, disks))


def look_after(out: Path, disks: Path) -> None:
    """While the host runs."""
    with suppress(OSError):
        keep_stamp(out / DISKS, disks)


def save(out: Path, disks: Path, is_dumped: bool) -> None:
    """The logs hold other machines' readings too, and the disks what is in no log, such as standing alarms.

    A dump stands for the disks, but those of an earlier stop must not stay beside it as they were.
    """
    if disks != out / DISKS:
        with_room.from_files(partial(copy_logs, disks / LOGS, out / DISKS / LOGS))
        if not is_dumped or has_disks(out / DISKS):
            with_room.from_files(partial(save_disks, disks, out / DISKS))
            with_room.from_files(partial(mark_saved, out, True))
