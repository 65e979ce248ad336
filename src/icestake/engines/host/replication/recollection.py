"""Stakes no longer protect what was collected, so a run that has lost parts of collected/ takes them from the disks.

A list of the parts lies with the disks, by which a lost or restored run is known without reading them.
"""

import logging
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from icestake.engines.host.disk_full import with_room
from icestake.engines.host.replication.spent import upgraded_s
from icestake.engines.host.share import Share
from icestake.files import listed, readable_bytes, write_whole
from icestake.stake.ledger.disk import each_once
from icestake.stake.ports import Reading
from icestake.storage.collected import FOLDER, PART_ROWS, read_collected, save_collected
from icestake.storage.copies import DISKS
from icestake.storage.holdings import held_table, not_in
from icestake.storage.reading_ids import bare_before
from icestake.storage.salvage import entries_in

log = logging.getLogger(__name__)

_LIST = "collected.txt"


def note_part(run: Path, disks: Path, part: Path) -> None:
    """Before the stakes are told. If their disk is full, they cannot be."""
    for path in _lists(run, disks):
        with suppress(OSError), path.open("a", encoding="utf-8") as file:
            file.write(f"{part.name}\n")
            file.flush()
            os.fdatasync(file.fileno())


def collect_lost_parts(share: Share, disks: Path) -> None:
    """No stake may be running. Disks from an earlier release have no list, so a run with no record is enough."""
    noted, parts = {path: _noted(path) for path in _lists(share.out, disks)}, _parts(share.out)
    if any(names - parts for names in noted.values()) or not (parts or listed(share.out / "estimates", "*.parquet")):
        _collect(share, disks)
    parts = _parts(share.out)
    for path in (path for path, names in noted.items() if names != parts):
        with suppress(OSError):
            write_whole(path, "".join(f"{name}\n" for name in sorted(parts)).encode())


def _lists(run: Path, disks: Path) -> set[Path]:
    """The one in the run goes with the disks that are saved there."""
    return {disks / _LIST, run / DISKS / _LIST}


def _noted(path: Path) -> set[str]:
    with suppress(FileNotFoundError):
        return set(readable_bytes(path).decode(errors="replace").split())
    return set()


def _parts(run: Path) -> set[str]:
    return {path.name for path in listed(run / FOLDER, "*.parquet")}


def _collect(share: Share, disks: Path) -> None:
    kept = read_collected([share.out], [])
    now_s = min(max(share.now_s(), 0.0), share.scenario.duration_s)
    taken: list[tuple[str, list[Reading]]] = []

    def save() -> None:
        held = bare_before(held_table(taken, share.ids), upgraded_s((share.out / DISKS, disks)))
        if len(rows := not_in(held, kept)):
            with_room(partial(save_collected, share.out, f"host{share.index}", now_s, rows))
            log.warning("%s lacked %d rows that had been collected; they are there again", FOLDER, len(rows))
        taken.clear()

    for owner, entries in entries_in(disks):
        if owner in share.ids and (readings := each_once((each for each in entries if each.collected), owner)):
            taken.append((share.ids[owner], readings))
            if sum(len(readings) for _, readings in taken) >= PART_ROWS:
                save()
    if taken:
        save()
