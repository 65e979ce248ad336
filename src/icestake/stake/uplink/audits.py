"""Finds out whether the office still has the readings that a stake counts as collected. Its folder may have been lost.

Once a day the stake says how many it took in its last week. An office that has as many says nothing. One that has fewer
answers, and gets the newest two days again with a count of the week before those, and so on until it lacks none.
"""

import math
import struct
from collections.abc import Sequence
from contextlib import suppress

from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink import parcels
from icestake.stake.uplink.parcels import Audit

COUNTED_S, REPEATED_S = 7 * int(DAY_S), 2 * int(DAY_S)
TRIES = 3  # days on which the oldest count that was answered is made again
_SLOT, _SAVED = "audit", struct.Struct("<IB")


class Audits:
    """Its methods may raise `DiskError`."""

    def __init__(self, own_address: int, disk: Disk, most_bytes: int) -> None:
        self.lacking: set[Reading] = set()  # to be sent again, until each has another receipt
        self._own, self._disk, self._most_bytes = own_address, disk, most_bytes
        self._asked: dict[bytes, Audit] = {}  # by code: the last few, since an answer can take over a day
        self._until_s: int | None = None  # where the next count ends, if the office lacked some of the last
        self._day = -math.inf  # of the last count

    def due(self, now_s: float) -> list[bytes]:
        """The parcels to send now."""
        is_new_day = now_s // DAY_S != self._day
        if self.lacking or (self._until_s is None and not is_new_day):
            return []
        ends_s = [parcels.LAST_S, *self._unfinished()] if self._until_s is None else [self._until_s]
        self._day, self._until_s = now_s // DAY_S, None
        return [parcel for until_s in ends_s for parcel in self._count(until_s)]

    def take_receipt(self, code: bytes) -> bool:
        """Returns whether it answers an audit."""
        if (audit := self._asked.pop(code, None)) is None:
            return False
        self.lacking.update(self._taken(audit.last_s - REPEATED_S + 1, audit.last_s))
        self._until_s = audit.last_s - REPEATED_S
        self._save(min([audit.last_s, *(last_s for last_s, _ in _SAVED.iter_unpack(self._disk.slot(_SLOT)))]), TRIES)
        return True

    def _count(self, until_s: int) -> list[bytes]:
        if not (times_s := [int(each.t_s) for each in self._taken(0, until_s)]):
            return []
        first_s = max(max(times_s) - COUNTED_S, 0)
        audit = Audit(self._own, first_s, max(times_s), sum(t_s >= first_s for t_s in times_s))
        parcel = parcels.pack_audit(audit)
        self._asked = dict([*self._asked.items(), (parcels.code_of(parcel), audit)][-4:])
        return [parcel]

    def _unfinished(self) -> list[int]:
        """The end of the oldest count that was answered. A restart or a lost parcel may have stopped it there."""
        saved = list(_SAVED.iter_unpack(self._disk.slot(_SLOT)))
        for last_s, tries in saved:
            self._save(last_s, tries - 1)
        return [last_s for last_s, _ in saved]

    def _save(self, last_s: int, tries: int) -> None:
        with suppress(DiskError):
            self._disk.commit(Changes(slots=[(_SLOT, _SAVED.pack(last_s, tries) if tries else b"")]))

    def _taken(self, first_s: int, last_s: int) -> Sequence[Reading]:
        """Its own collected readings, as far as a parcel can carry them."""
        logs = (self._disk.log(peer, max(first_s, 0), last_s) for peer in self._disk.peers())
        own = {each.reading for log in logs for each in log if each.collected and each.reading.a == self._own}
        return [each for each in own if not each.key or any(parcels.pack_readings([each], self._most_bytes))]
