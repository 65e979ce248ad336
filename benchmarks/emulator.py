"""What the sim engine costs when stakes do next to nothing: python -m benchmarks.emulator --stakes 20000"""

import tempfile
from collections.abc import Sequence
from pathlib import Path

import click

from icestake.engines.sim import run_sim
from icestake.stake.ports import (
    ADDRESS_BYTES,
    Ellipse,
    Estimate,
    Fix,
    Frame,
    Output,
    Pattern,
    Sleep,
    StakeConfig,
    Window,
    address,
)
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario

ESTIMATE = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 1.0, 1.0, 0.0),))
WINDOWS, CALLS = (Window(0.0, 10.0, 60.0),), (Pattern(8, b"\xff", b"!"),)


class Chatterer:
    """Spends about its whole budget: one 120-byte frame and one ranging exchange a round."""

    def __init__(self, config: StakeConfig, disk: object, now_s: float) -> None:
        self.output = Output([address(config.id).to_bytes(120, "little")], ESTIMATE, [], [])

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        return [int.from_bytes(frames[0].payload[:ADDRESS_BYTES], "little")] if frames else []

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        return self.output


class Dozer(Chatterer):
    """Does that once in ten rounds. On a battery it wakes, listens and answers in the first 10 s of a round."""

    def __init__(self, config: StakeConfig, disk: object, now_s: float) -> None:
        super().__init__(config, disk, now_s)
        rounds, share = divmod(address(config.id) % 10_000 / 1000, 1)
        self.turn_s = 60 * rounds + share * (9 if config.sheet.power else 60)

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        self.wake_s = self.turn_s + 600 * (((timer_s or 0.0) - self.turn_s) // 600 + 1)
        return super().listen(now_s, frames, fixes)

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        return self.output._replace(sleep=Sleep(self.wake_s, WINDOWS, WINDOWS, CALLS))


@click.command(help=__doc__)
@click.option("--stakes", default=20_000)
@click.option("--rounds", default=30)
@click.option("--workers", default=4)
@click.option("--clusters", default=0, help="Dense clusters of 900 stakes.")
@click.option("--collisions", is_flag=True)
@click.option("--doze", is_flag=True, help="Stakes wake once in ten rounds.")
@click.option("--power", is_flag=True)
@click.option("--seed", default=1)
def main(
    stakes: int, rounds: int, workers: int, clusters: int, collisions: bool, doze: bool, power: bool, seed: int
) -> None:
    layout = Layout(stakes, gps=max(3, stakes // 333), seed=seed, clusters=(900,) * clusters)
    with tempfile.TemporaryDirectory() as folder:
        tables = {"radio": {"collisions": collisions}} | ({"power": {}} if power else {})
        scenario = load_scenario(survey(layout, rounds, **tables).write(folder))
        usage = run_sim(scenario, Path(folder) / "run", workers, make_stake=Dozer if doze else Chatterer)
    print(
        f"{usage.stakes} stakes, {usage.workers} workers: {usage.cpu_s / (stakes * rounds) * 1e6:.1f} us of CPU per "
        f"stake-round, {usage.wall_s:.1f} s, {usage.peak_memory_bytes / usage.workers / 2**20:.0f} MiB a worker"
    )


if __name__ == "__main__":
    main()
