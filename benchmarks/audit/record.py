"""The run record, read as plain Parquet, and whether its form is the contract's."""

import tomllib
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.audit.findings import Findings
from benchmarks.audit.truth import BATTERY_WH, DOWN, Truth

NUMBERS = ("t_s", "epoch", "age_s", "x", "y", "vx", "vy", "growth_m_per_s", "slack_m")
ELLIPSE = ("x", "y", "a", "b", "theta")
COLUMNS = {
    "estimates": ("stake", *NUMBERS, "region", "next_s"),
    "traffic": ("t_s", "stake", "bytes"),
    "acks": ("t_s", "stake", "reading", "a", "b", "range_m"),
    "used": ("t_s", "reading"),
    "faults": ("fault", "stake"),
    "handhelds": ("t_s", "handheld", "x", "y", "clear"),
    "energy": ("t_s", "stake", "wh"),
}


class Record:
    """Estimates are sorted by stake and then time. `lost_until_s` is when each stake's surviving record begins."""

    def __init__(self, runs: Sequence[Path], truth: Truth) -> None:
        self.runs, self.truth = runs, truth
        table = self.table("estimates")
        stake = self.places(table["stake"])
        order = np.lexsort((table["t_s"].to_numpy(), stake))
        self.stake = stake[order]
        self.columns = {name: table[name].to_numpy()[order] for name in NUMBERS}
        self.t_s, self.next_s = self.columns["t_s"], table["next_s"].to_numpy()[order]
        lobes = pc.list_value_length(table["region"]).to_numpy()
        self.lobes, self.first = lobes[order], (np.cumsum(lobes) - lobes)[order]
        flat = pc.list_flatten(table["region"])
        self.ellipses = np.column_stack([pc.struct_field(flat, name).to_numpy() for name in ELLIPSE])
        self.starts = np.searchsorted(self.stake, np.arange(len(truth.ids) + 1))
        self.lost_until_s = np.zeros(len(truth.ids))

    def table(self, name: str) -> pa.Table:
        files = [file for run in self.runs for file in sorted((run / name).glob("*.parquet"))]
        if name == "faults":  # a replacement and the folder that it replaced hold the same file
            files = list({file.name: file for file in files}.values())
        parts = [pq.read_table(file, columns=list(COLUMNS[name])) for file in files]
        return pa.concat_tables(parts) if parts else pa.table({column: [] for column in COLUMNS[name]})

    def places(self, ids: pa.ChunkedArray) -> np.ndarray:
        places = pc.index_in(ids.cast(pa.string()), pa.array(self.truth.ids))
        if places.null_count:
            raise ValueError("the record names a stake that is not in the scenario")
        return places.to_numpy().astype(np.int64)

    def regions(self, rows: np.ndarray, t_s: np.ndarray | float) -> np.ndarray:
        """(rows, lobes, 5), carried forward to `t_s`. A short list repeats its last ellipse."""
        lobes, dt = self.lobes[rows, None], t_s - self.t_s[rows]
        regions = self.ellipses[self.first[rows, None] + np.minimum(np.arange(lobes.max(initial=1)), lobes - 1)]
        for place, rate in enumerate(("vx", "vy")):
            regions[:, :, place] += (self.columns[rate][rows] * dt)[:, None]
        regions[:, :, 2:4] += self.grown_m(rows, dt)[:, None, None]
        return regions

    def grown_m(self, rows: np.ndarray, dt: np.ndarray) -> np.ndarray:
        growth = self.columns["growth_m_per_s"][rows]
        least = np.minimum(growth, self.truth.bound_m_per_s / 10)
        return np.maximum(growth * dt - self.columns["slack_m"][rows], least * dt)

    def name(self, row: int) -> str:
        return f"stake {self.truth.ids[self.stake[row]][:40]!r} at {self.t_s[row]:.1f} s"


def inside(regions: np.ndarray, x: np.ndarray, y: np.ndarray, slack_m: float = 0.0) -> np.ndarray:
    """Whether each of the (rows, points) lies in its row's region."""
    cx, cy, a, b, theta = np.moveaxis(regions, 2, 0)[..., None]
    dx, dy, cos, sin = x[:, None] - cx, y[:, None] - cy, np.cos(theta), np.sin(theta)
    return (np.hypot((dx * cos + dy * sin) / (a + slack_m), (dy * cos - dx * sin) / (b + slack_m)) <= 1).any(axis=1)


def read_faults(record: Record, declared: Path | None, found: Findings) -> None:
    """Gives the truth its faults. Only a seeded `share` is taken on the record's word."""
    truth, table = record.truth, record.table("faults")
    for fault in tomllib.loads(declared.read_text(encoding="utf-8")).get("fault", []) if declared else []:
        truth.add_fault(fault, stakes := truth.matching(fault["select"]), is_real=True)
        first_s = record.t_s[record.starts[:-1][stakes]]
        if fault.get("disk") == "empty" and first_s.min() > fault["start_s"]:
            record.lost_until_s[stakes] = first_s.min()
    numbers, listed = table["fault"].to_numpy(), record.places(table["stake"])
    for number, fault in enumerate(truth.settings.get("fault", [])):
        times = np.bincount(listed[numbers == number], minlength=len(truth.ids))
        pool, share = truth.matching(fault["select"]), fault["select"].get("share", 1)
        if (times > pool).any() or abs(times.sum() - share * pool.sum()) > (share < 1) * (1 + 2 * pool.sum() ** 0.5):
            found.add("record.faults", f"fault {number} lists {times.sum()} stakes, for {share} of {pool.sum()}")
        truth.add_fault(fault, times > 0)
    if "power" in truth.settings:
        flat_s = _flat_s(record)
        for start_s in np.unique(flat_s[np.isfinite(flat_s)]):
            truth.add_fault({"kind": "crash", "start_s": start_s, "flat": True}, flat_s == start_s)


def _flat_s(record: Record) -> np.ndarray:
    """When each stake was first logged with its battery used. It is lost for good from then on."""
    energy, flat_s = record.table("energy"), np.full(len(record.truth.ids), np.inf)
    is_flat = energy["wh"].to_numpy() >= record.truth.settings["power"].get("battery_wh", BATTERY_WH)
    np.minimum.at(flat_s, record.places(energy["stake"])[is_flat], energy["t_s"].to_numpy()[is_flat])
    return flat_s


def _oldest_s(record: Record) -> np.ndarray:
    """The most that each row's age may be: the time since planting, unless the stake's clock has been wrong.

    A restart allows for any downtime, until the stake has once known its age again, or has a usable place.
    A timer may run fast by the stated drift, and the stake allows twice that again, in case it ran slow.
    """
    truth, stake = record.truth, record.stake
    planted_s = (record.t_s - truth.planted_s[stake]) * (1 + 1e-6 * truth.radio["clock_drift_ppm"]) ** 3
    is_excused = truth.struck(("clock",), stake, 0, record.t_s)
    is_placed = (record.lobes == 1) & (record.ellipses[record.first, 2:4].max(axis=1) <= 5)
    known_s = np.where(is_placed | (record.columns["age_s"] <= planted_s + 0.01), record.t_s, np.inf)
    for fault in truth.of_kind("crash", "move"):
        since = fault.stakes[stake] & (record.t_s >= fault.start_s)
        until_s = np.full(len(truth.ids), np.inf)
        np.minimum.at(until_s, stake[since], known_s[since])
        is_excused |= since & (record.t_s < until_s[stake])
    return np.where(is_excused, np.inf, planted_s + 0.01)


def check_form(record: Record, found: Findings) -> None:
    """Each running stake has one sound row a round, or by its `next_s`. A stopped one neither publishes nor sends."""
    truth, stake, t_s, age_s = record.truth, record.stake, record.t_s, record.columns["age_s"]
    is_sound = np.isfinite(sum(record.columns.values())) & (record.lobes >= 1) & (record.lobes <= 8)
    found.add_where("record.form", ~is_sound, record.name)
    if not (np.isfinite(record.ellipses).all() and (record.ellipses[:, 2:4] > 0).all()):
        found.add("record.form", "an ellipse is not finite, or has no size")
    if record.columns["epoch"].dtype.kind not in "iu":
        found.add("record.form", "epoch is not an integer")
    found.add_where("record.age", (age_s < 0) | (age_s > _oldest_s(record)), record.name)
    rows = np.zeros((truth.rounds, len(truth.ids)), int)
    np.add.at(rows, ((t_s // truth.round_s).astype(int), stake), 1)
    has_next, after_s, rounds = np.append(stake[1:] == stake[:-1], False), np.roll(t_s, -1), t_s // truth.round_s
    after_s, sleep_s = np.where(has_next, after_s, np.inf), record.next_s - t_s
    is_soon = np.where(np.isnan(sleep_s), after_s < (rounds + 1) * truth.round_s, after_s <= t_s)
    found.add_where("record.two_rows", is_soon, record.name)
    found.add_where("record.next_s", (sleep_s < 0) | (sleep_s > max(3600, truth.round_s)), record.name)
    died_s = np.full(len(t_s), np.inf)  # in that sleep, which neither binds nor excuses the next life
    for fault in truth.of_kind("crash", "move"):
        is_within = (t_s <= fault.start_s) & (fault.start_s < np.minimum(record.next_s, died_s))
        died_s[fault.stakes[stake] & is_within & (fault.start_s < fault.end_s)] = fault.start_s
    until = np.minimum(np.minimum.reduce([record.next_s, after_s, died_s]) // truth.round_s, truth.rounds)
    for row in np.flatnonzero(until > rounds + 1):  # it sleeps through these
        rows[int(rounds[row]) + 1 : int(until[row]), stake[row]] += 1
    late = np.flatnonzero((record.next_s < after_s) & np.isinf(died_s) & (until < truth.rounds))
    rows[until[late].astype(int), stake[late]] = 0
    everyone, missed = np.arange(len(truth.ids)), 0
    for end_s, counts in zip(truth.ends_s, rows, strict=True):
        start_s = end_s - truth.round_s
        running = np.maximum(truth.planted_s, record.lost_until_s) <= start_s
        missed += int((running & ~truth.struck(DOWN, everyone, start_s, end_s) & (counts == 0)).sum())
    found.figures["stake-rounds with no row though running"] = missed
    if missed and not any(fault.is_real for fault in truth.faults):
        found.add("record.missing_rows", f"{missed} rounds of running stakes have no estimate")
    traffic = record.table("traffic")
    for name, who, when_s in (
        ("estimates", stake, t_s),
        ("traffic", record.places(traffic["stake"]), traffic["t_s"].to_numpy()),
    ):
        off = when_s < truth.planted_s[who]
        for fault in truth.of_kind(*DOWN):
            off |= (not fault.is_real) & fault.stakes[who] & (fault.start_s < when_s) & (when_s < fault.end_s)
        if off.any():
            found.add("record.stopped", f"{off.sum()} rows of {name} are from stakes that were not running")
