"""What the machines of a run say about themselves in RUN/hosts/: their stakes, real drops and late rounds."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from icestake.errors import UserError
from icestake.world.tables import Stakes

UNKNOWN = -1
FOLDER = "hosts"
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


@dataclass(frozen=True)
class Machines:
    of_stake: np.ndarray  # each stake's machine; UNKNOWN if that machine's folder is missing
    missing: list[int]
    first_s: dict[int, float]  # when each machine's record begins
    lag_s: np.ndarray  # by stake: the furthest that its machine ever ran behind, in survey time
    totals: dict[str, float]  # empty unless real processes ran


def read_machines(runs: Sequence[Path], stakes: Stakes) -> Machines:
    files = {path.name: path for run in runs for path in sorted((run / FOLDER).glob("[0-9]*.json"))}
    of_stake = np.full(len(stakes), UNKNOWN)
    lives = []
    for name, path in files.items():
        try:
            content: Any = json.loads(path.read_bytes())
            if name.endswith(".stakes.json"):
                of_stake[[stakes.index[stake_id] for stake_id in content]] = int(name.partition(".")[0])
            else:
                lives.append(content | {"host": int(content["host"]), "hosts": int(content["hosts"])})
        except (ValueError, KeyError, TypeError, OSError) as error:
            raise UserError(f"{path} is damaged: {error}") from error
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
    return Machines(of_stake, missing, first_s, lag_s, totals)
