"""A declared fault excuses things, so the record must show that it happened."""

import numpy as np

from benchmarks.audit.durable import Disks, Reading
from benchmarks.audit.findings import Findings
from benchmarks.audit.record import Record
from benchmarks.audit.truth import DOWN, Fault

LATE_ROUNDS = 10  # how far a host's own time may be behind when a partition heals


def check_declared(record: Record, acks: dict[Reading, float], disks: Disks, found: Findings) -> None:
    """Whoever deals a fault knows its edges to within a round."""
    truth, t_s = record.truth, record.t_s
    for fault in (fault for fault in truth.faults if fault.is_real):
        if fault.kind in DOWN:
            during = (fault.start_s + truth.round_s < t_s) & (t_s < fault.end_s - truth.round_s)
            found.add_where(f"declared.{fault.kind}", during & fault.stakes[record.stake], record.name)
        elif fault.kind == "partition":
            _check_cut(record, fault, acks, disks, found)


def _check_cut(record: Record, fault: Fault, acks: dict[Reading, float], disks: Disks, found: Findings) -> None:
    """No reading is both taken and acknowledged across it."""
    truth = record.truth
    from_s, to_s = fault.start_s + truth.round_s, fault.end_s - LATE_ROUNDS * truth.round_s
    for reading, t_s in acks.items():
        is_within = from_s < t_s < to_s and min(disks.get(reading, {}).values(), default=-np.inf) > from_s
        if is_within and fault.stakes[[truth.index[end] for end in reading.ends]].sum() == 1:
            found.add("declared.partition", f"{reading} crossed it at {t_s:.0f} s")
