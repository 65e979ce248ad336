"""Whether following `upkeep` wins back more clear ground than as many stakes planted at random.

python -m benchmarks.survey_work.upkeep
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import shapely
from scipy.interpolate import RBFInterpolator

import icestake
from benchmarks.staged_seasons import draw, write_record
from icestake.field.zones.vouched import ground_between
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.scenario import Scenario, load_scenario
from icestake.world.tables import Stakes

_ROUND_S, _HOUR_S = 300.0, 3600.0


class Times(NamedTuple):
    deaths_s: float
    visit_s: float
    looks_s: list[float]  # the clear ground is the mean of these. The run ends with the last


def times_of(days: int | None) -> Times:
    if days is None:
        return Times(2 * _HOUR_S, 6 * _HOUR_S, [hours * _HOUR_S for hours in (8.5, 9, 9.5, 10)])
    return Times(days // 4 * DAY_S, days // 3 * DAY_S, [days * sixths // 6 * DAY_S for sixths in (3, 4, 5, 6)])


def damaged(seed: int, stakes: int, receivers: int, days: int | None, data: Path | None) -> Survey:
    """Three patches of stakes die, as under avalanches, and some of the receivers."""
    times, rng = times_of(days), np.random.default_rng(seed)
    if days is None:
        calm = survey(Layout(stakes, seed=seed, speed_m_per_day=0.5), 1, round_s=_ROUND_S, fault=[])
    else:
        calm = draw(seed, stakes, days, max(stakes // 1000, 1), 60, data)
    xy, gps = calm.stakes.xy, np.flatnonzero(calm.stakes.gps)
    patches = [np.argsort(np.hypot(*(xy - rng.choice(xy)).T))[: min(stakes // 25, 12)] for _ in range(3)]
    dead = np.append(np.setdiff1d(patches, gps), rng.permutation(gps)[:receivers])
    fault = {"kind": "crash", "start_s": times.deaths_s, "select": {"ids": [calm.stakes.ids[row] for row in dead]}}
    faults = [*calm.settings["fault"], fault]
    return Survey(calm.stakes, calm.settings | {"duration_s": times.looks_s[-1], "fault": faults})


def planted(season: Survey, truth: Scenario, visit_s: float, xy: np.ndarray, gps: np.ndarray) -> Survey:
    """With further stakes at these places at the visit, in the flow of the old ones round them."""
    old = season.stakes
    known = np.column_stack([old.xy, old.z, old.vx_m_per_day, old.vy_m_per_day])
    between = RBFInterpolator(old.xy + truth.ice.flowed_m(visit_s), known, neighbors=30, kernel="cubic", degree=2)
    x, y, z, vx, vy = np.vstack([known, between(xy)]).T
    ids, times_s = [*old.ids, *(f"N{row}" for row in range(len(xy)))], np.append(old.planted_s, [visit_s] * len(xy))
    groups = [*old.groups, *[()] * len(xy)]
    return replace(season, stakes=Stakes(ids, x, y, z, np.append(old.gps, gps), vx, vy, times_s, groups))


def trial(seed: int, stakes: int, receivers: int, most: int, days: int | None, data: Path | None) -> list[float]:
    """The count and the forecast of the advice; and the hectares that are clear with none, at random, and with it."""

    def visited(season: Survey, folder: Path) -> icestake.Run:
        """In every case, the crew writes off the dead."""
        scenario, out = load_scenario(season.write(folder)), folder / "run"
        write_record(scenario, out) if days else icestake.simulate(scenario, out, workers=1)
        run = icestake.open_run(out)
        run.write_off(run.at(times.visit_s).moment.dead, "seen", times.visit_s)
        return run

    season, times, rng = damaged(seed, stakes, receivers, days, data), times_of(days), np.random.default_rng(seed)
    with tempfile.TemporaryDirectory() as scratch:
        none = visited(season, Path(scratch) / "none")
        truth = load_scenario(Path(scratch) / "none" / "scenario.toml")
        sites = none.at(times.visit_s).sites(most, receivers, 0)
        x, y, gps = (sites[name].to_numpy() for name in ("x", "y", "gps"))
        ice = ground_between(truth.ice.positions(times.visit_s), none.survey.sheet)
        anywhere = rng.uniform(ice.bounds[:2], ice.bounds[2:], (1000, 2))
        choices = anywhere[shapely.contains_xy(ice, *anywhere.T)][: len(x)], np.column_stack([x, y])
        seasons = [planted(season, truth, times.visit_s, xy, gps > 0) for xy in choices]
        runs = [visited(each, Path(scratch) / str(at)) for at, each in enumerate(seasons)]
        clear = [np.mean([100 * run.at(t_s).ground.clear_km2 for t_s in times.looks_s]) for run in (none, *runs)]
    return [len(x), gps.sum(), sum(sites["hectares"].to_pylist()), *clear]


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=6, show_default=True)
@click.option("--stakes", default=200, show_default=True)
@click.option("--receivers", default=0, show_default=True, help="That die, and may be replaced.")
@click.option("--most", default=6, show_default=True, help="New plain stakes.")
@click.option("--days", type=click.IntRange(12), help="Stage such a season. Default: run real stakes for ten hours.")
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="With --days: a glacier's folder.")
@click.option("--jobs", default=2, show_default=True)
def main(seed: int, seeds: int, jobs: int, **settings: Any) -> None:
    click.echo("seed  planted  with GPS  forecast ha  clear ha with none  won at random  won by the advice")
    with ProcessPoolExecutor(jobs) as pool:
        rows = pool.map(partial(trial, **settings), range(seed, seed + seeds))
        for own, (count, gps, forecast, none, random, advised) in enumerate(rows, seed):
            click.echo(
                f"{own:4} {count:8} {gps:9} {forecast:12.2f} {none:19.2f} {random - none:14.2f} {advised - none:18.2f}"
            )


if __name__ == "__main__":
    main()
