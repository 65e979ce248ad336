"""What share of a run's readings reached its office, and how soon: `python -m benchmarks.delivered RUN`."""

import sys
from pathlib import Path

import numpy as np
import pyarrow as pa

from icestake.office.intake import TABLES
from icestake.office.tables import read_parts
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S


def delivered(run: Path, age_s: float = 2 * DAY_S) -> dict[str, float]:
    """Of the readings that were acknowledged `age_s` before the end, or in the first half of a short run.

    A reading counts only if the office has it with the acknowledged value. A large survey's records go daily.
    """
    record = Record(run)
    end_s, acks = record.last_t_s or 0.0, record.table("acks").to_pylist()
    due = {(row["reading"], row["range_m"]): row["t_s"] for row in acks if row["t_s"] <= max(end_s - age_s, end_s / 2)}
    rows = pa.concat_tables([TABLES["acks"].empty_table(), *read_parts(run / "office", "acks")]).to_pylist()
    received_s = {(row["reading"], row["range_m"]): row["received_s"] for row in rows}
    hours = np.array([received_s.get(reading, np.inf) - t_s for reading, t_s in due.items()] or [np.inf]) / 3600
    median, late = np.quantile(hours, (0.5, 0.95), method="higher").tolist()
    return {"readings due": len(due), "in": float(np.isfinite(hours).mean()), "median h": median, "95% in h": late}


if __name__ == "__main__":
    print(", ".join(f"{name} {value:.4g}" for name, value in delivered(Path(sys.argv[1])).items()))
