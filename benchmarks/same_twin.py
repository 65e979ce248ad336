"""Shows whether the stake's compiled twin gives the rows of the plain stake, on the path that `icestake run` takes.

    python -m benchmarks.same_twin [SCENARIOS]

Without any, it runs the surveys of `same_record` and the table of cases. It exits with 1 if any table differs, or if
the twin has had to give way to the plain stake.
"""

import logging
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import click
import pyarrow.parquet as pq

from benchmarks import same_record
from benchmarks.cases import CASES
from icestake.cores import cores, forked_map
from icestake.engines.sim import run, run_sim
from icestake.engines.sim.twin import builds
from icestake.world.scenario import load_scenario


def rows(folder: Path) -> dict[str, list[str]]:
    """Of every table of a run, also those in folders within folders, and of its logs."""
    tables: dict[str, list[str]] = {}
    for path in folder.rglob("*.parquet"):
        tables.setdefault(str(path.parent.relative_to(folder)), []).extend(map(repr, pq.read_table(path).to_pylist()))
    notes = [line for path in folder.glob("logs/*") for line in path.read_text().splitlines()]
    return {name: sorted(each) for name, each in (tables | {"logs": notes}).items()}


@contextmanager
def compiling(wish: str) -> Iterator[list[str]]:
    """Yields a list of what the sim says of a twin that it does not use."""
    said: list[str] = []
    ear = logging.Handler(logging.INFO)
    ear.emit = lambda record: said.extend([ear.format(record)] * ("plain" in str(record.msg)))
    for each in (run.log, builds.log):
        each.addHandler(ear)
    try:
        with mock.patch.dict(os.environ, {builds.SWITCH: wish}):
            yield said
    finally:
        for each in (run.log, builds.log):
            each.removeHandler(ear)


def differences(scenario: str | Path, workers: int = 1) -> list[str]:
    with tempfile.TemporaryDirectory(prefix="icestake-same-twin-") as scratch:
        with compiling("always") as said:
            run_sim(load_scenario(scenario), Path(scratch, "twin"), workers)
        with compiling("never"):
            run_sim(load_scenario(scenario), Path(scratch, "plain"), workers)
        twin, plain = rows(Path(scratch, "twin")), rows(Path(scratch, "plain"))
    return said + [f"{name} differs" for name in sorted(twin | plain) if twin.get(name) != plain.get(name)]


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1)
@click.option("--jobs", default=cores(), type=click.IntRange(1), help="Surveys at a time.")
def main(scenarios: tuple[str, ...], jobs: int) -> None:
    with tempfile.TemporaryDirectory(prefix="icestake-same-twin-") as scratch:
        surveys = [same_record.survey(name, Path(scratch, name)) for name in same_record.SURVEYS]
        cases = sorted(each.with_name("scenario.toml") for each in CASES.glob("*/expect.toml"))
        paths = scenarios or [*surveys, *cases]
        is_same = True
        for path, found in zip(paths, forked_map(differences, paths, jobs, len(paths)), strict=True):
            click.echo(f"{path}: {'; '.join(found) or 'the same'}")
            is_same &= not found
    sys.exit(0 if is_same else 1)


if __name__ == "__main__":
    main()
