"""Small states that outlast a restart. Each is declared once, as a name and the layout of its rows.

Only the ledger reports a failing disk. To every other part, a slot that cannot be read is empty.
"""

import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from icestake.stake.ledger.disk import Changes, Disk, DiskError

Row = tuple[Any, ...]


class Slot(NamedTuple):
    name: str
    layout: str  # for `struct`. Disks of every release have it, so it never changes

    def load(self, disk: Disk) -> list[Row]:
        try:
            return list(struct.iter_unpack(self.layout, disk.slot(self.name)))
        except (DiskError, struct.error):
            return []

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
