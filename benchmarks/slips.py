"""How regions hold when a block of ice slips a few metres at once, with its receivers: `python -m benchmarks.slips`.

Each line is one survey. `missed` lists the rounds after the slip in which under 90% of the stakes were covered.
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np

from benchmarks.trial import keep_option, parse_seeds
from icestake.engines.firmware import warm_up
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from tests.stake.plots import Plot


class Ground(NamedTuple):
    columns: int
    rows: int
    receivers: int
    is_on_battery: bool = False
    is_paused: bool = False  # both banks, for 30 rounds from just before the slip
    slips_at: int = 61
    rounds: int = 220


GROUNDS = {
    "mains": Ground(6, 4, 6),
    "battery": Ground(6, 4, 6, True),
    "pause": Ground(6, 4, 6, True, True, rounds=250),
    "strip": Ground(13, 4, 8, True, False, 150, 260),
    "paused-strip": Ground(13, 4, 8, True, True, 150, 300),
    "wide": Ground(24, 8, 10, False, False, 120, 240),
}


def _trial(name: str, seed: int, by: complex, keep: Path | None) -> str:
    ground = GROUNDS[name]
    plot = Plot(ground.columns, ground.rows, lambda z: 0.5 + 0 * z, receivers=ground.receivers, seed=seed)
    edge_m = 22.5 * (ground.columns % 2)
    faults = [plot.fault("move", ground.slips_at, 0, plot.select(plot.places.real > edge_m), by_m=[by.real, by.imag])]
    if ground.is_paused:
        faults += [plot.fault("pause", ground.slips_at - 1, 30, plot.select(abs(plot.places.real - edge_m) < 90))]
    settings: dict[str, Any] = {"power": {}} if ground.is_on_battery else {}
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep / f"{name}-{seed}" if keep else Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        run_sim(plot.scenario(folder, ground.rounds, fault=faults if by else [], **settings), folder / "run", 1)
        report = check_runs(folder / "run", central=False)
        named = {row["about"] for row in report.run.record.table("alarms").to_pylist() if row["kind"] == "gps"}
    after = report.scores.part(slice(ground.slips_at, None))
    coverage = after.covered.mean(axis=1)
    missed = np.flatnonzero(coverage < 0.9)
    spans = [f"{each[0]}-{each[-1]}" for each in np.split(missed, np.flatnonzero(np.diff(missed) > 1) + 1) if len(each)]
    return (
        f"{name:<13}{seed:>5}  worst {coverage.min():.2f}  open {(after.usable & after.covered).mean():.3f}  "
        f"at the end {after.usable[-1].mean():.2f}  misled {after.misleading.sum()}  named receivers {len(named)}  "
        f"missed {len(missed):>2}  {' '.join(spans)}"
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(GROUNDS)))
@click.option("--seeds", default="1-4", show_default=True)
@click.option("--by", default="2.5", show_default=True, help="Metres apart, and along the gap: 2.5, or 1+2j.")
@click.option("--jobs", default=4, show_default=True)
@keep_option
def main(names: tuple[str, ...], seeds: str, by: str, jobs: int, keep: Path | None) -> None:
    warm_up()
    trials = product(names or GROUNDS, parse_seeds(seeds), [complex(by)], [keep])
    with ProcessPoolExecutor(jobs) as pool:
        for line in pool.map(_trial, *zip(*trials, strict=True)):
            click.echo(line)


if __name__ == "__main__":
    main()
