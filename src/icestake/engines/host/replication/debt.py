"""Whether a host is still owed the logs of its earlier lives. Only its keepers can end that, and no restart does.

The mark is kept both in the run and beside the disks, since either folder may be lost.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

from icestake.engines.host.disk_full import with_room
from icestake.files import make_folder, write_whole

FILE = "refilling"


class Debt:
    def __init__(self, in_run: Path, disks: Path) -> None:
        self._paths = in_run / FILE, disks / FILE
        self.is_owed = any(path.exists() for path in self._paths)

    def incur(self) -> None:
        self.is_owed = True
        with_room.from_memory(partial(_mark, self._paths[0]))
        with suppress(OSError):  # a host runs on with no room there
            _mark(self._paths[1])

    def settle(self) -> None:
        """A mark that lingers only makes the next life ask its keepers again."""
        self.is_owed = False
        for path in self._paths:
            with suppress(OSError):
                path.unlink()


def _mark(path: Path) -> None:
    make_folder(path.parent)
    write_whole(path, b"")
