"""Whether following `upkeep` wins back more clear ground than as many stakes planted at random.

python -m benchmarks.survey_work.upkeep
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import click
import numpy as np
import shapely
from scipy.spatial import cKDTree

import icestake
from icestake.field.zones.vouched import ground_between
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.tables import Stakes

ROUND_S, DEATHS_S, VISIT_S, END_S = 300.0, 2 * 3600.0, 6 * 3600.0, 10 * 3600.0


def damaged(seed: int, stakes: int, receivers: int) -> Survey:
    """Three patches of stakes die, as under avalanches, and some of the receivers."""
    calm, rng = survey(Layout(stakes, seed=seed, speed_m_per_day=0.5), 1, round_s=ROUND_S), np.random.default_rng(seed)
    xy, gps = calm.stakes.xy, np.flatnonzero(calm.stakes.gps)
    patches = [np.argsort(np.hypot(*(xy - rng.choice(xy)).T))[: stakes // 25] for _ in range(3)]
    dead = np.append(np.setdiff1d(patches, gps), rng.permutation(gps)[:receivers])
    fault = {"kind": "crash", "start_s": DEATHS_S, "select": {"ids": [calm.stakes.ids[row] for row in dead]}}
    return Survey(calm.stakes, calm.settings | {"duration_s": END_S, "fault": [fault]})


def planted(season: Survey, xy: np.ndarray, gps: np.ndarray) -> Survey:
    """With further stakes at these places at the visit, each on the ice of the nearest old one."""
    old = season.stakes
    near = cKDTree(old.xy).query(xy)[1]
    z, vx, vy = (np.append(each, each[near]) for each in (old.z, old.vx_m_per_day, old.vy_m_per_day))
    xy = np.vstack([old.xy, xy - np.column_stack([vx, vy])[len(old) :] * VISIT_S / 86400])
    ids, times_s = [*old.ids, *(f"N{row}" for row in range(len(near)))], np.append(old.planted_s, 0 * near + VISIT_S)
    return replace(season, stakes=Stakes(ids, *xy.T, z, np.append(old.gps, gps), vx, vy, times_s, [()] * len(ids)))


def trial(seed: int, stakes: int, receivers: int, most: int) -> list[float]:
    """The count and the forecast of the advice; and the hectares that are clear with none, at random, and with it."""

    def visited(season: Survey, folder: Path) -> icestake.Run:
        """In every case, the crew writes off the dead."""
        run = icestake.open_run(icestake.simulate(season.write(folder), folder / "run", workers=1))
        run.write_off(run.at(VISIT_S).moment.dead, "seen", VISIT_S)
        return run

    season, rng = damaged(seed, stakes, receivers), np.random.default_rng(seed)
    with tempfile.TemporaryDirectory() as scratch:
        none = visited(season, Path(scratch) / "none")
        sites = none.at(VISIT_S).sites(most, receivers, 0)
        x, y, gps = (sites[name].to_numpy() for name in ("x", "y", "gps"))
        ice = ground_between(season.stakes.xy, none.survey.sheet)
        anywhere = rng.uniform(ice.bounds[:2], ice.bounds[2:], (1000, 2))
        choices = anywhere[shapely.contains_xy(ice, *anywhere.T)][: len(x)], np.column_stack([x, y])
        runs = [visited(planted(season, xy, gps > 0), Path(scratch) / str(at)) for at, xy in enumerate(choices)]
        times_s = END_S - 1800.0 * np.arange(4)
        clear = [np.mean([100 * run.at(t_s).ground.clear_km2 for t_s in times_s]) for run in (none, *runs)]
    return [len(x), gps.sum(), sum(sites["hectares"].to_pylist()), *clear]


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=6, show_default=True)
@click.option("--stakes", default=200, show_default=True)
@click.option("--receivers", default=0, show_default=True, help="That die, and may be replaced.")
@click.option("--most", default=6, show_default=True, help="New plain stakes.")
@click.option("--jobs", default=2, show_default=True)
def main(seed: int, seeds: int, jobs: int, **settings: int) -> None:
    click.echo("seed  planted  with GPS  forecast ha  clear ha with none  won at random  won by the advice")
    with ProcessPoolExecutor(jobs) as pool:
        rows = pool.map(partial(trial, **settings), range(seed, seed + seeds))
        for own, (count, gps, forecast, none, random, advised) in enumerate(rows, seed):
            click.echo(
                f"{own:4} {count:8} {gps:9} {forecast:12.2f} {none:19.2f} {random - none:14.2f} {advised - none:18.2f}"
            )


if __name__ == "__main__":
    main()
