"""Makes estimates of renewals. Each is read by its stake's newest report, and keeps that one's velocity and growth."""

import numpy as np
import pyarrow as pa

from icestake.office.earlier.accounts import Accounts
from icestake.office.earlier.renewals import FRESH_S, TICK_S, name_of, resolve
from icestake.office.sweeps import AGES_S
from icestake.record.tables import ELLIPSE
from icestake.stake.ports import address


def renewed_estimates(renewals: pa.Table, reports: pa.Table, accounts: Accounts | None = None) -> pa.Table:
    """In the schema of `reports`. A renewal that fits no stake's report and news, or those of two, gives none."""
    reports = reports.sort_by([("stake", "ascending"), ("t_s", "ascending")])
    of_renewal, of_report, addresses = _candidates(renewals, reports)
    renewals, reports = renewals.take(of_renewal), reports.take(of_report)
    t_s = renewals["t_s"].to_numpy()
    told_s, age_s, x, y, vx, vy = (reports[name].to_numpy() for name in ("t_s", "age_s", "x", "y", "vx", "vy"))
    read = resolve(t_s, renewals["entry"].to_numpy(), addresses, x + 1j * y + (vx + 1j * vy) * (t_s - told_s))
    x, y = read.place.real, read.place.imag
    circles = pa.StructArray.from_arrays([x, y, read.radius_m, read.radius_m, 0 * x], fields=list(ELLIPSE))
    columns = {name: reports[name] for name in reports.column_names} | {
        "t_s": t_s,
        "epoch": t_s.astype(np.int64),
        "age_s": np.where(read.is_fresh, FRESH_S, np.maximum(age_s + t_s - told_s, FRESH_S)),
        "x": x,
        "y": y,
        "slack_m": read.slack_m,
        "region": pa.ListArray.from_arrays(np.arange(len(t_s) + 1, dtype=np.int32), circles),
        "complete": np.ones(len(t_s), bool),
        "serial": read.serial,
        "gateway": renewals["gateway"],
        "received_s": renewals["received_s"],
    }
    is_sealed = accounts.answer_for(reports["stake"], t_s, read.serial) if accounts else read.serial == 0
    fits = np.bincount(of_renewal, is_sealed)[of_renewal]
    return pa.table(columns).cast(reports.schema).filter(is_sealed & (fits == 1))


def _candidates(renewals: pa.Table, reports: pa.Table) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each renewal and each stake of its name: its row, that of the stake's newest report, and its address."""
    ids = reports["stake"].combine_chunks().dictionary_encode()
    owner = ids.indices.to_numpy()
    addresses = np.array([address(each) for each in ids.dictionary.to_pylist()], np.int64)
    named = pa.table({"name": name_of(renewals["entry"].to_numpy()), "row": np.arange(len(renewals))})
    stakes = pa.table({"name": name_of(addresses), "stake": np.arange(len(addresses))})
    pairs = named.join(stakes, "name", join_type="inner", use_threads=False).sort_by("row")
    row, stake = pairs["row"].to_numpy(), pairs["stake"].to_numpy()
    before_s = renewals["t_s"].to_numpy()[row] + TICK_S
    newest = np.searchsorted(owner * AGES_S + reports["t_s"].to_numpy(), stake * AGES_S + before_s) - 1
    has_one = (newest >= 0) & (owner[newest] == stake)
    return row[has_one], newest[has_one], addresses[stake[has_one]]
