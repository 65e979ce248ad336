"""How fast news crosses a glacier, and how evenly the sim's workers are loaded: python -m benchmarks.schedule"""

import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import click
import numpy as np

from benchmarks.emulator import ESTIMATE
from icestake.engines.sim import run as sim
from icestake.stake.ports import Fix, Frame, Output
from icestake.world import schedule, wakeups
from icestake.world.draws import stake_keys
from icestake.world.links import neighbour_counts
from icestake.world.placement import place
from icestake.world.scenario import Scenario, load_scenario


def flood_rounds(scenario: Scenario, slots: int) -> np.ndarray:
    """Rounds until each stake has news that starts at the GPS stakes and is repeated in a 120-byte frame."""
    told_s = []

    class Gossip:
        def __init__(self, *_: object) -> None:
            self.told = False

        def listen(
            self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
        ) -> list[int]:
            if not self.told and (frames or fixes):
                self.told = True
                told_s.append(now_s)
            return []

        def speak(self, ranges_m: Sequence[float | None]) -> Output:
            return Output([bytes(120)] * self.told, ESTIMATE, [], [])

    with (
        patch.object(schedule, "SLOTS", slots),
        patch.object(wakeups, "SLOTS", slots),
        patch.object(sim, "SLOTS", slots),
        tempfile.TemporaryDirectory() as folder,
    ):
        sim.run_sim(scenario, Path(folder) / "run", 1, make_stake=Gossip)
    return np.array(told_s) / scenario.round_s


def idle_factor(scenario: Scenario, owners: np.ndarray, cost: np.ndarray) -> float:
    """A round's time when each step waits for its slowest worker, over its time with a perfect balance."""
    load = np.zeros((schedule.SLOTS, owners.max() + 1))
    np.add.at(load, (schedule.slots(stake_keys(scenario.seed, scenario.addresses)), owners), cost)
    return load.max(axis=1).sum() / load.mean(axis=1).sum()


@click.command(help=__doc__)
@click.option("--seed", default=1)
@click.option("--workers", default=32)
def main(seed: int, workers: int) -> None:
    scenario = load_scenario("frostmark", seed)
    degree = neighbour_counts(scenario)
    loud = ~scenario.stakes.in_group("storm")
    costs = {"80 + neighbours": 80 + degree, "with the storm idle": (80 + degree) * loud, "equal": np.ones(len(degree))}
    for name, owners in (
        ("one region", place(scenario, workers)),
        ("by slot and work", sim.share_out(scenario, workers)),
    ):
        print(f"{name}:", ", ".join(f"{kind} {idle_factor(scenario, owners, c):.2f}" for kind, c in costs.items()))
    scenario = replace(scenario, duration_s=25 * scenario.round_s)
    for slots in (1, 2, 4, 8, 16, 32):
        rounds = flood_rounds(scenario, slots)
        median, late = np.percentile(rounds, [50, 99])
        print(f"{slots} slots: {len(rounds)} stakes told; median {median:.2f} rounds, 99th percentile {late:.2f}")


if __name__ == "__main__":
    main()
