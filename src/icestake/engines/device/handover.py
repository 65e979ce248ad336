"""Replaces the running program by another release, and stays on the air if that one cannot run the device.

Nothing is asked of the other release. Each try is noted beside the disk, and whichever release boots next judges it by
whether the device's files were still being written some time later.
"""

import json
import logging
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.files import write_whole

PROBE_S = 20.0  # for another release to say its version; well within the watchdog's time
PROVEN_ROUNDS = 10  # a release that has run for so long can hear a notice that takes it back
FIRST_WAIT_ROUNDS, LONGEST_WAIT_ROUNDS = 60, 1440  # before another try, since a power cut looks like a failure
FIRST = "ICESTAKE_FIRST_RELEASE"  # in the environment: the version that booted, a blank, and its interpreter
_SUFFIX = ".tries"
_WRITTEN = "*.sqlite", "*.sqlite-wal", "*.json", "*.heard"  # by a stake or a handheld that runs

log = logging.getLogger(__name__)


class Try(NamedTuple):
    failures: int = 0  # in a row
    began: float | None = None  # by the wall clock, unless it has been judged


class Handover:
    def __init__(self, config: Config, clock: Clock, running: str) -> None:
        self._config, self._clock, self._running = config, clock, running
        self.first, _, self._first_python = os.environ.get(FIRST, f"{running} {sys.executable}").partition(" ")
        self._path = config.disk.with_suffix(_SUFFIX)
        self._tries: dict[str, Try] = {}
        self._failed_s = clock.timer_s()
        with suppress(OSError, ValueError, TypeError, AttributeError):
            noted = json.loads(self._path.read_bytes())
            self._tries = {release: self._judged(release, Try(*each)) for release, each in noted.items()}
            self._save()

    def to(self, release: str) -> str:
        """Returns only if that release runs already, or with the reason why it cannot."""
        if release == self._running:
            return ""
        if failures := self._tries.get(release, Try()).failures:
            rounds = min(FIRST_WAIT_ROUNDS << min(failures - 1, 16), LONGEST_WAIT_ROUNDS)
            if self._clock.timer_s() < self._failed_s + rounds * self._config.told.round_s:
                return f"release {release} is due, but it stopped soon after it was started; it will be tried again"
        releases = Path(self._config.devices.releases)
        commands = [[str(folder / "bin" / "icestake")] for folder in (releases / release, releases.parent)]
        for command in [[self._first_python, "-m", "icestake"]] * (release == self.first) + commands:
            try:
                if _version_of(command) == release:
                    self._execute(release, command, failures)
            except (OSError, subprocess.TimeoutExpired) as error:
                self._tries[release], self._failed_s = Try(failures + 1), self._clock.timer_s()
                return f"release {release} is due, but cannot be started: {error}"
        return f"release {release} is due, but {commands[0][0]} does not run as that"

    def _execute(self, release: str, command: list[str], failures: int) -> None:
        """Not unless the try is noted, or a release that fails would be tried at every boot."""
        self._tries[release] = Try(failures, time.time())
        self._tries.pop(self._running, None)
        self._save()
        log.info("handing over to release %s", release)
        os.execve(command[0], [*command, *sys.argv[1:]], os.environ | {FIRST: f"{self.first} {self._first_python}"})

    def _judged(self, release: str, noted: Try) -> Try:
        if noted.began is None or release == self._running:
            return noted
        proven = noted.began + PROVEN_ROUNDS * self._config.told.round_s / self._config.devices.speedup
        has_run = any(path.stat().st_mtime > proven for name in _WRITTEN for path in self._path.parent.glob(name))
        return Try(0 if has_run else noted.failures + 1)

    def _save(self) -> None:
        write_whole(self._path, json.dumps(self._tries).encode())


def _version_of(command: list[str]) -> str | None:
    with suppress(OSError, subprocess.CalledProcessError, IndexError):
        said = subprocess.run([*command, "--version"], capture_output=True, timeout=PROBE_S, check=True).stdout
        return said.decode(errors="replace").split()[-1]
    return None
