"""Whether a host is still owed the logs of its earlier lives. Only its keepers can end that, and no restart does.

The mark is kept both in the run and beside the disks, since either folder may be lost.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

from icestake.engines.host.disk_full import with_room
from icestake.errors import noted_in
from icestake.files import make_folder, write_whole
from icestake.record.machines import reports_in
from icestake.storage.copies import DISKS

FILE = "refilling"


class Debt:
    def __init__(self, run: Path, disks: Path) -> None:
        self._paths = run / DISKS / FILE, disks / FILE
        self.is_owed = any(path.exists() for path in self._paths)
        if _was_owed_unmarked(run):
            self.incur()  # before this life's report supersedes that one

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


def _was_owed_unmarked(run: Path) -> bool:
    """Up to release 0.11.0 only the newest report said so. Later ones, which count failing disks, say it of more."""
    newest = {}
    with noted_in([]):
        newest = max(reports_in(run), key=lambda report: report.get("first_s") or 0.0, default={})
    return bool(newest.get("lacks_readings")) and "failing_disks" not in newest


def _mark(path: Path) -> None:
    make_folder(path.parent)
    write_whole(path, b"")
