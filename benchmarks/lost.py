"""How often the `lost` alarm is right, on fresh layouts.

python -m benchmarks.lost --seeds 1-8
"""

from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks.trial import Trial, in_parallel, parse_seeds, run_trial
from icestake.record.report import Report
from icestake.world.builtin import Layout, survey
from icestake.world.builtin.scenarios import ROUND_S

STAKES, FIRST_ROUND, ROUNDS = 150, 30, 150
# The fault's kind, and how many stakes around a random one it takes for good.
EVENTS = {
    "calm": ("crash", 0),
    "one": ("crash", 1),
    "three": ("crash", 3),
    "five": ("crash", 5),
    "twelve": ("crash", 12),
    "storm": ("silence", 40),
}


def _alarms(gone: list[str], report: Report, _: Path) -> dict[str, float]:
    first_s: dict[str, float] = {}
    for row in report.run.record.table("alarms").sort_by("t_s").to_pylist():
        if row["kind"] == "lost":
            first_s.setdefault(row["about"], row["t_s"])
    rounds = [first_s[stake] / ROUND_S - FIRST_ROUND for stake in gone if stake in first_s]
    return {"gone": len(gone), "named": len(rounds), "others": len(first_s) - len(rounds), "rounds": sum(rounds)}


def run_event(job: tuple[str, int], neighbours: float) -> Trial:
    (kind, count), seed = EVENTS[job[0]], job[1]
    drawn = survey(Layout(STAKES, gps=5, seed=seed, neighbours=neighbours), ROUNDS)
    xy = drawn.stakes.xy
    nearest = np.argsort(np.hypot(*(xy - xy[np.random.default_rng(seed).integers(STAKES)]).T))
    gone = [drawn.stakes.ids[row] for row in nearest[:count]]
    drawn.settings["fault"] = [{"kind": kind, "start_s": FIRST_ROUND * ROUND_S, "select": {"ids": gone}}]
    return run_trial(f"{job[0]}-{seed}", drawn, measure=partial(_alarms, gone))


@click.command(help=__doc__.splitlines()[0])
@click.option("--seeds", type=parse_seeds, default="1-8", show_default=True)
@click.option("--neighbours", type=click.FloatRange(3), default=12.0, show_default=True)
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True)
def main(seeds: list[int], neighbours: float, jobs: int) -> None:
    for event in EVENTS:
        trials = list(in_parallel(partial(run_event, neighbours=neighbours), [(event, seed) for seed in seeds], jobs))
        gone, named, others, rounds = np.sum([list(trial.figures.values()) for trial in trials], axis=0)
        after = f", after {rounds / named:.0f} rounds" if named else ""
        click.echo(f"{event:<6} {named:.0f} of {gone:.0f} silent stakes named{after}; {others:.0f} others named")


if __name__ == "__main__":
    main()
