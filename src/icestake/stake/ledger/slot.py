"""Small states that outlast a restart. Each is declared once, as a name and the layout of its rows.

A slot that holds a doubt must be `read`, since an empty one would say that there is none.
"""

import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from icestake.stake.ledger.disk import Changes, Disk, DiskError

Row = tuple[Any, ...]


class Slot(NamedTuple):
    name: str
    layout: str  # for `struct`. Disks of every release have it, so it never changes

    def read(self, disk: Disk) -> list[Row] | None:
        """None if what it held is unknown."""
        try:
            state = disk.slot(self.name)
            return None if not state and disk.is_spoilt(self.name) else list(struct.iter_unpack(self.layout, state))
        except (DiskError, struct.error):
            return None

    def load(self, disk: Disk) -> list[Row]:
        """Empty if it cannot be read."""
        return self.read(disk) or []

    def holding(self, rows: Iterable[Row]) -> tuple[str, bytes]:
        return self.name, b"".join(struct.pack(self.layout, *row) for row in rows)

    def store(self, disk: Disk, rows: Iterable[Row]) -> bool:
        return store(disk, self.holding(rows))


def store(disk: Disk, *states: tuple[str, bytes]) -> bool:
    """Replaces several slots in one commit. Returns whether they are synced."""
    try:
        disk.commit(Changes(slots=states))
    except DiskError:
        return False
    return True
