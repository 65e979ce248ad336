"""Where a stake's neighbours stood from it, on its disk. One that has died never tells a later life."""

from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.slot import Slot

SLACK_CELLS = 0.15  # by which a neighbour may have strayed before the disk is written again
_SLOT = Slot("bearings", "<Ifff")  # in metres, since new settings can change the cells


class Bearings:
    def __init__(self, disk: Disk, cell_m: float, was_moved: bool) -> None:
        """A stake that `was_moved` has no use for them."""
        self._disk, self._cell_m = disk, cell_m
        self._discs = {tag: (complex(x, y) / cell_m, radius_m / cell_m) for tag, x, y, radius_m in _SLOT.load(disk)}
        if was_moved:
            self.keep({}, set())

    def disc(self, tag: int) -> tuple[complex, float] | None:
        return (disc[0], disc[1] + SLACK_CELLS) if (disc := self._discs.get(tag)) else None

    def keep(self, heard: dict[int, tuple[complex, float]], tags: set[int]) -> None:
        """Those of the `tags` that were not `heard` stay as they are."""
        old = self._discs
        new = {tag: disc for tag, disc in (old | heard).items() if tag in tags}
        if new.keys() != old.keys() or any(
            abs(offset - old[tag][0]) + abs(radius - old[tag][1]) > SLACK_CELLS for tag, (offset, radius) in new.items()
        ):
            self._discs = new
            discs_m = ((tag, at * self._cell_m, radius * self._cell_m) for tag, (at, radius) in sorted(new.items()))
            _SLOT.store(self._disk, ((tag, at.real, at.imag, radius_m) for tag, at, radius_m in discs_m))
