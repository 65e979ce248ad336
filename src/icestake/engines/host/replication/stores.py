"""The stakes' disks and the record's `acks/`, as stores of acknowledged readings."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import compress
from pathlib import Path

from icestake.engines.host.replication.reconcile import Fingerprints, fingerprint
from icestake.engines.host.replication.restore_queue import clear_owed, owe
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.record.reader import Record
from icestake.stake.ledger.disk import DERIVED_ID
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack, encode
from icestake.storage.salvage import entries_in

_ROWS_AT_ONCE = 2000
_FIRST_READINGS = 20_000  # are read before any stake starts, in about 0.1 s; a season's would hold up the start
_MOST_UNQUEUED = 4000  # entries in memory
_QUEUE_EVERY_S = 0.25  # a log comes back some twenty readings at a time, and each stake's queue is a file

_address = lru_cache(1 << 12)(address)


class StakeDisks:
    def __init__(self, share: Share, folder: Path, send: Callable[..., None]) -> None:
        """No stake may be running yet. `send` takes an emulator's number and a message."""
        self.is_read = False  # until then, a stake may be given what it holds
        self._share, self._folder, self._send = share, folder, send
        self._rows = dict(zip(share.scenario.addresses[share.rows].tolist(), share.rows.tolist(), strict=True))
        self._held = Fingerprints()  # or on its way
        self._unread = self._confirmed()
        self._unqueued: dict[int, list[bytes]] = defaultdict(list)  # by row
        self._queued_s = -math.inf
        self._read(_FIRST_READINGS)
        clear_owed(folder)

    @property
    def has_queued_all(self) -> bool:
        return not self._unqueued

    def work(self, expects_more: bool) -> None:
        self._read(_ROWS_AT_ONCE)
        if self._unqueued and time.monotonic() >= self._queued_s + _QUEUE_EVERY_S * expects_more:
            with suppress(OSError):
                self._queue()

    def scan(self) -> Iterator[list[Ack]]:
        return ([Ack(each.last_s, each.b, each) for each in readings] for _, readings in self._confirmed())

    def with_an_end_here(self, acks: Sequence[Ack]) -> list[Ack]:
        return [ack for ack in acks if ack.reading.a in self._rows or ack.reading.b in self._rows]

    def add(self, acks: Sequence[Ack]) -> None:
        """Takes each reading for those of its ends that lack it. Raises `OSError` if there is no room."""
        if sum(map(len, self._unqueued.values())) >= _MOST_UNQUEUED:
            self._queue()
        ends = {
            fingerprint(ack.reading) ^ end: (end, ack) for ack in acks for end in ack.reading[:2] if end in self._rows
        }
        lacking = list(compress(ends, self._held.lacks(list(ends))))
        for end, ack in map(ends.__getitem__, lacking):
            self._unqueued[self._rows[end]].append(encode(ack))
        self._held.add(lacking)

    def _queue(self) -> None:
        """Passes on what was added. Raises `OSError` if there is no room, and keeps the rest."""
        self._queued_s, rows = time.monotonic(), defaultdict(list)
        try:
            for row in list(self._unqueued):
                owe(self._folder, row, b"".join(self._unqueued[row]))
                del self._unqueued[row]
                rows[self._share.owners[row]].append(row)
        finally:
            for emulator, due in rows.items():
                self._send(emulator, "restore", due)

    def close(self) -> None:
        clear_owed(self._folder)

    def _read(self, count: int) -> None:
        """Whole disks, until they have had so many readings."""
        for owner, readings in self._unread:
            self._held.add(fingerprint(each) ^ owner for each in readings)
            if (count := count - len(readings)) <= 0:
                return
        self.is_read = True

    def _confirmed(self) -> Iterator[tuple[int, list[Reading]]]:
        """A submission that is not confirmed may yet be refused."""
        for owner, entries in entries_in(self._folder):
            yield owner, [each.reading for each in entries if not (each.unconfirmed or each.is_copy(owner))]


def scan_record(run: Path) -> Iterator[list[Ack]]:
    """As far as it can be read."""
    with suppress(UserError, OSError):
        for rows in Record(run).batches("acks"):
            for batch in rows.to_batches(_ROWS_AT_ONCE):
                yield [_ack(*row) for row in zip(*(column.to_pylist() for column in batch.columns), strict=True)]


def _ack(
    t_s: float, stake: str, name: str, a: str, b: str, range_m: float, count: int, first_s: float, last_s: float
) -> Ack:
    """A record of 0.6.0 has no first and last times."""
    ends = _address(a), _address(b)
    if not (measured := DERIVED_ID.fullmatch(name)):
        reading = Reading(*ends, float(round(t_s)) if math.isnan(last_s) else last_s, range_m, name)
    else:
        read_s = float(measured[2])
        span = (0.0, 0.0) if math.isnan(last_s) else (read_s - first_s, last_s - read_s)
        reading = Reading(*ends, read_s, range_m, "", count, *span)
    return Ack(t_s, _address(stake), reading)
