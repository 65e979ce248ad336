"""A clock for real devices that waits for the slowest of them, so that a busy machine costs a test only time.

It keeps the wall clock's pace, but never gets more than `SLACK_S` past the last look of any living member. So it stands
still while a member loads its code, or is without a core. As a program, this is the `icestake` command on that clock.
"""

import math
import mmap
import os
import select
import selectors
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

SLACK_S, _GLANCE_S, _TICK_S = 0.1, 0.04, 0.005
PROGRAM = sys.executable, __file__
_FILE = "ICESTAKE_TEST_CLOCK"
# The file holds doubles: the monotonic clock's origin, the time lost, the time that may not be passed, and for each
# member its id and its last look. Each has one writer, so a process that stalls holds no lock.
_ORIGIN, _LOST, _LIMIT, _MEMBERS = range(4)
_BYTES = 8 * (_MEMBERS + 2 * 100)


class SharedClock:
    def __init__(self, path):
        self._path = Path(path)
        with self._path.open("r+b") as file:
            self._shared = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")

    def now_s(self):
        """On the scale of `time.monotonic`."""
        limit_s, lost_s = self._shared[_LIMIT], self._shared[_LOST]  # `keep` writes them in the other order
        return min(time.monotonic() - lost_s, limit_s)

    def join(self, pid=None):
        """The clock now waits for that process, or else for this thread. Gives its look, which tells the time."""
        with self._path.with_suffix(".members").open("ab", 0) as count:
            count.write(b".")
            at = _MEMBERS + 2 * (count.tell() - 1)

        def look():
            self._shared[at + 1] = now_s = self.now_s()
            return now_s

        look()
        self._shared[at] = pid or threading.get_native_id()
        return look

    def launch(self, *arguments, **streams):
        """In a session of its own, which Linux gives its own share of the cores."""
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1", _FILE: str(self._path)}
        process = subprocess.Popen([*PROGRAM, *map(str, arguments)], env=environment, start_new_session=True, **streams)
        self.join(process.pid)
        return process

    def timepieces(self, now_s):
        """In the place of those of the `time` module that devices read."""
        return {"time": lambda: now_s() + self._shared[_ORIGIN], "clock_gettime": lambda _: now_s()}

    def start(self):
        self._shared[_ORIGIN], self._shared[_LIMIT] = time.time() - time.monotonic(), time.monotonic()

    def keep(self, is_over):
        shared, ended = self._shared, set()
        while not is_over.wait(_TICK_S):
            real_s, looks_s = time.monotonic(), {}
            shared[_LOST] = max(shared[_LOST], real_s - shared[_LIMIT])
            for member, look_s in zip(shared[_MEMBERS::2], shared[_MEMBERS + 1 :: 2], strict=True):
                if member and member not in ended:  # a process joins again with each new program
                    looks_s[member] = max(look_s, looks_s.get(member, -math.inf))
            now_s = real_s - shared[_LOST]
            ended |= {member for member, look_s in looks_s.items() if look_s + _GLANCE_S < now_s and _has_ended(member)}
            shared[_LIMIT] = max(shared[_LIMIT], min([now_s, *looks_s.values()]) + SLACK_S)


def _has_ended(member):
    with suppress(OSError):
        return Path(f"/proc/{member:.0f}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    return True


@contextmanager
def shared_clock(folder):
    """A device's `Clock` in this process reads it too, but is not waited for."""
    (path := folder / "clock").write_bytes(bytes(_BYTES))
    clock, is_over = SharedClock(path), threading.Event()
    clock.start()
    (keeper := threading.Thread(target=clock.keep, args=[is_over], daemon=True)).start()
    try:
        own_time = SimpleNamespace(CLOCK_BOOTTIME=None, **clock.timepieces(clock.now_s))
        with patch("icestake.engines.device.clock.time", own_time):
            yield clock
    finally:
        is_over.set()
        keeper.join()


def _take_over(clock):
    look, wait, parent = clock.join(), select.select, os.getppid()

    def wait_by_the_clock(readers, writers, others, timeout_s=None):
        until_s, least_s = look() + (math.inf if timeout_s is None else timeout_s), 0.0
        while not any(ready := wait(readers, writers, others, min(max(until_s - look(), least_s), _GLANCE_S))):
            if look() >= until_s:
                break
            if os.getppid() != parent:
                sys.exit("the test that kept the clock has gone")
            least_s = _TICK_S  # it may be standing still
        return ready

    vars(time).update(clock.timepieces(look))
    select.select, selectors.SelectSelector._select = wait_by_the_clock, staticmethod(wait_by_the_clock)
    selectors.DefaultSelector = selectors.SelectSelector


if __name__ == "__main__":
    _take_over(SharedClock(os.environ[_FILE]))

    from icestake.cli import main

    main()
