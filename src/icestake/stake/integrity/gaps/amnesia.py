"""A link whose ends have both lost their disks has no earlier range, so a gap that it crosses would never show.

A stake with two such links vouches for no ground until their histories are back, however long that takes.
See journal/handhelds/a-wipe-hid-a-gap-after-a-day.md.
"""

import contextlib
import math
import struct
from collections.abc import Iterable

from icestake.stake.integrity.gaps.tears import FEWEST_TORN
from icestake.stake.ledger.disk import Changes, Disk, DiskError, peer_of
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.neighbours import Neighbours

LATE_START_S = 3600.0  # an empty disk so early in a survey is taken for a late start, as that of a host
CROSSED_SHARE = 0.2  # of its links: a gap beside a stake crosses more, and in a crowd some links are always new
NEW_DISK_S = DAY_S  # a handheld that hears any edition within this time learns of the loss
_SLOT, _TIME = "amnesia until", struct.Struct("<d")


def new_disk_until_s(disk: Disk, blank_s: float | None, slot: str = "new until") -> float:
    """Until when a stake marks its ground. `blank_s` is the time if it has just booted, late, with an empty disk."""
    until_s = -math.inf if blank_s is None else blank_s + NEW_DISK_S
    with contextlib.suppress(DiskError, struct.error):  # the ledger reports a failing disk
        if blank_s is None:
            (until_s,) = _TIME.unpack(disk.slot(slot))
        else:
            disk.commit(Changes(slots=[(slot, _TIME.pack(until_s))]))
    return until_s


class Amnesia:
    def __init__(self, neighbours: Neighbours, disk: Disk, wiped_s: float | None, may_be_new: bool = False) -> None:
        """`wiped_s` is the time if the stake has just booted with an empty disk, and was not told of its planting.

        One that is never told of that `may_be_new` all the same, and waits only for a day.
        """
        wiped_s = wiped_s if wiped_s and wiped_s > LATE_START_S else None
        self._neighbours, self._disk, self._may_be_new = neighbours, disk, may_be_new
        self._wiped_s = new_disk_until_s(disk, wiped_s, _SLOT) - NEW_DISK_S
        self._first_s: dict[int, float] = {}  # of each link's readings, by address

    def take(self, readings: Iterable[Reading]) -> None:
        for reading in readings if self._wiped_s > -math.inf else ():
            if (address := peer_of(reading, self._neighbours.address)) not in self._first_s:
                self._first_s[address] = self._logged_s(address)
            self._first_s[address] = min(self._first_s[address], reading.t_s)

    def could_hide_gap(self, now_s: float) -> bool:
        """A link that began over a day after the stake's first new one is taken to be new, and not forgotten."""
        if self._wiped_s == -math.inf or (self._may_be_new and now_s >= self._wiped_s + NEW_DISK_S):
            return False
        anew_s = [first_s for first_s in self._first_s.values() if first_s >= self._wiped_s]
        until_s = min(anew_s, default=self._wiped_s if self._first_s else now_s) + NEW_DISK_S
        is_blind = sum(first_s < until_s for first_s in anew_s) >= max(FEWEST_TORN, CROSSED_SHARE * len(self._first_s))
        if not is_blind and now_s >= until_s:
            self._wiped_s = -math.inf
            with contextlib.suppress(DiskError):  # the ledger reports a failing disk
                self._disk.commit(Changes(slots=[(_SLOT, b"")]))
        return is_blind

    def _logged_s(self, address: int) -> float:
        with contextlib.suppress(DiskError):
            own = (each for each in self._disk.log(address) if not each.is_copy(self._neighbours.address))
            return next((each.reading.t_s for each in own), math.inf)
        return math.inf
