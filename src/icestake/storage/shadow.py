"""An open disk's contents again, in a file without a name, which `cp` therefore cannot write over.

It is an image and the commits since. It is never synced, and ends with the process.
"""

import io
import os
import pickle
from collections.abc import Callable
from contextlib import suppress

from icestake.stake.ledger.disk import Changes

_SLACK_BYTES = 1 << 15  # the commits may pass the image's size by so much, before a new image replaces them


class Shadow:
    """It never raises. If its file system is full, there is none."""

    def __init__(self, disk: str) -> None:
        self._name, self._image_bytes = f"{disk}.shadow", 0
        self._file: io.FileIO | None = None

    def begin(self, image: bytes) -> None:
        try:
            if not self._file:
                self._file = io.FileIO(self._name, "w+")
                os.unlink(self._name)
            self._file.truncate(self._file.seek(0))
        except OSError:
            self.close()
        self._image_bytes = len(image)
        self._append(pickle.dumps(image))

    def follow(self, changes: Changes, image: Callable[[], bytes]) -> None:
        """Takes a commit that has been made. `image` gives the disk with it."""
        if self._file and self._file.tell() > 2 * self._image_bytes + _SLACK_BYTES:
            self.begin(image())
        else:
            self._append(pickle.dumps(changes))

    def read(self) -> tuple[bytes, list[Changes]] | None:
        with suppress(OSError):
            if self._file:
                self._file.seek(0)
                stream = io.BytesIO(data := self._file.readall())
                image, commits = pickle.load(stream), []
                while stream.tell() < len(data):
                    commits.append(pickle.load(stream))
                return image, commits
        return None

    def close(self) -> None:
        file, self._file = self._file, None
        with suppress(OSError):
            if file:
                file.close()

    def _append(self, data: bytes) -> None:
        with suppress(OSError):
            if self._file and self._file.write(data) == len(data):
                return
        self.close()
