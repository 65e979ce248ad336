"""What an ideal observer makes of the campaign and of the small surveys: a floor under the stakes' own misses.

    python -m benchmarks.ideal recovery --seeds 1-200
    python -m benchmarks.ideal small --gps 6 --seeds 1-40

The observer is central, starts at the truth, and loses nothing to any fault. It knows every link's range but for
its fixed bias, and follows each receiver with the stakes' own filter. The checker judges what it publishes.
With `--loses-fixes` it goes without the fixes that no stake took, and forgets its tracks when every disk is wiped.
"""

import math
import tempfile
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import click
import numpy as np

from benchmarks import campaign, small
from benchmarks.trial import Trial, in_parallel, parse_seeds
from icestake.engines.sim import run_sim
from icestake.record.central import Central, solve
from icestake.record.check import check_runs
from icestake.record.network import read_network
from icestake.stake.bp.error_model import FREEDOM, MOST_SPARE
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import model_of
from icestake.stake.ports import Ellipse, Estimate, Fix, Frame, Output, StakeConfig
from icestake.stake.publish import slack
from icestake.world.builtin import NAMES, Survey
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.conditions import NO_GPS, Conditions
from icestake.world.instruments import Receivers
from icestake.world.scenario import Scenario, load_scenario


def _is_wiped(scenario: Scenario, t_s: float) -> bool:
    """Whether every disk was lost at once since the fix before."""
    since_s, everyone = t_s - scenario.hardware.gps.interval_s, len(scenario.stakes.ids)
    wipes = (fault for fault, rows in scenario.faults if fault.disk == "empty" and len(rows) == everyone)
    return any(since_s < fault.end_s <= t_s for fault in wipes)


def solutions(scenario: Scenario, knows_flow: bool, loses_fixes: bool = False) -> list[Central]:
    """One after each fix, with the ice's motion taken out. To know the flow is to average all fixes so far."""
    hardware, gps = scenario.hardware, scenario.hardware.gps
    exact = replace(hardware, ranging=replace(hardware.ranging, sigma_m=0.0, glitch_share=0.0))
    network = read_network(replace(scenario, hardware=exact))
    rows, model = network.rows[network.gps], model_of(scenario.sheet, scenario.box, scenario.round_s)
    receivers, filters = Receivers(scenario, rows), [Receiver(model) for _ in rows]
    total, solved, conditions = np.zeros((len(rows), 2)), [], Conditions(scenario, rows)
    for count, t_s in enumerate(np.arange(0.0, scenario.duration_s + 1, gps.interval_s).tolist(), 1):
        fixes, truth = (
            receivers.positions(np.arange(len(rows)), np.full(len(rows), t_s)),
            scenario.ice.positions(t_s, rows),
        )
        total += fixes - truth
        errors, noise_m = total / count, gps.sigma_m / math.sqrt(count)
        if not knows_flow:
            at_s = np.full(len(rows), t_s)
            lost = conditions.hit(NO_GPS, np.arange(len(rows)), at_s, at_s) & loses_fixes
            if loses_fixes and _is_wiped(scenario, t_s):
                filters = [each if is_lost else Receiver(model) for each, is_lost in zip(filters, lost, strict=True)]
            for each, (x, y), is_lost in zip(filters, fixes.tolist(), lost, strict=True):
                if not (is_lost and each.fixes):
                    each.take(Fix(t_s, x, y))
            tracks = [each.track(t_s) for each in filters]
            errors = np.array([(track.position.real, track.position.imag) for track in tracks]) - truth
            noise_m = float(np.median([track.noise_m for track in tracks]))
        fixed = network.xy[network.gps] + errors
        solved.append(solve(replace(network, fixes=fixed, gps_sigma_m=math.hypot(gps.bias_sigma_m, noise_m))))
    return solved


class Mouthpiece:
    """Stands in for a stake, and publishes the observer's estimate of it with the least slack that a stake uses."""

    def __init__(self, scenario: Scenario, solved: list[Central], config: StakeConfig, *_: object) -> None:
        self._scenario, self._solved, self._row = scenario, solved, scenario.stakes.index[config.id]
        self._now_s = 0.0

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        self._now_s = max(now_s, 0.0)
        return []

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        scenario, row = self._scenario, self._row
        central = self._solved[min(int(self._now_s // scenario.hardware.gps.interval_s), len(self._solved) - 1)]
        x, y = scenario.ice.positions(self._now_s, np.array([row]))[0] + central.xy[row] - central.network.xy[row]
        variances, axes = np.linalg.eigh(central.covariance[row])
        b, a = slack.radius(FREEDOM * MOST_SPARE) * np.sqrt(variances)
        region = (Ellipse(x, y, a, b, math.atan2(axes[1, 1], axes[0, 1])),)
        return Output([], Estimate(int(self._now_s), 0.0, x, y, 0.0, 0.0, 0.0, region), [], [])


def observe(named: tuple[str, Survey], knows_flow: bool = False, loses_fixes: bool = False) -> Trial:
    """Every stake must be planted from the start."""
    with tempfile.TemporaryDirectory(prefix="icestake-ideal-") as folder:
        scenario, out = load_scenario(named[1].write(folder)), Path(folder) / "run"
        solved = solutions(scenario, knows_flow, loses_fixes)
        run_sim(scenario, out, 1, make_stake=partial(Mouthpiece, scenario, solved))
        report = check_runs(out, central=False)
        return Trial(named[0], report.to_json(), 0.0, small.measure(report, out))


@click.group(help=__doc__.splitlines()[0])
def main() -> None:
    pass


SEEDS = click.option("--seeds", type=parse_seeds, default="1-20", show_default=True, help="Such as 1-200 or 3,9.")
JOBS = click.option("--jobs", type=click.IntRange(1), default=4, show_default=True, help="Runs at a time.")


@main.command(help="How often the observer breaks `recovery`.")
@SEEDS
@JOBS
@click.option(
    "--scenario", type=click.Choice([name for name in NAMES if name.startswith("storm")]), help="Default: the campaign."
)
@click.option("--knows-flow", is_flag=True, help="Also tell the observer how the ice moves.")
@click.option("--loses-fixes", is_flag=True, help="Let faults cost it the fixes that no stake could have kept.")
def recovery(seeds: list[int], jobs: int, scenario: str | None, knows_flow: bool, loses_fixes: bool) -> None:
    draw = BUILT_IN[scenario] if scenario else campaign.draw
    run = partial(observe, knows_flow=knows_flow, loses_fixes=loses_fixes)
    trials = in_parallel(run, [(str(seed), draw(seed)) for seed in seeds], jobs)
    broken = [trial.name for trial in trials if "recovery" in trial.broken]
    click.echo(f"{len(broken)} of {len(seeds)} break recovery: {', '.join(broken)}")


@main.command("small", help="How often the observer meets the goals of benchmarks.small.")
@SEEDS
@JOBS
@click.option("--gps", type=click.IntRange(3), default=6, show_default=True)
def small_surveys(seeds: list[int], jobs: int, gps: int) -> None:
    count = len(small.LAYOUTS)
    surveys = [(name, small.make_survey(name, count * seed, gps)) for seed in seeds for name in small.LAYOUTS]
    passed = np.reshape([small.passes(trial) for trial in in_parallel(observe, surveys, jobs)], (-1, count))
    for name, column in zip(small.LAYOUTS, passed.T, strict=True):
        click.echo(f"{name:<18} {column.sum()} of {len(seeds)} pass")
    click.echo(f"{passed.all(axis=1).sum()} of {len(seeds)} sets of {count} pass whole")


if __name__ == "__main__":
    main()
