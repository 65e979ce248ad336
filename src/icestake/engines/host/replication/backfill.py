"""A lone host has no mirror. Its record gives its stakes back what an old or lost `--data` folder lacks."""

import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

from icestake.record.reader import Record
from icestake.stake.ledger.disk import DERIVED_ID
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack

_AT_ONCE = 5000
_AGAIN_S = 2.0


class Backfill:
    def __init__(self, earlier: Record, restore: Callable[[Sequence[Ack]], None]) -> None:
        """`restore` may raise `OSError`, as on a full disk, and is then tried again."""
        self._lots, self._restore = _recorded(earlier), restore
        self._lot, self._due_s = next(self._lots, None), -math.inf
        self.work()

    @property
    def is_done(self) -> bool:
        return self._lot is None

    def work(self) -> None:
        if self._lot is not None and time.monotonic() >= self._due_s:
            self._due_s = time.monotonic() + _AGAIN_S
            with suppress(OSError):
                while self._lot is not None:
                    self._restore(self._lot)
                    self._lot = next(self._lots, None)


def _recorded(earlier: Record) -> Iterator[list[Ack]]:
    for rows in earlier.batches("acks"):
        for batch in rows.to_batches(_AT_ONCE):
            yield [_ack(*row) for row in zip(*(column.to_pylist() for column in batch.columns), strict=True)]


def _ack(
    t_s: float, stake: str, name: str, a: str, b: str, range_m: float, count: int, first_s: float, last_s: float
) -> Ack:
    """A record of 0.6.0 has no first and last times."""
    ends = address(a), address(b)
    if not DERIVED_ID.fullmatch(name):
        reading = Reading(*ends, float(round(t_s)) if math.isnan(last_s) else last_s, range_m, name)
    else:
        read_s = float(name.split("-", 3)[3])
        span = (0.0, 0.0) if math.isnan(last_s) else (read_s - first_s, last_s - read_s)
        reading = Reading(*ends, read_s, range_m, "", count, *span)
    return Ack(t_s, address(stake), reading)
