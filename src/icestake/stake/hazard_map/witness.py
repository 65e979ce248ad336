"""The open links of a stake's neighbours, which it gives back if both their ends have lost their disks."""

import math
from dataclasses import dataclass

from icestake.stake.hazard_map.vicinity import NO_PLACE, Vicinity
from icestake.stake.integrity.gaps.records import gaps_in, reminder, tag_in
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.slot import Slot

TELLING_ROUNDS = 36  # both ends tell of an open link so often
UNTOLD_TIMES = 3  # it has closed once its end has been heard with a place for so many of those, without a word of it
BARRED_TIMES = 2.5  # and it is barred for so many after each telling
MOST_LINKS = 256
_SLOT = Slot("witnessed", "<IIh")  # the tags of the neighbour that told and of the far end, and the closed range


@dataclass(slots=True)
class _Link:
    closed: int  # its range before it opened, as on the air
    untold: int = 0
    is_owed: bool = False  # one of the two stakes has restarted since the link was last told of
    told_s: float = -math.inf


class Witness:
    def __init__(self, vicinity: Vicinity, disk: Disk, round_s: float) -> None:
        self._vicinity, self._disk, self._barred_s = vicinity, disk, BARRED_TIMES * TELLING_ROUNDS * round_s
        self._links = {(near, far): _Link(closed, is_owed=True) for near, far, closed in _SLOT.load(disk)}

    def hear(self, now_s: float, body: bytes) -> None:
        """Takes a neighbour's word, and the records that follow it."""
        near, before = tag_in(body), set(self._links)
        for far, closed in gaps_in(body).items():
            if not closed:
                self._links.pop((near, far), None)
                self._links.pop((far, near), None)
            elif far != self._vicinity.tag and ((near, far) in before or len(self._links) < MOST_LINKS):
                self._links[near, far] = _Link(closed, told_s=now_s)
        if self._links.keys() != before:
            self._save()

    def hear_recant(self, tag: int) -> bool:
        """True if that stake is now owed a reminder."""
        links = [link for (near, _), link in self._links.items() if near == tag]
        for link in links:
            link.untold, link.is_owed = 0, True
        return bool(links)

    def told_links(self, now_s: float) -> list[tuple[int, int]]:
        return [ends for ends, link in self._links.items() if now_s < link.told_s + self._barred_s]

    def review(self, since_s: float) -> None:
        """Call it once in `TELLING_ROUNDS`, with the time of the last call."""
        for (near, _), link in self._links.items():
            link.untold += self._vicinity.has_heard(near, since_s) and self._vicinity.known[near].doubt != NO_PLACE
        standing = {ends: link for ends, link in self._links.items() if link.untold <= UNTOLD_TIMES}
        if len(standing) < len(self._links):
            self._links = standing
            self._save()

    def reminders(self, most: int) -> bytes:
        """The records for a word. The links that are owed take turns."""
        owed = [ends for ends, link in self._links.items() if link.is_owed][:most]
        for ends in owed:
            self._links[ends] = self._links.pop(ends)
        return b"".join(reminder(*ends, self._links[ends].closed) for ends in owed)

    def _save(self) -> None:
        _SLOT.store(self._disk, ((*ends, link.closed) for ends, link in self._links.items()))
