"""The signals that ask a sim to stop. Its disks are in memory, so they wait until those are written."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

STOPS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP


def heeded_stops() -> list[signal.Signals]:
    """One that is ignored, as under `nohup`, stays so. Only the main thread can handle any."""
    is_main = threading.current_thread() is threading.main_thread()
    return [stop for stop in STOPS if is_main and signal.getsignal(stop) != signal.SIG_IGN]


@contextmanager
def held_stops() -> Iterator[list[int]]:
    """Yields the stops that have come so far. The first goes to its usual handler when the block has ended."""
    held: list[int] = []
    handlers = {stop: signal.signal(stop, lambda number, _: held.append(number)) for stop in heeded_stops()}
    try:
        yield held
    finally:
        for stop, handler in handlers.items():
            signal.signal(stop, handler)
    if held:
        signal.raise_signal(held[0])
