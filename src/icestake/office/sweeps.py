"""Reads the bits that sweeps have brought, and makes estimates of them. Each is read by its stake's newest standing."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.record.tables import ELLIPSE
from icestake.stake.sweep import runs
from icestake.stake.uplink.periods import KEPT_S, ROW_S

AGES_S = 2.0**33  # more than any parcel's time, so that a stake and a time make one sortable number


class Bits(NamedTuple):
    """An entry for each stake in each row of `sweeps`."""

    row: np.ndarray
    number: np.ndarray
    t_s: np.ndarray
    since_s: np.ndarray
    is_sweep: np.ndarray
    is_alarmed: np.ndarray

    @classmethod
    def of(cls, sweeps: pa.Table) -> "Bits":
        sets = [_members(runs.unpack(each)) for each in sweeps["numbers"].to_pylist()]
        row = np.repeat(np.arange(len(sets)), [len(each) for each in sets]).astype(np.int64)
        return cls(row, np.concatenate([row[:0], *sets]), *(sweeps[name].to_numpy()[row] for name in cls._fields[2:]))


def swept_estimates(sweeps: pa.Table, estimates: pa.Table) -> pa.Table:
    """In the schema of `estimates`. Of the bits that vouch for a whole standing, the last in each half hour."""
    standings = estimates.filter(pc.field("number").is_valid()).sort_by([("number", "ascending"), ("t_s", "ascending")])
    if not len(standings):
        return standings
    bits, (numbers, told_s) = Bits.of(sweeps), (standings[name].to_numpy() for name in ("number", "t_s"))
    newest = np.searchsorted(numbers * AGES_S + told_s, bits.number * AGES_S + bits.t_s, side="right") - 1
    is_good = (
        bits.is_sweep & (newest >= 0) & (numbers[newest] == bits.number) & standings["complete"].to_numpy()[newest]
    )
    good = np.flatnonzero(is_good & (told_s[newest] >= np.maximum(bits.since_s, bits.t_s - KEPT_S)))
    good = good[np.argsort(-bits.t_s[good], kind="stable")]
    good = good[np.unique(bits.number[good] * AGES_S + bits.t_s[good] // ROW_S, return_index=True)[1]]
    good = good[bits.t_s[good] > told_s[newest[good]]]
    return _carried(standings.take(newest[good]), sweeps.take(bits.row[good])).sort_by("t_s")


def _carried(standings: pa.Table, sweeps: pa.Table) -> pa.Table:
    t_s = sweeps["t_s"].to_numpy()
    told_s, x, y, vx, vy = (standings[name].to_numpy() for name in ("t_s", "x", "y", "vx", "vy"))
    x, y = x + vx * (t_s - told_s), y + vy * (t_s - told_s)
    radius_m = pc.struct_field(pc.list_flatten(standings["region"]), "a").to_numpy()
    circles = pa.StructArray.from_arrays([x, y, radius_m, radius_m, 0 * x], fields=list(ELLIPSE))
    columns = {name: standings[name] for name in standings.column_names}
    columns |= {"t_s": t_s, "epoch": t_s.astype(np.int64), "x": x, "y": y}
    columns |= {"region": pa.ListArray.from_arrays(np.arange(len(t_s) + 1, dtype=np.int32), circles)}
    columns |= {name: pa.nulls(len(t_s), pa.int64()) for name in ("number", "items")}
    columns |= {name: sweeps[name] for name in ("gateway", "received_s")}
    return pa.table(columns).cast(standings.schema)


def _members(bits: int) -> np.ndarray:
    packed = np.frombuffer(bits.to_bytes((bits.bit_length() + 7) // 8, "little"), np.uint8)
    return np.flatnonzero(np.unpackbits(packed, bitorder="little"))
