"""What a client is told of a submission once the run is over. An earlier try that timed out may have got through."""

from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import LaterError, UserError
from icestake.record.reader import Record
from icestake.storage.holdings import not_in, read_holdings
from icestake.world.run_folder import read_run


def answer_from_record(run: Path, stake: str, peer: str, range_m: float, key: str, ended: str) -> None:
    """Returns if the reading is confirmed. One of several hosts' folders cannot show how many machines have it."""
    wanted = pa.table({"reading": [key], "a": [stake], "b": [peer], "range_m": [float(range_m)]})

    def has_it(rows: pa.Table) -> bool:
        return not len(not_in(wanted, rows.filter(pc.equal(rows["reading"], key))))

    if (about := read_run(run)).get("engine") != "processes":
        raise UserError(ended)
    is_recorded, is_lone = any(map(has_it, Record(run).batches("acks"))), about.get("hosts", 1) == 1
    if is_recorded and is_lone:
        return
    if is_recorded or has_it(read_holdings([run], [stake, peer], []).table):
        raise LaterError(
            f"{ended}. An earlier try has stored {key!r}, but cannot be confirmed; see `icestake readings`"
        )
    advice = "" if is_lone else ". If an earlier try timed out, only `icestake readings` can say whether it was stored"
    raise UserError(ended + advice)
