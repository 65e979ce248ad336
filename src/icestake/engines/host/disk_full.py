"""A full or failing disk holds up a host's record, and so the host, until it takes the write."""

import errno
import logging
import time
from collections.abc import Callable
from typing import TypeVar

log = logging.getLogger(__name__)

MOST_WAIT_S = 60.0
_RETRY_S = 0.1
_OF_ROOM = errno.ENOSPC, errno.EDQUOT

_Result = TypeVar("_Result")


class _Patience:
    """One for each process, so that once it has run out, the writes that end the process do not each wait again."""

    def __init__(self) -> None:
        self._full_since_s: float | None = None
        self.is_limited = False  # to `MOST_WAIT_S`, once the host has been told to stop

    def __call__(self, write: Callable[[], _Result]) -> _Result:
        """`write` must be safe to repeat."""
        return self._repeat(write, _OF_ROOM)

    def from_memory(self, write: Callable[[], _Result]) -> _Result:
        """For a write that reads no file, so that an I/O error is no bad sector's, and may pass too."""
        return self._repeat(write, (*_OF_ROOM, errno.EIO))

    def from_files(self, write: Callable[[], _Result]) -> _Result:
        """For a copy. Its I/O error may be a bad sector's, which never passes, so it waits `MOST_WAIT_S` for those."""
        return self._repeat(write, (*_OF_ROOM, errno.EIO), lasting=errno.EIO)

    def _repeat(self, write: Callable[[], _Result], passing: tuple[int, ...], lasting: int | None = None) -> _Result:
        while True:
            try:
                result = write()
            except OSError as error:
                if error.errno not in passing:
                    raise
                if (since_s := self._full_since_s) is None:
                    since_s = self._full_since_s = time.monotonic()
                    state = "is full; waiting for room" if error.errno in _OF_ROOM else f"fails ({error}); trying again"
                    log.warning("the run's disk %s", state)
                if (self.is_limited or error.errno == lasting) and time.monotonic() - since_s > MOST_WAIT_S:
                    raise
                time.sleep(_RETRY_S)
            else:
                self._full_since_s = None
                return result


with_room = _Patience()
