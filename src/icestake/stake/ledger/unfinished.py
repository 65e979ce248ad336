"""The refills that a stake has yet to finish, kept on its disk so that a restart does not begin them again.

They only save time: whatever is missing from them, the comparison of logs after the restart finds.
"""

import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress

from icestake.stake.ledger.capacity import REFILL_ROUNDS
from icestake.stake.ledger.cursor import NAME_BYTES, name_of, names_in
from icestake.stake.ledger.disk import Changes, Disk, DiskError
from icestake.stake.ledger.pending import Link

STALE_ROUNDS = 2 * REFILL_ROUNDS  # an older one is from a backup or a long downtime, and likely done
_SLOT = "refilling"
_HEAD = struct.Struct("<QdI")  # the peer, when it lost its readings, and the number of names that follow


class Unfinished:
    def __init__(self, disk: Disk, round_s: float) -> None:
        self._disk, self._round_s = disk, round_s
        self._found = disk.slot(_SLOT)
        self._saved: dict[int, float] | None = None if self._found else {}  # by peer, the size of what it is owed

    def found(self, now_s: float) -> Iterator[tuple[int, float, set[bytes]]]:
        """An earlier life's: each peer, how long it has waited, and the names of what it lacked."""
        state, self._found = self._found, b""
        while len(state) >= _HEAD.size:
            peer, since_s, count = _HEAD.unpack_from(state)
            end = _HEAD.size + count * NAME_BYTES
            if 0 <= now_s - since_s < STALE_ROUNDS * self._round_s:
                yield peer, now_s - since_s, set(names_in(state[_HEAD.size : end]))
            state = state[end:]

    def save(self, links: Iterable[Link]) -> None:
        """Commits them if they have changed. A failure is left for the next commit of readings to report."""
        owed = [link for link in links if link.repairs.size and any(link.refill)]
        if (sizes := {link.peer: link.repairs.size for link in owed}) != self._saved:
            self._saved, state = sizes, b""
            for link in owed:
                names = list(map(name_of, link.refill))
                state += _HEAD.pack(link.peer, link.doubted_s - link.unknown_s, len(names)) + b"".join(names)
            with suppress(DiskError):
                self._disk.commit(Changes(slots=[(_SLOT, state)]))
