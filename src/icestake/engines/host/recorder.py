"""A record writer that turns its journal into Parquet often enough for readers, and seldom enough to make few files."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from icestake.engines.host.background import Background
from icestake.engines.host.disk_full import with_room
from icestake.record.writer import RecordWriter

_LEAST_PERIOD_S = 3.0  # for each writer of its kind on the machine
_HOSTS_A_PERIOD, _MOST_HOSTS = 10, 400  # or for so many hosts, so that a reader of all their folders opens few files
_PERIOD_SHARE = 0.1  # of the time run so far, so that the number of files grows with its logarithm


class Recorder(RecordWriter):
    def __init__(self, run: Path, name: str, writers: int, hosts: int = 1) -> None:
        super().__init__(run, name)
        self._background = Background()
        self._born_s = time.monotonic()
        self._least_s = _LEAST_PERIOD_S * max(writers, min(hosts, _MOST_HOSTS) / _HOSTS_A_PERIOD)
        self._due_s = self._born_s + self._least_s

    def tidy(self) -> None:
        """Writes a part in the background, if one is due. Its rows are safe in their journal meanwhile."""
        if (now_s := time.monotonic()) >= self._due_s or 2 * self._waiting > self._flush_rows:
            self.commit()
            self._background.begin(partial(self._write_part, self._part, self._rows, self._journal, self._tally()))
            self._start_part()
            self._due_s = now_s + max(self._least_s, _PERIOD_SHARE * (now_s - self._born_s))

    def close(self) -> None:
        self._background.finish()
        super().close()

    def _attempt(self, write: Callable[[], object]) -> object:
        return with_room.from_memory(write)
