"""Whether a record still keeps up with the present, which hosts take from the wall clock."""

from pathlib import Path

from icestake.field.zones import SILENT_ROUNDS
from icestake.record.run import Run
from icestake.world.run_folder import read_run
from icestake.world.run_lock import is_in_use

_LATE_WALL_S = 2.0  # a running host may be this late


def is_abandoned(folder: Path) -> bool:
    """Whether nothing runs in the folder of a run on one machine. Ask before the record is read."""
    about = read_run(folder)
    return "engine" in about and not about.get("start_at") and not is_in_use(folder)


def behind_s(run: Run, folder: Path, now_s: float) -> float:
    """0 unless the hosts have stopped before the end, or the folder is an old copy."""
    about = read_run(folder)
    if not about.get("start_at") or run.complete:
        return 0.0
    present_s = min((now_s - about["start_at"]) * about["speedup"], run.scenario.duration_s)
    lag_s = present_s - run.rounds * run.round_s
    return lag_s if lag_s > max(SILENT_ROUNDS * run.round_s, _LATE_WALL_S * about["speedup"]) else 0.0
