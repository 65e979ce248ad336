"""A real stake's disk, which belongs to one process and one survey."""

import errno
import fcntl
import json
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import UTC
from typing import BinaryIO

import pyproj

from icestake.engines.device.config import Config
from icestake.errors import LaterError, UserError
from icestake.files import identity, make_folder
from icestake.stake.ledger.disk import Changes, DiskError
from icestake.storage.card import CardDisk
from icestake.storage.sqlite import SURVEY_SLOT, SqliteDisk


@contextmanager
def own_disk(config: Config) -> Iterator[SqliteDisk]:
    with closing(_Lock(config)) as lock:
        lock.hold()
        with closing(_SurveyDisk(config, lock)) as disk:
            with suppress(DiskError):  # the stake reports a failing disk, and sets a damaged one aside
                if disk.is_unmarked():
                    disk.commit(Changes())
                disk.recover()
            try:
                yield disk
            finally:
                disk.finish()


class _Lock:
    """The kernel holds it, so that a kill or a power cut leaves none behind."""

    def __init__(self, config: Config) -> None:
        self._config, self._path = config, config.disk.with_suffix(".lock")
        self._file: BinaryIO | None = None

    def hold(self) -> None:
        """Takes the lock, unless it still has the very file of that name. A copy of the file locks nothing."""
        if self._file and identity(self._file.fileno()) == identity(self._path):
            return
        config = self._config
        with ExitStack() as stack:
            try:
                make_folder(self._path.parent)
                fcntl.flock(file := stack.enter_context(self._open()), fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError as error:
                raise LaterError(f"stake {config.told.id!r} is already running on {config.disk}") from error
            except OSError as error:
                raise UserError(f"devices.data: cannot write in {self._path.parent}: {error.strerror}") from error
            stack.pop_all()
        self.close()
        self._file = file

    def _open(self) -> BinaryIO:
        """A card that has failed is mounted read-only, and its stake can still refill its neighbours."""
        try:
            return self._path.open("ab")
        except OSError as error:
            if error.errno != errno.EROFS or not self._path.exists():
                raise
            return self._path.open("rb")

    def close(self) -> None:
        if self._file:
            self._file.close()


class _SurveyDisk(CardDisk):
    """Its peers, times and places would be silently wrong in another survey, so its first commit names its own."""

    def __init__(self, config: Config, lock: _Lock) -> None:
        self._lock = lock
        self._start, self._crs, self._is_marked = config.start.astimezone(UTC).isoformat(), config.crs, False
        self._name = [config.survey] if config.survey else []
        super().__init__(config.disk, json.dumps([self._start, self._crs, *self._name]).encode())

    def commit(self, changes: Changes) -> None:
        self._hold_lock()
        if not self._is_marked and self.is_unmarked():
            changes = changes._replace(slots=[*changes.slots, (SURVEY_SLOT, self._survey)])
        super().commit(changes)
        self._is_marked = True

    def keep_in_place(self) -> None:
        self._hold_lock()
        super().keep_in_place()

    def set_aside(self) -> None:
        self._hold_lock()
        self._is_marked = False
        super().set_aside()

    def is_unmarked(self) -> bool:
        """Raises `UserError` if it is another survey's. One of a survey without a name may be given one."""
        try:
            start, crs, *name = json.loads(self.slot(SURVEY_SLOT))
            is_same_crs = crs == self._crs or pyproj.CRS(crs) == pyproj.CRS(self._crs)
            if start == self._start and is_same_crs and name in ([], self._name):
                return name != self._name
        except (ValueError, TypeError, pyproj.exceptions.CRSError):
            return True
        named = f'survey = "{name[0]}", ' if name else ""
        raise UserError(
            f"{self.path} is from a survey with {named}start = {start} and crs = {crs}. "
            "Put those back, or give the new survey another folder in devices.data"
        )

    def _hold_lock(self) -> None:
        """Another process may have started on a copy that took the folder's place. Its files are left alone."""
        try:
            self._lock.hold()
        except (UserError, OSError) as error:
            raise DiskError(str(error)) from error
