"""A host with no second machine acknowledges nothing, though its stakes go on ranging. Their disks then stand in."""

from collections.abc import Sequence
from pathlib import Path

import pyarrow as pa

from icestake.errors import UserError
from icestake.record.machines import read_machines
from icestake.record.promises.reading_rules import ACK_ROUNDS
from icestake.record.reader import Record
from icestake.record.run import Run
from icestake.storage.copies import find_copies
from icestake.storage.holdings import read_holdings


def held_readings(run: Run, folders: Sequence[Path]) -> pa.Table | None:
    """None if no host holds acknowledgements back. Refused if they are overdue, and the disks are out of reach."""
    stakes, end_s = run.scenario.stakes, run.scenario.duration_s
    holding = [each for each in folders if read_machines([each], stakes, end_s).totals.get("acks_held_back")]
    for folder in holding:
        copies, record = find_copies(folder, None), Record(folder)
        unheard_s = (record.last_t_s or 0.0) - (record.newest_s("acks") or 0.0)
        if not copies.has_disks and unheard_s > ACK_ROUNDS * run.round_s:
            raise UserError(
                f"the newest readings of {folder} are only in {copies.missing[0]}, which is not here, and may show a "
                "crevasse. Ask on that machine, or start a second host so that they reach the record"
            )
    return read_holdings(folders, run.record.names).table if holding else None
