"""A real stake's disk, which belongs to one process and one survey."""

import fcntl
import json
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import UTC
from pathlib import Path

import pyproj

from icestake.engines.device.config import Config
from icestake.errors import LaterError, UserError
from icestake.files import make_folder
from icestake.stake.ledger.disk import Changes, DiskError
from icestake.storage.sqlite import SqliteDisk

_SLOT = "survey"


@contextmanager
def own_disk(config: Config) -> Iterator[SqliteDisk]:
    with locked(config), closing(_SurveyDisk(config)) as disk:
        with suppress(DiskError):  # the stake reports a failing disk, and sets a damaged one aside
            if disk.is_unmarked():
                disk.commit(Changes())
        yield disk


def lock_file(config: Config) -> Path:
    return config.disk.with_suffix(".lock")


@contextmanager
def locked(config: Config) -> Iterator[None]:
    """The kernel holds the lock, so that a kill or a power cut leaves none behind."""
    path = config.disk
    with ExitStack() as stack:
        try:
            make_folder(path.parent)
            fcntl.flock(stack.enter_context(open(lock_file(config), "ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise LaterError(f"stake {config.told.id!r} is already running on {path}") from error
        except OSError as error:
            raise UserError(f"devices.data: cannot write in {path.parent}: {error.strerror}") from error
        yield


class _SurveyDisk(SqliteDisk):
    """Its times and places would be silently wrong under another start or CRS, so its first commit names them."""

    def __init__(self, config: Config) -> None:
        super().__init__(config.disk)
        self._start, self._crs, self._is_marked = config.start.astimezone(UTC).isoformat(), config.crs, False

    def commit(self, changes: Changes) -> None:
        if not self._is_marked and self.is_unmarked():
            changes = changes._replace(slots=[*changes.slots, (_SLOT, json.dumps([self._start, self._crs]).encode())])
        super().commit(changes)
        self._is_marked = True

    def set_aside(self) -> None:
        self._is_marked = False
        super().set_aside()

    def is_unmarked(self) -> bool:
        """Raises `UserError` if it is another survey's."""
        try:
            start, crs = json.loads(self.slot(_SLOT))
            if start == self._start and (crs == self._crs or pyproj.CRS(crs) == pyproj.CRS(self._crs)):
                return False
        except (ValueError, TypeError, pyproj.exceptions.CRSError):
            return True
        raise UserError(
            f"{self.path} is from a survey with start = {start} and crs = {crs}. "
            "Put those back, or give the new survey another folder in devices.data"
        )
