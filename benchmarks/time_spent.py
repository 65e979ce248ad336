"""Shows where a sim's time goes: when its workers end each phase, and what they do until then.

\b
    python -m benchmarks.time_spent note runs/times benchmarks.main_job --out runs/job
    python -m benchmarks.time_spent note runs/times icestake run frostmark --engine sim --out runs/frostmark
    python -m benchmarks.time_spent table runs/times 65 120 360

`note` runs a module that starts one sim of several workers, and each worker notes its clocks at the end of each round.
`table` ends a phase at each round that is given, and at the last. Times are seconds since the command began.
"""

import csv
import json
import runpy
import sys
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import patch

import click
import numpy as np

from icestake.cores import cores
from icestake.engines.sim.post import Post
from icestake.engines.sim.share import Share
from icestake.world.schedule import SLOTS

COLUMNS = "round", "wall_s", "cpu_s", "queued_s", "mail_cpu_s", "mail_s", "saving_cpu_s"
COMMAND_FILE = "command.json"


class Clocks:
    """One worker's. Each has its own copy, since workers are forked."""

    def __init__(self, folder: Path) -> None:
        self.began_s, self._folder = time.monotonic(), folder
        self._worker, self._spent_s = 0, Counter[str]()

    def timed(self, name: str, work: Callable[..., Any], *arguments: Any) -> Any:
        """Its CPU time, and the time that it was blocked."""
        before = time.process_time(), _blocked_s()
        result = work(*arguments)
        self._spent_s.update({f"{name}_cpu_s": time.process_time() - before[0], f"{name}_s": _blocked_s() - before[1]})
        return result

    def note(self, number: int, worker: int | None = None) -> None:
        self._worker = self._worker if worker is None else worker
        clocks = time.monotonic() - self.began_s, time.process_time(), _queued_s()
        with (self._folder / f"{self._worker:03d}.csv").open("a", newline="") as file:
            csv.writer(file).writerow([number, *clocks, *(self._spent_s[name] for name in COLUMNS[4:])])


def _queued_s() -> float:
    """For which this process has been ready to run, and had no core."""
    return int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9


def _blocked_s() -> float:
    return time.monotonic() - time.process_time() - _queued_s()


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command(context_settings={"ignore_unknown_options": True, "allow_interspersed_args": False})
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("module")
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def note(folder: Path, module: str, arguments: tuple[str, ...]) -> None:
    folder.mkdir(parents=True)
    clocks, at_step, exchange, save, finish = Clocks(folder), Share.at_step, Post.exchange, Share.save, Share.finish

    def begun(job: Any, worker: int, step: int) -> Share:
        share = at_step(job, worker, step)
        clocks.note(step // SLOTS, worker)
        return share

    def exchanged(post: Post, worker: int, step: int, *rest: Any) -> list[bytes]:
        if (step + 1) % SLOTS == 0:
            clocks.note((step + 1) // SLOTS)
        return clocks.timed("mail", exchange, post, worker, step, *rest)

    def finished(share: Share) -> Any:
        spent = clocks.timed("saving", finish, share)
        clocks.note(-1)
        return spent

    with (
        patch.object(Share, "at_step", begun),
        patch.object(Post, "exchange", exchanged),
        patch.object(Share, "save", lambda *arguments: clocks.timed("saving", save, *arguments)),
        patch.object(Share, "finish", finished),
        patch.object(sys, "argv", [module, *arguments]),
    ):
        try:
            runpy.run_module(module, run_name="__main__", alter_sys=True)
        finally:
            ended = {"cores": cores(), "wall_s": time.monotonic() - clocks.began_s}
            (folder / COMMAND_FILE).write_text(json.dumps(ended))


@main.command()
@click.argument("folder", type=click.Path(exists=True, path_type=Path))
@click.argument("ends", nargs=-1, type=int)
def table(folder: Path, ends: tuple[int, ...]) -> None:
    command = json.loads((folder / COMMAND_FILE).read_text())
    notes = np.array([np.loadtxt(path, delimiter=",") for path in sorted(folder.glob("*.csv"))])  # worker, row, column
    rounds = notes[0, :, 0].astype(int).tolist()
    marks = [0, *(rounds.index(each) for each in ends), len(rounds) - 2, len(rounds) - 1]
    click.echo(f"{len(notes)} workers on {command['cores']} cores. All were ready at {notes[:, 0, 1].max():.0f} s.")
    click.echo(f"The sim ended at {notes[:, -1, 1].max():.0f} s, and the command at {command['wall_s']:.0f} s.\n")
    click.echo(
        "| rounds | half had ended | 90% | the last | CPU s | cores busy | a worker computes: least, mean, most "
        "| waits for a core | for neighbours | for orders or disk | CPU in mail | in saving "
        "| the last tenth's CPU over the mean |\n" + "|---" * 13 + "|"
    )
    for first, last in [*pairwise(marks), (0, marks[-1])]:
        name = "all" if last - first == marks[-1] else f"to {rounds[last]}" if rounds[last] >= 0 else "disks"
        click.echo("| " + " | ".join([name, *_phase(notes[:, first], notes[:, last], command["cores"])]) + " |")


def _phase(first: np.ndarray, last: np.ndarray, core_count: int) -> list[str]:
    _, wall_s, cpu_s, queued_s, mail_cpu_s, mail_s, saving_cpu_s = (last - first).T
    ended_s, computing = np.percentile(last[:, 1], [50, 90, 100]), cpu_s / wall_s
    waits_s = queued_s, mail_s, wall_s - cpu_s - queued_s - mail_s
    return [
        *(f"{each:.0f}" for each in (*ended_s, cpu_s.sum())),
        f"{cpu_s.sum() / core_count / wall_s.mean():.0%}",
        f"{computing.min():.0%}, {computing.mean():.0%}, {computing.max():.0%}",
        *(f"{each.sum() / wall_s.sum():.0%}" for each in waits_s),
        *(f"{each.sum() / cpu_s.sum():.1%}" for each in (mail_cpu_s, saving_cpu_s)),
        f"{cpu_s[last[:, 1] >= ended_s[1]].mean() / cpu_s.mean():.2f}",
    ]


if __name__ == "__main__":
    main()
