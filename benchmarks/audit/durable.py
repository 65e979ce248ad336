"""budget and durable, from `traffic/`, `acks/` and the file that `icestake readings` writes."""

import csv
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.audit.findings import Findings
from benchmarks.audit.record import Record
from benchmarks.audit.truth import Fault, Truth

HEADER = ["stake", "reading", "a", "b", "t_s", "range_m", "source"]
CLOCK_SLACK_S = 5  # a disk dates a reading in whole seconds, by a stake's clock
_GUARD = re.compile(r"^'(?='*\s*[=@+-])")


class Reading(NamedTuple):
    key: str
    ends: frozenset[str]
    range_m: float


class Told(NamedTuple):
    """The times between which `submit` last exited 0 for a reading."""

    after_s: float = -np.inf
    before_s: float = np.inf


Disks = dict[Reading, dict[str, float]]  # which ends hold each reading, and its time there


class Copies(NamedTuple):
    """The readings that are somewhere other than at their ends."""

    collected: frozenset[Reading] = frozenset()
    kept: frozenset[Reading] = frozenset()  # by a third stake


NO_COPIES = Copies()


def check_budget(record: Record, found: Findings) -> None:
    """A window holds both its ends."""
    table, peak = record.table("traffic"), 0
    stake, t_s, size = record.places(table["stake"]), table["t_s"].to_numpy(), table["bytes"].to_numpy()
    order = np.lexsort((t_s, stake))
    for rows in np.split(order, np.flatnonzero(np.diff(stake[order])) + 1):
        sent = np.append(0, np.cumsum(size[rows]))
        most = int((sent[np.searchsorted(t_s[rows], t_s[rows] + 3600, side="right")] - sent[:-1]).max(initial=0))
        peak = max(peak, most)
        if most > record.truth.radio["budget_bytes_per_hour"]:
            found.add("budget.budget", f"stake {record.truth.ids[stake[rows[0]]]!r} sent {most} bytes in an hour")
    found.figures["most bytes in an hour"] = peak


def export(runs: Sequence[Path], out: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["icestake", "readings", *runs, "--out", out], capture_output=True, text=True)


def says_only_lost(stderr: str) -> bool:
    """Whether `readings` could read everything, and still lacks some. The contract exempts a few such losses."""
    return bool(
        re.search(r"may be missing: [\d,]+ acknowledged readings are on no disk that was read$", stderr.strip())
    )


def doubts_only(stderr: str, hosts: Sequence[int]) -> bool:
    """Whether all that `readings` objects to is that these hosts fell silent together."""
    named = re.search(
        r"may be missing: hosts ([\d, ]+)(?:, \.\.\.)? fell silent together[^\n]*look the same[^;]*$", stderr
    )
    return bool(named) and set(map(int, named[1].split(","))) <= set(hosts)


def read_rows(path: Path) -> Iterator[tuple[Reading, dict[str, str]]]:
    """Takes off the apostrophe that docs/readings.md puts before an id or key that looks like a formula."""
    with path.open(newline="", encoding="utf-8") as file:
        for row in csv.DictReader(file):
            row |= {name: _GUARD.sub("", row[name]) for name in HEADER[:4]}
            yield Reading(row["reading"], frozenset((row["a"], row["b"])), float(row["range_m"])), row


def read_disks(path: Path, found: Findings) -> Disks:
    disks: Disks = defaultdict(dict)
    seen: Counter[tuple[str, str]] = Counter()
    with path.open(newline="", encoding="utf-8") as file:
        if next(csv.reader(file))[: len(HEADER)] != HEADER:
            found.add("record.readings", "the header is not the contract's")
    for reading, row in read_rows(path):
        if row["source"] == "disk":
            if (stake := row["stake"]) in reading.ends:
                disks[reading][stake] = float(row["t_s"])
            seen[stake, reading.key] += 1
            if seen[stake, reading.key] > 1:
                found.add("durable.twice", f"stake {stake!r} holds {reading.key!r} twice")
    return disks


def read_copies(path: Path) -> Copies:
    rows = [(reading, row["source"], row["stake"]) for reading, row in read_rows(path)]
    return Copies(
        frozenset(reading for reading, source, _ in rows if source == "collected"),
        frozenset(reading for reading, source, stake in rows if source == "disk" and stake not in reading.ends),
    )


def read_acks(record: Record, found: Findings) -> dict[Reading, float]:
    """When each reading was first acknowledged."""
    acks: dict[Reading, float] = {}
    for row in record.table("acks").sort_by("t_s").to_pylist():
        reading = Reading(row["reading"], frozenset((row["a"], row["b"])), row["range_m"])
        if row["stake"] not in reading.ends:
            found.add("record.acks", f"{reading} is acknowledged by {row['stake']!r}")
        acks.setdefault(reading, row["t_s"])
    found.figures["acknowledged readings"] = len(acks)
    found.figures["repeated rows in acks"] = record.table("acks").num_rows - len(acks)
    for key, count in Counter(reading.key for reading in acks).items():
        if count > 1:
            found.add("record.one_id", f"{key!r} names {[each[1:] for each in acks if each.key == key]}")
    return acks


def disk_losses(truth: Truth, reading: Reading, acked_s: float, held: dict[str, float], told: Told) -> list[Fault]:
    """The losses at either end that can have taken the reading.

    Once one fault has emptied both disks, an exit 0 is for a new submission, which starts afresh. That is unless an old
    disk, or the copy that another machine keeps, may have brought the reading back by then.
    """
    taken_s = min(held.values(), default=acked_s - 30 * truth.round_s) - CLOCK_SLACK_S
    ends = [truth.index[end] for end in reading.ends]
    losses = [f for f in truth.faults if f.loses_disk and f.end_s >= min(taken_s, acked_s) and f.stakes[ends].any()]
    returns = [f for f in losses if (f.is_real or f.table["disk"] == "old") and f.start_s <= told.before_s]
    for fault in sorted(losses, key=lambda fault: -fault.start_s):
        is_over = fault.end_s < told.after_s
        if is_over and fault.stakes[ends].all() and all(other.end_s < fault.start_s for other in returns):
            return [other for other in losses if other.end_s > fault.end_s]
    return losses


def check_durable(
    truth: Truth,
    acks: dict[Reading, float],
    disks: Disks,
    found: Findings,
    promise: str,
    told: Mapping[Reading, Told] | None = None,
    copies: Copies = NO_COPIES,
) -> None:
    """Only a loss of a disk that can have held the reading excuses that end.

    Two losses that were both over before an exit 0 exempt nothing. An exempt reading that was submitted again is no
    survivor, and is due at its other end as any new reading is.
    The record does not show outages, so the clauses about connected rounds are decided only without them.
    """
    tally: Counter[str] = Counter()
    for reading, t_s in acks.items():
        if not (lacking := reading.ends - set(held := disks.get(reading, {}))):
            continue
        last = (told or {}).get(reading, Told())
        a, b = ends = [truth.index[end] for end in sorted(reading.ends)]
        wipes = disk_losses(truth, reading, t_s, held, last)
        losses = {end: [fault for fault in wipes if fault.stakes[end]] for end in ends}
        pairs = [(f, g) for f in losses[a] for g in losses[b] if not (f is g and f.is_real)]
        pairs = [(f, g) for f, g in pairs if max(f.end_s, g.end_s) >= last.after_s]
        is_wiped = all(losses[truth.index[end]] for end in lacking)
        if is_wiped and reading in copies.collected:
            tally["collected"] += 1
        elif is_wiped and not held and reading in copies.kept:
            tally["left with a keeper"] += 1
        elif len(lacking) == 1 and (own := losses[truth.index[min(lacking)]]):
            copy_s = min(held.values())
            earlier = [(f, g) for f, g in pairs if max(f.start_s, g.start_s) < copy_s - CLOCK_SLACK_S]
            is_new = max(t_s, *(fault.start_s for fault in own)) < copy_s - CLOCK_SLACK_S
            if is_new and _is_exempt(truth, a, b, earlier):
                tally["exempt, and submitted again at one end"] += 1
                clause, from_s, most = "acks.late", copy_s, 30
            else:
                tally["left at one end"] += 1
                clause, from_s, most = "repair.refill", max(fault.end_s for fault in own), 49
            since = _connected(truth, a, b, np.array([from_s]), np.array([np.inf]))[0]
            if since > most and not truth.radio["outage_share"]:
                found.add(clause, f"{reading} is not back at {min(lacking)!r} after {since} connected rounds")
        elif _is_exempt(truth, a, b, pairs):
            tally["exempt and gone"] += 1
        elif pairs and truth.radio["outage_share"]:
            tally["gone, and exempt only if the link was in an outage"] += 1
        else:
            when = f"at {t_s:.0f} s" + (f" and after {last.after_s:.0f} s" if last.after_s > t_s else "")
            found.add(f"{promise}.lost", f"{reading}, acknowledged {when}, is not on {sorted(lacking)}")
    found.figures[f"{promise}: readings not at both ends"] = dict(tally)


def _is_exempt(truth: Truth, a: int, b: int, pairs: list[tuple[Fault, Fault]]) -> bool:
    spans = np.sort([[f.start_s, g.start_s] for f, g in pairs] or [[0, 0]]).T
    return bool(pairs and _connected(truth, a, b, spans[0], spans[1], or_elsewhere=True).min() < 50)


_counted: dict[tuple[Truth, int, int, bytes, bool], np.ndarray] = {}


def _connected(
    truth: Truth, a: int, b: int, from_s: np.ndarray, to_s: np.ndarray, or_elsewhere: bool = False
) -> np.ndarray:
    if (key := (truth, a, b, from_s.tobytes() + to_s.tobytes(), or_elsewhere)) not in _counted:
        ends = np.full(len(from_s), a), np.full(len(from_s), b)
        _counted[key] = truth.connected_rounds(*ends, from_s, to_s, or_elsewhere)
    return _counted[key]


def check_ack_delay(
    record: Record, acks: dict[Reading, float], disks: Disks, means: Mapping[Reading, float], found: Findings
) -> None:
    """Any reading on a disk may be in use, so each is due within 30 connected rounds. Outages make this a figure.

    `means` has each normal point's last time. It may be formed much later, so it is due from its row in `used/`.
    """
    truth, uses = record.truth, record.table("used").to_pylist()
    used = {row["reading"]: row["t_s"] for row in sorted(uses, key=lambda row: -row["t_s"])}
    means = {reading: used.get(reading.key, last_s) for reading, last_s in means.items()}
    held = [reading for reading in disks if reading.ends <= truth.index.keys()]
    a, b = np.array([[truth.index[end] for end in reading.ends] for reading in held], int).reshape(-1, 2).T
    taken_s = np.array([means.get(reading, min(disks[reading].values())) for reading in held])
    acked_s = np.array([acks.get(reading, np.inf) for reading in held])
    slow = np.flatnonzero(acked_s - taken_s > 30 * truth.round_s)
    slow = slow[taken_s[slow] > np.maximum(record.lost_until_s[a[slow]], record.lost_until_s[b[slow]])]
    waited = truth.connected_rounds(a[slow], b[slow], taken_s[slow], acked_s[slow])
    found.figures["readings not acknowledged in 30 connected rounds"] = int((waited > 30).sum())
    is_due = np.array([held[row] not in means or held[row].key in used for row in slow], bool)
    found.figures["of those, normal points that were not in use"] = int(((waited > 30) & ~is_due).sum())
    if not truth.radio["outage_share"]:

        def describe(place: int) -> str:
            row = slow[place]
            return f"{held[row]} on {disks[held[row]]}: acknowledged at {acked_s[row]:.0f} s, {waited[place]} rounds on"

        found.add_where("acks.late", (waited > 30) & is_due, describe)
