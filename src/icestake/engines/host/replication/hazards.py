"""Keeps a host's log and its folder at one on the recorded hazards and their withdrawals.

A keeper writes those of the logs that it copies into its own folder too, and so logs them in turn. A hazard is no one
host's, and must not wait for a successor that may never come.
"""

import json
import math
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from icestake.engines.host.replication.facts import HazardFile
from icestake.errors import UserError
from icestake.record.hazards import copies_in, keep, sound_copy, withdraw, withdrawn_in

_LOOK_EVERY_S = 1.0
_BYTES = "latin-1"  # gives back any content as it was


class Hazards:
    def __init__(self, run: Path, log: Callable[[Iterable[HazardFile]], None]) -> None:
        self.unwritten: list[HazardFile] = []
        self._run, self._log, self._due_s = run, log, -math.inf
        self._logged: set[tuple[str, bool]] = set()  # names, and whether it is the withdrawal

    def take(self, hazard: HazardFile, is_own: bool) -> None:
        """From a log of this host, or of another. It is in the folder before that one hears that it was copied."""
        if is_own:
            self._logged.add((hazard.name, hazard.content is None))
        self._write(hazard)

    def sightings_s(self) -> list[float]:
        """When those of the folder were seen."""
        times_s = []
        with suppress(OSError, UserError):
            for name, paths in copies_in([self._run]).items():
                if content := sound_copy(name, paths):
                    times_s.append(json.loads(content)["t_s"])
        return times_s

    def work(self) -> None:
        if time.monotonic() >= self._due_s:
            self.look()

    def look(self) -> None:
        self._due_s = time.monotonic() + _LOOK_EVERY_S
        unwritten, self.unwritten = self.unwritten, []
        for hazard in unwritten:
            self._write(hazard)
        with suppress(OSError, UserError):
            news = [HazardFile(name, None) for name in withdrawn_in([self._run]) if (name, True) not in self._logged]
            for name, paths in copies_in([self._run]).items():
                if (name, False) not in self._logged and (content := sound_copy(name, paths)):
                    news.append(HazardFile(name, content.decode(_BYTES)))
            self._log(news)
            self._logged.update((name, content is None) for name, content in news)

    def _write(self, hazard: HazardFile) -> None:
        try:
            if hazard.content is None:
                withdraw(self._run, hazard.name)
            else:
                keep(self._run, hazard.name, hazard.content.encode(_BYTES))
        except OSError:
            self.unwritten.append(hazard)
