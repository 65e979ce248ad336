"""Whether a record still keeps up with the present, which hosts and a real survey's office take from the wall clock."""

import math
from pathlib import Path

from icestake.field.zones.vouched import SILENT_ROUNDS
from icestake.record.origin import Origin, refuse_slow_clock
from icestake.record.run import Run
from icestake.world.run_folder import read_run
from icestake.world.run_lock import is_in_use

_LATE_WALL_S = 2.0  # a running host may be this late
_MOST_GRACE_S = 600.0  # in which regions grow by centimetres


def is_abandoned(folder: Path) -> bool:
    """Whether nothing runs in the folder of a run on one machine. Ask before the record is read."""
    about = read_run(folder)
    return "engine" in about and not about.get("start_at") and not is_in_use(folder)


def behind_s(run: Run, folder: Path, now_s: float) -> float:
    """How long ago the last whole round ended. 0 unless the hosts have stopped, or the folder is an old copy."""
    clock_s = _clock_s(run, folder, now_s, run.ran_s, max(_grace_s(run), run.round_s))
    return 0.0 if clock_s is None else clock_s - run.rounds * run.round_s


def present_s(run: Run, folder: Path, now_s: float, latest_s: float) -> float:
    """The end of the newest round on record, or of the one that the clock is in, if it has left that behind."""
    reached_s = max(latest_s, run.rounds * run.round_s)  # rounds go on though every stake has stopped
    clock_s = _clock_s(run, folder, now_s, reached_s, _grace_s(run))
    return reached_s if clock_s is None else run.rounds_begun(clock_s) * run.round_s


def sure_s(run: Run, folder: Path, now_s: float, present_s: float) -> float:
    """The latest time that has surely come. The present is the end of a round, which may be an hour ahead."""
    clock_s = _clock_s(run, folder, now_s, -math.inf, 0.0)
    if clock_s is None and run.complete:
        return present_s
    return min(
        present_s, max(each or 0.0 for each in (clock_s, *map(run.record.newest_s, ("estimates", "acks", "alarms"))))
    )


def _grace_s(run: Run) -> float:
    return min(SILENT_ROUNDS * run.round_s, _MOST_GRACE_S)


def _clock_s(run: Run, folder: Path, now_s: float, reached_s: float, grace_s: float) -> float | None:
    """The time by the hosts' clock, if that is over `grace_s` past `reached_s`. It may not be before the record."""
    about, newest_s = read_run(folder), run.record.last_t_s or -math.inf
    if (origin := Origin.of(folder)).is_real and run.scenario.start:
        refuse_slow_clock(folder, run.scenario.start.timestamp() + origin.wall_s(newest_s), now_s)
        since_s = now_s - run.scenario.start.timestamp()
        return since_s if since_s - reached_s > grace_s else None
    if not about.get("start_at") or run.complete:
        return None
    refuse_slow_clock(folder, about["start_at"] + (newest_s - run.round_s) / about["speedup"], now_s)
    clock_s: float = min((now_s - about["start_at"]) * about["speedup"], run.scenario.duration_s)
    return clock_s if clock_s - reached_s > max(grace_s, _LATE_WALL_S * about["speedup"]) else None
