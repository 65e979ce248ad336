"""Judges a run: one pass over its estimates, then a verdict on each promise."""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from tqdm import tqdm

from icestake.record.attendance import Attendance, check_attendance
from icestake.record.central import central_bound
from icestake.record.clear_ground import judge_handhelds
from icestake.record.estimates import Estimates
from icestake.record.promises.budget import check_budget, read_traffic
from icestake.record.promises.durable import check_durable
from icestake.record.promises.honest import check_form, check_honest
from icestake.record.promises.recovery import check_recovery
from icestake.record.promises.widening import Widening
from icestake.record.report import Report
from icestake.record.run import Run, open_run
from icestake.record.scores import Scores, settled_round
from icestake.record.verdict import Verdict

_PROMISE_OF = {"estimates": "honest", "traffic": "budget"}


def check_runs(
    runs: Path | str | Iterable[Path | str],
    faults: Path | str | None = None,
    central: bool = True,
    progress: bool = False,
) -> Report:
    """Takes one run's folder, or its machines' folders. `faults` is a file of faults that really happened.

    Without `central` the central bound is left out. `progress` shows a bar on a terminal when the work is long.
    """
    folders = [Path(runs)] if isinstance(runs, Path | str) else [Path(folder) for folder in runs]
    run = open_run(folders, None if faults is None else Path(faults))
    settled = settled_round(run)
    with ThreadPoolExecutor(1) as pool:
        solving = None
        if central and run.has_truth:
            solving = pool.submit(central_bound, run.scenario, settled * run.round_s)
        honest, widening, attendance = Verdict(), Widening(run), Attendance(run)
        scores = _scan(run, honest, widening, attendance, progress)
        check_attendance(run, attendance, honest)
        budget, sent_bytes = _traffic(run, attendance)
        bound = solving.result() if solving else None
    promises = {
        "honest": check_honest(run, scores, honest),
        "budget": budget,
        "durable": check_durable(run, attendance),
        "widening": widening.finish(scores),
        "recovery": check_recovery(run, scores),
    }
    for table, part in run.missing:
        promise = promises[_PROMISE_OF.get(table, "durable")]
        promise.unchecked.append(f"{table}/{part}.parquet was written just before a kill or a copy, and is not here")
    return Report(run, promises, scores, sent_bytes, settled, bound, judge_handhelds(run, scores))


def _scan(run: Run, honest: Verdict, widening: Widening, attendance: Attendance, progress: bool) -> Scores:
    scores = Scores.blank(run.rounds, len(run.ids))
    newest = Estimates.empty(run.record.names)
    ends_s = np.append(run.ends_s, np.finfo(float).max)  # estimates after the last whole round must widen too
    with tqdm(
        total=run.rounds, desc="checking", unit="round", delay=2, leave=False, disable=not progress or None
    ) as bar:
        for index, rows, done in run.record.windows(ends_s):
            run.refuse_strangers()
            check_form(run, rows, honest)
            attendance.see(rows)
            for turn in _turns(rows):
                widening.see(turn, newest)
                newest = Estimates.concatenate([newest, turn]).newest()
            if done and index < run.rounds:
                scores.score_round(run, index, newest)
                bar.update()
    return scores


def _turns(rows: Estimates) -> Iterator[Estimates]:
    """Each stake's first row, then its second, and so on."""
    while len(rows) and np.bincount(rows.stake).max() > 1:
        first = np.zeros(len(rows), bool)
        first[np.unique(rows.stake, return_index=True)[1]] = True
        yield rows.take(first)
        rows = rows.take(~first)
    if len(rows):
        yield rows


def _traffic(run: Run, attendance: Attendance) -> tuple[Verdict, np.ndarray]:
    """The verdict on the budget, and the bytes sent in each round."""
    traffic = read_traffic(run)
    rounds = np.maximum(traffic.t_s // run.round_s, 0).astype(np.int64)
    sent_bytes = np.bincount(rounds, traffic.size_bytes, minlength=run.rounds)[: run.rounds]
    return check_budget(run, traffic, attendance), sent_bytes.astype(np.int64)
