"""A record writer that turns its journal into Parquet often enough for readers, and seldom enough to make few files."""

import time
from pathlib import Path

from icestake.record.writer import RecordWriter

_LEAST_PERIOD_S = 3.0  # for each writer of its kind on the machine
_PERIOD_SHARE = 0.1  # of the time run so far, so that the number of files grows with its logarithm


class Recorder(RecordWriter):
    def __init__(self, run: Path, name: str, writers: int) -> None:
        super().__init__(run, name)
        self._born_s = time.monotonic()
        self._least_s = _LEAST_PERIOD_S * writers
        self._due_s = self._born_s + self._least_s

    def tidy(self) -> None:
        if (now_s := time.monotonic()) >= self._due_s:
            self.flush()
            self._due_s = now_s + max(self._least_s, _PERIOD_SHARE * (now_s - self._born_s))
