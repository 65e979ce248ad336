"""Loops: dense clusters far from GPS, with the variances of textbook belief propagation and with aligned particles."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.defences.common import Columns, Criterion, Outcome, ratio, run
from icestake.world.links import neighbour_counts
from icestake.world.scenario import Scenario

LAST_ROUNDS = 30
BANDS = {"up to 16": (0, 16), "17 to 50": (17, 50), "51 to 120": (51, 120), "over 120": (121, np.inf)}
MOST_COST_RATIO = 2.0  # of any band to the first; the last has about fifteen times the neighbours


def compare(scenario: Scenario, folder: Path, workers: int | None, undefended: bool = True) -> Columns:
    variants = ({"no alignment": ["alignment"]} if undefended else {}) | {"on": []}
    return {name: list(judge(run(scenario, folder / name, workers, off))) for name, off in variants.items()}


def judge(outcome: Outcome) -> Iterator[Criterion]:
    rows, scores = outcome.group("cluster"), outcome.report.scores
    clusters = [outcome.group(name) for name in outcome.scenario.stakes.group_names if name[7:].isdigit()]
    worst = min(outcome.share(scores.covered, each)[-LAST_ROUNDS:].mean() for each in clusters)
    yield outcome.promises()
    yield Criterion("coverage of all stakes, worst round", outcome.report.measures["worst_coverage"], ".1%", least=0.9)
    yield Criterion("cluster coverage, whole run", outcome.share(scores.covered, rows).mean(), ".1%", least=0.9)
    yield Criterion("coverage of the worst cluster, last 30 rounds", worst, ".1%", least=0.9)
    yield Criterion("cluster stakes usable at the end", outcome.share(scores.usable, rows)[-1], ".1%", least=0.9)
    yield Criterion("their median error (m)", np.median(scores.error_m[-1, rows]))
    yield Criterion("their median reach (m)", np.median(scores.reach_m[-1, rows]))
    moves = _moves_over_reach(outcome)
    yield Criterion("move a round over reach, median cluster stake", np.median(moves[rows]), ".3f")
    yield Criterion("move a round over reach, worst of all stakes", moves.max(), ".3f", most=0.1)
    yield from _costs(outcome)


def _moves_over_reach(outcome: Outcome) -> np.ndarray:
    """Each stake's mean over the last rounds."""
    everyone = np.arange(len(outcome.scenario.stakes))
    rounds = [now for _, now in outcome.published(everyone, -LAST_ROUNDS - 1)]
    points, reach_m = np.array([now.x + 1j * now.y for now in rounds]), np.array([now.reach_m for now in rounds])
    return (np.abs(np.diff(points, axis=0)) / reach_m[1:]).mean(axis=0)


def _costs(outcome: Outcome) -> Iterator[Criterion]:
    """Means by band of neighbour count, and the dearest band over the sparsest."""
    counts = neighbour_counts(outcome.scenario)
    bands = {name: (low <= counts) & (counts <= high) for name, (low, high) in BANDS.items()}
    costs = {
        "CPU": ("µs a round", np.array([1e6 * each.cpu_s for each in outcome.inside]) / outcome.scenario.rounds),
        "memory": ("KiB of state", np.array([each.memory_bytes for each in outcome.inside]) / 1024),
        "bytes": ("an hour", outcome.bytes_per_hour.mean(axis=0)),
    }
    yield Criterion("most neighbours", counts.max(), ".0f")
    for cost, (unit, values) in costs.items():
        means = {name: values[band].mean() for name, band in bands.items() if band.any()}
        yield from (Criterion(f"{cost} ({unit}), {name} neighbours", mean, ",.0f") for name, mean in means.items())
        dearest = ratio(max(means.values()), next(iter(means.values())))
        yield Criterion(f"{cost}, dearest band over sparsest", dearest, most=MOST_COST_RATIO, timed=cost == "CPU")
