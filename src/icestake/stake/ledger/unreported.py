"""The acknowledgements that may have died with a life: each is synced with its reading, and reported afterwards."""

import math
from collections.abc import Iterable

from icestake.stake.ledger.cursor import name_of, names_in
from icestake.stake.ledger.disk import Disk
from icestake.stake.ports import Reading

ACK_ROUNDS = 30  # after so many in one life, an acknowledgement has reached the record
_SLOT, _MOST = "unreported", 256


class Unreported:
    def __init__(self, disk: Disk, round_s: float) -> None:
        self._span_s = ACK_ROUNDS * round_s
        # By name, oldest first: when it was reported. Never, for all that this life knows, if it is inherited.
        self._at_s = dict.fromkeys(names_in(disk.slot(_SLOT)), math.inf)

    def __contains__(self, reading: Reading) -> bool:
        return self._at_s.get(name_of(reading)) == math.inf

    def slot(self, acks: Iterable[Reading], now_s: float) -> tuple[str, bytes]:
        """For the commit that makes these. They count as unreported until they are `reported`."""
        names = [name for name, at_s in self._at_s.items() if at_s > now_s - self._span_s]
        self._at_s = {name: self._at_s[name] for name in names[-_MOST:]} | dict.fromkeys(map(name_of, acks), math.inf)
        return _SLOT, b"".join(self._at_s)

    def reported(self, acks: Iterable[Reading], now_s: float) -> None:
        self._at_s.update(dict.fromkeys(map(name_of, acks), now_s))
