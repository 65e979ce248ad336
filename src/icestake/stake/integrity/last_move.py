"""The time of a stake's last move, kept on disk. Readings from before it are of another place, after a restart too."""

import contextlib
import math
import struct

from icestake.stake.integrity.displacement import Move
from icestake.stake.ledger.disk import Changes, Disk, DiskError

_SLOT = "last move"
_TIME = struct.Struct("<d")


def keep_move(disk: Disk, move: Move | None, now_s: float) -> float:
    """Stores the move that began this life, if one did. Returns when the stake was last moved, or minus infinity."""
    if move:
        with contextlib.suppress(DiskError):  # the ledger reports a failing disk
            disk.commit(Changes(slots=[(_SLOT, _TIME.pack(move.t_s))]))
        return move.t_s
    with contextlib.suppress(DiskError, struct.error):
        (moved_s,) = _TIME.unpack(disk.slot(_SLOT))
        if moved_s <= now_s:  # any later was dated by a wrong clock
            return float(moved_s)
    return -math.inf
