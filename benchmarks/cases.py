"""Runs the table of cases: each folder of tests/cases with an `expect.toml`, judged from its record alone.

\b
    python -m benchmarks.cases --quick
    python -m benchmarks.cases rift cliff --seeds 1-20 --without DEFENCE

The tests run each case on its own seeds. This runs it on others, or with a defence off, and counts what it misses.
CONTRIBUTING.md explains the keys of `expect.toml`.
"""

import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Literal

import click
import numpy as np
from pydantic import Field

from benchmarks.trial import parse_seeds
from icestake.cores import cores
from icestake.engines.firmware import warm_up
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.report import Report
from icestake.record.scores import Scores
from icestake.stake.publish.monitors import MONITORS
from icestake.world.document import Table, read_document
from icestake.world.scenario import load_scenario

CASES = Path(__file__).resolve().parents[1] / "tests" / "cases"
DEFENCES = "particles", "alignment", "modes", "widening", "censoring", "map", *MONITORS
MEASURES: dict[str, Callable[[Scores], np.ndarray]] = {  # each gives a value for every round
    "coverage": lambda scores: scores.covered.mean(axis=1),
    "usable_share": lambda scores: scores.usable.mean(axis=1),
    "open_share": lambda scores: (scores.usable & scores.covered).mean(axis=1),
    "closed_stakes": lambda scores: (~scores.usable).sum(axis=1),
    "misleading_stakes": lambda scores: scores.misleading.sum(axis=1),
    "usable_uncovered_stakes": lambda scores: (scores.usable & ~scores.covered).sum(axis=1),
}


class Limit(Table):
    """On a measure, over the rounds from `first` to `last`. Rounds count from 1, or back from -1."""

    measure: Literal[*MEASURES]
    of: Literal["each", "mean", "highest"] = "each"
    first: int = 1
    last: int = -1
    least: float | None = None
    above: float | None = None
    most: float | None = None

    def misses(self, report: Report) -> Iterator[str]:
        values = MEASURES[self.measure](report.scores)
        first, last = (each if each > 0 else len(values) + 1 + each for each in (self.first, self.last))
        values = {"each": np.array, "mean": np.mean, "highest": np.max}[self.of](values[first - 1 : last])
        for word, holds, worst in (
            ("least", np.greater_equal, np.min),
            ("above", np.greater, np.min),
            ("most", np.less_equal, np.max),
        ):
            if (limit := getattr(self, word)) is not None and not holds(worst(values), limit):
                yield f"{self.measure} ({self.of}, rounds {first} to {last}) is {worst(values):.3g}; {word} = {limit}"


class Alarm(Table):
    """Names every stake that a fault selects, between two rounds, or `never` names any other."""

    kind: str
    fault: int | None = None
    first: float = 0
    last: float | None = None
    never: bool = False

    def misses(self, report: Report) -> Iterator[str]:
        scenario = report.run.scenario
        struck = (
            set() if self.fault is None else {scenario.stakes.ids[row] for row in scenario.faults[self.fault].stakes}
        )
        named = {
            row["about"]
            for row in report.run.record.table("alarms").to_pylist()
            if row["kind"] == self.kind and row["raised"]
            if self.first <= row["t_s"] / scenario.round_s <= (self.last or np.inf)
        }
        if wrong := sorted(named - struck if self.never else struck - named):
            yield f"`{self.kind}` {'names' if self.never else 'does not name'} {', '.join(wrong[:8])}"


class Case(Table):
    shows: str
    seeds: list[int] = Field(default_factory=list)
    quick: bool = False
    recovery: bool = False
    moves_over_a_tenth: bool = False  # coverage counts moved stakes, so no design could then keep `honest`
    limit: list[Limit] = Field(default_factory=list)
    alarm: list[Alarm] = Field(default_factory=list)

    def misses(self, report: Report) -> list[str]:
        is_asked = {"recovery": self.recovery, "honest": not self.moves_over_a_tenth}
        promises = {name: each for name, each in report.promises.items() if is_asked.get(name, True)}
        found = [f"`{name}`: {each.breaches[0].message}" for name, each in promises.items() if not each.holds]
        found += report.unjudged
        if report.handhelds and not (report.handhelds["safe"] and report.handhelds["within_budget"]):
            found.append("a handheld is unsafe, or over its budget")
        return found + [miss for each in (*self.limit, *self.alarm) for miss in each.misses(report)]


def table() -> dict[str, Case]:
    return {path.parent.name: read_document(path, Case) for path in sorted(CASES.glob("*/expect.toml"))}


def misses(name: str, seed: int | None, without: frozenset[str] = frozenset()) -> list[str]:
    with tempfile.TemporaryDirectory(prefix="icestake-case-") as folder:
        run_sim(load_scenario(CASES / name / "scenario.toml", seed), folder, 1, without)
        return read_document(CASES / name / "expect.toml", Case).misses(check_runs(folder, central=False))


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(table())), metavar="[CASES]...")
@click.option("--quick", is_flag=True, help="Only the quick tier.")
@click.option("--seeds", help="In place of each case's own, such as 1-20.")
@click.option("--without", multiple=True, type=click.Choice(DEFENCES), metavar="NAME", help="A defence to switch off.")
@click.option("--jobs", type=int, default=cores())
def main(names: tuple[str, ...], quick: bool, seeds: str | None, without: tuple[str, ...], jobs: int) -> None:
    cases = {name: case for name, case in table().items() if name in (names or [name]) and case.quick >= quick}
    warm_up()
    with ProcessPoolExecutor(jobs) as pool:
        runs = {
            name: {
                seed: pool.submit(misses, name, seed, frozenset(without))
                for seed in (parse_seeds(seeds) if seeds else case.seeds or [None])
            }
            for name, case in cases.items()
        }
        for name, of_case in runs.items():
            missed = {seed: found for seed, run in of_case.items() if (found := run.result())}
            click.echo(f"{name}: {len(missed)} of {len(of_case)} missed")
            for seed, found in missed.items():
                click.echo(f"    seed {'of the case' if seed is None else seed}: {'; '.join(found)}")
    sys.exit(any(run.result() for of_case in runs.values() for run in of_case.values()))


if __name__ == "__main__":
    main()
