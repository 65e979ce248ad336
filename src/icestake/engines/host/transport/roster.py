"""The hosts that an operator has retired. The set only grows, so hosts agree on it by uniting what they hear.

It is kept both in the run and beside the votes, since either folder may be lost.
"""

import hashlib
import json
import logging
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import write_whole

log = logging.getLogger(__name__)

FILE = "retired.json"


def view_of(retired: Iterable[int]) -> int:
    """A name of 63 bits for this set. That of the empty one is 0."""
    hosts = sorted(retired)
    return int.from_bytes(hashlib.blake2b(repr(hosts).encode(), digest_size=8).digest()) >> 1 if hosts else 0


class Roster:
    def __init__(self, folders: Sequence[Path], index: int) -> None:
        """Raises `UserError` if this host is retired. A damaged file is passed over, since the others know."""
        self._paths, self._index = [folder / FILE for folder in folders], index
        self._is_failing = False
        known: set[int] = set()
        for path in self._paths:
            with suppress(OSError, ValueError, TypeError, KeyError):
                saved = json.loads(path.read_bytes())
                known |= set(saved["retired"]) if saved["view"] == view_of(saved["retired"]) else set()
        self._adopt(frozenset(known))

    def add(self, hosts: Iterable[int]) -> bool:
        """Whether the set has grown, which it does only once that is synced. Raises `UserError` if it has this host."""
        if (retired := self.retired.union(hosts)) == self.retired:
            return False
        content, errors = json.dumps({"retired": sorted(retired), "view": view_of(retired)}).encode(), []
        for path in self._paths:
            try:
                write_whole(path, content)
            except OSError as error:
                errors.append(error)
        if len(errors) == len(self._paths) and self._index not in retired:
            if not self._is_failing:
                self._is_failing = True
                log.warning(
                    "cannot write to %s (%s); this host votes on no key until it can", self._paths[0], errors[0]
                )
            return False
        log.warning("retired for good: host %s", ", ".join(map(str, sorted(retired - self.retired))))
        self._adopt(retired)
        return True

    def _adopt(self, retired: frozenset[int]) -> None:
        if self._index in retired:
            raise UserError(
                f"host {self._index} was retired, and the others go on without it. "
                "Give its folder to `icestake readings` for what only it holds"
            )
        self.retired, self.view = retired, view_of(retired)
