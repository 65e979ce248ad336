"""A radio's jump, kept on disk. A restart does not mend a radio, and a new life has no other past to show the fault."""

import math

from icestake.stake.integrity.displacement import DisplacementMonitor
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.slot import Slot

_SLOT = Slot("radio jump", "<Qdd")  # the peer's address, its range before the jump, and when that was


class RangeBias:
    def __init__(self, displacement: DisplacementMonitor, disk: Disk, now_s: float, has_moved: bool) -> None:
        self._displacement, self._disk, links = displacement, disk, _SLOT.load(disk)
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
            links = ((*link, jumped_s) for link in self._displacement.former_ranges_m().items())
            if _SLOT.store(self._disk, links):
                self._stored_s = jumped_s
