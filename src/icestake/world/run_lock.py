"""The lock that an engine holds on a run's folder while it runs. It ends with the engine, however that ends."""

import fcntl
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from icestake.errors import UserError

_FILE = ".lock"
_PATIENCE_S = 3.0  # the processes of a killed host take a moment to go


@contextmanager
def sole_use(run: Path, advice: str = "give each host its own --out") -> Iterator[None]:
    with (run / _FILE).open("w") as file:
        deadline_s = time.monotonic() + _PATIENCE_S
        while True:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline_s:
                    raise UserError(f"a host is already running in {run}; {advice}") from None
                time.sleep(0.05)
        yield


def is_in_use(run: Path) -> bool:
    try:
        with (run / _FILE).open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
