"""Runs one generated survey and judges it. Shared by the benchmarks that try many surveys."""

import multiprocessing
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import click

from icestake.engines.firmware import warm_up
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.report import Report
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario

DATA = Path(__file__).resolve().parents[2] / "shared" / "data"

data_option = click.option(
    "--data", type=click.Path(resolve_path=True, path_type=Path), default=DATA, help="Folder of real data."
)
keep_option = click.option(
    "--keep", type=click.Path(file_okay=False, path_type=Path), help="Keep the scenarios and records in this folder."
)


@dataclass(frozen=True)
class Trial:
    name: str
    check: dict[str, Any] | None  # as `icestake check --json` prints it; None if the run failed
    wall_s: float
    figures: dict[str, float] = field(default_factory=dict)
    failure: str = ""

    @property
    def broken(self) -> list[str]:
        if self.check is None or not self.check["complete"]:
            return ["run"]
        broken = [name for name, verdict in self.check["promises"].items() if not verdict["holds"]]
        return broken or ["handhelds"] * (not self.check["holds"])

    def summary(self) -> str:
        verdict = f"BROKEN {','.join(self.broken)}" if self.broken else "holds"
        if self.check is None:
            return verdict
        measures = self.check["measures"]
        error_m, reach_m = (measures["final"][f"median_{name}_m"] for name in ("error", "reach"))
        return (
            f"{self.check['stakes']:>5} stakes {self.check['rounds']:>3} rounds {self.wall_s:>4.0f} s  "
            f"worst coverage {measures['worst_coverage']:.3f}  open {measures['open_share']:.3f}  "
            f"final error {_metres(error_m)} reach {_metres(reach_m)}  {verdict}"
        )

    def breaches(self) -> str:
        """The first breach of each clause, one a line."""
        if self.check is None:
            return self.failure.rstrip()
        lines: dict[str, str] = {}
        for promise, verdict in self.check["promises"].items():
            for breach in verdict["breaches"]:
                clause, count = f"{promise}/{breach['clause']}", verdict["breach_counts"][breach["clause"]]
                where = f"round {breach['round']}, stake {breach['stake']}"
                lines.setdefault(clause, f"    {clause} x{count}: {where}: {breach['message']}")
        return "\n".join([*lines.values(), *(f"    {note}" for note in self.check["notes"])])


def _metres(value: float | None) -> str:
    return f"{float('inf') if value is None else value:>5.2f} m"


def run_trial(
    name: str,
    survey: Survey,
    keep: Path | None = None,
    engine: str = "sim",
    workers: int = 1,
    measure: Callable[[Report, Path], dict[str, float]] | None = None,
) -> Trial:
    """Run and check. `keep` is a folder in which to leave the record. `measure` takes further figures from it."""
    started = time.monotonic()
    with _folder(keep and keep / name) as folder:
        try:
            path, out = survey.write(folder), folder / "run"
            if engine == "sim":
                run_sim(load_scenario(path), out, workers)
            else:
                command = [sys.executable, "-m", "icestake", "run", path, "--out", out]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
            report = check_runs(out, central=False)
            figures = measure(report, out) if measure else {}
        except Exception:  # one seed's crash is a finding, and must not hide the other seeds
            return Trial(name, None, time.monotonic() - started, failure=traceback.format_exc())
        return Trial(name, report.to_json(), time.monotonic() - started, figures)


@contextmanager
def _folder(keep: Path | None) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="icestake-trial-") as scratch:
        yield keep or Path(scratch)


def in_parallel(run: Callable[[Any], Trial], items: Iterable[Any], jobs: int) -> Iterator[Trial]:
    """In the order of `items`. Each trial has a fresh process, so its memory figure is its own."""
    warm_up()  # compiles the kernels once, for all the processes
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        yield from pool.map(run, items)


def parse_seeds(text: str) -> list[int]:
    spans = [part.split("-") for part in text.split(",")]
    return [seed for span in spans for seed in range(int(span[0]), int(span[-1]) + 1)]
