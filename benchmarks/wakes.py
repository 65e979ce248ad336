"""What wakes settled stakes on batteries, and what they draw: python -m benchmarks.wakes plain crowd --seeds 1-2

The surveys have collisions, drifting clocks and a gateway. `plain` and `crowd` are calm, and `season` has a death and a
storm. Everything is counted from `--from` on, for stakes without GPS that are not the gateway.
"""

import math
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import click
import numpy as np
import pyarrow.parquet as pq

from benchmarks.trial import in_parallel, parse_seeds
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.ports import Fix, Frame, Output, StakeConfig
from icestake.stake.schedule.planner import Effort
from icestake.stake.stake import Stake
from icestake.world import energy
from icestake.world.builtin import Layout, Survey, sites, survey
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.scenario import load_scenario

HARDWARE: dict[str, Any] = {"power": {}, "radio": {"collisions": True, "clock_drift_ppm": 20.0}}
SEASON_MW = 80_000 / (120 * 24)


def ground(name: str, seed: int, first: int, rounds: int, gateways: int = 1) -> Survey:
    layout = Layout(100, 4, seed, speed_m_per_day=1.9)
    if name == "crowd":
        layout = replace(layout, stakes=120, clusters=(80,), cluster_neighbours=50)
    made = survey(layout, rounds, **HARDWARE)
    stakes, rng = made.stakes, np.random.default_rng(seed)
    plain = np.flatnonzero(stakes.in_group("body") & ~stakes.gps)
    gateway = plain[sites.central(stakes.xy[plain], 1)]
    if name == "season":
        rest = np.setdiff1d(plain, gateway)
        stormy = rest[np.argsort(np.hypot(*(stakes.xy[rest] - stakes.xy[rng.choice(rest)]).T))[:20]]
        death = {"kind": "crash", "select": {"ids": [stakes.ids[rng.choice(np.setdiff1d(rest, stormy))]]}}
        storm = {"kind": "silence", "select": {"ids": [stakes.ids[row] for row in stormy]}}
        storm["duration_s"] = (rounds - first) // 2 * ROUND_S  # type: ignore[assignment]
        made.settings["fault"] = [each | {"start_s": first * ROUND_S} for each in (death, storm)]
    return replace(made, stakes=replace(stakes, gateway=np.isin(np.arange(len(stakes)), gateway[:gateways])))


class Counted(Stake):
    """It names each wake by the demand or the meeting that was due first, or else by the frame that roused it."""

    wakes: Counter[str]
    from_s = 0.0

    def __init__(self, config: StakeConfig, *rest: Any) -> None:
        super().__init__(config, *rest)
        self._is_counted = not config.is_gateway
        self._cause, self._due_s, self._began_s = "", 0.0, 0.0

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        self._began_s, planner = time.process_time(), self._planner
        demands, is_roused = dict(planner.agenda.demands), (timer_s or 0.0) < self._due_s - 1
        is_busy = planner.effort is Effort.THOUGHT
        peers = super().listen(now_s, frames, fixes, timer_s)
        if self._set_aside:
            met = [name for name in planner.agenda.meetings if planner.agenda.is_due(name)]
            self._cause = met[0] if met else "urgent frame" if planner.has_services else "appointment"
        else:
            first = min(demands, key=lambda name: demands[name].deadline_s, default="boot")
            why = "unsettled" if is_busy else "frame" if is_roused else first
            self._cause = f"{why} ({planner.effort.name.lower()})"
        if self._is_counted and self.now_s >= self.from_s:
            self.wakes["exchanges"] += len(peers)
            self.wakes["cpu"] += round(1e6 * (time.process_time() - self._began_s))
        return peers

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        began_s, output = time.process_time(), super().speak(ranges_m)
        self._due_s = output.sleep.wake_s if output.sleep else 0.0
        self._is_counted &= not self.anchors.station.fitted
        if self._is_counted and self.now_s >= self.from_s:
            self.wakes.update({self._cause: 1, "frames": len(output.payloads)})
            self.wakes["cpu"] += round(1e6 * (time.process_time() - began_s))
        return output


def measure(job: tuple[str, int], first: int, rounds: int, gateways: int = 1) -> str:
    made, from_s = ground(*job, first, rounds, gateways), first * ROUND_S
    Counted.wakes, Counted.from_s = Counter(), from_s
    with tempfile.TemporaryDirectory() as folder, patch.object(energy, "LOG_EVERY_S", from_s):
        run_sim(load_scenario(made.write(folder)), out := Path(folder) / "run", 1, make_stake=Counted)
        report = check_runs(out, central=False)
        accounts = defaultdict(list)
        for row in pq.read_table(out / "energy", filters=[("t_s", ">=", from_s)]).sort_by("t_s").to_pylist():
            accounts[row["stake"]].append(row)
        rows = report.run.record.table("alarms").to_pylist()
    stakes, hours = made.stakes, (rounds - first) * ROUND_S / 3600
    counted = [accounts[stakes.ids[row]] for row in np.flatnonzero(~(stakes.gps | stakes.gateway))]
    mw = np.array([[(end[f"{p}_wh"] - start[f"{p}_wh"]) for p in energy.PARTS] for start, *_, end in counted])
    mw, wakes, share = 1000 * mw / hours, Counted.wakes, 1 / (len(counted) * hours)
    totals = np.sort(mw.sum(axis=1))
    alarms = Counter(row["kind"] for row in rows if row["raised"] and row["kind"] in ("cut", "lost"))
    extras = {name: wakes.pop(name, 0) * share for name in ("frames", "exchanges", "cpu")}
    broken = [name for name, verdict in report.promises.items() if not verdict.holds]
    worst = mw[mw.sum(axis=1).argmax()]
    return "\n".join([
        f"{job[0]} {job[1]}: median {np.median(totals):.1f} mW, 99% {totals[math.ceil(0.99 * len(totals)) - 1]:.1f}, "
        f"{np.mean(totals < SEASON_MW):.0%} under {SEASON_MW:.1f}; usable "
        f"{report.series['usable_share'][first:].mean():.3f}; alarms of the whole run {dict(alarms)}; broken {broken}",
        "  mean (worst): "
        + ", ".join(f"{p} {a:.1f} ({b:.1f})" for p, a, b in zip(energy.PARTS, mw.mean(axis=0), worst, strict=True)),
        f"  an hour: {wakes.total() * share:.1f} wakes, {extras['frames']:.1f} frames, {extras['exchanges']:.1f} "
        f"exchanges; {extras['cpu'] / 60:.0f} us a round",
        "  " + ", ".join(f"{name} {count * share:.1f}" for name, count in wakes.most_common() if count * share > 0.05),
    ])  # fmt: skip


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(["plain", "crowd", "season"]))
@click.option("--seeds", type=parse_seeds, default="1-2", show_default=True)
@click.option("--from", "first", type=click.IntRange(1), default=240, show_default=True)
@click.option("--rounds", type=click.IntRange(2), default=420, show_default=True)
@click.option("--gateway/--no-gateway", default=True)
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True)
def main(names: list[str], seeds: list[int], first: int, rounds: int, gateway: bool, jobs: int) -> None:
    if rounds <= first:
        raise click.UsageError("--rounds must be more than --from")
    runs = [(name, seed) for name in names or ["plain"] for seed in seeds]
    for lines in in_parallel(partial(measure, first=first, rounds=rounds, gateways=int(gateway)), runs, jobs):
        click.echo(lines)


if __name__ == "__main__":
    main()
