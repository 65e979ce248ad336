"""The time of a stake's last move, kept on disk. Readings from before it are of another place, after a restart too."""

import math

from icestake.stake.integrity.displacement import Move
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.slot import Slot

_SLOT = Slot("last move", "<d")


def keep_move(disk: Disk, move: Move | None, now_s: float) -> float:
    """Stores the move that began this life, if one did. Returns when the stake was last moved, or minus infinity."""
    if move:
        _SLOT.store(disk, [(move.t_s,)])
        return move.t_s
    return next((t_s for (t_s,) in _SLOT.load(disk) if t_s <= now_s), -math.inf)  # any later is a wrong clock's
