"""Twenty handhelds on fresh ground, switched on at random times beside random stakes.

    python -m benchmarks.handhelds storm branching six-neighbours --seeds 1-3 --twin
    python -m benchmarks.handhelds faults --seeds 1-40 --stakes 600
    python -m benchmarks.handhelds storm --stakes 20000 --jobs 1 --workers 8

`storm` is `frostmark`, or a survey in its proportions, with a stake in a thousand lost for good. `faults` draws as
benchmarks.campaign does. Any ground of benchmarks.grounds may be named too.
"""

import multiprocessing
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks import campaign
from benchmarks.grounds import GROUNDS
from benchmarks.handhelds.measures import HAZARD_M, RINGS_M, coverage, hazard_rounds
from benchmarks.trial import parse_seeds
from icestake.engines.firmware import Stake, warm_up
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.hazard_map.mapper import Mapper
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY, ROUND_S, frostmark, storm_fault
from icestake.world.scenario import load_scenario

HANDHELDS = 20
FIRST_ON_ROUND = 55


def storm(seed: int, stakes: int, _: Path) -> Survey:
    layout = Layout(stakes, None, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(stakes // 13,), storm=stakes // 5)
    small = partial(survey, layout, 270, terrain=FAST_BOUND, fault=[storm_fault("silence", 80, 120)])
    made, rng = frostmark(seed) if stakes == 20_000 else small(), np.random.default_rng([seed, 3])
    plain = [name for name, groups in zip(made.stakes.ids, made.stakes.groups, strict=True) if groups == ("body",)]
    lost = [
        {"kind": "crash", "start_s": round(rng.uniform(85, 130)) * ROUND_S, "select": {"ids": [name]}}
        for name in rng.choice(plain, max(stakes // 1000, 2), replace=False).tolist()
    ]
    return replace(made, settings=made.settings | {"fault": made.settings["fault"] + lost})


def with_handhelds(made: Survey, seed: int) -> Survey:
    rng, rounds = np.random.default_rng([seed, 4]), max(made.settings["duration_s"] // ROUND_S, 120)
    places = made.stakes.xy[rng.choice(len(made.stakes), HANDHELDS)] + rng.normal(0, 20, (HANDHELDS, 2))
    times_s = ROUND_S * rng.integers(FIRST_ON_ROUND, max(0.7 * rounds, 100), HANDHELDS)
    tables = [
        {"id": f"team-{n + 1}", "at_s": at_s, "x": x, "y": y}
        for n, (at_s, (x, y)) in enumerate(zip(times_s.tolist(), places.round(1).tolist(), strict=True))
    ]
    return replace(made, settings=made.settings | {"handheld": tables, "duration_s": rounds * ROUND_S})


def metered(spent: Any, overhead_bytes: int) -> None:
    """Adds the frames, bytes and seconds of every stake's mapper to `spent`, which forked workers share."""
    speak = Mapper.speak

    def timed(*arguments: Any, **keys: Any) -> list[bytes]:
        began_s = time.perf_counter()
        sent = speak(*arguments, **keys)
        took_s = time.perf_counter() - began_s
        with spent.get_lock():
            cells = spent.get_obj()
            cells[0] += len(sent)
            cells[1] += sum(map(len, sent)) + overhead_bytes * len(sent)
            cells[2] += min(took_s, 2e-3)  # longer, the process was not running
        return sent

    Mapper.speak = timed  # type: ignore[method-assign]


def trial(task: tuple[str, int], stakes: int, workers: int, twin: bool, data: Path, keep: Path | None) -> dict:
    name, seed = task
    made = campaign.draw(seed, stakes) if name == "faults" else (GROUNDS | {"storm": storm})[name](seed, stakes, data)
    with tempfile.TemporaryDirectory(prefix="icestake-trial-") as scratch:
        folder = keep / f"{name}-{seed}" if keep else Path(scratch)
        scenario, out = load_scenario(with_handhelds(made, seed).write(folder)), folder / "run"
        warm_up()
        figures: dict[str, Any] = {"name": name, "seed": seed}
        if twin:
            usage = run_sim(scenario, folder / "twin", workers, frozenset({"map"}), Stake)
            figures["twin"] = check_runs(folder / "twin", central=False).measures | {"cpu_s": usage.cpu_s}
        metered(spent := multiprocessing.get_context("fork").Array("d", 3), scenario.sheet.radio.frame_overhead_bytes)
        usage, report = run_sim(scenario, out, workers, make_stake=Stake), check_runs(out, central=False)
        hours = usage.stake_rounds * scenario.round_s / 3600
        figures |= {"frames": spent[0] / hours, "bytes": spent[1] / hours, "us": 1e6 * spent[2] / usage.stake_rounds}
        figures |= {"measures": report.measures, "judged": report.handhelds, "holds": report.holds}
        return figures | {"coverage": coverage(report.run, out), "hazards": hazard_rounds(report.run, out)}


def _spread(values: Iterable[float], form: str, worst: Any = min) -> str:
    values = list(values)
    return f"median {np.median(values):{form}}, worst {worst(values):{form}} of {len(values)}" if values else "none"


def summary(trials: list[dict]) -> Iterable[str]:
    each = [one for trial in trials for one in trial["judged"]["each"] if one["stake_rounds"]]
    shown = max(sum(one["stake_rounds"] for one in each), 1)
    for count in ("unsafe", "unusable", "restarted", "outside_region", "awaiting_news"):
        shares = _spread((one[count] / one["stake_rounds"] for one in each), ".4%", max)
        yield f"{count} on clear ground: {sum(one[count] for one in each) / shown:.4%}; {shares}"
    everywhere = np.mean([trial["judged"]["usable_outside_region_share"] for trial in trials])
    yield f"outside_region, all usable stakes: {everywhere:.4%}"
    for when in ("first", "later"):
        counts = [one[when] for trial in trials for one in trial["coverage"].values() if one[when][1].sum() > 100]
        if counts:
            got, due = np.sum(counts, axis=0)
            rings = ", ".join(f"{a / b:.1%} to {m} m" for a, b, m in zip(got, due, RINGS_M[1:], strict=True) if b)
            shares = [one[0].sum() / one[1].sum() for one in counts]
            yield f"coverage, {when}: {_spread(shares, '.1%')}, {np.mean(np.less(shares, 0.9)):.0%} under 90%; {rings}"
    rounds = _spread((each for trial in trials for each in trial["hazards"]), ".1f", max)
    yield f"rounds for a hazard to go {HAZARD_M:.0f} m: {rounds}"
    size, frames, us = (np.mean([trial[key] for trial in trials]) for key in ("bytes", "frames", "us"))
    yield f"a stake's hour: {size:,.0f} bytes in {frames:.1f} frames; {us:.1f} us a wake"
    if "twin" in trials[0]:
        for key, form in (("open_share", "+.4f"), ("bytes_per_stake_hour", "+,.0f")):
            yield f"{key} over the twin: {np.mean([t['measures'][key] - t['twin'][key] for t in trials]):{form}}"
    yield f"seeds that break a promise: {[trial['seed'] for trial in trials if not trial['holds']] or 'none'}"
    yield f"seeds with over 1 in 1,000 unsafe: {[t['seed'] for t in trials if not t['judged']['safe']] or 'none'}"


@click.command(help=__doc__)
@click.argument("grounds", nargs=-1, required=True, type=click.Choice(["storm", "faults", *GROUNDS]))
@click.option("--seeds", default="1", show_default=True)
@click.option("--stakes", default=3000, show_default=True, help="Of the grounds that come in any size.")
@click.option("--jobs", default=4, show_default=True)
@click.option("--workers", default=1, show_default=True, help="Of each run.")
@click.option("--twin", is_flag=True, help="Run each again with no map, for its cost in open share.")
@click.option("--data", type=click.Path(path_type=Path), default="data", help="The folder of real data.")
@click.option("--keep", type=click.Path(path_type=Path), help="A folder for the records.")
def main(grounds: tuple[str, ...], seeds: str, jobs: int, **options: Any) -> None:
    warm_up()
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        from benchmarks.handhelds.__main__ import trial  # so that spawned processes find it

        trials = pool.map(partial(trial, **options), [(name, seed) for name in grounds for seed in parse_seeds(seeds)])
        for name in grounds:
            lines = list(summary([next(trials) for _ in parse_seeds(seeds)]))
            click.echo("\n  ".join([name, *lines]))


if __name__ == "__main__":
    main()
