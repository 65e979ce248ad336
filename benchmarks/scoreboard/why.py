"""Records every stake's error budget in the sim, and prints what closes the ground.

\b
    python -m benchmarks.scoreboard.why six-neighbours --seed 3 --out budgets.parquet

NAME is a ground of the scoreboard, or a scenario file.
"""

import math
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.scoreboard.boards import is_ground, write_ground
from benchmarks.trial import data_option
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.record.causes import CAUSES
from icestake.record.run import open_run
from icestake.stake.ledger.disk import Disk
from icestake.stake.ports import Output, StakeConfig
from icestake.world.scenario import Scenario, load_scenario


def record_budgets(scenario: Scenario, out: Path) -> list[dict[str, Any]]:
    """A row for each wake of each stake."""
    rows = []

    class Explained(Stake):
        def __init__(self, config: StakeConfig, disk: Disk, now_s: float) -> None:
            super().__init__(config, disk, now_s)
            self._name = config.id

        def speak(self, ranges_m: Sequence[float | None]) -> Output:
            output = super().speak(ranges_m)
            last = output.estimate
            reach_m = max(math.hypot(lobe.x - last.x, lobe.y - last.y) + lobe.a for lobe in last.region)
            rows.append({"stake": self._name, "epoch": last.epoch, "reach_m": reach_m} | self.explain()._asdict())
            return output

    run_sim(scenario, out, 1, make_stake=Explained)
    return rows


def closed_shares(run: Path) -> dict[str, float]:
    """Of all stake-rounds that have an estimate, by the cause of each closed region."""
    record, counts, total = open_run([run]), np.zeros(len(CAUSES)), 0
    for now in record.record.snapshots(record.ends_s):
        counts, total = counts + np.bincount(now.cause[~now.usable], minlength=len(CAUSES)), total + len(now)
    return {cause: count / total for cause, count in zip(CAUSES, counts.tolist(), strict=True) if count}


@click.command(help=__doc__)
@click.argument("name")
@click.option("--seed", default=1, show_default=True, help="Of a ground.")
@click.option("--stakes", type=click.IntRange(1000), default=3000, help="Of frostmark, branching and ice-cap.")
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="A Parquet file for all the rows.")
@data_option
def main(name: str, seed: int, stakes: int, out: Path | None, data: Path) -> None:
    if not (is_ground(name) or Path(name).is_file()):
        raise click.BadParameter(f"{name} is neither a ground nor a scenario file")
    with tempfile.TemporaryDirectory(prefix="icestake-why-") as scratch:
        path = write_ground(name, seed, stakes, data, Path(scratch) / "ground") if is_ground(name) else Path(name)
        rows = record_budgets(load_scenario(path), Path(scratch) / "run")
        shares = closed_shares(Path(scratch) / "run")
    if out:
        pq.write_table(pa.Table.from_pylist(rows), out)
    click.echo(f"{'closed by':<22}share of all stake-rounds")
    for cause, share in sorted(shares.items(), key=lambda each: -each[1]):
        click.echo(f"{cause:<22}{share:.3f}  {CAUSES[cause]}")


if __name__ == "__main__":
    main()
