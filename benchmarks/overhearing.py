"""What third stakes' copies of readings gain and cost.

In the `wipe` grounds one stake in thirty dies, and its four nearest neighbours lose their disks 20 rounds later.
Run from the repository root: python -m benchmarks.overhearing --help
"""

import itertools
import resource
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import click
import numpy as np

from benchmarks.trial import Trial, in_parallel, parse_seeds, run_trial
from icestake.record.gathering import gather
from icestake.record.reader import Record
from icestake.record.report import Report
from icestake.stake.ledger.disk import Changes
from icestake.storage.holdings import not_in
from icestake.storage.memory import MemoryDisk
from icestake.world.builtin import Layout, Survey, survey


def wiped(seed: int, at_round: int = 70, **radio: Any) -> Survey:
    drawn = survey(Layout(90, 5, seed), at_round + 80, radio=radio)
    ids, xy = np.array(drawn.stakes.ids), drawn.stakes.xy
    dead = np.random.default_rng(seed).permutation(np.flatnonzero(~drawn.stakes.gps))[: len(ids) // 30]
    near = np.setdiff1d([np.argsort(np.hypot(*(xy - xy[each]).T))[1:5] for each in dead], dead)
    wipe = {"kind": "crash", "disk": "empty"}
    drawn.settings["fault"] = [
        wipe | {"start_s": at_round * 60, "select": {"ids": ids[dead].tolist()}},
        wipe | {"start_s": (at_round + 20) * 60, "duration_s": 60, "select": {"ids": ids[near].tolist()}},
    ]
    return drawn


GROUNDS: dict[str, Callable[[int], Survey]] = {
    "wipe": wiped,
    "wipe-collisions": lambda seed: wiped(seed, collisions=True),
    "wipe-scarce": lambda seed: wiped(seed, budget_bytes_per_hour=1800),
    "wipe-scarce-later": lambda seed: wiped(seed, 400, budget_bytes_per_hour=1800),
    "calm": lambda seed: survey(Layout(300, 6, seed), 240),
    "batteries": lambda seed: survey(Layout(40, 5, seed), 1440, power={}),
    "crowd": lambda seed: survey(Layout(400, 6, seed, clusters=(300,), cluster_neighbours=250), 90),
    "month": lambda seed: survey(Layout(50, 5, seed, speed_m_per_day=0.1), 30 * 48, round_s=1800),
    "days": lambda seed: survey(Layout(60, 5, seed, speed_m_per_day=0.1), 4 * 1440),
}


def trial(item: tuple[str, int]) -> Trial:
    syncs, commit = itertools.count(), MemoryDisk.commit

    def counted(disk: MemoryDisk, changes: Changes) -> None:
        next(syncs)
        commit(disk, changes)

    def measure(report: Report, run: Path) -> dict[str, float]:
        figures = {"cpu_s": time.process_time(), "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024}
        record, held, stakes = Record(run), gather([run]).on_disks, report.to_json()["stakes"]
        holders = held.group_by("reading").aggregate([([], "count_all")])["count_all"].to_numpy()
        energy = record.table("energy")
        return figures | {
            "acks": record.count("acks"),
            "lost": len(not_in(record.table("acks"), held)),
            "median_holders": float(np.median(holders)),
            "per_cent_under_3": 100 * float(np.mean(holders < 3)),
            "rows_a_stake": len(held) / stakes,
            "most_rows": max(held["stake"].value_counts().field("counts").to_pylist()),
            "bytes_a_stake": float(record.table("traffic")["bytes"].to_numpy().sum()) / stakes,
            "syncs_a_stake": next(syncs) / stakes,
            "mwh": 1000 * float(np.sort(energy["wh"].to_numpy())[-stakes:].sum()) / stakes,
        }

    with patch.object(MemoryDisk, "commit", counted):
        return run_trial("{}-{}".format(*item), GROUNDS[item[0]](item[1]), measure=measure)


@click.command(help=__doc__)
@click.argument("grounds", nargs=-1, type=click.Choice(list(GROUNDS)))
@click.option("--seeds", type=parse_seeds, required=True)
@click.option("--jobs", type=click.IntRange(1), default=8, show_default=True)
def main(grounds: tuple[str, ...], seeds: list[int], jobs: int) -> None:
    for each in in_parallel(trial, itertools.product(grounds or GROUNDS, seeds), jobs):
        click.echo(f"{each.name:<20} {each.summary()} {each.breaches()}")
        click.echo(
            "    " + "  ".join(f"{name} {value:,.1f}".removesuffix(".0") for name, value in each.figures.items())
        )


if __name__ == "__main__":
    main()
