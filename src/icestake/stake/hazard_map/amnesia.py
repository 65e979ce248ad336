"""A link whose ends have both lost their disks has no earlier range, so a gap that it crosses would never show.

Such stakes vouch for no ground until they are refilled, or for a day. By then the office, which has the earlier
readings, has barred any gap, and handhelds can load its bars.
"""

from collections.abc import Iterable

from icestake.stake.hazard_map.kept_bars import NEW_DISK_S, new_disk_until_s
from icestake.stake.hazard_map.tears import FEWEST_TORN
from icestake.stake.ledger.disk import Disk, peer_of
from icestake.stake.ports import Reading
from icestake.stake.radio.neighbours import Neighbours

LATE_START_S = 3600.0  # an empty disk so early in a survey is taken for a late start, as that of a host
_SLOT = "amnesia until"


class Amnesia:
    def __init__(self, neighbours: Neighbours, disk: Disk, wiped_s: float | None) -> None:
        """`wiped_s` is the time if the stake has just booted with an empty disk, and was not just planted."""
        wiped_s = wiped_s if wiped_s and wiped_s > LATE_START_S else None
        self._neighbours, self._until_s = neighbours, new_disk_until_s(disk, wiped_s, _SLOT)
        self._recalled: set[int] = set()  # the far ends of the links that have a reading from before

    def take(self, readings: Iterable[Reading]) -> None:
        older = (each for each in readings if each.t_s < self._until_s - NEW_DISK_S)
        self._recalled.update(peer_of(each, self._neighbours.address) for each in older)

    def could_hide_gap(self, now_s: float) -> bool:
        if now_s >= self._until_s:
            return False
        linked = {address for address, peer in self._neighbours.peers.items() if peer.link}
        return len(linked - self._recalled) >= FEWEST_TORN
