"""What a client is told of a submission once the run is over. An earlier try that timed out may have got through."""

from itertools import chain
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import LaterError, UserError, noted_in
from icestake.files import FINISHED_FILE
from icestake.record.machines import reports_in
from icestake.record.reader import Record
from icestake.storage.holdings import not_in, read_holdings
from icestake.world.run_folder import load_run_scenario, read_run

_ROUNDING_S = 1e-3


def answer_from_record(run: Path, stake: str, peer: str, range_m: float, key: str, ended: str) -> None:
    """Returns if the reading is confirmed. One of several hosts' folders cannot show how many machines have it."""
    wanted = pa.table({"reading": [key], "a": [stake], "b": [peer], "range_m": [float(range_m)]})

    def named(rows: pa.Table) -> pa.Table:
        return rows.filter(pc.equal(rows["reading"], key))

    def has_it(rows: pa.Table) -> bool:
        return not len(not_in(wanted, named(rows)))

    if (about := read_run(run)).get("engine") != "processes":
        raise UserError(ended)
    is_recorded, is_lone = any(map(has_it, Record(run).batches("acks"))), about.get("hosts", 1) == 1
    if is_recorded and is_lone:
        return
    holdings = read_holdings([run], [stake, peer], [])
    if is_recorded or has_it(holdings.table):
        raise LaterError(
            f"{ended}. An earlier try has stored {key!r}, but cannot be confirmed; see `icestake readings`"
        )
    is_taken = any(len(named(rows)) for rows in chain([holdings.table], Record(run).batches("acks")))
    ends, scenario = {stake, peer}, load_run_scenario(run)
    has_both_disks = ends <= set(holdings.stakes) - set(holdings.from_backup)
    if not (is_taken or (run / FINISHED_FILE).exists()) and ends <= set(scenario.stakes.ids):
        raise LaterError(f"the run in {run} was stopped before its end. Go on with `run --resume`, and submit again")
    is_shown = has_both_disks and _had_whole_disks_to_the_end(run, scenario.rounds * scenario.round_s - _ROUNDING_S)
    if is_lone or is_taken or is_shown or not ends <= set(scenario.stakes.ids):
        raise UserError(ended)
    raise LaterError(
        f"{ended}. It takes no more readings, but an earlier try may have stored {key!r} on other hosts; "
        "see `icestake readings`"
    )


def _had_whole_disks_to_the_end(run: Path, end_s: float) -> bool:
    """A life that begins after the end waits for no readings, and may be on a backup. So it shows nothing."""
    with noted_in([]):
        reports = reports_in(run)
        ran_to_end = any((each.get("first_s") or 0.0) < end_s <= (each.get("last_s") or 0.0) for each in reports)
        return ran_to_end and not any(each.get("lacks_readings") for each in reports)
    return False
