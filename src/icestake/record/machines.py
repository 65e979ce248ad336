"""What the machines of a run say about themselves in RUN/hosts/: their stakes, real drops and late rounds."""

import json
import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from icestake.errors import UserError
from icestake.world.tables import Stakes

UNKNOWN = -1
FOLDER = "hosts"
USAGE_FILE = "usage.json"  # the sim writes it once the run is over
_STALE_WALL_S = 20.0  # until a host stops, its counts may be this much older than its report
REAL_FAULTS = {  # counters, and how a report words them
    "packets_lost": "packets dropped",
    "frames_late": "frames too late",
    "late_rounds": "late rounds",
    "skipped_rounds": "skipped rounds",
    "skipped_wakes": "skipped wakes",
    "unexpected_deaths": "unexpected deaths",
    "packets_foreign": "foreign packets",
    "acks_held_back": "acknowledgements held back",
}
COUNTS = ("packets_sent", "packets_received", "bytes_sent", "bytes_received", *REAL_FAULTS, "simulated_losses")
_SUMMED = (*COUNTS, "cpu_s")


class Life(NamedTuple):
    """One host, from a start to a stop or to its newest report."""

    host: int
    first_s: float
    last_s: float
    counted_s: float  # the counts are complete up to here
    skipped_rounds: int
    lost_wakes: int  # of single stakes that were slow or died
    is_short_of_copies: bool = False  # it reached too few machines or racks, at its newest report
    generation: int = 0  # of the roster's change that gave its machine the place
    skips_s: Sequence[Sequence[float]] = ()  # the spans in which its skipped rounds lie
    failing_disks: int = 0  # of its stakes, at its newest report


class Site(NamedTuple):
    """From a host's line of the hosts file."""

    machine: str
    rack: str


@dataclass(frozen=True)
class Machines:
    of_stake: np.ndarray  # each stake's machine; UNKNOWN if that machine's folder is missing
    missing: list[int]
    first_s: dict[int, float]  # when each machine's record begins
    lag_s: np.ndarray  # by stake: the furthest that its machine ever ran behind, in survey time
    totals: dict[str, float]  # empty unless real processes ran
    lives: list[Life]  # likewise
    ran_s: float  # how far some machine says that it has run
    sites: dict[int, Site] = field(default_factory=dict)  # of the hosts that say where they are


def read_machines(runs: Sequence[Path], stakes: Stakes, end_s: float) -> Machines:
    paths = [path for run in runs for path in sorted((run / FOLDER).glob("[0-9]*.json"))]
    files = {path.name: path for path in sorted(paths, key=_reported_s)}  # of a life's copies, the newest
    of_stake = np.full(len(stakes), UNKNOWN)
    lives = []
    for name, path in files.items():
        if name.endswith(".stakes.json"):
            with _refusing(path):
                of_stake[[stakes.index[each] for each in json.loads(path.read_bytes())]] = int(name.partition(".")[0])
        else:
            lives.append(_read(path))
    if (of_stake == UNKNOWN).all():
        of_stake[:] = 0
    count = max((life["hosts"] for life in lives), default=1)
    first_s: dict[int, float] = {}
    lag_s = np.zeros(len(stakes))
    for life in lives:
        if behind_s := life.get("worst_lag_wall_s", 0.0) * (life.get("speedup") or 0.0):
            np.maximum(lag_s, behind_s, out=lag_s, where=of_stake == life["host"])
        first_s[life["host"]] = min(first_s.get(life["host"], np.inf), life.get("first_s") or 0.0)
    totals = {key: sum(life.get(key, 0) for life in lives) for key in _SUMMED if any(key in life for life in lives)}
    missing = sorted(set(range(count)) - set(first_s) - set(of_stake.tolist()))
    spans = [_life(life, end_s) for life in lives]
    ran_s = max((life.last_s for life in spans if life.first_s < life.last_s < math.inf), default=0.0)
    is_over = any((run / USAGE_FILE).exists() for run in runs)
    by_start = sorted(lives, key=lambda life: (life.get("generation", 0), life.get("first_s") or 0.0))
    if "acks_held_back" in totals:  # each life takes over what the last one held back
        totals["acks_held_back"] = sum({life["host"]: life.get("acks_held_back", 0) for life in by_start}.values())
    sites = {life["host"]: Site(life["machine"], life["rack"]) for life in by_start if "machine" in life}
    return Machines(of_stake, missing, first_s, lag_s, totals, spans, end_s if is_over else ran_s, sites)


def current_folders(runs: Sequence[Path], t_s: float) -> list[Path]:
    """Leaves out each folder whose host had, by then, begun a later life in another.

    A replaced machine that is switched on again starts later than its replacement, but under an earlier generation.
    """
    if len(runs) == 1:
        return list(runs)
    newest: dict[Path, tuple[int, tuple[int, float]]] = {}
    for run in runs:
        reports = reports_in(run)
        if begun := [
            (each["host"], (each.get("generation", 0), each.get("first_s") or 0.0))
            for each in reports
            if (each.get("first_s") or 0.0) <= t_s
        ]:
            newest[run] = max(begun)
    latest = dict(sorted(newest.values()))
    return [run for run in runs if run not in newest or newest[run][1] == latest[newest[run][0]]]


def reports_in(run: Path) -> list[dict[str, Any]]:
    """One for each life that ran in this folder."""
    return [_read(path) for path in (run / FOLDER).glob("[0-9]*-*.json")]


def tenures(run: Path) -> set[tuple[int, int]]:
    """The host and generations under which a folder's last machine ran. Of an earlier machine it may be an old copy."""
    reports = reports_in(run)
    reports.sort(key=lambda report: report.get("first_s") or 0.0)
    places = [(report.get("machine"), report.get("port")) for report in reports]
    return {
        (report["host"], report.get("generation", 0))
        for report, place in zip(reports, places, strict=True)
        if place == places[-1]
    }


def _reported_s(path: Path) -> float:
    return 0.0 if path.name.endswith(".stakes.json") else _read(path).get("last_s", 0.0)


def _read(path: Path) -> Any:
    with _refusing(path):
        report = json.loads(path.read_bytes())
        return report | {"host": int(report["host"]), "hosts": int(report["hosts"])}


@contextmanager
def _refusing(path: Path) -> Iterator[None]:
    try:
        yield
    except (ValueError, KeyError, TypeError, OSError) as error:
        raise UserError(f"{path} is damaged: {error}") from error


def _life(report: dict[str, Any], end_s: float) -> Life:
    first_s, counted_s = report.get("first_s") or 0.0, (last_s := report.get("last_s", math.inf))
    if last_s < end_s:
        counted_s -= (last_s - first_s) * _STALE_WALL_S / max(report.get("wall_s", 0.0), _STALE_WALL_S)
    lost_wakes = report.get("skipped_wakes", 0) + report.get("unexpected_deaths", 0)
    is_short = report.get("short_of_copies", False)
    return Life(
        report["host"],
        first_s,
        last_s,
        counted_s,
        report.get("skipped_rounds", 0),
        lost_wakes,
        is_short,
        report.get("generation", 0),
        report.get("skips_s", [(0.0, end_s)]),
        report.get("failing_disks", 0),
    )
