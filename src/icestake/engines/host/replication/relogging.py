"""A part of a host's logs that no machine has any more is made up for from the stakes' disks, a little at a time."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack
from icestake.storage.salvage import entries_in


def unlogged(lots: Iterable[Sequence[Ack]], disks: Path) -> Iterator[list[Reading]]:
    """The confirmed readings that are in none of these lots. Each step is short, and may give none."""
    hashes = array("q")  # since they may be a season's
    for acks in lots:
        hashes.extend(hash(ack.reading) for ack in acks)
        yield []
    logged, given = np.sort(hashes), set[int]()
    for owner, entries in entries_in(disks):
        own = (entry for entry in entries if not entry.is_copy(owner))
        readings = {hash(entry.reading): entry.reading for entry in own if not entry.unconfirmed}
        found = np.fromiter(readings, np.int64)
        lacking = set(found[np.searchsorted(logged, found) == np.searchsorted(logged, found, "right")].tolist()) - given
        given |= lacking
        yield [reading for number, reading in readings.items() if number in lacking]
