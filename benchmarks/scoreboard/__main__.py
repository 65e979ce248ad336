"""Weighs this tree against a commit, on the same surveys and seeds.

\b
    python -m benchmarks.scoreboard
    python -m benchmarks.scoreboard quick six-neighbours --seeds 1-4 --against 6bdf5b6
    python -m benchmarks.scoreboard frostmark --stakes 20000 --seeds 8101 --jobs 1 --workers 32

Each cell is a median over the seeds, but `need` and `misled` are the worst. docs/benchmarks.md explains the columns.
Results are kept in the user's cache folder, and reused while the source and the survey are the same.
It exits with 1 if this tree breaks a promise, other than `recovery`, in a run where the commit keeps it.
"""

import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from benchmarks.grounds import GROUNDS
from benchmarks.scoreboard.boards import BOARDS, is_ground, write_ground
from benchmarks.scoreboard.versions import Result, Version, last_commit
from benchmarks.trial import data_option, parse_seeds

COLUMNS = {
    "open": ".3f",
    "clear": ".3f",
    "handheld": ".3f",
    "usable": ".3f",
    "need": ".2f",
    "misled": ".0f",
    "to map": ".0f",
    "reopen": ".0f",
    "error m": ".2f",
    "reach m": ".2f",
    "bytes/h": ".0f",
    "CPU us": ".0f",
}
BY_WORST = ("need", "misled")
CORES = len(os.sched_getaffinity(0))
LISTS = "\n\n".join(f"{board}: {', '.join(names)}" for board, names in (BOARDS | {"generated": GROUNDS}).items())


def row(label: str, version: str, results: dict[int, Result]) -> str:
    cells = []
    for column, form in COLUMNS.items():
        values = [result.figures[column] for result in results.values() if column in result.figures]
        summary = max if column in BY_WORST else np.median
        cells.append(f"{summary(values):>9{form}}" if values else f"{'-':>9}")
    broken = [f"seed {seed}: {', '.join(result.broken)}" for seed, result in results.items() if result.broken]
    return f"{label:<26}{version:<10}{''.join(cells)}" + f"  BROKEN {'; '.join(broken)}" * bool(broken)


def newly_broken(old: dict[int, Result], new: dict[int, Result]) -> bool:
    return any({*new[seed].broken} - {*old[seed].broken, "recovery"} for seed in new)


def _grounds(_context: click.Context, _parameter: click.Parameter, given: tuple[str, ...]) -> list[str]:
    names = [name for each in given or ("open", "hostile") for name in BOARDS.get(each, (each,))]
    if unknown := [name for name in names if not is_ground(name)]:
        raise click.BadParameter(f"{', '.join(unknown)}: not a board, a generated ground or a folder of tests/cases")
    return list(dict.fromkeys(names))


@click.command(help=__doc__, epilog=f"NAMES are boards, generated grounds or folders of tests/cases.\n\n{LISTS}")
@click.argument("names", nargs=-1, callback=_grounds)
@click.option("--seeds", default="1-2", show_default=True, help="Such as 1-4,9.")
@click.option("--against", default=last_commit, help="A commit. Default: the one before the newest change to src/.")
@click.option("--each", is_flag=True, help="Print every seed by itself.")
@click.option("--reuse/--rerun", default=True, help="Rerun to compare CPU, which depends on what else is running.")
@click.option("--stakes", type=click.IntRange(1000), default=3000, help="Of frostmark, branching and ice-cap.")
@click.option("--jobs", type=click.IntRange(1), default=CORES, help="Runs at a time. Default: one for each core.")
@click.option("--workers", type=click.IntRange(1), default=1, show_default=True, help="Processes for each run.")
@data_option
def main(
    names: list[str],
    seeds: str,
    against: str,
    each: bool,
    reuse: bool,
    stakes: int,
    jobs: int,
    workers: int,
    data: Path,
) -> None:
    numbers, worse = parse_seeds(seeds), []
    with tempfile.TemporaryDirectory(prefix="icestake-scoreboard-") as scratch, ThreadPoolExecutor(jobs) as pool:
        folder = Path(scratch)
        versions = Version.of_commit(against, folder / "old"), Version.of_checkout(folder / "new")
        runs = {}
        for name in names:
            for seed in numbers:
                path = write_ground(name, seed, stakes, data, folder / "grounds" / f"{name}-{seed}")
                runs[name, seed] = [pool.submit(version.measure, path, workers, reuse) for version in versions]
        click.echo(" " * 36 + "".join(f"{column:>9}" for column in COLUMNS))
        try:
            for name in names:
                for part in [[seed] for seed in numbers] if each else [numbers]:
                    old, new = ({seed: runs[name, seed][side].result() for seed in part} for side in (0, 1))
                    click.echo(row(f"{name} {part[0]}" if each else name, versions[0].name, old))
                    click.echo(row("", versions[1].name, new))
                    worse += [name] * newly_broken(old, new)
        finally:
            pool.shutdown(cancel_futures=True)
    if worse:
        sys.exit(f"This tree breaks a promise that {versions[0].name} keeps, on {', '.join(dict.fromkeys(worse))}.")


if __name__ == "__main__":
    main()
