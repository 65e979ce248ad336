"""Submissions that a stake was still offering when its disk was copied. The other end may refuse them."""

from collections import defaultdict
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from icestake.stake.ports import address
from icestake.storage.copies import Copies
from icestake.storage.holdings import not_in, read_dump
from icestake.storage.reading_ids import is_measured
from icestake.storage.salvage import named_owner
from icestake.storage.sqlite import sound_entries


def open_offers(on_disks: pa.Table, confirmed: Sequence[pa.Table], found: Sequence[Copies]) -> pa.Table:
    """The rows of submissions that no other stake or table has, and that each file which has them marks unconfirmed."""
    submitted = on_disks.filter(pc.invert(is_measured(on_disks["reading"])))
    is_askers = pc.field("stake") == pc.field("a")
    lone = submitted.filter(is_askers)
    for others in (submitted.filter(~is_askers), *confirmed):
        lone = not_in(lone, others)
    askers = list(map(address, lone["stake"].to_pylist()))
    wanted, marks = set(askers), defaultdict(set)
    for path in (path for each in found for path in (*each.files, *each.set_aside)):
        if (owner := named_owner(path)) is not None and owner in wanted:
            for entry in sound_entries(path, owner):
                marks[owner, entry.reading.key].add(entry.unconfirmed or entry.is_copy(owner))
    for path in (path for each in found for path in each.dumps if wanted):
        for is_open, readings in zip((False, True), read_dump(path, []), strict=True):
            for reading in readings:
                marks[reading.a, reading.key].add(is_open)
    names = zip(askers, lone["reading"].to_pylist(), strict=True)
    return lone.filter(pa.array([marks[name] == {True} for name in names], pa.bool_()))
