"""Random faults on fresh layouts. Every run must keep all five promises.

    python -m benchmarks.campaign --seeds 1-200
    python -m benchmarks.campaign --seeds 1-5 --stakes 2000 --engine processes --jobs 1

A seed draws the layout, the faults and the run, so the seed and the options replay a failure.
"""

import sys
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.trial import Trial, in_parallel, parse_seeds, run_trial
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.tables import Stakes

KINDS = ("crash", "crash_loop", "empty_disk", "old_disk", "pause", "partition", "loss", "gps_outage", "silence")
QUIET_ROUNDS = 62  # recovery is judged only if 60 fault-free rounds follow
SPEED_BOUND_OVER_SPEED = 2.0
Table = dict[str, Any]


def draw(seed: int, stakes: int | None = None) -> Survey:
    """A layout with one or two episodes of overlapping faults. The first may fall in the cold start."""
    rng = np.random.default_rng([seed, 1])
    count = int(rng.integers(150, 401))
    count = stakes or count
    speed = float(rng.choice([0.0, 1.0, 14.0]))
    layout = Layout(
        stakes=count,
        gps=int(rng.integers(5, 9)) + count // 500,
        seed=seed,
        gps_pattern="spread" if rng.random() < 0.6 else "random",
        neighbours=rng.uniform(10, 14),
        speed_m_per_day=speed,
    )
    calm = survey(layout, 1, terrain={"max_speed_m_per_day": max(3.0, SPEED_BOUND_OVER_SPEED * speed)})
    faults: list[Table] = []
    start_s = ROUND_S * (rng.uniform(0, 20) if rng.random() < 0.4 else rng.uniform(50, 70))
    for _ in range(1 + (rng.random() < 0.25)):
        faults += _episode(calm.stakes, start_s, rng)
        end_s = max(fault["start_s"] + fault["duration_s"] for fault in faults)
        start_s = end_s + (QUIET_ROUNDS + 1) * ROUND_S
    if speed and rng.random() < 0.3:  # at most one, since surges multiply
        faults.append(_fault("surge", faults[0]["start_s"], faults[0]["duration_s"], {"all": True}, factor=1.9))
    duration_s = int(np.ceil(end_s / ROUND_S) + QUIET_ROUNDS) * ROUND_S
    return Survey(calm.stakes, calm.settings | {"duration_s": duration_s, "fault": faults})


def _episode(stakes: Stakes, start_s: float, rng: np.random.Generator) -> list[Table]:
    faults = []
    for kind in rng.choice(KINDS, rng.integers(2, 7)).tolist():
        at_s, select = start_s + ROUND_S * rng.uniform(0, 20), _selection(stakes, rng)
        lasts_s = ROUND_S * np.exp(rng.uniform(np.log(0.5), np.log(45)))
        if kind == "crash_loop":
            select = _frozen(select, stakes, rng)
            for _ in range(rng.integers(3, 9)):
                down_s, disk = ROUND_S * rng.uniform(0.1, 2), str(rng.choice(["keep", "empty"], p=[0.8, 0.2]))
                faults.append(_fault("crash", at_s, down_s, select, disk=disk))
                at_s += down_s + ROUND_S * rng.uniform(0.3, 3)
        elif kind.endswith("_disk"):
            faults.append(_fault("crash", at_s, lasts_s, select, disk=kind.removesuffix("_disk")))
        elif kind == "loss":
            faults.append(_fault(kind, at_s, lasts_s, select, loss=round(rng.uniform(0.5, 0.95), 2)))
        else:
            faults.append(_fault(kind, at_s, lasts_s, {"all": True} if kind == "gps_outage" else select))
    return faults


def _fault(kind: str, start_s: float, duration_s: float, select: Table, **keys: Any) -> Table:
    return {"kind": kind, "start_s": round(start_s), "duration_s": round(duration_s), **keys, "select": select}


def _selection(stakes: Stakes, rng: np.random.Generator) -> Table:
    form = rng.choice(["patch", "scattered", "gps", "all"], p=[0.55, 0.25, 0.12, 0.08])
    if form == "patch":
        centre = stakes.xy[rng.integers(len(stakes))]
        radius_m = np.quantile(np.hypot(*(stakes.xy - centre).T), rng.uniform(0.03, 0.5))
        return {"circle": np.r_[centre, radius_m].round(1).tolist()}
    if form == "scattered":
        return {"all": True, "share": round(rng.uniform(0.03, 0.5), 2)}
    if form == "gps":
        receivers = np.array(stakes.ids)[stakes.gps]
        return {"ids": rng.choice(receivers, rng.integers(1, len(receivers) + 1), replace=False).tolist()}
    return {"all": True}


def _frozen(select: Table, stakes: Stakes, rng: np.random.Generator) -> Table:
    """`share` draws afresh for each fault, but a crash loop must strike the same stakes each time."""
    if "share" not in select:
        return select
    return {"ids": sorted(rng.choice(stakes.ids, round(select["share"] * len(stakes)), replace=False).tolist())}


def run_seed(seed: int, stakes: int | None = None, engine: str = "sim", keep: Path | None = None) -> Trial:
    return run_trial(f"seed-{seed}", draw(seed, stakes), keep, engine)


def replay_command(seed: int, stakes: int | None = None, engine: str = "sim") -> str:
    size = f" --stakes {stakes}" if stakes else ""
    return f"python -m benchmarks.campaign --seeds {seed}{size} --engine {engine} --keep replay"


@click.command(help=__doc__.splitlines()[0])
@click.option("--seeds", type=parse_seeds, default="1-20", show_default=True, help="Such as 7, 1-200 or 3,9,20-25.")
@click.option("--stakes", type=click.IntRange(50), help="Default: drawn from 150 to 400.")
@click.option("--engine", type=click.Choice(["sim", "processes"]), default="sim", show_default=True)
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True, help="Runs at a time.")
@click.option("--keep", type=click.Path(path_type=Path), help="Keep the scenarios and records in this folder.")
def main(seeds: list[int], stakes: int | None, engine: str, jobs: int, keep: Path | None) -> None:
    broken: Counter[str] = Counter()
    failed = []
    run = partial(run_seed, stakes=stakes, engine=engine, keep=keep)
    for seed, trial in zip(seeds, in_parallel(run, seeds, jobs), strict=True):
        click.echo(f"{trial.name:<10} {trial.summary()}")
        if trial.broken:
            failed.append(seed)
            broken.update(trial.broken)
            click.echo(f"{trial.breaches()}\n    replay: {replay_command(seed, stakes, engine)}")
    click.echo(f"{len(seeds) - len(failed)} of {len(seeds)} runs kept every promise")
    if failed:
        click.echo(f"broken: {dict(broken)}; seeds {','.join(map(str, failed))}")
        sys.exit(1)


if __name__ == "__main__":
    main()
