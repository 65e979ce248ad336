"""The acknowledgements that may have died with a life: each is synced with its reading, and reported afterwards."""

import math
from collections.abc import Iterable

from icestake.stake.ledger.cursor import hash_of
from icestake.stake.ledger.disk import Disk
from icestake.stake.ports import Reading

ACK_ROUNDS = 30  # after so many in one life, an acknowledgement has reached the record
_SLOT, _NAME_BYTES, _MOST = "unreported", 6, 256


class Unreported:
    def __init__(self, disk: Disk, round_s: float) -> None:
        state, self._span_s = disk.slot(_SLOT), ACK_ROUNDS * round_s
        # By name, oldest first: when it was reported. Never, for all that this life knows, if it is inherited.
        self._at_s = {state[at : at + _NAME_BYTES]: math.inf for at in range(0, len(state), _NAME_BYTES)}

    def __contains__(self, reading: Reading) -> bool:
        return self._at_s.get(_name(reading)) == math.inf

    def slot(self, acks: Iterable[Reading], now_s: float) -> tuple[str, bytes]:
        """For the commit that makes these. They count as unreported until they are `reported`."""
        names = [name for name, at_s in self._at_s.items() if at_s > now_s - self._span_s]
        self._at_s = {name: self._at_s[name] for name in names[-_MOST:]} | dict.fromkeys(map(_name, acks), math.inf)
        return _SLOT, b"".join(self._at_s)

    def reported(self, acks: Iterable[Reading], now_s: float) -> None:
        self._at_s.update(dict.fromkeys(map(_name, acks), now_s))


def _name(reading: Reading) -> bytes:
    return hash_of(reading, _NAME_BYTES).to_bytes(_NAME_BYTES)
