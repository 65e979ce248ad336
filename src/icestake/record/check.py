"""Judges a run: one pass over its rounds, then a verdict on each promise."""

import tempfile
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import numpy as np
from tqdm import tqdm

from icestake.cores import aside
from icestake.errors import UserError
from icestake.record.attendance import Attendance, check_attendance
from icestake.record.central import central_bound
from icestake.record.clear_ground import ClearGround
from icestake.record.office_parts import is_office
from icestake.record.promises.budget import Sent, check_budget
from icestake.record.promises.durable import check_durable, gather
from icestake.record.promises.honest import Honest
from icestake.record.promises.recovery import Recovery
from icestake.record.promises.widening import WideningVerdict
from icestake.record.report import Report
from icestake.record.run import Run, open_run
from icestake.record.scores import Excerpt, settled_round
from icestake.record.spans import read_spans
from icestake.record.verdict import Verdict

KEPT_STAKE_ROUNDS = 12_000_000  # a report of a longer run reads the record again if it is asked for every score
LARGE_STAKE_ROUNDS = 100_000
MOST_WORKERS = 10  # each takes 1.1 GB for 20,000 stakes, so a season fits 16 GB
_PROMISE_OF = {"estimates": "honest", "traffic": "budget"}


def check_runs(
    runs: Path | str | Iterable[Path | str],
    faults: Path | str | None = None,
    central: bool = True,
    progress: bool = False,
    workers: int = 1,
) -> Report:
    """Takes one run's folder, or its machines' folders. `faults` is a file of faults that really happened.

    Without `central` the central bound is left out. `progress` shows a bar on a terminal when the work is long.
    A long record is read by up to `workers` forked processes.
    """
    return check_run(open_to_check(runs, faults), central, progress, workers)


def open_to_check(runs: Path | str | Iterable[Path | str], faults: Path | str | None = None) -> Run:
    folders = [Path(runs)] if isinstance(runs, Path | str) else [Path(folder) for folder in runs]
    if is_office(folders[0]):
        raise UserError(
            f"{folders[0]} is an office's folder, which has no truth to check against; try `icestake status`"
        )
    return open_run(folders, None if faults is None else Path(faults))


def is_large(run: Run) -> bool:
    """Whether its check takes long enough to repay more processes."""
    return run.rounds * len(run.ids) >= LARGE_STAKE_ROUNDS


def check_run(run: Run, central: bool = True, progress: bool = False, workers: int = 1) -> Report:
    """As `check_runs`. A large run's central bound is solved, and its disks are read, while its rounds are judged."""
    settled, is_long, has_bound = settled_round(run), workers > 1 and is_large(run), central and run.has_truth
    honest, widening, recovery, ground = Honest(run), WideningVerdict(run), Recovery(run), ClearGround(run)
    is_kept = run.rounds * len(run.ids) <= KEPT_STAKE_ROUNDS
    at_settled, whole = Excerpt(run, settled - 1, settled), Excerpt(run, 0, run.rounds * is_kept)
    form, attendance, sent, totals = Verdict(), Attendance(run), Sent.nothing(run), []
    with (
        tempfile.TemporaryDirectory(prefix="icestake-check-") as scratch,
        aside(partial(central_bound, run.scenario, settled * run.round_s), is_long and has_bound) as solved,
        aside(partial(gather, run, Path(scratch), workers), is_long) as evidence,
    ):
        with tqdm(
            total=run.rounds, desc="checking", unit="round", delay=2, leave=False, disable=not progress or None
        ) as bar:
            for span in read_spans(run, min(workers, MOST_WORKERS)):
                for judge in (honest, widening, recovery, ground, at_settled, whole):
                    judge.see(span.first, span.scores)
                attendance.see(span.first, span.published, span.present)
                form.absorb(span.form)
                widening.absorb(span.widening)
                sent = sent.followed_by(span.sent)
                totals.append(span.totals)
                bar.update(len(span.scores.counted))
        bound = solved() if has_bound else None
        check_attendance(run, attendance, form)
        promises = {
            "honest": honest.finish(form),
            "budget": check_budget(run, sent, attendance),
            "durable": check_durable(run, evidence(), attendance, sent.exchanges, workers),
            "widening": widening.finish(),
            "recovery": recovery.finish(),
        }
    for table, part in run.missing:
        promise = promises[_PROMISE_OF.get(table, "durable")]
        promise.unchecked.append(f"{table}/{part}.parquet was written just before a kill or a copy, and is not here")
    by_round = {name: np.concatenate([each[name] for each in totals]) for name in totals[0]} | {"bytes": sent.by_round}
    scores = whole.scores if is_kept else None
    return Report(run, promises, by_round, settled, at_settled.scores, bound, ground.finish(), scores)
