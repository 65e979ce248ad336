"""Finds out whether the office still has the readings that a stake counts as collected. Its folder may have been lost.

Once a day the stake says how many it took in its last week. An office that has as many says nothing. One that has fewer
answers, and gets the newest two days again with a count of the week before those, and so on until it lacks none.
"""

import math
from collections.abc import Sequence

from icestake.stake.ledger.disk import Disk
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink import parcels
from icestake.stake.uplink.parcels import Audit

COUNTED_S, REPEATED_S = 7 * int(DAY_S), 2 * int(DAY_S)


class Audits:
    """Its methods may raise `DiskError`."""

    def __init__(self, own_address: int, disk: Disk, most_bytes: int) -> None:
        self.lacking: set[Reading] = set()  # to be sent again, until each has another receipt
        self._own, self._disk, self._most_bytes = own_address, disk, most_bytes
        self._asked: dict[bytes, Audit] = {}  # by code: the last two, since an answer can take over a day
        self._until_s: int | None = None  # where the next count ends, if the office lacked some of the last
        self._day = -math.inf  # of the last count

    def due(self, now_s: float) -> list[bytes]:
        """The parcel to send now, if any."""
        if self.lacking or (self._until_s is None and now_s // DAY_S == self._day):
            return []
        until_s = parcels.LAST_S if self._until_s is None else self._until_s
        self._day, self._until_s = now_s // DAY_S, None
        if not (times_s := [int(each.t_s) for each in self._taken(0, until_s)]):
            return []
        first_s = max(max(times_s) - COUNTED_S, 0)
        audit = Audit(self._own, first_s, max(times_s), sum(t_s >= first_s for t_s in times_s))
        parcel = parcels.pack_audit(audit)
        self._asked = dict([*self._asked.items(), (parcels.code_of(parcel), audit)][-2:])
        return [parcel]

    def take_receipt(self, code: bytes) -> bool:
        """Returns whether it answers an audit."""
        if (audit := self._asked.pop(code, None)) is None:
            return False
        self.lacking.update(self._taken(audit.last_s - REPEATED_S + 1, audit.last_s))
        self._until_s = audit.last_s - REPEATED_S
        return True

    def _taken(self, first_s: int, last_s: int) -> Sequence[Reading]:
        """Its own collected readings, as far as a parcel can carry them."""
        logs = (self._disk.log(peer, max(first_s, 0), last_s) for peer in self._disk.peers())
        own = {each.reading for log in logs for each in log if each.collected and each.reading.a == self._own}
        return [each for each in own if not each.key or any(parcels.pack_readings([each], self._most_bytes))]
