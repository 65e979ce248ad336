"""Each battery's newest row of energy/ is also kept beside the stakes' disks, since either folder may be lost."""

import json
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from icestake.files import listed, write_whole
from icestake.world.energy import PARTS, Accounts

_SUFFIX = ".batteries.json"
_FIRST_PART = 3  # of a note's numbers, which follow the order of `Accounts`


class BatteryNotes:
    def __init__(self, disks: Path, name: str, rows: Iterable[int]) -> None:
        """Earlier lives may have shared the stakes among their emulators otherwise."""
        self._path, self._rows = disks / f"{name}{_SUFFIX}", set(rows)
        self._notes: dict[int, Sequence[float]] = {}
        for path in listed(disks, f"*{_SUFFIX}"):
            with suppress(OSError, ValueError, TypeError):
                self._take(np.array(json.loads(path.read_bytes()), float).reshape(-1, _FIRST_PART + len(PARTS)))

    @property
    def last(self) -> Accounts:
        notes = np.array([self._notes[row] for row in sorted(self._notes)]).reshape(-1, _FIRST_PART + len(PARTS))
        return Accounts(notes[:, 0], notes[:, 1].astype(int), notes[:, 2], notes[:, _FIRST_PART:])

    def add(self, accounts: Accounts) -> None:
        self._take(np.column_stack(accounts))

    def save(self) -> None:
        with suppress(OSError):  # the record has them too
            write_whole(self._path, json.dumps(list(self._notes.values())).encode())

    def _take(self, notes: np.ndarray) -> None:
        for note in notes.tolist():
            drawn_wh = sum(self._notes.get(row := int(note[1]), ())[_FIRST_PART:])
            if row in self._rows and (row not in self._notes or sum(note[_FIRST_PART:]) > drawn_wh):
                self._notes[row] = note
