"""A reading in use is acknowledged within 30 rounds, though the record does not say which are in use.

The sim engine is deterministic. So a survey is run on a table of readings, and again with other values for those that
were overdue at some moment. If no estimate used them, every estimate up to that moment is the same.
"""

import csv
import math
import random
import subprocess
from itertools import combinations
from pathlib import Path

import numpy as np
import tomli_w

from benchmarks.audit import durable
from benchmarks.audit.findings import Findings
from benchmarks.audit.record import Record
from benchmarks.audit.survey import ROUND_S, Table, lay
from benchmarks.audit.truth import Truth

RADIOS: dict[str, Table] = {
    "budget": {"budget_bytes_per_hour": 600},
    "collisions": {"collisions": True, "bandwidth_bps": 150},
    "loss": {"loss": 0.6, "edge_loss": 0.85},
}
ROUNDS = 150
DUE_S = 30 * ROUND_S + 5  # a disk has the time by its stake's clock
NUDGE_M = 0.25

Link = frozenset[str]
Ranges = dict[Link, float]


def check_scarce(out: Path, count: int, seed: int, name: str, found: Findings) -> None:
    """Each link has one reading and no outage, so every round is a connected one."""
    stakes = lay(count, rng := random.Random(seed))
    settings = {"seed": seed, "duration_s": ROUNDS * ROUND_S, "radio": RADIOS[name] | {"outage_share": 0}}
    ranges_m: Ranges = {}
    for a, b in combinations(stakes, 2):
        if (apart_m := math.dist(*([each[axis] for axis in "xyz"] for each in (a, b)))) < 85:
            ranges_m[frozenset((a["id"], b["id"]))] = round(apart_m + rng.gauss(0, 0.4), 2)
    first = _run(out / name, stakes, settings, ranges_m, [])
    durable.export(first.runs, file := out / name / "disks.csv").check_returncode()
    acks, disks = durable.read_acks(first, found), durable.read_disks(file, found)
    spans = {each.ends: (min(disks[each].values()), acks.get(each, np.inf)) for each in disks}

    def overdue(t_s: float) -> list[Link]:
        return [link for link, (taken_s, acked_s) in spans.items() if taken_s + DUE_S < t_s < acked_s]

    def changed(label: str, links: list[Link], until_s: float) -> int:
        return _differing(first, _run(out / f"{name}-{label}", stakes, settings, ranges_m, links), until_s)

    moment_s = max(first.truth.ends_s, key=lambda t_s: (len(overdue(t_s)), t_s))
    late, timely = overdue(moment_s), [link for link, (_, acked_s) in spans.items() if acked_s < moment_s]
    found.figures[f"{name}: readings, and those overdue at {moment_s:.0f} s"] = len(spans), len(late)
    if not late or not changed("timely", timely, moment_s):
        found.figures[f"{name}: undecided"] = "nothing is overdue, or acknowledged readings change no estimate either"
    if late and (rows := changed("late", late, moment_s)):
        found.add("acks.used_late", f"{name}: {rows} estimates rest on readings that were overdue at {moment_s:.0f} s")


def _run(folder: Path, stakes: list[Table], settings: Table, ranges_m: Ranges, nudged: list[Link]) -> Record:
    """A link's loss follows from its median reading, which two more readings after the end keep where it was."""
    folder.mkdir(parents=True)
    still = [stake | {"vx_m_per_day": 0, "vy_m_per_day": 0, "planted_s": 0} for stake in stakes]
    readings = [
        {"t_s": t_s, "a": min(link), "b": max(link), "range_m": range_m + NUDGE_M * (link in nudged and not t_s)}
        for link, range_m in ranges_m.items()
        for t_s in (0, 2 * ROUNDS * ROUND_S, 3 * ROUNDS * ROUND_S)
    ]
    for table, rows in (("stakes", still), ("readings", readings)):
        with (folder / f"{table}.csv").open("w", newline="", encoding="utf-8") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
    scenario = folder / "scenario.toml"
    scenario.write_text(tomli_w.dumps({"stakes": "stakes.csv", "readings": "readings.csv"} | settings))
    command = ["icestake", "run", scenario, "--out", folder / "run", "--engine", "sim"]
    subprocess.run(command, capture_output=True, check=True)
    return Record([folder / "run"], Truth(scenario))


def _differing(one: Record, other: Record, until_s: float) -> int:
    rows = np.flatnonzero(one.t_s < until_s)
    differs = np.any([one.columns[name][rows] != other.columns[name][rows] for name in one.columns], axis=0)
    sizes = [each.regions(rows, each.t_s[rows])[..., 2:4].max(axis=(1, 2)) for each in (one, other)]
    return int((differs | (sizes[0] != sizes[1])).sum())
