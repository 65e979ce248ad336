"""What taking turns could gain on a channel whose frames collide: a model of the air alone, with no stakes.

Run from the repository root: python -m benchmarks.turn_taking

Each stake sends one burst a round. It prints the share of bursts that no other overlaps at a stake within ranging's
reach, the share of links that get under a tenth through, and the mean wait from a wake to its burst.
"""

from collections.abc import Callable

import click
import numpy as np
from scipy.spatial.distance import cdist

from icestake.world.schedule import SLOTS

ROUND_S, ROUNDS, RANGING_M = 60.0, 40, 90.0
SIDE = 6.0  # of the square, in radio ranges. Only links that are two ranges inside it count
SYNC_S = 0.15  # what about 25 frames tell of the time, with a deviation of 0.7 s each from jitter and ticks
CLOCK_ERROR_S = 2.0
CASES = {  # stakes in earshot, the radio's range, and a burst's length
    "sheet, cold start": (21, 120.0, 1.1),
    "sheet, settled": (21, 120.0, 0.55),
    "crowd": (90, 90.0, 0.27),
}


class Ground:
    def __init__(self, earshot: int, radio_m: float, burst_s: float, seed: int) -> None:
        self.rng = rng = np.random.default_rng(seed)
        self.count, self.burst_s = round(earshot * SIDE**2 / np.pi), burst_s
        xy = rng.uniform(-SIDE / 2, SIDE / 2, (self.count, 2))
        apart = cdist(xy, xy)
        self.hears = apart < 1  # itself too, since a radio is half duplex
        self.links = (apart > 0) & (apart < RANGING_M / radio_m) & (abs(xy).max(axis=1) < SIDE / 2 - 2)
        self._slots = rng.integers(SLOTS, size=self.count)

    def wakes_s(self) -> np.ndarray:
        return (self._slots + self.rng.random(self.count)) * ROUND_S / SLOTS

    def turns_s(self, rivals: np.ndarray, guard_s: float) -> np.ndarray:
        """In a random order, each stake takes the turn that the fewest of its rivals have taken."""
        turns = int(ROUND_S / (self.burst_s + guard_s))
        taken, chosen = np.zeros((self.count, turns)), np.zeros(self.count)
        for stake in self.rng.permutation(self.count):
            chosen[stake] = turn = int(np.argmin(taken[stake] + self.rng.random(turns)))
            taken[rivals[stake], turn] += 1
        return chosen * ROUND_S / turns

    def schemes(self) -> dict[str, Callable[[np.ndarray], np.ndarray]]:
        """Each gives the starts of a round's bursts from its wakes."""
        rng, count, heard = self.rng, self.count, self.hears.astype(np.float32)
        own_s, agreed_s = rng.uniform(-CLOCK_ERROR_S, CLOCK_ERROR_S, count), rng.normal(0, SYNC_S, count)
        fixed_s, two_hops_s = self.turns_s(self.hears, 2 * SYNC_S), self.turns_s(heard @ heard > 0, 2 * SYNC_S)
        return {
            "at the wake": lambda wakes_s: wakes_s,
            "anywhere in the round": lambda _: rng.uniform(0, ROUND_S, count),
            "turns in earshot, own clocks": lambda _: self.turns_s(self.hears, 2 * SYNC_S) + own_s,
            "turns in earshot, agreed time": lambda _: self.turns_s(self.hears, 2 * SYNC_S) + agreed_s,
            "the same, fixed": lambda _: fixed_s + agreed_s,
            "fixed over two hops, agreed time": lambda _: two_hops_s + agreed_s,
        }

    def passes(self, starts_s: np.ndarray) -> np.ndarray:
        """For each link, whether its sender's burst was alone at its listener."""
        gaps_s = abs((starts_s[:, None] - starts_s + ROUND_S / 2) % ROUND_S - ROUND_S / 2)
        return ((gaps_s < self.burst_s).astype(np.float32) @ self.hears)[self.links] == 1


@click.command(help=__doc__)
@click.option("--seed", default=1, show_default=True)
def main(seed: int) -> None:
    for case, terms in CASES.items():
        ground = Ground(*terms, seed)
        for name, scheme in ground.schemes().items():
            wakes_s = np.array([ground.wakes_s() for _ in range(ROUNDS)])
            starts_s = np.array([scheme(each) for each in wakes_s])
            shares = np.mean([ground.passes(each) for each in starts_s], axis=0)
            dead, wait_s = np.mean(shares < 0.1), np.mean((starts_s - wakes_s) % ROUND_S)
            click.echo(f"{case:<18} {name:<33} clear {shares.mean():.2f}, dead links {dead:.2f}, wait {wait_s:.0f} s")


if __name__ == "__main__":
    main()
