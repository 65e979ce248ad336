"""Random faults on fresh layouts. Every run must keep all five promises.

    python -m benchmarks.campaign --seeds 1-200
    python -m benchmarks.campaign --seeds 1-5 --stakes 2000 --engine processes --jobs 1
    python -m benchmarks.campaign --seeds 1-100 --out a.jsonl; python -m benchmarks.campaign --read a.jsonl --read ...

A seed draws the layout, the faults and the run, so the seed and the options replay a failure.
"""

import json
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.instrument_faults import WIDE_SEEDS, Draw
from benchmarks.trial import Trial, in_parallel, keep_option, parse_seeds, run_trial
from icestake.record.scars import scars_m, twin_faults
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.tables import Stakes

KINDS = ("crash", "crash_loop", "empty_disk", "old_disk", "pause", "partition", "loss", "gps_outage", "silence")
QUIET_ROUNDS = 62  # recovery is judged only if 60 fault-free rounds follow
SPEED_BOUND_OVER_SPEED = 2.0
Table = dict[str, Any]


def draw(seed: int, stakes: int | None = None, instruments: bool = True) -> Survey:
    """A layout with one or two episodes of overlapping faults. The first may fall in the cold start.

    Without `instruments`, receivers, radios and clocks are sound, and no stake is moved or lost. Seeds from
    `WIDE_SEEDS` on also draw three or four receivers, sparse layouts, collisions, a collection and a handheld.
    """
    rng, is_wide = np.random.default_rng([seed, 1]), seed >= WIDE_SEEDS
    count = int(rng.integers(150, 401))
    count = stakes or count
    speed = float(rng.choice([0.0, 1.0, 14.0]))
    layout = Layout(
        stakes=count,
        gps=int(rng.integers(3 if is_wide else 5, 9)) + count // 500,
        seed=seed,
        gps_pattern="spread" if rng.random() < 0.6 else "random",
        neighbours=rng.uniform(7 if is_wide else 10, 14),
        speed_m_per_day=speed,
    )
    calm = survey(layout, 1, terrain={"max_speed_m_per_day": max(3.0, SPEED_BOUND_OVER_SPEED * speed)})
    faults: list[Table] = []
    episodes_s = []
    start_s = ROUND_S * (rng.uniform(0, 20) if rng.random() < 0.4 else rng.uniform(50, 70))
    for _ in range(1 + (rng.random() < 0.25)):
        faults += _episode(calm.stakes, start_s, rng)
        end_s = max(fault["start_s"] + fault["duration_s"] for fault in faults)
        episodes_s.append((start_s, end_s))
        start_s = end_s + (QUIET_ROUNDS + 1) * ROUND_S
    if speed and rng.random() < 0.3:  # at most one, since surges multiply
        faults.append(_fault("surge", faults[0]["start_s"], faults[0]["duration_s"], {"all": True}, factor=1.9))
    duration_s = int(np.ceil(end_s / ROUND_S) + QUIET_ROUNDS) * ROUND_S
    settings = calm.settings | {"duration_s": duration_s, "fault": faults}
    if is_wide:
        settings |= _extras(calm.stakes, duration_s, rng)
    if instruments:
        rng = np.random.default_rng([seed, 2])
        Draw(calm.stakes, faults, seed, rng).add(episodes_s)
    return Survey(calm.stakes, settings)


def _extras(stakes: Stakes, duration_s: float, rng: np.random.Generator) -> Table:
    x, y = stakes.xy[rng.integers(len(stakes))].tolist()
    extras = {
        "radio": {"collisions": True},
        "collection": [{"at_s": round(rng.uniform(0, duration_s)), "select": _selection(stakes, rng)}],
        "handheld": [{"id": "team", "at_s": round(rng.uniform(0, duration_s / 2)), "x": x, "y": y}],
    }
    return {key: value for key, value in extras.items() if rng.random() < 0.25}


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


def run_seed(
    seed: int,
    stakes: int | None = None,
    engine: str = "sim",
    keep: Path | None = None,
    instruments: bool = True,
    twin: bool = False,
) -> Trial:
    """With `twin`, the trial's figures are its episodes' scars, by their place, and which of them the twin misses."""
    drawn = draw(seed, stakes, instruments)
    trial = run_trial(f"seed-{seed}", drawn, keep, engine)
    if twin and trial.check:
        calm = Survey(drawn.stakes, drawn.settings | {"fault": twin_faults(drawn.settings["fault"])})
        if (other := run_trial(f"seed-{seed}-twin", calm, keep)).check is None:
            return replace(other, name=trial.name)
        scars = enumerate(scars_m(trial.check, other.check))
        figures = {str(place): scar_m for place, scar_m in scars if scar_m is not None}
        episodes = enumerate(other.check["promises"]["recovery"]["episodes"])
        missed = {f"twin misses {place}": 1.0 for place, each in episodes if each["status"] == "broken"}
        return replace(trial, figures=figures | missed)
    return trial


def replay_command(seed: int, stakes: int | None = None, engine: str = "sim", instruments: bool = True) -> str:
    options = (f" --stakes {stakes}" if stakes else "") + ("" if instruments else " --no-instruments")
    return f"python -m benchmarks.campaign --seeds {seed}{options} --engine {engine} --keep replay"


def outcome(seed: int, trial: Trial, stakes: int | None, engine: str, instruments: bool) -> Table:
    """One line of `--out`."""
    episodes = trial.check["promises"]["recovery"]["episodes"] if trial.check else []
    return {
        "seed": seed,
        "broken": trial.broken,
        "summary": trial.summary(),
        "breaches": trial.breaches() if trial.broken else "",
        "kinds": sorted({fault["kind"] for fault in draw(seed, stakes, instruments).settings["fault"]}),
        "open_share": trial.check["measures"]["open_share"] if trial.check else None,
        "episodes": [
            each | {"scar_m": trial.figures.get(str(place)), "twin_misses": f"twin misses {place}" in trial.figures}
            for place, each in enumerate(episodes)
        ],
        "replay": replay_command(seed, stakes, engine, instruments),
    }


def _scar(episode: Table) -> str:
    return "none" if episode["scar_m"] is None else f"{episode['scar_m']:+.3f} m"


def describe(run: Table) -> str:
    scars = ", ".join(_scar(each) for each in run["episodes"] if each["scar_m"] is not None)
    line = f"seed-{run['seed']:<5} {run['summary']}{f'  scar {scars}' if scars else ''}"
    if not run["broken"]:
        return line
    return f"{line}\n{run['breaches']}\n    faults: {', '.join(run['kinds'])}\n    replay: {run['replay']}"


def summary(runs: list[Table]) -> Iterator[str]:
    episodes = [(run["seed"], each) for run in runs for each in run["episodes"]]
    for seed, each in episodes:
        if each["status"] == "broken":
            too = ", and its twin misses too" if each.get("twin_misses") else ""
            yield f"missed recovery: seed {seed}, episode to {each['end_s']:g} s, scar {_scar(each)}{too}"
    if twins := {seed for seed, each in episodes if each.get("twin_misses")}:
        yield f"{len(twins)} twins miss recovery"
    if scars := sorted((each["scar_m"], seed) for seed, each in episodes if each["scar_m"] is not None):
        worst = ", ".join(f"{scar_m:+.3f} m (seed {seed})" for scar_m, seed in scars[:-6:-1])
        yield f"scar of {len(scars)} episodes: mean {np.mean([scar_m for scar_m, _ in scars]):+.4f} m; worst {worst}"
    if shares := [run["open_share"] for run in runs if run["open_share"] is not None]:
        yield f"mean open share {np.mean(shares):.4f}"
    yield f"{sum(not run['broken'] for run in runs)} of {len(runs)} runs kept every promise"
    for promise, count in Counter(promise for run in runs for promise in run["broken"]).items():
        yield f"broken {promise} in {count}: seeds {','.join(str(r['seed']) for r in runs if promise in r['broken'])}"


@click.command(help=__doc__.splitlines()[0])
@click.option("--seeds", type=parse_seeds, default="1-20", show_default=True, help="Such as 7, 1-200 or 3,9,20-25.")
@click.option("--stakes", type=click.IntRange(50), help="Default: drawn from 150 to 400.")
@click.option("--engine", type=click.Choice(["sim", "processes"]), default="sim", show_default=True)
@click.option("--instruments/--no-instruments", default=True, help="Also spoil instruments, and move and lose stakes.")
@click.option("--twin/--no-twin", default=True, help="Also run each seed's twin, for its scars.")
@click.option("--jobs", type=click.IntRange(1), default=4, show_default=True, help="Runs at a time.")
@keep_option
@click.option("--out", type=click.File("w"), help="Write a line of JSON for each seed.")
@click.option("--read", type=click.File(), multiple=True, help="Run nothing, and sum up these files of --out.")
def main(
    seeds: list[int], twin: bool, jobs: int, keep: Path | None, out: Any, read: Iterable[Any], **options: Any
) -> None:
    runs = sorted((json.loads(line) for file in read for line in file), key=lambda run: run["seed"])
    for run in runs:
        click.echo(describe(run))
    if not read:
        trials = in_parallel(partial(run_seed, keep=keep, twin=twin, **options), seeds, jobs)
        for seed, trial in zip(seeds, trials, strict=True):
            runs.append(outcome(seed, trial, **options))
            click.echo(describe(runs[-1]))
            if out:
                print(json.dumps(runs[-1]), file=out, flush=True)
    click.echo("\n".join(summary(runs)))
    sys.exit(any(run["broken"] for run in runs))


if __name__ == "__main__":
    main()
