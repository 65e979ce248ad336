"""A link whose ends have both lost their disks has no earlier range, so a gap that it crosses would never show.

An empty disk counts as wiped unless the stake is told that it is new. One with two such links is *blind* until their
histories are back, however long that takes. See journal/handhelds/a-wipe-hid-a-gap-after-a-day.md.
"""

import contextlib
import math
from collections.abc import Iterable

from icestake.stake.integrity.gaps.records import blindness, blindness_in
from icestake.stake.integrity.gaps.tears import FEWEST_TORN
from icestake.stake.ledger.disk import Disk, DiskError, peer_of
from icestake.stake.ledger.slot import Slot, store
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.neighbours import Neighbours

CROSSED_SHARE = 0.2  # of its links: a gap beside a stake crosses more, and in a crowd some links are always new
NEW_DISK_S = DAY_S  # a link that begins so long after the stake's first new one is new, and not forgotten
_NEVER = -math.inf
_WIPE, _HEARD = Slot("amnesia until", "<d"), Slot("blind since", "<d")  # the first is `NEW_DISK_S` after the wipe


class Amnesia:
    def __init__(self, neighbours: Neighbours, disk: Disk, blank_s: float | None, is_new: bool = False) -> None:
        """`blank_s` is the time if the stake has begun without readings, and an earlier life could have had some."""
        self._neighbours, self._disk = neighbours, disk
        stored = _WIPE.load(disk)
        self._wiped_s = min(stored, default=(_NEVER,))[0] - NEW_DISK_S
        self._heard_s = min(_HEARD.load(disk), default=(math.inf,))[0]  # the oldest wipe that a neighbour is blind from
        self._first_s: dict[int, float] = {}  # of each link's readings, by address
        self.reminded_until_s = max(self._wiped_s, _NEVER if blank_s is None else blank_s) + NEW_DISK_S  # of its gaps
        if is_new and not stored:
            self._keep(_NEVER, math.inf)
        elif blank_s is not None and stored != [(_NEVER,)]:
            self._keep(blank_s, self._heard_s)

    def take(self, readings: Iterable[Reading]) -> None:
        for reading in readings if self._wiped_s > _NEVER else ():
            if (address := peer_of(reading, self._neighbours.address)) not in self._first_s:
                self._first_s[address] = self._logged_s(address)
            self._first_s[address] = min(self._first_s[address], reading.t_s)

    def hear(self, body: bytes) -> None:
        """Takes a neighbour's word. What a blind stake gives back to a wiped one lacks the same past as its own."""
        if (since_s := blindness_in(body)) < min(self._heard_s, self._wiped_s):
            self._keep(self._wiped_s, since_s)

    def record(self) -> bytes:
        """For the stake's word, if it is blind."""
        return blindness(since_s) if (since_s := self._blind_since_s) < math.inf else b""

    def forgotten_s(self, now_s: float) -> float:
        """If it is blind: a gap may have opened unseen at any time before this. Otherwise minus infinity."""
        if self._blind_since_s < math.inf:
            return self._wiped_s
        if self._wiped_s > _NEVER and self._first_s and now_s >= self._begun_again(self._wiped_s)[1]:
            self._keep(_NEVER, math.inf)
        return _NEVER

    def wiped_s(self, now_s: float) -> float:
        """When it lost its disk, if it is blind or may yet turn out to be. Otherwise minus infinity."""
        self.forgotten_s(now_s)
        return self._wiped_s

    @property
    def _blind_since_s(self) -> float:
        least = max(FEWEST_TORN, CROSSED_SHARE * len(self._first_s))
        wipes_s = (self._heard_s, self._wiped_s) if self._wiped_s > _NEVER else ()
        return min((each for each in wipes_s if self._begun_again(each)[0] >= least), default=math.inf)

    def _begun_again(self, wiped_s: float) -> tuple[int, float]:
        """How many links began again after a wipe, and until when any may."""
        anew_s = [first_s for first_s in self._first_s.values() if first_s >= wiped_s]
        until_s = min(anew_s, default=wiped_s) + NEW_DISK_S
        return sum(first_s < until_s for first_s in anew_s), until_s

    def _keep(self, wiped_s: float, heard_s: float) -> None:
        self._wiped_s, self._heard_s = wiped_s, heard_s
        store(self._disk, _WIPE.holding([(wiped_s + NEW_DISK_S,)]), _HEARD.holding([(heard_s,)]))

    def _logged_s(self, address: int) -> float:
        with contextlib.suppress(DiskError):
            own = (each for each in self._disk.log(address) if not each.is_copy(self._neighbours.address))
            return next((each.reading.t_s for each in own), math.inf)
        return math.inf
