"""The operator's side of a host: its log, and the signals that stop it."""

import logging
import os
import select
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from tqdm import tqdm

from icestake.engines.host.disk_full import with_room

LOG_FILE = "host.log"
_MOST_ON_SCREEN = 20
_LOGGER = logging.getLogger("icestake.engines")


class _Stderr:
    """Drops what cannot be written at once: a launcher that has gone or hangs must not take the host with it."""

    def write(self, text: str) -> None:
        try:
            fd = sys.stderr.fileno()
        except (OSError, ValueError):  # it is captured in memory
            sys.stderr.write(text)
            return
        with suppress(OSError):
            if select.select([], [fd], [], 0)[1]:
                os.write(fd, text.encode(sys.stderr.encoding, "replace")[: select.PIPE_BUF])

    def flush(self) -> None:
        pass

    def __getattr__(self, name: str) -> Any:
        return getattr(sys.stderr, name)


STDERR: Any = _Stderr()


class _LogFile(logging.FileHandler):
    def handleError(self, record: logging.LogRecord) -> None:
        """A line that a full disk has no room for earns no traceback."""


class _Screen(logging.Handler):
    """Shows the first warnings above the progress bar."""

    def __init__(self, path: Path) -> None:
        super().__init__(logging.WARNING)
        self._path, self._shown = path, 0

    def emit(self, record: logging.LogRecord) -> None:
        self._shown += 1
        if self._shown <= _MOST_ON_SCREEN:
            more = f"\nfurther messages are in {self._path}" if self._shown == _MOST_ON_SCREEN else ""
            tqdm.write(record.getMessage() + more, STDERR)


@contextmanager
def operator_log(out: Path) -> Iterator[None]:
    """Sends the engine's messages and the stakes' notes to RUN/host.log."""
    file = _LogFile(out / LOG_FILE, encoding="utf-8")
    file.setFormatter(logging.Formatter("%(asctime)s %(message)s"))
    handlers = (file, _Screen(out / LOG_FILE))
    _LOGGER.setLevel(logging.INFO)
    for handler in handlers:
        _LOGGER.addHandler(handler)
    try:
        yield
    finally:
        for handler in handlers:
            _LOGGER.removeHandler(handler)
            with suppress(OSError):
                handler.close()


def log_fds() -> list[int]:
    """The files that a forked process must keep, to be heard in the log."""
    return [each.stream.fileno() for each in _LOGGER.handlers if isinstance(each, _LogFile) and each.stream]


@contextmanager
def signal_check() -> Iterator[Callable[[], None]]:
    """Yields a function that exits if a signal has asked for it, so that no write is cut off half way."""
    caught: list[int] = []

    def check() -> None:
        if caught:
            logging.getLogger(__name__).warning("stopped by %s; saving the record", signal.Signals(caught[0]).name)
            raise SystemExit(128 + caught[0])

    def catch(number: int, _: object) -> None:
        caught.append(number)
        with_room.is_limited = True

    numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as under nohup
        numbers.append(signal.SIGHUP)
    if threading.current_thread() is not threading.main_thread():
        numbers.clear()
    before = {number: signal.signal(number, catch) for number in numbers}
    try:
        yield check
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
