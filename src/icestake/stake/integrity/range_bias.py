"""A radio's jump, kept on disk. A restart does not mend a radio, and a new life has no other past to show the fault."""

import contextlib
import math
import struct

from icestake.stake.integrity.displacement import DisplacementMonitor
from icestake.stake.ledger.disk import Changes, Disk, DiskError

_SLOT = "radio jump"
_LINK = struct.Struct("<Qdd")  # the peer's address, its range before the jump, and when that was


class RangeBias:
    def __init__(self, displacement: DisplacementMonitor, disk: Disk, now_s: float, has_moved: bool) -> None:
        self._displacement, self._disk, links = displacement, disk, []
        with contextlib.suppress(DiskError, struct.error):
            links = list(_LINK.iter_unpack(disk.slot(_SLOT)))
        self._stored_s = links[0][2] if links else -math.inf
        self._recalled_s = math.nan
        if links and self._stored_s <= now_s and not has_moved:
            self._recalled_s = self._stored_s
            displacement.recall_jump(self._stored_s, {address: range_m for address, range_m, _ in links})

    @property
    def is_recalled(self) -> bool:
        """Whether the jump is an earlier life's. Then no patch or baseline is left from before it."""
        return self._displacement.jumped_s == self._recalled_s

    def update(self) -> None:
        if (jumped_s := self._displacement.jumped_s) != self._stored_s:
            data = b"".join(_LINK.pack(*link, jumped_s) for link in self._displacement.former_ranges_m().items())
            with contextlib.suppress(DiskError):  # the ledger reports a failing disk
                self._disk.commit(Changes(slots=[(_SLOT, data)]))
                self._stored_s = jumped_s
