"""A host with no second machine acknowledges nothing, though its stakes go on ranging. Their disks then stand in."""

import math
from collections.abc import Sequence
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import UserError
from icestake.record.machines import current_folders, read_machines, reports_in
from icestake.record.promises.reading_rules import ACK_ROUNDS
from icestake.record.reader import Record
from icestake.record.run import Run
from icestake.storage.copies import DISKS, Copies, find_copies
from icestake.storage.holdings import read_holdings

_OVERDUE_S, _LEAST_ROUNDS = 1800.0, 2  # long rounds may not hide days of readings


def held_readings(run: Run, folders: Sequence[Path]) -> pa.Table | None:
    """None if no host holds acknowledgements back. Refused if they are overdue, and the disks are out of reach."""
    _refuse_unrefilled(folders)
    stakes, end_s = run.scenario.stakes, run.scenario.duration_s
    holding = [each for each in folders if read_machines([each], stakes, end_s).totals.get("acks_held_back")]
    if not holding:
        return None
    holdings = read_holdings(folders, run.record.names)
    held = pa.concat_tables([holdings.table, holdings.only_logged])
    overdue_s = min(ACK_ROUNDS * run.round_s, max(_OVERDUE_S, _LEAST_ROUNDS * run.round_s))
    for folder in holding:
        copies, record = find_copies(folder, None), Record(folder)
        if _has_disks_in_use(copies):
            continue
        last_s = record.last_t_s or 0.0
        if last_s - max(record.newest_s("acks") or 0.0, _saved_s(held, copies.stakes, last_s)) > overdue_s:
            raise UserError(
                f"the newest readings of {folder} are only on its stakes' disks, and may show a crevasse. Those in "
                f"{[*copies.named, folder / DISKS][0]} are not here. Ask on that machine, or start a second host so "
                "that the readings reach the record"
            )
    return held


def _refuse_unrefilled(folders: Sequence[Path]) -> None:
    for folder in current_folders(folders, math.inf):
        newest = max(reports_in(folder), key=lambda report: report.get("first_s") or 0.0, default=None)
        if newest and newest.get("lacks_readings"):
            raise UserError(
                f"the host of {folder} began on an empty or old disk, and has not got its earlier readings back, which "
                "may show a crevasse. Start or retire the hosts that are down, or leave that folder out"
            )


def _has_disks_in_use(copies: Copies) -> bool:
    """Or their final dumps. What a host saved in its run at an earlier stop may be of any age."""
    if copies.is_finished and copies.dumps:
        return True
    homes = copies.named or [copies.run / DISKS]
    return any(path.parent in homes for path in copies.files)


def _saved_s(held: pa.Table, stakes: list[str], last_s: float) -> float:
    """The newest reading between two of these stakes. One dated past the record's end is by a wrong clock."""
    a, b = (pc.is_in(held[end], pa.array(stakes, pa.string())).to_numpy() for end in "ab")
    taken_s = held["last_s"].to_numpy()
    return float(taken_s[a & b & (taken_s <= last_s)].max(initial=0.0))
