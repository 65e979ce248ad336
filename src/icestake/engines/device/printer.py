"""Writes a device's output from a thread of its own, so that a reader which stalls cannot stop the device."""

import os
import queue
import threading
from contextlib import suppress
from typing import TextIO

MOST_WAITING = 2000  # texts: over a day of status lines. Later ones are dropped whole
PATIENCE_S = 0.1  # a reader that keeps up has each text before the device goes on


class Printer:
    def __init__(self, stream: TextIO | None) -> None:
        self._stream = stream
        self._waiting: queue.Queue[tuple[str, threading.Event]] = queue.Queue(MOST_WAITING)
        threading.Thread(target=self._drain, daemon=True).start()

    def write(self, text: str) -> None:
        is_behind, written = self._waiting.unfinished_tasks > 0, threading.Event()
        with suppress(queue.Full):
            self._waiting.put_nowait((text, written))
            written.wait(0 if is_behind else PATIENCE_S)

    def _drain(self) -> None:
        """It bypasses the stream's buffer, whose lock would hold up the program's exit."""
        while True:
            text, written = self._waiting.get()
            with suppress(OSError, ValueError):  # a reader that has gone
                data = text.encode(self._stream.encoding, "replace") if self._stream else b""
                while self._stream and data:
                    data = data[os.write(self._stream.fileno(), data) :]
            self._waiting.task_done()
            written.set()
